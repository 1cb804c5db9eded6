//! Reads of the past among entries that release 0.3.0 wrote, which do not record their requests' lengths.

use quorumline_client::Consistency::{Linearizable, Stale};
use quorumline_client::{
    Client, Compare, Config, Error, Event, Keys, Operand, Past, PutOp, Range, ReadOp, Relation, Retention,
    Start, Txn, Upstream, Watch,
};

use super::last_release::{older, spawn_migrated, spawn_older};
use super::*;
use crate::harness::PATIENCE;

/// Release 0.3.0 keeps a backup's cluster version when it restores.
async fn at_version_2() -> Cluster {
    let old = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/cluster/unmarked.backup");
    let mut cluster = Cluster::found_by(1, older(quorumline(["restore", old, "--open"]))).forgetful();
    spawn_older(&mut cluster, 0);
    cluster.until_ready(0).await;
    cluster
}

async fn raise_to_version_3(cluster: &Cluster) {
    let raise = async || {
        older(cluster.command(["raise-version", "3"])).output().unwrap().status.success().then_some(())
    };
    eventually("the version is raised", raise).await;
}

async fn put(client: &Client, key: &str, value: impl Into<bytes::Bytes>) -> u64 {
    client.append(Append::new().put(key, value.into())).await.unwrap()
}

fn flags(at_revision: u64) -> Txn {
    Txn::new().then(ReadOp { at_revision, ..ReadOp::new(Keys::prefix("flags/")) })
}

