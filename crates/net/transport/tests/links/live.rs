use std::time::Duration;

use bytes::Bytes;
use quorumline_flow::limits::MESSAGE_BYTES_MAX;
use quorumline_transport::{Authority, StartError, Transport};

use crate::harness::{Pair, Peer, pattern, until};
use crate::relay::Weather;

async fn all_sizes_arrive_whole(pair: &Pair) {
    let sizes = [0, 1, 200, 1100, 1420, 1421, 9000, MESSAGE_BYTES_MAX];
    until("every size arrives", || {
        pair.one.transport.send(2, sizes.map(pattern).into());
        let inbox = pair.two.inbox.lock();
        sizes.iter().all(|size| inbox.iter().any(|(_, message)| message.len() == *size))
    })
    .await;
    let inbox = pair.two.inbox.lock();
    assert!(inbox.iter().all(|(_, message)| message == "hello" || *message == pattern(message.len())));
}

#[tokio::test]
async fn messages_arrive_whole_over_a_lossy_link() {
    let pair = Pair::connect(Weather { loss: 0.1, ..Weather::round_trip_ms(20) }).await;
    all_sizes_arrive_whole(&pair).await;
    until("a packet is rebuilt", || {
        pair.one.transport.send(2, vec![pattern(9000)]);
        pair.two.transport.link_stats(1).packets_recovered > 0
    })
    .await;
}

#[tokio::test]
async fn a_path_that_starts_to_drop_large_packets_still_carries_large_messages() {
    let pair = Pair::connect(Weather::round_trip_ms(2)).await;
    all_sizes_arrive_whole(&pair).await;
    pair.relay.set(Weather { packet_bytes_max: Some(1280), ..Weather::round_trip_ms(2) });
    tokio::time::sleep(Duration::from_millis(200)).await;
    pair.two.inbox.lock().clear();
    all_sizes_arrive_whole(&pair).await;
}

/// Bug 520. The message is sent once, after a pause in which QUIC discovers the first MTU.
#[tokio::test]
async fn a_message_in_flight_survives_a_fall_of_the_mtu_to_the_least_that_quic_needs() {
    let pair = Pair::connect(Weather::round_trip_ms(2)).await;
    tokio::time::sleep(Duration::from_secs(1)).await;
    all_sizes_arrive_whole(&pair).await;
    pair.relay.set(Weather { packet_bytes_max: Some(1228), ..Weather::round_trip_ms(2) });
    pair.one.transport.send(2, vec![pattern(12_345)]);
    until("it arrives", || {
        // As a replica's statuses do, these show the receiver what it has missed.
        pair.one.transport.send(2, vec![pattern(100)]);
        pair.two.inbox.lock().iter().any(|(_, message)| *message == pattern(12_345))
    })
    .await;
}

/// Any congestion window would close after a few kilobytes, and open only on backed-off timers.
#[tokio::test]
async fn megabytes_flow_while_no_acknowledgement_comes_back() {
    let pair = Pair::connect(Weather::round_trip_ms(80)).await;
    pair.relay.set_from(1, Weather::cut());
    until("8 MB arrive", || {
        pair.one.transport.send(2, vec![pattern(16_000)]);
        pair.two.inbox.lock().len() > 500
    })
    .await;
}

/// QUIC's usual idle timeout is 30 s. Afterwards no handshake can succeed, since one way stays cut.
#[tokio::test]
async fn a_connection_outlives_a_long_blackout() {
    let pair = Pair::connect(Weather::round_trip_ms(20)).await;
    pair.relay.set(Weather::cut());
    until("the cut is noticed", || {
        pair.one.transport.send(2, vec![pattern(8000)]);
        !pair.one.stats().connected
    })
    .await;
    tokio::time::sleep(Duration::from_secs(33)).await;
    pair.relay.set_from(0, Weather::round_trip_ms(20));
    pair.one.reach(&pair.two, "back").await;
}

#[tokio::test]
async fn a_handshake_finishes_on_a_very_slow_path() {
    let pair = Pair::connect(Weather::round_trip_ms(6000)).await;
    pair.one.reach(&pair.two, "far").await;
}

#[tokio::test]
async fn a_peer_that_restarted_unseen_and_does_not_dial_is_found_again() {
    let Pair { authority, one, two, relay } = Pair::connect(Weather::round_trip_ms(20)).await;
    relay.set(Weather::cut());
    let address = two.transport.local_address();
    drop(two);
    // With another key it cannot even reset the old connection.
    let two = Peer::start_at(address, &authority.issue_peer(2).unwrap());
    relay.set(Weather::round_trip_ms(20));
    one.reach(&two, "found").await;
    two.reach(&one, "answered").await;
}

#[tokio::test]
async fn a_thin_link_is_noticed_and_so_is_its_end() {
    let pair = Pair::connect(Weather { mbit_s: Some(2.0), ..Weather::round_trip_ms(40) }).await;
    let load = || pair.one.transport.send(2, vec![pattern(100), pattern(8000)]);
    let capacity_mbit_s = || pair.one.transport.link_stats(2).capacity_bytes_per_s * 8.0 / 1e6;
    until("the estimate falls", || (load(), capacity_mbit_s() < 2.0).1).await;
    pair.relay.set(Weather::round_trip_ms(40));
    // The load is at most 22 Mbit/s.
    let mut calm_turns = 0;
    until("the estimate stays above the load", || {
        load();
        calm_turns = if capacity_mbit_s() > 22.0 { calm_turns + 1 } else { 0 };
        calm_turns > 300
    })
    .await;
}

#[tokio::test]
async fn peers_change_at_run_time_and_names_are_resolved() {
    let authority = Authority::generate("test").unwrap();
    let [one, two, three] = [1, 2, 3].map(|member| Peer::start(&authority.issue_peer(member).unwrap()));
    one.transport.set_peers([(1, "ourselves:1".into()), (2, "no port".into())]);
    one.transport.send(9, vec![Bytes::new()]);
    one.dial(&two);
    one.reach(&two, "first").await;
    one.transport.set_peers([(3, format!("localhost:{}", three.transport.local_address().port()))]);
    one.reach(&three, "second").await;
    two.transport.close();
    until("the unused link is forgotten", || one.transport.stats().len() == 1).await;
}

#[test]
fn a_port_in_use_is_an_error() {
    let taken = std::net::UdpSocket::bind("127.0.0.1:0").unwrap();
    let credentials = Authority::generate("test").unwrap().issue_peer(1).unwrap();
    let result = Transport::start(taken.local_addr().unwrap(), &credentials, |_, _| {});
    assert!(matches!(result, Err(StartError::Listen(..))));
}
