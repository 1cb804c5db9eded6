//! One file's bytes, with what it takes to undo the changes that no sync has covered.
//!
//! The backing file always holds what a reader should see. A power loss walks the unsynced changes
//! backwards, so a byte that was synced and not written since can never change.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, VecDeque};
use std::fs::File;
use std::io;
use std::ops::{Deref, Range};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use rand::{Rng, RngExt};

/// What a device writes whole or not at all.
const SECTOR_BYTES: u64 = 512;
const PAGE_BYTES: u64 = 4096;
/// Past this much undo data the oldest changes become durable, as if the kernel had written them back.
const UNDO_BYTES_MAX: usize = 256 << 20;

pub struct Content {
    backing: Backing,
    size: u64,
    unsynced: VecDeque<Change>,
    undo_bytes: usize,
    snapshots: Vec<Weak<Mutex<Saved>>>,
    /// A fault changed the bytes behind the kernel's back.
    cache_is_stale: bool,
}

struct Change {
    size_before: u64,
    /// The bytes written, or cut off.
    range: Range<u64>,
    /// What the range held, as far as the file then reached.
    before: Vec<u8>,
    is_write: bool,
}

/// A file as it was: its size, and the pages that have changed since.
pub struct Frozen(Arc<Mutex<Saved>>);

#[derive(Default)]
struct Saved {
    size: u64,
    pages: BTreeMap<u64, Vec<u8>>,
}

impl Change {
    fn cost(&self) -> usize {
        size_of::<Change>() + self.before.len()
    }
}

impl Content {
    pub fn create(folder: &Path) -> io::Result<Content> {
        Ok(Content {
            backing: Backing(Some(tempfile::tempfile_in(folder)?)),
            size: 0,
            unsynced: VecDeque::new(),
            undo_bytes: 0,
            snapshots: Vec::new(),
            cache_is_stale: false,
        })
    }

    pub fn size(&self) -> u64 {
        self.size
    }

    pub fn take_cache_is_stale(&mut self) -> bool {
        std::mem::take(&mut self.cache_is_stale)
    }

    /// As much of the range as exists.
    pub fn read(&self, range: Range<u64>) -> io::Result<Vec<u8>> {
        let mut bytes = vec![0; range.end.min(self.size).saturating_sub(range.start) as usize];
        self.backing.read_exact_at(&mut bytes, range.start)?;
        Ok(bytes)
    }

    pub fn write(&mut self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.remember(offset..offset + bytes.len() as u64, true)?;
        self.put(offset, bytes)
    }

    pub fn resize(&mut self, size: u64) -> io::Result<()> {
        self.remember(size.min(self.size)..self.size, false)?;
        self.set_size(size)
    }

    pub fn sync(&mut self) {
        self.unsynced.clear();
        self.undo_bytes = 0;
    }

    /// Half of the time nothing unsynced survives. Otherwise the device got some way through the changes
    /// in order and tore the next, or, as a drive's cache may, got a different way in every sector.
    pub fn lose_power(&mut self, rng: &mut impl Rng) -> io::Result<()> {
        let changes: Vec<Change> = self.unsynced.drain(..).collect();
        self.undo_bytes = 0;
        if changes.is_empty() {
            return Ok(());
        }
        self.cache_is_stale = true;
        let reached = rng.random_range(0..changes.len());
        let Change { range, size_before, is_write, .. } = &changes[reached];
        // A file system orders a truncation against the writes around it.
        let shrank = changes.iter().any(|change| !change.is_write && !change.range.is_empty());
        match rng.random_range(0..4) {
            0 if !shrank => {
                let mut fates = BTreeMap::new();
                let size = self.size;
                self.undo(&changes, size, |index, sector| {
                    index < *fates.entry(sector).or_insert_with(|| rng.random_range(0..=changes.len()))
                })
            }
            1 if *is_write && !range.is_empty() => {
                let torn = rng.random_range(range.clone()) / SECTOR_BYTES;
                let size = *size_before.max(&(torn * SECTOR_BYTES));
                self.undo(&changes, size, |index, sector| (index, sector) < (reached, torn))
            }
            _ => self.undo(&changes, changes[0].size_before, |_, _| false),
        }
    }

