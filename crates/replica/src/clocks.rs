//! Chooses the wall-clock time that this replica puts in the log.
//!
//! The log's time never goes backward, so one time from the far future would stay for good. And the log cannot tell a wrong
//! clock from a long pause. So a replica checks its clock against the median of its peers' before it uses it.
//!
//! A report can be delayed for any time, so it gives only a lower bound on the peer's clock. As in NTP, it also echoes our own last
//! report, which gives an upper bound. Our clock is set aside only if the bounds prove it wrong, so no delay can discredit a right one.
//! Nothing but the entries' metadata and the ages of streams and of very long leases depends on this.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use quorumline_state::Command;
use serde::{Deserialize, Serialize};

use crate::consensus::{Malformed, MemberId};
use crate::limits::{CLOCK_AHEAD_MAX, CLOCK_ECHO_WAIT, CLOCK_REPORT_INTERVAL, STAMP_INTERVAL};

/// The first byte of our messages, which no other message has.
const TAG: u8 = 0xcc;
/// The first ticket for [`Command::Time`], far above those of callers. Nobody waits for these commands.
const FIRST_TICKET: u64 = 1 << 63;

/// All times here are in milliseconds.
#[derive(Serialize, Deserialize)]
struct Report {
    wall: i64,
    steady: i64,
    /// The `steady` of the receiver's last report, and how long ago that arrived.
    echo: Option<(i64, i64)>,
    wants_echo: bool,
    /// What the sender adds to its wall clock, if it has checked that against a majority.
    correction: Option<i64>,
}

#[derive(Clone, Copy)]
struct Reading {
    wall: i64,
    steady: i64,
}

/// Bounds on a peer's *offset*, which is its wall clock minus our steady clock.
struct Peer {
    offset_min: i64,
    offset_max: Option<i64>,
    correction: Option<i64>,
    /// Its steady clock when it sent its last report, and ours when that arrived.
    last: (i64, i64),
}

#[derive(Default)]
pub struct Clocks {
    own: Option<(Duration, Reading)>,
    /// Our steady clock at this process's start. An earlier echo refers to a previous process's report.
    first_steady: i64,
    first_echo_at: Option<i64>,
    peers: BTreeMap<MemberId, Peer>,
    report_due: BTreeMap<MemberId, Duration>,
    stamp_due: i64,
    stamps: u64,
}

pub fn is_clock_message(message: &[u8]) -> bool {
    message.first() == Some(&TAG)
}

fn ms(duration: Duration) -> i64 {
    duration.as_millis().try_into().unwrap_or(i64::MAX)
}

impl Clocks {
    /// `steady` cannot be set, runs on while the machine is suspended, and is later than in any earlier process.
    pub fn handle_clocks(&mut self, now: Duration, since_1970: Duration, steady: Duration) {
        if self.own.replace((now, Reading { wall: ms(since_1970), steady: ms(steady) })).is_none() {
            self.first_steady = ms(steady);
        }
    }

    fn read(&self, now: Duration) -> Option<Reading> {
        let (at, Reading { wall, steady }) = self.own?;
        let since = ms(now.saturating_sub(at));
        Some(Reading { wall: wall.saturating_add(since), steady: steady + since })
    }

    /// A report of our clock to go with a status, if one is due. Until the peer has echoed one, each status has one.
    pub fn poll_message(&mut self, now: Duration, to: MemberId, quorum: usize) -> Option<Bytes> {
        let (own, peer) = (self.read(now)?, self.peers.get(&to));
        let wants_echo = peer.is_none_or(|peer| peer.offset_max.is_none());
        if !wants_echo && self.report_due.get(&to).is_some_and(|due| now < *due) {
            return None;
        }
        self.report_due.insert(to, now + CLOCK_REPORT_INTERVAL);
        let checked = self.checked(own, quorum).filter(|_| self.peers.len() + 1 >= quorum);
        let report = Report {
            wall: own.wall,
            steady: own.steady,
            echo: peer.map(|Peer { last: (sent, arrived), .. }| (*sent, own.steady - arrived)),
            wants_echo,
            correction: checked.map(|checked| checked.saturating_sub(own.wall)),
        };
        Some(postcard::to_extend(&report, vec![TAG]).expect("writing to memory").into())
    }

