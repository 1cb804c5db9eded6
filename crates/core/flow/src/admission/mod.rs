//! Admission control: decides which append enters the lane next, which waits and which is refused.
//!
//! An append enters when the links to a majority have room for it (the [`Allowance`]), and the replicas are
//! keeping up with the lane (the [`Window`]). Until then it waits in a queue that serves writers equally by
//! bytes (self-clocked fair queueing), and keeps each writer's appends in order.
//!
//! Like the links, the queue has lower classes, which get only the spare rate: first whatever one writer has under way beyond
//! [`WRITER_BYTES_MAX`], and then appends that were refused before. So neither a flood nor a backlog delays anybody else.
//!
//! An append uses up the links' allowance by its size in bytes. The window and the queue count its *weight*, which is
//! larger if applying the append takes more work than its size suggests. This keeps appends that are expensive for
//! every replica's store from filling the lane. The extra work also has a separate bound, which holds even if the
//! window has grown or a caller uses many writer names.
//!
//! A writer past its share of the queue is refused at once, and so is an append that has queued for too long,
//! so no backlog outlives an overload.
//!
//! On a cluster that is short of processors, or whose stores are behind, the [`Ceiling`] shrinks the window and the queue.
//!
//! `W` names a writer, which is the unit of fairness, and `T` is whatever the caller keeps with an append.

mod ceiling;
mod fair_queue;
#[cfg(test)]
mod tests;
mod window;

use std::collections::BTreeMap;
use std::time::Duration;

use self::ceiling::Ceiling;
use self::fair_queue::{FairQueue, Weighted};
use self::window::Window;
use crate::by_ticket::ByTicket;
use crate::capacity::Allowance;
use crate::limits::*;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Urgency {
    Fresh,
    /// The append was refused before or has waited through an outage, so it is already late. It may be reordered with
    /// its writer's other appends.
    Backlog,
}

/// The load that an append puts on the links and on the stores.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Size {
    pub bytes: usize,
    /// The work of applying the append, expressed as the bytes of ordinary appends that would take as long.
    pub work: usize,
}

impl Size {
    /// The bytes that are charged to the links' allowance.
    fn cost(self) -> usize {
        self.bytes + COMMAND_OVERHEAD_BYTES
    }

    /// The bytes that are charged to the window, the queue and the writer's share.
    fn weight(self) -> usize {
        self.cost() + self.extra_work()
    }

    fn extra_work(self) -> usize {
        self.work.saturating_sub(self.bytes)
    }
}

#[derive(Debug, PartialEq, Eq)]
pub enum Verdict<T> {
    /// The caller should submit the append now.
    Admitted(T),
    /// `poll_admitted` or `poll_expired` will return the append later.
    Queued,
    Refused,
}

/// The stage that fresh appends wait for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Bottleneck {
    Links,
    Processors,
    /// A majority's stores are behind with applying, checkpoints or trimming.
    Stores,
    /// A majority's syncs take longer than the round trip.
    Syncs,
    /// The lane is as deep as its commits allow, and they are slow for another reason.
    Commits,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Class {
    Urgent,
    /// Fresh appends of a writer that is past its bound.
    Demoted,
    Backlog,
}

pub struct Admission<W, T> {
    allowance: Allowance,
    window: Window,
    ceiling: Ceiling,
    writers: BTreeMap<W, Usage>,
    /// The commands in the lane, by ticket.
    lane: ByTicket<InLane<W>>,
    lane_bytes: usize,
    lane_extra_work: usize,
    /// One for each class.
    queues: [Queue<W, T>; 3],
    /// The bytes that the backlog has been given beyond its minimum share.
    spare_debt: usize,
    recent_wait: Duration,
}

#[derive(Clone, Copy, Default)]
struct Usage {
    lane_bytes: usize,
    /// The part of `lane_bytes` that is backlog. It does not count when we decide whether the writer is flooding.
    backlog_bytes: usize,
    /// For each class: the writer's bytes in the queue.
    queued_bytes: [usize; 3],
    /// Whether its latest new append in the lane was demoted.
    was_demoted: bool,
}

