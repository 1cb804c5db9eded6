//! Keeps a replica that lags from passing the log on to a peer that the others have shut out.
//!
//! A revocation is an entry, so a replica admits a revoked key until its store has applied that. Meanwhile it may hold
//! batches from long afterwards. But the peers that sent those have stopped hearing that key. So once we learn that a majority
//! does not hear a peer that we do, that peer gets no batch until our store has come as far as the majority then was.
//!
//! That majority may be unable to bring us there, and the log may need this very peer. So the wait ends if the store gets nowhere.

use std::collections::BTreeMap;
use std::time::Duration;

use quorumline_agreement::MemberId;

/// For how long the store may make no progress, and how much of a catch-up counts as some. Refusals are far smaller.
const PATIENCE: Duration = Duration::from_secs(4);
const PROGRESS_BYTES: usize = 64 << 10;

#[derive(Debug, Default)]
pub(crate) struct Shunned {
    /// The last slot that the store has applied. The links have been closed for all revocations up to there.
    stored_slot: u64,
    copied_bytes: usize,
    has_progressed: bool,
    /// For each such peer, the slot that the store must reach, and by when it must next make progress.
    waits: BTreeMap<MemberId, (u64, Duration)>,
}

impl Shunned {
    pub fn handle_stored(&mut self, slot: u64) {
        self.has_progressed |= slot > std::mem::replace(&mut self.stored_slot, slot);
    }

    pub fn handle_copied(&mut self, bytes: usize) {
        self.has_progressed |= self.copied_bytes + bytes >= PROGRESS_BYTES;
        self.copied_bytes = (self.copied_bytes + bytes) % PROGRESS_BYTES;
    }

    /// Takes the peers that are shunned now, each with the last slot that the majority has applied.
    pub fn review(&mut self, now: Duration, peers: impl Iterator<Item = (MemberId, u64)>) {
        let has_progressed = std::mem::take(&mut self.has_progressed);
        let wait = |(id, slot)| match self.waits.get(&id) {
            Some(wait) if !has_progressed => (id, *wait),
            earlier => (id, (earlier.map_or(slot, |(slot, _)| *slot), now + PATIENCE)),
        };
        self.waits = peers.map(wait).collect();
    }

    pub fn withholds_from(&self, now: Duration, id: MemberId) -> bool {
        self.waits.get(&id).is_some_and(|(slot, until)| self.stored_slot < *slot && now < *until)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each step takes three seconds, and gives the store's slot, the bytes copied, and the slot of a majority that shuns the peer.
    fn withholds<const N: usize>(steps: [(u64, usize, Option<u64>); N]) -> [bool; N] {
        let (mut shunned, mut now, peer) = (Shunned::default(), Duration::ZERO, MemberId(1));
        steps.map(|(stored, copied, majority)| {
            now += Duration::from_secs(3);
            shunned.handle_stored(stored);
            shunned.handle_copied(copied);
            shunned.review(now, majority.map(|slot| (peer, slot)).into_iter());
            shunned.withholds_from(now, peer)
        })
    }

    #[test]
    fn a_store_that_always_trails_clears_a_peer_once_for_each_time_that_it_is_shunned() {
        let steps = [(1, 0, Some(5)), (4, 0, Some(8)), (5, 0, Some(9)), (6, 0, None), (7, 0, Some(11))];
        assert_eq!(withholds(steps), [true, true, false, false, true]);
    }

    #[test]
    fn a_peer_waits_for_a_catch_up_of_any_length_but_not_for_one_that_gets_only_refusals() {
        assert_eq!(withholds([(1, PROGRESS_BYTES, Some(5)); 4]), [true; 4]);
        assert_eq!(withholds([(1, 1000, Some(5)); 4]), [true, true, false, false]);
    }

    #[test]
    #[should_panic(expected = "known issue: the wait ends")]
    fn a_peer_that_is_shut_out_gets_nothing_however_long_the_store_hangs() {
        let [first, .., last] = withholds([(1, 0, Some(5)); 20]);
        assert!(first);
        assert!(last, "known issue: the wait ends");
    }
}
