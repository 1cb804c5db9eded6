//! Room that a data folder holds back, so that a replica can start beside a damaged store on a full disk.
//!
//! Only a peer can say that the damaged store is not the last copy, and a replica needs an empty store to reach one. If the
//! room is not there, as in a folder that only release 0.2.0 has run, that store is a *stand-in* in memory.

use std::fs;
use std::io::{self, Write};
use std::os::unix::fs::{DirBuilderExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use quorumline_disk::{Disk, Fault, RealDisk, SimDisk};
use quorumline_replica::consensus::Checkpoint;
use quorumline_store::{self as store, Limits, Store};

use super::identity::random_bytes;
use crate::config::Config;

/// Several, since an empty store needs inodes as well as bytes.
const FILES: usize = 6;
const FILE_BYTES: usize = 16 << 10;

/// An empty store whose disk is full for good. So it never reports anything as synced, and nothing is lost with it.
pub fn stand_in(config: &Config, limits: Limits) -> Result<(Arc<dyn Disk>, Store), store::Error> {
    let (disk, unknown) = (Arc::new(SimDisk::new()), Checkpoint::unknown(config.contacts()));
    let store = Store::create(disk.clone(), limits, unknown.slot(), unknown.encode())?;
    disk.fail_after(0, Fault::Refuses);
    Ok((disk, store))
}

pub struct Ballast(PathBuf);

impl Ballast {
    pub fn of(data_dir: &Path) -> Self {
        Self(data_dir.join("ballast"))
    }

    /// Takes whatever it lacks of its room. The bytes are random, so that no file system compresses them.
    pub fn fill(&self) -> io::Result<()> {
        if !self.0.exists() {
            fs::DirBuilder::new().mode(0o700).create(&self.0)?;
        }
        let paths = (0..FILES).map(|number| self.0.join(number.to_string()));
        for path in paths.filter(|path| !path.metadata().is_ok_and(|it| it.len() == FILE_BYTES as u64)) {
            let mut file =
                fs::File::options().write(true).create(true).truncate(true).mode(0o600).open(path)?;
            file.write_all(&random_bytes::<FILE_BYTES>())?;
        }
        Ok(())
    }

    /// Opening a folder as a disk does that.
    pub fn make_private(&self) {
        if self.0.exists() {
            _ = RealDisk::lock(&self.0);
        }
    }

    pub fn release(&self) {
        _ = fs::remove_dir_all(&self.0);
    }
}
