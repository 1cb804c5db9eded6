//! What each maintenance job remembers from one call to the next.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use super::used_files::UsedFiles;
use crate::liveness::Past;
use crate::purge_pass::Pass;
use crate::retention::Retention;

/// Its lock grants the right to replace the files. It also paces the compaction point while the disk is short of space.
///
/// The compaction point keeps deleted values on disk, so it then moves in steps, each time to where the head stood one
/// step earlier. Steps are counted in checkpoints, as the store has no clock.
#[derive(Default)]
pub(crate) struct Committer {
    pub next_compaction_point: u64,
    pub checkpoints_since_step: u32,
    /// The next checkpoint is to write the rows afresh, even if nothing has been applied.
    pub wants_fresh_rows: bool,
    pub used_files: UsedFiles,
}

/// The file numbers of the compacted segments that were sampled and found not worth rewriting.
#[derive(Default)]
pub(crate) struct Surveys {
    pub kept: BTreeSet<u64>,
    /// The retention and the garbage threshold by which they were judged.
    pub standard: Option<(Arc<Retention>, u64)>,
    /// Where the next survey begins. The standard changes with the log, so each find would otherwise cost all older segments again.
    pub next_position: u64,
    /// By file number.
    pub draws: BTreeMap<u64, Draw>,
}

/// The entries in which one segment's samples lie.
#[derive(Default)]
pub(crate) struct Draw {
    pub surveys_left: u32,
    pub samples: u64,
    /// Those that were still needed when last judged, each with its position and its number of samples.
    pub needed: Vec<(u64, u64)>,
}

/// How far the pass over the index has come that recovers the bitmaps of pinned history.
pub(crate) struct Recovery {
    pub past: Past,
    /// The last version that it has seen.
    pub after: (Vec<u8>, u64),
}

#[derive(Default)]
pub(crate) struct Maintainer {
    pub surveys: Surveys,
    pub turns_owed: u32,
    pub purging: Pass,
    pub recovery: Option<Recovery>,
    /// The retention by which the index was last merged for its garbage alone.
    pub index_swept_by: Option<Arc<Retention>>,
}

/// How far the present pass has come, in order of the files' numbers.
#[derive(Default)]
pub(crate) struct Scrubbed {
    pub number: u64,
    pub offset: u64,
    /// That of the newest file when the pass began. Later files wait for the next, since they may come faster than it reads.
    pub last_number: Option<u64>,
}
