//! Three replicas take many small keys, restart, refill an emptied one under load, and give every key back.
//!
//! `cargo xtask keys N` runs this with N keys and prints the figures. Only the answers decide whether it passes.

use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use futures::future::join_all;
use quorumline_client::{Append, Client, Consistency, Error};

use crate::harness::Cluster;

const BATCH_KEYS: u64 = 250;
const WRITERS: usize = 48;
const VALUE_BYTES: usize = 64;
/// How long a replica may take to be ready, for each million keys.
const PATIENCE: Duration = Duration::from_secs(10);

fn setting(name: &str, default: u64) -> u64 {
    std::env::var(name).map_or(default, |text| text.parse().expect("a number"))
}

/// 24 bytes, in another order than the numbers.
fn key(number: u64) -> String {
    format!("k/{:012x}/{number:09}", number.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 16)
}

fn value(number: u64, version: u64) -> Vec<u8> {
    let mut value = [number.to_le_bytes(), version.to_le_bytes()].concat();
    value.resize(VALUE_BYTES, 7);
    value
}

/// For each batch of keys, how often it has been written, and the position of its first key.
struct Written(Vec<Mutex<(u64, u64)>>);

impl Written {
    async fn write(&self, client: &Client, batch: u64) {
        let version = self.0[batch as usize].lock().unwrap().0 + 1;
        let numbers = batch * BATCH_KEYS..(batch + 1) * BATCH_KEYS;
        let append =
            numbers.fold(Append::new(), |append, number| append.put(key(number), value(number, version)));
        let append = append.with_id(client.request_id().await.unwrap());
        let position = loop {
            match client.append(append.clone()).await {
                Err(Error::OutcomeUnknown { .. } | Error::Unavailable { .. }) => {}
                answer => break answer.unwrap(),
            }
        };
        *self.0[batch as usize].lock().unwrap() = (version, position);
    }

    /// Returns the keys a second in the slowest tenth.
    async fn load(&self, cluster: &Cluster, keys_per_second: u64) -> f64 {
        let (next, batches, started) = (AtomicU64::new(0), self.0.len() as u64, Instant::now());
        let tenths = Mutex::new((started, f64::INFINITY));
        let writer = async |client: Client| {
            while let batch = next.fetch_add(1, Relaxed)
                && batch < batches
            {
                let due = Duration::from_secs_f64((batch * BATCH_KEYS) as f64 / keys_per_second as f64);
                tokio::time::sleep(due.saturating_sub(started.elapsed())).await;
                self.write(&client, batch).await;
                if (batch + 1) * 10 / batches > batch * 10 / batches {
                    let (since, slowest) = &mut *tenths.lock().unwrap();
                    let rate = (batches * BATCH_KEYS / 10) as f64 / since.elapsed().as_secs_f64();
                    (*since, *slowest) = (Instant::now(), slowest.min(rate));
                    println!(
                        "{} keys, {rate:.0} a second, {} MiB",
                        (batch + 1) * BATCH_KEYS,
                        memory_mib(cluster)
                    );
                }
            }
        };
        join_all((0..WRITERS).map(|_| writer(cluster.client()))).await;
        tenths.into_inner().unwrap().1
    }

