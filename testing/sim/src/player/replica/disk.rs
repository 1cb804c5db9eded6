//! A disk in memory that does not keep zeros.
//!
//! Seven logs of a minute at peak load are 2.5 GB, and nearly all of that is the zeros that the player's values
//! are filled with. So a file is a list of pages, and a page keeps only those of its words that are not zero.
//!
//! A power loss takes every unsynced write. Torn writes and failing disks are left to the seeded simulator.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::{fmt, io};

use parking_lot::Mutex;
use quorumline_disk::{Disk, File};
use rand::RngExt;
use rand_chacha::ChaCha8Rng;

use crate::memory::Uncounted;

const WORD_BYTES: usize = size_of::<u128>();
const PAGE_BYTES: usize = WORD_BYTES * u128::BITS as usize;

/// A bitmap of the words that are not zero, and then those words. `None` is all zeros.
type Page = Option<Arc<[u128]>>;

fn pack(bytes: &[u8; PAGE_BYTES]) -> Page {
    let (mut words, mut count) = ([0; u128::BITS as usize + 1], 1);
    for (index, word) in bytes.as_chunks::<WORD_BYTES>().0.iter().enumerate() {
        let word = u128::from_ne_bytes(*word);
        if word != 0 {
            words[0] |= 1 << index;
            words[count] = word;
            count += 1;
        }
    }
    (count > 1).then(|| words[..count].into())
}

/// `bytes` must be all zeros.
fn unpack(page: &Page, bytes: &mut [u8; PAGE_BYTES]) {
    let Some((&(mut bitmap), words)) = page.as_deref().and_then(<[u128]>::split_first) else { return };
    for word in words {
        bytes.as_chunks_mut::<WORD_BYTES>().0[bitmap.trailing_zeros() as usize] = word.to_ne_bytes();
        bitmap &= bitmap - 1;
    }
}

#[derive(Clone, Default)]
struct Contents {
    pages: Vec<Page>,
    size: usize,
    synced_size: usize,
    /// The pages that were replaced since the last sync, oldest first.
    undo: Vec<(usize, Page)>,
}

impl Contents {
    fn page(&self, index: usize) -> [u8; PAGE_BYTES] {
        let mut bytes = [0; PAGE_BYTES];
        unpack(&self.pages[index], &mut bytes);
        bytes
    }

    fn write(&mut self, mut offset: usize, mut bytes: &[u8]) {
        self.grow(offset + bytes.len());
        while !bytes.is_empty() {
            let (index, within) = (offset / PAGE_BYTES, offset % PAGE_BYTES);
            let (part, rest) = bytes.split_at(bytes.len().min(PAGE_BYTES - within));
            let page = part.try_into().map_or_else(
                |_| {
                    let mut page = self.page(index);
                    page[within..][..part.len()].copy_from_slice(part);
                    pack(&page)
                },
                pack,
            );
            self.undo.push((index, std::mem::replace(&mut self.pages[index], page)));
            (offset, bytes) = (offset + part.len(), rest);
        }
    }

    fn grow(&mut self, size: usize) {
        self.size = self.size.max(size);
        self.pages.resize(self.pages.len().max(size.div_ceil(PAGE_BYTES)), None);
    }

    fn sync(&mut self) {
        self.synced_size = self.size;
        self.undo.clear();
    }

    fn lose_unsynced(&mut self) {
        self.size = self.synced_size;
        while let Some((index, page)) = self.undo.pop() {
            self.pages[index] = page;
        }
    }
}

#[derive(Default)]
struct SparseFile(Mutex<Contents>);

impl File for SparseFile {
    fn size(&self) -> io::Result<u64> {
        Ok(self.0.lock().size as u64)
    }

