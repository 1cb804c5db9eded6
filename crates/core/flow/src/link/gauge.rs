//! Turns a receiver's reports into samples for the estimate, and into a rate of loss for the error correction.
//!
//! An outage and a spike of delay say nothing of a link's rate or of its random loss, so the reports on them are left out.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use super::sent::is_scattered;
use super::wire::{Report, stamp};
use crate::rate::{QUEUE_LONG_S, QUEUE_SHORT_S, REPORT_SPACING, Sample};

/// Loss is counted over spans of at least this long, and of this many symbols. A longer silence is a spike.
const SPAN: Duration = Duration::from_millis(200);
const SPAN_SYMBOLS_MIN: u64 = 32;
/// A full wire delivers all the time, and so is reported on at the usual spacing. Heavy loss in a report that covers more than this is
/// an outage, as when the receiver has stood still until its socket was full.
const OUTAGE_MIN: Duration = REPORT_SPACING.saturating_mul(2);
/// A policer's silences are as short, but recur. So one of under a [`SPAN`] is an outage only this long after the last heavy loss.
const OUTAGE_SPACING: Duration = Duration::from_secs(1);
/// A longer run of lost symbols is one event, which says nothing of the next symbol's chances.
const RUN_SYMBOLS_MAX: u64 = 3;
/// Packets that arrive over this much less time than they were sent in were delayed together. The queue that they fill
/// is blamed on our sending rate only after the time below.
const BUNCHING_MIN: Duration = Duration::from_millis(60);
const DRAIN_TIME_MAX: Duration = Duration::from_secs(1);
/// The standing queue is the minimum delay over this many symbols, and over at least one report. Jitter could delay a
/// smaller number by chance.
const STANDING_SYMBOLS: u64 = 12;
/// It must be even.
const TRANSMITS_MAX: usize = 4096;
/// A new link is protected as if it were this lossy, until it proves better.
const LOSS_AT_FIRST: f64 = 0.01;

pub struct Gauge {
    /// The last report, and when its newest packet was sent.
    last: Option<(Report, Duration)>,
    /// For each transmit that no report has passed yet: its time, and the bytes that we had sent before and after it.
    transmits: VecDeque<(Duration, [i64; 2])>,
    /// How many bytes had not arrived, as of the last report.
    lost_bytes: i64,
    /// Most of what the last report covered was lost.
    is_mostly_lost: bool,
    /// When the newest packet of the last such report was sent.
    mostly_lost_at: Option<Duration>,
    /// The queues of the latest reports, the newest first, each with how many symbols had arrived by the report before.
    queues: VecDeque<(f64, u64)>,
    /// The report that began the present span.
    span: Option<Report>,
    /// The link had a queue until about this symbol, so it may have dropped earlier ones because it was full.
    queued_end: u64,
    /// The end of the last long run of lost symbols.
    burst_end: u64,
    loss: f64,
    /// What is left of [`LOSS_AT_FIRST`].
    assumed_loss: f64,
    /// When we sent a train of padding that no report has reached yet.
    train_at: Option<Duration>,
    /// When we sent the end of a train, or of what a spike held, if the queue that it filled still stands.
    burst_at: Option<Duration>,
    /// When the MTU last fell. Earlier packets may have been lost for their size.
    mtu_fell_at: Duration,
}

impl Default for Gauge {
    fn default() -> Self {
        Gauge {
            last: None,
            transmits: VecDeque::from([(Duration::ZERO, [0; 2])]),
            lost_bytes: 0,
            is_mostly_lost: false,
            mostly_lost_at: None,
            queues: VecDeque::new(),
            span: None,
            queued_end: 0,
            burst_end: 0,
            loss: 0.0,
            assumed_loss: LOSS_AT_FIRST,
            train_at: None,
            burst_at: None,
            mtu_fell_at: Duration::ZERO,
        }
    }
}

impl Gauge {
    /// The smoothed share of symbols that are lost at random. Repairs would only add to what a full link drops.
    pub fn loss(&self) -> f64 {
        self.loss.max(self.assumed_loss)
    }

    /// The same, without what we assume of a new link.
    pub fn measured_loss(&self) -> f64 {
        self.loss
    }

    /// The share of symbols that come far too late, by the newest report.
    pub fn late_share(&self) -> f64 {
        self.last.as_ref().map_or(0.0, |(report, _)| f64::from(report.late_percent) / 100.0)
    }

    /// Whether the newest report shows a long queue, on whichever wire.
    pub fn has_long_queue(&self) -> bool {
        self.queues.front().is_some_and(|(queue_s, _)| *queue_s > QUEUE_LONG_S)
    }

