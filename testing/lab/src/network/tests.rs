//! Real sockets through the relays. A loaded machine can make anything late, so only "never early" is asserted.

use std::time::{Duration, Instant};

use bytes::Bytes;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream, UdpSocket};
use tokio::time::timeout;

use super::socket::Socket;
use super::*;
use crate::scenario::Effect;

const ONE_WAY: Duration = Duration::from_millis(30);

fn three_sites() -> Network {
    three_sites_with_downlinks(None)
}

fn three_sites_with_downlinks(downlink_mbit_s: Option<f64>) -> Network {
    let layout = scenario::Network {
        mtu_bytes: None,
        sites: ["a", "b", "c"].map(String::from).to_vec(),
        rtt_ms: vec![vec![0.0, 60.0, 60.0], vec![60.0, 0.0, 60.0], vec![60.0, 60.0, 0.0]],
        jitter_ms: 5.0,
        loss_percent: 0.0,
        link_mbit_s: Some(100.0),
        uplink_mbit_s: None,
        downlink_mbit_s,
        loss_bursts: None,
        reordering: None,
        competing_flows: Vec::new(),
    };
    Network::start(&layout, 1, Default::default()).unwrap()
}

fn cut(from: Site, to: Site) -> [Strike; 1] {
    [Strike { effect: Effect::Cut, sites: Vec::new(), links: vec![(from, to)] }]
}

#[tokio::test]
async fn a_burst_arrives_whole_in_order_and_from_the_route_back() {
    let network = three_sites();
    let a = Socket::bind(network.address(0, Port::Peer)).unwrap();
    let b = UdpSocket::bind(network.address(1, Port::Peer)).await.unwrap();
    let sizes = [1472, 1472, 1472, 90, 700, 700, 1200, 1];
    let packets: Vec<Bytes> = sizes.iter().zip(0..).map(|(&size, n)| vec![n; size].into()).collect();
    let sent = Instant::now();
    a.send(&[vec![0; 1473].into()], network.route(0, 1, Port::Peer)).unwrap();
    a.send(&packets, network.route(0, 1, Port::Peer)).unwrap();

    let mut buffer = [0; 2000];
    for packet in &packets {
        let (length, from) = b.recv_from(&mut buffer).await.unwrap();
        assert_eq!((&buffer[..length], from), (&packet[..], network.route(1, 0, Port::Peer)));
        assert!(sent.elapsed() >= ONE_WAY);
    }
    assert_eq!(network.tally().too_large, 1);
}

#[tokio::test]
async fn a_cut_one_way_leaves_the_other_open_to_packets() {
    let network = three_sites();
    network.set_faults(&cut(0, 1));
    let a = UdpSocket::bind(network.address(0, Port::Peer)).await.unwrap();
    let b = UdpSocket::bind(network.address(1, Port::Peer)).await.unwrap();
    a.send_to(b"lost", network.route(0, 1, Port::Peer)).await.unwrap();
    b.send_to(b"heard", network.route(1, 0, Port::Peer)).await.unwrap();
    assert_eq!(a.recv(&mut [0; 8]).await.unwrap(), 5);
    assert!(timeout(4 * ONE_WAY, b.recv(&mut [0; 8])).await.is_err());
}

#[tokio::test]
async fn a_stream_is_delayed_capped_and_held_by_a_cut_but_loses_nothing() {
    let network = three_sites();
    let listener = TcpListener::bind(network.address(1, Port::Client)).await.unwrap();
    let began = Instant::now();
    let mut caller = TcpStream::connect(network.route(0, 1, Port::Client)).await.unwrap();
    caller.write_u8(7).await.unwrap();
    let (mut callee, _) = listener.accept().await.unwrap();
    assert_eq!(callee.read_u8().await.unwrap(), 7);
    assert!(began.elapsed() >= 3 * ONE_WAY, "a handshake, then one trip");

    network.set_faults(&cut(1, 0));
    let message: Vec<u8> = (0..2_500_000u32).map(|n| (n % 251) as u8).collect();
    let expected = message.clone();
    tokio::spawn(async move { caller.write_all(&message).await.unwrap() });
    // With no acknowledgements, nothing passes but the first window and one probe.
    let mut received = Vec::new();
    assert!(timeout(10 * ONE_WAY, callee.read_to_end(&mut received)).await.is_err());
    assert!(received.len() <= 11 * 1448, "{}", received.len());

    let healed = Instant::now();
    network.set_faults(&[]);
    callee.read_to_end(&mut received).await.unwrap();
    assert!(received == expected);
    assert!(healed.elapsed() >= Duration::from_millis(200), "2.5 MB at 100 Mbit/s");
}

