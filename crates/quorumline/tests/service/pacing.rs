//! `SubscribePaced`: the replica sends only as far ahead of the acknowledgements as its window allows.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::channel::mpsc::{UnboundedSender, unbounded};
use quorumline_api::subscribe_response::Part;
use quorumline_client::{Client, Config, Event, Start};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::time::{Instant, sleep_until, timeout};
use tonic::Streaming;

use super::*;

const ACK: SubscribePacedRequest = SubscribePacedRequest { subscribe: None };

/// Appends entries of 1,000 bytes, a hundred at a time. Those at even positions have keys that begin with "0".
async fn fill(log: &Log, entries: u64) {
    for first in (1..=entries).step_by(100) {
        let entry = |at: u64| put(&format!("{}/{at:05}", at % 2), vec![0; 1000]).writes;
        let writes = (first..first + 100).flat_map(entry).collect();
        assert_eq!(append(log, AppendRequest { writes, ..AppendRequest::default() }).await, Ok(first));
    }
}

async fn subscribe(
    log: &Log,
    request: SubscribeRequest,
) -> (UnboundedSender<SubscribePacedRequest>, Streaming<SubscribeResponse>) {
    let (requests, stream) = unbounded();
    requests.unbounded_send(SubscribePacedRequest { subscribe: Some(request) }).unwrap();
    (requests, log.clone().subscribe_paced(stream).await.unwrap().into_inner())
}

fn from_the_start() -> SubscribeRequest {
    SubscribeRequest { from: 1, ..SubscribeRequest::default() }
}

async fn end_of(mut responses: Streaming<SubscribeResponse>) -> Error {
    let end = async {
        loop {
            match responses.message().await {
                Ok(response) => assert!(response.is_some(), "only an error ends a subscription"),
                Err(status) => break Error::from(status),
            }
        }
    };
    timeout(harness::PATIENCE, end).await.expect("the subscription ends")
}

#[tokio::test]
async fn without_acknowledgements_one_window_is_sent_and_a_stop_does_not_wait_for_more() {
    let mut cluster = Cluster::start(1).await;
    let log = connect(&cluster, 0).await;
    fill(&log, 1000).await;
    // On its own connection the library may say that it is local, which gets it a window of 256 KiB.
    let plain = LogClient::connect(format!("http://{}", cluster.address(0))).await.unwrap();
    let mut stalled = Vec::new();
    for (log, window_entries) in [(&plain, 16), (&log, 262)] {
        let (acks, mut responses) = subscribe(log, from_the_start()).await;
        let mut last = responses.message().await.unwrap().unwrap();
        while let Ok(response) = timeout(Duration::from_millis(500), responses.message()).await {
            last = response.unwrap().unwrap();
        }
        assert!(last.position < window_entries && last.head == 1000, "at {} of {}", last.position, last.head);
        stalled.push((acks, responses));
    }
    let ends = futures::future::join_all(
        stalled.into_iter().map(async |(_acks, responses)| end_of(responses).await),
    );
    let (ends, ()) = tokio::join!(ends, cluster.stop(0));
    assert!(ends.iter().all(|end| end.code() == Code::Unavailable), "{ends:?}");
}

#[tokio::test]
async fn the_pieces_of_a_snapshot_and_of_the_tail_have_no_gap_and_no_repeat() {
    let cluster = Cluster::start(1).await;
    let log = connect(&cluster, 0).await;
    fill(&log, 1000).await;
    for (snapshot, is_follower) in [(false, false), (false, true), (true, false), (true, true)] {
        let (prefix, prefixes) = if is_follower { ("", vec!["0".into()]) } else { ("0", vec![]) };
        let request = SubscribeRequest { prefix: prefix.into(), prefixes, snapshot, ..from_the_start() };
        let ((acks, mut responses), mut positions) = (subscribe(&log, request).await, Vec::new());
        loop {
            let response = responses.message().await.unwrap().unwrap();
            positions.extend(response.entries.iter().map(|entry| entry.position));
            if response.wants_ack {
                acks.unbounded_send(ACK).unwrap();
            }
            match response.part() {
                Part::Snapshot => assert_eq!(response.position, 1000),
                // A subscriber that moves to another replica goes on from here.
                Part::Tail => assert!(positions.iter().copied().eq((2..=response.position).step_by(2))),
            }
            if response.part() == Part::Tail && response.position == 1000 {
                break;
            }
        }
    }
}

