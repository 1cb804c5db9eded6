//! The followers' streams.

use std::net::SocketAddr;
use std::time::Instant;

use bytes::Bytes;
use quorumline_transport::{HANDSHAKE_BURST, HANDSHAKE_SPACING, QuicStream, StreamListener};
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
