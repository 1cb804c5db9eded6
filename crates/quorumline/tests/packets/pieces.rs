//! Streams in small pieces. Mostly the first byte never comes, so that QUIC keeps all the rest.
//!
//! When QUIC has too many pieces of a stream, it copies the short ones into one new buffer and leaves the long ones
//! where they are. So if one short piece grows long between any two such copies, each buffer is kept for that piece.

use std::net::UdpSocket;
use std::ops::Range;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use bytes::Bytes;
use quorumline_transport::{STREAM_UPSTREAM_BYTES_MAX, StreamListener};

use super::harness::{Proxy, eventually};
use super::*;

/// A piece is sent at `short` bytes and later grows to `long`, which leaves one byte before the next.
struct Layout {
    /// One piece ends here, before all the others.
    start: u64,
    pieces: u64,
    short: u64,
    long: u64,
    /// So many packets of repeated bytes cause a copy.
    repeats: usize,
}

fn send_bytes(caller: &mut Caller, range: Range<u64>) {
    for offset in range.clone().step_by(1400) {
        let length = (range.end - offset).min(1400);
        caller.send_frames(Level::Data, &frame(&[0x0e, 0, offset, length], &vec![0; length as usize]));
    }
}

/// Goes on while the other end answers, and `may_go_on`.
fn pin_buffers(caller: &mut Caller, layout: &Layout, may_go_on: impl Fn() -> bool) {
    let Layout { start, pieces, short, long, repeats } = *layout;
    let starts = (0..pieces).map(|index| start + 1 + index * (long + 1));
    let first = (1..start).step_by(14_000).map(|at| (at..start.min(at + 14_000), 0));
    let shorts = starts.clone().map(|at| (at..at + short, 0));
    for (range, repeats) in first.chain(shorts).chain(starts.map(|at| (at + short..at + long, repeats))) {
        send_bytes(caller, range);
        (0..repeats).for_each(|_| caller.send_frames(Level::Data, &[0x0e, 0, 1, 1, 0].repeat(280)));
        if !(caller.catch_up() && may_go_on()) {
            return;
        }
    }
}

#[tokio::test]
async fn a_caller_cannot_make_a_port_keep_a_buffer_for_each_piece_of_its_stream() {
    const CALLERS: usize = 30;
    let site = Site::start().await;
    let pieces = u64::from(STREAM_UPSTREAM_BYTES_MAX) / 129 - 1;
    let layout = Layout { start: 2, pieces, short: 127, long: 128, repeats: 1 };
    attack_each(&site.targets()[..2], |target| {
        let before = target.peak_mib().unwrap();
        let mut callers = Vec::new();
        for _ in 0..CALLERS {
            let mut caller = target.connect();
            pin_buffers(&mut caller, &layout, || true);
            callers.push(caller);
            callers.iter_mut().for_each(|caller| caller.send_frames(Level::Data, PING));
        }
        // Each is charged half a MiB, and the port allows for three times its charges.
        let growth = target.peak_mib().unwrap() - before;
        assert!(growth < 3 * CALLERS / 2, "{} took {growth} MiB", target.name);
    });
    site.assert_sound().await;
}

/// Whoever answers UDP at a source's address needs no certificate for this.
#[tokio::test(flavor = "multi_thread")]
async fn a_source_cannot_make_its_follower_keep_a_buffer_for_each_piece_of_its_stream() {
    const MIB_MAX: usize = 256;
    let site = Site::start().await;
    let source = Proxy::to(site.cluster.address(0)).await;
    let socket = UdpSocket::bind(&source.address).unwrap();
    socket.set_read_timeout(Some(PATIENCE)).unwrap();
    let follower = Follower::start(&site.cluster, "misled", std::slice::from_ref(&source.address), &[]);
    let peak = || peak_mib(follower.process_id()).unwrap();

    let mut port = Caller::answer(socket, &site.authority().issue_service("anyone").unwrap());
    // The follower opens its stream meanwhile.
    while port.receive().is_some() {}
    let layout = Layout { start: 500_000, pieces: 960, short: 7000, long: 8199, repeats: 4 };
    pin_buffers(&mut port, &layout, || peak() < MIB_MAX);
    assert!(peak() < MIB_MAX, "the follower took {} MiB", peak());
}

