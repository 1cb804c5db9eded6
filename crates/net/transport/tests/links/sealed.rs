//! Sealed packets between real ports, as someone on the path sees them.

use std::collections::BTreeMap;
use std::net::UdpSocket;
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use quorumline_transport::{Authority, Event, Transport};

use crate::harness::until;
use crate::relay::{Relay, Weather};

const SECRET: &[u8] = b"a secret value";

fn is_sealed(packet: &[u8]) -> bool {
    packet[0] < 0x40
}

/// Members 1 and 2 behind a relay, and how often each member has been given each number.
struct Watched {
    ends: [Transport; 2],
    relay: Relay,
    arrivals: Arc<Mutex<BTreeMap<(u32, u32), u32>>>,
    sent: u32,
}

impl Watched {
    /// Member 1 lists member 2.
    fn start(is_listed_back: bool) -> Watched {
        let (authority, arrivals) = (Authority::generate("test").unwrap(), Arc::new(Mutex::default()));
        let ends = [1, 2].map(|member| {
            let arrivals: Arc<Mutex<BTreeMap<_, u32>>> = arrivals.clone();
            let deliver = move |_, event| {
                let Event::Datagrams { datagrams, .. } = event else { return };
                for it in datagrams {
                    assert_eq!(it[4..], *SECRET);
                    let number = u32::from_be_bytes(*it.first_chunk().unwrap());
                    *arrivals.lock().entry((member, number)).or_default() += 1;
                }
            };
            let credentials = authority.issue_peer(member).unwrap();
            Transport::start(([127, 0, 0, 1], 0).into(), &credentials, deliver).unwrap()
        });
        let relay = Relay::start(ends.each_ref().map(Transport::local_address), Weather::default());
        ends[0].set_peers([(2, relay.addresses[0].to_string())]);
        ends[1].set_peers(is_listed_back.then(|| (1, relay.addresses[1].to_string())));
        Watched { ends, relay, arrivals, sent: 0 }
    }

    /// Sends new numbers from member 1, until more have arrived than its QUIC packets could have carried.
    async fn deliver_sealed(&mut self) {
        let (tape, first) = (self.relay.record(0), self.sent + 1);
        let start = tape.lock().len();
        until("sealed datagrams arrive", || {
            self.sent += 1;
            self.ends[0].send(2, vec![Bytes::from([&self.sent.to_be_bytes(), SECRET].concat())]);
            let arrived = self.arrivals.lock().range((2, first)..).count();
            arrived > 20 + tape.lock()[start..].iter().filter(|packet| !is_sealed(packet)).count()
        })
        .await;
    }
}

#[tokio::test]
async fn sealed_packets_hide_their_datagrams_and_are_not_taken_when_repeated_changed_or_reflected() {
    let mut pair = Watched::start(true);
    pair.deliver_sealed().await;
    let (copies, socket) = (pair.relay.record(0).lock().clone(), UdpSocket::bind("127.0.0.1:0").unwrap());
    assert!(copies.iter().all(|packet| !packet.windows(SECRET.len()).any(|it| it == SECRET)));
    for packet in copies.iter().filter(|packet| is_sealed(packet)) {
        // If this number were believed, all later packets would be too old.
        let mut changed = packet.clone();
        changed[4] ^= 0x40;
        for end in &pair.ends {
            [packet, &changed].iter().for_each(|it| _ = socket.send_to(it, end.local_address()).unwrap());
        }
    }
    pair.deliver_sealed().await;
    assert!(pair.arrivals.lock().iter().all(|((member, _), count)| (*member, *count) == (2, 1)));
}

/// A new member seals for a replica that has yet to learn of it.
#[tokio::test]
async fn sealed_packets_arrive_from_a_peer_that_is_not_listed() {
    Watched::start(false).deliver_sealed().await;
}
