//! A disk in memory that loses whatever the contract allows it to lose, as a seed decides.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::{fmt, io};

use parking_lot::Mutex;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::contents::{Change, Contents};
use super::{Disk, File};

/// A way for a [`SimDisk`] to fail.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fault {
    /// Every change and every sync fails, which is how code sees a crash in the middle of its work.
    Dead,
    /// Whatever needs more space fails; a write leaves half of itself behind.
    Full,
    /// Every write and every new file fails for lack of space, as on a full file system that never writes in place.
    Refuses,
    /// Every sync fails, and the writes that it covered never reach the medium. Where they made a file longer, nor does
    /// anything that is later written over them.
    SyncFails,
}

/// A simulated disk. Clones are handles to the same disk; [`SimDisk::copy`] makes another.
#[derive(Clone, Default)]
pub struct SimDisk(Arc<Mutex<Folder>>);

type Inode = Arc<Mutex<Contents>>;
type Names = BTreeMap<String, Inode>;
/// An atomic change to the folder: the name that goes, and the name that comes.
type Relink = (Option<String>, Option<(String, Inode)>);

#[derive(Default)]
struct Folder {
    names: Names,
    durable_names: Names,
    unsynced: Vec<Relink>,
    /// The fault, and how many operations succeed before it starts.
    fault: Option<(Fault, u64)>,
    /// See [`SimDisk::has_lost_a_write`].
    has_lost_a_write: bool,
}

impl Folder {
    /// Counts one change or sync, and returns the fault that it meets. [`Fault::Dead`] is returned as an error.
    fn operate(&mut self) -> io::Result<Option<Fault>> {
        match &mut self.fault {
            None => Ok(None),
            Some((Fault::Dead, 0)) => Err(io::Error::other("the simulated disk is dead")),
            Some((fault, 0)) => Ok(Some(*fault)),
            Some((_, operations)) => {
                *operations -= 1;
                Ok(None)
            }
        }
    }

    fn take(&mut self, name: &str) -> io::Result<Inode> {
        self.operate()?;
        self.names.remove(name).ok_or_else(|| io::ErrorKind::NotFound.into())
    }
}

impl SimDisk {
    /// An empty disk.
    pub fn new() -> Self {
        Self::default()
    }

    /// Starts `fault` once this many more changes and syncs have succeeded.
    pub fn fail_after(&self, operations: u64, fault: Fault) {
        self.0.lock().fault = Some((fault, operations));
    }

    /// Ends any fault.
    pub fn heal(&self) {
        self.0.lock().fault = None;
    }

    /// An independent, healthy disk as a killed process leaves it: unsynced data is there, still unsynced.
    pub fn copy(&self) -> Self {
        let folder = self.0.lock();
        // One file may be known by an old name and a new one, and must stay one file.
        let mut copies = BTreeMap::new();
        let mut copy = |(name, inode): (&String, &Inode)| {
            let new = || Arc::new(Mutex::new(inode.lock().clone()));
            (name.clone(), Arc::clone(copies.entry(Arc::as_ptr(inode)).or_insert_with(new)))
        };
        Self(Arc::new(Mutex::new(Folder {
            names: folder.names.iter().map(&mut copy).collect(),
            durable_names: folder.durable_names.iter().map(&mut copy).collect(),
            unsynced: (folder.unsynced.iter())
                .map(|(gone, come)| (gone.clone(), come.as_ref().map(|(name, inode)| copy((name, inode)))))
                .collect(),
            fault: None,
            has_lost_a_write: folder.has_lost_a_write,
        })))
    }

    /// An independent, healthy disk as a power loss leaves it: `seed` picks what unsynced data is kept.
    pub fn after_power_loss(&self, seed: u64) -> Self {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let folder = self.0.lock();
        let mut names = folder.durable_names.clone();
        for (gone, come) in folder.unsynced.iter().filter(|_| rng.random_bool(0.5)) {
            if let Some(name) = gone {
                names.remove(name);
            }
            names.extend(come.clone());
        }
        for inode in names.values_mut() {
            let contents = inode.lock().after_power_loss(&mut rng);
            *inode = Arc::new(Mutex::new(contents));
        }
        Self(Arc::new(Mutex::new(Folder { durable_names: names.clone(), names, ..Folder::default() })))
    }

    /// Damages a file, synced or not. Does nothing if the file or the bit does not exist.
    pub fn flip_bit(&self, name: &str, bit: u64) {
        if let Some(inode) = self.0.lock().names.get(name) {
            inode.lock().flip_bit(bit);
        }
    }

    /// Whether somebody has written over bytes whose sync had failed, and was then told that the write was synced.
    pub fn has_lost_a_write(&self) -> bool {
        self.0.lock().has_lost_a_write
    }

    /// The sizes of all files, added up.
    pub fn used_bytes(&self) -> u64 {
        self.0.lock().names.values().map(|inode| inode.lock().visible().len() as u64).sum()
    }
}

impl fmt::Debug for SimDisk {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let folder = self.0.lock();
        f.debug_map()
            .entries(folder.names.iter().map(|(name, inode)| (name, inode.lock().visible().len())))
            .finish()
    }
}

