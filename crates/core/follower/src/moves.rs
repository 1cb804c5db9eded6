//! Whether a follower goes along with a move of the cluster.
//!
//! A move that an operator has confirmed begins a new history. So does a staging clone that was passed off as a move, and epochs
//! cannot show a follower that stands before the jump which of the two it has met. But after a true move every source comes to
//! have the new history. So a follower takes nothing of a new history until one of these holds:
//!
//! - all of its sources have it;
//! - most do, and no source of the old history has passed a barrier for a while;
//! - it begins at a replica that is known to be of the follower's own cluster.
//!
//! Histories are named here by the time at which they began, which is later for each successor.

use std::time::Duration;

use crate::limits::MOVE_WAIT_MIN;

pub struct Moves {
    /// `None` until a source has said. A new copy has no history to stay with.
    taken: Option<u64>,
    /// The one that was taken before. A source that is no further on needs no vote, since its epochs show whether it is ours.
    earlier: u64,
    /// What each source said last.
    claims: Vec<u64>,
    /// When a source's history was first refused, if no source has passed a barrier since.
    refused_at: Option<Duration>,
}

impl Moves {
    /// `held` is the mirror's own history.
    pub fn new(held: Option<u64>, sources: usize) -> Self {
        Self { taken: held, earlier: held.unwrap_or(0), claims: vec![0; sources], refused_at: None }
    }

    /// The history that the mirror has gone along with, though it may not have reached the jump yet.
    pub fn taken(&self) -> Option<u64> {
        self.taken
    }

    /// Whether the mirror may take what comes from a source of this history.
    pub fn admits(&mut self, history: u64) -> bool {
        self.taken.get_or_insert(history);
        !self.is_refused(history)
    }

    fn is_refused(&self, history: u64) -> bool {
        history > self.earlier && Some(history) != self.taken
    }

    pub fn handle_claim(&mut self, now: Duration, source: usize, history: u64) {
        self.claims[source] = history;
        if self.admits(history) {
            return;
        }
        let needed = if self.has_waited(now) { self.claims.len() / 2 + 1 } else { self.claims.len() };
        if self.claims_of(history) >= needed {
            self.take(history);
        }
        self.refused_at = self.is_pending().then(|| self.refused_at.unwrap_or(now));
    }

    fn claims_of(&self, history: u64) -> usize {
        self.claims.iter().filter(|claim| **claim == history).count()
    }

    /// Accepts a history without a majority of the sources. That is safe for a replica that has been running since it
    /// passed a barrier which the mirror accepted.
    pub fn take(&mut self, history: u64) {
        if self.is_refused(history) {
            self.earlier = self.taken.replace(history).unwrap_or(0).max(self.earlier);
        }
    }

    /// A source that the mirror admits has passed a barrier, so the cluster that it knows is alive.
    pub fn handle_barrier(&mut self, now: Duration) {
        self.refused_at = self.is_pending().then_some(now);
    }

    /// Whether some source has a history that the mirror does not admit.
    pub fn is_pending(&self) -> bool {
        self.claims.iter().any(|claim| self.is_refused(*claim))
    }

    /// The history that the mirror waits to go along with, if it has long had no other source, or else 0. Followers that are
    /// each other's sources count that as a claim, or each would wait for the other for ever.
    pub fn awaited(&self, now: Duration) -> u64 {
        let refused = self.claims.iter().copied().filter(|claim| self.is_refused(*claim));
        refused.max_by_key(|claim| self.claims_of(*claim)).filter(|_| self.has_waited(now)).unwrap_or(0)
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
                moves.handle_claim(MOVE_WAIT_MIN * source as u32, source, 2);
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
    fn sources_that_have_moved_apart_do_not_count_for_each_other() {
        let mut moves = Moves::new(Some(0), 3);
        [5, 9, 9]
            .into_iter()
            .enumerate()
            .for_each(|(source, it)| moves.handle_claim(Duration::ZERO, source, it));
        assert!(!moves.admits(5) && !moves.admits(9));
        moves.handle_claim(MOVE_WAIT_MIN, 2, 9);
        assert_eq!([0, 5, 9].map(|history| moves.admits(history)), [true, false, true]);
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