    fn undo(
        &mut self,
        changes: &[Change],
        size: u64,
        mut survives: impl FnMut(usize, u64) -> bool,
    ) -> io::Result<()> {
        self.set_size(size)?;
        for (index, change) in changes.iter().enumerate().rev() {
            let start = change.range.start;
            let mut bytes = self.read(change.range.clone())?;
            let mut at = 0;
            while at < bytes.len() {
                let sector = (start + at as u64) / SECTOR_BYTES;
                let end = bytes.len().min(((sector + 1) * SECTOR_BYTES - start) as usize);
                if !survives(index, sector) {
                    (at..end).for_each(|at| bytes[at] = change.before.get(at).copied().unwrap_or(0));
                }
                at = end;
            }
            self.put(start, &bytes)?;
        }
        Ok(())
    }

    /// Leaves alone what is unsynced, and blank sectors, which are room set aside and not data.
    pub fn flip_if_synced(&mut self, offset: u64, bit: u8) -> io::Result<bool> {
        let start = offset / SECTOR_BYTES * SECTOR_BYTES;
        let sector = self.read(start..start + SECTOR_BYTES)?;
        let unsynced = |change: &Change| change.range.contains(&offset) || offset >= change.size_before;
        if sector.iter().all(|&byte| byte == 0) || self.unsynced.iter().any(unsynced) {
            return Ok(false);
        }
        self.cache_is_stale = true;
        self.put(offset, &[sector[(offset - start) as usize] ^ (1 << bit)])?;
        Ok(true)
    }

    pub fn freeze(&mut self) -> Frozen {
        let saved = Arc::new(Mutex::new(Saved { size: self.size, pages: BTreeMap::new() }));
        self.snapshots.retain(|snapshot| snapshot.strong_count() > 0);
        self.snapshots.push(Arc::downgrade(&saved));
        Frozen(saved)
    }

    pub fn restore(&mut self, frozen: Frozen) -> io::Result<()> {
        let saved = std::mem::take(&mut *frozen.0.lock());
        self.cache_is_stale = true;
        saved.pages.iter().try_for_each(|(page, bytes)| self.put(page * PAGE_BYTES, bytes))?;
        self.set_size(saved.size)
    }

    fn remember(&mut self, range: Range<u64>, is_write: bool) -> io::Result<()> {
        let change = Change { size_before: self.size, before: self.read(range.clone())?, range, is_write };
        self.undo_bytes += change.cost();
        self.unsynced.push_back(change);
        while self.undo_bytes > UNDO_BYTES_MAX
            && let Some(oldest) = self.unsynced.pop_front()
        {
            self.undo_bytes -= oldest.cost();
        }
        Ok(())
    }

    fn put(&mut self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        if bytes.is_empty() {
            return Ok(());
        }
        let end = offset + bytes.len() as u64;
        self.save_for_snapshots(offset..end)?;
        self.backing.write_all_at(bytes, offset)?;
        self.size = self.size.max(end);
        Ok(())
    }

    fn set_size(&mut self, size: u64) -> io::Result<()> {
        if size < self.size {
            self.save_for_snapshots(size..self.size)?;
        }
        self.backing.set_len(size)?;
        self.size = size;
        Ok(())
    }

    fn save_for_snapshots(&self, range: Range<u64>) -> io::Result<()> {
        for snapshot in self.snapshots.iter().filter_map(Weak::upgrade) {
            let mut saved = snapshot.lock();
            for page in range.start / PAGE_BYTES..range.end.min(saved.size).div_ceil(PAGE_BYTES) {
                if let Entry::Vacant(slot) = saved.pages.entry(page) {
                    slot.insert(self.read(page * PAGE_BYTES..(page + 1) * PAGE_BYTES)?);
                }
            }
        }
        Ok(())
    }
}

/// A nameless file of the host, so that nothing is left of it however the lab ends.
struct Backing(Option<File>);

impl Deref for Backing {
    type Target = File;

    fn deref(&self) -> &File {
        self.0.as_ref().expect("it is taken only when dropped")
    }
}

impl Drop for Backing {
    fn drop(&mut self) {
        // Closing it frees its pages, which can take milliseconds that no request should wait for.
        let file = self.0.take();
        std::thread::spawn(move || drop(file));
    }
}
