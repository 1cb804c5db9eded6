//! Subscriptions to one key or a range, with metadata and previous values.

use std::time::Duration;

use quorumline_client::{Append, Error, Event, Start, Subscription, Watch};

use super::harness::PATIENCE;
use super::http::events;
use super::*;

/// Each event must end with a request.
async fn next_entries(subscription: &mut Subscription, count: usize) -> Result<Vec<Entry>, Error> {
    let mut all = Vec::new();
    while all.len() < count {
        if let Event::Entries(entries) | Event::Snapshot { entries, .. } =
            tokio::time::timeout(PATIENCE, subscription.next()).await.expect("the watch is not stuck")?
        {
            assert!(entries.last().is_none_or(|last| !last.continued));
            all.extend(entries);
        }
    }
    Ok(all)
}

#[tokio::test]
async fn a_watch_of_one_key_has_previous_values_and_tells_an_expiry_from_a_delete() {
    let cluster = Cluster::start(1).await;
    let client = cluster.client();
    let mut watch = client.watch(Start::Position(1), Watch { with_previous: true, ..Watch::new("a") });
    client.append(Append::new().put("a", "1").put("ab", "other")).await.unwrap();
    client.append(Append::new().delete("a").put("ab", "other")).await.unwrap();
    client.append(Append::new().put_expiring("a", "2", Duration::from_secs(1))).await.unwrap();
    let entries = next_entries(&mut watch, 4).await.unwrap();
    let seen = entries.iter().map(|entry| {
        let (meta, previous) = (entry.meta.as_ref().unwrap(), entry.previous.as_ref());
        (meta.revision, entry.deleted, meta.lease_end(), previous.map(|previous| previous.value.clone()))
    });
    let (none, expired) = (meta::LeaseEnd::None, meta::LeaseEnd::Expired);
    assert_eq!(
        Vec::from_iter(seen),
        [
            (2, false, none, None),
            (3, true, none, Some("1".into())),
            (4, false, none, None),
            (5, true, expired, Some("2".into()))
        ]
    );
    let (_, event) =
        events(&cluster, "key=a&from_revision=5&with_meta=true&with_previous=true", "").next().unwrap();
    assert_eq!((&event["entries"][0]["lease_end"], &event["revision"]), (&"expired".into(), &5.into()));
    assert_eq!(event["entries"][0]["previous"]["value"], "2");
}

#[tokio::test]
async fn a_watch_begins_at_a_revision_past_or_future_unless_it_is_compacted() {
    let cluster = Cluster::start(1).await;
    let client = cluster.client();
    let put = async |key: &[u8]| client.txn(Txn::new().then(PutOp::new(key, ""))).await.unwrap();
    let watch = |from_revision| {
        client.watch(Start::Now, Watch { from_revision, ..Watch::new(Keys::range("", b"\xff\x01")) })
    };
    put(b"a").await;
    put(b"\xff\0").await;
    client.append(Append::new().put(".rights/app", "read").value("no key")).await.unwrap();
    client.compact(3).await.unwrap();
    assert_eq!(next_entries(&mut watch(2), 1).await, Err(Error::Compacted { revision: 3 }));
    let mut future = watch(6).with_progress();
    assert_eq!((future.next().await, future.revision()), (Ok(Event::Entries(vec![])), 3));
    for key in [&b"\xff\x01"[..], b"b", b"c"] {
        put(key).await;
    }
    let keys = |entries: Vec<Entry>| Vec::from_iter(entries.iter().map(|entry| entry.key_bytes().to_vec()));
    assert_eq!(keys(next_entries(&mut watch(3), 3).await.unwrap()), [&b"\xff\0"[..], b"b", b"c"]);
    assert_eq!(keys(next_entries(&mut future, 1).await.unwrap()), [b"c"]);
    let mut snapshot = client.watch(Start::Snapshot, Watch::new(Keys::range("", "c")));
    assert_eq!(keys(next_entries(&mut snapshot, 2).await.unwrap()), [b"a", b"b"]);
}

#[tokio::test]
async fn a_delete_whose_previous_values_fill_many_responses_arrives_whole() {
    let cluster = Cluster::start(1).await;
    let client = cluster.client();
    for number in 0..12 {
        client
            .txn(Txn::new().then(PutOp::new(format!("k/{number:02}"), vec![number; 3 * MIB / 2])))
            .await
            .unwrap();
    }
    client.delete_all(Keys::prefix("k/")).await.unwrap();
    let mut watch =
        client.watch(Start::Position(13), Watch { with_previous: true, ..Watch::new(Keys::prefix("k/")) });
    let deletes = next_entries(&mut watch, 1).await.unwrap();
    assert!(deletes.iter().map(|entry| entry.previous.as_ref().unwrap().value[MIB]).eq(0..12));
}
