//! When a replica leaves its links to its catch-up, and declines the new batches.
//!
//! It usually keeps them, so that it can go on from a state that is old when it arrives. Once they have overflowed its WAL,
//! another catch-up must fetch their effects anyway. If they went on taking over half of the links, each catch-up would be
//! longer than the last. Without them, each is shorter on any link that beats the writes.
//!
//! A replica votes only for batches that it holds. So it declines them only while the others show that they do without it.

use std::time::Duration;

use crate::limits::{DECLINING_BYTES_MIN, DECLINING_ROUNDS_MAX, DECLINING_STALL_MAX};

/// How a replica stands at one tick.
#[derive(Clone, Copy)]
pub struct Standing {
    pub is_behind: bool,
    /// The last slot that it has dropped before its store was given it.
    pub dropped_slot: u64,
    /// The size of all the batches that it has ever taken.
    pub bytes_taken: u64,
    /// The last slot that it or a majority of the others has stored.
    pub stored_slot: u64,
}

#[derive(Default)]
pub struct Declining {
    /// While we decline: the time of the shortest catch-up, and how many have ended since.
    shortest: Option<(Duration, u32)>,
    /// When we fell behind or last ended a catch-up, and what we had taken by then.
    began_at: Duration,
    began_with_bytes: Option<u64>,
    /// The stored slot once we had taken [`DECLINING_BYTES_MIN`] more. To drop a later one is an overflow.
    kept_after: Option<u64>,
    /// The stored slot, and since when it has been that one.
    stored: (u64, Duration),
}

impl Declining {
    pub fn handle_restored(&mut self, now: Duration) {
        let took = now.saturating_sub(self.began_at);
        // Chance alone makes some a little shorter.
        let next = |(shortest, since): (Duration, u32)| {
            if took < shortest / 8 * 7 { (took, 0) } else { (shortest, since + 1) }
        };
        self.shortest = self.shortest.map(next).filter(|(_, since)| *since < DECLINING_ROUNDS_MAX);
        self.begin(now);
    }

    fn begin(&mut self, now: Duration) {
        (self.began_at, self.began_with_bytes, self.kept_after) = (now, None, None);
    }

    /// Whether to decline batches, provided that a majority of the other voters is responsive.
    pub fn review(&mut self, now: Duration, standing: Standing) -> bool {
        if standing.stored_slot != self.stored.0 {
            self.stored = (standing.stored_slot, now);
        }
        if !standing.is_behind || now > self.stored.1 + DECLINING_STALL_MAX {
            self.shortest = None;
            self.begin(now);
        }
        let taken = standing.bytes_taken - *self.began_with_bytes.get_or_insert(standing.bytes_taken);
        if taken >= DECLINING_BYTES_MIN
            && standing.dropped_slot > *self.kept_after.get_or_insert(standing.stored_slot)
        {
            self.shortest.get_or_insert((Duration::MAX, 0));
        }
        self.shortest.is_some()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    fn dropping_to(slot: u64) -> Standing {
        Standing { is_behind: true, dropped_slot: slot, bytes_taken: DECLINING_BYTES_MIN, stored_slot: slot }
    }

    fn begun() -> Declining {
        let mut declining = Declining::default();
        let standings = [
            Standing { bytes_taken: 0, ..dropping_to(1) },
            dropping_to(2),
            Standing { stored_slot: 3, ..dropping_to(2) },
            dropping_to(3),
        ];
        assert_eq!(standings.map(|it| declining.review(Duration::ZERO, it)), [false, false, false, true]);
        declining
    }

    #[test]
    fn batches_are_taken_again_once_the_others_store_nothing_and_also_after_that_has_helped() {
        let (mut declining, late) = (begun(), DECLINING_STALL_MAX + SECOND);
        assert!(!declining.review(late, dropping_to(3)));
        assert!(!declining.review(late, dropping_to(4)));
    }

    #[test]
    fn batches_are_taken_again_once_catch_ups_get_no_shorter() {
        let (mut declining, mut now) = (begun(), Duration::ZERO);
        let declines = [9, 5, 6, 4, 4, 5, 4].map(|seconds| {
            now += seconds * SECOND;
            declining.handle_restored(now);
            declining.review(now, dropping_to(now.as_secs()))
        });
        assert_eq!(declines, [true, true, true, true, true, true, false]);
    }
}
