//! The folder in which a backup is replayed. It has every value unencrypted, so it must not outlast the command.

use std::fs::{self, File};
use std::io::Read;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Once;

use anyhow::{Context, Result};
use bytes::Bytes;
use futures::future::select_all;
use parking_lot::Mutex;
use quorumline_archive::{self as archive, Import, Spool};
use quorumline_setup::{ClusterFolder, Scratch, store_limits};
use quorumline_store::Store;
use signal_hook::consts::{SIGHUP, SIGINT, SIGTERM};
use tempfile::TempDir;
use tokio::signal::unix::{SignalKind, signal};

use super::limits::SPOOLED_BYTES_MAX;

const TEMPORARY: &str = ".quorumline-rollback-";
/// The store may make new files while its folder is removed.
const REMOVALS_MAX: usize = 100;

/// What a signal must remove.
static IN_USE: Mutex<Vec<PathBuf>> = Mutex::new(Vec::new());

pub struct Place {
    scratch: Scratch,
    /// The folder around it, and the lock that shows it to be in use.
    temporary: Option<(TempDir, File)>,
}

impl Place {
    /// Within the folder that a restore is to found. What a killed restore has left there is replaced.
    pub fn within(out: &Path) -> Result<Self> {
        Self::new(out, None)
    }

    /// Within `TMPDIR`, from which it first removes what killed commands have left.
    pub fn temporary() -> Result<Self> {
        for entry in fs::read_dir(std::env::temp_dir()).into_iter().flatten().flatten() {
            let is_ours = entry.file_name().to_string_lossy().starts_with(TEMPORARY)
                && entry
                    .metadata()
                    .is_ok_and(|it| it.is_dir() && it.uid() == rustix::process::geteuid().as_raw());
            // One that is still empty may be about to be locked.
            let has_files = || fs::read_dir(entry.path()).is_ok_and(|mut files| files.next().is_some());
            if is_ours
                && has_files()
                && File::open(entry.path()).is_ok_and(|folder| folder.try_lock().is_ok())
            {
                _ = fs::remove_dir_all(entry.path());
            }
        }
        let folder = tempfile::Builder::new().prefix(TEMPORARY).tempdir()?;
        let (path, lock) = (folder.path().to_owned(), File::open(&folder)?);
        lock.lock()?;
        Self::new(&path, Some((folder, lock)))
    }

    fn new(out: &Path, temporary: Option<(TempDir, File)>) -> Result<Self> {
        static WATCHER: Once = Once::new();
        WATCHER.call_once(remove_on_signal);
        let scratch =
            ClusterFolder::make_scratch(out).with_context(|| format!("cannot write to {}", out.display()))?;
        let place = Self { scratch, temporary };
        IN_USE.lock().push(place.path().into());
        Ok(place)
    }

    fn path(&self) -> &Path {
        self.temporary.as_ref().map_or(self.scratch.path(), |(folder, _)| folder.path())
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        let mut in_use = IN_USE.lock();
        _ = fs::remove_dir_all(self.path());
        in_use.retain(|path| path != self.path());
    }
}

impl Import for Place {
    fn spool(&self) -> Box<dyn Spool> {
        Box::new(tempfile::spooled_tempfile_in(SPOOLED_BYTES_MAX, self.scratch.path()))
    }

    fn import(&self, backup: &mut dyn Read, retained_bytes: u64) -> archive::Result<Store> {
        Ok(Store::import(self.scratch.disk.clone(), store_limits(retained_bytes), backup, 0, Bytes::new())?)
    }
}

/// The process then ends as the signal would have ended it. One that is ignored, as under `nohup`, stays so.
fn remove_on_signal() {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build();
    let runtime = runtime.expect("the system can start a runtime");
    let status = fs::read_to_string("/proc/self/status").unwrap_or_default();
    let ignored =
        status.lines().find_map(|line| u64::from_str_radix(line.strip_prefix("SigIgn:")?.trim(), 16).ok());
    let numbers =
        [SIGINT, SIGTERM, SIGHUP].into_iter().filter(|it| ignored.unwrap_or(0) >> (it - 1) & 1 == 0);
    let listen =
        |number| Some((number, runtime.block_on(async { signal(SignalKind::from_raw(number)) }).ok()?));
    let mut signals = Vec::from_iter(numbers.filter_map(listen));
    if signals.is_empty() {
        return;
    }
    std::thread::spawn(move || {
        let (_, index, _) =
            runtime.block_on(select_all(signals.iter_mut().map(|(_, it)| Box::pin(it.recv()))));
        // The lock keeps the command from reporting the errors that it now meets.
        let in_use = IN_USE.lock();
        for path in in_use.iter() {
            _ = (0..REMOVALS_MAX).find(|_| fs::remove_dir_all(path).is_ok() || !path.exists());
        }
        _ = signal_hook::low_level::emulate_default_handler(signals[index].0);
    });
}
