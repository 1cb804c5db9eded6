//! Ties a store to the WAL that it has run with, since `store/` and `wal/` can be copied or put back separately.
//!
//! The store has a *tag*: an empty file whose name holds a random number. The note beside the WAL names that number. Each
//! start that is not proven draws a new one, so a store that has run anywhere else has a tag that our note does not know.

use std::io;

use quorumline_disk::{self as disk, Disk};

pub const PREFIX: &str = "wal-";

/// The store's tags. A new store has none, and nor has one from an earlier release. A store that was unpacked over
/// another has two.
pub fn read(store: &dyn Disk) -> io::Result<Vec<u64>> {
    let number = |name: &String| u64::from_str_radix(name.strip_prefix(PREFIX)?, 16).ok();
    Ok(store.list()?.iter().filter_map(number).collect())
}

/// Leaves the store with one tag at most, durably, and returns that.
pub fn settle(store: &dyn Disk) -> io::Result<Option<u64>> {
    let tags = read(store)?;
    tags.iter().skip(1).try_for_each(|tag| store.remove(&name(*tag)))?;
    store.sync().map(|()| tags.first().copied())
}

/// Replaces the store's tag. On a full disk the `old` tag stays, which the note also accepts.
pub fn replace(store: &dyn Disk, old: Option<u64>, new: u64) -> io::Result<()> {
    let replaced = match old {
        Some(old) if old == new => return Ok(()),
        Some(old) => store.rename(&name(old), &name(new)),
        None => store.create(&name(new)).map(drop),
    };
    match replaced {
        Err(error) if disk::is_full(&error) => Ok(()),
        replaced => replaced.and_then(|()| store.sync()),
    }
}

fn name(tag: u64) -> String {
    format!("{PREFIX}{tag:016x}")
}
