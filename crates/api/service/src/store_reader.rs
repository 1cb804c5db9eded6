//! Runs reads of the store, which may wait for the disk, on threads that can afford to. A short read is first tried in place.
//!
//! A replica whose disk has hung can go on applying slots in memory, so its heartbeats give its clients no reason to leave.
//! While any read has hung on the disk, all others therefore fail, and that sends readers and subscribers elsewhere. Only its single
//! waits are timed, so a read that is merely long stops no other.

use std::sync::Arc;

use prost::Message;
use quorumline_api::Error;
use quorumline_api::limits::HEARTBEAT_INTERVAL;
use quorumline_host::disk_calls::DiskCalls;
use quorumline_port::limits::STORE_READS_MAX;
use quorumline_port::{Caller, errors};
use quorumline_store::{ReadError, Store, Wait, if_cached, on_behalf_of, with_waits_watched};
use tokio::sync::Semaphore;
use tokio_util::task::AbortOnDropHandle;
use xxhash_rust::xxh3::xxh3_64;

const HUNG: &str = "waiting for its disk";

/// Whom the caller's listings count against. It is the same number at every replica.
pub fn owner_of(caller: &Caller) -> u64 {
    xxh3_64(caller.service.as_str().as_bytes())
}

/// Clones share the same few threads.
#[derive(Clone)]
pub struct StoreReader {
    store: Store,
    /// All of the process's calls, and ours alone: a WAL that has hung stops no read.
    calls: DiskCalls,
    reads: DiskCalls,
    waits_for_applying: DiskCalls,
    threads: Arc<Semaphore>,
}

impl StoreReader {
    pub fn new(store: Store, calls: DiskCalls) -> Self {
        let (reads, waits_for_applying) = Default::default();
        Self { store, calls, reads, waits_for_applying, threads: Arc::new(Semaphore::new(STORE_READS_MAX)) }
    }

    pub fn store(&self) -> &Store {
        &self.store
    }

