//! Measures the store alone on a real disk: `measure FOLDER KEYS APPENDS uniform|zipf [RATE]`.
//!
//! Writes each key once, then makes that many more appends of 1 KB, as fast as the store takes them or
//! at most `RATE` a second. Then it reopens the store, and catches a second one up from it.

use std::error::Error;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::thread::sleep;
use std::time::{Duration, Instant};

use bytes::Bytes;
use quorumline_state::{ClientId, Request, RequestId, Write};
use quorumline_storage::disk::RealDisk;
use quorumline_storage::store::{Backfill, CatchUp, Limits, Store, Transfer};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

type Result<T = ()> = std::result::Result<T, Box<dyn Error>>;

const RETAINED_BYTES: u64 = 2_000_000_000;
const SLOT_APPENDS: u64 = 200;
const CLIENTS: u64 = 400;

struct Load {
    keys: u64,
    appends: u64,
    is_zipf: bool,
    rate: f64,
}

fn main() -> Result {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    let [folder, keys, appends, skew, rate @ ..] = &arguments[..] else {
        return Err("usage: measure FOLDER KEYS APPENDS uniform|zipf [RATE]".into());
    };
    let rate = rate.first().map_or(Ok(f64::INFINITY), |rate| rate.parse())?;
    let load = Load { keys: keys.parse()?, appends: appends.parse()?, is_zipf: skew == "zipf", rate };
    let [first, second] = ["first", "second"].map(|name| Path::new(folder).join(name));
    [&first, &second].into_iter().try_for_each(std::fs::create_dir_all)?;
    let limits = Limits::new(RETAINED_BYTES);

    fill(&Store::create(Arc::new(RealDisk::lock(&first)?), limits, 0, Bytes::new())?, &load, &first)?;
    let started = Instant::now();
    let store = Store::open(Arc::new(RealDisk::lock(&first)?), limits)?;
    println!("reopen: {:.2?}", started.elapsed());

    let started = Instant::now();
    for number in 0..100_000 {
        store.get(&key(number * 7919 % load.keys))?.entry.ok_or("a key is missing")?;
    }
    println!("get: {:.1?} each", started.elapsed() / 100_000);

    let receiver = Store::create(Arc::new(RealDisk::lock(&second)?), limits, 0, Bytes::new())?;
    transfer("catch-up", CatchUp::new(receiver.clone(), vec![0]), &store)?;
    transfer("backfill", Backfill::new(receiver, vec![0]), &store)?;
    println!("peak memory with both stores: {} MB", figure("/proc/self/status", "VmHWM:") / 1000);
    Ok(())
}

/// Scattered, so that the order of writing is not the order of keys.
fn key(number: u64) -> Bytes {
    format!("service/{:016x}", number.wrapping_mul(0x9e37_79b9_7f4a_7c15)).into()
}

fn fill(store: &Store, load: &Load, folder: &Path) -> Result {
    let (done, disk_bytes_max) = (AtomicBool::new(false), AtomicU64::new(0));
    std::thread::scope(|scope| {
        scope.spawn(|| {
            while !done.load(Relaxed) {
                (0..100)
                    .take_while(|_| !store.wants_checkpoint())
                    .for_each(|_| sleep(Duration::from_millis(10)));
                store.checkpoint().expect("checkpoint");
                let files = folder.read_dir().into_iter().flatten().flatten();
                disk_bytes_max
                    .fetch_max(files.flat_map(|file| file.metadata()).map(|m| m.len()).sum(), Relaxed);
            }
            println!("checkpoints: {:.1} s of CPU", thread_cpu_s());
        });
        scope.spawn(|| {
            while !done.load(Relaxed) {
                if !store.maintain().expect("maintain") {
                    sleep(Duration::from_millis(50));
                }
            }
            println!("maintenance: {:.1} s of CPU", thread_cpu_s());
        });
        let applied = apply(store, load);
        done.store(true, Relaxed);
        applied
    })?;
    store.checkpoint()?;
    let (status, written) = (store.status(), figure("/proc/self/io", "wchar:"));
    let [log, disk, peak] =
        [status.log_bytes, status.disk_bytes, disk_bytes_max.into_inner()].map(|b| b / 1_000_000);
    println!("log: {log} MB; disk: {disk} MB, at most {peak} MB");
    println!("written for each byte of value: {:.2}", written as f64 / (1000 * status.position) as f64);
    println!("peak memory: {} MB", figure("/proc/self/status", "VmHWM:") / 1000);
    Ok(())
}

fn apply(store: &Store, load: &Load) -> Result {
    let (mut rng, value) = (ChaCha8Rng::seed_from_u64(0), Bytes::from(vec![7; 1000]));
    let mut command = |number: u64| {
        let chosen = match number < load.keys {
            true => number,
            false if load.is_zipf => (load.keys as f64).powf(rng.random()) as u64 - 1,
            false => rng.random_range(0..load.keys),
        };
        let client = ClientId { issued_at: 0, nonce: number % CLIENTS };
        let writes = vec![Write::put(Some(key(chosen)), value.clone())];
        Request::append(RequestId { client, sequence: number / CLIENTS }, writes).encode().1
    };
    let (started, total) = (Instant::now(), load.keys + load.appends);
    let (mut applying, mut longest, mut without_room) = (Duration::ZERO, Duration::ZERO, Duration::ZERO);
    for (slot, first) in (1..).zip((0..total).step_by(SLOT_APPENDS as usize)) {
        let commands: Vec<_> = (first..total.min(first + SLOT_APPENDS)).map(&mut command).collect();
        sleep(Duration::from_secs_f64(first as f64 / load.rate).saturating_sub(started.elapsed()));
        let ready = Instant::now();
        while !store.has_room() {
            sleep(Duration::from_millis(1));
        }
        let began = Instant::now();
        store.apply(slot, None, Bytes::new(), &commands)?;
        without_room += began - ready;
        (applying, longest) = (applying + began.elapsed(), longest.max(began.elapsed()));
    }
    let (rate, each) = (total as f64 / started.elapsed().as_secs_f64(), applying.div_f64(total as f64));
    println!(
        "apply: {rate:.0} a second, {each:.1?} each; longest slot {longest:.1?}; no room for {without_room:.1?}"
    );
    Ok(())
}

/// Counts the round trips that it would take, as each batch of requests is answered at once.
fn transfer(name: &str, mut transfer: impl Transfer, source: &Store) -> Result {
    let (started, mut round_trips) = (Instant::now(), 0);
    while !transfer.is_done() {
        round_trips += 1;
        for request in std::iter::from_fn(|| transfer.poll_request()).collect::<Vec<_>>() {
            transfer.handle_response(request.id, Some(source.serve(&request.bytes, u64::MAX)))?;
        }
    }
    let megabytes = transfer.progress().received_bytes / 1_000_000;
    println!("{name}: {megabytes} MB in {round_trips} round trips, {:.1?} on one thread", started.elapsed());
    Ok(())
}

fn thread_cpu_s() -> f64 {
    let stat = std::fs::read_to_string("/proc/thread-self/stat").unwrap_or_default();
    stat.split(' ').skip(13).take(2).flat_map(str::parse::<f64>).sum::<f64>() / 100.0
}

/// The number that follows a label in one of Linux's process files, or 0 elsewhere.
fn figure(file: &str, label: &str) -> u64 {
    let text = std::fs::read_to_string(file).unwrap_or_default();
    text.split_whitespace().skip_while(|word| *word != label).nth(1).and_then(|n| n.parse().ok()).unwrap_or(0)
}