impl Usage {
    /// Whether this weight would take the writer past its bound. A single append of any size is always within the
    /// bound.
    fn is_heavy_with(&self, weight: usize) -> bool {
        let bytes = self.lane_bytes - self.backlog_bytes + self.queued_bytes[0];
        bytes > 0 && bytes + weight > WRITER_BYTES_MAX
    }
}

struct InLane<W> {
    /// `None` for the replica's own commands.
    writer: Option<W>,
    size: Size,
    class: Class,
    since: Duration,
    /// The bytes in the lane just after this command entered.
    lane_bytes: usize,
    lane_extra_work: usize,
}

struct Queue<W, T> {
    appends: FairQueue<W, Queued<W, T>>,
    bytes: usize,
    extra_work: usize,
}

struct Queued<W, T> {
    writer: W,
    size: Size,
    since: Duration,
    item: T,
}

impl<W, T> Weighted for Queued<W, T> {
    fn weight(&self) -> u64 {
        self.size.weight() as u64
    }
}

impl<W, T> Default for Admission<W, T> {
    fn default() -> Self {
        let queue = || Queue { appends: FairQueue::default(), bytes: 0, extra_work: 0 };
        Self {
            allowance: Allowance::default(),
            window: Window::default(),
            ceiling: Ceiling::default(),
            writers: BTreeMap::new(),
            lane: ByTicket::default(),
            lane_bytes: 0,
            lane_extra_work: 0,
            queues: [queue(), queue(), queue()],
            spare_debt: 0,
            recent_wait: Duration::ZERO,
        }
    }
}

impl<W: Clone + Ord, T> Admission<W, T> {
    /// Says what the links would take now, beyond all that has been admitted.
    pub fn set_allowance(&mut self, allowance: Allowance) {
        self.allowance = allowance;
        self.ceiling.set_conditions(&allowance);
    }

    pub fn offer(
        &mut self,
        now: Duration,
        writer: W,
        urgency: Urgency,
        ticket: u64,
        size: Size,
        item: T,
    ) -> Verdict<T> {
        if self.lane_bytes == 0 {
            self.ceiling.handle_idle(now);
        }
        let weight = size.weight();
        let usage = self.writers.get(&writer).copied().unwrap_or_default();
        let windows = if usage.lane_bytes < LIGHT_BYTES_MAX { 2 } else { 1 };
        // A flood's share of the queue may be one append. When that has left, its next must not pass the other floods.
        let still_floods = usage.was_demoted
            && !self.queues[Class::Demoted as usize].appends.is_empty()
            && usage.lane_bytes - usage.backlog_bytes + weight > FLOOD_BYTES_MAX;
        // Once some of a writer's appends are demoted, later ones must be too, to stay in order.
        let is_heavy = usage.queued_bytes[Class::Demoted as usize] > 0
            || still_floods
            || usage.is_heavy_with(weight)
            || !self.has_room_for_work(size, windows);
        let class = match urgency {
            Urgency::Fresh if is_heavy => Class::Demoted,
            Urgency::Fresh if !self.allowance.is_cut_off => Class::Urgent,
            _ => Class::Backlog,
        };
        let index = class as usize;
        if self.queues[..=index].iter().all(|queue| queue.appends.is_empty())
            && self.has_room(class, &writer, size)
        {
            self.enter_lane(now, Some(writer), class, ticket, size);
            return Verdict::Admitted(item);
        }

        let budget = (self.allowance.bytes_per_s * QUEUE_TIME.as_secs_f64()) as usize;
        let (queue, queued) = (&mut self.queues[index], usage.queued_bytes[index]);
        // Queue no more than the links carry in half the longest wait. Any more would often wait in full and still be
        // refused.
        let least = (self.allowance.bytes_per_s * QUEUE_WAIT_MAX.as_secs_f64() / 2.0) as usize;
        let least = if self.allowance.is_cut_off { WRITER_BYTES_MAX } else { least.min(WRITER_BYTES_MAX) };
        let budget = budget.min(self.ceiling.bytes() / 2).max(least);
        let is_past_share = queued > 0 && queued + weight > budget / queue.appends.writers().max(1);
        if (is_past_share && queue.bytes + weight > budget) || queue.bytes + weight > QUEUED_BYTES_MAX {
            return Verdict::Refused;
        }
        let usage = self.writers.entry(writer.clone()).or_default();
        usage.queued_bytes[index] += weight;
        queue.bytes += weight;
        queue.extra_work += size.extra_work();
        queue.appends.push(writer.clone(), ticket, Queued { writer, size, since: now, item });
        Verdict::Queued
    }

