//! Measures the store alone on a real disk.
//!
//! It writes each key once, then overwrites some, and prints a line for each tenth of the writes. Then it reopens the
//! store, reads from it, and may catch a second one up from it. Times are CPU time unless they say otherwise.

use std::error::Error;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::thread::sleep;
use std::time::{Duration, Instant};

use bytes::Bytes;
use clap::Parser;
use nix::time::ClockId;
use quorumline_disk::RealDisk;
use quorumline_state::{
    ClientId, ClusterVersion, Machine, Op, Operation, Request, RequestId, ServiceName, Txn, Write,
};
use quorumline_store::{Backfill, CatchUp, Keys, Limits, Store, Transfer};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

type Result<T = ()> = std::result::Result<T, Box<dyn Error>>;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Commands wait for their decision, and have left the processor's cache by then.
const SLOTS_AHEAD: usize = 100;
const STALL: Duration = Duration::from_millis(3);
const CLIENTS: u64 = 400;
const LISTED_KEYS: usize = 10_000;

#[derive(Clone, Parser)]
struct Load {
    /// Where to make the stores. They are removed at the end.
    folder: PathBuf,
    #[arg(long, default_value_t = 100_000)]
    keys: u64,
    #[arg(long, default_value_t = 0)]
    overwrites: u64,
    /// Overwrite a few keys far more often than the rest.
    #[arg(long)]
    zipf: bool,
    /// Each key has one of these sizes.
    #[arg(long, default_value = "1024", value_delimiter = ',')]
    value_bytes: Vec<usize>,
    /// Do not write each key once first.
    #[arg(long)]
    unfilled: bool,
    /// How many services write, each with rights of its own. With 0, `root` does.
    #[arg(long, default_value_t = 0)]
    services: u64,
    /// Write as etcd's API does: by transactions that keep history.
    #[arg(long)]
    etcd: bool,
    /// Keys of about 11 bytes, and not of 24.
    #[arg(long)]
    short_keys: bool,
    /// Writes in each request.
    #[arg(long, default_value_t = 1)]
    batch: u64,
    /// Writes in each slot.
    #[arg(long, default_value_t = 200)]
    slot_writes: u64,
    /// Threads that look keys up ahead of applying. Their time is not counted.
    #[arg(long, default_value_t = 0)]
    helpers: usize,
    /// The most writes a second.
    #[arg(long, default_value_t = f64::INFINITY)]
    rate: f64,
    #[arg(long, default_value_t = 2_000_000_000)]
    retained_bytes: u64,
    /// Also fill a second store from the first.
    #[arg(long)]
    catch_up: bool,
}

fn main() -> Result {
    let load = Load::parse();
    std::fs::create_dir_all(&load.folder)?;
    let folders = [tempfile::tempdir_in(&load.folder)?, tempfile::tempdir_in(&load.folder)?];
    let disk = |index: usize| RealDisk::lock(folders[index].path()).map(Arc::new);
    let limits = Limits::new(load.retained_bytes);

    let summary = fill(&Store::found(disk(0)?, limits, 0, Bytes::new())?, &load, folders[0].path())?;
    if load.unfilled {
        println!("{summary}");
        return Ok(());
    }
    let started = Instant::now();
    let store = Store::open(disk(0)?, limits)?;
    let reopening = started.elapsed();
    let (_, settling) = timed(|| while store.maintain().expect("maintain") {});
    println!("upkeep after reopening: {settling:.1?}");
    read(&store, &load)?;
    if load.catch_up {
        let receiver = Store::create(disk(1)?, limits, 0, Bytes::new())?;
        transfer("catch-up", CatchUp::new(receiver.clone(), vec![0]).copying_index(), &store)?;
        read(&receiver, &load)?;
        transfer("backfill", Backfill::new(receiver, vec![0]), &store)?;
    }
    println!("{summary}; reopened in {reopening:.2?}");
    Ok(())
}

