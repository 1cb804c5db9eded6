//! The sizes of the store's files, summed up for the disk budget.

use super::files::{Files, request_bytes};
use super::index;
use super::index::Run;

/// What the manifest says of one file.
const MANIFEST_BYTES_PER_FILE: u64 = 64;

/// The sizes of a set of files that the budget depends on. They change only with the manifest.
#[derive(Clone, Copy, Default)]
pub(super) struct FileSizes {
    pub all: u64,
    /// The part that a catch-up has yet to install.
    pub staged: u64,
    pub log: u64,
    pub trimmed_log: u64,
    pub tables: u64,
    pub index: u64,
    /// The part of the index that unfinished merges have added.
    pub merging: u64,
    pub largest_segment: u64,
    /// A checkpoint may write the tables afresh, and writes a manifest beside the old one.
    pub rewritten: u64,
}

impl FileSizes {
    pub fn of(files: &Files) -> Self {
        let staged = files.staged.iter();
        let runs = files.runs.iter().chain(staged.clone().flat_map(|staged| &staged.runs));
        let segments = files
            .log
            .iter()
            .chain(&files.compacted)
            .chain(staged.flat_map(|it| it.log.iter().chain(&it.segments)));
        let manifest =
            MANIFEST_BYTES_PER_FILE * (files.all().count() as u64 + 4) + files.head.checkpoint.len() as u64;
        let floors = files.retention.floors.steps.iter().map(|(key, _)| key.len() as u64);
        let manifest =
            manifest + floors.chain(files.superseded.0.iter().map(|_| 0)).map(|key| key + 16).sum::<u64>();
        let ends = files.runs.iter().flat_map(|run| &run.trees).flat_map(|tree| &tree.layout.end);
        let borders = ends.chain(files.runs.iter().map(|run| &run.start));
        let manifest = manifest + borders.map(|key| key.len() as u64).sum::<u64>();
        Self {
            all: files.all().map(|(_, bytes)| bytes).sum(),
            staged: files.staged.iter().flat_map(|staged| staged.all()).map(|(_, bytes)| bytes).sum(),
            log: files.log_bytes(),
            trimmed_log: request_bytes(files.log.get(1..).unwrap_or_default()),
            tables: files.rows.bytes,
            index: runs.map(Run::bytes).sum(),
            merging: index::bytes_in_progress(&files.runs),
            largest_segment: segments.map(|segment| segment.extent.file_bytes()).max().unwrap_or(0),
            rewritten: files.rows.bytes + 2 * manifest,
        }
    }
}