    async fn check(&self, client: &Client) {
        let count = async |prefix: String| {
            let (mut page, mut count, mut last) = (Default::default(), 0, String::new());
            loop {
                let listed = client.list_page(&prefix, page, Consistency::Linearizable).await.unwrap();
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
        };
        let counts: Vec<u64> = join_all((0..16).map(|digit| count(format!("k/{digit:x}")))).await;
        assert_eq!(counts.iter().sum::<u64>(), self.0.len() as u64 * BATCH_KEYS);
    }
}

/// The most that any replica has used since it started.
fn memory_mib(cluster: &Cluster) -> u64 {
    let peak = |index| {
        let status = std::fs::read_to_string(format!("/proc/{}/status", cluster.process_id(index))).unwrap();
        status.split_whitespace().skip_while(|word| *word != "VmHWM:").nth(1).unwrap().parse::<u64>().unwrap()
    };
    cluster.running().map(peak).max().unwrap() >> 10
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

/// Also gives the p99 and the longest of another writer's waits meanwhile.
async fn with_bystander<T>(cluster: &Cluster, work: impl Future<Output = T>) -> (T, String) {
    let (client, (stop, stopped)) = (cluster.client(), tokio::sync::oneshot::channel::<()>());
    client.append(Append::new().put("bystander", "")).await.unwrap();
    let bystander = tokio::spawn(async move {
        let mut waits = Vec::new();
        while waits.is_empty() || stopped.is_empty() {
            let sent = Instant::now();
            client.append(Append::new().put("bystander", "")).await.unwrap();
            waits.push(sent.elapsed());
            tokio::time::sleep(Duration::from_millis(5)).await;
        }
        waits
    });
    let result = work.await;
    _ = stop.send(());
    let mut waits = bystander.await.unwrap();
    waits.sort();
    (result, format!("p99 {:.0?}, longest {:.0?}", waits[waits.len() * 99 / 100], waits[waits.len() - 1]))
}

async fn until_current(cluster: &Cluster, index: usize, keys: u64) -> Duration {
    let (started, client) = (Instant::now(), cluster.client_of(index));
    while client.get(key(0), Consistency::Linearizable).await.is_err() {
        let patience = crate::harness::PATIENCE + PATIENCE * (keys / 1_000_000) as u32;
        assert!(started.elapsed() < patience, "replica {index} does not answer");
        tokio::time::sleep(Duration::from_millis(20)).await;
    }
    started.elapsed()
}

#[tokio::test(flavor = "multi_thread")]
async fn three_replicas_keep_many_keys_through_a_restart_and_a_refill() {
    let batches = setting("QUORUMLINE_KEYS", 200_000).div_ceil(BATCH_KEYS);
    let (keys, written) = (batches * BATCH_KEYS, Written((0..batches).map(|_| Mutex::default()).collect()));
    // Most keys outlive the log, at any size.
    let retained_bytes = (keys * 20).clamp(1 << 20, 2_000_000_000) as i64;
    let cluster = Cluster::found(3, &["init", "--open"]).with("storage", "retained_bytes", retained_bytes);
    let mut cluster = cluster.with("memory", "limit_bytes", 4i64 << 30).started().await;

    let ((), idle) = with_bystander(&cluster, tokio::time::sleep(Duration::from_secs(1))).await;
    let load = written.load(&cluster, setting("QUORUMLINE_KEYS_PER_SECOND", u64::MAX));
    let (rate, loading) = with_bystander(&cluster, load).await;
    let memory = memory_mib(&cluster);

    cluster.kill(&[0, 1, 2]);
    (0..3).for_each(|index| cluster.spawn(index));
    let restart = join_all((0..3).map(|index| until_current(&cluster, index, keys))).await.into_iter().max();
    for index in 0..3 {
        cluster.until_ready(index).await;
    }

    cluster.kill(&[2]);
    std::fs::remove_dir_all(cluster.data(2)).unwrap();
    crate::harness::succeed(&mut cluster.command_for("rejoin", 2));
    cluster.spawn(2);
    let (client, mut batch) = (cluster.client(), 0);
    let overwrite = async || {
        batch = (batch + 7919) % batches;
        tokio::join!(written.write(&client, batch), tokio::time::sleep(Duration::from_millis(100)));
    };
    let (refill, refilling) =
        with_bystander(&cluster, beside(until_current(&cluster, 2, keys), overwrite)).await;
    println!("restarted in {:.1?}, refilled in {refill:.1?}; checking every key", restart.unwrap());

    written.check(&cluster.client_of(2)).await;
    println!(
        "{keys} keys, at least {rate:.0} a second, {} MiB; restart {:.1?}, refill {refill:.1?}. Another writer: \
         idle {idle}; loading {loading}; refilling {refilling}",
        memory.max(memory_mib(&cluster)),
        restart.unwrap()
    );
}
