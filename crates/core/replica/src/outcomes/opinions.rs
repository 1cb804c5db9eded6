//! Which of the outcomes that peers send may be passed on to a caller.
//!
//! A peer with a bug or with bad memory can compute a wrong outcome, and is found out only afterwards. So an outcome counts once
//! two peers have sent it. In a bare majority only one replica may be able to apply the log, and one opinion must then do. It
//! does so only while no two peers have lately disagreed.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use super::Forwarded;
use crate::consensus::{Incarnation, MemberId};
use crate::limits::{OPINION_DISPUTE_LIFETIME, OPINION_PATIENCE, OPINION_WAIT_MAX, OUTCOMES_KEPT_BYTES_MAX};

/// A lane, the first of a slot's batches in it, and how many of their commands are skipped. Sound peers cut a slot's outcomes
/// into the same messages.
type Place = (Incarnation, u64, usize);

#[derive(Default)]
pub struct Opinions {
    /// The messages that wait for a second opinion, each with the time at which it came, and their size.
    waiting: BTreeMap<(Place, MemberId), (Duration, Forwarded)>,
    bytes: usize,
    seconded: VecDeque<(MemberId, Forwarded)>,
    disputed_at: Option<Duration>,
    /// When two peers last seemed able to give an opinion.
    has_two_at: Option<Duration>,
    reviewed_at: Duration,
    /// The furthest slot that a peer had applied at the last two looks, and when the next is due.
    furthest: [u64; 2],
    look_at: Duration,
}

impl Opinions {
    /// Call it at each tick, with the slot that each other member has applied, or `None` for one that we do not hear.
    pub fn review(&mut self, now: Duration, peers: impl Iterator<Item = Option<u64>> + Clone) {
        let heard = peers.clone().flatten();
        if now >= self.look_at {
            self.furthest = [self.furthest[1], heard.clone().max().unwrap_or(0)];
            self.look_at = now + OPINION_PATIENCE / 2;
        }
        // After a start, a cut or a pause of our own, the first peer to be heard is not the only one.
        let has_just_returned =
            now > self.reviewed_at + OPINION_PATIENCE / 2 || heard.clone().next().is_none();
        let current = heard.filter(|applied| *applied >= self.furthest[0]).count();
        if current >= 2 || has_just_returned {
            self.has_two_at = Some(now).filter(|_| peers.count() >= 2);
        }
        self.reviewed_at = now;
    }

    pub fn add(&mut self, now: Duration, from: MemberId, forwarded: Forwarded) {
        let place = (forwarded.part.incarnation, forwarded.part.batches.start, forwarded.skipped);
        let others = self.waiting.range((place, MemberId(0))..=(place, MemberId(u32::MAX)));
        let others =
            Vec::from_iter(others.filter(|((_, peer), _)| *peer != from).map(|(key, (_, theirs))| {
                (*key, (&theirs.outcomes, theirs.position) == (&forwarded.outcomes, forwarded.position))
            }));
        if others.iter().any(|(_, agrees)| !agrees) {
            self.disputed_at = Some(now);
        }
        if let Some((key, _)) = others.iter().find(|(_, agrees)| *agrees) {
            // Agreement may not believe one of the two senders yet, so it is given both.
            let first = self.take(*key);
            self.seconded.extend([first, (from, forwarded)]);
        } else if self.bytes < OUTCOMES_KEPT_BYTES_MAX && !self.waiting.contains_key(&(place, from)) {
            self.bytes += forwarded.memory_bytes();
            self.waiting.insert((place, from), (now, forwarded));
        }
    }

    /// The next message to believe, and its sender.
    pub fn poll(&mut self, now: Duration) -> Option<(MemberId, Forwarded)> {
        if let Some(seconded) = self.seconded.pop_front() {
            return Some(seconded);
        }
        let is_disputed = self.disputed_at.is_some_and(|at| now < at + OPINION_DISPUTE_LIFETIME);
        let expects_second = is_disputed || self.has_two_at.is_some_and(|at| now < at + OPINION_PATIENCE);
        loop {
            let (key, (came_at, _)) = self.waiting.first_key_value()?;
            if expects_second && now < *came_at + OPINION_WAIT_MAX {
                return None;
            }
            let lone = self.take(*key);
            if !is_disputed {
                return Some(lone);
            }
        }
    }

