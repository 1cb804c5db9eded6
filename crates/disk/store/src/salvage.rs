//! Keeping the sound files of a damaged store, so that the peers need send only what was lost.
//!
//! The store that replaces it is empty, like one on a new disk. But it has those files *staged*, as if an earlier catch-up had fetched
//! them. So no reader sees them until a source has found that they are of its own history, and has sent the rest:
//!
//! | damaged | fetched, besides the tables and the keys since the last sealed segment |
//! |---|---|
//! | A segment | The entries of its positions |
//! | A file of the index | A peer's index. The segments cannot rebuild one: they may have a put, and have forgotten its delete. |
//! | The tables | Nothing more |
//! | The manifest, or no one file | Everything |

use std::sync::Arc;

use bytes::Bytes;
use quorumline_budget::{Purpose, Spender};
use quorumline_disk::Disk;
use quorumline_state::Machine;

use super::blocks::{Folder, Segment, SegmentWriter, kind};
use super::error::{Error, Result};
use super::files::{Bounds, ListedStage, Manifest, Segments, Stage, Staged};
use super::index::{Layout, Tree};
use super::{Limits, Store};

/// What is kept of a damaged store.
pub(super) struct Salvaged {
    pub staged: Staged,
    pub undelimited_to: u64,
}

impl Store {
    /// As [`Self::create`], in place of a store that has failed with this `damage`. It changes no file that it finds, and only removes
    /// or replaces them, so they may be hard links to those of a folder that is kept.
    pub fn replace_damaged(
        disk: Arc<dyn Disk>,
        limits: Limits,
        damage: &Error,
        slot: u64,
        checkpoint: Bytes,
    ) -> Result<Self> {
        let folder = Folder::new(disk)?;
        let salvaged = match (damage, Manifest::read(&folder)) {
            (Error::Damaged { file, .. }, Ok(manifest)) => salvage(manifest, file, &folder, &limits)?,
            _ => None,
        };
        Self::create_with(Machine::new(limits.machine), salvaged, folder, limits, slot, checkpoint)
    }
}

/// Only the `suspect` is read whole, so that the replica is soon back. The scrub reads the others.
fn salvage(
    mut manifest: Manifest,
    suspect: &str,
    folder: &Folder,
    limits: &Limits,
) -> Result<Option<Salvaged>> {
    let (undelimited_to, fingerprints) =
        (manifest.undelimited_to, std::mem::take(&mut manifest.fingerprints));
    let Some(mut listed) = as_staged(manifest) else { return Ok(None) };
    let mut lost = 0;
    let mut open = |segments: Segments| -> Result<Vec<_>> {
        let mut sound = Vec::new();
        for (name, extent, rest) in segments {
            let segment = unless_damaged(|| {
                let segment = Segment::open(
                    fingerprints.open(folder, &name, extent.file_bytes())?,
                    extent,
                    rest,
                    limits.seek_interval_bytes,
                )?;
                if name == suspect {
                    segment.frames().try_for_each(|frame| frame.map(drop))?;
                }
                Ok(Arc::new(segment))
            })?;
            lost += usize::from(segment.is_none());
            sound.extend(segment.map(|segment| sealed(segment, folder, limits)).transpose()?.flatten());
        }
        Ok(sound)
    };
    let (segments, log) = (open(listed.segments)?, open(listed.log)?);
    let tree = |(name, layout): &(String, Layout)| {
        let file = fingerprints.open(folder, name, layout.root.end)?;
        if name == suspect {
            file.blocks(0..layout.root.end).try_for_each(|block| block.map(drop))?;
        }
        Tree::open(file, layout.clone())
    };
    let runs =
        unless_damaged(|| listed.runs.iter().map(|run| run.try_map(tree)).collect::<Result<Vec<_>>>())?;
    lost += usize::from(runs.is_none());
    listed.lacks_index |= runs.is_none();
    let Staged { stage, history, lacks_index, .. } = listed;
    let staged = Staged { stage, history, segments, log, runs: runs.unwrap_or_default(), lacks_index };
    // Salvage only if the damage was traced to a file. Files that are each sound and yet disagree would fail the next
    // store too.
    let is_explained =
        lost > 0 || (super::is_numbered_file(suspect) && staged.all().all(|(file, _)| file.name != suspect));
    Ok(is_explained.then_some(Salvaged { staged, undelimited_to }))
}

/// The last segment of the log is copied, since its file may not change. Peers with shorter logs lack its entries.
/// `None` if there is no space for that.
fn sealed(segment: Arc<Segment>, folder: &Folder, limits: &Limits) -> Result<Option<Arc<Segment>>> {
    if segment.is_sealed() {
        return Ok(Some(segment));
    }
    let folder = folder.paid_by(Spender::Transfer(Purpose::CatchUp));
    let copied = unless_damaged(|| {
        let mut copy =
            SegmentWriter::create(&folder, kind::LOG, segment.start(), limits.seek_interval_bytes)?;
        segment.frames().try_for_each(|frame| copy.push(&frame?))?;
        copy.seal(segment.end())
    });
    copied.or_else(|error| if matches!(error, Error::OutOfSpace) { Ok(None) } else { Err(error) })
}

/// The store's files as those of a catch-up from nothing. If it has none yet, those of the catch-up that it has begun.
fn as_staged(manifest: Manifest) -> Option<ListedStage> {
    let Manifest { head, history, bounds, floors, log, compacted, runs, staged, is_migrating, .. } = manifest;
    if head.position == 0 {
        return staged;
    }
    let unsealed = log.last().filter(|(_, extent, _)| extent.seek_table_bytes == 0);
    let end = unsealed.map_or(head.position + 1, |(_, extent, _)| extent.positions.start);
    // A purge up to the head may have erased values, so the catch-up must get at least that far.
    let bounds = Bounds { compaction_point: head.position, ..bounds };
    let stage = Stage { base_slot: 0, positions: 1..end, bounds, floors, deletes_needed_from: Some(end) };
    let staged = Staged { stage, history, segments: compacted, log, runs, lacks_index: end == 1 };
    (history.is_some() && !is_migrating).then_some(staged)
}

fn unless_damaged<T>(open: impl FnOnce() -> Result<T>) -> Result<Option<T>> {
    match open() {
        Err(Error::Damaged { .. }) => Ok(None),
        opened => opened.map(Some),
    }
}
