//! The symbols that a receiver still lacks, and when to give up on the repairs and ask for them.
//!
//! A symbol that was only overtaken must not count as lost, or the repairs would multiply for nothing. So on a link
//! that reorders, a gap counts only once it is older than any that an original has lately filled, as in RACK (RFC 8985).
//! A few stragglers are not waited for long, since the repairs rebuild those sooner and at little cost.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use crate::limits::{LATE_SYMBOLS_MAX, LATENESS_MAX, MISSING_RUNS_MAX};

/// Repairs that keep up leave fewer symbols missing than this, and none for this long.
const OVERWHELMED_SYMBOLS: usize = 4;
const REPAIR_WAIT: Duration = Duration::from_millis(25);
/// A symbol that is later than this is a straggler. We wait for stragglers only if they exceed the share below,
/// averaged over about the number of symbols below.
const STRAGGLER_WAIT: Duration = Duration::from_millis(100);
const STRAGGLER_SHARE: f64 = 1.0 / 16.0;
const STRAGGLER_MEMORY_SYMBOLS: f64 = 128.0;
/// Waiting delays reports and requests for resending. So we wait for longer than this only if the share of stragglers
/// is too large for repairs to replace.
const LONG_WAIT: Duration = Duration::from_millis(1500);
const LONG_WAIT_SHARE: f64 = 0.45;
/// We remember how late an original was for one or two of these.
const PERIOD: Duration = Duration::from_millis(1500);

#[derive(Default)]
pub struct Gaps {
    missing: Runs,
    /// The missing symbols that the sender has not withdrawn. Withdrawn ones are still accepted, but not asked for.
    wanted: Runs,
    /// The symbols whose original has not arrived, even if they have been rebuilt or resent.
    overtaken: Runs,
    /// One past the last missing symbol that a report has named.
    reported_end: u64,
    /// The greatest lateness of an original in the present period and in the one before, and when the present one ends.
    lateness: [Duration; 2],
    period_end: Duration,
    /// The stragglers' share of what arrives, which leaps when the sender slows down.
    straggler_share: f64,
    /// The share of the symbols before `judged_end` that did not come in time, which includes the lost ones.
    absent_share: f64,
    judged_end: u64,
}

impl Gaps {
    /// A symbol has arrived that should have come after these.
    pub fn handle_skipped(&mut self, now: Duration, skipped: Range<u64>) {
        for runs in [&mut self.missing, &mut self.wanted, &mut self.overtaken] {
            runs.push(now, skipped.clone());
        }
    }

    /// The sender will not send these again.
    pub fn handle_withdrawn(&mut self, withdrawn: Range<u64>) {
        self.wanted.remove_all(withdrawn);
    }

    /// The first symbol that we still ask for.
    pub fn first_wanted(&self) -> Option<u64> {
        self.wanted.from(0).next().map(|(run, _)| run.start)
    }

    /// A symbol has arrived as it was first sent.
    pub fn handle_original(&mut self, now: Duration, number: u64) {
        self.judge(now);
        let late = self.overtaken.remove(number).map(|since| now.saturating_sub(since));
        let is_straggler = late > Some(STRAGGLER_WAIT);
        self.straggler_share += (f64::from(is_straggler) - self.straggler_share) / STRAGGLER_MEMORY_SYMBOLS;
        let Some(late) = late else { return };
        let needed = if late > LONG_WAIT { LONG_WAIT_SHARE } else { STRAGGLER_SHARE };
        let are_many = self.straggler_share.min(self.absent_share) > needed;
        let most = if are_many { LATENESS_MAX } else { STRAGGLER_WAIT };
        if now >= self.period_end {
            (self.lateness, self.period_end) = ([Duration::ZERO, self.reordering(now)], now + PERIOD);
        }
        self.lateness[0] = self.lateness[0].max(late.min(most));
    }

    /// Counts the originals that have been overtaken for too long, and those between them.
    fn judge(&mut self, now: Duration) {
        let kept = |symbols: u64| (-(symbols as f64) / STRAGGLER_MEMORY_SYMBOLS).exp();
        let runs = self.overtaken.from(self.judged_end);
        for (run, _) in runs.take_while(|(_, since)| now > *since + STRAGGLER_WAIT) {
            let before = self.absent_share * kept(run.start - self.judged_end);
            (self.absent_share, self.judged_end) =
                (1.0 - (1.0 - before) * kept(run.end - run.start), run.end);
        }
    }

    /// Returns whether the symbol was missing.
    pub fn fill(&mut self, number: u64) -> bool {
        self.wanted.remove(number);
        self.missing.remove(number).is_some()
    }

    /// Whether the next report has something new to ask for.
    pub fn has_news(&self, now: Duration) -> bool {
        !self.wanted.0.is_empty()
            && self.is_overwhelmed(now)
            && self.overdue(now, self.reported_end).next().is_some()
    }

