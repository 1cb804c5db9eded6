//! Numbered files of blocks: making them, reading them back checked, and clearing them away.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};

use bytes::{Bytes, BytesMut};
use parking_lot::Mutex;
use quorumline_budget::{Budget, Purpose, Spender};
use quorumline_disk::{Disk, File, Syncing};

use super::block::{Block, HEADER_BYTES};
use crate::cached;
use crate::error::{Error, Result};
use crate::limits::{BUFFER_BYTES, UNSYNCED_BYTES_MAX};
use crate::waits::{self, Wait};

/// The names of the files, as in `log-000000000042`. No two files share a number.
pub(crate) mod kind {
    pub const LOG: &str = "log";
    pub const COMPACTED: &str = "thinned";
    pub const INDEX: &str = "index";
    pub const ROWS: &str = "rows";

    pub fn of(name: &str) -> Option<&str> {
        let (kind, _) = name.split_once('-')?;
        [LOG, COMPACTED, INDEX, ROWS].contains(&kind).then_some(kind)
    }
}

/// The number in the name of one of our files. Another program's `log-1` has none.
fn number_in(name: &str) -> Option<u64> {
    let digits = &name[kind::of(name)?.len() + 1..];
    digits.parse().ok().filter(|number| format!("{number:012}") == digits)
}

/// Whether a store could have given this name to a file that its manifest lists.
pub fn is_numbered_file(name: &str) -> bool {
    number_in(name).is_some()
}

#[derive(Clone)]
pub(crate) struct Folder {
    pub disk: Arc<dyn Disk>,
    pub budget: Budget,
    /// Who pays for what is written through this handle.
    spender: Spender,
    overlaps_syncs: bool,
    next_number: Arc<AtomicU64>,
}

impl Folder {
    pub fn new(disk: Arc<dyn Disk>) -> Result<Self> {
        let highest = disk.list()?.iter().filter_map(|name| number_in(name)).max().unwrap_or(0);
        let next_number = Arc::new(AtomicU64::new(highest + 1));
        Ok(Self {
            budget: Budget::of(&disk),
            disk,
            spender: Spender::Checkpoint,
            overlaps_syncs: false,
            next_number,
        })
    }

    /// A handle to the same folder, whose writes are paid for by someone other than the checkpoint.
    pub fn paid_by(&self, spender: Spender) -> Self {
        Self { spender, ..self.clone() }
    }

    /// A handle whose writers do not wait for their last sync. [`Files::publish`](crate::files::Files::publish) waits for them all.
    pub fn overlapping(&self) -> Self {
        Self { overlaps_syncs: true, ..self.clone() }
    }

    /// Starts a new file. It is removed when dropped, unless a manifest has named it by then.
    pub fn create(&self, kind: &str) -> Result<Writer> {
        self.create_over(kind, None)
    }

    /// The same, in place of a file that no manifest lists, unless another program has linked or replaced that.
    pub fn create_over(&self, kind: &str, used: Option<BlockFile>) -> Result<Writer> {
        let number = self.next_number.fetch_add(1, Relaxed);
        let name = format!("{kind}-{number:012}");
        let used = used.filter(|it| !self.disk.has_lost(&it.name, &*it.file) && !it.file.has_other_names());
        let file = match &used {
            Some(used) => {
                self.disk.rename(&used.name, &name).map(|()| used.adopt()).map(|()| used.file.clone())
            }
            None => self.disk.create(&name),
        };
        let file = self.wrap(name, number, self.unless_full(0, file)?, true);
        file.keeps_old_bytes.store(used.is_some(), Relaxed);
        Ok(Writer {
            unsynced_bytes_max: UNSYNCED_BYTES_MAX,
            spender: self.spender,
            overlaps_sync: self.overlaps_syncs,
            ..Writer::resume(file, 0)
        })
    }

    /// Takes the result of creating a file, or of writing so many bytes.
    pub fn unless_full<T>(&self, bytes: usize, result: std::io::Result<T>) -> Result<T> {
        self.budget.unless_full(&self.disk, bytes, result)?.ok_or(Error::OutOfSpace)
    }

    /// Opens a file that the manifest says holds at least this much.
    pub fn open(&self, name: &str, bytes: u64) -> Result<Arc<BlockFile>> {
        let number = number_in(name).ok_or_else(|| Error::damaged(name, "its name is not one of ours"))?;
        let file = self.disk.open(name).map_err(|error| Error::of_reading(name, error))?;
        if file.size()? < bytes {
            return Err(Error::damaged(name, "it has been cut short"));
        }
        Ok(self.wrap(name.to_owned(), number, file, false))
    }

