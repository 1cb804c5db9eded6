//! By which way each lane's batches reach us: directly from its owner, or through another peer.

use std::collections::BTreeMap;
use std::time::Duration;

use quorumline_agreement::{Incarnation, Lanes, MemberId};

#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Arrival {
    /// One past the highest batch that the owner itself has sent us.
    pub direct_end: u64,
    /// When the owner's stream last skipped a batch.
    pub direct_gap_at: Duration,
    /// When a batch last came from another peer before it came from the owner.
    pub relayed_at: Duration,
}

#[derive(Debug, Default)]
pub(crate) struct Arrivals(BTreeMap<Incarnation, Arrival>);

impl Arrivals {
    pub fn of(&self, incarnation: Incarnation) -> Arrival {
        self.0.get(&incarnation).copied().unwrap_or_default()
    }

    pub fn handle_batch(
        &mut self,
        now: Duration,
        from: MemberId,
        incarnation: Incarnation,
        index: u64,
        is_new: bool,
    ) {
        let arrival = self.0.entry(incarnation).or_default();
        if incarnation.member == from {
            if index > arrival.direct_end {
                arrival.direct_gap_at = now;
            }
            arrival.direct_end = arrival.direct_end.max(index + 1);
        } else if is_new {
            arrival.relayed_at = now;
        }
    }

    pub fn forget_dropped(&mut self, lanes: &Lanes) {
        self.0.retain(|incarnation, _| lanes.get(*incarnation).is_some());
    }
}
