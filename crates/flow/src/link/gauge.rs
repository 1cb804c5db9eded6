//! Turns a receiver's reports into samples of the link, and those into a rate of loss.

use super::wire::Report;

const SAMPLE_MICROS_MIN: u64 = 200_000;
const SAMPLE_SYMBOLS_MIN: u64 = 32;
/// A longer run of lost symbols is one event, which says nothing of the next symbol's chances.
const RUN_SYMBOLS_MAX: usize = 3;
/// A new link is protected as if it were this lossy, until it proves better.
const LOSS_AT_FIRST: f64 = 0.01;

/// How a stretch of symbols fared.
#[derive(Clone, Copy, Debug)]
pub struct Sample {
    /// The number of its first symbol.
    pub first: u64,
    pub loss: f64,
    pub arrived_bytes_per_s: f64,
    pub seconds: f64,
}

pub struct Gauge {
    /// The report that ended the last sample.
    start: Option<Report>,
    loss: f64,
}

impl Default for Gauge {
    fn default() -> Self {
        Gauge { start: Some(Report::default()), loss: LOSS_AT_FIRST }
    }
}

impl Gauge {
    /// For a receiver that missed our earlier symbols, which must not count as lost.
    pub fn midstream() -> Self {
        Gauge { start: None, ..Gauge::default() }
    }

    /// The smoothed share of symbols that are lost.
    pub fn loss(&self) -> f64 {
        self.loss
    }

    /// The repairs were too few. Waiting for samples to show it would take seconds.
    pub fn handle_missing(&mut self, Report { end, missing, .. }: &Report) {
        let runs = missing.chunk_by(|number, next| number + 1 == *next);
        let scattered: usize = runs.map(|run| run.len().min(RUN_SYMBOLS_MAX)).sum();
        if scattered > RUN_SYMBOLS_MAX {
            self.loss = self.loss.max(
                scattered as f64
                    / (end - missing[0]).max(SAMPLE_SYMBOLS_MIN / 2).max(scattered as u64) as f64,
            );
        }
    }

    /// Returns a sample once enough time and enough symbols have passed.
    pub fn handle_report(&mut self, report: Report) -> Option<Sample> {
        let Some([sent, arrived, bytes, micros]) =
            self.start.as_ref().and_then(|start| since(start, &report))
        else {
            // Totals that went back are from an overtaken report or a new receiver. Either is a sound start.
            self.start = Some(report);
            return None;
        };
        if sent < SAMPLE_SYMBOLS_MIN || micros < SAMPLE_MICROS_MIN {
            return None;
        }
        let first = self.start.replace(report)?.end;
        let loss = sent.saturating_sub(arrived) as f64 / sent as f64;
        // An outage shows as one sample that lost nearly all, and says little about the link now.
        self.loss += (loss.min(4.0 * self.loss + 0.05) - self.loss) / 8.0;
        let seconds = micros as f64 / 1e6;
        Some(Sample { first, loss, arrived_bytes_per_s: bytes as f64 / seconds, seconds })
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
