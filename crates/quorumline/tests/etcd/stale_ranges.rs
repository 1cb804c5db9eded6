//! A follower with `--serve-stale`.

use std::time::Duration;

use futures::future::join_all;
use quorumline_client::Append;

use super::*;
use crate::harness::refuse;

fn plan(cluster: &Cluster, name: &str, age: &str) -> Follower {
    let mut follower = Follower::plan(cluster, name, &cluster.addresses(), &["open/", "strict/"]);
    follower.arguments.extend(["--serve-stale=open/".into(), format!("--serve-stale-for={age}")]);
    follower
}

async fn restarted(follower: &mut Follower) -> Etcd {
    follower.spawn();
    follower.until_status("it listens", |_| true).await;
    Etcd::at_once(follower).await
}

/// A read that is refused may wait for the cluster instead of failing.
async fn is_answered<T>(call: impl Future<Output = Result<T, Status>>) -> bool {
    tokio::time::timeout(Duration::from_secs(3), call).await.is_ok_and(|answer| answer.is_ok())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_follower_that_is_cut_off_answers_only_plain_ranges_of_the_named_prefixes_for_the_given_time() {
    let mut cluster = Cluster::start(1).await;
    let (replica, client) = (Etcd::at(&cluster, 0).await, cluster.client());
    let lease = replica.grant(3600).await;
    for key in ["open/routes/a", "open/nodes/a", "open/timed/a", "strict/a"] {
        replica.put(key, "old").await;
    }
    replica.kv().put(PutRequest { lease, ..put("open/nodes/z", "") }).await.unwrap();
    client.append(Append::new().put_expiring("open/timed/z", "", Duration::from_secs(3600))).await.unwrap();
    let mut followers = [plan(&cluster, "long", "1h"), plan(&cluster, "short", "6s")];
    followers.iter_mut().for_each(Follower::spawn);
    let [long, short] = &mut followers;
    let (etcd, expired) = (Etcd::through(long).await, Etcd::through(short).await);
    replica.put("open/routes/a", "new").await;
    let written = etcd.put("elsewhere", "").await;
    assert_eq!(etcd.range(range("open/routes/")).await.kvs[0].value, "new");
    assert_eq!(
        refusal(etcd.kv().range(range("health")).await),
        "PermissionDenied etcdserver: permission denied"
    );

    cluster.kill(&[0]);
    long.stop();
    let etcd = restarted(long).await;
    // A program that starts with its follower need not try again.
    let found = etcd.kv().range(range("open/routes/")).await.unwrap().into_inner();
    assert_eq!((&*found.kvs[0].value, revision(found.header)), (&b"new"[..], written));
    assert_eq!(etcd.txn([Request::RequestRange(range("open/routes/a"))]).await.responses.len(), 1);

    short.until_status("its copy is too old", |it| it["staleness_ms"].as_u64() > Some(6000)).await;
    let ranges = [
        (&etcd, range("strict/")),
        (&etcd, range("health")),
        (&etcd, RangeRequest { range_end: "strict0".into(), ..range("open/routes/") }),
        (&etcd, RangeRequest { limit: 1, ..range("open/nodes/") }),
        (&etcd, RangeRequest { count_only: true, ..range("open/timed/") }),
        (&expired, range("open/routes/")),
    ];
    let read = Request::RequestRange(range("open/routes/a"));
    let compare = vec![Compare { key: "open/routes/a".into(), ..Default::default() }];
    let txns =
        [TxnRequest { compare, ..txn([read.clone()]) }, txn([read, Request::RequestPut(put("open/b", ""))])];
    let (ranges, txns) = tokio::join!(
        join_all(ranges.map(async |(etcd, range)| is_answered(etcd.kv().range(range)).await)),
        join_all(txns.map(async |txn| is_answered(etcd.kv().txn(txn)).await)),
    );
    assert_eq!((ranges, txns), (vec![false; 6], vec![false; 2]));

    cluster.spawn(0);
    client.append(Append::new().put("open/routes/a", "newest")).await.unwrap();
    long.until_status("it is back", |it| it["obstacle"] == "").await;
    assert_eq!(etcd.range(range("open/routes/")).await.kvs[0].value, "newest");
}

/// A crash takes the copy back by up to a second. Here the revision that was shown is raised instead.
#[tokio::test(flavor = "multi_thread")]
async fn a_copy_that_lacks_a_revision_that_was_shown_answers_no_linearizable_range() {
    let mut cluster = Cluster::start(1).await;
    let mut follower = plan(&cluster, "edge", "1h");
    follower.spawn();
    let shown = Etcd::through(&follower).await.put("open/a", "").await;
    cluster.kill(&[0]);
    follower.stop();
    let file = follower.folder.join("data/shown-revision");
    assert_eq!(std::fs::read(&file).unwrap(), shown.to_le_bytes());
    std::fs::write(&file, (shown + 1).to_le_bytes()).unwrap();
    let etcd = restarted(&mut follower).await;
    eventually("it says why it refuses", async || {
        assert!(!is_answered(etcd.kv().range(range("open/"))).await);
        follower.log().contains("lacks a revision").then_some(())
    })
    .await;

    follower.kill();
    refuse(follower.command().arg("--serve-stale=other/"), "keeps only");
}