/// Each stays within the limit of one source, and keeps its connection open until all have had their turn.
#[tokio::test(flavor = "multi_thread")]
async fn many_sources_together_cannot_make_their_follower_keep_more_buffers_than_two() {
    const SOURCES: usize = 10;
    const MIB_MAX: usize = 320;
    let (site, mut proxies) = (Site::start().await, Vec::new());
    for _ in 0..SOURCES {
        proxies.push(Proxy::to(site.cluster.address(0)).await);
    }
    let sources = Vec::from_iter(proxies.iter().map(|proxy| proxy.address.clone()));
    let sockets = Vec::from_iter(sources.iter().map(|address| UdpSocket::bind(address).unwrap()));
    let follower = Follower::start(&site.cluster, "misled", &sources, &[]);
    let (anyone, attacking) = (site.authority().issue_service("anyone").unwrap(), Arc::new(()));
    let attack = |socket: UdpSocket, unfinished: Arc<()>| {
        socket.set_read_timeout(Some(PATIENCE)).unwrap();
        let mut port = Caller::answer(socket, &anyone);
        while port.receive().is_some() {}
        let (layout, steps) = (
            Layout { start: 500_000, pieces: 960, short: 7000, long: 8199, repeats: 4 },
            AtomicUsize::new(0),
        );
        pin_buffers(&mut port, &layout, || steps.fetch_add(1, Relaxed) < 1000);
        drop(unfinished);
        while Arc::strong_count(&attacking) > 1 && port.catch_up() {
            std::thread::sleep(std::time::Duration::from_millis(100));
        }
    };
    std::thread::scope(|scope| {
        for socket in sockets {
            let (attack, unfinished) = (&attack, attacking.clone());
            scope.spawn(move || attack(socket, unfinished));
        }
    });
    let peak = peak_mib(follower.process_id()).unwrap();
    assert!(peak < MIB_MAX, "the follower took {peak} MiB");
}

/// One byte at every other offset, from the `first` such byte on.
fn gapped_bytes(first: u64, count: u64) -> Vec<u8> {
    (first..first + count).flat_map(|index| frame(&[0x0e, 0, 2 * index + 1, 1], &[0])).collect()
}

/// Finishes a handshake with a port in this process.
fn connect(dial: impl Fn() -> Caller) -> Caller {
    let mut greeted = (0..100).map(|_| dial()).filter_map(|mut caller| caller.greet(3).then_some(caller));
    let mut caller = greeted.next().expect("the port answers a handshake");
    caller.finish_handshake();
    caller
}

#[tokio::test]
async fn a_caller_is_charged_for_each_gap_in_its_stream() {
    let (handshakes, arrived) = std::sync::mpsc::channel();
    let accept = move |_, handshake| drop(handshakes.send(handshake));
    let listener = StreamListener::start(([127, 0, 0, 1], 0).into(), |_| None::<()>, accept).unwrap();
    eventually("the gaps are charged", async || {
        let mut caller = connect(|| Caller::new(&listener.address().to_string(), &tls("stream", None), &[]));
        let metered = Arc::new(AtomicUsize::new(0));
        let meter = metered.clone();
        let stream = arrived.try_iter().last()?.finish(Bytes::from, move |bytes| meter.store(bytes, Relaxed));
        let sending = async {
            (0..9).for_each(|packet| caller.send_frames(Level::Data, &gapped_bytes(100 * packet, 100)));
            caller.catch_up();
        };
        let _open = tokio::join!(biased; stream, sending);
        (metered.load(Relaxed) > 900 * 150).then_some(())
    })
    .await;
}