    pub fn is_new(&self) -> bool {
        self.last.is_none()
    }

    pub fn handle_sent(&mut self, now: Duration, bytes: usize) {
        if self.transmits.len() == TRANSMITS_MAX {
            self.join_transmits();
        }
        let (at, [_, total]) = self.transmits.back_mut().expect("the newest transmit is kept");
        let totals = [*total, *total + bytes as i64];
        match stamp(*at) == stamp(now) {
            true => *total = totals[1],
            false => self.transmits.push_back((now, totals)),
        }
    }

    /// Makes room by counting each two transmits as one. None is forgotten, since a peer that was paused first reports on what
    /// its socket has held, and all that we sent between that and the oldest known transmit would seem lost.
    fn join_transmits(&mut self) {
        let (pairs, _) = self.transmits.make_contiguous().as_chunks();
        self.transmits =
            pairs.iter().map(|&[(at, [before, _]), (_, [_, after])]| (at, [before, after])).collect();
    }

    pub fn handle_train(&mut self, now: Duration) {
        self.train_at = Some(now);
    }

    pub fn handle_smaller_mtu(&mut self, now: Duration) {
        self.mtu_fell_at = now;
    }

    /// Notes that losses up to this report may be drops by a full queue, and not random loss.
    pub fn handle_queueing(&mut self, report: &Report) {
        self.queued_end = report.end + 1;
    }

    /// Raises the loss estimate at once when a report shows that the repairs were too few. Counting by spans would take
    /// seconds.
    pub fn handle_missing(&mut self, Report { end, missing, .. }: &Report) {
        // What an outage or a full queue took falls into many short runs as it is resent, and those prove nothing.
        if let Some(burst) = missing.iter().rfind(|run| !is_scattered(run)) {
            self.burst_end = self.burst_end.max(burst.end);
        }
        let missing =
            &missing[missing.partition_point(|run| run.start < self.queued_end.max(self.burst_end))..];
        let scattered: u64 = missing.iter().map(|run| RUN_SYMBOLS_MAX.min(run.end - run.start)).sum();
        if scattered > RUN_SYMBOLS_MAX {
            let among = (end - missing[0].start).max(SPAN_SYMBOLS_MIN / 2).max(scattered);
            self.loss = self.loss.max(scattered as f64 / among as f64);
        }
    }

    /// Takes a report whose newest packet left at `sent_at`.
    pub fn handle_report(&mut self, report: &Report, sent_at: Duration) -> Option<Sample> {
        let report = Report { missing: Vec::new(), ..*report };
        if self.last.as_ref().is_some_and(|(_, last_sent_at)| sent_at < *last_sent_at) {
            return None;
        }
        let silence = self.longest_silence(sent_at);
        let lost_bytes = self.count_lost_bytes(&report, sent_at);
        let (last, first_sent_at) = self.last.replace((report.clone(), sent_at))?;
        let [_, _, bytes, micros] = since(&last, &report).filter(|[.., micros]| *micros > 0)?;
        let (sent_over, arrived_over) = (sent_at - first_sent_at, Duration::from_micros(micros));
        let [queue_s, last_queue_s] = [&report, &last].map(|it| it.queue_micros.max(0) as f64 / 1e6);
        if queue_s > QUEUE_SHORT_S {
            self.handle_queueing(&report);
        }

        // When a long delay ends, all that was in flight arrives at once. Deep jitter bunches packets a little all the time.
        let bunching = sent_over
            .saturating_sub(arrived_over + Duration::from_secs_f64((last_queue_s - queue_s).max(0.0)));
        let has_train = self.train_at.take_if(|at| *at <= sent_at + Duration::from_micros(1)).is_some();
        if has_train || bunching > if report.late_percent == 0 { BUNCHING_MIN } else { SPAN } {
            self.burst_at = Some(sent_at);
        }
        let has_drained =
            |at: Duration| sent_at > at + if queue_s > QUEUE_SHORT_S { DRAIN_TIME_MAX } else { BUNCHING_MIN };
        let is_after_burst = self.burst_at.is_some();
        self.burst_at.take_if(|at| has_drained(*at));
        // When a long delay begins, nothing arrives for a while.
        let stall_s =
            arrived_over.saturating_sub(sent_over).as_secs_f64() - (queue_s - last_queue_s).max(0.0);
        // A host that runs only now and then sends in bursts. Their mean rate is not the wire's, and a cut to it would be
        // followed by a lower one, since the link then gets that rate only while the host runs.
        let is_host_stall = silence > SPAN && queue_s > QUEUE_SHORT_S && lost_bytes <= 0.0;
        let is_disturbed = is_after_burst || stall_s > SPAN.as_secs_f64() || is_host_stall;
        let was_mostly_lost = std::mem::replace(&mut self.is_mostly_lost, lost_bytes > bytes as f64);
        let recurs = self.mostly_lost_at.is_some_and(|at| sent_at < at + OUTAGE_SPACING);
        self.mostly_lost_at = self.is_mostly_lost.then_some(sent_at).or(self.mostly_lost_at);
        let outage_min = if recurs { SPAN } else { OUTAGE_MIN };
        let is_outage = (sent_over > outage_min && self.is_mostly_lost && !was_mostly_lost)
            || first_sent_at < self.mtu_fell_at;
        if is_after_burst || is_outage {
            (self.queued_end, self.span) = (report.end + 1, None);
        } else {
            self.count_loss(&report);
        }
        let queue_s = self.standing_queue_s(queue_s, last.symbols..report.symbols);
        let hidden_s = (f64::from(report.hidden_micros) / 1e6).min(queue_s);
        (is_disturbed || !is_outage).then_some(Sample {
            first_sent_at,
            last_sent_at: sent_at,
            sent_bytes: (bytes as f64 + lost_bytes).max(0.0),
            bytes: bytes as f64,
            seconds: arrived_over.as_secs_f64(),
            queue_s: queue_s - hidden_s,
            hidden_s,
            span_s: 0.0,
            is_disturbed,
        })
    }

