//! The store as it stands on disk: a value that is never changed, only replaced.
//!
//! Invariants:
//!
//! - Every position up to the head's lies in a log segment, in a compacted segment, or in both.
//! - A log segment lies either wholly inside compacted ones (it was backfilled) or wholly outside. Maintenance removes a
//!   compacted segment that the log covers exactly.
//! - If the log holds its first position, a request begins there, unless an earlier release has left that undelimited.
//! - Only the last log segment can be unsealed. The runs index every entry before it.
//! - No floor is after the compaction point, and the compaction point is not after the head.

mod manifest;
mod manifest_file;
mod old_manifests;
mod schema;

use std::ops::Range;
use std::sync::Arc;

use quorumline_state::Machine;
use quorumline_version::ClusterVersion;
use serde::{Deserialize, Serialize};

pub(super) use self::manifest::{ListedStage, Manifest, Segments};
pub use self::manifest_file::{NAME as MANIFEST_NAME, peek_manifest};
pub(super) use self::manifest_file::{decode_runs, encode_runs};
use super::blocks::{BlockFile, Frame, Segment};
use super::error::{Error, Result};
use super::head::Head;
use super::index::{Run, Tree};
use super::retention::{Floors, Retention, Superseded};
use super::rows::RowsFile;

/// How far the log and the keys' history have been trimmed. These bounds only ever rise.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct Bounds {
    /// The log is trimmed just below this position, and nothing earlier is fetched.
    pub first: u64,
    /// Every key can be read at this position and at every later one. See [`Retention`] for the earlier ones.
    pub compaction_point: u64,
    /// Below this position even a delete that was never superseded may be gone.
    pub deletes_from: u64,
}

impl Bounds {
    pub const NONE: Self = Self { first: 1, compaction_point: 0, deletes_from: 1 };

    pub fn raise(&mut self, other: Self) {
        self.first = self.first.max(other.first);
        self.compaction_point = self.compaction_point.max(other.compaction_point);
        self.deletes_from = self.deletes_from.max(other.deletes_from);
    }
}

/// How far a catch-up has come.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Stage {
    /// The store's slot when the catch-up began. If the store advances, the staged files are useless.
    pub base_slot: u64,
    /// The positions received so far. They start at 1 if they are to replace the store's entries, and otherwise where
    /// those end.
    pub positions: Range<u64>,
    /// The highest of the sources' bounds: together they may have left out whatever any one may have.
    /// A source that keeps less of the log than we do does not count for `first`.
    pub bounds: Bounds,
    /// The highest of the sources' floors.
    pub floors: Floors,
    /// A delete matters from this position on. `None` until there are keys, or a head to aim for.
    pub deletes_needed_from: Option<u64>,
}

/// Identifies a log's history up to a position, by the name of its epoch there.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct LogName {
    pub position: u64,
    pub epoch: u64,
}

impl LogName {
    /// `None` if the epoch at this position is forgotten.
    pub fn of(machine: &Machine, position: u64) -> Option<Self> {
        machine.epoch_at(position).map(|epoch| Self { position, epoch: epoch.name })
    }
}

/// What a catch-up has received and synced. No reader sees it.
///
/// The runs index all of the stage's positions. If they came as whole files, or were salvaged, the segments may have yet to cover some.
#[derive(Clone)]
pub(super) struct Staged<S = Arc<Segment>, T = Arc<Tree>> {
    pub stage: Stage,
    /// The history that the entries belong to. Earlier releases did not record it.
    pub history: Option<LogName>,
    pub segments: Vec<S>,
    /// What was [salvaged](super::salvage) of a damaged store's log.
    pub log: Vec<S>,
    pub runs: Vec<Run<T>>,
    /// That store's index was damaged, so the segments are of use only with a peer's.
    pub lacks_index: bool,
}

impl Staged {
    /// Every file, with how many of its bytes count.
    pub fn all(&self) -> impl Iterator<Item = (&BlockFile, u64)> {
        files_of(self.log.iter().chain(&self.segments), &self.runs)
    }
}

fn files_of<'a>(
    segments: impl Iterator<Item = &'a Arc<Segment>>,
    runs: &'a [Run],
) -> impl Iterator<Item = (&'a BlockFile, u64)> {
    (segments.map(|segment| (&*segment.file, segment.extent.file_bytes())))
        .chain(runs.iter().flat_map(|run| &run.trees).map(|tree| (&*tree.file, tree.bytes())))
}

#[derive(Clone)]
pub(super) struct Files {
    pub head: Head,
    /// The history as far as the head. The rows have it too, but they may be what is damaged. An earlier release did not note it.
    pub history: Option<LogName>,
    /// The cluster version that the rows record. It decides which formats may be written.
    pub cluster_version: ClusterVersion,
    pub bounds: Bounds,
    pub retention: Arc<Retention>,
    pub superseded: Superseded,
    /// Each list is in order of position.
    pub log: Vec<Arc<Segment>>,
    pub compacted: Vec<Arc<Segment>>,
    pub runs: Vec<Run>,
    pub rows: RowsFile,
    pub staged: Option<Staged>,
    /// An entry up to this position may be followed by more of its request, though it is not marked so. 0 if there is none.
    pub undelimited_to: u64,
    /// The next start has some of the [migration](super::migrate) left to do.
    pub is_migrating: bool,
    /// The position of a mirror's snapshot, and the log's revision there.
    pub copied_at: Option<(u64, u64)>,
}

