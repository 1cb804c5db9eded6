//! The followers' streams.

use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::{Duration, Instant};

use bytes::Bytes;
use quorumline_transport::{HANDSHAKE_BURST, HANDSHAKE_SPACING, QuicStream, SendGroup, StreamListener};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::sync::mpsc;
use tokio::task::JoinSet;

fn any_port() -> SocketAddr {
    ([127, 0, 0, 1], 0).into()
}

#[tokio::test]
async fn writes_larger_than_every_buffer_arrive_whole_and_the_port_is_free_afterwards() {
    let (handshakes, mut arrived) = mpsc::unbounded_channel();
    let listener =
        StreamListener::start(any_port(), |_| None::<()>, move |_, new| drop(handshakes.send(new))).unwrap();
    let (address, data) =
        (listener.address(), Vec::from_iter((0..10_000_000u32).map(|index| (index % 251) as u8)));
    let mut caller = QuicStream::connect(address).await.unwrap();
    caller.write_u8(1).await.unwrap();
    let mut callee = arrived.recv().await.unwrap().finish(Bytes::from, drop).await.unwrap();
    let mut received = Vec::new();
    let sending = async { callee.write_all(&data).await.and(callee.shutdown().await) };
    tokio::try_join!(sending, caller.read_to_end(&mut received)).unwrap();
    assert!(received == data);

    drop((callee, listener));
    StreamListener::start(address, |_| None::<()>, |_, _| {}).unwrap();
}

#[tokio::test]
async fn handshakes_are_answered_no_faster_than_their_budget_pays() {
    let (began, (answers, mut answered)) = (Instant::now(), mpsc::unbounded_channel());
    let listener =
        StreamListener::start(any_port(), |_| None::<()>, move |_, _| _ = answers.send(began.elapsed()))
            .unwrap();
    let mut callers = JoinSet::new();
    for _ in 0..3 * HANDSHAKE_BURST {
        let address = listener.address();
        callers.spawn(async move {
            loop {
                let _ = QuicStream::connect(address).await;
            }
        });
    }
    for count in 1..=2 * HANDSHAKE_BURST {
        assert!(answered.recv().await.unwrap() >= HANDSHAKE_SPACING * count.saturating_sub(HANDSHAKE_BURST));
    }
}

/// Each turn takes a millisecond, so the listener's thread is the bottleneck on any host.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_lone_connection_gets_a_groups_share_of_the_thread_however_many_connections_another_group_has() {
    const CROWD: usize = 24;
    let (handshakes, mut arrived) = mpsc::unbounded_channel();
    let listener =
        StreamListener::start(any_port(), |_| None::<()>, move |_, new| drop(handshakes.send(new))).unwrap();
    let [crowd, lone] = [(); 2].map(|()| (SendGroup::default(), Arc::new(AtomicUsize::new(0))));
    let mut ends = Vec::new();
    for (group, bytes) in std::iter::repeat_n(crowd.clone(), CROWD).chain([lone.clone()]) {
        let mut caller = QuicStream::connect(listener.address()).await.unwrap();
        caller.write_u8(1).await.unwrap();
        let handshake = arrived.recv().await.unwrap().in_group(move || {
            std::thread::sleep(Duration::from_millis(1));
            group.clone()
        });
        ends.push((caller, handshake.finish(Bytes::from, drop).await.unwrap(), bytes));
    }
    let mut tasks = JoinSet::new();
    for (mut caller, mut callee, bytes) in ends {
        tasks.spawn(async move { while callee.write_all(&[0; 16 << 10]).await.is_ok() {} });
        tasks.spawn(async move {
            while let Ok(count @ 1..) = caller.read(&mut [0; 16 << 10]).await {
                bytes.fetch_add(count, Relaxed);
            }
        });
    }
    while crowd.1.load(Relaxed) < 10_000_000 {
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
    let [crowd, lone] = [crowd, lone].map(|(_, bytes)| bytes.load(Relaxed));
    println!("{lone} bytes beside {crowd}");
    assert!(lone > 4 * crowd / CROWD, "{lone} bytes beside {crowd}");
}
