//! A disk that is too far behind for its peers to compare checksums: a copy's, and an honest one.

use std::fs;
use std::process::Command;
use std::time::Duration;

use quorumline_client::{Append, Consistency};
use tokio::time::{sleep, timeout};

use crate::harness::{Cluster, eventually};

/// More than the 64 runs of a member that release 0.1.0 remembered.
const RESTARTS: usize = 68;

async fn put(cluster: &Cluster, index: usize, key: &'static str, value: &'static str) {
    cluster.client_of(index).append(Append::new().put(key, value)).await.unwrap();
}

async fn start(cluster: &mut Cluster, indices: &[usize]) {
    indices.iter().for_each(|index| cluster.spawn(*index));
    for index in indices {
        cluster.until_ready(*index).await;
    }
}

async fn stop(cluster: &mut Cluster, indices: &[usize]) {
    for index in indices {
        cluster.stop(*index).await;
    }
}

/// The entry that this replica gives for the key `k`, with its position, unless it refuses or gives none in time.
async fn read(cluster: &Cluster, index: usize, consistency: Consistency) -> Option<(u64, String)> {
    let client = cluster.client_of(index);
    let entry = timeout(Duration::from_secs(5), client.get("k", consistency)).await.ok()?.ok()?.entry?;
    Some((entry.position, String::from_utf8_lossy(&entry.value).into()))
}

/// Its reads are stale, since a linearizable one may put a batch of this replica's run in the log.
async fn until_it_has(cluster: &Cluster, index: usize, position: u64, value: &str) {
    let has_it =
        async || read(cluster, index, Consistency::Stale).await.filter(|it| *it == (position, value.into()));
    eventually(&format!("replica {index} has {value:?} at {position}"), has_it).await;
}

/// Five replicas, all of which have `k = shared`.
async fn running() -> Cluster {
    let cluster =
        Cluster::found(5, &["init", "--open"]).with("consensus", "start_grace_ms", 20).started().await;
    put(&cluster, 0, "k", "shared").await;
    for index in 0..5 {
        until_it_has(&cluster, index, 1, "shared").await;
    }
    cluster
}

/// Without replica 4, replicas 0 and 1 write in more runs than are remembered. Then all restart, which drops their checksums.
async fn restart_often(cluster: &mut Cluster) {
    start(cluster, &[0, 1, 2, 3]).await;
    for index in [0, 1].repeat(RESTARTS) {
        put(cluster, index, "other", "").await;
        stop(cluster, &[index]).await;
        start(cluster, &[index]).await;
    }
    stop(cluster, &[0, 1, 2, 3]).await;
    start(cluster, &[0, 1, 2, 3]).await;
}

/// Starts a replica whose store has `foreign`, which the log does not.
async fn expect_no_read_of(cluster: &mut Cluster, index: usize, foreign: (u64, &str)) {
    cluster.spawn(index);
    let is_judged = async || {
        let is_voting = cluster.status(index).await.is_some_and(|status| status.voting);
        (is_voting || cluster.log(index).contains("has forked")).then_some(())
    };
    eventually("the replica votes or is refused", is_judged).await;
    let foreign = Some((foreign.0, foreign.1.into()));
    assert_ne!(read(cluster, index, Consistency::Linearizable).await, foreign);
    assert!(read(cluster, index, Consistency::Stale).await != foreign, "a stale read gives the copy's entry");
}

/// Every member that wrote or voted in the copy has restarted 64 times since, or is the one that comes back.
#[tokio::test(flavor = "multi_thread")]
async fn a_copys_volume_from_before_the_runs_that_are_remembered_answers_no_read() {
    let mut cluster = running().await;
    stop(&mut cluster, &[0, 1, 2, 3, 4]).await;
    let mut copy = cluster.snapshot();
    start(&mut copy, &[0, 1, 4]).await;
    put(&copy, 0, "k", "the copy's").await;
    until_it_has(&copy, 4, 2, "the copy's").await;
    stop(&mut copy, &[4, 0, 1]).await;

    restart_often(&mut cluster).await;
    fs::remove_dir_all(cluster.data(4)).unwrap();
    fs::rename(copy.data(4), cluster.data(4)).unwrap();
    expect_no_read_of(&mut cluster, 4, (2, "the copy's")).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_voter_from_before_the_runs_that_are_remembered_makes_a_majority() {
    let mut cluster = running().await;
    stop(&mut cluster, &[0, 1, 2, 3, 4]).await;
    restart_often(&mut cluster).await;
    cluster.kill(&[0, 1]);
    start(&mut cluster, &[4]).await;
    put(&cluster, 4, "k", "new").await;
}

/// A stopped cluster in which only replicas 0 and 1 have heard of `k = open`.
async fn with_an_open_append() -> Cluster {
    // Without a majority nothing promises that it reaches replica 1, and on a busy host it sometimes does not.
    for _ in 0..10 {
        let mut cluster = running().await;
        cluster.kill(&[2, 3, 4]);
        let client = cluster.client_of(0);
        assert!(
            timeout(Duration::from_secs(2), client.append(Append::new().put("k", "open"))).await.is_err()
        );
        drop(client);
        stop(&mut cluster, &[0, 1]).await;
        if cluster.wal_holds(1, "open") {
            return cluster;
        }
    }
    panic!("replica 1 never hears of the append");
}

#[tokio::test(flavor = "multi_thread")]
async fn the_store_of_a_copy_that_only_settled_its_open_slots_answers_no_read() {
    let mut cluster = with_an_open_append().await;

    let mut copy = cluster.snapshot();
    start(&mut copy, &[1, 2, 3]).await;
    until_it_has(&copy, 1, 2, "open").await;
    stop(&mut copy, &[1, 2, 3]).await;

    // Each start decides a few empty slots. So the original's first new run writes later than the copy's last slot.
    for _ in 0..10 {
        start(&mut cluster, &[2, 3, 4]).await;
        sleep(Duration::from_millis(200)).await;
        stop(&mut cluster, &[2, 3, 4]).await;
    }
    start(&mut cluster, &[2, 3, 4]).await;
    put(&cluster, 2, "k", "first").await;
    start(&mut cluster, &[1]).await;
    until_it_has(&cluster, 2, 3, "open").await;
    for _ in 0..30 {
        put(&cluster, 2, "other", "").await;
    }
    stop(&mut cluster, &[1, 2, 3, 4]).await;
    start(&mut cluster, &[1, 2, 3, 4]).await;

    fs::remove_dir_all(cluster.data(0).join("store")).unwrap();
    fs::rename(copy.data(1).join("store"), cluster.data(0).join("store")).unwrap();
    expect_no_read_of(&mut cluster, 0, (2, "open")).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_replica_that_starts_behind_answers_a_stale_read_as_soon_as_it_says_that_it_is_ready() {
    let mut cluster = running().await;
    let address = cluster.address(4).to_owned();
    let is_ok = |path: &str| {
        let mut curl = Command::new("curl");
        curl.args(["--fail", &format!("http://{address}{path}")]).output().unwrap().status.success()
    };
    for _ in 0..20 {
        cluster.stop(4).await;
        put(&cluster, 0, "other", "").await;
        cluster.spawn(4);
        eventually("it is ready", async || is_ok("/readyz").then_some(())).await;
        assert!(is_ok("/v1/keys/k?stale=true"), "it is ready, and refuses the read");
    }
}