#[tokio::test]
async fn datagrams_and_streams_from_different_sites_share_a_downlink() {
    // Each packet takes 10 ms of the downlink, which queues 100 ms.
    let network = three_sites_with_downlinks(Some(1.2));
    let (mut caller, mut callee) = connected(&network).await;
    let c = Socket::bind(network.address(2, Port::Peer)).unwrap();
    let b = UdpSocket::bind(network.address(1, Port::Peer)).await.unwrap();
    let sent = Instant::now();
    c.send(&vec![vec![0; 1472].into(); 30], network.route(2, 1, Port::Peer)).unwrap();
    for number in 1..=10 {
        b.recv(&mut [0; 2000]).await.unwrap();
        assert!(sent.elapsed() >= ONE_WAY + number * Duration::from_millis(10));
    }
    assert!(network.tally().queue_full > 0);

    let sent = Instant::now();
    caller.write_all(&[0; 45_000]).await.unwrap();
    callee.read_exact(&mut [0; 45_000]).await.unwrap();
    assert!(sent.elapsed() >= ONE_WAY + Duration::from_millis(300));
}

/// A connection from site 0 to the replica at site 1, over which one byte has passed.
async fn connected(network: &Network) -> (TcpStream, TcpStream) {
    let listener = TcpListener::bind(network.address(1, Port::Client)).await.unwrap();
    let mut caller = TcpStream::connect(network.route(0, 1, Port::Client)).await.unwrap();
    caller.write_u8(7).await.unwrap();
    let (mut callee, _) = listener.accept().await.unwrap();
    assert_eq!(callee.read_u8().await.unwrap(), 7);
    (caller, callee)
}

#[tokio::test]
async fn a_stream_loses_packets_and_sends_them_again() {
    let network = three_sites();
    let (mut caller, mut callee) = connected(&network).await;
    network.set_faults(&[Strike { effect: Effect::Loss { loss_percent: 5.0 }, ..cut(0, 1)[0].clone() }]);
    let message: Vec<u8> = (0..200_000u32).map(|n| (n % 251) as u8).collect();
    let expected = message.clone();
    tokio::spawn(async move { caller.write_all(&message).await.unwrap() });
    let mut received = Vec::new();
    callee.read_to_end(&mut received).await.unwrap();
    assert!(received == expected);
    assert!(network.tally().lost > 0);
}

#[tokio::test]
async fn a_replica_without_power_is_silent_and_resets_its_old_connections_once_it_is_back() {
    let network = three_sites();
    let (mut caller, callee) = connected(&network).await;
    network.set_faults(&[Strike { effect: Effect::PowerLoss, sites: vec![1], links: Vec::new() }]);
    drop(callee);
    caller.write_u8(8).await.unwrap();
    let mut newcomer = TcpStream::connect(network.route(2, 1, Port::Client)).await.unwrap();
    assert!(timeout(10 * ONE_WAY, caller.read_u8()).await.is_err());
    assert!(timeout(ONE_WAY, newcomer.read_u8()).await.is_err());

    network.set_faults(&[]);
    for mut stream in [caller, newcomer] {
        assert_eq!(stream.read_u8().await.unwrap_err().kind(), std::io::ErrorKind::ConnectionReset);
    }
}

#[tokio::test]
async fn followers_that_share_a_route_each_get_their_own_answers_until_it_is_cut() {
    let network = three_sites();
    let port = UdpSocket::bind(network.address(1, Port::Client)).await.unwrap();
    let (route, mut buffer) = (network.route(0, 1, Port::Client), [0; 1]);
    let followers =
        [UdpSocket::bind("127.0.0.1:0").await.unwrap(), UdpSocket::bind("127.0.0.1:0").await.unwrap()];
    let (began, mut senders) = (Instant::now(), Vec::new());
    for (follower, number) in followers.iter().zip(0..) {
        follower.send_to(&[number], route).await.unwrap();
        senders.push(port.recv_from(&mut buffer).await.unwrap().1);
    }
    for ((follower, sender), number) in followers.iter().zip(&senders).zip(0..) {
        port.send_to(&[number], sender).await.unwrap();
        assert_eq!((follower.recv_from(&mut buffer).await.unwrap().1, buffer), (route, [number]));
    }
    assert!(began.elapsed() >= 4 * ONE_WAY);

    network.set_faults(&cut(1, 0));
    port.send_to(&[0], senders[0]).await.unwrap();
    assert!(timeout(4 * ONE_WAY, followers[0].recv(&mut buffer)).await.is_err());
}
