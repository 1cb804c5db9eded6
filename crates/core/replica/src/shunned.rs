//! Keeps a replica that lags from passing the log on to a peer that the others have shut out.
//!
//! Only cluster version 3 uses this, since release 0.3.0 cannot confirm a key. From version 4 on the membership check does
//! that, so this module goes when version 3 does.
//!
//! At version 3 a revocation is only an entry, so a replica admits a revoked key until its store has applied that.
//! Meanwhile it may hold batches from long afterwards. But the peers that sent those have stopped hearing that key.
//! So once we learn that a majority
//! does not hear a peer that we do, that peer gets no batch until our store has come as far as the majority then was.
//!
//! That majority may be unable to bring us there, and the log may need this very peer. So the wait ends if the store gets nowhere.

use std::collections::BTreeMap;
use std::time::Duration;

use quorumline_agreement::MemberId;

/// For how long the store may make no progress, and how much of a catch-up counts as some. Refusals are far smaller.
const PATIENCE: Duration = Duration::from_secs(4);
const PROGRESS_BYTES: usize = 64 << 10;
/// Another replica that has just caught up says for about this long that it hears the key.
const AFTERGLOW: Duration = Duration::from_secs(1);

#[derive(Debug, Default)]
pub(crate) struct Shunned {
    /// The last slot that the store has applied. The links have been closed for all revocations up to there.
    stored_slot: u64,
    copied_bytes: usize,
    has_progressed: bool,
    waits: BTreeMap<MemberId, Wait>,
}

#[derive(Debug)]
struct Wait {
    /// The slot that the store must reach.
    slot: u64,
    progressed_at: Duration,
    shunned_at: Duration,
}

impl Shunned {
    pub fn handle_stored(&mut self, slot: u64) {
        self.has_progressed |= slot > std::mem::replace(&mut self.stored_slot, slot);
    }

    pub fn handle_copied(&mut self, bytes: usize) {
        self.has_progressed |= self.copied_bytes + bytes >= PROGRESS_BYTES;
        self.copied_bytes = (self.copied_bytes + bytes) % PROGRESS_BYTES;
    }

    /// Takes the peers that are shunned now, each with the last slot that the majority has applied. A peer whose wait has
    /// ended gets no second one for as long as we stay `in_touch` with it and with a majority, since we can then miss no revocation.
    pub fn review(
        &mut self,
        now: Duration,
        peers: impl Iterator<Item = (MemberId, u64)>,
        in_touch: impl Fn(MemberId) -> bool,
    ) {
        for (id, slot) in peers {
            self.waits.entry(id).or_insert(Wait { slot, progressed_at: now, shunned_at: now }).shunned_at =
                now;
        }
        if std::mem::take(&mut self.has_progressed) {
            self.waits.values_mut().for_each(|wait| wait.progressed_at = now);
        }
        self.waits.retain(|id, wait| {
            let is_shunned = now < wait.shunned_at + AFTERGLOW;
            if !is_shunned || now >= wait.progressed_at + PATIENCE {
                wait.slot = 0;
            }
            is_shunned || in_touch(*id)
        });
    }

    pub fn withholds_from(&self, now: Duration, id: MemberId) -> bool {
        self.waits
            .get(&id)
            .is_some_and(|wait| self.stored_slot < wait.slot && now < wait.progressed_at + PATIENCE)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each step takes three seconds, and gives the store's slot, the bytes copied, and the slot of a majority that shuns the peer.
    fn withholds<const N: usize>(steps: [(u64, usize, Option<u64>); N]) -> [bool; N] {
        withholds_if(false, steps)
    }

    fn withholds_if<const N: usize>(in_touch: bool, steps: [(u64, usize, Option<u64>); N]) -> [bool; N] {
        let (mut shunned, mut now, peer) = (Shunned::default(), Duration::ZERO, MemberId(1));
        steps.map(|(stored, copied, majority)| {
            now += Duration::from_secs(3);
            shunned.handle_stored(stored);
            shunned.handle_copied(copied);
            shunned.review(now, majority.map(|slot| (peer, slot)).into_iter(), |_| in_touch);
            shunned.withholds_from(now, peer)
        })
    }

    #[test]
    fn a_store_that_always_trails_clears_a_peer_once_for_each_time_that_it_is_shunned() {
        let steps = [(1, 0, Some(5)), (4, 0, Some(8)), (5, 0, Some(9)), (6, 0, None), (7, 0, Some(11))];
        assert_eq!(withholds(steps), [true, true, false, false, true]);
        assert_eq!(withholds_if(true, steps), [true, true, false, false, false]);
    }

    #[test]
    fn a_peer_waits_for_a_catch_up_of_any_length_but_not_for_one_that_gets_only_refusals() {
        assert_eq!(withholds([(1, PROGRESS_BYTES, Some(5)); 4]), [true; 4]);
        assert_eq!(withholds([(1, 1000, Some(5)); 4]), [true, true, false, false]);
        assert_eq!(withholds([1, 1, 1, 2].map(|slot| (slot, 0, Some(5)))), [true, true, false, false]);
    }
}
