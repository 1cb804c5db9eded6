//! Admission control: decides which append enters the lane next, which waits and which is refused.
//!
//! An append enters when the links to a majority have room for it (the [`Allowance`]), and the replicas are
//! keeping up with the lane (the [`Window`]). Until then it waits in a queue that serves writers equally by
//! bytes (self-clocked fair queueing), and keeps each writer's appends in order.
//!
//! Like the links, the queue has a lower class, which gets only the spare rate: appends that were refused before,
//! and whatever one writer has under way beyond [`WRITER_BYTES_MAX`]. So neither a backlog nor a flood delays
//! anybody else.
//!
//! An append uses up the links' allowance by its size in bytes. The window and the queue count its *weight*, which is
//! larger if applying the append takes more work than its size suggests. This keeps appends that are expensive for
//! every replica's store from filling the lane. The extra work also has a separate bound, which holds even if the
//! window has grown or a caller uses many writer names.
//!
//! A writer past its share of the queue is refused at once, and so is an append that has queued for too long,
//! so no backlog outlives an overload.
//!
//! On a cluster that is short of processors, the [`Ceiling`] shrinks the window and the queue to a few commits' worth of work.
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

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Class {
    Urgent,
    Spare,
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
    queues: [Queue<W, T>; 2],
    /// The bytes that the lower class has been given beyond its minimum share.
    spare_debt: usize,
    recent_wait: Duration,
}

#[derive(Clone, Copy, Default)]
struct Usage {
    lane_bytes: usize,
    /// The part of `lane_bytes` that is backlog. It does not count when we decide whether the writer is flooding.
    backlog_bytes: usize,
    /// For each class: the writer's bytes in the queue.
    queued_bytes: [usize; 2],
    /// How many of the writer's new appends are in the lower class. Later ones must go there too, to stay in order.
    demoted: usize,
    /// Whether its latest new append in the lane came through the lower class.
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
    backlog_bytes: usize,
    since: Duration,
    /// The bytes in the lane just after this command entered.
    lane_bytes: usize,
    lane_extra_work: usize,
}

struct Queue<W, T> {
    appends: FairQueue<W, Queued<W, T>>,
    bytes: usize,
    extra_work: usize,
    demoted: usize,
}

struct Queued<W, T> {
    writer: W,
    size: Size,
    is_demoted: bool,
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
        let queue = || Queue { appends: FairQueue::default(), bytes: 0, extra_work: 0, demoted: 0 };
        Self {
            allowance: Allowance::default(),
            window: Window::default(),
            ceiling: Ceiling::default(),
            writers: BTreeMap::new(),
            lane: ByTicket::default(),
            lane_bytes: 0,
            lane_extra_work: 0,
            queues: [queue(), queue()],
            spare_debt: 0,
            recent_wait: Duration::ZERO,
        }
    }
}

