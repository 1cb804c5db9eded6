//! Replicas that decide the same commands, and make different results of them.

use std::sync::Arc;

use quorumline_client::Append;
use quorumline_disk::RealDisk;
use quorumline_store::{Limits, Store};

use crate::harness::{Cluster, eventually};

/// One state machine has no room for rights. That stands for any bug by which it judges a command differently.
#[tokio::test(flavor = "multi_thread")]
async fn a_replica_that_computes_another_result_stops_and_the_others_go_on() {
    let cluster = Cluster::found(3, &["init", "--open"]);
    let (disk, mut limits) =
        (Arc::new(RealDisk::lock(cluster.data(2).join("store")).unwrap()), Limits::new(1 << 30));
    let head = Store::open(disk.clone(), limits).unwrap().head();
    limits.machine.services_max = 0;
    Store::found(disk, limits, head.slot, head.checkpoint).unwrap();

    let cluster = cluster.started().await;
    cluster.client_of(2).append(Append::new().put("k", "the same everywhere")).await.unwrap();
    let client = cluster.client_of(0);
    cluster.until_applied().await;
    assert_eq!(client.append(Append::new().put(".rights/web", "read")).await, Ok(2));
    eventually("it stops", async || cluster.log(2).find("has forked")).await;
    assert_eq!(client.append(Append::new().put("k", "later")).await.unwrap(), 3);
    assert!((0..2).all(|index| !cluster.log(index).contains("log has forked")));
}

/// What it has decided is a prefix of the others' log, so the handshake lets it pass. Only its catch-up can find the difference.
#[tokio::test(flavor = "multi_thread")]
async fn a_store_that_is_far_behind_with_other_results_stops_its_replica_and_is_kept() {
    let mut cluster = Cluster::found(3, &["init", "--open"]).forgetful().started().await;
    cluster.client_of(2).append(Append::new().put("k", "shared")).await.unwrap();
    cluster.until_applied().await;
    cluster.stop(2).await;
    let path = cluster.data(2).join("store");
    let store = Store::open(Arc::new(RealDisk::lock(&path).unwrap()), Limits::new(1 << 30)).unwrap();
    let cause = quorumline_state::Cause::Restore { first_position: 5, leases: Default::default() };
    store.begin_history(quorumline_state::History { id: 1, began_at_micros: 1 }, cause, None).unwrap();
    drop(store);
    for _ in 0..20 {
        cluster.client_of(0).append(Append::new().put("k", vec![0; 100_000])).await.unwrap();
    }
    // A restart drops the slots that they kept for it.
    for index in [0, 1] {
        cluster.stop(index).await;
    }
    (0..3).for_each(|index| cluster.spawn(index));

    eventually("it stops", async || cluster.log(2).find("is no part of the log that a majority")).await;
    eventually("it has saved its log", async || cluster.log(2).find("forked.backup is a backup")).await;
    assert!(path.join("manifest").exists());
    cluster.client_of(0).append(Append::new().put("k", "later")).await.unwrap();
}
