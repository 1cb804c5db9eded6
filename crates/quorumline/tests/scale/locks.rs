//! Many waiters for one lock, each with a client of its own.

use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use futures::future::try_join_all;
use quorumline_client::{Append, Client};

use crate::harness::{eventually, leased_keys};
use crate::site::{Site, quantiles, size};

const KEY: &str = "crowd/lock";
const TTL: Duration = Duration::from_secs(600);

/// Lines the clients up one by one, and returns the work of letting them through, which gives each handover's time.
async fn line_up(site: &Site, clients: &[Client]) -> impl Future<Output = Vec<Duration>> + use<> {
    let (held, root) = (clients[0].lock(KEY, "", TTL).await.unwrap(), site.cluster.client());
    let (is_held, turns) = (Arc::new(AtomicBool::new(false)), Arc::new(Mutex::new(Vec::new())));
    let mut waiters = Vec::new();
    for (number, client) in clients.iter().cloned().enumerate() {
        eventually("all before it wait", async || {
            leased_keys(&root).await.filter(|it| *it == number as u64 + 1)
        })
        .await;
        let (is_held, turns) = (is_held.clone(), turns.clone());
        waiters.push(tokio::spawn(async move {
            let lock = client.lock(KEY, number.to_string(), TTL).await.unwrap();
            assert!(!is_held.swap(true, SeqCst), "two holders");
            turns.lock().unwrap().push((number, lock.lease().token, Instant::now()));
            tokio::task::yield_now().await;
            is_held.store(false, SeqCst);
            lock.unlock().await.unwrap();
        }));
    }
    eventually("all wait", async || leased_keys(&root).await.filter(|it| *it == clients.len() as u64 + 1))
        .await;
    async move {
        held.unlock().await.unwrap();
        try_join_all(waiters).await.unwrap();
        let turns = turns.lock().unwrap();
        let handover = |[(before, old, since), (after, new, at)]: &[(usize, u64, Instant); 2]| {
            assert!(
                before < after && old < new,
                "waiter {after} had the token {new}, after {before} had {old}"
            );
            *at - *since
        };
        turns.array_windows().map(handover).collect()
    }
}

async fn commit_time(client: &Client) -> Duration {
    let mut waits = Vec::new();
    for _ in 0..50 {
        let began = Instant::now();
        client.append(Append::new().put("crowd/key", "")).await.unwrap();
        waits.push(began.elapsed());
    }
    quantiles(waits, [0.5])[0]
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn waiters_get_one_lock_in_order_of_arrival_also_when_a_replica_is_killed() {
    let (mut site, mut figures) = (Site::start(3).await, Vec::new());
    let clients = Vec::from_iter((0..size(40)).map(|_| site.client()));
    for (phase, killed) in [("while they take turns", &[][..]), ("with a replica killed", &[0])] {
        let (commit, turns) = (commit_time(&clients[0]).await, line_up(&site, &clients).await);
        site.cluster.kill(killed);
        let handovers = site.phase(phase, turns).await;
        let rate = handovers.len() as f64 / handovers.iter().sum::<Duration>().as_secs_f64();
        let [median, longest] = quantiles(handovers, [0.5, 1.0]);
        let commits = median.div_duration_f64(commit);
        figures.push(format!(
            "{rate:.0} handovers a second, median {median:.1?} or {commits:.2} commits, longest {longest:.0?}"
        ));
    }
    site.report(&format!(
        "{} waiters, in order: {}",
        clients.len(),
        figures.join("; with a replica killed: ")
    ));
}