    /// The runs of symbols before `end` to ask for, oldest first.
    pub fn report(&mut self, now: Duration, end: u64) -> Vec<Range<u64>> {
        let mut wanted = Vec::new();
        if self.is_overwhelmed(now) {
            let runs = self.overdue(now, 0).take_while(|run| run.start < end).take(MISSING_RUNS_MAX);
            wanted.extend(runs.map(|run| run.start..run.end.min(end)));
        }
        // After a full report, the next one could not name newer gaps either, so it need not be sent early.
        let is_full = wanted.len() == MISSING_RUNS_MAX;
        self.reported_end =
            wanted.last().map_or(self.reported_end, |last| if is_full { end } else { last.end });
        wanted
    }

    /// For how long a packet that has been overtaken may yet come.
    pub fn reordering(&self, now: Duration) -> Duration {
        match self.lateness {
            [present, before] if now < self.period_end => present.max(before),
            [present, _] if now < self.period_end + PERIOD => present,
            _ => Duration::ZERO,
        }
    }

    /// How much of a delay may be jitter. Where that is slight, the least of many delays leaves it out anyway.
    pub fn deep_jitter(&self, now: Duration) -> Duration {
        Some(self.reordering(now)).filter(|lateness| *lateness > STRAGGLER_WAIT).unwrap_or_default()
    }

    /// The share of the symbols that do not come in time, if we wait for them and so do not report them as lost.
    pub fn late_share(&self, now: Duration) -> f64 {
        if self.deep_jitter(now).is_zero() { 0.0 } else { self.absent_share }
    }

    fn is_overwhelmed(&self, now: Duration) -> bool {
        let oldest = self.wanted.from(0).next();
        self.overdue(now, 0).flatten().nth(OVERWHELMED_SYMBOLS - 1).is_some()
            || oldest.is_some_and(|(_, since)| now > since + self.reordering(now) + REPAIR_WAIT)
    }

    /// The missing symbols, from the `first` on, that reordering does not explain.
    fn overdue(&self, now: Duration, first: u64) -> impl Iterator<Item = Range<u64>> {
        let wait = self.reordering(now);
        let runs = self.wanted.from(first);
        runs.take_while(move |(_, since)| now.saturating_sub(*since) >= wait).map(|(run, _)| run)
    }
}

/// Runs of symbols among the last [`LATE_SYMBOLS_MAX`]. Maps a run's end to its start and the time when it was skipped.
#[derive(Default)]
struct Runs(BTreeMap<u64, (u64, Duration)>);

impl Runs {
    fn push(&mut self, now: Duration, run: Range<u64>) {
        let horizon = run.end.saturating_sub(LATE_SYMBOLS_MAX as u64);
        self.insert(run, now);
        while let Some(oldest) = self.0.first_entry().filter(|oldest| oldest.get().0 < horizon) {
            let (end, (_, since)) = oldest.remove_entry();
            self.insert(horizon..end, since);
        }
    }

    fn insert(&mut self, run: Range<u64>, since: Duration) {
        if !run.is_empty() {
            self.0.insert(run.end, (run.start, since));
        }
    }

    /// Removes the symbol and returns when it was skipped, or `None` if it is in no run.
    fn remove(&mut self, number: u64) -> Option<Duration> {
        let (_, since) = self.from(number).next().filter(|(run, _)| run.start == number)?;
        self.remove_all(number..number + 1);
        Some(since)
    }

    fn remove_all(&mut self, range: Range<u64>) {
        while let Some((&end, &(start, since))) =
            self.0.range(range.start + 1..).next().filter(|(_, run)| run.0 < range.end)
        {
            self.0.remove(&end);
            self.insert(start..range.start, since);
            self.insert(range.end..end, since);
        }
    }

    fn from(&self, first: u64) -> impl Iterator<Item = (Range<u64>, Duration)> {
        self.0.range(first + 1..).map(move |(end, (start, since))| (first.max(*start)..*end, *since))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn symbols_that_are_seconds_late_are_waited_for_only_if_they_are_many() {
        let ms = Duration::from_millis;
        for (late_of_ten, late_ms, wait_ms) in [(3, 1000, 1000), (3, 3000, 100), (7, 3000, 3000)] {
            let (mut gaps, is_late) = (Gaps::default(), |number| number % 10 < late_of_ten);
            for now in 0..8000 {
                if is_late(now) {
                    gaps.handle_skipped(ms(now), now..now + 1);
                } else {
                    gaps.handle_original(ms(now), now);
                }
                if let Some(number) = now.checked_sub(late_ms).filter(|number| is_late(*number)) {
                    gaps.handle_original(ms(now), number);
                }
            }
            assert_eq!(gaps.reordering(ms(8000)), ms(wait_ms), "{late_of_ten} of ten");
        }
    }

    #[test]
    fn a_stall_is_soon_forgotten_though_the_link_goes_on_reordering() {
        let (mut gaps, ms) = (Gaps::default(), Duration::from_millis);
        for (turn, late_ms) in (0..).zip([90].into_iter().chain([50; 40])) {
            gaps.handle_skipped(ms(100 * turn), turn..turn + 1);
            gaps.handle_original(ms(100 * turn + late_ms), turn);
        }
        assert_eq!([4100, 8000].map(|now| gaps.reordering(ms(now))), [ms(50), ms(0)]);
    }
}
