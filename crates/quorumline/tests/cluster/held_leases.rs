//! The wait for leases after a move.

use std::time::{Duration, Instant};

use quorumline_client::{Append, Consistency, Error};
use tokio::task::JoinSet;

use crate::harness::{Cluster, eventually, refuse, succeed};

const TTL: Duration = Duration::from_secs(600);

async fn at_version_2(size: usize) -> Cluster {
    let file = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/cluster/unmarked.backup");
    Cluster::found(size, &["restore", file, "--open", "--hold-leases", "0s"]).started().await
}

async fn moved(mut cluster: Cluster, options: &[&str]) -> Cluster {
    cluster.stop(0).await;
    succeed(cluster.command_for("vouch", 0).args(options));
    cluster.started().await
}

/// Asks until there is a verdict.
async fn is_held_back<T>(ask: impl AsyncFn() -> Result<T, Error>) -> bool {
    let verdict = async || match ask().await {
        Ok(_) => Some(false),
        Err(error) => error.is_lease_held_back().then_some(true),
    };
    eventually("the request passes or is held back", verdict).await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_move_deletes_no_key_whose_holder_keeps_asking_for_a_renewal() {
    let play = async |cluster: Cluster, options: &[&str], may_confirm: bool| {
        let ttl = Duration::from_secs(10);
        cluster.client().try_acquire("lengthens the wait", "", TTL).await.unwrap();
        let (lease, _) = cluster.client().try_acquire("leader", "", ttl).await.unwrap();
        let cluster = moved(cluster, options).await;
        let (client, began) = (cluster.client(), Instant::now());
        while began.elapsed() < 2 * ttl {
            match client.renew(lease).await {
                Ok(()) => assert!(may_confirm, "a renewal is confirmed after a vouch with {options:?}"),
                Err(error) => assert!(error.is_lease_held_back(), "{error}"),
            }
            tokio::time::sleep(ttl / 20).await;
        }
        assert!(client.get("leader", Consistency::Linearizable).await.unwrap().entry.is_some());
    };
    let at_both_versions = async |options: &[&str]| {
        let (old, new) = tokio::join!(at_version_2(1), Cluster::start(1));
        // Version 3 confirms them after a plain move that took less than the time to live.
        tokio::join!(play(old, options, false), play(new, options, options.is_empty()));
    };
    tokio::join!(at_both_versions(&[]), at_both_versions(&["--accept-data-loss"]));
}

#[tokio::test(flavor = "multi_thread")]
async fn at_version_2_no_grant_or_renewal_passes_while_a_moved_cluster_starts() {
    let mut cluster = at_version_2(3).await;
    let (lease, _) = cluster.client().try_acquire("job", "", TTL).await.unwrap();
    cluster.kill(&[0, 1, 2]);
    (0..3).for_each(|index| cluster.vouch(index));
    (0..2).for_each(|index| cluster.spawn(index));
    // New clients keep coming, since one that backs off would miss the moment before the move is applied.
    let mut attempts = JoinSet::new();
    for number in 0..200 {
        let [renewer, granter] = [(); 2].map(|()| cluster.client_of(number % 2));
        attempts.spawn(async move { renewer.renew(lease).await });
        attempts.spawn(async move { granter.grant(TTL).await.map(drop) });
        tokio::time::sleep(Duration::from_millis(2)).await;
    }
    assert_eq!(attempts.join_all().await.iter().filter(|answer| answer.is_ok()).count(), 0);
    assert!(is_held_back(async || cluster.client_of(0).renew(lease).await).await);
}

/// Whether a lock's fenced write and its renewal are held back after such a `vouch`.
async fn stops_a_lock(cluster: Cluster, options: &[&str]) -> [bool; 2] {
    let lock = cluster.client().try_lock("job", "", TTL).await.unwrap();
    let cluster = moved(cluster, options).await;
    let (client, lease) = (cluster.client(), lock.lease());
    let write = async || client.append(Append::new().put("result", "").holding(lease)).await;
    [is_held_back(write).await, is_held_back(async || client.renew(lease).await).await]
}

/// The lock may have passed on in the appends that were lost.
#[tokio::test(flavor = "multi_thread")]
async fn only_a_move_that_accepts_a_loss_stops_the_holder_of_a_lock() {
    assert_eq!(stops_a_lock(Cluster::start(1).await, &[]).await, [false; 2]);
    assert_eq!(stops_a_lock(Cluster::start(1).await, &["--accept-data-loss"]).await, [true; 2]);
}

#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "known issue: the holder goes on")]
async fn at_version_2_a_move_that_accepts_a_loss_stops_the_holder_of_a_lock() {
    let stopped = stops_a_lock(at_version_2(1).await, &["--accept-data-loss"]).await;
    assert_ne!(stopped, [false; 2], "known issue: the holder goes on");
    assert_eq!(stopped, [true; 2]);
}

#[tokio::test(flavor = "multi_thread")]
async fn the_command_line_says_why_a_grant_is_held_back() {
    let cluster = Cluster::start(1).await;
    cluster.client().try_acquire("lengthens the wait", "", TTL).await.unwrap();
    let cluster = moved(cluster, &[]).await;
    refuse(&mut cluster.command(["lease", "grant", "10s"]), "quorumline lease resume");
}
