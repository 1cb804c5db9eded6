//! Shows how much of a download has arrived.

use std::cell::Cell;
use std::time::{Duration, Instant};

use indicatif::{DecimalBytes, ProgressBar, ProgressStyle};
use quorumline_archive::Listed;

/// How often progress is printed where there is no terminal.
const PROGRESS_LINE_INTERVAL: Duration = Duration::from_secs(10);

pub struct Progress {
    bar: ProgressBar,
    printed_at: Cell<Instant>,
}

impl Progress {
    pub fn of(pieces: &[&Listed]) -> Self {
        let style =
            ProgressStyle::with_template("{wide_bar} {decimal_bytes} of {decimal_total_bytes}, {eta} left");
        let bar = ProgressBar::new(pieces.iter().map(|it| it.bytes).sum());
        Self { bar: bar.with_style(style.expect("the template is valid")), printed_at: Instant::now().into() }
    }

    pub fn add(&self, bytes: u64) {
        self.bar.inc(bytes);
        if self.bar.is_hidden() && self.printed_at.get().elapsed() >= PROGRESS_LINE_INTERVAL {
            self.printed_at.set(Instant::now());
            eprintln!(
                "Read {} of {}.",
                DecimalBytes(self.bar.position()),
                DecimalBytes(self.bar.length().unwrap_or(0))
            );
        }
    }
}
