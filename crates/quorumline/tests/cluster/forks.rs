//! A replica whose log is not the cluster's stops, stays stopped, and takes nobody with it.

use std::fs;
use std::process::Command;

use quorumline_client::{Append, Consistency};

use crate::harness::{Cluster, eventually, succeed};
use crate::observing::shows_metric;

const FORKED: Option<i32> = Some(65);

#[tokio::test(flavor = "multi_thread")]
async fn a_forked_replica_stops_raises_the_alert_and_returns_only_with_empty_data() {
    // The same founders live two histories. Replica 0 keeps its store from the first.
    let mut cluster = Cluster::found(3, &["init", "--open"]);
    let pristine = |cluster: &Cluster, index| cluster.folder(index).join("pristine");
    for index in 0..3 {
        succeed(Command::new("cp").arg("-r").arg(cluster.data(index)).arg(pristine(&cluster, index)));
    }
    cluster = cluster.started().await;
    assert_eq!(cluster.client_of(0).append(Append::new().put("key", "forked")).await.unwrap(), 1);
    cluster.stop(0).await;
    cluster.kill(&[1, 2]);
    let forked_store = cluster.folder(0).join("forked-store");
    fs::rename(cluster.data(0).join("store"), &forked_store).unwrap();
    for index in 0..3 {
        fs::remove_dir_all(cluster.data(index)).unwrap();
        fs::rename(pristine(&cluster, index), cluster.data(index)).unwrap();
    }
    fs::remove_dir_all(cluster.data(0).join("store")).unwrap();
    fs::rename(forked_store, cluster.data(0).join("store")).unwrap();

    [1, 2].into_iter().for_each(|index| cluster.spawn(index));
    assert_eq!(cluster.client_of(1).append(Append::new().put("key", "true")).await.unwrap(), 1);
    // Replicas compare at a slot that both have applied, so the true history must be at least as long.
    for _ in 0..50 {
        cluster.client_of(1).append(Append::new().value("more")).await.unwrap();
    }
    cluster.spawn(0);
    assert_eq!(cluster.until_ended(0).await.code(), FORKED);
    assert!(cluster.log(0).contains("differs from the log that a majority (r1, r2) agree on"));
    for index in [1, 2] {
        let is_raised = async || shows_metric(&cluster, index, "peers_diverged 1").then_some(());
        eventually("the alert's metric is raised", is_raised).await;
        cluster.client_of(index).append(Append::new().value("still serving")).await.unwrap();
    }

    // It needs no peer to remind it.
    [1, 2].into_iter().for_each(|index| cluster.pause(index));
    cluster.spawn(0);
    assert_eq!(cluster.until_ended(0).await.code(), FORKED);
    [1, 2].into_iter().for_each(|index| cluster.resume(index));

    fs::rename(cluster.data(0), cluster.folder(0).join("evidence")).unwrap();
    succeed(&mut cluster.command_for("rejoin", 0));
    cluster.spawn(0);
    cluster.until_ready(0).await;
    let read = cluster.client_of(0).get("key", Consistency::Linearizable).await.unwrap();
    assert_eq!(read.entry.unwrap().value, "true");
    let is_cleared = async || shows_metric(&cluster, 1, "peers_diverged 0").then_some(());
    eventually("the alert's metric is cleared", is_cleared).await;
}
