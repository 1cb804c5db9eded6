//! Chooses the wall-clock time that this replica puts in the log.
//!
//! The log's time never goes backward, so one time from the far future would stay for good. And the log cannot tell a wrong
//! clock from a long pause. So a replica checks its clock against the median of its peers' before it uses it.
//!
//! A report can be delayed for any time, so it gives only a lower bound on the peer's clock. As in NTP, it also echoes our own last
//! report, which gives an upper bound. Our clock is set aside only if the bounds prove it wrong, so no delay can discredit a right one.
//!
//! The median is of all voters, since a minority of them can be most of those that we hear. A silent voter counts with the median that
//! we last found, or else that a peer has found, or else with the earliest clock: a time that is too early does no lasting harm.
//!
//! Until we have heard a majority's clocks, or a peer that has, we propose no time and commands wait. That holds up no connected
//! majority, since reports go with each status, and through tunnels too.
//!
//! Nothing but the entries' metadata depends on this. After a start or a jump, a time says how much of it we have measured,
//! and streams age only by that.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use quorumline_state::Command;
use serde::{Deserialize, Serialize};

use crate::consensus::{Malformed, MemberId};
use crate::limits::{CLOCK_AHEAD_MAX, CLOCK_ECHO_WAIT, CLOCK_REPORT_INTERVAL, CLOCK_SILENCE, STAMP_INTERVAL};

/// The first byte of our messages, which no other message has.
const TAG: u8 = 0xcc;
/// The first ticket for [`Command::Time`], far above those of callers. Nobody waits for these commands.
pub const FIRST_TICKET: u64 = 1 << 63;
/// Readings are rounded down, ours by up to so many milliseconds.
const ROUNDING: i64 = 2;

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

/// Bounds on the median of the voters' offsets.
#[derive(Clone, Copy)]
struct Median {
    min: i64,
    max: Option<i64>,
}

/// What a check of our clock has found.
struct Checked {
    time: i64,
    /// Unless we hear no majority, or the result rests on a guess.
    median: Option<Median>,
}

