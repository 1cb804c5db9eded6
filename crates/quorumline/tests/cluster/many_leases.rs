//! Many leases, each renewed by a call of its own every 10 s, while three of seven replicas fail.
//!
//! `LEASES=130000 cargo nextest run --cargo-profile sim -p quorumline many_leases --no-capture` is the full size.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use futures::{StreamExt, stream};
use quorumline_client::Consistency::Linearizable;
use quorumline_client::{Append, Client, Keys, LeaseId, ReadOp};
use tokio::time::{Instant, sleep, sleep_until};

use super::harness::{Cluster, eventually};

const INTERVAL: Duration = Duration::from_secs(10);
const TTL: Duration = Duration::from_secs(30);

async fn key_count(client: &Client) -> u64 {
    client
        .range(ReadOp { count_only: true, ..ReadOp::new(Keys::prefix("nodes/")) }, Linearizable)
        .await
        .unwrap()
        .count
}

/// Another writer's p99 while `work` runs.
async fn p99_during(client: &Client, work: impl Future<Output = ()>) -> Duration {
    let (is_over, mut waits) = (AtomicBool::new(false), Vec::new());
    let write = async {
        while !is_over.load(Relaxed) {
            let began = Instant::now();
            client.append(Append::new().put("other", "")).await.unwrap();
            waits.push(began.elapsed());
            sleep(Duration::from_millis(5)).await;
        }
    };
    tokio::join!(write, async { (work.await, is_over.store(true, Relaxed)) });
    waits.sort();
    waits[waits.len() * 99 / 100]
}

/// The processor time that a replica has used, and its peak memory in MiB.
fn usage(cluster: &Cluster, index: usize) -> (Duration, u64) {
    let read = |file| std::fs::read_to_string(format!("/proc/{}/{file}", cluster.process_id(index))).unwrap();
    let ticks: u64 = read("stat").split(' ').skip(13).take(2).map(|it| it.parse::<u64>().unwrap()).sum();
    let kib = read("status")
        .lines()
        .find_map(|line| line.strip_prefix("VmHWM:")?.trim_end_matches("kB").trim().parse::<u64>().ok());
    (Duration::from_millis(10 * ticks), kib.unwrap() >> 10)
}

#[tokio::test(flavor = "multi_thread")]
async fn none_ends_early_when_three_replicas_fail_and_all_end_once_they_are_left_alone() {
    let count: u32 = std::env::var("LEASES").map_or(2000, |count| count.parse().unwrap());
    let mut cluster = Cluster::start(7).await;
    let (client, other) = (cluster.client(), cluster.client());
    let usual = p99_during(&other, sleep(INTERVAL / 4)).await;

    let began = Instant::now();
    // Each lease is granted in the first interval, and renewed in each of the next four.
    let hold = |number: u32| {
        let (client, first) = (client.clone(), began + INTERVAL * number / count);
        tokio::spawn(async move {
            sleep_until(first).await;
            let lease = client.grant_as(LeaseId(i64::from(number) + 1), TTL).await.unwrap();
            client.append(Append::new().put_granted(format!("nodes/{number}"), "up", lease)).await.unwrap();
            for round in 1..=4 {
                sleep_until(first + INTERVAL * round).await;
                assert_eq!(
                    client.keep_alive(&[lease]).await,
                    Ok(vec![Some(TTL)]),
                    "lease {number} ended early"
                );
            }
        })
    };
    let holders = Vec::from_iter((0..count).map(hold));
    sleep_until(began + 2 * INTERVAL).await;
    let (busy_before, _) = usage(&cluster, 6);
    let renewing = p99_during(&other, sleep(INTERVAL)).await;
    let cores = (usage(&cluster, 6).0 - busy_before).div_duration_f64(INTERVAL);
    cluster.kill(&[0, 1, 2]);
    let failing =
        p99_during(&other, stream::iter(holders).for_each(async |holder| holder.await.unwrap())).await;
    assert_eq!(key_count(&client).await, u64::from(count));

    let expiring = p99_during(&other, async {
        sleep_until(began + 4 * INTERVAL + TTL - Duration::from_secs(1)).await;
        assert_eq!(key_count(&client).await, u64::from(count));
        sleep(INTERVAL).await;
        eventually("all have ended", async || (key_count(&client).await == 0).then_some(())).await;
    })
    .await;
    let (late, (_, mib)) = (began.elapsed().saturating_sub(5 * INTERVAL + TTL), usage(&cluster, 6));
    println!(
        "{count} leases: {cores:.2} cores and {mib} MiB at a replica; the last ended {late:.1?} late; another writer's p99: \
         {usual:.0?} before, {renewing:.0?} while they are renewed, {failing:.0?} with three killed, {expiring:.0?} while they end"
    );
}
