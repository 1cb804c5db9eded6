//! Reads the manifest's file in any format, and replaces it atomically.

use std::io::ErrorKind;

use bytes::Bytes;
use quorumline_disk::Syncing;
use quorumline_version::ClusterVersion;

use super::manifest::{FORMAT, Manifest, Runs, listed};
use super::old_manifests::decode_old_manifest;
use super::{Files, schema};
use crate::blocks::{Block, Fingerprints, Folder, Unreadable};
use crate::error::{Error, Result};
use crate::head::Head;
use crate::index::Run;

pub const NAME: &str = "manifest";

const DRAFT_NAME: &str = "manifest.new";

/// The first store format whose manifest is a protobuf message.
const PROTOBUF_FORMAT: u32 = 6;

/// With a number after it, the [required feature](schema) that stands for every layout of that cluster version.
const VERSION_FEATURE: &str = "cluster version ";

/// What a manifest says of these runs, for a peer that copies their files.
pub(crate) fn encode_runs(runs: &[Run]) -> Bytes {
    schema::encode_runs(&listed(runs)).into()
}

/// `None` means that the bytes are garbled.
pub(crate) fn decode_runs(bytes: &[u8]) -> Option<Runs> {
    schema::decode_runs(bytes)
}

/// The cluster version and the head that a manifest's file names. Unlike opening its store, this changes nothing.
pub fn peek_manifest(file: Bytes) -> Result<(ClusterVersion, Head)> {
    Manifest::of_file(file).map(|manifest| (manifest.cluster_version, manifest.head))
}

impl Manifest {
    pub fn read(folder: &Folder) -> Result<Self> {
        let bytes = match folder.disk.open(NAME).and_then(|file| file.read_all()) {
            Err(error) if error.kind() == ErrorKind::NotFound && !folder.has_entries()? => {
                return Err(Error::Missing);
            }
            read => read.map_err(|error| Error::of_reading(NAME, error))?,
        };
        Self::of_file(bytes.into())
    }

    fn of_file(mut bytes: Bytes) -> Result<Self> {
        let block = Block::split_from(&mut bytes);
        Self::decode(&block.ok_or_else(|| Error::damaged(NAME, "its checksum is wrong"))?, NAME)
    }

    /// It takes the old one's place once `wait_for_files` has succeeded. After [`Error::OutOfSpace`] the old manifest is still in place.
    /// After any other error either may be.
    fn write(&self, folder: &Folder, wait_for_files: impl FnOnce() -> Result<()>) -> Result<()> {
        let block = self.encode();
        let draft = || {
            let file = folder.disk.create(DRAFT_NAME)?;
            file.write_at(0, block.bytes())?;
            file.sync()
        };
        let drafted = draft();
        wait_for_files()?;
        folder
            .unless_full(block.bytes().len(), drafted.and_then(|()| folder.disk.rename(DRAFT_NAME, NAME)))?;
        Ok(folder.disk.sync()?)
    }

    /// The folder then holds no store that can be opened.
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
}

impl Files {
    /// Makes these the files that the next open will find. It waits for two syncs in a row, however many files are new.
    pub fn publish(&self, folder: &Folder) -> Result<()> {
        let has_new_names = self.all().any(|(file, _)| file.is_draft());
        let names = if has_new_names { folder.disk.begin_sync()? } else { Syncing::default() };
        let wait_for_files = || {
            names.wait()?;
            self.all().try_for_each(|(file, _)| file.wait_for_sync())
        };
        let fingerprints = Fingerprints::of(self.all());
        let written = Manifest { fingerprints, ..Manifest::of(self) }.write(folder, wait_for_files);
        // Even a write that reports failure may leave the new manifest in place, and its files must then stay.
        if !matches!(written, Err(Error::OutOfSpace)) {
            self.all().for_each(|(file, _)| file.adopt());
        }
        written
    }
}