#[derive(Default)]
pub struct Clocks {
    own: Option<(Duration, Reading)>,
    /// Our steady clock at this process's start. An earlier echo refers to a previous process's report.
    first_steady: i64,
    first_echo_at: Option<i64>,
    peers: BTreeMap<MemberId, Peer>,
    report_due: BTreeMap<MemberId, Duration>,
    last_median: Option<Median>,
    /// The log's time after the last slot that the store has applied.
    pub applied_time_ms: u64,
    /// Our last stamp, or else our first reading.
    measured_from: Option<Reading>,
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
            (self.first_steady, self.measured_from) = (ms(steady), self.read(now));
        }
    }

    fn log_time(&self) -> i64 {
        self.applied_time_ms.try_into().unwrap_or(i64::MAX)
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
        let checked = self.checked(own, quorum).filter(|checked| checked.median.is_some());
        self.last_median = checked.as_ref().map_or(self.last_median, |checked| checked.median);
        let report = Report {
            wall: own.wall,
            steady: own.steady,
            echo: peer.map(|Peer { last: (sent, arrived), .. }| (*sent, own.steady - arrived)),
            wants_echo,
            correction: checked.map(|checked| checked.time.saturating_sub(own.wall)),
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
        let offset_min = report.wall.saturating_sub(steady + ROUNDING).max(best.unwrap_or(i64::MIN));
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
        let Some(Checked { time, .. }) = self.checked(own, quorum) else { return false };
        let last = self.measured_from.unwrap_or(own);
        let (ms_since_1970, moved, measured) =
            (time.max(0) as u64, time.saturating_sub(last.wall), own.steady - last.steady + ROUNDING);
        let has_jumped = !is_near(moved, measured) || !is_near(measured, moved);
        let is_behind = !is_near(self.log_time(), time);
        let stamp = if self.stamps > 0 && moved <= measured && !has_jumped {
            // Our last stamp comes before it in the log, so we have measured all that it can add.
            match is_behind {
                true => Command::MeasuredTime { ms: ms_since_1970, measured_ms: ms_since_1970, is_behind },
                false => Command::Time { ms: ms_since_1970 },
            }
        } else {
            // Others may have stamped most of the time since our last, so what we measured then is no cover for a jump.
            let measured_ms = if has_jumped { 0 } else { measured.max(0) as u64 };
            Command::MeasuredTime { ms: ms_since_1970, measured_ms, is_behind }
        };
        let is_stamped = submit(FIRST_TICKET + self.stamps, stamp);
        if is_stamped {
            (self.stamp_due, self.stamps) = (own.steady + ms(STAMP_INTERVAL), self.stamps + 1);
            self.measured_from = Some(Reading { wall: time, ..own });
        }
        is_stamped
    }

    /// Our wall clock, or the voters' median if ours is proven wrong. It is `None` after a start, until that can
    /// be checked.
    fn checked(&self, own: Reading, quorum: usize) -> Option<Checked> {
        let heard =
            Vec::from_iter(self.peers.values().filter(|peer| own.steady - peer.last.1 < ms(CLOCK_SILENCE)));
        let (offset, hears_majority, voters) =
            (own.wall - own.steady, heard.len() + 1 >= quorum, 2 * quorum - 1);
        let sorted = |bound: fn(&&Peer) -> Option<i64>| {
            let mut all = Vec::from_iter(heard.iter().filter_map(bound).chain([offset]));
            all.sort_unstable();
            all
        };
        let (lower, upper) = (sorted(|peer| Some(peer.offset_min)), sorted(|peer| peer.offset_max));
        let theirs = heard.iter().filter_map(|peer| peer.median()).min_by_key(|median| median.min);
        // Replicas that built on each other's lower bounds would drift back together.
        let known = if hears_majority { self.last_median.or(theirs) } else { theirs.or(self.last_median) };
        // A minority whose clocks are wrong alike would confirm each other.
        if !hears_majority && known.is_none() {
            return None;
        }
        // A clock that is proven to be behind the log is no guess for a silent one, unless most clocks are.
        let behind_log =
            upper.partition_point(|bound| !is_near(self.log_time().saturating_sub(own.steady), *bound));
        let median = |bounds: &[i64], known: Option<i64>| {
            let silent = known.unwrap_or(bounds[behind_log.min(bounds.len() / 2)]);
            let mut all = bounds.to_vec();
            all.resize(voters.max(all.len()), silent);
            all.sort_unstable();
            // Of two clocks the median is the earlier.
            all[(all.len() - 1) / 2]
        };
        let earliest = median(&lower, known.map(|known| known.min));
        let latest = median(&upper, known.and_then(|known| known.max));

        let all_agree = is_near(lower[lower.len() - 1], lower[0]);
        let has_enough = known.is_some() || lower.len() >= voters || hears_majority && all_agree;
        let (has_echoes, may_hear_all) = (upper.len() == lower.len(), lower.len() + 1 >= voters);
        let has_waited = self.first_echo_at.is_some_and(|at| own.steady >= at + ms(CLOCK_ECHO_WAIT));
        let is_believed = if has_enough && is_near(offset, earliest) {
            true
        } else if upper.len() > 1 && (has_waited || (has_enough || may_hear_all) && has_echoes) {
            is_near(offset, latest)
        } else {
            is_near(offset, self.last_median?.max?)
        };
        let max = has_echoes.then_some(latest).or(known.and_then(|known| known.max));
        Some(Checked {
            time: own.steady.saturating_add(if is_believed { offset.max(earliest) } else { earliest }),
            median: (has_enough && hears_majority).then_some(Median { min: earliest, max }),
        })
    }
}

fn is_near(offset: i64, median: i64) -> bool {
    offset <= median.saturating_add(ms(CLOCK_AHEAD_MAX))
}