/// Scattered, so that the order of writing is not the order of keys.
fn key(number: u64, load: &Load) -> Bytes {
    match load.short_keys {
        true => format!("key/{}", number * 1_000_003 % load.keys).into(),
        false => format!("service/{:016x}", number.wrapping_mul(0x9e37_79b9_7f4a_7c15)).into(),
    }
}

/// The value of a key begins with its name, so that every answer can be checked.
fn value(key: &[u8], load: &Load) -> Bytes {
    let mut value = key.to_vec();
    value.resize(load.value_bytes[xxhash_rust::xxh3::xxh3_64(key) as usize % load.value_bytes.len()], 7);
    value.into()
}

fn fill(store: &Store, load: &Load, folder: &Path) -> Result<String> {
    store.set_spare_memory(true);
    let pool = tokio::runtime::Builder::new_current_thread().thread_name("helper").build()?;
    let helpers = pool.handle().clone();
    store.set_helpers(load.helpers, move |job| drop(helpers.spawn_blocking(job)));
    let (done, disk_bytes_max) = (AtomicBool::new(false), AtomicU64::new(0));
    let repeat = |work: &dyn Fn()| {
        while !done.load(Relaxed) {
            work();
        }
        thread_time()
    };
    let checkpoint = || {
        (0..100).take_while(|_| !store.wants_checkpoint()).for_each(|_| sleep(Duration::from_millis(10)));
        store.checkpoint().expect("checkpoint");
        let files = folder.read_dir().into_iter().flatten().flatten();
        disk_bytes_max.fetch_max(files.flat_map(|file| file.metadata()).map(|it| it.len()).sum(), Relaxed);
    };
    let maintain = || {
        if !store.maintain().expect("maintain") {
            sleep(Duration::from_millis(10));
        }
    };
    let (applied, maintenance) = std::thread::scope(|scope| {
        let named = |name: &str| std::thread::Builder::new().name(name.into());
        let threads = [
            named("checkpoint").spawn_scoped(scope, || repeat(&checkpoint)).expect("a thread"),
            named("maintain").spawn_scoped(scope, || repeat(&maintain)).expect("a thread"),
        ];
        let applied = apply(store, load);
        done.store(true, Relaxed);
        (applied, threads.map(|thread| thread.join().expect("upkeep")))
    });
    store.checkpoint()?;
    let (status, written) = (store.status(), figure("/proc/self/io", "wchar:"));
    let [checkpoints, maintenance] = maintenance.map(|time| time.div_f64(status.position as f64));
    let [disk, peak] = [status.disk_bytes, disk_bytes_max.into_inner()].map(|bytes| bytes / 1_000_000);
    println!(
        "disk: {disk} MB, at most {peak} MB; {} bytes written for each write",
        written / status.position
    );
    let memory = figure("/proc/self/status", "VmHWM:") / 1000;
    let hash = store.with_machine(Machine::results_hash)?;
    Ok(format!(
        "{}, checkpoint {checkpoints:.2?}, maintain {maintenance:.2?}; memory {memory} MB; results {hash:016x}",
        applied?
    ))
}

/// What some slots took.
#[derive(Clone, Copy, Default)]
struct Tally {
    writes: u64,
    elapsed: Duration,
    applying: Duration,
    /// From a slot's being ready to its being applied, by the clock, less any wait for a core.
    longest: Duration,
    /// The sum of such waits that were over [`STALL`].
    stalled: Duration,
}

impl std::fmt::Display for Tally {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        let (rate, each) =
            (self.writes as f64 / self.elapsed.as_secs_f64(), self.applying.div_f64(self.writes as f64));
        let (longest, percent) = (self.longest, 100.0 * self.stalled.div_duration_f64(self.elapsed));
        write!(
            f,
            "{rate:.0} writes a second, stalled for {percent:.1}% of the time and at most {longest:.0?}; "
        )?;
        write!(f, "for each: apply {each:.2?}")
    }
}

