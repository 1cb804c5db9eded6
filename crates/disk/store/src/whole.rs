//! A note that the store has once held the whole retained log: an empty file, named for the ID of the disk at that time.
//!
//! It lies in the store's folder, so that it goes when the store does. It may be lost, so nothing syncs it.

use std::io;

use quorumline_disk::Disk;

use super::Store;

const PREFIX: &str = "whole-";

impl Store {
    /// The disk ID that [`Self::note_whole`] was last given.
    pub fn whole_under(&self) -> io::Result<Option<u64>> {
        let names = self.0.folder.disk.list()?;
        Ok(names.iter().find_map(|name| u64::from_str_radix(name.strip_prefix(PREFIX)?, 16).ok()))
    }

    /// Removes the note for good.
    pub fn forget_whole(&self) -> io::Result<()> {
        forget(&*self.0.folder.disk)
    }

    /// Replaces the note. A failure leaves the store sound.
    pub fn note_whole(&self, disk_id: u64) -> io::Result<()> {
        let disk = &*self.0.folder.disk;
        remove_note(disk)?;
        disk.create(&format!("{PREFIX}{disk_id:016x}")).map(drop)
    }
}

pub(super) fn forget(disk: &dyn Disk) -> io::Result<()> {
    if remove_note(disk)? { disk.sync() } else { Ok(()) }
}

/// Returns whether there was one.
fn remove_note(disk: &dyn Disk) -> io::Result<bool> {
    let notes: Vec<_> = disk.list()?.into_iter().filter(|name| name.starts_with(PREFIX)).collect();
    notes.iter().try_for_each(|name| disk.remove(name))?;
    Ok(!notes.is_empty())
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use quorumline_disk::SimDisk;

    use super::*;
    use crate::Limits;

    #[test]
    fn the_note_outlasts_a_restart_and_not_the_store() {
        let (disk, limits) = (Arc::new(SimDisk::new()), Limits::new(1 << 20));
        let create = || Store::create(disk.clone(), limits, 0, Default::default()).unwrap();
        let store = create();
        [7, u64::MAX].into_iter().for_each(|disk_id| store.note_whole(disk_id).unwrap());
        assert_eq!(Store::open(disk.clone(), limits).unwrap().whole_under().unwrap(), Some(u64::MAX));
        assert_eq!(create().whole_under().unwrap(), None);
    }
}