    /// Gives a copy of this much of an open file the name that the file has lost. The copy can stand for the file only if that
    /// `is_complete`.
    pub fn put_back(&self, file: &BlockFile, bytes: u64, is_complete: bool) -> Result<()> {
        if bytes > self.budget.balance().free_space.spare(Purpose::Apply) {
            return Err(Error::OutOfSpace);
        }
        let mut copy = self.paid_by(Spender::Transfer(Purpose::CatchUp)).create(kind::ROWS)?;
        file.blocks(0..bytes).try_for_each(|block| copy.push(&block?).map(drop))?;
        let copy = copy.finish()?;
        self.disk.rename(&copy.name, &file.name)?;
        *file.copy.lock() = is_complete.then(|| Arc::clone(&copy.file));
        Ok(self.disk.sync()?)
    }

    /// Whether any file has entries or keys. A store gets those only after its first manifest.
    pub fn has_entries(&self) -> Result<bool> {
        Ok(self.disk.list()?.iter().any(|name| is_numbered_file(name) && kind::of(name) != Some(kind::ROWS)))
    }

    /// Removes what a crash, or an earlier store, left behind.
    pub fn remove_all_but(&self, wanted: impl Fn(u64) -> bool) -> Result<()> {
        for name in self.disk.list()? {
            if number_in(&name).is_some_and(|number| !wanted(number)) {
                self.disk.remove(&name)?;
            }
        }
        Ok(())
    }

    fn wrap(&self, name: String, number: u64, file: Arc<dyn File>, draft: bool) -> Arc<BlockFile> {
        let (disk, budget) = (Arc::clone(&self.disk), self.budget.clone());
        Arc::new(BlockFile {
            name,
            number,
            file,
            copy: Mutex::default(),
            disk,
            budget,
            draft: draft.into(),
            keeps_old_bytes: false.into(),
            syncing: Mutex::default(),
            fingerprint: Mutex::default(),
        })
    }
}

pub(crate) struct BlockFile {
    pub name: String,
    pub number: u64,
    file: Arc<dyn File>,
    /// What has been [put back](Folder::put_back) under its name. It stays open so that no other file gets its inode.
    copy: Mutex<Option<Arc<dyn File>>>,
    disk: Arc<dyn Disk>,
    budget: Budget,
    draft: AtomicBool,
    /// It has been [used before](Folder::create_over), and is being written over. All beyond the writer is then synced.
    keeps_old_bytes: AtomicBool,
    /// Its last writer's last sync, until someone has waited for it.
    syncing: Mutex<Syncing>,
    /// A length, and the [fingerprint](super::fingerprint) of that much of the file.
    pub(super) fingerprint: Mutex<Option<(u64, u32)>>,
}

impl BlockFile {
    pub fn is_draft(&self) -> bool {
        self.draft.load(Relaxed)
    }

    /// The store must fail if this does, since only one caller gets the error.
    pub fn wait_for_sync(&self) -> Result<()> {
        let syncing = &mut *self.syncing.lock();
        Ok(std::mem::take(syncing).wait()?)
    }

    /// Stops treating the file as a draft.
    pub fn adopt(&self) {
        self.draft.store(false, Relaxed);
    }

    /// Has the file deleted once it is dropped.
    pub fn disown(&self) {
        self.draft.store(true, Relaxed);
    }

    /// Deletes a draft without waiting for it to be dropped. Whoever holds it can go on reading.
    pub fn remove_if_draft(&self) {
        if self.draft.swap(false, Relaxed) {
            // If this fails, the next open removes it.
            let _ = self.disk.remove(&self.name);
        }
    }

    /// Has the next writer cut off what is left from an earlier use of the file.
    pub fn give_up_old_bytes(&self) {
        self.keeps_old_bytes.store(false, Relaxed);
    }

    /// Whether another program has deleted it, or put another file under its name. Only a real disk can tell.
    pub fn is_lost(&self) -> bool {
        self.disk.has_lost(&self.name, self.copy.lock().as_deref().unwrap_or(&*self.file))
    }

    pub fn damaged(&self, detail: &'static str) -> Error {
        Error::damaged(&self.name, detail)
    }

