//! Three replicas take many small keys, and restart. Then, under load, they refill an emptied replica, repair a damaged file and fill
//! a follower. Both give every key back, while a writer overwrites other keys as fast as it can.

use std::fs;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::{LazyLock, Mutex};
use std::time::{Duration, Instant};

use futures::future::join_all;
use quorumline_client::{Append, Client, Consistency, Error};
use tokio::time::sleep;

use crate::harness::{Cluster, PATIENCE, succeed};
use crate::process::Follower;
use crate::site::{Site, Usage, phase_time, setting, size};

const BATCH_KEYS: u64 = 250;
const WRITERS: usize = 48;
static VALUE_BYTES: LazyLock<usize> = LazyLock::new(|| setting("QUORUMLINE_VALUE_BYTES", 64));
/// How much longer a node may take to be current, for each million keys.
const PATIENCE_PER_MILLION: Duration = Duration::from_secs(10);

/// 24 bytes, in another order than the numbers.
fn key(number: u64) -> String {
    format!("k/{:012x}/{number:09}", number.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 16)
}

fn value(number: u64, version: u64) -> Vec<u8> {
    let mut value = [number.to_le_bytes(), version.to_le_bytes()].concat();
    value.resize(*VALUE_BYTES, 7);
    value
}

async fn append(client: &Client, append: Append) -> u64 {
    let append = append.with_id(client.request_id().await.unwrap());
    loop {
        match client.append(append.clone()).await {
            Err(Error::OutcomeUnknown { .. } | Error::Unavailable { .. }) => {}
            answer => return answer.unwrap(),
        }
    }
}

/// For each batch of keys, how often it has been written, and the position of its first key.
struct Written(Vec<Mutex<(u64, u64)>>);

impl Written {
    fn keys(&self) -> u64 {
        self.0.len() as u64 * BATCH_KEYS
    }

    async fn write(&self, client: &Client, batch: u64) {
        let version = self.0[batch as usize].lock().unwrap().0 + 1;
        let numbers = batch * BATCH_KEYS..(batch + 1) * BATCH_KEYS;
        let puts = numbers.fold(Append::new(), |puts, number| puts.put(key(number), value(number, version)));
        let position = append(client, puts).await;
        *self.0[batch as usize].lock().unwrap() = (version, position);
    }

    /// Writes this tenth of the keys, and returns how many that was in a second.
    async fn load(&self, clients: &[Client], tenth: u64) -> f64 {
        let rate = setting("QUORUMLINE_KEYS_PER_SECOND", usize::MAX) as f64;
        let [first, end] = [tenth, tenth + 1].map(|tenth| self.0.len() as u64 * tenth / 10);
        let (next, started) = (AtomicU64::new(first), Instant::now());
        let writer = async |client| {
            while let batch = next.fetch_add(1, Relaxed)
                && batch < end
            {
                let due = Duration::from_secs_f64(((batch - first) * BATCH_KEYS) as f64 / rate);
                sleep(due.saturating_sub(started.elapsed())).await;
                self.write(client, batch).await;
            }
        };
        join_all(clients.iter().map(writer)).await;
        ((end - first) * BATCH_KEYS) as f64 / started.elapsed().as_secs_f64()
    }

    /// Overwrites evenly among the first so many keys for one phase, and returns how many that was in a second.
    async fn overwrite(&self, clients: &[Client], keys: u64) -> f64 {
        // No two writers share a batch.
        let (rows, started) = (keys.min(self.keys()) / BATCH_KEYS / WRITERS as u64, Instant::now());
        let writer = async |(column, client): (u64, &Client)| {
            let mut count = 0;
            while rows > 0 && started.elapsed() < phase_time() {
                self.write(client, count * 7919 % rows * WRITERS as u64 + column).await;
                count += 1;
            }
            count * BATCH_KEYS
        };
        let counts = join_all((0..).zip(clients).map(writer)).await;
        counts.iter().sum::<u64>() as f64 / started.elapsed().as_secs_f64()
    }

