//! Measures how one owner's busy QUIC connections slow another's, on a port's one thread: `journal/quic-turns.md`.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use bytes::Bytes;
use quorumline_transport::{QuicStream, SendGroup, StreamHandshake, StreamListener};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::runtime::{Builder, Runtime};

const TIME: Duration = Duration::from_secs(2);
const FEED: u8 = 0;
const ECHO: u8 = 1;

fn main() -> std::io::Result<()> {
    println!(
        "connections  grouped  their MB/s alone and beside the feed  follower's MB/s  follower's round trip, p50 and p99"
    );
    for (count, is_grouped) in
        [(0, false), (8, false), (8, true), (64, false), (64, true), (256, false), (256, true)]
    {
        measure(count, is_grouped)?;
    }
    Ok(())
}

fn runtime(threads: usize) -> std::io::Result<Runtime> {
    Builder::new_multi_thread().worker_threads(threads).enable_all().build()
}

async fn serve(handshake: StreamHandshake) -> std::io::Result<()> {
    let mut stream = handshake.finish(Bytes::from, drop).await?;
    while stream.read_u8().await? == ECHO {
        stream.write_u8(ECHO).await?;
    }
    loop {
        stream.write_all(&[0; 16 << 10]).await?;
    }
}

async fn read_feed(mut stream: QuicStream, bytes: Arc<AtomicU64>) -> std::io::Result<()> {
    stream.write_u8(FEED).await?;
    let mut buffer = vec![0; 64 << 10];
    loop {
        bytes.fetch_add(stream.read(&mut buffer).await? as u64, Relaxed);
    }
}

fn measure(count: u64, is_grouped: bool) -> std::io::Result<()> {
    let (server, many, follower) = (runtime(1)?, runtime(2)?, runtime(1)?);
    let (handle, shared, accepted) = (server.handle().clone(), SendGroup::default(), AtomicU64::new(0));
    let accept = move |_, handshake: StreamHandshake| {
        let group = if accepted.fetch_add(1, Relaxed) == 0 { SendGroup::default() } else { shared.clone() };
        handle.spawn(serve(if is_grouped { handshake.in_group(move || group.clone()) } else { handshake }));
    };
    // Each handshake has a payer of its own, so that none waits.
    let payers = AtomicU64::new(0);
    let listener = StreamListener::start(
        ([127, 0, 0, 1], 0).into(),
        move |_| Some(payers.fetch_add(1, Relaxed)),
        accept,
    )?;
    let connect = || QuicStream::connect(listener.address());
    let mut own = follower.block_on(connect())?;
    let [theirs, ours] = [(); 2].map(|()| Arc::new(AtomicU64::new(0)));
    let streams = (0..count).map(|_| many.block_on(connect())).collect::<Result<Vec<_>, _>>()?;
    streams.into_iter().for_each(|stream| _ = many.spawn(read_feed(stream, theirs.clone())));
    std::thread::sleep(TIME / 2);

    theirs.store(0, Relaxed);
    let (began, mut times) = (Instant::now(), Vec::new());
    while began.elapsed() < TIME {
        let sent = Instant::now();
        follower.block_on(async { own.write_u8(ECHO).await.and(own.read_u8().await) })?;
        times.push(sent.elapsed());
    }
    times.sort();
    follower.spawn(read_feed(own, ours.clone()));
    let alone = theirs.swap(0, Relaxed) as f64 / began.elapsed().as_secs_f64() / 1e6;
    std::thread::sleep(TIME);
    let [theirs, ours] = [theirs, ours].map(|bytes| bytes.load(Relaxed) as f64 / TIME.as_secs_f64() / 1e6);
    let [median, tail] = [50, 99].map(|percent| times[times.len() * percent / 100]);
    println!("{count:11}  {is_grouped:7}  {alone:16.0} {theirs:19.0}  {ours:15.1}  {median:.1?}, {tail:.1?}");
    Ok(())
}
