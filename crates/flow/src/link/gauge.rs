//! Turns a receiver's reports into samples for the estimate, and into a rate of loss for the error correction.

use std::collections::VecDeque;
use std::time::Duration;

use super::policer::Totals;
use super::sent::is_scattered;
use super::wire::Report;
use crate::rate::Sample;

/// Loss is counted over spans of at least this long, and of this many symbols.
const SPAN_MICROS_MIN: u64 = 200_000;
const SPAN_SYMBOLS_MIN: u64 = 32;
/// A longer run of lost symbols is one event, which says nothing of the next symbol's chances.
const RUN_SYMBOLS_MAX: u64 = 3;
/// Packets that arrive in this much less time than they were sent in were held up together. They fill a queue, which may
/// go on dropping packets for the second time.
const BUNCHING_MIN: Duration = Duration::from_millis(60);
const BUNCH_DRAIN_TIME: Duration = Duration::from_millis(150);
/// Packets that take this much longer to arrive than their sending and the queue explain have met a new delay.
const STALL_MIN_S: f64 = 0.2;
const TRANSMITS_MAX: usize = 4096;
/// A new link is protected as if it were this lossy, until it proves better.
const LOSS_AT_FIRST: f64 = 0.01;
/// What a link may still lose while we keep to its policer's rate.
const LOSS_POLICED_MAX: f64 = 0.1;

pub struct Gauge {
    /// The last report, and when its newest packet was sent.
    last: Option<(Report, Duration)>,
    /// How many bytes we had sent by each transmit that no report has passed yet.
    sent_bytes: VecDeque<(Duration, u64)>,
    /// The report that began the present span, and how many bytes we had sent up to it.
    span: Option<(Report, u64)>,
    /// The share of all bytes that each of the latest spans lost. An outage spoils one of them, or two.
    spans: [f64; 3],
    /// The link had a queue until about this symbol, so it may have dropped earlier ones because it was full.
    queued_end: u64,
    /// The end of the last long run of lost symbols.
    burst_end: u64,
    loss: f64,
    /// What is left of [`LOSS_AT_FIRST`].
    assumed_loss: f64,
    /// What was sent before this time may have met the queue that the end of a spike has filled.
    bunched_until: Duration,
}

impl Default for Gauge {
    fn default() -> Self {
        Gauge {
            last: None,
            sent_bytes: VecDeque::from([(Duration::ZERO, 0)]),
            span: None,
            spans: [0.0; 3],
            queued_end: 0,
            burst_end: 0,
            loss: 0.0,
            assumed_loss: LOSS_AT_FIRST,
            bunched_until: Duration::ZERO,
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

    pub fn is_new(&self) -> bool {
        self.last.is_none()
    }

    /// As of the newest report.
    pub fn totals(&self) -> Option<Totals> {
        let (report, sent_at) = self.last.as_ref()?;
        Some(Totals { sent_at: *sent_at, sent: self.sent_bytes[0].1, arrived: report.bytes })
    }

    /// We keep to a policer's rate, so what it dropped before says nothing of the loss to come.
    pub fn handle_policed(&mut self) {
        self.loss = self.loss.min(LOSS_POLICED_MAX);
    }

    pub fn handle_sent(&mut self, now: Duration, bytes: usize) {
        let total = self.sent_bytes.back().map_or(0, |(_, total)| *total) + bytes as u64;
        if self.sent_bytes.len() == TRANSMITS_MAX {
            self.sent_bytes.pop_front();
        }
        self.sent_bytes.push_back((now, total));
    }

    pub fn handle_queueing(&mut self, report: &Report) {
        self.queued_end = report.end + 1;
    }

    /// The repairs were too few. Waiting for spans to show it would take seconds.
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
        while self.sent_bytes.get(1).is_some_and(|(at, _)| *at <= sent_at + Duration::from_micros(1)) {
            self.sent_bytes.pop_front();
        }
        self.count_loss(&report, self.sent_bytes[0].1);
        let (last, first_sent_at) = self.last.replace((report.clone(), sent_at))?;
        let [sent, arrived, bytes, micros] = since(&last, &report).filter(|[.., micros]| *micros > 0)?;
        let (queue_s, hidden_s) =
            (report.queue_micros.max(0) as f64 / 1e6, f64::from(report.hidden_micros) / 1e6);
        let sample = Sample {
            first_sent_at,
            last_sent_at: sent_at,
            // Symbols that come late make up for those that seemed lost in the last sample.
            sent_bytes: bytes as f64 * sent.max(1) as f64 / arrived.max(1) as f64,
            bytes: bytes as f64,
            seconds: micros as f64 / 1e6,
            queue_s: (queue_s - hidden_s).max(0.0),
            hidden_s: hidden_s.min(queue_s),
            loss: self.spans.into_iter().fold(1.0, f64::min),
        };
        // When a long delay ends, all that was in flight arrives at once. What is lost then says nothing of the link.
        let sent_over = sent_at - first_sent_at;
        let bunching = sent_over.saturating_sub(Duration::from_micros(micros));
        if report.late_percent == 0 && bunching > BUNCHING_MIN {
            self.bunched_until = sent_at + BUNCH_DRAIN_TIME;
        } else if bunching > Duration::from_micros(SPAN_MICROS_MIN) {
            // Deep jitter bunches packets by less than this all the time.
            self.bunched_until = sent_at;
        }
        if first_sent_at < self.bunched_until {
            (self.queued_end, self.span) = (report.end + 1, None);
            return None;
        }
        // When a long delay begins, nothing arrives for a while. That says nothing of the link's rate.
        let queue_growth_s = (queue_s - last.queue_micros.max(0) as f64 / 1e6).max(0.0);
        (sample.seconds <= sent_over.as_secs_f64() + queue_growth_s + STALL_MIN_S).then_some(sample)
    }

    fn count_loss(&mut self, report: &Report, sent_bytes: u64) {
        if let Some((start, start_bytes)) = &self.span
            && let Some([sent, arrived, bytes, micros]) = since(start, report)
        {
            if sent < SPAN_SYMBOLS_MIN || micros < SPAN_MICROS_MIN {
                return;
            }
            let loss = sent.saturating_sub(arrived) as f64 / sent as f64;
            let share = bytes as f64 / (sent_bytes - start_bytes).max(1) as f64;
            self.spans = [(1.0 - share).max(0.0), self.spans[0], self.spans[1]];
            // An outage shows as one span that lost nearly all, and says little about the link now.
            let believed =
                if report.end - sent < self.queued_end { self.loss } else { 4.0 * self.loss + 0.05 };
            // A span that should have lost several symbols and lost under half of them shows that the loss has ended.
            let has_ended = self.loss * sent as f64 > 4.0 && loss < self.loss / 2.0;
            self.assumed_loss -= self.assumed_loss / 8.0;
            self.loss += (loss.min(believed) - self.loss) / if has_ended { 2.0 } else { 8.0 };
        }
        self.span = Some((report.clone(), sent_bytes));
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