    /// Runs `work`, while 2,500 keys a second are overwritten.
    async fn while_overwriting<T>(&self, client: &Client, work: impl Future<Output = T>) -> T {
        let mut batch = 0;
        let overwrite = async || {
            batch = (batch + 7919) % self.0.len() as u64;
            tokio::join!(self.write(client, batch), sleep(Duration::from_millis(100)));
        };
        beside(work, overwrite).await
    }

    async fn until_current(&self, client: &Client) -> Duration {
        let started = Instant::now();
        while client.get(key(0), Consistency::Linearizable).await.is_err() {
            let patience = PATIENCE + PATIENCE_PER_MILLION * (self.keys() / 1_000_000) as u32;
            assert!(started.elapsed() < patience, "a node does not answer");
            sleep(Duration::from_millis(20)).await;
        }
        started.elapsed()
    }

    /// Sixteen listings at once, each at a position of its own.
    async fn check(&'static self, client: Client) {
        let check_digit = |digit: u8| {
            let client = client.clone();
            tokio::spawn(async move { self.check_prefix(&client, &format!("k/{digit:x}")).await })
        };
        let counts = join_all((0..16).map(check_digit)).await;
        assert_eq!(counts.into_iter().map(Result::unwrap).sum::<u64>(), self.keys());
    }

    async fn check_prefix(&self, client: &Client, prefix: &str) -> u64 {
        let (mut page, mut count, mut last) = (Default::default(), 0, String::new());
        loop {
            let listed = client.list_page(prefix, page, Consistency::Linearizable).await.unwrap();
            for entry in listed.entries {
                let number: u64 = entry.key[15..].parse().unwrap();
                let (version, first) = *self.0[(number / BATCH_KEYS) as usize].lock().unwrap();
                assert_eq!(entry.position, first + number % BATCH_KEYS, "{}", entry.key);
                assert!(
                    entry.value == value(number, version) && entry.key == key(number) && entry.key > last
                );
                (count, last) = (count + 1, entry.key);
            }
            page = listed.next_page;
            if page.is_empty() {
                return count;
            }
        }
    }
}

/// Runs `work`, while `beside` repeats.
async fn beside<T>(work: impl Future<Output = T>, mut beside: impl AsyncFnMut()) -> T {
    let is_done = AtomicBool::new(false);
    let repeat = async {
        while !is_done.load(Relaxed) {
            beside().await;
        }
    };
    tokio::join!(async { (work.await, is_done.store(true, Relaxed)).0 }, repeat).0
}

/// The most that any replica has used since it started.
fn memory_mib(cluster: &Cluster) -> u64 {
    cluster.running().map(|index| Usage::of(cluster.process_id(index)).peak_mib).max().unwrap()
}

/// The files of a store, each after its size.
fn store_files(store: &Path) -> impl Iterator<Item = (u64, PathBuf)> {
    let files = fs::read_dir(store).unwrap().flatten();
    files.filter_map(|file| Some((file.metadata().ok()?.len(), file.path())))
}

fn speed(store: &Path, took: Duration) -> String {
    let megabytes = store_files(store).map(|(bytes, _)| bytes).sum::<u64>() as f64 / 1e6;
    format!("{took:.1?} ({:.0} MB/s)", megabytes / took.as_secs_f64())
}

