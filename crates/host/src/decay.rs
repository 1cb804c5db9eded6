//! Tells a file that has decayed from storage that is away.
//!
//! Both fail a read with the same error. Storage that replicas share can be away at all of them at once, and then none may
//! give up its files, since nobody could send them again.

use std::time::Instant;
use std::{io, thread};

use quorumline_disk::{self as disk, Disk};

use crate::limits::{UNREADABLE_INTERVAL, UNREADABLE_PATIENCE};

const PROBE: &str = "probe";

/// Whether a file stays unreadable for some time, on a volume that works otherwise. Fails if the volume does not.
pub fn is_lasting(volume: &dyn Disk, is_unreadable: impl Fn() -> bool) -> io::Result<bool> {
    tracing::warn!(patience = ?UNREADABLE_PATIENCE, "a file cannot be read: waiting to see whether that passes");
    let began = Instant::now();
    while is_unreadable() {
        if began.elapsed() >= UNREADABLE_PATIENCE {
            // The volume may have come back only just now.
            return probe(volume).map(|()| is_unreadable());
        }
        thread::sleep(UNREADABLE_INTERVAL);
    }
    tracing::info!("the file can be read again, so it is kept");
    Ok(false)
}

/// Reads a small file that has a checksum. One that has decayed reads as empty, which its decoder takes for damage.
pub fn read(disk: &dyn Disk, name: &str) -> io::Result<Vec<u8>> {
    if stays_unreadable(disk, name)? { Ok(Vec::new()) } else { disk.open(name)?.read_all() }
}

/// Puts an empty file in place of such a file, for a reader that cannot wait.
pub fn empty_if_decayed(disk: &dyn Disk, name: &str) -> io::Result<()> {
    if stays_unreadable(disk, name)? {
        tracing::warn!(name, "the file stays unreadable, so it counts as damaged");
        // The old file's inode may be what has decayed.
        disk.create(PROBE)?.sync()?;
        disk.rename(PROBE, name)?;
        disk.sync()?;
    }
    Ok(())
}

fn stays_unreadable(disk: &dyn Disk, name: &str) -> io::Result<bool> {
    let is_unreadable = || disk::has_decayed(disk, name);
    Ok(is_unreadable() && is_lasting(disk, is_unreadable)?)
}

/// A read alone could be answered from the page cache.
fn probe(volume: &dyn Disk) -> io::Result<()> {
    let outcome = volume.create(PROBE).and_then(|file| {
        file.write_at(0, &[0])?;
        file.sync()?;
        file.read_at(0, &mut [0])
    });
    _ = volume.remove(PROBE);
    outcome.or_else(|error| if disk::is_full(&error) { Ok(()) } else { Err(error) })
}
