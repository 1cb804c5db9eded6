//! The callers that wait until the store is recent enough for a linearizable read.
//!
//! Agreement confirms a read once a majority has answered its probe, or once a later batch of our lane is applied. The probe
//! writes nothing, but it takes only direct links and proven disks. So a read that is overdue also gets a
//! [barrier](crate::barriers), and reads make progress whenever appends do.

use std::collections::VecDeque;
use std::time::Duration;

use crate::consensus::ConfirmedReads;
use crate::limits::{GATHERED_MAX, PROBE_PATIENCE_MIN};

pub struct Reads<T> {
    /// Those that agreement has yet to confirm: each one's number, and when it began.
    unconfirmed: VecDeque<(u64, Duration, T)>,
    /// Those that wait for the store to apply a slot.
    confirmed: VecDeque<(u64, T)>,
    /// The last slot that the store has applied, unless it is empty.
    pub stored_slot: Option<u64>,
    /// A barrier is under way for the reads up to this number.
    covered: u64,
    /// Whether the last read was confirmed by our lane before a majority had answered its probe. The next then gets a
    /// barrier at once.
    prefers_lane: bool,
    patience: Duration,
}

impl<T> Default for Reads<T> {
    fn default() -> Self {
        Self {
            unconfirmed: VecDeque::new(),
            confirmed: VecDeque::new(),
            stored_slot: None,
            covered: 0,
            prefers_lane: false,
            patience: PROBE_PATIENCE_MIN,
        }
    }
}

impl<T> Reads<T> {
    /// Gives the token back if too many are waiting.
    pub fn add(&mut self, now: Duration, begin: impl FnOnce() -> u64, token: T) -> Result<(), T> {
        if self.unconfirmed.len() + self.confirmed.len() == GATHERED_MAX {
            return Err(token);
        }
        self.unconfirmed.push_back((begin(), now, token));
        Ok(())
    }

    /// Sets the timeout for probes from `floor`, the round trip to a majority. A read takes one round trip for its
    /// probe, and at most one more for the open slots.
    pub fn set_floor(&mut self, floor: Duration) {
        self.patience = PROBE_PATIENCE_MIN + 2 * floor;
    }

    pub fn handle_confirmed(&mut self, reads: ConfirmedReads) {
        self.prefers_lane = reads.is_by_lane;
        while let Some((.., token)) = self.unconfirmed.pop_front_if(|(number, ..)| *number <= reads.number) {
            self.confirmed.push_back((reads.slot, token));
        }
    }

    /// When the oldest read that has no barrier needs one.
    pub fn barrier_due(&self) -> Option<Duration> {
        let first = self.unconfirmed.partition_point(|(number, ..)| *number <= self.covered);
        let (_, began_at, _) = self.unconfirmed.get(first)?;
        Some(*began_at + if self.prefers_lane { Duration::ZERO } else { self.patience })
    }

    /// Whether to ask for a barrier now. If none `is_under_way`, the last was refused or has not helped.
    pub fn poll_barrier(&mut self, now: Duration, is_under_way: bool) -> bool {
        if !is_under_way {
            self.covered = 0;
        }
        let is_due = self.barrier_due().is_some_and(|due| due <= now);
        if let Some((number, ..)) = self.unconfirmed.back().filter(|_| is_due) {
            self.covered = *number;
        }
        is_due
    }

    /// The next caller that may read the store.
    pub fn poll_passed(&mut self) -> Option<T> {
        let stored_slot = self.stored_slot?;
        self.confirmed.pop_front_if(|(slot, _)| *slot <= stored_slot).map(|(_, token)| token)
    }

    pub fn take_tokens(&mut self) -> impl Iterator<Item = T> {
        let confirmed = self.confirmed.drain(..).map(|(_, token)| token);
        confirmed.chain(self.unconfirmed.drain(..).map(|(.., token)| token))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const FLOOR: Duration = Duration::from_millis(100);

    fn confirmed(number: u64, slot: u64, is_by_lane: bool) -> ConfirmedReads {
        ConfirmedReads { number, slot, is_by_lane }
    }

    #[test]
    fn a_read_waits_for_its_confirmation_and_then_for_the_store() {
        let mut reads = Reads { stored_slot: Some(6), ..Reads::default() };
        [(1, 'a'), (2, 'b')].into_iter().for_each(|(number, it)| reads.add(FLOOR, || number, it).unwrap());
        assert_eq!(reads.poll_passed(), None);
        reads.handle_confirmed(confirmed(1, 7, false));
        assert_eq!(reads.poll_passed(), None);
        reads.stored_slot = Some(7);
        assert_eq!([reads.poll_passed(), reads.poll_passed()], [Some('a'), None]);
    }

    #[test]
    fn an_overdue_read_gets_a_barrier_and_later_ones_get_theirs_at_once_until_a_probe_is_quicker() {
        let mut reads = Reads::default();
        reads.set_floor(FLOOR);
        let due = 2 * FLOOR + PROBE_PATIENCE_MIN;
        reads.add(Duration::ZERO, || 1, ()).unwrap();
        assert_eq!([reads.poll_barrier(2 * FLOOR, false), reads.poll_barrier(due, false)], [false, true]);
        assert_eq!([reads.poll_barrier(due, true), reads.poll_barrier(due, false)], [false, true]);
        for (number, is_by_lane) in [(1, true), (2, false)] {
            reads.handle_confirmed(confirmed(number, 0, is_by_lane));
            reads.add(due, || number + 1, ()).unwrap();
            assert_eq!(reads.poll_barrier(due, true), is_by_lane);
        }
    }
}