impl Files {
    pub fn empty(head: Head, rows: RowsFile) -> Self {
        Self {
            head,
            history: None,
            cluster_version: ClusterVersion::OLDEST,
            bounds: Bounds::NONE,
            retention: Retention::everything().into(),
            superseded: Superseded::default(),
            log: Vec::new(),
            compacted: Vec::new(),
            runs: Vec::new(),
            rows,
            staged: None,
            undelimited_to: 0,
            is_migrating: false,
            copied_at: None,
        }
    }

    /// Every file, with how many of its bytes count.
    pub fn all(&self) -> impl Iterator<Item = (&BlockFile, u64)> {
        files_of(self.log.iter().chain(&self.compacted), &self.runs)
            .chain(self.staged.iter().flat_map(Staged::all))
            .chain([(&*self.rows.file, self.rows.bytes)])
    }

    pub fn unsealed(&self) -> Option<&Arc<Segment>> {
        self.log.last().filter(|segment| !segment.is_sealed())
    }

    pub fn log_bytes(&self) -> u64 {
        self.log.iter().map(|segment| segment.extent.entry_bytes).sum()
    }

    /// Segments from before a gap that no peer could fill stay, and can be read, until our own retention trims them.
    pub fn is_trimmed(&self, position: u64) -> bool {
        let is_before_gap = |segment: &Segment| segment.end() < self.bounds.first;
        position < self.bounds.first && !covering(&self.log, position).is_some_and(is_before_gap)
    }

    /// How much of the log it holds from the first position on.
    pub fn retained_log_bytes(&self) -> u64 {
        self.log_bytes_from(self.bounds.first)
    }

    /// How much a log that began at `position` would hold, in whole requests and segments.
    pub fn log_bytes_from(&self, position: u64) -> u64 {
        request_bytes(&self.log[self.log.partition_point(|segment| segment.rest.end < position)..])
    }

    /// Moves the first position past what is left of a request whose first entries are gone.
    pub fn begin_with_a_request(&mut self) -> Result<()> {
        let mut position = self.bounds.first;
        while let Some(segment) = covering(&self.log, position) {
            let end = match position <= segment.rest.end {
                true => segment.rest.end,
                false => segment.rest_from(position)?.end,
            };
            if end > position {
                self.bounds.first = end;
            }
            if segment.begins_a_request() && end < segment.end() {
                break;
            }
            position = segment.end();
        }
        Ok(())
    }

    /// The retained positions that a catch-up skipped, and that no backfill has fetched yet.
    pub fn holes(&self) -> impl Iterator<Item = Range<u64>> {
        let log = self.log.iter().map(|segment| segment.start()..segment.end());
        holes(self.bounds.first..self.head.position + 1, log)
    }

    /// The segment with the most entries around a position at or before the head.
    pub fn segment(&self, position: u64) -> Result<&Segment> {
        let segment = covering(&self.log, position).or_else(|| covering(&self.compacted, position));
        segment.ok_or_else(|| Error::damaged("manifest", "its segments do not cover every position"))
    }

    /// An entry that the index points to.
    pub fn frame(&self, position: u64) -> Result<Frame> {
        let missing = || Ok(self.segment(position)?.file.damaged("an entry is missing"));
        self.try_frame(position)?.ok_or_else(|| missing().unwrap_or_else(|error| error))
    }

    /// The entry at a position up to the head, unless trimming has dropped it.
    pub fn try_frame(&self, position: u64) -> Result<Option<Frame>> {
        self.segment(position)?.frame(position)
    }
}

/// The `retained` positions that no segment of the `log` holds.
pub(super) fn holes(
    retained: Range<u64>,
    log: impl Iterator<Item = Range<u64>> + Clone,
) -> impl Iterator<Item = Range<u64>> {
    let starts = [0].into_iter().chain(log.clone().map(|segment| segment.end));
    let ends = log.map(|segment| segment.start).chain([retained.end]);
    starts.zip(ends).map(move |(start, end)| start.max(retained.start)..end).filter(|hole| !hole.is_empty())
}

/// What these segments hold, less the end of a request that began before them.
pub(super) fn request_bytes(log: &[Arc<Segment>]) -> u64 {
    let log = &log[log.iter().take_while(|segment| !segment.begins_a_request()).count()..];
    log.iter().map(|segment| segment.extent.entry_bytes).sum::<u64>()
        - log.first().map_or(0, |first| first.rest.bytes)
}

pub(super) fn covering(segments: &[Arc<Segment>], position: u64) -> Option<&Segment> {
    let segment = segments.get(segments.partition_point(|segment| segment.end() <= position))?;
    (segment.start() <= position).then_some(segment)
}

pub(super) fn insert(segments: &mut Vec<Arc<Segment>>, segment: Arc<Segment>) {
    segments.insert(segments.partition_point(|other| other.end() <= segment.start()), segment);
}