    pub fn handle_message(&mut self, now: Duration, from: MemberId, message: &[u8]) -> Result<(), Malformed> {
        let Ok((report, [])) = postcard::take_from_bytes::<Report>(&message[1..]) else {
            return Err(Malformed::Garbled);
        };
        let Some(Reading { steady, .. }) = self.read(now) else { return Ok(()) };
        let echo = report.echo.filter(|(sent, _)| (self.first_steady..=steady).contains(sent));
        let offset_max = echo.map(|(sent, held)| report.wall.saturating_sub(held).saturating_sub(sent));
        // The quickest report gives the best bound. It stands until the peer's clock is seen to have gone back.
        let best = self.peers.get(&from).map(|peer| peer.offset_min).filter(|best| Some(*best) <= offset_max);
        // Both readings are rounded down, ours by up to 2 ms.
        let offset_min = report.wall.saturating_sub(steady + 2).max(best.unwrap_or(i64::MIN));
        let (correction, last) = (report.correction, (report.steady, steady));
        self.peers.insert(from, Peer { offset_min, offset_max, correction, last });
        self.first_echo_at = self.first_echo_at.or(echo.map(|_| steady));
        if report.wants_echo {
            self.report_due.remove(&from);
        }
        Ok(())
    }

    pub fn retain_peers(&mut self, keep: impl Fn(MemberId) -> bool) {
        self.peers.retain(|peer, _| keep(*peer));
        self.report_due.retain(|peer, _| keep(*peer));
    }

    /// Offers a [`Command::Time`] and its ticket to `submit`, unless the lane has had one just now. Call it before each
    /// command that may make an entry. If it returns false, that command must wait, or it would get an old time.
    pub fn stamp(&mut self, now: Duration, quorum: usize, submit: impl FnOnce(u64, Command) -> bool) -> bool {
        let Some(own) = self.read(now).filter(|own| own.steady >= self.stamp_due) else { return true };
        let time = self.checked(own, quorum).map(|time| Command::Time { ms: time.max(0) as u64 });
        let is_stamped = time.is_some_and(|time| submit(FIRST_TICKET + self.stamps, time));
        if is_stamped {
            (self.stamp_due, self.stamps) = (own.steady + ms(STAMP_INTERVAL), self.stamps + 1);
        }
        is_stamped
    }

