//! Connections whose packets a neighbour forwards. Here the test is that neighbour.

use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use quorumline_transport::{Authority, Event, PeerId, Transport};

use crate::harness::until;

const SECRET: &[u8] = b"what only the two ends may read";

/// A transport whose peers' addresses lead nowhere.
struct End {
    transport: Transport,
    encrypted: Arc<Mutex<Vec<Bytes>>>,
    decrypted: Arc<Mutex<Vec<(PeerId, Bytes)>>>,
    _void: std::net::UdpSocket,
}

impl End {
    fn start(authority: &Authority, member: PeerId) -> End {
        let (encrypted, decrypted) = (Arc::new(Mutex::new(Vec::new())), Arc::new(Mutex::new(Vec::new())));
        let (packets, datagrams) = (encrypted.clone(), decrypted.clone());
        let deliver = move |from, event| match event {
            Event::Encrypted(new) => packets.lock().extend(new),
            Event::Decrypted(new, _) => datagrams.lock().extend(new.into_iter().map(|it| (from, it))),
            other => panic!("a tunnel is no link: {other:?}"),
        };
        let credentials = authority.issue_peer(member).unwrap();
        let transport = Transport::start(([127, 0, 0, 1], 0).into(), &credentials, deliver).unwrap();
        let void = std::net::UdpSocket::bind("127.0.0.1:0").unwrap();
        transport.set_peers((1..=3).map(|peer| (peer, void.local_addr().unwrap().to_string())));
        End { transport, encrypted, decrypted, _void: void }
    }

    /// Hands its packets to `other`, as if from the member `label`. Returns how many there were.
    fn forward(&self, label: PeerId, other: &End) -> usize {
        let packets = std::mem::take(&mut *self.encrypted.lock());
        for packet in &packets {
            assert!(!packet.windows(SECRET.len()).any(|window| window == SECRET));
            other.transport.decrypt(label, packet.clone());
        }
        packets.len()
    }
}

#[tokio::test]
async fn a_neighbour_carries_datagrams_that_it_cannot_read() {
    let authority = Authority::generate("test").unwrap();
    let [one, two] = [1, 2].map(|member| End::start(&authority, member));
    for (from, to) in [(&one, &two), (&two, &one)] {
        until("it has arrived", || {
            from.transport.encrypt(to.transport.member(), vec![bytes::Bytes::from(SECRET)]);
            one.forward(1, &two);
            two.forward(2, &one);
            to.decrypted.lock().contains(&(from.transport.member(), SECRET.into()))
        })
        .await;
    }
}

#[tokio::test]
async fn a_neighbour_cannot_speak_in_another_members_name() {
    let authority = Authority::generate("test").unwrap();
    let ([two, neighbour], mut packets) = ([2, 3].map(|member| End::start(&authority, member)), 0);
    until("several handshakes have ended", || {
        neighbour.transport.encrypt(2, vec![bytes::Bytes::from(SECRET)]);
        neighbour.forward(1, &two);
        packets += two.forward(2, &neighbour);
        packets > 10
    })
    .await;
    assert_eq!(*two.decrypted.lock(), []);
}
