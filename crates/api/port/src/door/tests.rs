use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst};
use std::task::Poll;
use std::time::{Duration, Instant};

use quorumline_host::clock::thread_time;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::mpsc;

use super::*;

const ROUND_MAX: Duration = Duration::from_millis(100);

const REST: Duration = Duration::from_millis(1);

/// Its rest, and how often calls were handed over.
struct Steady(Duration, Arc<AtomicUsize>);

impl Pace for Steady {
    fn rest(&self) -> Option<Duration> {
        Some(self.0)
    }

    fn hand_over(&self) {
        self.1.fetch_add(1, SeqCst);
    }
}

fn wanted() -> Arc<AtomicBool> {
    Arc::new(true.into())
}

async fn pair() -> (TcpStream, Socket) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let near = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
    (near, Socket::new(listener.accept().await.unwrap().0))
}

async fn until_at_door() {
    while !is_here() {
        tokio::time::sleep(Duration::from_millis(1)).await;
    }
}

async fn until_alarm() {
    let (mut alarm, deadline) = (Alarm::default(), Instant::now() + Duration::from_millis(20));
    std::future::poll_fn(|context| match Instant::now() {
        now if now < deadline => {
            alarm.set(context, now, deadline);
            Poll::Pending
        }
        _ => Poll::Ready(()),
    })
    .await
}

/// Overruns the door's round, and so is sent back to the runtime.
async fn overstay() {
    let began = thread_time();
    while thread_time() < began + 2 * ROUND_MAX {}
    tokio::time::sleep(Duration::from_millis(1)).await;
}

#[tokio::test]
async fn a_connection_keeps_every_byte_and_its_end_while_it_moves_to_the_door_and_back() {
    let (door, _running) = Door::start(Arc::new(Steady(REST, Arc::default())), ROUND_MAX).unwrap();
    let ((mut near, mut far), sent) =
        (pair().await, Vec::from_iter((0..12_000_001_u32).map(|it| (it % 251) as u8)));
    let echo = async move {
        let (mut buffer, mut places) = (vec![0; 3_000_000], Vec::new());
        for is_wanted_here in [false, true, false, true] {
            match is_wanted_here {
                true => until_at_door().await,
                false if is_here() => overstay().await,
                false => {}
            }
            places.push(is_here());
            far.read_exact(&mut buffer).await.unwrap();
            far.write_all(&buffer).await.unwrap();
        }
        buffer.clear();
        far.read_to_end(&mut buffer).await.unwrap();
        far.write_all(&buffer).await.unwrap();
        places
    };
    let ((mut input, mut output), mut echoed) = (near.split(), Vec::new());
    let sending = async { output.write_all(&sent).await.and(output.shutdown().await).unwrap() };
    let (places, (), _) = tokio::join!(door.host(echo, wanted()), sending, input.read_to_end(&mut echoed));
    assert_eq!(places, [false, true, false, true]);
    assert!(echoed == sent);
    assert!(door.sockets.lock().0.is_empty());
}

/// The test's runtime has one thread, which this holds up as a wait for the store's lock would.
#[tokio::test]
async fn alarms_ring_and_calls_are_handed_over_while_the_runtime_is_held_up() {
    let handed_over = Arc::<AtomicUsize>::default();
    let (door, _running) = Door::start(Arc::new(Steady(REST, handed_over.clone())), ROUND_MAX).unwrap();
    let ((arrived, mut has_arrived), (rang, has_rung)) = (mpsc::channel(1), std::sync::mpsc::channel());
    let connection = async move {
        until_at_door().await;
        // As if the host had withheld the processor.
        std::thread::sleep(2 * ROUND_MAX);
        arrived.try_send(()).unwrap();
        until_alarm().await;
        rang.send(hand_over_later()).unwrap();
    };
    let holding_up = async {
        has_arrived.recv().await;
        has_rung.recv_timeout(Duration::from_secs(20))
    };
    let ((), was_at_door) = tokio::join!(door.host(connection, wanted()), holding_up);
    assert_eq!(was_at_door, Ok(true));
    drop(_running);
    assert_eq!(handed_over.load(SeqCst), 1);
}

#[tokio::test]
async fn a_connection_at_the_door_is_closed_with_its_task() {
    let (door, _running) = Door::start(Arc::new(Steady(REST, Arc::default())), ROUND_MAX).unwrap();
    let ((mut near, mut far), (arrived, mut has_arrived)) = (pair().await, mpsc::channel(1));
    let connection = async move {
        until_at_door().await;
        arrived.try_send(()).unwrap();
        far.read_u8().await
    };
    tokio::select! {
        _ = door.host(connection, wanted()) => unreachable!("nothing was sent"),
        _ = has_arrived.recv() => {}
    }
    assert_eq!(near.read(&mut [0]).await.ok(), Some(0));
}

#[tokio::test]
async fn no_rest_holds_up_an_answer_or_a_heartbeat_or_a_connection_that_may_no_longer_wait() {
    let pace = Steady(Duration::from_secs(40), Arc::default());
    let ((door, _running), is_wanted) = (Door::start(Arc::new(pace), ROUND_MAX).unwrap(), wanted());
    let ((mut near, mut far), own) = (pair().await, is_wanted.clone());
    let connection = async move {
        until_at_door().await;
        tokio::spawn(tokio::time::sleep(Duration::from_millis(20))).await.unwrap();
        until_alarm().await;
        assert!(is_here());
        own.store(false, SeqCst);
        far.write_u8(1).await.unwrap();
        until_alarm().await;
        (far.read_u8().await.unwrap(), is_here())
    };
    let echo = async {
        let byte = near.read_u8().await.unwrap();
        near.write_u8(byte).await.unwrap();
    };
    let both = async { tokio::join!(door.host(connection, is_wanted), echo).0 };
    assert_eq!(tokio::time::timeout(Duration::from_secs(20), both).await, Ok((1, false)));
}
