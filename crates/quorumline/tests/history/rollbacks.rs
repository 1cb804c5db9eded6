//! A rollback is judged at its position in the log, and is one request however often it is planned.

use quorumline_client::{PutOp, Txn};

use super::*;

fn undo(to: u64, seen: u64) -> Append {
    Append::roll_back(Keys::prefix("f/"), Past::Position(to), seen)
}

async fn delete(client: &Client, key: &str) -> u64 {
    client.append(Append::new().delete(key)).await.unwrap()
}

#[tokio::test]
async fn a_value_that_was_purged_a_moment_ago_is_not_put_back() {
    let cluster = Cluster::start(1).await;
    let client = cluster.client();
    for _ in 0..3 {
        let to = put(&client, "f/secret", "leaked").await;
        let done = client.roll_back(undo(to, client.purge("f/secret").await.unwrap())).await;
        assert!(matches!(&done, Err(Error::Invalid(why)) if why.contains("purged")), "{done:?}");
    }
}

#[tokio::test]
async fn a_write_that_leaves_no_key_behind_fails_a_rollback() {
    let cluster = Cluster::start(1).await;
    let client = cluster.client();
    for group in 0..2 {
        let batch =
            (0..600).fold(Append::new(), |batch, key| batch.put(format!("f/same/{group}/{key:03}"), ""));
        client.append(batch).await.unwrap();
    }
    for way in ["put and delete", "delete one of many", "purge"] {
        let (to, seen) = (put(&client, "f/a", "old").await, delete(&client, "f/a").await);
        match way {
            "put and delete" => client.append(Append::new().put("f/b", "").delete("f/b")).await.unwrap(),
            "delete one of many" => delete(&client, "f/same/1/599").await,
            _ => client.purge("f/a").await.unwrap(),
        };
        let done = client.roll_back(undo(to, seen)).await;
        assert!(matches!(done, Err(Error::ConditionFailed { .. })), "{way}: {done:?}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn no_write_comes_between_what_was_seen_and_a_rollback_that_races_with_it() {
    let cluster = Cluster::start(3).await;
    let (client, other) = (cluster.client_of(0), cluster.client_of(1));
    for round in 0..60 {
        let (to, seen) = (put(&client, "f/a", "old").await, delete(&client, "f/a").await);
        let write = async {
            for _ in 0..round % 6 {
                put(&other, "elsewhere", "").await;
            }
            other.append(Append::new().put("f/a", "new").delete("f/a")).await.unwrap()
        };
        match tokio::join!(client.append(undo(to, seen)), write) {
            (Ok(rolled_back), written) => assert!(rolled_back < written),
            (Err(error), _) => assert!(matches!(error, Error::ConditionFailed { .. }), "{error:?}"),
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_retry_gets_the_first_outcome_once_the_values_are_gone() {
    let cluster = Cluster::found(1, &["init", "--open"]).forgetful().started().await;
    let (client, follower) = (cluster.client(), Follower::start(&cluster, "edge", &cluster.addresses(), &[]));
    let (to, seen) = (put(&client, "f/a", "good").await, put(&client, "f/a", "bad").await);
    let id = client.request_id().await.unwrap();
    let first = client.append(undo(to, seen).with_id(id)).await.unwrap();
    assert_eq!(client.append(undo(0, seen).with_id(id)).await, Err(Error::IdReused));
    client.purge("f/a").await.unwrap();
    flood(&cluster).await;
    for node in [&client, &follower.client()] {
        assert_eq!(node.append(undo(to, seen).with_id(id)).await, Ok(first));
    }
    let said = cluster.shell(&format!("quorumline rollback --prefix f/ --to {to} --seen {seen} --id {id}"));
    assert!(said.starts_with("changed 1 key;"), "{said}");
}

#[tokio::test]
async fn only_the_values_that_are_put_back_count_against_the_limit() {
    let cluster = Cluster::start(1).await;
    let (client, large) = (cluster.client(), "x".repeat(1_000_000));
    let fill = async |changed: &str| {
        for key in 0..5 {
            put(&client, &format!("f/changed/{key}"), changed).await;
            put(&client, &format!("f/same/{key}"), &large).await;
        }
        client.session().position
    };
    let (to, seen) = (fill("small").await, fill(&large).await);
    assert_eq!(client.roll_back(undo(to, seen)).await.unwrap().changed_keys, 5);
}

#[tokio::test]
async fn an_overtaken_rollback_has_an_outcome_at_every_replica() {
    let cluster = Cluster::start(3).await;
    let client = cluster.client();
    let (to, seen) = (put(&client, "f/a", "old").await, put(&client, "f/a", "new").await);
    let (applied, overtaken) = (client.request_id().await.unwrap(), client.request_id().await.unwrap());
    let position = client.append(undo(to, seen).with_id(applied)).await.unwrap();
    for index in 0..3 {
        let done = cluster.client_of(index).append(undo(to, seen).with_id(overtaken)).await;
        assert!(matches!(done, Err(Error::ConditionFailed { .. })), "{done:?}");
        assert_eq!(cluster.client_of(index).append(undo(to, seen).with_id(applied)).await, Ok(position));
    }
    let later = undo(to, put(&client, "f/a", "newer").await);
    assert_eq!(client.append(later.with_id(overtaken)).await, Err(Error::IdReused));
}

#[tokio::test]
async fn the_id_of_a_transaction_is_refused_for_a_rollback() {
    let cluster = Cluster::start(1).await;
    let client = cluster.client();
    let id = client.request_id().await.unwrap();
    client.txn(Append::from(Txn::new().then(PutOp::new("f/a", "new"))).with_id(id)).await.unwrap();
    assert_eq!(client.append(undo(0, 1).with_id(id)).await, Err(Error::IdReused));
}
