//! One flat folder of files. All of this crate's I/O goes through it.
//!
//! The contract is the weakest that real file systems give, and [`SimDisk`] holds callers to it:
//!
//! - A write or a change of length survives a power loss only after [`File::sync`]. Until then any of
//!   its sectors may be kept or lost, in any order.
//! - A creation, rename or removal survives only after [`Disk::sync`], which syncs no file's contents.
//! - After a failed sync, what it covered may read back well and still never reach the disk. Where it made the file longer,
//!   the same holds for anything that is written over it later, even if that sync succeeds. A process cannot know whether
//!   its predecessor's last sync failed. So before it appends to an old file, it must truncate that to a length known to be synced.
//! - A change that fails because the disk [`is_full`] harms nothing that was written before, and may be tried again.
//!   A sync never fails with such an error.

mod contents;
mod facts;
mod real;
mod simulated;
mod spares;
mod syncing;

use std::fmt::Debug;
use std::io;
use std::sync::Arc;

use nix::errno::Errno;
pub use real::{RealDisk, failed_sync, make_durable};
pub use simulated::{Fault, SimDisk};
pub use spares::SpareInodes;
pub use syncing::Syncing;

/// Whether the file system refused a change for lack of blocks or inodes, or for a quota.
pub fn is_full(error: &io::Error) -> bool {
    matches!(error.kind(), io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded)
}

/// Whether a read has met a bad sector, or a file system's own checksum that is wrong. ext4 and XFS say `EBADMSG` or
/// `EUCLEAN` if that is in the file's metadata.
pub fn is_decay(error: &io::Error) -> bool {
    let code = error.raw_os_error().map(Errno::from_raw);
    #[cfg(target_os = "linux")]
    if code == Some(Errno::EUCLEAN) {
        return true;
    }
    matches!(code, Some(Errno::EIO | Errno::EBADMSG))
}

/// Reads all of a file, and says whether that meets [decay](is_decay).
pub fn has_decayed(disk: &dyn Disk, name: &str) -> bool {
    const PIECE_BYTES: usize = 1 << 20;
    let read = || {
        let (file, mut buffer) = (disk.open(name)?, vec![0; PIECE_BYTES]);
        let size = file.size()?;
        (0..size).step_by(PIECE_BYTES).try_for_each(|offset| {
            file.read_at(offset, &mut buffer[..(size - offset).min(PIECE_BYTES as u64) as usize])
        })
    };
    read().is_err_and(|error| is_decay(&error))
}

/// A folder of files. Names have no slashes.
pub trait Disk: Debug + Send + Sync {
    /// Makes an empty file, or empties the one that has this name.
    fn create(&self, name: &str) -> io::Result<Arc<dyn File>>;
    /// Opens a file to read and write; fails with [`io::ErrorKind::NotFound`] if there is none.
    fn open(&self, name: &str) -> io::Result<Arc<dyn File>>;
    /// Atomically gives a file another name, replacing any file that had it.
    fn rename(&self, from: &str, to: &str) -> io::Result<()>;
    /// Removes a name. Whoever has the file open can go on reading it.
    fn remove(&self, name: &str) -> io::Result<()>;
    /// Every file's name, sorted.
    fn list(&self) -> io::Result<Vec<String>>;
    /// Makes every creation, rename and removal so far durable.
    fn sync(&self) -> io::Result<()>;
    /// The same, but the caller may go on before it has ended.
    fn begin_sync(&self) -> io::Result<Syncing> {
        self.sync().map(|()| Syncing::default())
    }
    /// Whether it is down to its [`SpareInodes`].
    fn lacks_inodes(&self) -> bool {
        false
    }
    /// Whether another program has removed the name of this open file, or given it to another file.
    fn has_lost(&self, _name: &str, _file: &dyn File) -> bool {
        false
    }
}

/// An open file. It has no cursor, so threads can share it.
pub trait File: Debug + Send + Sync {
    /// The length in bytes.
    fn size(&self) -> io::Result<u64>;
    /// Fills `buffer`, or fails with [`io::ErrorKind::UnexpectedEof`].
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()>;
    /// Like [`Self::read_at`], but fails at once with [`io::ErrorKind::WouldBlock`] unless the bytes are in the page
    /// cache.
    fn read_cached_at(&self, _offset: u64, _buffer: &mut [u8]) -> io::Result<()> {
        Err(io::ErrorKind::WouldBlock.into())
    }
    /// Writes all of `bytes`, growing the file if need be. A failure may leave some of them written.
    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()>;
    /// Cuts the file short, or extends it with zeros.
    fn resize(&self, size: u64) -> io::Result<()>;
    /// Makes the contents and the length durable.
    fn sync(&self) -> io::Result<()>;
    /// The same, but the caller may go on before it has ended.
    fn begin_sync(&self) -> io::Result<Syncing> {
        self.sync().map(|()| Syncing::default())
    }
    /// Asks the operating system to drop the file's clean pages from its cache, and with them all that a failed sync has left
    /// there. It is only advice: a page that another process has mapped stays.
    fn drop_cache(&self) {}
    /// Its device and inode, which no other file has while it is open.
    fn identity(&self) -> Option<(u64, u64)> {
        None
    }
    /// Whether it may have more than one hard link.
    fn has_other_names(&self) -> bool {
        false
    }

    /// The whole file.
    fn read_all(&self) -> io::Result<Vec<u8>> {
        let mut bytes = vec![0; self.size()? as usize];
        self.read_at(0, &mut bytes)?;
        Ok(bytes)
    }
}