    fn read_at(&self, offset: u64, mut buffer: &mut [u8]) -> io::Result<()> {
        let _kernel = Uncounted::begin();
        let (contents, mut offset) = (self.0.lock(), offset as usize);
        if offset + buffer.len() > contents.size {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
        while !buffer.is_empty() {
            let (index, within) = (offset / PAGE_BYTES, offset % PAGE_BYTES);
            let (part, rest) = buffer.split_at_mut(buffer.len().min(PAGE_BYTES - within));
            part.copy_from_slice(&contents.page(index)[within..][..part.len()]);
            (offset, buffer) = (offset + part.len(), rest);
        }
        Ok(())
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let _kernel = Uncounted::begin();
        self.0.lock().write(offset as usize, bytes);
        Ok(())
    }

    fn resize(&self, size: u64) -> io::Result<()> {
        let _kernel = Uncounted::begin();
        let (mut contents, size) = (self.0.lock(), size as usize);
        let cut_bytes = contents.size.saturating_sub(size);
        contents.write(size, &vec![0; cut_bytes]);
        contents.size = size;
        Ok(())
    }

    fn sync(&self) -> io::Result<()> {
        self.0.lock().sync();
        Ok(())
    }
}

/// A folder of files. Changes to the folder itself are durable at once.
#[derive(Default)]
pub struct SparseDisk(Mutex<BTreeMap<String, Arc<SparseFile>>>);

impl SparseDisk {
    /// An independent disk with the same contents. The two share the pages that neither changes.
    pub fn copy(&self) -> Arc<SparseDisk> {
        let copy = |file: &SparseFile| Arc::new(SparseFile(Mutex::new(file.0.lock().clone())));
        let files = self.0.lock().iter().map(|(name, file)| (name.clone(), copy(file))).collect();
        Arc::new(SparseDisk(Mutex::new(files)))
    }

    pub fn lose_unsynced(&self) {
        self.0.lock().values().for_each(|file| file.0.lock().lose_unsynced());
    }

    pub fn used_bytes(&self) -> usize {
        self.0.lock().values().map(|file| file.0.lock().size).sum()
    }

    /// Flips one bit of the byte that lies `offset` into all the files, laid end to end.
    pub fn flip_bit(&self, mut offset: usize, rng: &mut ChaCha8Rng) {
        for file in self.0.lock().values() {
            let mut contents = file.0.lock();
            if offset < contents.size {
                let byte = contents.page(offset / PAGE_BYTES)[offset % PAGE_BYTES];
                contents.write(offset, &[byte ^ 1 << rng.random_range(0..8)]);
                return contents.sync();
            }
            offset -= contents.size;
        }
    }
}

impl Disk for SparseDisk {
    fn create(&self, name: &str) -> io::Result<Arc<dyn File>> {
        let file = Arc::<SparseFile>::default();
        self.0.lock().insert(name.into(), file.clone());
        Ok(file)
    }

    fn open(&self, name: &str) -> io::Result<Arc<dyn File>> {
        Ok(self.0.lock().get(name).ok_or(io::ErrorKind::NotFound)?.clone())
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        let mut files = self.0.lock();
        let file = files.remove(from).ok_or(io::ErrorKind::NotFound)?;
        files.insert(to.into(), file);
        Ok(())
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        self.0.lock().remove(name).map(drop).ok_or(io::ErrorKind::NotFound.into())
    }

    fn list(&self) -> io::Result<Vec<String>> {
        Ok(self.0.lock().keys().cloned().collect())
    }

    fn sync(&self) -> io::Result<()> {
        Ok(())
    }
}

impl fmt::Debug for SparseFile {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "SparseFile({} bytes)", self.0.lock().size)
    }
}

impl fmt::Debug for SparseDisk {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_map().entries(self.0.lock().iter()).finish()
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;

    use super::*;

    #[test]
    fn a_file_reads_like_a_plain_vector_and_loses_only_what_was_not_synced() {
        let (disk, mut rng) = (SparseDisk::default(), ChaCha8Rng::seed_from_u64(1));
        let file = disk.create("file").unwrap();
        let (mut plain, mut synced) = (Vec::new(), Vec::new());
        for _ in 0..2000 {
            let (offset, length) = (rng.random_range(0..4 * PAGE_BYTES), rng.random_range(1..3 * PAGE_BYTES));
            match rng.random_range(0..8) {
                0 => (file.resize(offset as u64).unwrap(), plain.resize(offset, 0)),
                1 => (file.sync().unwrap(), synced.clone_from(&plain)),
                2 => (disk.lose_unsynced(), plain.clone_from(&synced)),
                _ => {
                    let bytes: Vec<u8> =
                        (0..length).map(|_| rng.random::<u8>().saturating_sub(245)).collect();
                    plain.resize(plain.len().max(offset + length), 0);
                    (
                        file.write_at(offset as u64, &bytes).unwrap(),
                        plain[offset..][..length].copy_from_slice(&bytes),
                    )
                }
            };
            assert!(file.read_all().unwrap() == plain);
        }
    }
}
