//! The first step of a migration: recognising an old data folder, and converting it.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::{env, fs, io};

use quorumline_disk::{Disk, RealDisk};
use quorumline_store::{self as store, Limits, MANIFEST_NAME, Store};
use quorumline_version::ClusterVersion;

use crate::raise::holds_a_log;

/// An empty file in the data folder, which records that an operator has asked for the migration. Its name has the version, since
/// consent to one raise is none to the next.
const MIGRATED: &str = "migrated-to-4";
const _: () = assert!(ClusterVersion::OLDEST.0 == 4);
const TRUST_VARIABLE: &str = "QUORUMLINE_FOUNDED_BY";
/// Opening a store trims nothing, so this need not be the node's own setting.
const RETAINED_BYTES: u64 = 1 << 30;

/// Whether the operator has stated that release 0.1.0 founded the cluster. See [`Limits::trusts_format_5`].
pub fn trusts_format_5() -> bool {
    env::var_os(TRUST_VARIABLE).is_some_and(|release| release == "0.1.0")
}

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error(
        "{path} holds data from before cluster version {oldest}, and release {release} runs only at {supported}. Nothing was \
         changed. To upgrade without an outage, start release 0.4.0 on this folder, and run `quorumline raise-version {oldest}` \
         first. To upgrade a stopped cluster, run `quorumline migrate {path}`, and the same for each other replica and follower",
        path = .0.display(),
        oldest = ClusterVersion::OLDEST,
        release = quorumline_version::release(),
        supported = quorumline_version::supported()
    )]
    NotMigrated(PathBuf),
    #[error(
        "it is not the data folder of a replica or a follower: give the `data_dir` of `serve`, or the `--data` of `follow`"
    )]
    NoDataFolder,
    #[error(transparent)]
    Io(#[from] io::Error),
    #[error(transparent)]
    Store(#[from] store::Error),
}

/// What [`Folder::migrate`] has done.
#[derive(Debug)]
pub enum Outcome {
    Migrated,
    /// The folder is at a supported cluster version, or holds no log. It is unchanged.
    NotNeeded,
    /// The store is damaged. The node may start, and then treats that like any damage.
    Damaged(store::Error),
}

/// The data folder of a replica or of a follower.
#[derive(Clone, Debug)]
pub struct Folder {
    path: PathBuf,
    is_replicas: bool,
}

impl Folder {
    pub fn of_replica(path: &Path) -> Self {
        Self { path: path.into(), is_replicas: true }
    }

    pub fn of_follower(path: &Path) -> Self {
        Self { path: path.into(), is_replicas: false }
    }

    /// Tells the two kinds apart by their files.
    pub fn find(path: &Path) -> Result<Self, Error> {
        let is_data_folder = |path: &Path| path.join("identity").is_file();
        let is_replicas_store = fs::canonicalize(path)?.parent().is_some_and(is_data_folder);
        if is_data_folder(path) {
            Ok(Self::of_replica(path))
        } else if path.join(MANIFEST_NAME).is_file() && !is_replicas_store {
            Ok(Self::of_follower(path))
        } else {
            Err(Error::NoDataFolder)
        }
    }

    pub fn is_migrated(&self) -> bool {
        self.path.join(MIGRATED).exists()
    }

    /// Fails if the folder needs a migration that nobody has asked for. It only reads, so call it before anything writes there.
    pub fn check(&self) -> Result<(), Error> {
        match self.is_old() {
            Ok(true) if !self.is_migrated() => Err(Error::NotMigrated(self.path.clone())),
            // Whoever opens the store meets any error again, and knows how to handle it.
            _ => Ok(()),
        }
    }

    /// Converts the folder of a stopped node. It is safe to interrupt and to repeat.
    pub fn migrate(&self) -> Result<Outcome, Error> {
        let root = Arc::new(RealDisk::lock(&self.path)?);
        match self.is_old() {
            Ok(false) if !self.is_migrated() => return Ok(Outcome::NotNeeded),
            // A replica whose store is lost may still have old commands in its WAL, and be the one that must raise the version.
            Ok(_) | Err(store::Error::Damaged { .. } | store::Error::Missing) => {}
            Err(error) => return Err(error.into()),
        }
        // The note comes first. A converted manifest no longer shows that the log is old, so without the note nobody would raise it.
        root.create(MIGRATED)?.sync()?;
        root.sync()?;
        let disk = if self.is_replicas { Arc::new(RealDisk::lock(self.store())?) } else { root.clone() };
        match Store::open(disk, Limits { trusts_format_5: trusts_format_5(), ..Limits::new(RETAINED_BYTES) })
        {
            Ok(_) => Ok(Outcome::Migrated),
            Err(damage @ (store::Error::Damaged { .. } | store::Error::Missing)) => {
                Ok(Outcome::Damaged(damage))
            }
            Err(error) => Err(error.into()),
        }
    }

    fn store(&self) -> PathBuf {
        if self.is_replicas { self.path.join("store") } else { self.path.clone() }
    }

    /// Whether the store holds a log, and was last written at a cluster version that this release does not support.
    fn is_old(&self) -> Result<bool, store::Error> {
        let manifest = match fs::read(self.store().join(MANIFEST_NAME)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Err(store::Error::Missing),
            read => read?,
        };
        let (version, head) = store::peek_manifest(manifest.into())?;
        let has_log = if self.is_replicas { holds_a_log(&head) } else { head.position > 0 };
        Ok(version < ClusterVersion::OLDEST && has_log)
    }
}