/// The commands of the writes from `first` up to `end`, in one buffer as a lane's batch has them.
fn commands(first: u64, end: u64, load: &Load, rng: &mut ChaCha8Rng) -> Vec<Bytes> {
    let mut write = |number: u64| {
        let number = match number < load.keys && !load.unfilled {
            true => number,
            false if load.zipf => (load.keys as f64).powf(rng.random()) as u64 - 1,
            false => rng.random_range(0..load.keys),
        };
        let key = key(number, load);
        Write::put(Some(key.clone()), value(&key, load))
    };
    let command = |first: u64| {
        let writes = Vec::from_iter((first..end.min(first + load.batch)).map(&mut write));
        let number = first / load.batch;
        let client = ClientId { issued_at: 0, nonce: number % CLIENTS };
        let mut request = Request::append(RequestId { client, sequence: number / CLIENTS }, writes.clone());
        if load.services > 0 {
            request.service = service(client.nonce % load.services);
        }
        if load.etcd {
            let txn = Txn::of(writes.into_iter().map(Op::put).collect());
            request.operation = Operation::Txn { txn, holding: None, allowance: 0, keeps_history: true };
        }
        request.encode_at(ClusterVersion::NEWEST).1
    };
    let apart = Vec::from_iter((first..end).step_by(load.batch as usize).map(command));
    let mut buffer = Bytes::from(apart.concat());
    apart.iter().map(|command| buffer.split_to(command.len())).collect()
}

fn service(number: u64) -> ServiceName {
    ServiceName::parse(format!("service-{number}").as_bytes()).expect("it is valid")
}

/// Applies the first slot, and returns its last position.
fn grant_rights(store: &Store, load: &Load) -> Result<u64> {
    let put = |key: String, text: &'static str| Write::put(Some(key.into()), text.into());
    let grants =
        (0..load.services).map(|it| put(format!(".rights/{}", service(it)), "write service/\nwrite key/"));
    let id = RequestId { client: ClientId { issued_at: 0, nonce: CLIENTS }, sequence: 0 };
    let quota = put(".quotas/cluster".into(), "uncompacted_bytes 100000000000");
    let request = Request::append(id, grants.chain([quota]).collect());
    store.apply(1, None, Bytes::new(), [&request.encode_at(ClusterVersion::NEWEST).1])?;
    Ok(store.head().position)
}

fn apply(store: &Store, load: &Load) -> Result<Tally> {
    let (mut rng, total) =
        (ChaCha8Rng::seed_from_u64(0), load.overwrites + if load.unfilled { 0 } else { load.keys });
    let (before, step) = (grant_rights(store, load)?, load.slot_writes.next_multiple_of(load.batch));
    let firsts = (0..total).step_by(step as usize);
    let (sender, slots) = std::sync::mpsc::sync_channel(SLOTS_AHEAD);
    let (all, same) = (firsts.clone(), load.clone());
    std::thread::Builder::new().name("load".into()).spawn(move || {
        all.map(|first| commands(first, total.min(first + step), &same, &mut rng))
            .try_for_each(|it| sender.send(it))
    })?;
    let (started, mut tallies) = (Instant::now(), [Tally::default(); 2]);
    for (slot, first) in (2..).zip(firsts) {
        let (began, end) = (Instant::now(), total.min(first + step));
        let commands = slots.recv()?;
        sleep(Duration::from_secs_f64(first as f64 / load.rate).saturating_sub(started.elapsed()));
        let (ready, queued) = (Instant::now(), time_without_a_core());
        while !store.has_room() {
            sleep(Duration::from_millis(1));
        }
        let (answers, applying) = timed(|| store.apply(slot, None, Bytes::new(), &commands));
        let wait = ready.elapsed().saturating_sub(time_without_a_core() - queued);
        answers?;
        assert_eq!(store.head().position, before + end, "a write was refused");
        for tally in &mut tallies {
            tally.stalled += Some(wait).filter(|wait| *wait > STALL).unwrap_or_default();
            (tally.writes, tally.elapsed) = (tally.writes + end - first, tally.elapsed + began.elapsed());
            (tally.applying, tally.longest) = (tally.applying + applying, tally.longest.max(wait));
        }
        if 10 * end / total > 10 * first / total {
            println!("{end:>10}: {}", std::mem::take(&mut tallies[1]));
        }
    }
    Ok(tallies[0])
}