    /// Reads in the caller's turn, and charges the caller for the response. If the caller leaves before a thread is
    /// free, nothing is read.
    pub async fn read_for<T: Message + 'static>(
        &self,
        caller: &Caller,
        read: impl FnOnce(&Store) -> Result<T, ReadError> + Send + 'static,
    ) -> Result<T, Error> {
        let meter = caller.meter.clone();
        let read = move |store: &Store| {
            read(store).inspect(|response| meter.handle_outbound(response.encoded_len()))
        };
        self.read_in_turn(caller, read).await
    }

    /// The same for a read whose memory is paid for already.
    pub async fn read_in_turn<T: Send + 'static>(
        &self,
        caller: &Caller,
        read: impl FnOnce(&Store) -> Result<T, ReadError> + Send + 'static,
    ) -> Result<T, Error> {
        let (account, reader, owner) = (caller.account.clone(), self.clone(), owner_of(caller));
        let read = move |store: &Store| on_behalf_of(owner, || read(store));
        // The caller may wait long for a service thread, or for its client to read, and must hold no turn or thread meanwhile.
        let reading = AbortOnDropHandle::new(tokio::spawn(async move {
            // A read that has begun cannot be stopped, so it keeps the turn and the account even if its caller leaves.
            let turn = (reader.unless_hung(account.store_turn()).await?, account);
            Ok(reader.read(move |store: &Store| Ok((read(store)?, turn))).await?.0)
        }));
        reading.await.map_err(|_| errors::unavailable("shutting down"))?
    }

    /// Like [`Self::read_for`], for a read that takes microseconds if it finds its bytes in memory. The way to another thread
    /// and back would cost several times that.
    pub async fn read_short<T: Message + 'static>(
        &self,
        caller: &Caller,
        read: impl Fn(&Store) -> Result<T, ReadError> + Send + 'static,
    ) -> Result<T, Error> {
        match on_behalf_of(owner_of(caller), || self.read_in_place(&read)) {
            Some(read) => read.inspect(|it| caller.meter.handle_outbound(it.encoded_len())),
            // Box this future, or every read that waits for a barrier would reserve space for it.
            None => Box::pin(self.read_for(caller, read)).await,
        }
    }

    /// Reads on this thread, unless that would wait for the disk.
    pub fn read_in_place<T>(
        &self,
        read: impl Fn(&Store) -> Result<T, ReadError>,
    ) -> Option<Result<T, Error>> {
        let read = (!self.has_hung()).then(|| if_cached(|| read(&self.store)))??;
        Some(read.map_err(errors::unreadable))
    }

    /// Runs a read that no caller is charged for.
    pub async fn read<T: Send + 'static>(
        &self,
        read: impl FnOnce(&Store) -> Result<T, ReadError> + Send + 'static,
    ) -> Result<T, Error> {
        let thread = self.unless_hung(self.threads.clone().acquire_owned()).await?;
        let Self { store, calls, reads, waits_for_applying, .. } = self.clone();
        let reading = tokio::task::spawn_blocking(move || {
            let _thread = thread;
            let watch = move |kind, wait: &mut dyn FnMut()| {
                calls.watch(|| if kind == Wait::File { &reads } else { &waits_for_applying }.watch(wait))
            };
            with_waits_watched(watch, || read(&store))
        });
        let read = self.unless_hung(reading).await?;
        read.map_err(|_| errors::unavailable("shutting down"))?.map_err(errors::unreadable)
    }

    /// For a caller that was promised a sign of life in each [`HEARTBEAT_INTERVAL`]. It fails once a single read of a file takes that long.
    pub async fn unless_disk_stalls<T>(
        &self,
        wait: impl Future<Output = Result<T, Error>>,
    ) -> Result<T, Error> {
        let (mut wait, mut was_slow) = (std::pin::pin!(wait), false);
        loop {
            if let Ok(done) = tokio::time::timeout(HEARTBEAT_INTERVAL / 8, &mut wait).await {
                return done;
            }
            // Just after a pause of the whole process, any read looks slow.
            let is_slow = self.reads.oldest_age() > HEARTBEAT_INTERVAL * 3 / 4;
            if std::mem::replace(&mut was_slow, is_slow) && is_slow {
                return Err(errors::unavailable(HUNG));
            }
        }
    }

    fn has_hung(&self) -> bool {
        self.reads.obstacle().or_else(|| self.waits_for_applying.obstacle()).is_some()
    }

    async fn unless_hung<T>(&self, wait: impl Future<Output = T>) -> Result<T, Error> {
        let mut wait = std::pin::pin!(wait);
        loop {
            if self.has_hung() {
                return Err(errors::unavailable(HUNG));
            }
            if let Ok(done) = tokio::time::timeout(HEARTBEAT_INTERVAL, &mut wait).await {
                return Ok(done);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::io;
    use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
    use std::time::{Duration, Instant};

    use futures::FutureExt;
    use quorumline_disk::{Disk, File, RealDisk, SimDisk};
    use quorumline_follower::Prefixes;
    use quorumline_host::limits::DISK_CALL_AGE_MAX;
    use quorumline_state::{Entry, Epoch};
    use quorumline_store::Limits;

    use super::*;
    use crate::pages::{NextPage, list_keys};

    #[tokio::test]
    async fn a_read_whose_caller_leaves_while_it_waits_for_a_thread_is_dropped() {
        let folder = tempfile::tempdir().unwrap();
        let disk = Arc::new(RealDisk::lock(&folder).unwrap());
        let reader = StoreReader::new(
            Store::create(disk, Limits::tiny(), 0, "".into()).unwrap(),
            DiskCalls::default(),
        );
        let all_threads = reader.threads.acquire_many(STORE_READS_MAX as u32).await.unwrap();
        let (began, has_begun) = tokio::sync::oneshot::channel();
        let read = |_: &Store| Ok(began.send(()).is_ok());
        assert!(reader.read_for(&Caller::alone(), read).now_or_never().is_none());
        drop(all_threads);
        assert!(has_begun.await.is_err(), "it was read for nobody");
    }

    #[tokio::test]
    async fn reads_that_are_no_longer_polled_keep_no_turn_from_their_service() {
        let store = Store::create(Arc::new(SimDisk::new()), Limits::tiny(), 0, "".into()).unwrap();
        let (reader, caller) = (StoreReader::new(store, DiskCalls::default()), Caller::alone());
        let read = || reader.read_in_turn(&caller, |_| Ok(())).boxed();
        let mut paused = Vec::from_iter((0..STORE_READS_MAX).map(|_| read()));
        assert!(paused.iter_mut().all(|read| read.now_or_never().is_none()));
        assert!(tokio::time::timeout(Duration::from_secs(10), read()).await.is_ok());
    }

    /// A store whose disk runs `on_read` within each read. Its keys are the numbers from 1 to 2,000.
    fn store_with(on_read: impl Fn() + Send + Sync + 'static) -> Store {
        let is_filled = Arc::new(AtomicBool::new(false));
        let seen = is_filled.clone();
        let disk = Hooked(SimDisk::new(), Arc::new(move || _ = seen.load(Relaxed).then(&on_read)));
        let store = Store::create(Arc::new(disk), Limits::tiny(), 0, "".into()).unwrap();
        let entries = Vec::from_iter((1..=2000).map(|position| {
            let key = Some(format!("{position:04}").into());
            Entry { position, key, value: Some("v".into()), continued: false, fence: None, meta: None }
        }));
        store.extend(&[Epoch::START], &entries, 2000, "".into()).unwrap();
        store.checkpoint().unwrap();
        is_filled.store(true, Relaxed);
        store
    }

    #[tokio::test]
    async fn a_read_is_an_obstacle_only_while_it_hangs_on_the_disk() {
        let (calls, within) = (DiskCalls::default(), Arc::new(parking_lot::Mutex::new(None)));
        let later = || Instant::now() + 2 * DISK_CALL_AGE_MAX;
        let (seen, noted) = (calls.clone(), within.clone());
        let store = store_with(move || *noted.lock() = Some([seen.obstacle(), seen.obstacle_at(later())]));
        let reader = StoreReader::new(store, calls.clone());
        let own = reader.reads.clone();
        let read =
            move |store: &Store| store.get(b"0001").map(|_| [calls, own].map(|it| it.obstacle_at(later())));
        assert_eq!(reader.read(read).await.unwrap(), [None, None], "a long read is no hung disk");
        assert_eq!(*within.lock(), Some([None, Some("its disk does not answer")]));
    }

    #[tokio::test]
    async fn a_subscriber_is_sent_elsewhere_before_the_disk_counts_as_hung() {
        let (_release, released) = std::sync::mpsc::channel::<()>();
        let released = parking_lot::Mutex::new(released);
        let reader = StoreReader::new(store_with(move || _ = released.lock().recv()), DiskCalls::default());
        let answer = reader.unless_disk_stalls(reader.read(|store| store.get(b"0001"))).await;
        assert_eq!(
            (answer.unwrap_err().code(), reader.has_hung()),
            (quorumline_api::Code::Unavailable, false)
        );
    }

    #[tokio::test]
    async fn while_a_read_hangs_all_readers_are_sent_elsewhere() {
        let (release, released) = std::sync::mpsc::channel::<()>();
        let released = parking_lot::Mutex::new(released);
        let store = store_with(move || _ = released.lock().recv());
        let (reader, caller) = (StoreReader::new(store, DiskCalls::default()), Caller::alone());
        let hang = || |store: &Store| Ok(store.get(b"0001")?.entry.is_none());
        // Some wait for the disk, some for a thread, and some for the caller's turn.
        let hung = (0..2 * STORE_READS_MAX)
            .flat_map(|_| [reader.read(hang()).boxed(), reader.read_for(&caller, hang()).boxed()]);
        let answers = tokio::time::timeout(3 * DISK_CALL_AGE_MAX, futures::future::join_all(hung)).await;
        let later = reader.read(|_| Ok(true)).now_or_never();
        drop(release);
        for answer in answers.expect("they waited for the disk").into_iter().chain([later.unwrap()]) {
            assert_eq!(answer.unwrap_err().code(), quorumline_api::Code::Unavailable);
        }
        while reader.threads.available_permits() < STORE_READS_MAX {
            tokio::task::yield_now().await;
        }
        assert!(!reader.read_for(&caller, hang()).await.unwrap());
    }

    /// A disk or a file, each of whose reads first runs a function.
    struct Hooked<T>(T, Arc<dyn Fn() + Send + Sync>);

    impl<T: std::fmt::Debug> std::fmt::Debug for Hooked<T> {
        fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
            self.0.fmt(f)
        }
    }

    impl Disk for Hooked<SimDisk> {
        fn create(&self, name: &str) -> io::Result<Arc<dyn File>> {
            Ok(Arc::new(Hooked(self.0.create(name)?, self.1.clone())))
        }
        fn open(&self, name: &str) -> io::Result<Arc<dyn File>> {
            Ok(Arc::new(Hooked(self.0.open(name)?, self.1.clone())))
        }
        fn rename(&self, from: &str, to: &str) -> io::Result<()> {
            self.0.rename(from, to)
        }
        fn remove(&self, name: &str) -> io::Result<()> {
            self.0.remove(name)
        }
        fn list(&self) -> io::Result<Vec<String>> {
            self.0.list()
        }
        fn sync(&self) -> io::Result<()> {
            self.0.sync()
        }
    }

    impl File for Hooked<Arc<dyn File>> {
        fn size(&self) -> io::Result<u64> {
            self.0.size()
        }
        fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
            self.1();
            self.0.read_at(offset, buffer)
        }
        fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
            self.0.write_at(offset, bytes)
        }
        fn resize(&self, size: u64) -> io::Result<()> {
            self.0.resize(size)
        }
        fn sync(&self) -> io::Result<()> {
            self.0.sync()
        }
    }

    #[tokio::test]
    async fn a_long_listing_on_a_slow_disk_is_not_taken_for_a_read_that_hangs() {
        let read_ms = Arc::new(AtomicU64::new(0));
        let delay = read_ms.clone();
        let store = store_with(move || std::thread::sleep(Duration::from_millis(delay.load(Relaxed))));
        let reader = StoreReader::new(store, DiskCalls::default());
        let list =
            |page| reader.read(|store| list_keys(store, &Prefixes::new([""]), page, 4096, usize::MAX, false));

        read_ms.store(10, Relaxed);
        let mut listed = list(None).await.unwrap();
        read_ms.store(0, Relaxed);
        while let Some(page) = NextPage::decode(listed.next_page).unwrap() {
            let next = list(Some(page)).await.unwrap();
            listed.entries.extend(next.entries);
            listed.next_page = next.next_page;
        }
        assert!(listed.entries.iter().map(|entry| entry.position).eq(1..=2000));
    }
}