/// Trims the log, and has the store forget its deletes. Then only a stream's own record shows that none was of its keys.
async fn forget_deletes(client: &Client) {
    for batch in 0..40 {
        let keys = (0..100).map(|number| format!("{batch}/{number:0500}"));
        client.append(keys.fold(Append::new(), |append, key| append.delete(key))).await.unwrap();
    }
    for _ in 0..2 {
        let position = put(client, "noise", "").await;
        eventually("the log is trimmed", async || {
            put(client, "noise", vec![0; 200_000]).await;
            let log = client.read(Range::from(position), Stale).await.map(drop);
            let past =
                client.query(Txn::new().then(ReadOp::new("noise")), Some(position), Stale).await.map(drop);
            [log, past].iter().all(|it| matches!(it, Err(Error::Trimmed { .. }))).then_some(())
        })
        .await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_stream_of_version_2_has_every_revision_since_the_raise_and_names_read_for_earlier_ones() {
    let mut cluster = at_version_2().await;
    let client = cluster.client();
    // The store might keep a small value that was replaced, and that would tell the revision.
    let noise = async || put(&client, "noise", vec![0; 50_000]).await;
    put(&client, "flags/a", "off").await;
    noise().await;
    client.retain("flags/", Retention { bytes: 1 << 20, age: None }).await.unwrap();
    let amid_noise = async || {
        noise().await;
        let seen = client.query(flags(0), None, Linearizable).await.unwrap().revision;
        noise().await;
        seen
    };
    let before = amid_noise().await;
    raise_to_version_3(&cluster).await;
    let after = amid_noise().await;
    put(&client, "flags/a", "on").await;
    restart(&mut cluster, 0, spawn_migrated).await;
    for _ in 0..3 {
        forget_deletes(&client).await;
    }
    let watch = async |revision: u64| {
        let watch = Watch { from_revision: revision + 1, ..Watch::new(Keys::prefix("flags/")) };
        tokio::time::timeout(PATIENCE, client.watch(Start::Now, watch).next()).await.unwrap()
    };

    let found = client.query(flags(after), None, Linearizable).await.unwrap();
    assert_eq!(found.txn.unwrap().results[0].entries[0].value, "off");
    let event = watch(after).await;
    assert!(matches!(&event, Ok(Event::Entries(all)) if all.len() == 1 && all[0].value == "on"), "{event:?}");

    assert!(matches!(watch(before).await, Err(Error::Trimmed { .. })));
    let refusal = client.query(flags(before), None, Linearizable).await;
    let Err(Error::Trimmed { first_position }) = refusal else { panic!("{refusal:?}") };
    let url = format!("http://{}/v1/range?prefix=flags/&at_revision={before}", cluster.address(0));
    let by_http = succeed(Command::new("curl").args(["--silent", "--noproxy", "*", &url]));
    let by_command =
        cluster.command(["list", "flags/", "--at-revision", &before.to_string()]).output().unwrap();
    for message in [by_http, String::from_utf8(by_command.stderr).unwrap()] {
        assert!(message.contains("read` gives the entries"), "{message}");
    }
    let kept = client.read(Range::from(first_position + 1).prefix("flags/"), Linearizable).await.unwrap();
    assert_eq!(kept.entries[0].value, "on");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_follower_without_the_first_entry_of_a_batch_of_version_2_asks_its_source_or_refuses() {
    let mut cluster = at_version_2().await;
    let mut edge = Follower::plan(&cluster, "edge", &cluster.addresses(), &["flags/"]);
    edge.spawn_as(older(edge.command()));
    edge.client().get("flags/a", Linearizable).await.unwrap();
    let publish = |value| Append::new().put("first", value).put("flags/a", value).put("last", value);
    cluster.client().append(publish("old")).await.unwrap();
    let batch = cluster.client().append(publish("new")).await.unwrap();
    raise_to_version_3(&cluster).await;
    cluster.client().append(publish("later")).await.unwrap();
    edge.client().get("flags/a", Linearizable).await.unwrap();
    edge.stop();
    restart(&mut cluster, 0, spawn_migrated).await;
    succeed(quorumline(["migrate"]).arg(edge.folder.join("data")));
    edge.spawn();

    let found = edge.client().query(flags(0), Some(batch), Linearizable).await.unwrap();
    assert_eq!(
        (found.position, &found.txn.unwrap().results[0].entries[0].value[..]),
        (batch + 2, &b"new"[..])
    );
    cluster.kill(&[0]);
    edge.until_status("it notices", |status| status["obstacle"] != "").await;
    let refusal = edge.curl(&format!("/v1/range?prefix=flags/&stale=true&at_position={batch}"));
    assert!(refusal.contains("UNAVAILABLE") && refusal.contains("request ends"), "{refusal}");
}

/// The limit: the position itself may lie within a request, once in 4 MiB.
#[tokio::test(flavor = "multi_thread")]
async fn a_follower_far_behind_among_older_entries_has_the_right_keys_and_revisions() {
    let mut cluster = Cluster::found_by(1, older(quorumline(["init", "--open"])));
    spawn_older(&mut cluster, 0);
    cluster.until_ready(0).await;
    let mut hub = Follower::plan(&cluster, "hub", &cluster.addresses(), &["app/"]);
    hub.spawn_as(older(hub.command()));
    for _ in 0..40 {
        let txn = Txn::new().then(PutOp::new("app/k", vec![0; 300_000])).then(PutOp::new("other/k", ""));
        cluster.client().txn(txn).await.unwrap();
    }
    hub.client().get("app/k", Linearizable).await.unwrap();
    hub.stop();
    restart(&mut cluster, 0, spawn_migrated).await;
    succeed(quorumline(["migrate"]).arg(hub.folder.join("data")));
    hub.spawn();
    hub.client().get("app/k", Linearizable).await.unwrap();

    let upstream = Upstream::new(Config::new(hub.as_source())).unwrap();
    let (mut feed, mut entries, mut within) =
        (upstream.follow(vec![".rights/".into(), "app/".into()], 0), 0, 0);
    while feed.position() < 80 {
        let event = tokio::time::timeout(PATIENCE, feed.next()).await.unwrap();
        let Ok(Event::Entries(more)) = event else { panic!("{event:?}") };
        entries += more.len() as u64;
        let requests = feed.position().div_ceil(2);
        assert_eq!((entries, feed.revision().max(1)), (requests, requests + 1), "at {}", feed.position());
        within += feed.position() % 2;
    }
    assert!((1..=3).contains(&within), "it stood within {within} requests");
}

/// Release 0.2.0 recorded a rollback as such a transaction, so "not written" could be untrue.
#[tokio::test(flavor = "multi_thread")]
async fn a_rollback_with_the_id_of_a_transaction_from_before_the_raise_has_an_unknown_outcome() {
    let mut cluster = at_version_2().await;
    raise_to_version_3(&cluster).await;
    let client = cluster.client();
    let (to, seen) = (put(&client, "f/a", "good").await, put(&client, "f/a", "bad").await);
    let id = client.request_id().await.unwrap();
    let unchanged = Compare::new(Keys::one("f/a"), Relation::Equal, Operand::Position(seen.cast_signed()));
    let as_planned_then = Txn::new().when(unchanged).then(PutOp::new("f/a", "good"));
    client.txn(Append::from(as_planned_then).with_id(id)).await.unwrap();
    put(&client, "f/a", "later").await;
    restart(&mut cluster, 0, spawn_migrated).await;
    let follower = Follower::start(&cluster, "edge", &cluster.addresses(), &[]);

    for is_raised in [false, true] {
        if is_raised {
            let raise =
                async || cluster.command(["raise-version", "5"]).status().unwrap().success().then_some(());
            eventually("the version is raised", raise).await;
        }
        let retry = || Append::roll_back(Keys::prefix("f/"), Past::Position(to), seen).with_id(id);
        let patience = Some(std::time::Duration::from_secs(5));
        let impatient = Client::new(Config { patience, ..cluster.client_config() }).unwrap();
        let direct = impatient.append(retry()).await;
        assert!(matches!(direct, Err(Error::OutcomeUnknown { .. })), "{direct:?}");
        assert_eq!(follower.client().append(retry()).await, Err(Error::IdTooOld));
        assert_eq!(client.get("f/a", Linearizable).await.unwrap().entry.unwrap().value, "later");
    }
}
