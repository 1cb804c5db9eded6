//! Reads an archive from a thread that may block, while another thread fetches ahead.

use std::cell::Cell;
use std::io::Read;
use std::time::{Duration, Instant};

use anyhow::Result;
use indicatif::{DecimalBytes, ProgressBar, ProgressStyle};
use quorumline_archive::{Catalog, Listed};
use tokio::runtime::{Builder, Runtime};

use super::bucket::{Bucket, Downloads};
use super::trust::{Trust, Vouched};

/// How often progress is printed where there is no terminal.
const PROGRESS_LINE_INTERVAL: Duration = Duration::from_secs(10);

pub struct Reader {
    pub bucket: Bucket,
    pub runtime: Runtime,
    trust: Trust,
}

impl Reader {
    pub fn new(bucket: Bucket, trust: Trust) -> Result<Self> {
        Ok(Self {
            bucket,
            runtime: Builder::new_multi_thread().worker_threads(1).enable_all().build()?,
            trust,
        })
    }

    pub fn list(&self) -> Result<Catalog> {
        self.runtime.block_on(self.bucket.list())
    }

    pub fn fetch<'a>(&'a self, pieces: &[&Listed], progress: Option<&'a Progress>) -> Fetched<'a> {
        Fetched {
            downloads: self.bucket.download(self.runtime.handle(), pieces),
            trust: &self.trust,
            progress,
        }
    }
}

pub struct Fetched<'a> {
    downloads: Downloads,
    trust: &'a Trust,
    progress: Option<&'a Progress>,
}

impl Fetched<'_> {
    /// As [`Trust::read`], for the next of the pieces.
    pub fn read<T>(
        &mut self,
        piece: &Listed,
        read: impl FnOnce(&mut dyn Read) -> Result<T>,
    ) -> Result<(T, Vouched)> {
        let on_part = |bytes| self.progress.into_iter().for_each(|progress| progress.add(bytes));
        self.trust.read(piece, self.downloads.next(piece, &on_part), read)
    }
}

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

    fn add(&self, bytes: u64) {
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
