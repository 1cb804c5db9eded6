//! A disk that notes what it is asked, and lets a test step in while a call into the store waits for it.

use std::sync::Arc;
use std::{fmt, io};

use parking_lot::Mutex;
use quorumline_disk::{Disk, File, SimDisk, Syncing};
use quorumline_store::{Limits, Store};

use crate::twin::checkpoint;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Op {
    Read,
    Write,
    Sync,
    /// A sync has begun. It is made, and noted, only when it is waited for.
    BeginSync,
    Remove,
}

/// The name under which the folder's own syncs are noted.
pub const FOLDER: &str = "/";

type Trap = (Op, &'static str, Box<dyn FnOnce() -> io::Result<()> + Send>);

#[derive(Clone, Default)]
pub struct Spy {
    pub disk: SimDisk,
    /// Whether a sync that has begun is put off for as long as it may be.
    puts_off_syncs: bool,
    calls: Arc<Mutex<Calls>>,
    trap: Arc<Mutex<Option<Trap>>>,
}

#[derive(Clone, Debug, Default)]
pub struct Calls(Vec<(Op, String, usize)>);

impl Calls {
    /// The size of each such call on the files whose names start so.
    pub fn sizes(&self, op: Op, kind: &str) -> Vec<usize> {
        let matching = self.0.iter().filter(|(other, name, _)| *other == op && name.starts_with(kind));
        matching.map(|(.., bytes)| *bytes).collect()
    }

    pub fn count(&self, op: Op, kind: &str) -> usize {
        self.sizes(op, kind).len()
    }

    /// How many syncs it has waited for one after another. Those that had begun before the last such one add nothing.
    pub fn syncs_in_a_row(&self) -> usize {
        let (mut begun, mut count) = (std::collections::BTreeMap::new(), 0);
        for (op, name, _) in &self.0 {
            match op {
                Op::BeginSync => _ = begun.insert(name, count),
                Op::Sync => count = count.max(begun.remove(name).unwrap_or(count) + 1),
                _ => {}
            }
        }
        count
    }

    pub fn bytes(&self, op: Op, kind: &str) -> usize {
        self.sizes(op, kind).iter().sum()
    }
}

impl Spy {
    pub fn create(limits: Limits) -> (Self, Store) {
        let spy = Self::default();
        (spy.clone(), Store::create(Arc::new(spy), limits, 0, checkpoint(0)).unwrap())
    }

    pub fn putting_off_syncs() -> Self {
        Self { puts_off_syncs: true, ..Self::default() }
    }

    pub fn during<T>(&self, work: impl FnOnce() -> T) -> Calls {
        *self.calls.lock() = Calls::default();
        work();
        std::mem::take(&mut self.calls.lock())
    }

    /// The calls since [`Self::during`] began.
    pub fn so_far(&self) -> Calls {
        self.calls.lock().clone()
    }

    /// Runs `work` before the next such call, which fails if it does.
    pub fn before(&self, op: Op, kind: &'static str, work: impl FnOnce() -> io::Result<()> + Send + 'static) {
        *self.trap.lock() = Some((op, kind, Box::new(work)));
    }

    pub fn files(&self, kind: &str) -> Vec<u64> {
        let names = self.disk.list().unwrap().into_iter().filter(|name| name.starts_with(kind));
        names.map(|name| self.disk.open(&name).unwrap().size().unwrap()).collect()
    }

    fn note(&self, op: Op, name: &str, bytes: usize) -> io::Result<()> {
        self.calls.lock().0.push((op, name.into(), bytes));
        let trap = self.trap.lock().take_if(|(wanted, kind, _)| *wanted == op && name.starts_with(*kind));
        trap.map_or(Ok(()), |(.., work)| work())
    }

    fn begin(
        &self,
        name: &str,
        sync: impl FnOnce() -> io::Result<()> + Send + 'static,
    ) -> io::Result<Syncing> {
        match self.puts_off_syncs {
            true => self.note(Op::BeginSync, name, 0).map(|()| Syncing::new(sync)),
            false => sync().map(|()| Syncing::default()),
        }
    }

    fn watch(&self, name: &str, file: Arc<dyn File>) -> Arc<dyn File> {
        Arc::new(Watched(self.clone(), name.into(), file))
    }
}

impl fmt::Debug for Spy {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.disk.fmt(f)
    }
}

impl Disk for Spy {
    fn create(&self, name: &str) -> io::Result<Arc<dyn File>> {
        Ok(self.watch(name, self.disk.create(name)?))
    }

    fn open(&self, name: &str) -> io::Result<Arc<dyn File>> {
        Ok(self.watch(name, self.disk.open(name)?))
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        self.disk.rename(from, to)
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        self.note(Op::Remove, name, 0).and_then(|()| self.disk.remove(name))
    }

    fn list(&self) -> io::Result<Vec<String>> {
        self.disk.list()
    }

    fn sync(&self) -> io::Result<()> {
        self.note(Op::Sync, FOLDER, 0).and_then(|()| self.disk.sync())
    }

    fn begin_sync(&self) -> io::Result<Syncing> {
        let spy = self.clone();
        self.begin(FOLDER, move || spy.sync())
    }
}

#[derive(Clone, Debug)]
struct Watched(Spy, String, Arc<dyn File>);

impl File for Watched {
    fn size(&self) -> io::Result<u64> {
        self.2.size()
    }

    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.0.note(Op::Read, &self.1, buffer.len()).and_then(|()| self.2.read_at(offset, buffer))
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.0.note(Op::Write, &self.1, bytes.len()).and_then(|()| self.2.write_at(offset, bytes))
    }

    fn resize(&self, size: u64) -> io::Result<()> {
        self.2.resize(size)
    }

    fn sync(&self) -> io::Result<()> {
        self.0.note(Op::Sync, &self.1, 0).and_then(|()| self.2.sync())
    }

    fn begin_sync(&self) -> io::Result<Syncing> {
        let file = self.clone();
        self.0.begin(&self.1, move || file.sync())
    }
}
