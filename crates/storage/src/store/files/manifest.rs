//! The file that says which other files make up the store, and how much of each counts.
//!
//! It is replaced whole, by a rename, once all that it names is synced. So recovery has no cases:
//! whatever it names must read back, or is damaged, and whatever else is there is litter.

use std::convert::Infallible;
use std::io::ErrorKind;
use std::sync::Arc;

use bytes::Bytes;
use quorumline_version::ClusterVersion;

use super::block::{Block, Unreadable};
use super::folder::Folder;
use super::segment::{Extent, Rest, Segment};
use super::{Bounds, Files, LogName, Staged, schema};
use crate::store::error::{Error, Result};
use crate::store::index::{Layout, Run, Tree};
use crate::store::migrate::decode_old_manifest;
use crate::store::retention::{Floors, Retention, Superseded};
use crate::store::rows::RowsFile;
use crate::store::{BackupContents, Head, Limits};

pub const NAME: &str = "manifest";
const DRAFT_NAME: &str = "manifest.new";
/// Covers the formats of all of the store's files. A new layout belongs to a new cluster version, and leaves this number alone.
const FORMAT: u32 = quorumline_version::same_at_every_version!(store);
/// The first whose manifest is a protobuf message.
const PROTOBUF_FORMAT: u32 = 6;
/// With a number after it, the [required feature](schema) that stands for every layout of that cluster version.
const VERSION_FEATURE: &str = "cluster version ";

pub(in crate::store) type Segments = Vec<(String, Extent, Rest)>;
pub(super) type Runs = Vec<Run<(String, Layout)>>;
pub(in crate::store) type ListedStage = Staged<(String, Extent, Rest), (String, Layout)>;

/// [`Files`], with names in place of open files.
pub(in crate::store) struct Manifest {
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
}

fn listed(runs: &[Run]) -> Runs {
    let tree = |tree: &Arc<Tree>| Ok::<_, Infallible>((tree.file.name.clone(), tree.layout.clone()));
    runs.iter().flat_map(|run| run.try_map(tree)).collect()
}

/// What a manifest says of these runs, for a peer that copies their files.
pub(in crate::store) fn encode_runs(runs: &[Run]) -> Bytes {
    schema::encode_runs(&listed(runs)).into()
}

/// `None` means that the bytes are garbled.
pub(in crate::store) fn decode_runs(bytes: &[u8]) -> Option<Runs> {
    schema::decode_runs(bytes)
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
            cluster_version: files.cluster_version,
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
            undelimited_to: files.undelimited_to,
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

    /// After [`Error::OutOfSpace`] the old manifest is still in place. After any other error either may be.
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
        let version = self.cluster_version;
        let feature = (version > ClusterVersion::FIRST).then(|| format!("{VERSION_FEATURE}{version}"));
        Block::new(&[&FORMAT.to_le_bytes(), &schema::encode_required(feature), &schema::encode(self)])
    }

    /// Every format begins with its number, under the checksum. So no release takes a later format for damage.
    pub fn decode(block: &Block, file: &str) -> Result<Self> {
        let decoded = match block.payload().split_first_chunk() {
            Some((format, bytes)) if (PROTOBUF_FORMAT..=FORMAT).contains(&u32::from_le_bytes(*format)) => {
                let mut cluster_version = ClusterVersion::FIRST;
                for feature in schema::required_features(bytes).into_iter().flatten() {
                    match feature.strip_prefix(VERSION_FEATURE).and_then(|number| number.parse().ok()) {
                        Some(number) => cluster_version = cluster_version.max(ClusterVersion(number)),
                        None => return Err(Error::UnknownFeature { file: file.to_owned(), feature }),
                    }
                }
                cluster_version.check()?;
                schema::decode(bytes).map(|it| Self { cluster_version, ..it }).ok_or(Unreadable::Garbled)
            }
            Some((format, bytes)) => decode_old_manifest(u32::from_le_bytes(*format), bytes),
            None => Err(Unreadable::Garbled),
        };
        decoded.map_err(|unreadable| match unreadable {
            Unreadable::Version(found) => Error::UnknownVersion { file: file.to_owned(), found },
            Unreadable::Garbled => Error::damaged(file, "it is garbled"),
        })
    }

    /// What a restore from these files would hold.
    pub fn contents(&self) -> BackupContents {
        let retained = self.bounds.first..self.head.position.saturating_add(1);
        let log = self.log.iter().map(|(_, extent, _)| extent.positions.clone());
        let first = super::holes(retained, log).last().map_or(self.bounds.first, |hole| hole.end);
        let oldest = self.log.iter().find(|(_, extent, _)| extent.positions.start == first);
        let first = oldest.map_or(first, |(.., rest)| rest.end);
        BackupContents { retained_from: self.bounds.first, first, position: self.head.position }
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
            Segment::open(folder.open(&name, extent.file_bytes())?, extent, rest, limits.seek_interval_bytes)
                .map(Arc::new)
        };
        let tree = |(name, layout): &(String, Layout)| {
            Tree::open(folder.open(name, layout.root.end)?, layout.clone())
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
            rows: RowsFile { file: folder.open(&self.rows.0, self.rows.1)?, bytes: self.rows.1 },
            staged: staged.transpose()?,
            undelimited_to: self
                .claimed_undelimited_to
                .filter(|_| limits.trusts_format_5)
                .unwrap_or(self.undelimited_to),
            is_migrating: self.is_migrating,
        })
    }
}