    /// Counts one of the replica's own commands, such as a barrier. These are never queued, because the callers limit
    /// their number.
    pub fn admit_own(&mut self, now: Duration, ticket: u64, bytes: usize) {
        self.enter_lane(now, None, Class::Urgent, ticket, Size { bytes, work: 0 });
    }

    /// The next queued append for which there is room. Submit it, or `cancel` it.
    pub fn poll_admitted(&mut self, now: Duration) -> Option<(u64, T)> {
        let has_turn = |&class: &Class| {
            self.queues[class as usize].appends.first().is_some_and(|next| {
                let is_first = self.queues[..class as usize].iter().all(|queue| queue.appends.is_empty());
                (is_first || self.is_owed(class, &next.writer, next.size))
                    && self.has_room(class, &next.writer, next.size)
            })
        };
        let class = [Class::Backlog, Class::Demoted, Class::Urgent].into_iter().find(has_turn)?;
        let (ticket, next) = self.queues[class as usize].appends.pop()?;
        self.enter_lane(now, Some(next.writer.clone()), class, ticket, next.size);
        self.leave_queue(class, &next);
        Some((ticket, next.item))
    }

    /// The appends that have queued for too long, to be refused.
    pub fn poll_expired(&mut self, now: Duration) -> Vec<(u64, T)> {
        let mut expired = Vec::new();
        for class in [Class::Urgent, Class::Demoted, Class::Backlog] {
            let appends = &mut self.queues[class as usize].appends;
            let old = appends.expire(|queued| now - queued.since > QUEUE_WAIT_MAX);
            old.iter().for_each(|(_, queued)| self.leave_queue(class, queued));
            expired.extend(old.into_iter().map(|(ticket, queued)| (ticket, queued.item)));
        }
        expired
    }

    /// The command is in a decided slot, which we or a peer have applied.
    pub fn handle_decided(&mut self, now: Duration, ticket: u64) {
        let Some(decided) = self.leave_lane(ticket) else { return };
        self.recent_wait = now - decided.since;
        self.window.handle_decided(now, self.recent_wait, decided.lane_bytes, self.allowance.least_commit());
        // A large value waits while it is sent ahead of the lane, which says nothing of the processors.
        let wait = if decided.size.cost() > LARGE_COST { self.recent_wait / 4 } else { self.recent_wait };
        self.ceiling.handle_decided(
            now,
            decided.size.cost(),
            wait,
            decided.lane_bytes - decided.lane_extra_work,
        );
        if decided.size.extra_work() > 0 {
            self.window.handle_work(self.recent_wait, decided.lane_extra_work, self.allowance.least_commit());
        }
    }

    /// Takes back an admission that was not submitted after all.
    pub fn cancel(&mut self, ticket: u64) {
        if let Some(cancelled) = self.leave_lane(ticket) {
            self.allowance.bytes += cancelled.size.cost();
        }
    }

    /// Whether the command counts as demand when the first proposer is chosen. A flood does not, because it would take
    /// the first proposer from all other writers. A backlog does not, because it is already late and short-lived.
    pub fn is_demand(&self, ticket: u64) -> bool {
        self.lane.get(ticket).is_some_and(|command| command.class == Class::Urgent)
    }