/// Spoils the end of the largest compacted segment that the manifest names. A start reads that.
fn damage(store: &Path) {
    let manifest = String::from_utf8_lossy(&fs::read(store.join("manifest")).unwrap()).into_owned();
    let counts = |name: &str| name.starts_with("thinned-") && manifest.contains(name);
    let compacted =
        store_files(store).filter(|(_, path)| counts(path.file_name().unwrap().to_str().unwrap()));
    let (bytes, path) = compacted.max().unwrap();
    fs::File::options().write(true).open(path).unwrap().write_all_at(b"damage", bytes - 6).unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn many_keys_outlast_a_restart_a_refill_and_damage_and_reach_a_follower() {
    let written =
        Written((0..size(200_000).div_ceil(BATCH_KEYS as usize)).map(|_| Mutex::default()).collect());
    let (keys, written) = (written.keys(), &*Box::leak(Box::new(written)));
    // Most keys outlive the log, at any size.
    let retained_bytes = (keys * 20).clamp(1 << 20, 2_000_000_000) as i64;
    let cluster = Cluster::found(3, &["init"]).with("storage", "retained_bytes", retained_bytes);
    let mut site = Site::of(cluster.with("memory", "limit_bytes", 4i64 << 30)).await;
    let clients = Vec::from_iter((0..WRITERS).map(|_| site.cluster.client()));

    let (mut rate, mut memory) = (f64::MAX, 0);
    for (name, tenths) in [("loading", 0..9), ("loading while a replica is killed", 9..10)] {
        let load = async {
            for tenth in tenths.clone() {
                memory = memory.max(memory_mib(&site.cluster));
                if tenth == 9 {
                    site.cluster.signal(0, nix::sys::signal::Signal::SIGKILL);
                }
                let tenths_rate = written.load(&clients, tenth).await;
                rate = rate.min(tenths_rate);
                eprintln!("{} keys, {tenths_rate:.0} a second, {memory} MiB", keys * (tenth + 1) / 10);
            }
        };
        site.phase(name, load).await;
    }
    site.cluster.until_ended(0).await;
    site.cluster.spawn(0);
    let caught_up = site.phase("as that returns", written.until_current(&site.cluster.client_of(0))).await;
    // The overwrites would hide a write that was lost at the kill.
    written.check(site.cluster.client_of(0)).await;
    let (few, all) = (written.overwrite(&clients, 100_000).await, written.overwrite(&clients, keys).await);
    eprintln!("overwriting 100,000 of them {few:.0} a second, and all {all:.0}");
    memory = memory.max(memory_mib(&site.cluster));

    site.cluster.kill(&[0, 1, 2]);
    (0..3).for_each(|index| site.cluster.spawn(index));
    let replicas = [0, 1, 2].map(|index| site.cluster.client_of(index));
    let restart =
        join_all(replicas.iter().map(|it| written.until_current(it))).await.into_iter().max().unwrap();
    for index in 0..3 {
        site.cluster.until_ready(index).await;
    }

    site.cluster.kill(&[2]);
    fs::remove_dir_all(site.cluster.data(2)).unwrap();
    succeed(&mut site.cluster.command_for("rejoin", 2));
    site.cluster.spawn(2);
    let fill =
        async |client: Client| written.while_overwriting(&clients[0], written.until_current(&client)).await;
    let refill = site.phase("refilling", fill(site.cluster.client_of(2))).await;
    let refill = speed(&site.cluster.data(2).join("store"), refill);
    site.cluster.until_ready(2).await;

    site.cluster.kill(&[2]);
    damage(&site.cluster.data(2).join("store"));
    site.cluster.spawn(2);
    let repair = site.phase("repairing", fill(site.cluster.client_of(2))).await;
    site.cluster.until_logged(2, "kept the Store's sound files").await;

    clients[0].append(Append::new().put(".rights/follower", "read")).await.unwrap();
    let follower = Follower::start(&site.cluster, "follower", &site.cluster.addresses(), &[]);
    let followed = site.phase("filling a follower", fill(follower.client())).await;
    let followed = speed(&follower.folder.join("data"), followed);
    eprintln!("refill {refill}, repair {repair:.1?}, follower {followed}; checking every key");

    let checks = join_all([site.cluster.client_of(2), follower.client()].map(|client| written.check(client)));
    let (flood, began) =
        (Append::new().put("flood", vec![0; keys.min(10_000_000) as usize / 100]), Instant::now());
    beside(checks, async || _ = append(&clients[0], flood.clone()).await).await;
    site.report(&format!(
        "{keys} keys, at least {rate:.0} a second, {} MiB; overwriting 100,000 of them {few:.0} a second, and all {all:.0}; \
         catching up on a tenth {caught_up:.1?}, restart {restart:.1?}, \
         refill {refill}, a damaged file {repair:.1?}, a new follower {followed}, listing all {:.1?}",
        memory.max(memory_mib(&site.cluster)),
        began.elapsed()
    ));
}
