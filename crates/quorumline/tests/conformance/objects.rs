//! Large objects. An upload is `value`, repeated `limit` times.

use std::time::Duration;

use quorumline_client::{Append, Consistency, Keys, ReadOp};
use serde_json::{Value, json};
use tokio::time::{sleep, timeout};

use crate::adapter::{Language, number};
use crate::follower::Follower;
use crate::harness::{Cluster, Flow, Proxy, eventually};
use crate::model::Site;

/// Its length divides no message or chunk, so a piece that is out of place shows.
const PATTERN: &str = "0123456";

fn upload(repeats: usize) -> Value {
    json!({ "key": "t/table", "value": PATTERN, "limit": repeats })
}

#[track_caller]
fn assert_is(object: &Value, position: &Value, repeats: usize) {
    assert!(object[0] == *position && object[2] == PATTERN.repeat(repeats), "{:.100}", object.to_string());
}

pub async fn an_object_is_published_and_read_whole(language: Language) {
    for site in Site::both(language).await {
        let (mut app, mut reader) =
            (site.service("app", "write t/").await, site.service("reader", "read t/").await);
        let table = json!({ "key": "t/table" });
        assert_eq!(reader.ok("get_object", table.clone()).await, Value::Null);
        let first = app.ok("put_object", upload(1_500_000)).await;
        assert!(number(&app.ok("session", json!({})).await["position"]) >= number(&first));
        let found = reader.ok("get_object", table.clone()).await;
        assert_is(&found, &first, 1_500_000);
        assert_eq!(found[1], "app");

        // Both are refused long before their last message.
        assert_eq!(reader.error("put_object", upload(3_000_000)).await, "Denied");
        let mut guarded = upload(3_000_000);
        guarded["if_at"] = 0.into();
        assert_eq!(app.error("put_object", guarded).await, "ConditionFailed");
        assert_eq!(reader.error("get_object", json!({ "key": "other" })).await, "Denied");

        // No data, and then exactly seven messages.
        let mut latest = first.clone();
        for repeats in [0, 1 << 16] {
            let wait = reader.ok("next_object", json!({ "key": "t/table", "seen": latest }));
            let (found, position) = tokio::join!(wait, app.ok("put_object", upload(repeats)));
            assert_is(&found, &position, repeats);
            latest = position;
        }
        assert_is(
            &reader.ok("get_object", json!({ "key": "t/table", "at_position": first })).await,
            &first,
            1_500_000,
        );
        app.ok("delete_object", table).await;
        assert_eq!(reader.ok("next_object", json!({ "key": "t/table", "seen": latest })).await, Value::Null);
        assert_eq!(reader.range(json!({ "prefix": "t/" })).await["entries"], json!([]));
    }
}

/// All replicas are killed, so that it does not matter which of them the clients had chosen.
pub async fn an_upload_and_a_wait_outlast_their_replica(language: Language) {
    const REPEATS: usize = 4_000_000;
    let mut cluster = Cluster::start(3).await;
    let (mut app, mut edge, observer) =
        (language.client(&cluster).await, language.client(&cluster).await, cluster.client());
    let crash = async {
        let chunks = ReadOp { count_only: true, ..ReadOp::new(Keys::prefix("t/")) };
        eventually("the upload has begun", async || {
            observer.range(chunks.clone(), Consistency::Stale).await.ok().filter(|it| it.count > 0)
        })
        .await;
        cluster.kill(&[0, 1, 2]);
        (0..3).for_each(|index| cluster.spawn(index));
    };
    let wait = edge.ok("next_object", json!({ "key": "t/table", "seen": 0 }));
    let (position, found, ()) = tokio::join!(app.ok("put_object", upload(REPEATS)), wait, crash);
    assert_is(&found, &position, REPEATS);
}