    fn take(&mut self, key: (Place, MemberId)) -> (MemberId, Forwarded) {
        let (_, forwarded) = self.waiting.remove(&key).expect("it was just found");
        self.bytes -= forwarded.memory_bytes();
        (key.1, forwarded)
    }
}

#[cfg(test)]
mod tests {
    use quorumline_state::Outcome;

    use super::*;
    use crate::consensus::LanePart;

    const TICK: Duration = Duration::from_millis(50);
    const WRITTEN: Outcome = Outcome::Written { first: 7 };

    #[derive(Default)]
    struct Lagger(Opinions, Duration);

    impl Lagger {
        fn hear(&mut self, from: u32, outcome: Outcome) {
            let incarnation = Incarnation { member: MemberId(0), generation: 1, nonce: 0 };
            let part = LanePart { incarnation, batches: 3..4, commands: 1 };
            let forwarded = Forwarded { part, skipped: 0, outcomes: vec![Some(outcome)], position: 7 };
            self.0.add(self.1, MemberId(from), forwarded);
        }

        /// Ticks for so long, and gives the outcomes that are believed.
        fn run(&mut self, time: Duration, peers: &[Option<u64>]) -> Vec<Outcome> {
            let (end, mut believed) = (self.1 + time, Vec::new());
            while self.1 < end {
                self.1 += TICK;
                self.0.review(self.1, peers.iter().copied());
                believed.extend(std::iter::from_fn(|| self.0.poll(self.1)?.1.outcomes[0].take()));
            }
            believed.dedup();
            believed
        }
    }

    #[test]
    fn a_faulty_peer_that_is_first_is_not_believed_however_often_it_repeats_itself() {
        let (mut lagger, peers) = (Lagger::default(), [Some(9); 4]);
        (0..2).for_each(|_| lagger.hear(1, Outcome::Denied));
        assert_eq!(lagger.run(OPINION_PATIENCE, &peers), []);
        lagger.hear(2, WRITTEN);
        assert_eq!(lagger.run(TICK, &peers), []);
        lagger.hear(3, WRITTEN);
        assert_eq!(lagger.run(TICK, &peers), [WRITTEN]);
        assert_eq!((lagger.run(2 * OPINION_DISPUTE_LIFETIME, &peers), lagger.0.bytes), (vec![], 0));
    }

    #[test]
    fn the_only_peer_that_can_apply_the_log_is_believed_at_once() {
        for peers in [&[Some(9), None][..], &[Some(9), Some(2)], &[Some(9)]] {
            let mut lagger = Lagger::default();
            lagger.run(3 * OPINION_PATIENCE, peers);
            lagger.hear(1, WRITTEN);
            assert_eq!(lagger.run(TICK, peers), [WRITTEN]);
        }
    }

    #[test]
    fn the_first_peer_to_be_heard_after_a_pause_or_a_cut_is_not_taken_for_the_only_one() {
        for is_paused in [true, false] {
            let mut lagger = Lagger::default();
            lagger.run(TICK, &[Some(2); 2]);
            match is_paused {
                true => lagger.1 += 5 * OPINION_PATIENCE,
                false => _ = lagger.run(5 * OPINION_PATIENCE, &[None; 2]),
            }
            lagger.hear(1, Outcome::Denied);
            assert_eq!(lagger.run(OPINION_PATIENCE / 2, &[Some(9), None]), []);
            lagger.hear(2, WRITTEN);
            assert_eq!(lagger.run(2 * OPINION_DISPUTE_LIFETIME, &[Some(9), None]), []);
        }
    }

    #[test]
    fn a_peer_that_seems_current_and_sends_nothing_holds_no_outcome_up_for_long() {
        let mut lagger = Lagger::default();
        lagger.hear(1, WRITTEN);
        assert_eq!(lagger.run(OPINION_WAIT_MAX, &[Some(9); 2]), [WRITTEN]);
    }

    /// The limit: the lagger hears the same as if that peer were right and the other's store had hung.
    #[test]
    fn a_faulty_peer_is_believed_only_once_no_other_has_answered_for_the_whole_wait() {
        let mut lagger = Lagger::default();
        lagger.hear(1, Outcome::Denied);
        assert_eq!(lagger.run(OPINION_WAIT_MAX * 9 / 10, &[Some(9); 2]), []);
        assert_eq!(lagger.run(OPINION_WAIT_MAX / 5, &[Some(9); 2]), [Outcome::Denied]);
    }
}
