//! The file that says which other files make up the store, and how much of each counts.
//!
//! The manifest is replaced atomically, by a rename, once every file that it lists is synced. So recovery is simple: a
//! listed file must read back or is damaged, and any other file is garbage.

use std::convert::Infallible;
use std::sync::Arc;

use quorumline_version::ClusterVersion;

use super::{Bounds, Files, LogName, Staged};
use crate::Limits;
use crate::blocks::{Extent, Fingerprints, Folder, Rest, Segment};
use crate::error::Result;
use crate::head::Head;
use crate::index::{Layout, Run, Tree};
use crate::retention::{Floors, Retention, Superseded};
use crate::rows::RowsFile;
/// Covers the formats of all of the store's files. A new layout belongs to a new cluster version, and leaves this number alone.
pub(super) const FORMAT: u32 = quorumline_version::same_at_every_version!(store);

pub(crate) type Segments = Vec<(String, Extent, Rest)>;
pub(super) type Runs = Vec<Run<(String, Layout)>>;
pub(crate) type ListedStage = Staged<(String, Extent, Rest), (String, Layout)>;

/// [`Files`], with names in place of open files.
pub(crate) struct Manifest {
    pub head: Head,
    pub history: Option<LogName>,
    pub cluster_version: ClusterVersion,
    pub bounds: Bounds,
    pub floors: Floors,
    pub superseded: Superseded,
    pub log: Segments,
    pub compacted: Segments,
    pub runs: Runs,
    pub rows: (String, u64),
    pub staged: Option<ListedStage>,
    pub undelimited_to: u64,
    /// What a manifest of format 5 says in place of `undelimited_to`. See [`Limits::trusts_format_5`].
    pub claimed_undelimited_to: Option<u64>,
    pub is_migrating: bool,
    pub copied_at: Option<(u64, u64)>,
    pub fingerprints: Fingerprints,
}

pub(super) fn listed(runs: &[Run]) -> Runs {
    let tree = |tree: &Arc<Tree>| Ok::<_, Infallible>((tree.file.name.clone(), tree.layout.clone()));
    runs.iter().flat_map(|run| run.try_map(tree)).collect()
}

impl Manifest {
    pub fn of(files: &Files) -> Self {
        let segments = |segments: &[Arc<Segment>]| {
            segments.iter().map(|it| (it.file.name.clone(), it.extent.clone(), it.rest)).collect()
        };
        let staged = |staged: &Staged| Staged {
            stage: staged.stage.clone(),
            history: staged.history,
            segments: segments(&staged.segments),
            log: segments(&staged.log),
            runs: listed(&staged.runs),
            lacks_index: staged.lacks_index,
        };
        Self {
            head: files.head.clone(),
            history: files.history,
            cluster_version: files.cluster_version.max(ClusterVersion::OLDEST),
            bounds: files.bounds,
            floors: files.retention.floors.clone(),
            superseded: files.superseded.clone(),
            log: segments(&files.log),
            compacted: segments(&files.compacted),
            runs: listed(&files.runs),
            rows: (files.rows.file.name.clone(), files.rows.bytes),
            staged: files.staged.as_ref().map(staged),
            claimed_undelimited_to: None,
            is_migrating: files.is_migrating,
            copied_at: files.copied_at,
            fingerprints: Fingerprints::default(),
            undelimited_to: files.undelimited_to,
        }
    }

    /// Each file's name and length, in the order of [`Files::all`] when nothing is staged.
    pub fn names_mut(&mut self) -> impl Iterator<Item = (&mut String, u64)> {
        let segments = self.log.iter_mut().chain(&mut self.compacted);
        (segments.map(|(name, extent, _)| (name, extent.file_bytes())))
            .chain(
                self.runs.iter_mut().flat_map(|run| &mut run.trees).map(|(name, tree)| (name, tree.root.end)),
            )
            .chain([(&mut self.rows.0, self.rows.1)])
    }

    pub fn open(self, folder: &Folder, limits: &Limits) -> Result<Files> {
        let segment = |(name, extent, rest): (String, Extent, Rest)| {
            Segment::open(
                self.fingerprints.open(folder, &name, extent.file_bytes())?,
                extent,
                rest,
                limits.seek_interval_bytes,
            )
            .map(Arc::new)
        };
        let tree = |(name, layout): &(String, Layout)| {
            Tree::open(self.fingerprints.open(folder, name, layout.root.end)?, layout.clone())
        };
        let segments = |list: Segments| list.into_iter().map(segment).collect::<Result<_>>();
        let runs = |list: Runs| list.iter().map(|run| run.try_map(tree)).collect::<Result<_>>();
        let staged = self.staged.map(|staged| -> Result<_> {
            Ok(Staged {
                stage: staged.stage,
                history: staged.history,
                segments: segments(staged.segments)?,
                log: segments(staged.log)?,
                runs: runs(staged.runs)?,
                lacks_index: staged.lacks_index,
            })
        });
        Ok(Files {
            head: self.head,
            history: self.history,
            cluster_version: self.cluster_version,
            bounds: self.bounds,
            retention: Retention::new(self.floors).into(),
            superseded: self.superseded,
            log: segments(self.log)?,
            compacted: segments(self.compacted)?,
            runs: runs(self.runs)?,
            rows: RowsFile {
                file: self.fingerprints.open(folder, &self.rows.0, self.rows.1)?,
                bytes: self.rows.1,
            },
            staged: staged.transpose()?,
            undelimited_to: self
                .claimed_undelimited_to
                .filter(|_| limits.trusts_format_5)
                .unwrap_or(self.undelimited_to),
            is_migrating: self.is_migrating,
            copied_at: self.copied_at,
        })
    }
}
