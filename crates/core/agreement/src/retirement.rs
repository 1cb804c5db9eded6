//! When registers, batches and WAL records may be freed.
//!
//! We may be the only live replica that voted in a slot. So its register and batches stay until a synced
//! store has passed it: our own, or, if ours is too far behind to wait for, a majority's. A retired slot
//! never gets a register again.
//!
//! A catch-up brings the store to where a peer stood some seconds ago, and the replica can continue from there only if
//! it has not retired the next slot. So during a catch-up it retires no more than memory or the disk demands, and
//! [spills](crate::spill) the older slots.

use std::collections::VecDeque;

use crate::cut::LogPoint;
use crate::history::History;
use crate::lane::Lanes;
use crate::limits::{
    COMMAND_BYTES_MAX, DEFERRED_HISTORIES_MAX, HISTORY_SLOTS_MAX, LAG_SLOTS_MAX, SLOTS_MAX,
    STRETCHED_HISTORY_BYTES, USUAL_HISTORY_BYTES,
};
use crate::members::Members;
use crate::peers::Peers;
use crate::spill::SpilledSlots;

#[derive(Debug)]
pub(crate) struct Retirement {
    retired: LogPoint,
    /// Later points that a majority has synced, oldest first, while our store is copying a peer.
    deferred: VecDeque<LogPoint>,
    history_bytes: usize,
    pub catch_up_bytes_min: usize,
    /// How far the history may grow while a peer needs its oldest slot, and how far beyond `history_bytes` it has grown so.
    pub stretched_bytes_max: usize,
    stretch_bytes: usize,
    /// While the disk is short of space, no retired slot is kept and no retirement is deferred.
    is_short_of_space: bool,
    /// While the process is short of memory, no retired slot is kept either.
    pub is_memory_tight: bool,
    /// See [`crate::DiskSpace::slack_bytes`].
    slack_bytes: u64,
}

impl Retirement {
    pub fn new(retired: LogPoint, history_bytes: usize) -> Self {
        Self {
            retired,
            deferred: VecDeque::new(),
            history_bytes,
            catch_up_bytes_min: 0,
            // An operator who shortens the history wants to save memory.
            stretched_bytes_max: if history_bytes >= USUAL_HISTORY_BYTES {
                STRETCHED_HISTORY_BYTES
            } else {
                0
            },
            stretch_bytes: 0,
            is_short_of_space: false,
            is_memory_tight: false,
            slack_bytes: u64::MAX,
        }
    }

    pub fn restarted_at(&self, retired: LogPoint) -> Self {
        Self { catch_up_bytes_min: self.catch_up_bytes_min, ..Self::new(retired, self.history_bytes) }
    }

    pub fn set_short_of_space(&mut self, is_short: bool) {
        self.is_short_of_space = is_short;
    }

    pub fn set_slack(&mut self, bytes: u64) {
        self.slack_bytes = bytes;
    }

    /// The slots up to here have no register any more.
    pub fn retired(&self) -> &LogPoint {
        &self.retired
    }

    /// How much of the applied slots we keep in memory for peers that lag.
    pub fn history_bytes(&self) -> usize {
        self.history_bytes
    }

    /// What the limits on spilled ranges are multiples of. A short history must not shrink them, or the slots that pass
    /// during a catch-up would be dropped before it ends, or be read back more slowly than the log grows.
    pub fn catch_up_bytes(&self) -> usize {
        self.history_bytes.max(self.catch_up_bytes_min)
    }

    /// The memory of the batches, without those that only a stretched history keeps. Those can go at any time.
    pub fn held_bytes(&self, lanes: &Lanes) -> usize {
        lanes.bytes().saturating_sub(self.stretch_bytes)
    }

    #[cfg(test)]
    pub fn deferred_count(&self) -> usize {
        self.deferred.len()
    }

    /// Whether our store lags so far that memory is short, so that we should retire what a majority's stores have
    /// synced instead.
    pub fn is_short_of_memory(&self, history: &History, lanes: &Lanes, own_unapplied_bytes: usize) -> bool {
        let holds_too_much = self.held_bytes(lanes)
            > self.history_bytes.max(own_unapplied_bytes).saturating_mul(2)
            && history.bytes() > self.history_bytes + self.stretch_bytes;
        holds_too_much || history.len() > SLOTS_MAX / 2 || lanes.is_crowded()
    }

    /// Whether a replica that spills must keep in memory only what it cannot do without. At the highest rates, the slots that no
    /// store has synced yet take half of what it may hold.
    pub fn needs_room(&self, lanes: &Lanes) -> bool {
        self.is_memory_tight || lanes.bytes() > USUAL_HISTORY_BYTES * 3 / 2
    }

    /// Whether the history holds more than [`Self::trim`] would leave of retired slots.
    pub fn is_history_over_budget(&self, history: &History) -> bool {
        history.bytes() > self.history_bytes.saturating_add(self.stretch_bytes + 2 * COMMAND_BYTES_MAX)
            || history.len() > HISTORY_SLOTS_MAX
    }

