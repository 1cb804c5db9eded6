//! Whether a follower goes along with a move of the cluster's folders.
//!
//! An operator's `vouch` raises the cluster's count of moves. A staging copy that was vouched for has a higher count than its
//! original too, and epochs cannot show a follower that stands before their parting which is which. But after a true move
//! every source comes to have the higher count. So a follower takes nothing that has it, until all its sources do, or most
//! do and no other has passed a barrier for a while, or until the count rises at a replica that is known to be of its own cluster.

use std::time::Duration;

use crate::limits::MOVE_WAIT_MIN;

pub struct Moves {
    /// `None` until a source has said. A new copy has no history to stay with.
    taken: Option<u64>,
    /// What each source said last.
    claims: Vec<u64>,
    /// When a source's count was first refused, if no source has passed a barrier since.
    refused_at: Option<Duration>,
}

impl Moves {
    pub fn new(taken: Option<u64>, sources: usize) -> Self {
        Self { taken, claims: vec![0; sources], refused_at: None }
    }

    /// The count that the copy has gone along with.
    pub fn taken(&self) -> Option<u64> {
        self.taken
    }

    /// Whether the copy may take what comes with this count.
    pub fn admits(&mut self, moves: u64) -> bool {
        moves <= *self.taken.get_or_insert(moves)
    }

    pub fn handle_claim(&mut self, now: Duration, source: usize, moves: u64) {
        self.claims[source] = moves;
        if self.admits(moves) {
            return;
        }
        let mut claims = self.claims.clone();
        claims.sort_unstable();
        let lower_max = if self.has_waited(now) { (claims.len() - 1) / 2 } else { 0 };
        self.taken = self.taken.max(Some(claims[lower_max]));
        self.refused_at = self.is_pending().then(|| self.refused_at.unwrap_or(now));
    }

    /// A replica has this count now, and has been running since it passed a barrier that the copy admitted.
    pub fn handle_own_count(&mut self, moves: u64) {
        self.taken = self.taken.max(Some(moves));
    }

    /// A source that the copy admits has passed a barrier, so the cluster that it knows is alive.
    pub fn handle_barrier(&mut self, now: Duration) {
        self.refused_at = self.is_pending().then_some(now);
    }

    /// Whether some source has a count that the copy does not admit.
    pub fn is_pending(&self) -> bool {
        self.claims.iter().max().copied() > self.taken.or(Some(0))
    }

    /// The count that the copy waits to go along with, if it has long had no other source, or else 0. Followers that are
    /// each other's sources count that as a claim, or each would wait for the other for ever.
    pub fn awaited(&self, now: Duration) -> u64 {
        self.claims.iter().max().copied().filter(|_| self.has_waited(now)).unwrap_or(0)
    }

    fn has_waited(&self, now: Duration) -> bool {
        self.is_pending() && self.refused_at.is_some_and(|at| now >= at + MOVE_WAIT_MIN)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_move_is_taken_only_from_more_than_half_of_the_sources() {
        for (sources, needed) in [(1, 1), (2, 2), (3, 2), (4, 3)] {
            let mut moves = Moves::new(Some(1), sources);
            for source in 0..needed {
                assert!(moves.admits(1) && !moves.admits(2));
                moves.handle_claim(MOVE_WAIT_MIN * source as u32, source, 2 + source as u64);
            }
            assert_eq!(moves.taken(), Some(2));
        }
    }

    #[test]
    fn a_move_is_taken_from_all_at_once_and_from_most_only_while_no_other_passes_barriers() {
        let mut moves = Moves::new(Some(0), 3);
        for waits in 0..5 {
            moves.handle_barrier(MOVE_WAIT_MIN * waits);
            (0..2).for_each(|source| moves.handle_claim(MOVE_WAIT_MIN * waits, source, 1));
            assert_eq!(moves.taken(), Some(0));
        }
        moves.handle_claim(MOVE_WAIT_MIN * 4, 2, 1);
        assert_eq!(moves.taken(), Some(1));
    }

    #[test]
    fn a_move_is_awaited_only_while_no_other_source_passes_barriers() {
        let mut moves = Moves::new(Some(0), 2);
        moves.handle_claim(Duration::ZERO, 0, 1);
        assert_eq!([0, 1].map(|waits| moves.awaited(MOVE_WAIT_MIN * waits)), [0, 1]);
        moves.handle_barrier(MOVE_WAIT_MIN);
        assert_eq!([1, 2].map(|waits| moves.awaited(MOVE_WAIT_MIN * waits)), [0, 1]);
    }
}