    /// The one block that fills this range.
    pub fn block(&self, range: Range<u64>) -> Result<Block> {
        Block::split_from(&mut self.read(range)?).ok_or_else(|| self.damaged("a checksum is wrong"))
    }

    /// The blocks that fill this range. Nothing follows an error.
    pub fn blocks(&self, mut range: Range<u64>) -> impl Iterator<Item = Result<Block>> {
        let mut buffer = Bytes::new();
        std::iter::from_fn(move || {
            let block = (!range.is_empty()).then(|| self.next_block(&range, &mut buffer))?;
            range.start = block.as_ref().map_or(range.end, |block| range.start + block.bytes().len() as u64);
            Some(block)
        })
    }

    /// Shows `visit` the same blocks, each only while it is in one small buffer. That stays in the processor's cache.
    pub fn visit_blocks(
        &self,
        mut range: Range<u64>,
        mut visit: impl FnMut(&[u8]) -> Result<()>,
    ) -> Result<()> {
        let (mut buffer, mut first_bytes) = (Vec::new(), 0);
        while !range.is_empty() {
            let count = (range.end - range.start).min(first_bytes.max(BUFFER_BYTES) as u64) as usize;
            buffer.resize(buffer.len().max(count), 0);
            self.read_into(range.start, &mut buffer[..count])?;
            let mut rest = &buffer[..count];
            while let Some(block) = Block::checked_length(rest).and_then(|length| rest.split_off(..length)) {
                visit(block)?;
            }
            // The next read begins with the block that was cut short or is damaged, and reaches its end.
            let claimed = Block::claimed_length(rest).unwrap_or(0);
            if rest.len() == count && claimed <= first_bytes {
                return Err(self.damaged("a checksum is wrong"));
            }
            (range.start, first_bytes) = (range.start + (count - rest.len()) as u64, claimed);
        }
        Ok(())
    }

    /// `buffer` holds what has already been read of the start of `range`.
    fn next_block(&self, range: &Range<u64>, buffer: &mut Bytes) -> Result<Block> {
        // The first read may be needed to learn the length, and the second to reach it.
        for _ in 0..2 {
            let length = Block::claimed_length(buffer).unwrap_or(HEADER_BYTES);
            if buffer.len() < length {
                let end = range.end.min(range.start + length.max(BUFFER_BYTES) as u64);
                *buffer = self.read(range.start..end)?;
            }
        }
        Block::split_from(buffer).ok_or_else(|| self.damaged("a checksum is wrong"))
    }

    /// Reads raw bytes, without verifying any checksum.
    pub(super) fn read(&self, range: Range<u64>) -> Result<Bytes> {
        let mut bytes = BytesMut::zeroed(range.end.saturating_sub(range.start) as usize);
        self.read_into(range.start, &mut bytes).map(|()| bytes.freeze())
    }

    fn read_into(&self, offset: u64, buffer: &mut [u8]) -> Result<()> {
        let read = if cached::is_cached_only() { File::read_cached_at } else { File::read_at };
        waits::watch(Wait::File, || read(&*self.file, offset, buffer))
            .map_err(|error| Error::of_reading(&self.name, error))
    }
}

impl Drop for BlockFile {
    fn drop(&mut self) {
        self.remove_if_draft();
    }
}

/// Appends blocks to a file, and pays for each write first.
pub(crate) struct Writer {
    file: Arc<BlockFile>,
    buffer: Vec<u8>,
    written: u64,
    synced: u64,
    unsynced_bytes_max: u64,
    overlaps_sync: bool,
    spender: Spender,
}

impl Writer {
    /// For a checkpoint: writes after the file's first `length` bytes, which a manifest counts and so are synced. Its last sync
    /// [overlaps](Folder::overlapping).
    pub fn resume(file: Arc<BlockFile>, length: u64) -> Self {
        // A checkpoint that failed may have written other bytes up to the same length.
        *file.fingerprint.lock() = None;
        let (unsynced_bytes_max, spender) = (u64::MAX, Spender::Checkpoint);
        let (buffer, overlaps_sync) = (Vec::new(), true);
        Self { file, buffer, written: length, synced: length, unsynced_bytes_max, overlaps_sync, spender }
    }

    /// Syncs only at the end: for a checkpoint, which must keep up even when syncs are slow.
    pub fn hurried(self) -> Self {
        Self { unsynced_bytes_max: u64::MAX, ..self }
    }

    pub fn length(&self) -> u64 {
        self.written + self.buffer.len() as u64
    }