    /// Retires up to what our `own` store has synced, or a majority. Returns whether the point has moved.
    pub fn advance(
        &mut self,
        own: &LogPoint,
        by_majority: Option<&LogPoint>,
        applied: u64,
        lanes: &Lanes,
        spilled_ranges: &SpilledSlots,
    ) -> bool {
        let mut by_majority = by_majority.cloned();
        if (self.retired.slot > applied || !spilled_ranges.is_empty()) && !self.is_short_of_space {
            by_majority = self.defer(by_majority, lanes, spilled_ranges);
        } else {
            self.deferred.clear();
        }
        let point = by_majority.as_ref().filter(|point| point.slot > own.slot).unwrap_or(own);
        let has_moved = point.slot > self.retired.slot;
        if has_moved {
            self.retired = point.clone();
        }
        has_moved
    }

    /// Queues a point that we may retire to. Returns the oldest queued point once we hold too much, in memory or in
    /// total.
    fn defer(
        &mut self,
        point: Option<LogPoint>,
        lanes: &Lanes,
        spilled_ranges: &SpilledSlots,
    ) -> Option<LogPoint> {
        let newest = self.deferred.back().unwrap_or(&self.retired).slot;
        self.deferred.extend(point.filter(|point| point.slot > newest));
        let slots = self.deferred.back()?.slot.saturating_sub(self.retired.slot);
        // Ranges end at checkpoints, so the recent slots are those of several seconds, however short the history is. They must fit
        // before the first range too, or there would never be one.
        let bytes_max = self.catch_up_bytes().saturating_mul(DEFERRED_HISTORIES_MAX);
        let is_full = lanes.bytes() > bytes_max.min(3 * USUAL_HISTORY_BYTES)
            || spilled_ranges.spilled_bytes() > bytes_max.min(self.slack_bytes as usize)
            || slots > (HISTORY_SLOTS_MAX * DEFERRED_HISTORIES_MAX) as u64
            || lanes.is_crowded()
            || self.deferred.len() > HISTORY_SLOTS_MAX;
        self.deferred.pop_front_if(|_| is_full)
    }

    /// Drops the retired slots that exceed the history's budget, and their batches.
    ///
    /// Slots that a peer which is keeping up still needs are kept a little longer. Otherwise one large command could
    /// force that peer into a catch-up, after which it would submit the command again for lack of its outcome, and so
    /// on for ever.
    ///
    /// The history also stretches while its oldest slot `is_awaited` by a peer, even a silent one. So a peer that
    /// stalls for seconds at a high rate needs no catch-up. If it `makes_room`, no retired slot is kept.
    pub fn trim(
        &mut self,
        history: &mut History,
        lanes: &mut Lanes,
        peers_applied: impl Iterator<Item = u64>,
        is_awaited: impl Fn(u64) -> bool,
        makes_room: bool,
    ) {
        let applied = history.applied().slot;
        let needed_after =
            peers_applied.filter(|slot| slot + LAG_SLOTS_MAX >= applied).min().unwrap_or(u64::MAX);
        let grace_bytes = |first: u64| if first > needed_after { 2 * COMMAND_BYTES_MAX } else { 0 };
        let stretches = |history: &History| {
            history.bytes() <= self.stretched_bytes_max && is_awaited(history.first_number())
        };
        let mut dropped = None;
        while history.first_number() <= self.retired.slot.min(applied)
            && (history.bytes() > self.history_bytes.saturating_add(grace_bytes(history.first_number()))
                && !stretches(history)
                || history.len() > HISTORY_SLOTS_MAX
                || lanes.is_crowded()
                || self.is_short_of_space
                || makes_room
                || self.retired.slot > applied)
        {
            let is_too_long = history.len() > HISTORY_SLOTS_MAX || lanes.is_crowded();
            dropped = history.pop(is_too_long && history.bytes() < self.history_bytes);
        }
        history.past.limit_to(self.history_bytes.saturating_sub(history.bytes()));
        let is_stretched = history.first_number() <= self.retired.slot && stretches(history);
        self.stretch_bytes =
            if is_stretched { history.bytes().saturating_sub(self.history_bytes) } else { 0 };
        if let Some(dropped) = dropped {
            lanes.drop_through(&dropped.cut, |incarnation| dropped.was_removed(incarnation.member));
        }
        // After a catch-up, some batches belong to no slot of the history.
        if self.retired.slot < history.first_number() || history.len() == 0 {
            lanes.drop_through(&self.retired.cut, |_| false);
        }
    }
}

/// The furthest point that the stores of a majority of voters have synced, not counting ours.
///
/// With `on_any_disk`, a voter counts even if it has yet to regain its vote. That is safe, because every majority with
/// intact disks still includes one of the counted stores.
pub(crate) fn durable_at_majority<'a>(
    members: &Members,
    peers: &'a Peers,
    on_any_disk: bool,
) -> Option<&'a LogPoint> {
    let durable = |(id, disk)| {
        let peer = peers.get(id)?;
        (on_any_disk || peer.has_voting_disk(disk)).then_some(&peer.report.durable)
    };
    let mut points: Vec<_> = members.voters().filter_map(durable).collect();
    points.sort_by_key(|point| std::cmp::Reverse(point.slot));
    points.get(members.quorum() - 1).copied()
}