impl<W: Clone + Ord, T> Admission<W, T> {
    /// Says what the links would take now, beyond all that has been admitted.
    pub fn set_allowance(&mut self, allowance: Allowance) {
        self.allowance = allowance;
        self.ceiling.set_conditions(allowance.round_trip, allowance.is_starved);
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
            && self.queues[Class::Spare as usize].demoted > 0
            && usage.lane_bytes - usage.backlog_bytes + weight > FLOOD_BYTES_MAX;
        let is_heavy = usage.demoted > 0
            || still_floods
            || usage.is_heavy_with(weight)
            || !self.has_room_for_work(size, windows);
        let is_demoted = is_heavy && urgency == Urgency::Fresh;
        let class = if is_heavy || urgency == Urgency::Backlog || self.allowance.is_cut_off {
            Class::Spare
        } else {
            Class::Urgent
        };
        let index = class as usize;
        if self.queues[..=index].iter().all(|queue| queue.appends.is_empty())
            && self.has_room(class, &writer, size, is_demoted)
        {
            self.enter_lane(now, Some(writer), (class, is_demoted), ticket, size);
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
        usage.demoted += usize::from(is_demoted);
        queue.bytes += weight;
        queue.demoted += usize::from(is_demoted);
        queue.extra_work += size.extra_work();
        queue.appends.push(writer.clone(), ticket, Queued { writer, size, is_demoted, since: now, item });
        Verdict::Queued
    }

    /// Counts one of the replica's own commands, such as a barrier. These are never queued, because the callers limit
    /// their number.
    pub fn admit_own(&mut self, now: Duration, ticket: u64, bytes: usize) {
        self.enter_lane(now, None, (Class::Urgent, false), ticket, Size { bytes, work: 0 });
    }

    /// The next queued append for which there is room. Submit it, or `cancel` it.
    pub fn poll_admitted(&mut self, now: Duration) -> Option<(u64, T)> {
        let has_turn = |class: &Class| {
            let Some(next) = self.queues[*class as usize].appends.first() else {
                return false;
            };
            let is_owed = self.is_owed(&next.writer, next.is_demoted.then_some(next.size.weight()));
            (*class == Class::Urgent || is_owed || !self.is_holding_back())
                && self.has_room(*class, &next.writer, next.size, next.is_demoted)
        };
        let class = [Class::Spare, Class::Urgent].into_iter().find(has_turn)?;
        let (ticket, next) = self.queues[class as usize].appends.pop()?;
        self.enter_lane(now, Some(next.writer.clone()), (class, next.is_demoted), ticket, next.size);
        self.leave_queue(class, &next);
        Some((ticket, next.item))
    }

    /// The appends that have queued for too long, to be refused.
    pub fn poll_expired(&mut self, now: Duration) -> Vec<(u64, T)> {
        let mut expired = Vec::new();
        for class in [Class::Urgent, Class::Spare] {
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
        self.window.handle_decided(now, self.recent_wait, decided.lane_bytes, self.allowance.round_trip);
        // A large value waits while it is sent ahead of the lane, which says nothing of the processors.
        let wait = if decided.size.cost() > LARGE_COST { self.recent_wait / 4 } else { self.recent_wait };
        self.ceiling.handle_decided(
            now,
            decided.size.cost(),
            wait,
            decided.lane_bytes - decided.lane_extra_work,
        );
        if decided.size.extra_work() > 0 {
            self.window.handle_work(self.recent_wait, decided.lane_extra_work, self.allowance.round_trip);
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
    fn has_room(&self, class: Class, writer: &W, size: Size, is_demoted: bool) -> bool {
        let is_light = || self.writers.get(writer).is_none_or(|usage| usage.lane_bytes < LIGHT_BYTES_MAX);
        let ceiling = self.ceiling.bytes();
        let fits_window = self.lane_bytes < self.window.bytes(self.allowance.round_trip)
            && self.lane_cost() < ceiling / 7 * 5;
        match class {
            _ if self.allowance.bytes == 0 => false,
            _ if size.cost() > LARGE_COST && self.allowance.ahead_bytes == Some(0) => false,
            Class::Urgent => {
                fits_window
                    || (self.lane_bytes < ADMITTED_BYTES_MAX && self.lane_cost() < ceiling && is_light())
            }
            Class::Spare => {
                fits_window
                    && self.has_room_for_work(size, 1)
                    && (self.allowance.spare_bytes > 0
                        || self.is_owed(writer, is_demoted.then_some(size.weight())))
            }
        }
    }

    /// Whether the extra work that is admitted or urgent is less than `windows` times the window for work.
    fn has_room_for_work(&self, size: Size, windows: usize) -> bool {
        let extra_work = self.lane_extra_work + self.queues[Class::Urgent as usize].extra_work;
        size.extra_work() == 0 || extra_work < windows * self.window.extra_work()
    }

    /// Whether an append of the lower class is treated as urgent. A demoted append is, once its writer is back within
    /// its bound. A backlog append is, while backlogs have had less than their minimum share.
    fn is_owed(&self, writer: &W, demoted_weight: Option<usize>) -> bool {
        let usage = self.writers.get(writer).copied().unwrap_or_default();
        let keeps_lane_waiting =
            self.allowance.has_wait && usage.lane_bytes - usage.backlog_bytes > FLOOD_BYTES_MAX;
        demoted_weight.map_or(self.spare_debt == 0, |weight| {
            usage.queued_bytes[0] == 0 && !usage.is_heavy_with(weight) && !keeps_lane_waiting
        })
    }

    fn enter_lane(
        &mut self,
        now: Duration,
        writer: Option<W>,
        (class, is_demoted): (Class, bool),
        ticket: u64,
        size: Size,
    ) {
        let (cost, weight) = (size.cost(), size.weight());
        let backlog_bytes = if class == Class::Spare && !is_demoted { weight } else { 0 };
        if let Some(writer) = &writer {
            let usage = self.writers.entry(writer.clone()).or_default();
            usage.lane_bytes += weight;
            usage.backlog_bytes += backlog_bytes;
            usage.was_demoted = is_demoted || (usage.was_demoted && class == Class::Spare);
        }
        self.lane_bytes += weight;
        self.lane_extra_work += size.extra_work();
        self.spare_debt = if class == Class::Spare {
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
                backlog_bytes,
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
                usage.backlog_bytes -= left.backlog_bytes;
            });
        }
        Some(left)
    }

    fn leave_queue(&mut self, class: Class, left: &Queued<W, T>) {
        let (index, weight) = (class as usize, left.size.weight());
        self.update(&left.writer, |usage| {
            usage.queued_bytes[index] -= weight;
            usage.demoted -= usize::from(left.is_demoted);
        });
        self.queues[index].bytes -= weight;
        self.queues[index].demoted -= usize::from(left.is_demoted);
        self.queues[index].extra_work -= left.size.extra_work();
    }

    fn update(&mut self, writer: &W, change: impl FnOnce(&mut Usage)) {
        let usage = self.writers.get_mut(writer).expect("a writer with bytes has a usage");
        change(usage);
        if usage.lane_bytes == 0 && usage.queued_bytes == [0; 2] {
            self.writers.remove(writer);
        }
    }
}
