//! From whom a store that lacks some of the uncompacted history can get it back.
//!
//! That takes a copy of all the keys, during which the store applies nothing. So it is done only while a majority of the
//! other stores keeps up, and only with room to spare: a disk that ran short would drop the history that it still has.

use std::time::Duration;

use super::Space;
use super::logs::REGAINING;
use crate::consensus::{MemberId, Members, PeerStatus};

impl Space {
    /// Tells the peers whether our store is making such a copy.
    pub fn set_regaining(&mut self, is_regaining: bool) {
        if std::mem::replace(&mut self.log.is_regaining, is_regaining) != is_regaining {
            self.reports.hurry();
        }
    }

    /// The voters whose history begins before `start`, the longest first. There are none while the copy must not run.
    pub fn keepers(
        &self,
        now: Duration,
        start: u64,
        (me, members): (MemberId, &Members),
        peers: &[PeerStatus],
    ) -> Vec<MemberId> {
        let (is_running, free_space) = (self.log.is_regaining, self.balance.free_space);
        let needed = if is_running { 0 } else { self.balance.state_bytes + free_space.unit };
        if self.balance.ample_bytes <= needed + 2 * free_space.unit {
            return Vec::new();
        }
        // The copy itself makes heartbeats late, so a peer then counts for as long as its report does.
        let voters = peers.iter().filter(|peer| peer.voting && (is_running || peer.current && !peer.late));
        let mut working = Vec::from_iter(voters.filter_map(|peer| {
            let (report, is_current) = self.reports.get(now, peer.id)?;
            // Of those that have begun together, the lowest ID goes on.
            let applies = report.log.lacks_history_to != REGAINING || (is_running && me < peer.id);
            (is_current && applies && report.state_bytes.is_some()).then_some(report)
        }));
        if working.len() < members.quorum() {
            return Vec::new();
        }
        working.retain(|report| report.log.lacks_history_to < start && !report.free_space.is_low());
        working.sort_by_key(|report| report.log.lacks_history_to);
        working.iter().map(|report| report.member).collect()
    }
}
