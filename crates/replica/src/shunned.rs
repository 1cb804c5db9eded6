//! Keeps a replica that lags from passing the log on to a peer that the others have shut out.
//!
//! A revocation is an entry, so a replica admits a revoked key until its store has applied that. Meanwhile it may hold
//! batches from long afterwards. But the peers that sent those have stopped hearing that key. So once we learn that a majority
//! does not hear a peer that we do, that peer gets no batch until our store has come as far as the majority then was.

use std::collections::BTreeMap;

use quorumline_agreement::MemberId;

#[derive(Debug, Default)]
pub(crate) struct Shunned {
    /// The last slot that the store has applied. The links have been closed for all revocations up to there.
    pub stored_slot: u64,
    /// For each such peer, the slot that the store must reach.
    cleared_at: BTreeMap<MemberId, u64>,
}

impl Shunned {
    /// Takes the peers that are shunned now, each with the last slot that the majority has applied.
    pub fn review(&mut self, peers: impl Iterator<Item = (MemberId, u64)>) {
        self.cleared_at =
            peers.map(|(id, slot)| (id, self.cleared_at.get(&id).copied().unwrap_or(slot))).collect();
    }

    pub fn withholds_from(&self, id: MemberId) -> bool {
        self.cleared_at.get(&id).is_some_and(|slot| self.stored_slot < *slot)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_store_that_always_trails_clears_a_peer_once_for_each_time_that_it_is_shunned() {
        let (mut shunned, peer) = (Shunned::default(), MemberId(1));
        let mut withholds = |stored_slot, majority: Option<u64>| {
            shunned.stored_slot = stored_slot;
            shunned.review(majority.map(|slot| (peer, slot)).into_iter());
            shunned.withholds_from(peer)
        };
        let steps = [(1, Some(5)), (4, Some(8)), (5, Some(9)), (6, None), (7, Some(11))];
        assert_eq!(
            steps.map(|(stored, majority)| withholds(stored, majority)),
            [true, true, false, false, true]
        );
    }
}