    /// Whether even fresh appends of ordinary writers are waiting.
    pub fn is_holding_back(&self) -> bool {
        !self.queues[Class::Urgent as usize].appends.is_empty()
    }

    /// What holds appends back, provided that anything does.
    pub fn bottleneck(&self) -> Bottleneck {
        let is_at_window = self.lane_bytes >= self.window.bytes(self.allowance.least_commit());
        let is_at_ceiling = self.lane_cost() >= self.ceiling.bytes() / 7 * 5;
        match () {
            _ if is_at_ceiling && self.ceiling.is_set_by_stores() => Bottleneck::Stores,
            _ if self.allowance.is_starved => Bottleneck::Processors,
            _ if !self.has_allowance() || self.allowance.has_wait || !(is_at_window || is_at_ceiling) => {
                Bottleneck::Links
            }
            _ if self.allowance.sync_latency > self.allowance.round_trip => Bottleneck::Syncs,
            _ => Bottleneck::Commits,
        }
    }

    /// For how long the next fresh append in the queue has waited.
    pub fn queue_wait(&self, now: Duration) -> Duration {
        let next = self.queues[Class::Urgent as usize].appends.first();
        next.map_or(Duration::ZERO, |queued| now.saturating_sub(queued.since))
    }

    pub fn traced(&self) -> [u64; 5] {
        let it = &self.allowance;
        [self.window.bytes(it.round_trip), self.ceiling.bytes(), self.lane_bytes, it.bytes.min(1 << 31),
         it.is_starved as usize | (it.spare_bytes.min(1 << 23) << 8) | (it.bytes_per_s as usize) << 32].map(|it| it as u64)
    }

    /// Whether the links would take any more of the lane.
    pub fn has_allowance(&self) -> bool {
        self.allowance.bytes > 0
    }

    pub fn has_queue(&self) -> bool {
        self.queues.iter().any(|queue| !queue.appends.is_empty())
    }

    /// When the command entered the lane, if it is still there.
    pub fn entered_at(&self, ticket: u64) -> Option<Duration> {
        self.lane.get(ticket).map(|command| command.since)
    }

    /// While the lane is near a lowered ceiling: how many more bytes each writer may offer, with [`COMMAND_OVERHEAD_BYTES`] for each
    /// append. It is an equal share of the room in the lane and the queue, so that clients need not send what we would refuse.
    /// Only a starved process gives credit. Any other can afford refusals, and its queue judges each append better.
    pub fn credit(&self) -> Option<usize> {
        let queue = &self.queues[Class::Urgent as usize];
        let held = self.lane_cost() + queue.bytes - queue.extra_work;
        let room = (self.ceiling.bytes() / 4 * 5).saturating_sub(held);
        (self.allowance.is_starved && self.ceiling.is_lowered() && held > self.ceiling.bytes() / 4)
            .then(|| room / self.writers.len().max(1))
    }

    /// When a refused writer should retry: after about the time that a command now spends in the lane.
    pub fn retry_after(&self) -> Duration {
        self.recent_wait.clamp(RETRY_AFTER_MIN, RETRY_AFTER_MAX)
    }

    /// What counts towards the ceiling. Extra work has its own window, and must not use up the room for light writers.
    fn lane_cost(&self) -> usize {
        self.lane_bytes - self.lane_extra_work
    }

    /// Any allowance above zero admits an append, so that large appends are not starved. A writer with few bytes in the
    /// lane is admitted even if others have filled the window.
    fn has_room(&self, class: Class, writer: &W, size: Size) -> bool {
        let is_light = || self.writers.get(writer).is_none_or(|usage| usage.lane_bytes < LIGHT_BYTES_MAX);
        let ceiling = self.ceiling.bytes();
        let window = self.window.bytes(self.allowance.least_commit());
        let fits_window = self.lane_bytes < window && self.lane_cost() < ceiling / 7 * 5;
        match class {
            _ if self.allowance.bytes == 0 => false,
            _ if size.cost() > LARGE_COST && self.allowance.ahead_bytes == Some(0) => false,
            Class::Urgent => {
                fits_window
                    || (self.lane_bytes < ADMITTED_BYTES_MAX && self.lane_cost() < ceiling && is_light())
            }
            Class::Demoted | Class::Backlog => {
                // A backlog that filled the window would make fresh appends queue, although they had only their usual load.
                let has_spare = self.allowance.spare_bytes > 0
                    && (class == Class::Demoted || self.lane_bytes < window / 8 * 7);
                fits_window
                    && self.has_room_for_work(size, 1)
                    && (has_spare || self.is_owed(class, writer, size))
            }
        }
    }