    fn standing_queue_s(&mut self, queue_s: f64, symbols: Range<u64>) -> f64 {
        self.queues.push_front((queue_s, symbols.start));
        let too_few = self
            .queues
            .iter()
            .take_while(|(_, start)| symbols.end.saturating_sub(*start) < STANDING_SYMBOLS)
            .count();
        self.queues.truncate((too_few + 1).min(STANDING_SYMBOLS as usize));
        self.queues.iter().map(|(queue_s, _)| *queue_s).fold(queue_s, f64::min)
    }

    /// The longest time in which we sent nothing, between the last report's newest packet and this time.
    fn longest_silence(&self, until: Duration) -> Duration {
        let times = self.transmits.iter().map(|(at, _)| *at);
        let times = times.take_while(|at| *at <= until + Duration::from_micros(1));
        times.clone().zip(times.skip(1)).map(|(earlier, later)| later - earlier).max().unwrap_or_default()
    }

    /// How many bytes were lost since the last report. Late ones make up for those that seemed lost, so it can be negative.
    fn count_lost_bytes(&mut self, report: &Report, sent_at: Duration) -> f64 {
        while self.transmits.get(1).is_some_and(|(at, _)| *at <= sent_at + Duration::from_micros(1)) {
            self.transmits.pop_front();
        }
        // The rest of the newest transmit may be lost, or still on its way.
        let [least, most] = self.transmits[0].1.map(|sent| sent.saturating_sub_unsigned(report.bytes));
        let before = self.lost_bytes;
        self.lost_bytes = before.clamp(least, most);
        self.lost_bytes as f64 - before as f64
    }

    fn count_loss(&mut self, report: &Report) {
        if let Some([sent, arrived, _, micros]) = self.span.as_ref().and_then(|start| since(start, report)) {
            if sent < SPAN_SYMBOLS_MIN || Duration::from_micros(micros) < SPAN {
                return;
            }
            let loss = sent.saturating_sub(arrived) as f64 / sent as f64;
            // A short outage shows as one span that lost much, and says little about the link now.
            let believed =
                if report.end - sent < self.queued_end { self.loss } else { 4.0 * self.loss + 0.05 };
            // A span that should have lost several symbols and lost under half of them shows that the loss has ended.
            let has_ended = self.loss * sent as f64 > 4.0 && loss < self.loss / 2.0;
            self.assumed_loss -= self.assumed_loss / 8.0;
            self.loss += (loss.min(believed) - self.loss) / if has_ended { 2.0 } else { 8.0 };
        }
        self.span = Some(report.clone());
    }
}

/// The symbols sent, the symbols and bytes that arrived, and the microseconds, between two reports.
fn since(start: &Report, report: &Report) -> Option<[u64; 4]> {
    Some([
        report.end.checked_sub(start.end)?,
        report.symbols.checked_sub(start.symbols)?,
        report.bytes.checked_sub(start.bytes)?,
        report.micros.checked_sub(start.micros)?,
    ])
}