#[tokio::test]
async fn a_subscriber_that_breaks_the_protocol_is_told_how() {
    let cluster = Cluster::start(1).await;
    let mut log = connect(&cluster, 0).await;
    assert_eq!(answer(log.subscribe_paced(futures::stream::iter([ACK])).await).err(), Some(Code::Invalid));
    let again = SubscribePacedRequest { subscribe: Some(from_the_start()) };
    for (requests, advice) in
        [(vec![ACK; 2], "wants_ack"), (vec![again], "only the first"), (vec![], "keep the stream open")]
    {
        let (sender, responses) = subscribe(&log, from_the_start()).await;
        requests.into_iter().for_each(|request| sender.unbounded_send(request).unwrap());
        drop(sender);
        let end = end_of(responses).await;
        assert!(end.code() == Code::Invalid && end.message.contains(advice), "{end:?}");
    }
}

/// A link of 1 MB/s from the replica, with a queue that never drops. Returns its address, and the longest queue so far.
async fn thin_link(replica: &str) -> (String, Arc<AtomicUsize>) {
    let (listener, replica) = (TcpListener::bind("127.0.0.1:0").await.unwrap(), replica.to_owned());
    let link = (listener.local_addr().unwrap().to_string(), Arc::<AtomicUsize>::default());
    let queued_max = link.1.clone();
    tokio::spawn(async move {
        while let Ok((near, _)) = listener.accept().await {
            let far = TcpStream::connect(&replica).await.unwrap();
            [&near, &far].iter().for_each(|socket| socket.set_nodelay(true).unwrap());
            let ((mut requests, mut to_client), (mut responses, mut to_replica)) =
                (near.into_split(), far.into_split());
            let ((queue, mut queued), queued_max) =
                (tokio::sync::mpsc::unbounded_channel(), queued_max.clone());
            tokio::spawn(async move { tokio::io::copy(&mut requests, &mut to_replica).await });
            tokio::spawn(async move {
                let (mut packet, mut free_at) = ([0; 1500], Instant::now());
                while let Ok(bytes @ 1..) = responses.read(&mut packet).await {
                    free_at = free_at.max(Instant::now()) + Duration::from_micros(bytes as u64);
                    queued_max.fetch_max((free_at - Instant::now()).as_micros() as usize, Relaxed);
                    let _ = queue.send((free_at, packet[..bytes].to_vec()));
                }
            });
            tokio::spawn(async move {
                while let Some((due, packet)) = queued.recv().await {
                    sleep_until(due).await;
                    let _ = to_client.write_all(&packet).await;
                }
            });
        }
    });
    link
}

#[tokio::test(flavor = "multi_thread")]
async fn the_clients_backlog_stays_in_the_log_and_not_in_a_thin_links_queue() {
    let cluster = Cluster::start(1).await;
    fill(&connect(&cluster, 0).await, 3000).await;
    let (address, queued_max) = thin_link(cluster.address(0)).await;
    let client = Client::new(Config::new([address])).unwrap();
    let (mut subscription, mut positions) = (client.subscribe(Start::Position(1), ""), Vec::new());
    while subscription.position() < 3000 {
        let Ok(Event::Entries(entries)) = subscription.next().await else {
            panic!("only the tail was asked for")
        };
        positions.extend(entries.iter().map(|entry| entry.position));
    }
    assert!(positions.into_iter().eq(1..=3000));
    let paced = queued_max.load(Relaxed);

    // `Subscribe` shows that the link would have taken it all.
    let mut log = LogClient::new(client.channel().await.unwrap());
    let mut responses = log.subscribe(from_the_start()).await.unwrap().into_inner();
    while responses.message().await.unwrap().unwrap().position < 1000 {}
    let unpaced = queued_max.load(Relaxed);
    assert!(paced < 300_000 && unpaced > 1_500_000, "{paced} bytes queued, and {unpaced} without pacing");
}
