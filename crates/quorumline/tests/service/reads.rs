use std::collections::BTreeMap;

use quorumline_api::subscribe_response::Part;

use super::*;

#[tokio::test]
async fn a_read_sees_what_was_acknowledged_while_its_replica_slept() {
    let cluster = Cluster::start(3).await;
    let (writer, reader) = (connect(&cluster, 0).await, connect(&cluster, 2).await);
    for _ in 0..10 {
        cluster.pause(2);
        let position = append(&writer, put("k", vec![0; MIB])).await.unwrap();
        let reading = tokio::spawn({
            let reader = reader.clone();
            async move { get(&reader, "k").await }
        });
        tokio::task::yield_now().await;
        cluster.resume(2);
        assert_eq!(reading.await.unwrap().unwrap().map(|entry| entry.position), Some(position));
    }
}

/// Subscribers start at many moments of a load, so they cross from the Store to the shared feed at
/// many points. Each must end up with exactly the keys, by way of exactly the log.
#[tokio::test(flavor = "multi_thread")]
async fn a_snapshot_and_its_tail_have_no_gap_and_no_repeat() {
    const APPENDS: u64 = 1200;
    let key = |position: u64| format!("{}/{}", ["a", "ab", "b"][position as usize % 3], position % 100);
    let cluster = Cluster::start(3).await;
    let (writer, reader) = (connect(&cluster, 0).await, connect(&cluster, 1).await);
    let mut subscribers = Vec::new();
    for first in (1..=APPENDS).step_by(20) {
        let prefix = ["", "a", "a/", "b/"][subscribers.len() % 4];
        let request =
            SubscribeRequest { prefix: prefix.into(), snapshot: true, ..SubscribeRequest::default() };
        let mut reader = reader.clone();
        subscribers.push(tokio::spawn(async move {
            let mut responses = reader.subscribe(request).await.unwrap().into_inner();
            let (mut keys, mut position) = (BTreeMap::new(), 0);
            loop {
                let response = responses.message().await.unwrap().unwrap();
                if response.part() == Part::Tail {
                    let wanted = (position + 1..=response.position).filter(|at| key(*at).starts_with(prefix));
                    assert!(response.entries.iter().map(|entry| entry.position).eq(wanted));
                }
                keys.extend(response.entries.iter().map(|entry| (entry.key.clone(), entry.position)));
                position = response.position;
                if response.part() == Part::Tail && position == APPENDS {
                    break;
                }
            }
            let latest = (1..=APPENDS).map(|at| (key(at), at)).filter(|(key, _)| key.starts_with(prefix));
            assert_eq!(keys, latest.collect());
        }));
        let writes = (first..first + 20).flat_map(|at| put(&key(at), vec![0; 8 << 10]).writes).collect();
        assert_eq!(append(&writer, AppendRequest { writes, ..AppendRequest::default() }).await, Ok(first));
    }
    futures::future::try_join_all(subscribers).await.unwrap();
}

#[tokio::test]
async fn a_subscriber_that_stops_reading_pins_nothing_and_is_told() {
    let cluster = Cluster::found(1, &["init", "--open"]).forgetful().started().await;
    let (mut log, mut sleeper) = (connect(&cluster, 0).await, connect(&cluster, 0).await);
    let mut responses = sleeper.subscribe(SubscribeRequest::default()).await.unwrap().into_inner();
    // Far more than the connection's window and buffers can take.
    eventually("100 MiB are trimmed", async || {
        let position = append(&log, put("", vec![0; MIB])).await.unwrap();
        let read = log.read(ReadRequest { from: position.min(100), ..ReadRequest::default() }).await;
        read.err().filter(|_| position > 100)
    })
    .await;
    let mut next = 1;
    let error = loop {
        match responses.message().await {
            Ok(response) => response.unwrap().entries.iter().for_each(|entry| {
                assert_eq!(entry.position, next);
                next += 1;
            }),
            Err(status) => break Error::from(status),
        }
    };
    assert!(error.code() == Code::Trimmed && error.first_position > next);
}
