//! The file that says which other files make up the store, and how much of each counts.
//!
//! It is replaced whole, by a rename, once all that it names is synced. So recovery has no cases:
//! whatever it names must read back, or is damaged, and whatever else is there is litter.

use std::collections::BTreeMap;
use std::io::ErrorKind;
use std::ops::Range;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::block::{Block, Unreadable};
use super::folder::Folder;
use super::segment::{Extent, Rest, Segment};
use super::{Bounds, Files, History, Stage, Staged};
use crate::store::error::{Error, Result};
use crate::store::index::Run;
use crate::store::rows::RowsFile;
use crate::store::{BackupContents, Head, Limits};

const NAME: &str = "manifest";
const DRAFT_NAME: &str = "manifest.new";
/// Covers the formats of all of the store's files.
const VERSION: u32 = 5;
/// In version 1, entries and index nodes have no payers. Before version 3, no entry is marked as continued, and before
/// version 4, none as continuing. Each says so itself, so they are read as they are.
const FIRST_VERSION: u32 = 1;
const FIRST_MARKED_VERSION: u32 = 3;
/// It does not say how far the log is unmarked.
const BEFORE_UNMARKED_TO: u32 = 4;

type Segments = Vec<(String, Extent)>;
/// Where each run's root lies, which is at its end.
type Runs = Vec<(String, Range<u64>)>;

#[derive(Serialize, Deserialize)]
pub(in crate::store) struct Manifest {
    pub head: Head,
    bounds: Bounds,
    log: Segments,
    thinned: Segments,
    runs: Runs,
    rows: (String, u64),
    staged: Option<(Stage, Segments, Runs)>,
    /// Those of the log's segments that have one, by where each segment starts. They follow the other fields, from version 4 on.
    #[serde(skip)]
    rests: BTreeMap<u64, Rest>,
    /// It follows those.
    #[serde(skip)]
    staged_history: Option<History>,
    /// It comes last, from version 5 on.
    #[serde(skip)]
    unmarked_to: u64,
    /// It is of a version whose entries do not say where requests end.
    #[serde(skip)]
    pub is_unmarked: bool,
}

impl Manifest {
    pub fn of(files: &Files) -> Self {
        let segments = |segments: &[Arc<Segment>]| {
            segments.iter().map(|segment| (segment.file.name.clone(), segment.extent.clone())).collect()
        };
        let runs = |runs: &[Run]| runs.iter().map(|run| (run.file.name.clone(), run.root.clone())).collect();
        let staged = |staged: &Staged| (staged.stage.clone(), segments(&staged.segments), runs(&staged.runs));
        let cut = files.log.iter().filter(|segment| segment.rest.bytes > 0);
        Self {
            head: files.head.clone(),
            bounds: files.bounds,
            log: segments(&files.log),
            thinned: segments(&files.thinned),
            runs: runs(&files.runs),
            rows: (files.rows.file.name.clone(), files.rows.bytes),
            staged: files.staged.as_ref().map(staged),
            is_unmarked: false,
            unmarked_to: files.unmarked_to,
            rests: cut.map(|segment| (segment.start(), segment.rest)).collect(),
            staged_history: files.staged.as_ref().and_then(|staged| staged.history),
        }
    }

    pub fn read(folder: &Folder) -> Result<Self> {
        let file = folder.disk.open(NAME).map_err(|error| match error.kind() {
            ErrorKind::NotFound => Error::Missing,
            _ => error.into(),
        })?;
        let block = Block::split_from(&mut file.read_all()?.into());
        Self::decode(&block.ok_or_else(|| Error::damaged(NAME, "its checksum is wrong"))?, NAME)
    }

    /// After [`Error::OutOfRoom`] the old manifest is still in place. After any other error either may be.
    pub fn write(&self, folder: &Folder) -> Result<()> {
        let block = self.encode();
        let replace = || {
            let file = folder.disk.create(DRAFT_NAME)?;
            file.write_at(0, block.bytes())?;
            file.sync()?;
            folder.disk.rename(DRAFT_NAME, NAME)
        };
        folder.unless_full(block.bytes().len(), replace())?;
        Ok(folder.disk.sync()?)
    }

