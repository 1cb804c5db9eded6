use std::collections::BTreeMap;

use quorumline_etcd::pb::watch_create_request::FilterType;

use super::Request::{RequestDeleteRange, RequestPut};
use super::*;

fn shown(events: &[Event]) -> String {
    let text =
        |kv: &KeyValue| format!("{}={}@{}", kv.key.escape_ascii(), kv.value.escape_ascii(), kv.mod_revision);
    let show = |event: &Event| {
        let kvs = Vec::from_iter(event.kv.iter().chain(&event.prev_kv).map(text));
        format!("{:?} {}", event.r#type(), kvs.join(" was "))
    };
    Vec::from_iter(events.iter().map(show)).join(", ")
}

#[tokio::test]
async fn a_watch_has_previous_values_and_filters_and_can_be_canceled() {
    let cluster = Cluster::start(1).await;
    let etcd = Etcd::at(&cluster, 0).await;
    let mut watches = etcd.watches().await;
    etcd.put("k/a", "1").await;
    assert_eq!(watches.create(WatchCreateRequest { prev_kv: true, ..watch("k/", 0) }).await.watch_id, 0);
    let deletes =
        WatchCreateRequest { watch_id: 7, filters: vec![FilterType::Noput.into()], ..watch("k/b", 0) };
    assert_eq!(watches.create(deletes.clone()).await.watch_id, 7);
    assert_eq!(
        watches.create(deletes).await.cancel_reason,
        "mvcc: duplicate watch ID provided on the WatchStream"
    );

    etcd.txn(["k/a", "k/b", "k/bb", "l"].map(|key| RequestPut(put(key, "2")))).await;
    assert_eq!(shown(&watches.next().await.events), "Put k/a=2@3 was k/a=1@2, Put k/b=2@3, Put k/bb=2@3");
    watches.send(RequestUnion::CancelRequest(WatchCancelRequest { watch_id: 0 }));
    assert!(watches.next().await.canceled);
    etcd.txn([RequestDeleteRange(delete("k/"))]).await;
    let response = watches.next().await;
    assert_eq!((response.watch_id, shown(&response.events)), (7, "Delete k/b=@4".into()));
}

#[tokio::test]
async fn of_a_batch_that_deletes_a_key_twice_only_the_first_delete_has_the_previous_value() {
    let cluster = Cluster::start(1).await;
    let etcd = Etcd::at(&cluster, 0).await;
    etcd.put("k/a", "0").await;
    etcd.put("k/a", "1").await;
    cluster.client().append(quorumline_client::Append::new().delete("k/a").delete("k/a")).await.unwrap();
    etcd.put("l", "").await;
    // The one reads the previous value from the store, and the other finds it among its events.
    for (from, skipped) in [(4, 0), (3, 1)] {
        let (mut watches, mut events) = (etcd.watches().await, Vec::new());
        watches.create(WatchCreateRequest { prev_kv: true, ..watch("k/", from) }).await;
        while events.len() < skipped + 2 {
            events.extend(watches.next().await.events);
        }
        assert_eq!(shown(&events[skipped..]), "Delete k/a=@4 was k/a=1@3, Delete k/a=@4");
    }
}

/// Watches begin in the past, the present and the future while a writer goes on, so they pass through every group.
#[tokio::test]
async fn thousands_of_watches_on_one_stream_get_each_event_once_and_no_progress_too_early() {
    const WATCHES: i64 = 3000;
    const LAST: i64 = 301;
    let key_at = |revision: i64, half: i64| format!("{}/{half}", revision % 30);
    let watched = |id: i64| if id % 2 == 0 { format!("{}/", id / 2 % 30) } else { key_at(id / 2, 1) };
    let start = |id: i64| 2 + id * 7 % (LAST - 1);

    let cluster = Cluster::start(1).await;
    let etcd = Etcd::at(&cluster, 0).await;
    let mut watches = etcd.watches().await;
    let requests = watches.requests.clone();
    let send = |request| requests.unbounded_send(WatchRequest { request_union: Some(request) }).unwrap();
    let writing = async {
        let mut ids = 0..WATCHES;
        for revision in 2..=LAST {
            ids.by_ref().take(10).for_each(|id| {
                send(RequestUnion::CreateRequest(watch(&watched(id), start(id).min(revision + 1))))
            });
            etcd.txn([0, 1].map(|half| RequestPut(put(&key_at(revision, half), "")))).await;
            send(RequestUnion::ProgressRequest(WatchProgressRequest {}));
        }
        // A stream drops progress requests while it has hundreds unanswered.
        loop {
            tokio::time::sleep(std::time::Duration::from_millis(100)).await;
            send(RequestUnion::ProgressRequest(WatchProgressRequest {}));
        }
    };
    let reading = async {
        let mut seen = BTreeMap::<i64, Vec<i64>>::new();
        loop {
            let WatchResponse { header, watch_id, created, canceled, events, .. } = watches.next().await;
            assert!(!canceled && (!created || seen.insert(watch_id, Vec::new()).is_none()));
            if watch_id >= 0 {
                assert!(watch_id % 2 == 1 || events.len() % 2 == 0, "a revision was split");
                seen.get_mut(&watch_id)
                    .unwrap()
                    .extend(events.into_iter().map(|event| event.kv.unwrap().mod_revision));
                continue;
            }
            for (&id, seen) in &seen {
                let due = (start(id).min(id / 10 + 3)..=revision(header))
                    .filter(|revision| revision % 30 == id / 2 % 30);
                assert_eq!(
                    *seen,
                    Vec::from_iter(due.flat_map(|revision| vec![revision; 2 - id as usize % 2])),
                    "watch {id}"
                );
            }
            if revision(header) == LAST && seen.len() == WATCHES as usize {
                return;
            }
        }
    };
    tokio::select!(() = writing => {}, () = reading => {});
}

#[tokio::test(flavor = "multi_thread")]
async fn each_previous_value_is_that_of_the_keys_last_event_while_writes_overlap() {
    const WRITERS: usize = 6;
    const WRITES: usize = 150;
    let cluster = Cluster::start(1).await;
    let (etcd, mut streams) = (Etcd::at(&cluster, 0).await, Vec::new());
    // So many that they are woken in several waves.
    for _ in 0..300 {
        let mut watches = etcd.watches().await;
        watches.create(WatchCreateRequest { prev_kv: streams.len() % 30 == 0, ..watch("k/", 0) }).await;
        streams.push(watches);
    }
    let writing = (0..WRITERS).map(async |writer| {
        for number in 0..WRITES {
            etcd.put(&format!("k/{}", (writer + number * 7) % 40), format!("{writer} {number}")).await;
        }
    });
    let watching = streams.iter_mut().enumerate().map(async |(index, watches)| {
        let (mut latest, mut revision) = (BTreeMap::new(), 1);
        while revision <= (WRITERS * WRITES) as i64 {
            for Event { kv, prev_kv, .. } in watches.next().await.events {
                let kv = kv.unwrap();
                revision += 1;
                assert_eq!(kv.mod_revision, revision);
                assert_eq!(prev_kv, latest.insert(kv.key.clone(), kv).filter(|_| index % 30 == 0));
            }
        }
    });
    tokio::join!(futures::future::join_all(writing), futures::future::join_all(watching));
}

#[tokio::test]
async fn a_quiet_watch_is_told_how_far_the_log_has_come() {
    let cluster = Cluster::start(1).await;
    let etcd = Etcd::at(&cluster, 0).await;
    let (mut asking, mut notified) = (etcd.watches().await, etcd.watches().await);
    asking.create(watch("quiet", 0)).await;
    notified.create(WatchCreateRequest { progress_notify: true, ..watch("quiet", 0) }).await;
    let written = etcd.put("other", "").await;
    asking.ask_for_progress();
    let answer = asking.next().await;
    assert_eq!((answer.watch_id, revision(answer.header)), (-1, written));
    eventually("it is notified", async || {
        Some(notified.next().await).filter(|it| revision(it.header) == written)
    })
    .await;
}

#[tokio::test]
async fn a_large_revision_is_split_only_into_fragments_that_the_client_asked_for() {
    let cluster = Cluster::start(1).await;
    let etcd = Etcd::at(&cluster, 0).await;
    for batch in 0..50 {
        etcd.txn((0..100).map(|index| RequestPut(put(&format!("k/{batch}/{index}"), vec![0; 1000])))).await;
    }
    assert_eq!(etcd.range(RangeRequest { limit: 10, ..range("k/") }).await.count, 5000);
    let (mut whole, mut pieces) = (etcd.watches().await, etcd.watches().await);
    whole.create(WatchCreateRequest { prev_kv: true, ..watch("k/", 0) }).await;
    let deleted = revision(etcd.txn([RequestDeleteRange(delete("k/"))]).await.header);
    let events = whole.next().await.events;
    assert!(events.len() == 5000 && events.iter().all(|event| event.prev_kv.is_some()));

    pieces.create(WatchCreateRequest { prev_kv: true, fragment: true, ..watch("k/", deleted) }).await;
    let mut joined = Vec::new();
    while joined.len() < events.len() {
        let piece = pieces.next().await;
        assert!(prost::Message::encoded_len(&piece) < 2 * MIB);
        joined.extend(piece.events);
        assert_eq!(piece.fragment, joined.len() < events.len());
    }
    assert!(joined == events);
}

#[tokio::test]
async fn a_watch_from_before_the_history_is_told_a_revision_that_works() {
    let cluster = Cluster::found(1, &["init", "--open"]).forgetful().started().await;
    let (etcd, native) = (Etcd::at(&cluster, 0).await, cluster.client());
    let first_response = async |from| {
        let mut watches = etcd.watches().await;
        watches.create(watch("a", from)).await;
        watches.next().await
    };
    let mut response = eventually("the log is trimmed", async || {
        native.append(quorumline_client::Append::new().put("a", vec![0; MIB / 8])).await.unwrap();
        Some(first_response(2).await).filter(|response| response.canceled)
    })
    .await;
    // Trimming may still be under way.
    let (last, mut from) = (etcd.put("a", "").await, 2);
    while response.canceled {
        assert!((from + 1..=last).contains(&response.compact_revision));
        from = response.compact_revision;
        response = first_response(from).await;
    }
    assert_eq!(response.events[0].kv.as_ref().unwrap().mod_revision, from);

    etcd.kv().compact(CompactionRequest { revision: last, physical: false }).await.unwrap();
    assert_eq!(first_response(last - 1).await.compact_revision, last);
    assert_eq!(first_response(last).await.events.len(), 1);
}

/// The store's pages end after so many entries, which here is between a request's rights and its key.
#[tokio::test]
async fn a_replay_loses_no_key_that_was_written_together_with_rights() {
    let cluster = Cluster::start(1).await;
    let (etcd, native) = (Etcd::at(&cluster, 0).await, cluster.client());
    for _ in 0..20 {
        let rights = (0..999).fold(quorumline_client::Append::new(), |append, index| {
            append.put(format!(".rights/s{index}"), "read a")
        });
        native.append(rights.put("a", "")).await.unwrap();
    }
    assert_eq!(revision(etcd.range(range("a")).await.header), 21);
    let (mut watches, mut revisions) = (etcd.watches().await, Vec::new());
    watches.create(watch("a", 1)).await;
    watches.ask_for_progress();
    while let Some(response) = Some(watches.next().await).filter(|response| response.watch_id == 0) {
        revisions.extend(response.events.into_iter().map(|event| event.kv.unwrap().mod_revision));
    }
    assert_eq!(revisions, Vec::from_iter(2..=21));
}

#[tokio::test(flavor = "multi_thread")]
async fn progress_is_never_from_before_a_watch_that_began_after_the_request() {
    let cluster = Cluster::start(1).await;
    let (etcd, writer) = (Etcd::at(&cluster, 0).await, Etcd::at(&cluster, 0).await);
    let write = async |_| {
        loop {
            writer.put("busy", "").await;
        }
    };
    let check = async |_| {
        for _ in 0..500 {
            let (mut watches, mut began) = (etcd.watches().await, 0);
            watches.create(watch("quiet", 0)).await;
            etcd.put("busy", "").await;
            watches.ask_for_progress();
            (0..4).for_each(|_| watches.send(RequestUnion::CreateRequest(watch("other", 0))));
            loop {
                let WatchResponse { header, created, .. } = watches.next().await;
                assert!(revision(header) >= std::mem::replace(&mut began, revision(header)));
                if !created {
                    break;
                }
            }
        }
    };
    tokio::select! {
        _ = futures::future::join_all((0..8).map(write)) => {}
        _ = futures::future::join_all((0..8).map(check)) => {}
    }
}
