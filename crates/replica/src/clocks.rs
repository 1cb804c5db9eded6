//! The time that this replica puts in the log.
//!
//! The log's time never goes backward, so one time from the far future would stay for good. And the log cannot tell a wrong
//! clock from a long pause. So a replica checks its clock before it speaks: peers exchange theirs, and one whose own is not
//! close to the median uses the median. Nothing but the entries' metadata and the age of very long leases depends on this.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use quorumline_state::Command;

use crate::consensus::{Malformed, MemberId};
use crate::limits::{CLOCK_AHEAD_MAX, CLOCK_REPORT_INTERVAL, STAMP_INTERVAL};

/// The first byte of our messages, which no other message has.
const TAG: u8 = 0xcc;
/// The tickets of stamps count from here. Nobody waits for them.
const FIRST_TICKET: u64 = 1 << 63;

/// What a wall clock showed, in milliseconds since 1970, and when by our own steady clock.
#[derive(Clone, Copy)]
struct Reading {
    ms: u64,
    at: Duration,
}

impl Reading {
    fn ms_at(self, now: Duration) -> u64 {
        self.ms.saturating_add(now.saturating_sub(self.at).as_millis() as u64)
    }
}

#[derive(Default)]
pub struct Clocks {
    own: Option<Reading>,
    /// A peer's reading is behind by the delay of its message.
    peers: BTreeMap<MemberId, Reading>,
    report_due: BTreeMap<MemberId, Duration>,
    stamp_due: Duration,
    stamps: u64,
}

pub fn is_clock_message(message: &[u8]) -> bool {
    message.first() == Some(&TAG)
}

impl Clocks {
    pub fn handle_wall_clock(&mut self, now: Duration, since_1970: Duration) {
        self.own = Some(Reading { ms: since_1970.as_millis() as u64, at: now });
    }

    /// A report of our clock to go with a status, if one is due.
    pub fn poll_message(&mut self, now: Duration, to: MemberId) -> Option<Bytes> {
        let (own, due) = (self.own?, self.report_due.entry(to).or_default());
        (now >= *due).then(|| {
            *due = now + CLOCK_REPORT_INTERVAL;
            postcard::to_extend(&own.ms_at(now), vec![TAG]).expect("writing to memory").into()
        })
    }

    pub fn handle_message(&mut self, now: Duration, from: MemberId, message: &[u8]) -> Result<(), Malformed> {
        let Ok((ms, [])) = postcard::take_from_bytes(&message[1..]) else { return Err(Malformed::Garbled) };
        // A peer that has just started needs ours at once.
        if self.peers.insert(from, Reading { ms, at: now }).is_none() {
            self.report_due.remove(&from);
        }
        Ok(())
    }

    pub fn handle_connected(&mut self, peer: MemberId) {
        self.report_due.remove(&peer);
    }

    pub fn retain_peers(&mut self, keep: impl Fn(MemberId) -> bool) {
        self.peers.retain(|peer, _| keep(*peer));
        self.report_due.retain(|peer, _| keep(*peer));
    }

    /// Offers a [`Command::Time`] and its ticket to `submit`, unless the lane has had one just now. Call it before each
    /// command that may make an entry.
    pub fn stamp(&mut self, now: Duration, is_alone: bool, submit: impl FnOnce(u64, Bytes) -> bool) {
        if now >= self.stamp_due
            && let Some(ms) = self.checked_ms(now, is_alone)
            && submit(FIRST_TICKET + self.stamps, Command::Time { ms }.encode())
        {
            (self.stamp_due, self.stamps) = (now + STAMP_INTERVAL, self.stamps + 1);
        }
    }

    /// Of two clocks the median is the earlier, since a time that is too early does no lasting harm.
    fn checked_ms(&self, now: Duration, is_alone: bool) -> Option<u64> {
        let own = self.own.filter(|_| is_alone || !self.peers.is_empty())?.ms_at(now);
        let mut all = Vec::from_iter(self.peers.values().map(|reading| reading.ms_at(now)).chain([own]));
        all.sort_unstable();
        let median = all[(all.len() - 1) / 2];
        let is_close =
            own.checked_sub(median).is_some_and(|ahead| ahead <= CLOCK_AHEAD_MAX.as_millis() as u64);
        Some(if is_close { own } else { median })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const RIGHT: u64 = 1_800_000_000_000;

    /// What the replica with the first of these clocks puts in the log, a second after it has heard the others.
    fn stamp(clocks_ms: &[u64], is_alone: bool) -> Option<u64> {
        let clock = |ms: &u64| {
            let mut clocks = Clocks::default();
            clocks.handle_wall_clock(Duration::ZERO, Duration::from_millis(*ms));
            clocks
        };
        let (mut ours, mut stamped) = (clock(&clocks_ms[0]), None);
        for (id, ms) in (1..).zip(&clocks_ms[1..]) {
            let message = clock(ms).poll_message(Duration::ZERO, MemberId(0)).unwrap();
            ours.handle_message(Duration::ZERO, MemberId(id), &message).unwrap();
        }
        ours.stamp(Duration::from_secs(1), is_alone, |_, command| stamped.replace(command).is_none());
        let Command::Time { ms } = Command::decode(&stamped?).unwrap() else { panic!("it is no time") };
        Some(ms - 1000)
    }

    #[test]
    fn no_minority_of_clocks_moves_the_time_far() {
        for wrong in [0, RIGHT - 60_000, RIGHT + 60_000, u64::MAX - 1000] {
            for place in 0..7 {
                let mut clocks = [wrong, wrong, wrong, RIGHT, RIGHT, RIGHT, RIGHT];
                clocks.rotate_left(place);
                assert_eq!(stamp(&clocks, false), Some(RIGHT));
            }
            assert_eq!(stamp(&[wrong, RIGHT], false), Some(wrong.min(RIGHT)));
        }
    }

    #[test]
    fn a_clock_that_is_close_is_used_and_one_that_is_unchecked_is_not() {
        assert_eq!(stamp(&[RIGHT, RIGHT - 150, RIGHT - 80], false), Some(RIGHT));
        assert_eq!(stamp(&[RIGHT], false), None);
        assert_eq!(stamp(&[RIGHT], true), Some(RIGHT));
    }
}