    /// The folder then holds no store, whichever other files are left.
    pub fn remove(folder: &Folder) -> Result<()> {
        match folder.disk.remove(NAME) {
            Err(error) if error.kind() != ErrorKind::NotFound => Err(error.into()),
            _ => Ok(folder.disk.sync()?),
        }
    }

    pub fn encode(&self) -> Block {
        Block::encode_versioned(VERSION, &(self, &self.rests, self.staged_history, self.unmarked_to))
    }

    pub fn decode(block: &Block, file: &str) -> Result<Self> {
        let decoded = match block.decode_versioned(VERSION) {
            Err(Unreadable::Version(older @ FIRST_VERSION..BEFORE_UNMARKED_TO)) => block
                .decode_versioned(older)
                .map(|manifest| Self { is_unmarked: older < FIRST_MARKED_VERSION, ..manifest }),
            Err(Unreadable::Version(BEFORE_UNMARKED_TO)) => block
                .decode_versioned(BEFORE_UNMARKED_TO)
                .map(|(manifest, rests, staged_history)| Self { rests, staged_history, ..manifest }),
            decoded => decoded.map(|(manifest, rests, staged_history, unmarked_to)| Self {
                rests,
                staged_history,
                unmarked_to,
                ..manifest
            }),
        };
        decoded.map_err(|unreadable| match unreadable {
            Unreadable::Version(found) => Error::UnknownVersion { file: file.to_owned(), found },
            Unreadable::Garbled => Error::damaged(file, "it is garbled"),
        })
    }

    /// What a restore from these files would hold.
    pub fn contents(&self) -> BackupContents {
        let retained = self.bounds.first..self.head.position.saturating_add(1);
        let log = self.log.iter().map(|(_, extent)| extent.positions.clone());
        let first = super::holes(retained, log).last().map_or(self.bounds.first, |hole| hole.end);
        let first = self.rests.get(&first).map_or(first, |rest| rest.end);
        BackupContents { retained_from: self.bounds.first, first, position: self.head.position }
    }

    /// Each file's name and length, in the order of [`Files::all`] when nothing is staged.
    pub fn names_mut(&mut self) -> impl Iterator<Item = (&mut String, u64)> {
        let segments = self.log.iter_mut().chain(&mut self.thinned);
        (segments.map(|(name, extent)| (name, extent.file_bytes())))
            .chain(self.runs.iter_mut().map(|(name, root)| (name, root.end)))
            .chain([(&mut self.rows.0, self.rows.1)])
    }

    pub fn open(self, folder: &Folder, limits: &Limits) -> Result<Files> {
        let segment = |(name, extent): (String, Extent)| {
            Segment::open(folder.open(&name, extent.file_bytes())?, extent, limits.mark_bytes).map(Arc::new)
        };
        let log_segment = |(name, extent): (String, Extent)| {
            let mut segment =
                Segment::open(folder.open(&name, extent.file_bytes())?, extent, limits.mark_bytes)?;
            segment.rest = self.rests.get(&segment.start()).copied().unwrap_or(segment.rest);
            Ok(Arc::new(segment))
        };
        let run = |(name, root): (String, Range<u64>)| Ok(Run { file: folder.open(&name, root.end)?, root });
        let segments = |list: Segments| list.into_iter().map(segment).collect::<Result<_>>();
        let runs = |list: Runs| list.into_iter().map(run).collect::<Result<_>>();
        let staged = self.staged.map(|(stage, staged_segments, staged_runs)| -> Result<_> {
            Ok(Staged {
                stage,
                history: self.staged_history,
                segments: segments(staged_segments)?,
                runs: runs(staged_runs)?,
            })
        });
        let unmarked_to = if self.is_unmarked { self.head.position } else { self.unmarked_to };
        Ok(Files {
            head: self.head,
            cluster_version: Default::default(),
            bounds: self.bounds,
            log: self.log.into_iter().map(log_segment).collect::<Result<_>>()?,
            thinned: segments(self.thinned)?,
            runs: runs(self.runs)?,
            rows: RowsFile { file: folder.open(&self.rows.0, self.rows.1)?, bytes: self.rows.1 },
            staged: staged.transpose()?,
            unmarked_to,
        })
    }
}