fn read(store: &Store, load: &Load) -> Result {
    const GETS: u32 = 20_000;
    let is_right =
        |entry: &quorumline_state::Entry| entry.value == entry.key.as_ref().map(|key| value(key, load));
    let keys: Vec<_> = (0..GETS).map(|number| key(u64::from(number) * 7919 % load.keys, load)).collect();
    let (found, gets) = timed(|| Vec::from_iter(keys.iter().map(|key| store.get(key).expect("get").entry)));
    assert!(found.iter().all(|entry| entry.as_ref().is_some_and(is_right)));
    let list = || {
        timed(|| {
            store.list(
                if load.short_keys { b"key/" } else { b"service/" },
                None,
                None,
                LISTED_KEYS,
                usize::MAX,
            )
        })
    };
    // The first pays for memory that the process has yet to touch.
    let (page, list) = (0..5).map(|_| list()).min_by_key(|(_, time)| *time).expect("there are some");
    let entries = page?.entries;
    assert!(entries.iter().all(is_right) && entries.is_sorted_by(|one, next| one.key < next.key));
    let (count, counting) =
        timed(|| store.count(Keys::default(), store.present_unless_hung().unwrap().unwrap().0.into()));
    assert_eq!(count?, load.keys + load.services + 1);
    println!("get: {:.1?}; list {} keys: {list:.1?}; count all: {counting:.1?}", gets / GETS, entries.len());
    Ok(())
}

/// Counts the round trips that it would take, as each batch of requests is answered at once.
fn transfer(name: &str, mut transfer: impl Transfer, source: &Store) -> Result {
    let (mut serving, mut receiving, mut round_trips) = (Duration::ZERO, Duration::ZERO, 0);
    while !transfer.is_done() {
        round_trips += 1;
        for request in std::iter::from_fn(|| transfer.poll_request()).collect::<Vec<_>>() {
            let (reply, time) = timed(|| source.serve(&request.bytes, u64::MAX));
            serving += time;
            let (handled, time) = timed(|| transfer.handle_response(request.id, Some(reply)));
            receiving += time;
            handled?;
        }
    }
    let megabytes = transfer.progress().received_bytes / 1_000_000;
    println!(
        "{name}: {megabytes} MB in {round_trips} round trips; source {serving:.1?}, receiver {receiving:.1?}"
    );
    Ok(())
}

fn thread_time() -> Duration {
    ClockId::CLOCK_THREAD_CPUTIME_ID.now().expect("Linux has this clock").into()
}

/// How long this thread has been ready to run, and has not. It is 0 where Linux does not say.
fn time_without_a_core() -> Duration {
    let text = std::fs::read_to_string("/proc/thread-self/schedstat").unwrap_or_default();
    Duration::from_nanos(text.split(' ').nth(1).and_then(|nanos| nanos.parse().ok()).unwrap_or(0))
}

fn timed<T>(work: impl FnOnce() -> T) -> (T, Duration) {
    let before = thread_time();
    (work(), thread_time() - before)
}

/// The number that follows a label in one of Linux's process files, or 0 elsewhere.
fn figure(file: &str, label: &str) -> u64 {
    let text = std::fs::read_to_string(file).unwrap_or_default();
    text.split_whitespace().skip_while(|word| *word != label).nth(1).and_then(|n| n.parse().ok()).unwrap_or(0)
}
