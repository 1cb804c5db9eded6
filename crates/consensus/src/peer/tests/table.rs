use bytes::Bytes;

use crate::limits::{OUTBOX_MESSAGES_MAX, PEERS_MAX};
use crate::members::MemberId;
use crate::peer::Peers;
use crate::testing::ms;

#[test]
fn strangers_are_few_get_no_broadcast_and_are_forgotten_once_absent() {
    let mut peers = Peers::at_distances(&[]);
    assert_eq!((7..1000).filter(|id| peers.sender(ms(0), MemberId(*id)).is_some()).count(), PEERS_MAX - 6);
    peers.peer(7).link.handle_message(ms(0));
    peers.pass_to(0);
    peers.broadcast(&Bytes::new());
    assert!(peers.all().map(|(_, peer)| peer.outbox.len()).eq([1, 1, 1, 1, 1, 1, 0]));
    assert!(peers.peer(1).misses(MemberId(2)), "it has said nothing");
}

#[test]
fn an_outbox_is_bounded() {
    let mut peers = Peers::at_distances(&[]);
    for _ in 0..=OUTBOX_MESSAGES_MAX {
        peers.send(MemberId(1), Bytes::new());
        peers.broadcast(&Bytes::new());
    }
    assert!(peers.all().all(|(_, peer)| peer.outbox.len() == OUTBOX_MESSAGES_MAX));
}

#[test]
fn the_typical_slack_is_the_median_of_the_present_peers() {
    let mut peers = Peers::at_distances(&[10, 10, 10]);
    for (id, late_ms) in [(1, 10), (2, 12), (3, 0)] {
        peers.peer(id).link.handle_promise(ms(0));
        peers.peer(id).link.handle_message(ms(late_ms));
    }
    peers.pass_to(12);
    assert_eq!(peers.slack(), ms(15));
}

/// Four peers, of which the first few have these queues.
fn queued(queues_ms: &[u64]) -> Peers {
    let mut peers = Peers::at_distances(&[10, 20, 30, 200]);
    (1..).zip(queues_ms).for_each(|(id, queue)| peers.queue(id, *queue));
    peers.pass_to(0);
    peers
}

#[test]
fn congestion_takes_a_queue_on_most_links_and_dropping_a_cap_on_most() {
    assert!(queued(&[50, 50, 20]).congestion().is_none());
    let mut peers = queued(&[30, 50, 40]);
    for (capped, is_dropping) in [(1, false), (2, false), (3, true)] {
        peers.peer(capped).link.capacity_bytes_per_s = Some(1e6);
        peers.pass_to(0);
        let signs = peers.congestion().unwrap();
        assert_eq!((signs.queue, signs.round_trip, signs.is_dropping), (ms(30), ms(200), is_dropping));
    }
}

#[test]
fn our_own_stall_is_no_congestion() {
    let mut peers = queued(&[50, 50, 50]);
    for (stall, now, is_congested) in [(14, 100, true), (15, 149, false), (0, 150, true)] {
        peers.forgive(ms(100), ms(stall));
        peers.pass_to(now);
        assert_eq!(peers.congestion().is_some(), is_congested, "at {now}");
    }
}

#[test]
fn lasting_congestion_crowds_every_link_for_a_while() {
    let mut peers = queued(&[50, 50, 50]);
    let is_crowded = |peers: &mut Peers, now| {
        peers.pass_to(now);
        peers.peer(4).link.is_crowded
    };
    assert_eq!([119, 120].map(|now| is_crowded(&mut peers, now)), [false, true]);
    peers.peer(1).link.handle_round_trip(ms(120), ms(10));
    assert_eq!([3119, 3120].map(|now| is_crowded(&mut peers, now)), [true, false]);
}
