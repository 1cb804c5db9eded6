//! A replica that missed more slots than its peers remember copies their state, and then their log.

use quorumline_api::StatusResponse;
use quorumline_client::{Append, Consistency, Range};

use crate::harness::{Cluster, Load, eventually};

pub const CAUGHT_UP: &str = "phase=State finished=true";
pub const ENTRIES: u64 = 100_000;

#[tokio::test(flavor = "multi_thread")]
async fn a_replica_that_missed_more_than_is_retained_can_complete_a_majority() {
    let mut cluster = Cluster::found(3, &["init", "--open"]).forgetful().started().await;
    let load = Load::start(&cluster);
    load.advance(200).await;
    cluster.kill(&[2]);
    let missed = load.count() + 100;
    eventually("what it missed is trimmed", async || {
        cluster.status(0).await.filter(|s| s.first_position > missed)
    })
    .await;
    cluster.kill(&[1]);
    cluster.spawn(2);
    cluster.until_logged(2, CAUGHT_UP).await;
    load.advance(200).await;
    load.finish().await.verify(&cluster).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn replicas_that_are_short_of_memory_keep_no_history_and_still_commit_and_catch_up() {
    let mut cluster =
        Cluster::found(3, &["init", "--open"]).with("memory", "limit_bytes", 16 << 20).started().await;
    cluster.kill(&[2]);
    for index in [0, 1] {
        cluster.until_logged(index, "memory is short").await;
    }
    // The usual history would hold all of these. They are more than a store that is short of memory leaves unwritten.
    let client = cluster.client();
    for position in 1..=40 {
        assert_eq!(
            client.append(Append::new().put("key", vec![position; 1 << 20])).await,
            Ok(position.into())
        );
    }
    cluster.spawn(2);
    cluster.until_logged(2, CAUGHT_UP).await;
    cluster.kill(&[1]);
    let returned = cluster.client_of(2);
    let entry = returned.get("key", Consistency::Linearizable).await.unwrap().entry.unwrap();
    assert!(entry.position == 40 && entry.value == vec![40; 1 << 20]);
    assert_eq!(returned.append(Append::new().put("key", "last")).await, Ok(41));
}

/// Three replicas, of which the last is down and has missed many versions of one key.
pub async fn with_a_long_gap() -> Cluster {
    let mut cluster =
        Cluster::found(3, &["init", "--open"]).with("consensus", "history_bytes", 256 << 10).started().await;
    cluster.kill(&[2]);
    let client = cluster.client();
    for first in (1..=ENTRIES).step_by(1000) {
        let batch = (first..first + 1000)
            .fold(Append::new(), |batch, position| batch.put("key", position.to_string()));
        assert_eq!(client.append(batch).await.unwrap(), first);
    }
    cluster.until_applied().await;
    cluster
}

pub async fn check_log_alone(cluster: &Cluster, index: usize) {
    let (alone, mut next) = (cluster.client_of(index), 1);
    while next <= ENTRIES {
        let entries = alone.read(Range::from(next), Consistency::Stale).await.unwrap().entries;
        assert!(!entries.is_empty(), "its log ends before position {next}");
        for entry in entries {
            assert_eq!((entry.position, entry.value), (next, next.to_string().into()));
            next += 1;
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_long_gap_is_backfilled_after_the_keyed_state() {
    let mut cluster = with_a_long_gap().await;
    // A restart empties the others' memory of recent slots.
    for index in [0, 1] {
        cluster.stop(index).await;
        cluster.spawn(index);
        cluster.until_ready(index).await;
    }
    cluster.spawn(2);
    // What an operator waits for before giving up another disk.
    let is_whole = |status: &StatusResponse| status.position == ENTRIES && status.catch_up.is_none();
    eventually("it says that it is whole", async || cluster.status(2).await.filter(is_whole)).await;

    cluster.kill(&[0, 1]);
    cluster.until_logged(2, "phase=Log finished=true").await;
    check_log_alone(&cluster, 2).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn the_backfill_waits_while_the_disk_is_low() {
    let mut cluster = with_a_long_gap().await;
    for index in [0, 1] {
        cluster.stop(index).await;
        cluster.spawn(index);
        cluster.until_ready(index).await;
    }
    cluster.configure(2, "storage", "reserved_bytes", i64::MAX);
    cluster.spawn(2);
    cluster.until_logged(2, CAUGHT_UP).await;
    cluster.until_ready(2).await;
    // A backfill that is due begins within a tenth of this.
    tokio::time::sleep(std::time::Duration::from_secs(1)).await;
    assert!(!cluster.log(2).contains("phase=Log"));

    cluster.stop(2).await;
    cluster.configure(2, "storage", "reserved_bytes", 0);
    cluster.spawn(2);
    cluster.until_logged(2, "phase=Log finished=true").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_gap_that_may_be_on_one_disk_alone_is_fetched_before_the_jump() {
    let mut cluster = with_a_long_gap().await;
    cluster.kill(&[1]);
    cluster.stop(0).await;
    cluster.spawn(0);
    cluster.spawn(2);
    cluster.until_logged(2, CAUGHT_UP).await;
    cluster.kill(&[0]);
    assert!(!cluster.log(2).contains("phase=Log"));
    check_log_alone(&cluster, 2).await;
}
