//! Which append enters the lane next, which waits and which is refused.
//!
//! - A small append from a writer that has little in the lane goes straight in.
//! - Any other needs room in the [`Window`], and waits for it in a queue that serves writers equally
//!   by bytes (self-clocked fair queueing). Each writer's appends keep their order.
//! - [`Pacing`] holds heavy writers back, and on full links everyone: then the queue's order protects the light.
//! - An append that was refused before gets only spare room, so a backlog in the clients delays nobody.
//! - The queue holds about two waits' worth. A writer past its share of that is refused at once, and so is
//!   an append that has queued for too long, so no backlog outlives an overload.
//!
//! `W` names a writer, which is the unit of fairness, and `T` is whatever the caller keeps with an append.

mod pace;
mod pacing;
mod window;

use std::collections::BTreeMap;
use std::time::Duration;

pub use self::pace::{Congestion, Signs};
use self::pacing::{Pacing, Weight};
use self::window::{Probe, Window};
use crate::limits::*;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Urgency {
    Fresh,
    /// It was refused before, so it is late already.
    Backlog,
}

#[derive(Debug, PartialEq, Eq)]
pub enum Verdict<T> {
    /// Submit it now.
    Admitted(T),
    /// It will come out of `poll_admitted` or `poll_expired`.
    Queued,
    Refused,
}

pub struct Admission<W, T> {
    window: Window,
    pacing: Pacing,
    writers: BTreeMap<W, Usage>,
    /// By ticket, so the first is about the oldest.
    lane: BTreeMap<u64, InLane<W>>,
    lane_bytes: usize,
    lane_large_count: usize,
    /// By the virtual time at which each would finish, then by ticket.
    queue: BTreeMap<(u64, u64), Queued<W, T>>,
    queued_bytes: usize,
    queued_writers: usize,
    virtual_time: u64,
    recent_wait: Duration,
}

#[derive(Default)]
struct Usage {
    lane_bytes: usize,
    queued_bytes: usize,
    /// The virtual time at which the writer's last queued append would finish.
    finish: u64,
}

struct InLane<W> {
    /// `None` for the replica's own commands.
    writer: Option<W>,
    cost: usize,
    weight: Weight,
    urgency: Urgency,
    since: Duration,
    probe: Probe,
}

struct Queued<W, T> {
    writer: W,
    cost: usize,
    urgency: Urgency,
    since: Duration,
    item: T,
}

fn is_large(cost: usize) -> bool {
    cost > LIGHT_BYTES_MAX
}

impl<W, T> Default for Admission<W, T> {
    fn default() -> Self {
        Self {
            window: Window::default(),
            pacing: Pacing::default(),
            writers: BTreeMap::new(),
            lane: BTreeMap::new(),
            lane_bytes: 0,
            lane_large_count: 0,
            queue: BTreeMap::new(),
            queued_bytes: 0,
            queued_writers: 0,
            virtual_time: 0,
            recent_wait: Duration::ZERO,
        }
    }
}

impl<W: Clone + Ord, T> Admission<W, T> {
    pub fn offer(
        &mut self,
        now: Duration,
        writer: W,
        urgency: Urgency,
        ticket: u64,
        bytes: usize,
        item: T,
    ) -> Verdict<T> {
        let cost = bytes + COMMAND_OVERHEAD_BYTES;
        let weight = self.weigh(&writer, cost);
        // A writer with nothing else under way takes its turn like any other, so no flood starves it.
        if urgency == Urgency::Backlog
            && self.writers.contains_key(&writer)
            && !self.has_spare_room(now, weight)
        {
            return Verdict::Refused;
        }
        let (queued, finish) =
            self.writers.get(&writer).map_or((0, 0), |usage| (usage.queued_bytes, usage.finish));
        let is_light = queued == 0
            && weight == Weight::Light
            && self.lane_bytes < ADMITTED_BYTES_MAX
            && self.pacing.allows(weight);
        if is_light || (self.queue.is_empty() && self.has_room(weight, cost)) {
            self.enter_lane(now, Some(writer), urgency, ticket, cost);
            return Verdict::Admitted(item);
        }

        let share = self.queue_budget() / self.queued_writers.max(1);
        if (queued > 0 && queued + cost > share) || self.queued_bytes + cost > QUEUED_BYTES_MAX {
            return Verdict::Refused;
        }
        let usage = self.writers.entry(writer.clone()).or_default();
        usage.finish = self.virtual_time.max(if queued > 0 { finish } else { 0 }) + cost as u64;
        usage.queued_bytes += cost;
        self.queued_bytes += cost;
        self.queued_writers += usize::from(queued == 0);
        self.queue.insert((usage.finish, ticket), Queued { writer, cost, urgency, since: now, item });
        Verdict::Queued
    }

    /// Counts one of the replica's own commands, such as a barrier. Those never wait: their makers keep them few.
    pub fn admit_own(&mut self, now: Duration, ticket: u64, bytes: usize) {
        self.enter_lane(now, None, Urgency::Fresh, ticket, bytes + COMMAND_OVERHEAD_BYTES);
    }

    /// The next queued append for which there is room. Submit it, or `cancel` it.
    pub fn poll_admitted(&mut self, now: Duration) -> Option<(u64, T)> {
        let (_, next) = self.queue.first_key_value()?;
        if !self.has_room(self.weigh(&next.writer, next.cost), next.cost) {
            return None;
        }
        let ((finish, ticket), next) = self.queue.pop_first()?;
        self.virtual_time = finish;
        self.leave_queue(&next.writer, next.cost);
        self.enter_lane(now, Some(next.writer), next.urgency, ticket, next.cost);
        Some((ticket, next.item))
    }