impl Disk for SimDisk {
    fn create(&self, name: &str) -> io::Result<Arc<dyn File>> {
        if let Ok(file) = self.open(name) {
            return file.resize(0).map(|()| file);
        }
        let mut folder = self.0.lock();
        if matches!(folder.operate()?, Some(Fault::Full | Fault::Refuses)) {
            return Err(io::ErrorKind::StorageFull.into());
        }
        let inode = Arc::new(Mutex::new(Contents::default()));
        folder.names.insert(name.into(), Arc::clone(&inode));
        folder.unsynced.push((None, Some((name.into(), Arc::clone(&inode)))));
        Ok(Arc::new(SimFile { disk: self.clone(), inode }))
    }

    fn open(&self, name: &str) -> io::Result<Arc<dyn File>> {
        let inode = self.0.lock().names.get(name).cloned().ok_or(io::ErrorKind::NotFound)?;
        Ok(Arc::new(SimFile { disk: self.clone(), inode }))
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        let mut folder = self.0.lock();
        let inode = folder.take(from)?;
        folder.names.insert(to.into(), Arc::clone(&inode));
        folder.unsynced.push((Some(from.into()), Some((to.into(), inode))));
        Ok(())
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        let mut folder = self.0.lock();
        folder.take(name)?;
        folder.unsynced.push((Some(name.into()), None));
        Ok(())
    }

    fn list(&self) -> io::Result<Vec<String>> {
        Ok(self.0.lock().names.keys().cloned().collect())
    }

    fn sync(&self) -> io::Result<()> {
        let mut folder = self.0.lock();
        if folder.operate()? == Some(Fault::SyncFails) {
            return Err(sync_failed());
        }
        folder.durable_names = folder.names.clone();
        folder.unsynced.clear();
        Ok(())
    }
}

fn sync_failed() -> io::Error {
    io::Error::other("the simulated sync failed")
}

struct SimFile {
    disk: SimDisk,
    inode: Inode,
}

impl SimFile {
    fn operate(&self) -> io::Result<Option<Fault>> {
        self.disk.0.lock().operate()
    }

    fn lacks_space_for(&self, fault: Option<Fault>, size: u64) -> io::Result<bool> {
        Ok(matches!(fault, Some(Fault::Full | Fault::Refuses)) && size > self.size()?)
    }
}

impl fmt::Debug for SimFile {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "SimFile({} bytes)", self.inode.lock().visible().len())
    }
}

impl File for SimFile {
    fn size(&self) -> io::Result<u64> {
        Ok(self.inode.lock().visible().len() as u64)
    }

    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        let contents = self.inode.lock();
        let bytes = contents.visible().get(offset as usize..).and_then(|rest| rest.get(..buffer.len()));
        buffer.copy_from_slice(bytes.ok_or(io::ErrorKind::UnexpectedEof)?);
        Ok(())
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let fault = self.operate()?;
        if fault == Some(Fault::Refuses) {
            return Err(io::ErrorKind::StorageFull.into());
        }
        let full = self.lacks_space_for(fault, offset + bytes.len() as u64)?;
        let written = if full { &bytes[..bytes.len() / 2] } else { bytes };
        self.inode.lock().change(Change::Write { offset: offset as usize, bytes: written.into() });
        if full { Err(io::ErrorKind::StorageFull.into()) } else { Ok(()) }
    }

    fn resize(&self, size: u64) -> io::Result<()> {
        if self.lacks_space_for(self.operate()?, size)? {
            return Err(io::ErrorKind::StorageFull.into());
        }
        self.inode.lock().change(Change::Resize(size as usize));
        Ok(())
    }

    fn sync(&self) -> io::Result<()> {
        if self.operate()? == Some(Fault::SyncFails) {
            self.inode.lock().fail_sync();
            return Err(sync_failed());
        }
        let is_losing_a_write = self.inode.lock().is_losing_a_write();
        self.disk.0.lock().has_lost_a_write |= is_losing_a_write;
        self.inode.lock().sync();
        Ok(())
    }

    fn drop_cache(&self) {
        self.inode.lock().drop_cache();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Linux 6.12 gave these three results on ext4.
    #[test]
    fn a_write_over_a_failed_sync_is_lost_unless_the_cache_was_dropped_or_the_file_truncated() {
        let rewrite_after = |cure: fn(&dyn File)| {
            let disk = SimDisk::new();
            let file = disk.create("file").unwrap();
            disk.sync().and_then(|()| file.write_at(0, b"data")).unwrap();
            disk.fail_after(0, Fault::SyncFails);
            file.sync().unwrap_err();
            disk.heal();
            cure(&*file);
            file.write_at(0, b"data").and_then(|()| file.sync()).unwrap();
            assert_eq!(file.read_all().unwrap(), b"data");
            let kept = disk.after_power_loss(0).open("file").unwrap().read_all().unwrap();
            assert_eq!(disk.has_lost_a_write(), kept != b"data");
            kept
        };
        assert_eq!(rewrite_after(|_| ()), [0; 4]);
        assert_eq!(rewrite_after(|file| file.drop_cache()), b"data");
        assert_eq!(rewrite_after(|file| file.resize(0).unwrap()), b"data");
    }
}