    /// Returns where the block lies.
    pub fn push(&mut self, block: &Block) -> Result<Range<u64>> {
        self.push_blocks(block.bytes())
    }

    /// The same for the bytes of any number of whole blocks. A long stretch goes to the file without a copy.
    pub fn push_blocks(&mut self, blocks: &[u8]) -> Result<Range<u64>> {
        let start = self.length();
        if blocks.len() >= BUFFER_BYTES / 4 * 3 {
            self.flush(self.unsynced_bytes_max)?;
            self.write(blocks)?;
        } else {
            self.buffer.extend_from_slice(blocks);
            if self.buffer.len() >= BUFFER_BYTES {
                self.flush(self.unsynced_bytes_max)?;
            }
        }
        Ok(start..self.length())
    }

    /// Call it after the file's last block.
    pub fn cut_off_old_bytes(&mut self) -> Result<()> {
        let BlockFile { file, disk, budget, keeps_old_bytes, .. } = &*self.file;
        if keeps_old_bytes.load(Relaxed) && file.size()? > self.length() {
            budget.unless_full(disk, 0, file.resize(self.length()))?.ok_or(Error::OutOfSpace)?;
        }
        Ok(())
    }

    /// Syncs the contents. The file's name becomes so when a manifest first lists it.
    pub fn finish(mut self) -> Result<Arc<BlockFile>> {
        self.flush(if self.overlaps_sync { u64::MAX } else { 0 })?;
        if self.written > self.synced {
            *self.file.syncing.lock() = self.file.file.begin_sync()?;
        }
        Ok(self.file)
    }

    fn write(&mut self, bytes: &[u8]) -> Result<()> {
        let BlockFile { file, disk, budget, .. } = &*self.file;
        self.file.wait_for_sync()?;
        // Cut off whatever an unfinished checkpoint left. If its sync failed, a write over those bytes would be
        // lost.
        if self.written == self.synced
            && !self.file.keeps_old_bytes.load(Relaxed)
            && file.size()? > self.synced
        {
            budget.unless_full(disk, 0, file.resize(self.synced))?.ok_or(Error::OutOfSpace)?;
        }
        let _payment = budget.pay(self.spender, bytes.len() as u64).ok_or(Error::OutOfSpace)?;
        budget
            .unless_full(disk, bytes.len(), file.write_at(self.written, bytes))?
            .ok_or(Error::OutOfSpace)?;
        self.written += bytes.len() as u64;
        Ok(())
    }

    fn flush(&mut self, unsynced_bytes_max: u64) -> Result<()> {
        if !self.buffer.is_empty() {
            let buffer = std::mem::take(&mut self.buffer);
            let written = self.write(&buffer);
            self.buffer = buffer;
            written?;
            self.buffer.clear();
        }
        if self.written - self.synced > unsynced_bytes_max {
            self.file.file.sync()?;
            self.synced = self.written;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use quorumline_disk::SimDisk;

    use super::*;

    #[test]
    fn a_visit_sees_each_block_up_to_any_damage_wherever_the_buffer_ends() {
        let folder = Folder::new(Arc::new(SimDisk::new())).unwrap();
        for left in 0..2 * HEADER_BYTES {
            let lengths = [BUFFER_BYTES - HEADER_BYTES - left, 2 * BUFFER_BYTES, 0, 100, BUFFER_BYTES, 1];
            let blocks = lengths.map(|length| Block::new(&[&vec![length as u8; length]]));
            let mut writer = folder.create(kind::LOG).unwrap();
            let places = blocks.each_ref().map(|block| writer.push(block).unwrap());
            let (length, file) = (writer.length(), writer.finish().unwrap());
            let visit = |end| {
                let mut count = 0;
                let result = file.visit_blocks(0..end, |block| {
                    assert!(block == blocks[count].bytes());
                    count += 1;
                    Ok(())
                });
                (count, result.is_ok())
            };
            assert_eq!(visit(length), (blocks.len(), true));
            for (index, place) in places.iter().enumerate() {
                assert_eq!([place.start + 1, place.end - 1].map(visit), [(index, false); 2]);
                for at in (place.start..place.start + HEADER_BYTES as u64).chain([place.end - 1]) {
                    let byte = file.read(at..at + 1).unwrap()[0];
                    file.file.write_at(at, &[byte ^ 4]).unwrap();
                    assert_eq!(visit(length), (index, false));
                    file.file.write_at(at, &[byte]).unwrap();
                }
            }
        }
    }
}
