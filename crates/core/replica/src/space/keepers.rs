//! From whom a store that lacks some of the uncompacted history can get it back, and whether it has the room.

use std::time::Duration;

use super::Space;
use crate::consensus::{MemberId, PeerStatus};

impl Space {
    /// Whether so many bytes would leave room to spare. A disk that ran short would drop the history that it still has.
    pub fn has_room_for_history(&self, bytes: u64) -> bool {
        self.balance.ample_bytes > bytes.saturating_add(2 * self.balance.free_space.unit)
    }

    /// The voters whose history begins before `start`, the longest first.
    pub fn keepers(&self, now: Duration, start: u64, peers: &[PeerStatus]) -> Vec<MemberId> {
        // The copy itself makes heartbeats late, so a peer counts for as long as its report does.
        let mut keepers = Vec::from_iter(peers.iter().filter(|peer| peer.voting).filter_map(|peer| {
            let (report, is_current) = self.reports.get(now, peer.id)?;
            (is_current && report.state_bytes.is_some()).then_some(report)
        }));
        keepers.retain(|report| report.log.lacks_history_to < start && !report.free_space.is_low());
        keepers.sort_by_key(|report| report.log.lacks_history_to);
        keepers.iter().map(|report| report.member).collect()
    }
}