    /// Whether the extra work that is admitted or urgent is less than `windows` times the window for work.
    fn has_room_for_work(&self, size: Size, windows: usize) -> bool {
        let extra_work = self.lane_extra_work + self.queues[Class::Urgent as usize].extra_work;
        size.extra_work() == 0 || extra_work < windows * self.window.extra_work()
    }

    /// Whether an append of a lower class is treated as urgent. A demoted append is, once its writer is back within
    /// its bound. A backlog append is, while backlogs have had less than their minimum share.
    fn is_owed(&self, class: Class, writer: &W, size: Size) -> bool {
        if class == Class::Backlog {
            return self.spare_debt == 0;
        }
        let usage = self.writers.get(writer).copied().unwrap_or_default();
        let keeps_lane_waiting =
            self.allowance.has_wait && usage.lane_bytes - usage.backlog_bytes > FLOOD_BYTES_MAX;
        usage.queued_bytes[0] == 0 && !usage.is_heavy_with(size.weight()) && !keeps_lane_waiting
    }

    fn enter_lane(&mut self, now: Duration, writer: Option<W>, class: Class, ticket: u64, size: Size) {
        let (cost, weight) = (size.cost(), size.weight());
        if let Some(writer) = &writer {
            let usage = self.writers.entry(writer.clone()).or_default();
            usage.lane_bytes += weight;
            match class {
                Class::Backlog => usage.backlog_bytes += weight,
                _ => usage.was_demoted = class == Class::Demoted,
            }
        }
        self.lane_bytes += weight;
        self.lane_extra_work += size.extra_work();
        self.spare_debt = if class == Class::Backlog {
            weight * SPARE_SHARE_DIVISOR
        } else {
            self.spare_debt.saturating_sub(weight)
        };
        match &mut self.allowance.ahead_bytes {
            Some(ahead_bytes) if cost > LARGE_COST => *ahead_bytes = ahead_bytes.saturating_sub(cost),
            _ => self.allowance = self.allowance.after(cost),
        }
        self.lane.insert(
            ticket,
            InLane {
                writer,
                size,
                class,
                since: now,
                lane_bytes: self.lane_bytes,
                lane_extra_work: self.lane_extra_work,
            },
        );
    }

    fn leave_lane(&mut self, ticket: u64) -> Option<InLane<W>> {
        let left = self.lane.remove(ticket)?;
        self.lane_bytes -= left.size.weight();
        self.lane_extra_work -= left.size.extra_work();
        if let Some(writer) = &left.writer {
            self.update(writer, |usage| {
                usage.lane_bytes -= left.size.weight();
                usage.backlog_bytes -= if left.class == Class::Backlog { left.size.weight() } else { 0 };
            });
        }
        Some(left)
    }

    fn leave_queue(&mut self, class: Class, left: &Queued<W, T>) {
        let (index, weight) = (class as usize, left.size.weight());
        self.update(&left.writer, |usage| usage.queued_bytes[index] -= weight);
        self.queues[index].bytes -= weight;
        self.queues[index].extra_work -= left.size.extra_work();
    }

    fn update(&mut self, writer: &W, change: impl FnOnce(&mut Usage)) {
        let usage = self.writers.get_mut(writer).expect("a writer with bytes has a usage");
        change(usage);
        if usage.lane_bytes == 0 && usage.queued_bytes == [0; 3] {
            self.writers.remove(writer);
        }
    }
}
