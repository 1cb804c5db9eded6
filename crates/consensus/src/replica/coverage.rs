//! Which stores hold the retained log.
//!
//! A store that jumps ahead has the keys, but not the entries that it skipped until it has fetched those
//! too. An entry is safe once any majority of the voters includes a store that has it. Only such entries
//! may be skipped, and a member may leave only if the rest keep them safe.

use super::Replica;
use crate::members::{ChangeRefused, MemberId, Members};
use crate::message::Coverage;

impl Replica {
    /// What the store's log held at its start, or its last [checkpoint](Self::handle_durable).
    pub fn handle_coverage(&mut self, coverage: Coverage) {
        self.coverage = coverage;
    }

    pub(super) fn own_coverage(&self) -> Coverage {
        let has_jumped = self.restored.as_ref().is_some_and(|restored| restored.slot > self.durable.slot);
        Coverage { is_whole: self.coverage.is_whole && !self.view.behind && !has_jumped, ..self.coverage }
    }

    /// A dead peer's last word stands: its disk is there, or else is one of the minority that may be lost.
    fn coverage_of(&self, id: MemberId) -> Coverage {
        let of_peer = || self.peers.get(id).map(|peer| peer.report.coverage).unwrap_or_default();
        if id == self.me { self.own_coverage() } else { of_peer() }
    }

    /// The position up to which the log is safe.
    pub(super) fn replicated_to(&self) -> u64 {
        let mut positions: Vec<_> =
            self.members().voters().map(|(id, _)| self.coverage_of(id).whole_to).collect();
        positions.sort();
        // Two voters need both, since either may be on its way out.
        let lacking_max = (self.members().quorum() - 1).min(positions.len().saturating_sub(2));
        positions.get(lacking_max).copied().unwrap_or(0)
    }

    /// Waiting helps only while a leaver can still be copied, so a dead one is never kept.
    pub(super) fn check_coverage(&self, next: &Members) -> Result<(), ChangeRefused> {
        let is_present = |id| id == self.me || self.peers.present().any(|(peer, _)| peer == id);
        // Just after our start, others know better who is alive.
        let is_alive = |id: &MemberId| {
            is_present(*id) || self.peers.prompt().any(|(_, peer)| peer.is_member && !peer.misses(*id))
        };
        let mut leavers = self.members().voters().map(|(id, _)| id).filter(|id| next.get(*id).is_none());
        // A word from before the last change may be from before a jump that counted on other members.
        let durable_slot = |id| self.peers.get(id).map_or(self.durable.slot, |peer| peer.report.durable.slot);
        let is_whole = |id| self.coverage_of(id).is_whole && durable_slot(id) >= self.history.members_since;
        let lacking = next.voters().filter(|(id, _)| !(is_present(*id) && is_whole(*id)));
        match leavers.find(is_alive) {
            Some(id) if lacking.count() >= next.quorum() => Err(ChangeRefused::StillNeeded { id }),
            _ => Ok(()),
        }
    }
}