    /// The appends that have queued for too long, to be refused.
    pub fn poll_expired(&mut self, now: Duration) -> Vec<(u64, T)> {
        let expired: Vec<_> =
            self.queue.extract_if(.., |_, queued| now - queued.since > QUEUE_WAIT_MAX).collect();
        expired.iter().for_each(|(_, queued)| self.leave_queue(&queued.writer, queued.cost));
        expired.into_iter().map(|((_, ticket), queued)| (ticket, queued.item)).collect()
    }

    pub fn handle_applied(&mut self, now: Duration, ticket: u64) {
        let Some(applied) = self.leave_lane(ticket) else { return };
        let wait = now - applied.since;
        self.window.handle_applied(now, wait, applied.probe);
        self.recent_wait = wait;
    }

    /// Call it before each offer, and every few milliseconds while there is a queue.
    pub fn tick(&mut self, now: Duration, signs: Signs) {
        self.pacing.tick(now, signs, self.lane_bytes, !self.queue.is_empty());
    }

    /// Takes back an admission that was not submitted after all.
    pub fn cancel(&mut self, ticket: u64) {
        self.leave_lane(ticket);
    }

    /// Whether it should draw the first proposer our way. A flood would take that from everyone else, and a
    /// backlog is late already and will soon be gone.
    pub fn is_demand(&self, ticket: u64) -> bool {
        let command = self.lane.get(&ticket);
        command.is_some_and(|command| command.weight == Weight::Light && command.urgency == Urgency::Fresh)
    }

    pub fn is_paced(&self) -> bool {
        self.pacing.limit_bytes_per_s().is_some()
    }

    pub fn has_queue(&self) -> bool {
        !self.queue.is_empty()
    }

    /// When the command entered the lane, if it is still there.
    pub fn entered_at(&self, ticket: u64) -> Option<Duration> {
        self.lane.get(&ticket).map(|command| command.since)
    }

    /// When the oldest command in the lane entered it.
    pub fn oldest_entered_at(&self) -> Option<Duration> {
        self.lane.first_key_value().map(|(_, oldest)| oldest.since)
    }

    /// By then the lane will have turned over once.
    pub fn retry_after(&self) -> Duration {
        self.recent_wait.clamp(RETRY_AFTER_MIN, QUEUE_WAIT_MAX)
    }

    fn queue_budget(&self) -> usize {
        let paced = |bytes_per_s: f64| (bytes_per_s * PACED_QUEUE_TIME.as_secs_f64()) as usize;
        // Our own caution is no reason to refuse a burst that the links may well carry.
        let unpaced = if self.pacing.is_starting() { QUEUED_BYTES_MAX } else { 2 * self.window.for_small() };
        self.pacing.limit_bytes_per_s().map_or(unpaced, paced)
    }

    fn weigh(&self, writer: &W, cost: usize) -> Weight {
        let in_lane = self.writers.get(writer).map_or(0, |usage| usage.lane_bytes);
        if in_lane + cost <= LIGHT_BYTES_MAX { Weight::Light } else { Weight::Heavy }
    }

    /// One large append fits however many small ones fill the window, so none starves.
    fn has_room(&self, weight: Weight, cost: usize) -> bool {
        if !self.pacing.allows(weight) {
            false
        } else if is_large(cost) {
            let window = if self.lane_large_count == 0 { WINDOW_BYTES_MAX } else { self.window.for_large() };
            self.lane_bytes < window
        } else {
            self.lane_bytes < self.window.for_small()
        }
    }

    fn has_spare_room(&mut self, now: Duration, weight: Weight) -> bool {
        self.pacing.offers_spare(now, weight)
            && self.queue.is_empty()
            && self.lane_bytes < self.window.for_backlog()
    }

    fn enter_lane(&mut self, now: Duration, writer: Option<W>, urgency: Urgency, ticket: u64, cost: usize) {
        let weight = writer.as_ref().map_or(Weight::Light, |writer| self.weigh(writer, cost));
        if let Some(writer) = &writer {
            self.writers.entry(writer.clone()).or_default().lane_bytes += cost;
        }
        self.lane_bytes += cost;
        self.pacing.enter(now, weight, cost);
        self.lane_large_count += usize::from(is_large(cost));
        let probe = self.window.probe(self.lane_bytes, self.lane_large_count > 0);
        self.lane.insert(ticket, InLane { writer, cost, weight, urgency, since: now, probe });
    }

    fn leave_lane(&mut self, ticket: u64) -> Option<InLane<W>> {
        let left = self.lane.remove(&ticket)?;
        self.lane_bytes -= left.cost;
        self.pacing.leave(left.weight, left.cost);
        self.lane_large_count -= usize::from(is_large(left.cost));
        if let Some(writer) = &left.writer {
            self.reduce(writer, left.cost, 0);
        }
        Some(left)
    }

    fn leave_queue(&mut self, writer: &W, cost: usize) {
        self.queued_bytes -= cost;
        self.reduce(writer, 0, cost);
    }

    fn reduce(&mut self, writer: &W, lane_bytes: usize, queued_bytes: usize) {
        let usage = self.writers.get_mut(writer).expect("a writer with bytes has a usage");
        usage.lane_bytes -= lane_bytes;
        usage.queued_bytes -= queued_bytes;
        self.queued_writers -= usize::from(queued_bytes > 0 && usage.queued_bytes == 0);
        if usage.lane_bytes + usage.queued_bytes == 0 {
            self.writers.remove(writer);
        }
    }
}
