//! Frees registers, batches and WAL records once nobody can need them from us.
//!
//! We may be the only live replica that voted for a slot, so its register and batches stay until a
//! synced store has passed it: our own, or, if ours is too far behind to wait for, a majority's.
//!
//! A store that copies a peer arrives where that peer stood some seconds ago, and we can go on from
//! there only if we have not retired the next slot. So meanwhile we retire no more than memory demands.

use super::Replica;
use crate::limits::{COMMAND_BYTES_MAX, HISTORY_SLOTS_MAX, SLOTS_MAX};
use crate::wal::{Record, Retired};

impl Replica {
    pub(super) fn retire(&mut self) {
        let pressed = self.view.behind
            || self.lanes.bytes > 2 * self.settings.history_bytes.max(self.own.unapplied_bytes)
                && self.history.bytes > self.settings.history_bytes
            || self.history.len() > SLOTS_MAX / 2;
        let mut by_majority = pressed.then(|| self.durable_at_majority()).flatten().cloned();
        if self.retired.slot > self.history.applied.slot {
            by_majority = self.defer(by_majority);
        } else {
            self.deferred.clear();
        }
        let point =
            by_majority.as_ref().filter(|point| point.slot > self.durable.slot).unwrap_or(&self.durable);
        if point.slot > self.retired.slot {
            self.retired = point.clone();
            self.trim_wal();
        }
        self.trim_history();
    }

    /// Notes a point that we may retire to, and gives the oldest such once we hold a history's worth.
    fn defer(&mut self, point: Option<Retired>) -> Option<Retired> {
        let newest = self.deferred.back().unwrap_or(&self.retired).slot;
        self.deferred.extend(point.filter(|point| point.slot > newest));
        let slots = self.deferred.back()?.slot.saturating_sub(self.retired.slot);
        let is_full = self.lanes.bytes > self.settings.history_bytes || slots > HISTORY_SLOTS_MAX as u64;
        self.deferred.pop_front_if(|_| is_full)
    }

    fn durable_at_majority(&self) -> Option<&Retired> {
        let of = |(id, disk)| {
            let peer = self
                .peers
                .get(id)
                .filter(|peer| peer.status.as_ref().is_some_and(|status| status.disk == disk));
            peer.map(|peer| &peer.report.durable)
        };
        let mut points: Vec<_> = self.members().voters().filter_map(of).collect();
        points.sort_by_key(|point| std::cmp::Reverse(point.slot));
        points.get(self.members().quorum() - 1).copied()
    }

    fn trim_wal(&mut self) {
        let registers = self.recorder.retire(self.retired.slot);
        let batches =
            self.lanes.oldest_record(&self.retired.cut, &mut self.wal, self.settings.history_bytes as u64);
        let base = self.write_base();
        self.wal.add_urgent(&Record::Marks(self.marks.take_record()));
        let oldest = registers.into_iter().chain(batches).fold(base.number, u64::min);
        self.wal.keep_from = self.wal.keep_from.max(oldest);
    }

    fn trim_history(&mut self) {
        // A peer that is keeping up gets a little longer. Otherwise one large command could make it copy
        // the state, submit the command again for want of its outcome, and so on for ever.
        let keeping_up = self.peers.prompt().filter(|(_, peer)| peer.is_current());
        let needed_after = keeping_up.map(|(_, peer)| peer.applied()).min().unwrap_or(u64::MAX);
        let grace_bytes = |first: u64| if first > needed_after { 2 * COMMAND_BYTES_MAX } else { 0 };
        let mut dropped = None;
        while self.history.first_number() <= self.retired.slot.min(self.history.applied.slot)
            && (self.history.bytes > self.settings.history_bytes + grace_bytes(self.history.first_number())
                || self.history.len() > HISTORY_SLOTS_MAX
                || self.lanes.is_crowded()
                || self.retired.slot > self.history.applied.slot)
        {
            dropped = self.history.pop();
        }
        if let Some(dropped) = dropped {
            self.lanes.drop_through(&dropped.cut, |run| dropped.was_removed(run.member));
        }
        // After a jump there are batches that no slot of the history accounts for.
        if self.retired.slot < self.history.first_number() || self.history.len() == 0 {
            self.lanes.drop_through(&self.retired.cut, |_| false);
        }
    }
}
