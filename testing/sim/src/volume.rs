//! A small file system, which a replica's WAL and store share with another program.
//!
//! It does not fail a write that would overfill it. It panics, since the replica's budget should have refused that write.
//! Only the WAL's recovery and the making of an empty store have no budget yet, and are refused as by a real disk.

use std::io;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex, Weak};

use quorumline_disk::{Disk, File, SimDisk};
use quorumline_store::Store;

#[derive(Clone, Debug)]
pub struct Volume {
    size: u64,
    folders: [SimDisk; 2],
    /// The files of a discarded store, which take space for as long as they are open.
    removed: Arc<Mutex<Vec<Weak<dyn File>>>>,
    foreign_bytes: Arc<AtomicU64>,
    may_refuse: Arc<AtomicBool>,
    /// A limit on the replica's own files that the free space does not show. A write beyond it fails.
    pub quota_bytes: Arc<AtomicU64>,
}

impl Volume {
    pub fn new(size: u64) -> Self {
        let (folders, removed, foreign_bytes, may_refuse) = Default::default();
        Self { size, folders, removed, foreign_bytes, may_refuse, quota_bytes: Arc::new(u64::MAX.into()) }
    }

    /// The same volume, holding these folders in place of those that it held.
    pub fn holding(&self, folders: [&SimDisk; 2]) -> Self {
        Self { folders: folders.map(SimDisk::clone), ..self.clone() }
    }

    pub fn size(&self) -> u64 {
        self.size
    }

    pub fn own_bytes(&self) -> u64 {
        let removed = self.removed.lock().expect("no holder panics");
        let open = removed.iter().filter_map(|file| file.upgrade()?.size().ok());
        self.folders.iter().map(SimDisk::used_bytes).chain(open).sum()
    }

    pub fn handle_removed(&self, files: &[Arc<dyn File>]) {
        *self.removed.lock().expect("no holder panics") = files.iter().map(Arc::downgrade).collect();
    }

    pub fn foreign_bytes(&self) -> u64 {
        self.foreign_bytes.load(Relaxed)
    }

    pub fn set_foreign_bytes(&self, bytes: u64) {
        self.foreign_bytes.store(bytes, Relaxed);
    }

    pub fn free_bytes(&self) -> u64 {
        self.size().saturating_sub(self.own_bytes() + self.foreign_bytes())
    }

    pub fn watch(&self, store: &Store) {
        let volume = self.clone();
        store.fit_retention(self.size());
        store.budget().watch(Box::new(move || Some(volume.free_bytes())), 0);
    }

    /// Runs `work`, in which a write that does not fit fails.
    pub fn refusing<T>(&self, work: impl FnOnce() -> T) -> T {
        self.may_refuse.store(true, Relaxed);
        let result = work();
        self.may_refuse.store(false, Relaxed);
        result
    }

    /// One of its folders, in which a write that does not fit fails.
    pub fn mount_refusing(&self, folder: &SimDisk) -> Arc<dyn Disk> {
        Self { may_refuse: Arc::new(true.into()), ..self.clone() }.mount(folder)
    }

    /// One of its folders, as the replica sees it.
    pub fn mount(&self, folder: &SimDisk) -> Arc<dyn Disk> {
        Arc::new(Mounted(self.clone(), folder.clone()))
    }
}

#[derive(Debug)]
struct Mounted<T>(Volume, T);

impl Disk for Mounted<SimDisk> {
    fn create(&self, name: &str) -> io::Result<Arc<dyn File>> {
        Ok(Arc::new(Mounted(self.0.clone(), self.1.create(name)?)))
    }

    fn open(&self, name: &str) -> io::Result<Arc<dyn File>> {
        Ok(Arc::new(Mounted(self.0.clone(), self.1.open(name)?)))
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        self.1.rename(from, to)
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        self.1.remove(name)
    }

    fn list(&self) -> io::Result<Vec<String>> {
        self.1.list()
    }

    fn sync(&self) -> io::Result<()> {
        self.1.sync()
    }
}

impl Mounted<Arc<dyn File>> {
    fn grow_to(&self, size: u64) -> io::Result<()> {
        let (growth, free) = (size.saturating_sub(self.1.size()?), self.0.free_bytes());
        if growth > 0 && self.0.own_bytes() + growth > self.0.quota_bytes.load(Relaxed) {
            return Err(io::ErrorKind::QuotaExceeded.into());
        }
        if growth > free && self.0.may_refuse.load(Relaxed) {
            return Err(io::ErrorKind::StorageFull.into());
        }
        assert!(growth <= free, "a replica writes {growth} bytes to a disk with {free} free: {:?}", self.0);
        Ok(())
    }
}

impl File for Mounted<Arc<dyn File>> {
    fn size(&self) -> io::Result<u64> {
        self.1.size()
    }

    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.1.read_at(offset, buffer)
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.grow_to(offset + bytes.len() as u64)?;
        self.1.write_at(offset, bytes)
    }

    fn resize(&self, size: u64) -> io::Result<()> {
        self.grow_to(size)?;
        self.1.resize(size)
    }

    fn sync(&self) -> io::Result<()> {
        self.1.sync()
    }

    fn drop_cache(&self) {
        self.1.drop_cache();
    }
}