    /// Our wall clock, or the peers' median if ours is proven wrong. It is `None` just after a start, before that can
    /// be checked.
    fn checked(&self, own: Reading, quorum: usize) -> Option<i64> {
        let (offset, hears_majority) = (own.wall - own.steady, self.peers.len() + 1 >= quorum);
        // Of two clocks the median is the earlier, since a time that is too early does no lasting harm.
        let median = |bound: fn(&Peer) -> Option<i64>| {
            // If we hear no majority, use the corrections of the peers that do.
            let correction = |peer: &Peer| peer.correction.filter(|_| !hears_majority).unwrap_or(0);
            let theirs = self.peers.values().filter_map(|it| Some(bound(it)?.saturating_add(correction(it))));
            let mut all = Vec::from_iter(theirs.chain([offset]));
            all.sort_unstable();
            all[(all.len() - 1) / 2]
        };
        let is_near = |median: i64| offset <= median.saturating_add(ms(CLOCK_AHEAD_MAX));
        let has_enough = hears_majority || self.peers.values().any(|peer| peer.correction.is_some());
        let echoes = self.peers.values().filter(|peer| peer.offset_max.is_some()).count();
        let has_waited = self.first_echo_at.is_some_and(|at| own.steady >= at + ms(CLOCK_ECHO_WAIT));

        let earliest = median(|peer| Some(peer.offset_min));
        let is_believed = if has_enough && is_near(earliest) {
            true
        } else if echoes > 0 && (has_waited || has_enough && echoes == self.peers.len()) {
            is_near(median(|peer| peer.offset_max))
        } else {
            return None;
        };
        Some(own.steady.saturating_add(if is_believed { offset.max(earliest) } else { earliest }))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const RIGHT: i64 = 1_800_000_000_000;
    const YEAR: i64 = 365 * 24 * 3_600_000;

    /// Hosts whose wall clocks are wrong by these errors.
    struct Hosts {
        errors: Vec<i64>,
        clocks: Vec<Clocks>,
        now: i64,
    }

    fn time(ms: i64) -> Duration {
        Duration::from_millis(ms as u64)
    }

    impl Hosts {
        fn new(errors: &[i64]) -> Self {
            let clocks = errors.iter().map(|_| Clocks::default()).collect();
            let mut hosts = Self { errors: errors.to_vec(), clocks, now: 0 };
            hosts.wait(0);
            hosts
        }

        fn quorum(&self) -> usize {
            self.clocks.len() / 2 + 1
        }

        fn wait(&mut self, ms: i64) {
            self.now += ms;
            for (clocks, error) in self.clocks.iter_mut().zip(&self.errors) {
                clocks.handle_clocks(time(self.now), time(RIGHT + self.now + error), time(self.now));
            }
        }

        /// Each pair that has a link exchanges reports, which take so long.
        fn exchange(&mut self, delay: i64, has_link: impl Fn(usize, usize) -> bool) {
            self.wait(ms(CLOCK_REPORT_INTERVAL));
            let (count, quorum, mut sent) = (self.clocks.len(), self.quorum(), Vec::new());
            for (from, to) in (0..count * count).map(|it| (it / count, it % count)) {
                if from != to && has_link(from.min(to), from.max(to)) {
                    let report = self.clocks[from].poll_message(time(self.now), MemberId(to as u32), quorum);
                    sent.push((from, to, report.unwrap()));
                }
            }
            self.wait(delay);
            for (from, to, report) in sent {
                self.clocks[to].handle_message(time(self.now), MemberId(from as u32), &report).unwrap();
            }
        }

        /// By how much the time is wrong that this host puts in the log.
        fn error_at(&mut self, host: usize) -> Option<i64> {
            let (mut stamped, quorum) = (None, self.quorum());
            let may_go =
                self.clocks[host].stamp(time(self.now), quorum, |_, it| stamped.replace(it).is_none());
            assert_eq!(may_go, stamped.is_some());
            let Command::Time { ms } = stamped? else { panic!("it is no time") };
            Some(ms as i64 - RIGHT - self.now)
        }
    }

    #[test]
    fn no_minority_of_clocks_moves_the_time_far() {
        for wrong in [-RIGHT, -60_000, 60_000, i64::MAX - 2 * RIGHT] {
            let mut hosts = Hosts::new(&[wrong, wrong, wrong, 0, 0, 0, 0]);
            (0..2).for_each(|_| hosts.exchange(0, |_, _| true));
            assert_eq!([0, 6].map(|host| hosts.error_at(host)), [Some(-2), Some(0)]);

            let mut two = Hosts::new(&[wrong, 0]);
            (0..2).for_each(|_| two.exchange(0, |_, _| true));
            assert_eq!(two.error_at(0), Some(wrong.min(-2)));
        }
    }

    #[test]
    fn a_clock_that_is_close_is_used_and_one_that_is_unchecked_is_not() {
        let mut hosts = Hosts::new(&[0, -150, -80]);
        assert_eq!(hosts.error_at(0), None);
        hosts.exchange(0, |_, _| true);
        assert_eq!(hosts.error_at(0), Some(0));
        assert_eq!(Hosts::new(&[0]).error_at(0), Some(0));
    }

    #[test]
    fn late_reports_make_no_time_early() {
        let mut hosts = Hosts::new(&[0, 0, 0, 0, YEAR]);
        hosts.exchange(10_000, |_, _| true);
        assert_eq!(hosts.error_at(0), None);
        for (delay, quickest) in [(10_000, 10_000), (40, 40), (10_000, 40)] {
            hosts.exchange(delay, |_, _| true);
            assert_eq!([0, 4].map(|host| hosts.error_at(host)), [Some(0), Some(-quickest - 2)]);
        }
    }

    #[test]
    fn clocks_that_are_set_are_judged_afresh() {
        let mut hosts = Hosts::new(&[0, YEAR, YEAR]);
        (0..2).for_each(|_| hosts.exchange(0, |_, _| true));
        hosts.errors = vec![0; 3];
        hosts.exchange(0, |_, _| true);
        assert_eq!(hosts.error_at(0), Some(0));
        hosts.errors[0] = YEAR;
        hosts.wait(20);
        assert_eq!(hosts.error_at(0), Some(-2));
    }

    #[test]
    fn two_wrong_clocks_of_five_do_not_confirm_each_other() {
        let mut hosts = Hosts::new(&[YEAR, YEAR, 0, 0, 0]);
        hosts.exchange(0, |one, other| (one, other) == (0, 1));
        assert_eq!(hosts.error_at(1), None);
        (0..3).for_each(|_| hosts.exchange(0, |one, _| one == 0));
        assert_eq!(hosts.error_at(1), Some(-4));
    }
}