/// The delete comes after the library's last call on the pipeline, so only the upload's own error shows it.
pub async fn a_failed_upload_advances_the_session(language: Language) {
    let cluster = Cluster::start(1).await;
    let (mut app, other) = (language.client(&cluster).await, cluster.client());
    let deleted = eventually("an upload is overtaken", async || {
        other.delete_object("t/table").await.unwrap();
        let overtake = async {
            let chunks = ReadOp { count_only: true, ..ReadOp::new(Keys::prefix("t/table/.object/0")) };
            let has_begun =
                async || other.range(chunks.clone(), Consistency::Stale).await.ok().filter(|it| it.count > 0);
            eventually("the upload has begun", has_begun).await;
            other.delete_object("t/table").await.unwrap();
            other.session().position
        };
        let (reply, deleted) = tokio::join!(app.ask("put_object", upload(3_000_000)), overtake);
        (reply["error"] == "ConditionFailed").then_some(deleted)
    })
    .await;
    assert!(number(&app.ok("session", json!({})).await["position"]) >= deleted);
}

pub async fn a_wait_for_an_object_leaves_a_follower_that_is_cut_off(language: Language) {
    let cluster = Cluster::start(1).await;
    let mut app = language.client(&cluster).await;
    let first = app.ok("put_object", upload(1)).await;
    let feed = Proxy::to(cluster.address(0)).await;
    let follower = Follower::start(&cluster, "edge", std::slice::from_ref(&feed.address), &[]);
    let far = Proxy::delayed(cluster.address(0), Duration::from_millis(50)).await;
    far.set(Flow::Frozen);
    let mut edge = language.connect(json!({ "addresses": [follower.address, far.address] })).await;
    edge.get("t/table").await;

    let wait = edge.ok("next_object", json!({ "key": "t/table", "seen": first }));
    let publish = async {
        sleep(Duration::from_secs(1)).await;
        feed.set(Flow::Frozen);
        far.set(Flow::Both);
        app.ok("put_object", upload(2)).await
    };
    let (found, second) = tokio::join!(timeout(Duration::from_secs(45), wait), publish);
    assert_is(&found.expect("it stays at the follower"), &second, 2);
}

/// The delay makes the follower the favourite.
pub async fn an_object_that_a_follower_lacks_is_read_from_a_replica(language: Language) {
    let cluster = Cluster::start(1).await;
    let position = language.client(&cluster).await.ok("put_object", upload(1)).await;
    let follower = Follower::start(&cluster, "edge", &cluster.addresses(), &["kept/"]);
    let table = json!({ "key": "t/table" });
    let mut alone = language.connect(json!({ "addresses": [follower.address] })).await;
    alone.get("kept/a").await;
    assert_eq!(alone.ask("get_object", table.clone()).await["error"], "Invalid");

    let far = Proxy::delayed(cluster.address(0), Duration::from_millis(100)).await;
    let mut edge = language.connect(json!({ "addresses": [follower.address, far.address] })).await;
    assert_is(&edge.ok("get_object", table).await, &position, 1);
    assert_is(&edge.ok("next_object", json!({ "key": "t/table", "seen": 0 })).await, &position, 1);
}

/// The claim is held up between a follower and its source. It would end any upload that was under way when it arrived.
pub async fn the_claim_of_an_upload_that_was_given_up_never_follows_a_later_one(language: Language) {
    assert_eq!(marker_after_a_given_up_claim(language, false).await, Value::Null);
}

pub async fn a_claim_that_was_given_up_at_a_cut_off_node_spares_another_client(language: Language) {
    assert_eq!(marker_after_a_given_up_claim(language, true).await, Value::Null);
}

async fn marker_after_a_given_up_claim(language: Language, is_another_next: bool) -> Value {
    let cluster = Cluster::start(1).await;
    let (feed, direct) = (Proxy::to(cluster.address(0)).await, Proxy::to(cluster.address(0)).await);
    let follower = Follower::start(&cluster, "edge", std::slice::from_ref(&feed.address), &[]);
    let near = Proxy::to(&follower.address).await;
    direct.set(Flow::Frozen);
    let mut app = language.connect(json!({ "addresses": [near.address, direct.address] })).await;
    app.put("connected", "").await;
    app.get("connected").await;

    feed.set(Flow::Frozen);
    app.ok("give_up_upload", json!({ "key": "t/table" })).await;
    if is_another_next {
        app = language.client(&cluster).await;
    } else {
        near.set(Flow::Frozen);
        direct.set(Flow::Both);
    }
    app.ok("put_object", upload(1)).await;
    feed.set(Flow::Both);
    for _ in 0..2 {
        follower.client().append(Append::new().put("behind the claim", "")).await.unwrap();
    }
    app.get("t/table/.object/upload").await
}
