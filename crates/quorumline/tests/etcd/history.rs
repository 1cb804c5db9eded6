//! History lasts until it is compacted, within a quota.

use quorumline_api as api;
use quorumline_api::compare::{Operand, Relation};
use quorumline_client::{Append, Error, Range};

use super::*;

/// Overwrites a key until this replica has trimmed its log beyond all so far.
async fn flood(replica: &Client) {
    let read = |last| replica.read(Range::from(last), Linearizable);
    flood_until(replica, async |last| matches!(read(last).await, Err(Error::Trimmed { .. }))).await;
}

async fn flood_until(writer: &Client, is_trimmed: impl AsyncFn(u64) -> bool) {
    let noise = || writer.append(Append::new().put("noise", vec![0; 200_000]));
    let last = noise().await.unwrap();
    eventually("the log is trimmed", async || {
        noise().await.unwrap();
        is_trimmed(last).await.then_some(())
    })
    .await
}

#[tokio::test(flavor = "multi_thread")]
async fn history_outlasts_the_log_a_catch_up_and_a_restart() {
    let mut cluster = Cluster::found(3, &["init", "--open"]).forgetful().started().await;
    let first = write_history(&Etcd::at(&cluster, 0).await).await;
    cluster.kill(&[2]);
    std::fs::remove_dir_all(cluster.data(2).join("store")).unwrap();
    for index in 0..2 {
        flood(&cluster.client_of(index)).await;
    }
    cluster.spawn(2);
    cluster.until_ready(2).await;
    flood(&cluster.client_of(2)).await;
    cluster.kill(&[0]);
    cluster.spawn(0);
    cluster.until_ready(0).await;

    for index in 0..3 {
        let etcd = Etcd::at(&cluster, index).await;
        assert_eq!(etcd.range(RangeRequest { revision: first, ..range("k/") }).await.kvs[0].value, "1");
        check_history(&etcd, first).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn history_outlasts_the_logs_of_a_chain_of_followers_and_their_restart() {
    let mut cluster = Cluster::start(1).await;
    let spawn = |follower: &mut Follower| {
        let mut command = follower.command();
        command.arg("--retained-bytes=1048576");
        follower.spawn_as(command);
    };
    let hub = Follower::plan(&cluster, "hub", &cluster.addresses(), &[]);
    let edge = Follower::plan(&cluster, "edge", &hub.as_source(), &["k/", "noise"]);
    let mut followers = [hub, edge];
    for follower in &mut followers {
        spawn(follower);
        Etcd::through(follower).await;
    }
    let first = write_history(&Etcd::at(&cluster, 0).await).await;
    for follower in &followers {
        flood_until(&followers[1].client(), async |last| {
            let read = format!("/v1/log?prefix=noise&from={last}&limit=1&stale=true");
            followers[1].client().get("noise", Linearizable).await.unwrap();
            follower.curl(&read).to_lowercase().contains("trimmed")
        })
        .await;
    }
    cluster.kill(&[0]);
    for follower in &mut followers {
        follower.stop();
        spawn(follower);
        follower.until_status("it has started", |_| true).await;
        check_history(&Etcd::at_once(follower).await, first).await;
    }
}

/// Returns its first revision.
async fn write_history(etcd: &Etcd) -> i64 {
    let first = etcd.put("k/a", "1").await;
    etcd.put("k/a", "2").await;
    etcd.kv().delete_range(delete("k/a")).await.unwrap();
    first
}

async fn check_history(etcd: &Etcd, first: i64) {
    let (mut watches, mut events) = (etcd.watches().await, Vec::new());
    watches.create(WatchCreateRequest { prev_kv: true, ..watch("k/", first) }).await;
    while events.len() < 3 {
        let response = watches.next().await;
        assert!(!response.canceled, "{response:?}");
        events.extend(response.events);
    }
    let values = events.into_iter().map(|it| [it.kv, it.prev_kv].map(|kv| kv.unwrap_or_default().value));
    assert_eq!(Vec::from_iter(values), [["1", ""], ["2", "1"], ["", "2"]]);
}

#[tokio::test]
async fn a_full_quota_of_history_refuses_only_puts_and_only_until_a_compaction() {
    let cluster = Cluster::start(1).await;
    let etcd = Etcd::at(&cluster, 0).await;
    cluster.shell("quorumline quota set --cluster --uncompacted-bytes 100kB");
    for _ in 0..11 {
        etcd.put("k", vec![0; 10_000]).await;
    }
    let refused = refusal(etcd.kv().put(put("new", "")).await);
    assert_eq!(refused, "ResourceExhausted etcdserver: mvcc: database space exceeded");
    assert!(cluster.shell("quorumline quota show").contains(" kB of 100.0 kB"));

    cluster.client().append(Append::new().put("k", "native")).await.unwrap();
    let revision = revision(etcd.kv().delete_range(delete("k")).await.unwrap().get_ref().header);
    etcd.kv().compact(CompactionRequest { revision, ..Default::default() }).await.unwrap();
    etcd.put("new", "").await;
}

#[tokio::test]
async fn a_purged_key_is_absent_from_the_past() {
    let cluster = Cluster::start(1).await;
    let (native, etcd) = (cluster.client(), Etcd::at(&cluster, 0).await);
    etcd.put("k/a", "secret").await;
    etcd.put("k/b", "").await;
    let then = RangeRequest { revision: etcd.put("k/c", "").await, ..range("k/") };
    let position = native.list("k/c", Linearizable).await.unwrap().entries[0].position;
    cluster.shell("quorumline purge k/a");
    eventually("it is erased", async || {
        (etcd.range(then.clone()).await.kvs[0].value != "secret").then_some(())
    })
    .await;

    for (request, expected, count) in [
        (RangeRequest { revision: then.revision, ..range("k/a") }, &[][..], 0),
        (then.clone(), &["k/b", "k/c"], 2),
        (RangeRequest { keys_only: true, ..then.clone() }, &["k/b", "k/c"], 2),
        (RangeRequest { limit: 1, ..then.clone() }, &["k/b"], 2),
        (RangeRequest { count_only: true, ..then.clone() }, &[], 2),
    ] {
        let found = etcd.range(request.clone()).await;
        assert_eq!((&keys(&found.kvs)[..], found.count, found.more), (expected, count, request.limit == 1));
    }
    let mut watches = etcd.watches().await;
    watches.create(WatchCreateRequest { prev_kv: true, ..watch("k/", then.revision + 1) }).await;
    assert_eq!(watches.next().await.events[0].prev_kv, None);

    for keys in [api::Keys::one("k/a"), api::Keys::range("k/", "k/b")] {
        let is_absent = api::Compare::new(keys, Relation::Equal, Operand::Version(0));
        let txn = api::Txn { compares: vec![is_absent], ..api::Txn::new() };
        assert!(native.query(txn, Some(position), Linearizable).await.unwrap().txn.unwrap().succeeded);
    }
}

#[tokio::test]
async fn no_rollback_puts_back_an_imported_key_whose_value_was_compacted() {
    let (from, to) = tokio::join!(Cluster::start(1), Cluster::start(1));
    let etcd = Etcd::at(&from, 0).await;
    etcd.put("k", "value").await;
    let revision = revision(etcd.kv().delete_range(delete("k")).await.unwrap().get_ref().header);
    etcd.kv().compact(CompactionRequest { revision, ..Default::default() }).await.unwrap();
    to.shell(&format!("quorumline import-etcd --from {}", from.address(0)));
    let client = to.client();
    let before = client.history("k", None, 1, Linearizable).await.unwrap().entries[0].position - 1;
    to.shell(&format!("quorumline rollback --prefix k --to {before}"));
    assert_eq!(client.list("k", Linearizable).await.unwrap().entries, []);
    assert!(client.leases().await.unwrap().is_empty());
}

/// A cluster of ours stands in for etcd.
#[tokio::test]
async fn an_import_invents_no_value_for_a_key_whose_delete_is_the_compaction_point() {
    let (from, to) = tokio::join!(Cluster::start(1), Cluster::start(1));
    let etcd = Etcd::at(&from, 0).await;
    etcd.put("k", "value").await;
    let revision = revision(etcd.kv().delete_range(delete("k")).await.unwrap().get_ref().header);
    etcd.kv().compact(CompactionRequest { revision, ..Default::default() }).await.unwrap();
    to.shell(&format!("quorumline import-etcd --from {}", from.address(0)));
    let log = to.client().read(Range::from(1), Linearizable).await.unwrap().entries;
    let is_true = |entry: &api::Entry| entry.key != "k" || entry.deleted || entry.value == "value";
    assert!(log.iter().all(is_true), "{log:?}");
    let mut watches = Etcd::at(&to, 0).await.watches().await;
    watches.create(watch("k", revision)).await;
    assert_eq!(watches.next().await.events[0].kv.as_ref().unwrap().mod_revision, revision);
}

#[tokio::test]
async fn an_import_that_cannot_repeat_a_compacted_delete_asks_for_another_write() {
    let (from, to) = tokio::join!(Cluster::start(1), Cluster::start(1));
    let (etcd, key) = (Etcd::at(&from, 0).await, Bytes::from_static(b"\xff"));
    etcd.kv().put(PutRequest { key: key.clone(), ..Default::default() }).await.unwrap();
    let deleted = etcd.kv().delete_range(DeleteRangeRequest { key, ..Default::default() }).await.unwrap();
    let revision = revision(deleted.get_ref().header);
    etcd.kv().compact(CompactionRequest { revision, ..Default::default() }).await.unwrap();
    let import = || to.command(["import-etcd", "--from", from.address(0)]);
    harness::refuse(&mut import(), "Write any key in etcd");
    etcd.put("any", "").await;
    harness::succeed(&mut import());
}

#[tokio::test]
async fn an_import_invents_no_value_for_large_keys_that_were_created_together() {
    let (from, to) = tokio::join!(Cluster::start(1), Cluster::start(1));
    let (etcd, keys) = (Etcd::at(&from, 0).await, ["a", "b", "c", "d", "e"]);
    etcd.txn(keys.map(|key| Request::RequestPut(put(key, "first")))).await;
    for key in keys {
        etcd.put(key, "v".repeat(MIB)).await;
    }
    etcd.kv().compact(CompactionRequest { revision: 7, ..Default::default() }).await.unwrap();
    to.shell(&format!("quorumline import-etcd --from {}", from.address(0)));
    let log = to.client().read(Range::from(1), Linearizable).await.unwrap().entries;
    assert!(log.iter().all(|entry| entry.value.len() == MIB));
    let copy = Etcd::at(&to, 0).await;
    for key in keys {
        assert_eq!(copy.range(range(key)).await.kvs, etcd.range(range(key)).await.kvs);
    }
}

#[tokio::test]
async fn an_import_keeps_the_version_of_a_key_that_a_compacted_delete_was_written_with() {
    let (from, to) = tokio::join!(Cluster::start(1), Cluster::start(1));
    let etcd = Etcd::at(&from, 0).await;
    for key in ["kept", "kept", "gone", "kept"] {
        etcd.put(key, "old").await;
    }
    etcd.txn([Request::RequestPut(put("kept", "new")), Request::RequestDeleteRange(delete("gone"))]).await;
    etcd.kv().compact(CompactionRequest { revision: 6, ..Default::default() }).await.unwrap();
    to.shell(&format!("quorumline import-etcd --from {}", from.address(0)));
    assert_eq!(Etcd::at(&to, 0).await.range(range("kept")).await.kvs, etcd.range(range("kept")).await.kvs);
}
