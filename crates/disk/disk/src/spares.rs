//! Spare inodes, with which deletes go on once the file system, or the user's quota, has no more.
//!
//! They are open files without names, so a crash leaves nothing behind. A file system that has no such files gets no spares.

use std::path::{Path, PathBuf};
use std::{fs, io};

use parking_lot::Mutex;

use super::is_full;

/// About five times the files that a checkpoint and a new segment of the WAL make.
const SPARES: usize = 32;
/// About as many as those make.
const FREE_MIN: u64 = 6;

/// The spare inodes that the parts of one data folder share.
#[derive(Debug)]
pub struct SpareInodes {
    folder: PathBuf,
    /// `None` once the file system has turned out to give none.
    files: Mutex<Option<Vec<fs::File>>>,
}

impl SpareInodes {
    /// It takes none until it is first asked [whether it lacks any](super::Disk::lacks_inodes).
    pub fn new(folder: &Path) -> Self {
        Self { folder: folder.to_owned(), files: Mutex::new(Some(Vec::new())) }
    }

    /// Takes the missing spares. Returns false if the file system is too full for that, or the next files would need them.
    pub(super) fn refill(&self) -> bool {
        let mut guard = self.files.lock();
        while let Some(files) = guard.as_mut().filter(|files| files.len() < SPARES) {
            match create_unnamed(&self.folder) {
                Ok(file) => files.push(file),
                Err(error) if error.kind() == io::ErrorKind::Unsupported => *guard = None,
                Err(error) => return !is_full(&error),
            }
        }
        // A file system that makes inodes as it needs them counts none.
        !rustix::fs::statvfs(&self.folder).is_ok_and(|it| it.f_files > 0 && it.f_favail < FREE_MIN)
    }

    /// Makes a file, in place of a spare if need be.
    pub(super) fn create(&self, create: impl Fn() -> io::Result<fs::File>) -> io::Result<fs::File> {
        create().or_else(|error| {
            // The lock is kept, so that no refill takes the inode back.
            let mut files = self.files.lock();
            let has_freed_one = is_full(&error) && files.as_mut().and_then(Vec::pop).is_some();
            if has_freed_one { create() } else { Err(error) }
        })
    }
}

#[cfg(target_os = "linux")]
fn create_unnamed(folder: &Path) -> io::Result<fs::File> {
    use rustix::fs::{Mode, OFlags, open};
    Ok(open(folder, OFlags::TMPFILE | OFlags::WRONLY | OFlags::CLOEXEC, Mode::empty())?.into())
}

#[cfg(not(target_os = "linux"))]
fn create_unnamed(_: &Path) -> io::Result<fs::File> {
    Err(io::ErrorKind::Unsupported.into())
}