impl Peer {
    /// The median that it has found.
    fn median(&self) -> Option<Median> {
        let corrected = |offset: i64| Some(offset.saturating_add(self.correction?));
        Some(Median { min: corrected(self.offset_min)?, max: self.offset_max.and_then(corrected) })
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
            let (Command::Time { ms } | Command::MeasuredTime { ms, .. }) = stamped? else {
                panic!("it is no time")
            };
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

    #[test]
    fn a_replica_that_restarts_beside_a_minority_of_wrong_clocks_keeps_the_time() {
        for (wrong, restarted) in [(YEAR, 2), (-YEAR, 2), (YEAR, 0)] {
            let mut hosts = Hosts::new(&[wrong, wrong, 0, 0, 0]);
            (0..3).for_each(|_| hosts.exchange(0, |_, _| true));
            hosts.clocks[restarted] = Clocks::default();
            hosts.exchange(0, |_, other| other <= 2);
            for _ in 0..100 {
                hosts.exchange(0, |_, other| other <= 2);
                assert!((0..3).all(|host| hosts.error_at(host).unwrap().abs() < 10), "{wrong}, {restarted}");
            }
        }
    }

    #[test]
    fn a_bare_majority_that_starts_takes_the_earliest_clock_that_is_not_behind_the_log() {
        for errors in [[YEAR, YEAR, 0, 0, 0], [-YEAR, 0, 0, 0, 0]] {
            let mut hosts = Hosts::new(&errors);
            hosts.clocks.iter_mut().for_each(|clocks| clocks.applied_time_ms = RIGHT as u64);
            (0..5).for_each(|_| hosts.exchange(0, |_, other| other <= 2));
            assert!((0..3).all(|host| hosts.error_at(host).unwrap().abs() < 10), "{errors:?}");
        }
    }

    #[test]
    fn one_clock_that_is_behind_the_log_does_not_stop_its_time_when_two_of_three_start() {
        for wrong in [-YEAR, -600_000, YEAR] {
            let mut hosts = Hosts::new(&[wrong, 0, 0]);
            hosts.clocks.iter_mut().for_each(|clocks| clocks.applied_time_ms = RIGHT as u64);
            (0..5).for_each(|_| hosts.exchange(0, |_, other| other < 2));
            assert!((0..2).all(|host| hosts.error_at(host).unwrap().abs() < 10), "{wrong}");
        }
    }

    #[test]
    fn a_slow_clock_is_judged_by_the_replayed_log_and_not_by_the_last_checkpoint() {
        let mut hosts = Hosts::new(&[-3_600_000, 0, 0]);
        hosts.exchange(0, |_, other| other < 2);
        hosts.clocks.iter_mut().for_each(|clocks| clocks.applied_time_ms = RIGHT as u64 - 5000);
        hosts.exchange(0, |_, other| other < 2);
        assert!((0..2).all(|host| hosts.error_at(host).unwrap().abs() < 10));
    }

    #[test]
    fn two_wrong_clocks_that_start_and_hear_nobody_else_do_not_move_the_time() {
        let mut hosts = Hosts::new(&[YEAR, YEAR, 0, 0, 0]);
        (0..5).for_each(|_| hosts.exchange(0, |_, other| other < 2));
        assert_eq!(hosts.error_at(0), None);
        hosts.exchange(0, |_, _| true);
        hosts.exchange(0, |_, _| true);
        assert_eq!(hosts.error_at(0), Some(-2));
    }

    /// The limit: the readings are the same as after a stop of a year.
    #[test]
    fn clocks_that_are_wrong_alike_move_the_time_if_they_are_a_majority() {
        let mut hosts = Hosts::new(&[YEAR, YEAR, YEAR, 0, 0]);
        (0..5).for_each(|_| hosts.exchange(0, |_, _| true));
        assert_eq!(hosts.error_at(0), Some(YEAR));
    }

    #[test]
    fn the_wrong_clock_of_a_replica_that_has_stopped_confirms_no_other() {
        let mut hosts = Hosts::new(&[0, 0, YEAR]);
        (0..3).for_each(|_| hosts.exchange(0, |_, _| true));
        (0..10).for_each(|_| hosts.exchange(0, |_, other| other < 2));
        hosts.errors[0] = YEAR;
        hosts.wait(20);
        assert_eq!(hosts.error_at(0), Some(0));
    }

    #[test]
    fn neither_the_time_before_a_start_nor_a_jump_counts_as_measured() {
        let mut hosts = Hosts::new(&[0]);
        for (error, waited, measured) in
            [(0, 5000, Some(5002)), (YEAR, 5000, Some(0)), (YEAR, 30, None), (YEAR / 2, 30, Some(0))]
        {
            hosts.errors[0] = error;
            hosts.wait(waited);
            let ms = (RIGHT + hosts.now + error) as u64;
            let stamp = measured.map_or(Command::Time { ms }, |measured_ms| Command::MeasuredTime {
                ms,
                measured_ms,
                is_behind: false,
            });
            assert!(hosts.clocks[0].stamp(time(hosts.now), 1, |_, it| it == stamp));
        }
    }

    #[test]
    fn a_stamp_says_whether_the_applied_log_is_ahead_of_its_clock() {
        let mut hosts = Hosts::new(&[0]);
        for lead in [0, YEAR, YEAR, 0] {
            hosts.wait(5000);
            hosts.clocks[0].applied_time_ms = (RIGHT + hosts.now + lead) as u64;
            let says_so = |it| matches!(it, Command::MeasuredTime { is_behind: true, .. });
            assert!(hosts.clocks[0].stamp(time(hosts.now), 1, |_, it| says_so(it) == (lead > 0)));
        }
    }
}
