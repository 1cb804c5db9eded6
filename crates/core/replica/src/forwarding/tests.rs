use std::collections::BTreeSet;

use super::*;
use crate::limits::{FORWARDED_BURST, FORWARDED_BYTES_MAX, FORWARDED_PACKET_BYTES_MAX};

const STEP: Duration = Duration::from_millis(5);
const ONE_WAY: Duration = Duration::from_millis(20);

struct Node {
    forwarding: Forwarding,
    links: Links<MemberId>,
    known: Vec<MemberId>,
    /// What has come through tunnels, by sender.
    tunnelled: Vec<(u32, Bytes)>,
    forwarded_bytes: usize,
    advert_count: usize,
}

/// Members that send each other a status in every step, over real links.
struct Mesh {
    now: Duration,
    nodes: Vec<Node>,
    /// The one-way delay of each link that works, by its ends in order.
    delays: BTreeMap<[u32; 2], Duration>,
    under_way: Vec<(Duration, u32, u32, Bytes)>,
    /// What each sends beside its status.
    message: Option<Bytes>,
}

impl Mesh {
    fn new(count: u32, links: &[[u32; 2]]) -> Mesh {
        let node = |me: u32| {
            let known = Vec::from_iter((0..count).filter(|id| *id != me).map(MemberId));
            let mut links = Links::new(me << 8);
            known.iter().for_each(|id| links.handle_connected(Duration::ZERO, *id, 1400));
            let forwarding = Forwarding::new(MemberId(me));
            Node { forwarding, links, known, tunnelled: Vec::new(), forwarded_bytes: 0, advert_count: 0 }
        };
        let delays = links.iter().map(|link| (*link, ONE_WAY)).collect();
        Mesh {
            now: Duration::ZERO,
            nodes: (0..count).map(node).collect(),
            delays,
            under_way: Vec::new(),
            message: None,
        }
    }

    fn full(count: u32) -> Mesh {
        Mesh::new(count, &Vec::from_iter((0..count).flat_map(|a| (a + 1..count).map(move |b| [a, b]))))
    }

    /// Forgets what was counted, and runs on.
    fn run(&mut self, milliseconds: u32) {
        for node in &mut self.nodes {
            (node.tunnelled, node.forwarded_bytes, node.advert_count) = (Vec::new(), 0, 0);
        }
        for _ in 0..milliseconds / STEP.as_millis() as u32 {
            self.now += STEP;
            self.receive();
            (0..self.nodes.len()).for_each(|me| self.send(me));
        }
    }

    fn receive(&mut self) {
        let now = self.now;
        for (at, from, to, datagram) in self.under_way.extract_if(.., |(at, ..)| *at <= now) {
            let (node, mut messages) = (&mut self.nodes[to as usize], Vec::new());
            node.links.handle_datagram(now, MemberId(from), at, datagram, &mut messages).unwrap();
            for message in messages.iter().filter(|message| message[0] > 0x80) {
                node.advert_count += usize::from(matches!(Message::decode(message), Ok(Message::Advert(_))));
                node.forwarding.handle_message(now, MemberId(from), message).unwrap();
            }
            while let Some((origin, datagram)) = node.forwarding.poll_encrypted() {
                let mut messages = Vec::new();
                node.forwarding.unpack(origin, datagram, &mut messages).unwrap();
                node.tunnelled.extend(messages.into_iter().map(|message| (origin.0, message)));
            }
        }
    }

    fn send(&mut self, me: usize) {
        let (now, Node { forwarding, links, known, forwarded_bytes, .. }) = (self.now, &mut self.nodes[me]);
        let control =
            || Control { messages: Vec::from_iter(self.message.clone()), status: vec!["status".into()] };
        let mut control = known.iter().map(|id| (*id, control())).collect();
        forwarding.tick(now, ClusterVersion::OLDEST, known.iter().copied(), links, &mut control);
        while let Some(Transmit { to, datagrams }) = forwarding.poll_unencrypted() {
            datagrams.into_iter().for_each(|it| forwarding.send_encrypted(now, to, &Bytes::from(it)));
        }
        let source = |to, _| forwarding.poll_forwarded(to).inspect(|packet| *forwarded_bytes += packet.len());
        for Transmit { to: MemberId(to), datagrams } in links.transmit(now, control, source) {
            let from = me as u32;
            if let Some(delay) = self.delays.get(&[from.min(to), from.max(to)]) {
                self.under_way
                    .extend(datagrams.into_iter().map(|datagram| (now + *delay, from, to, datagram.into())));
            }
        }
    }

    fn heard_by(&self, me: usize) -> Vec<u32> {
        BTreeSet::from_iter(self.nodes[me].tunnelled.iter().map(|(from, _)| *from)).into_iter().collect()
    }

    fn route(&self, from: usize, to: u32) -> Vec<u32> {
        let route = self.nodes[from].forwarding.routes.detour(MemberId(to));
        route.iter().flat_map(|route| &route.hops).map(|id| id.0).collect()
    }

    fn forwarded_bytes(&self) -> usize {
        self.nodes.iter().map(|node| node.forwarded_bytes).sum()
    }
}

#[test]
fn a_healthy_cluster_sends_neither_adverts_nor_packets() {
    let mut mesh = Mesh::full(4);
    mesh.run(1000);
    mesh.run(3000);
    assert!(mesh.forwarded_bytes() == 0 && mesh.nodes.iter().all(|node| node.advert_count == 0));
}

#[test]
fn each_member_of_a_long_chain_soon_hears_all_that_are_not_its_neighbours() {
    let mut mesh = Mesh::new(7, &[[0, 1], [1, 2], [2, 3], [3, 4], [4, 5], [5, 6]]);
    mesh.message = Some(vec![7; 3000].into());
    mesh.run(1500);
    assert_eq!([mesh.heard_by(0), mesh.heard_by(3)], [vec![2, 3, 4, 5, 6], vec![0, 1, 5, 6]]);
    assert!(mesh.nodes[0].tunnelled.contains(&(6, mesh.message.unwrap())), "a message spans datagrams");
}

#[test]
fn a_tunnel_takes_the_quickest_route_and_closes_once_the_link_is_back() {
    let mut mesh = Mesh::full(4);
    mesh.delays.insert([0, 1], 5 * ONE_WAY);
    mesh.run(1000);
    mesh.delays.remove(&[0, 3]);
    mesh.run(1000);
    assert_eq!((mesh.route(0, 3), mesh.heard_by(0), mesh.heard_by(1)), (vec![2, 3], vec![3], vec![]));
    mesh.delays.insert([0, 3], ONE_WAY);
    mesh.run(1500);
    mesh.run(1000);
    assert_eq!(mesh.forwarded_bytes(), 0);
}

#[test]
fn a_link_that_is_only_very_slow_gets_a_tunnel_beside_it() {
    let mut mesh = Mesh::full(3);
    mesh.delays.insert([0, 2], Duration::from_secs(3));
    mesh.run(10_000);
    mesh.run(100);
    assert_eq!(mesh.heard_by(0), [2]);
}

#[test]
fn a_member_that_has_stopped_gets_no_tunnel() {
    let mut mesh = Mesh::full(5);
    mesh.run(1000);
    mesh.delays.retain(|ends, _| !ends.contains(&4));
    mesh.run(20_000);
    assert_eq!((mesh.forwarded_bytes(), mesh.route(0, 4)), (0, vec![]));
}

#[test]
fn a_short_route_that_flaps_loses_to_a_steady_one() {
    let mut mesh = Mesh::new(5, &[[0, 1], [1, 2], [2, 3], [0, 4], [3, 4]]);
    for round in 0..6 {
        mesh.delays.insert([3, 4], ONE_WAY);
        mesh.run(700);
        assert!(round < 2 || mesh.route(0, 3) == [1, 2, 3], "{:?}", mesh.route(0, 3));
        mesh.delays.remove(&[3, 4]);
        mesh.run(700);
    }
}

#[test]
fn nothing_is_forwarded_from_or_to_a_peer_that_is_no_member() {
    let mut mesh = Mesh::new(3, &[[0, 1], [1, 2]]);
    mesh.run(1000);
    mesh.nodes[1].known = vec![MemberId(0)];
    mesh.run(100);
    mesh.run(1000);
    assert!(mesh.nodes[2].forwarded_bytes > 0, "it still has its old route");
    assert_eq!((mesh.nodes[1].forwarded_bytes, mesh.heard_by(0), mesh.heard_by(2)), (0, vec![], vec![]));
}

#[test]
fn a_member_that_we_have_yet_to_learn_of_gets_a_route_for_our_answers() {
    let mut mesh = Mesh::new(3, &[[0, 1], [1, 2]]);
    mesh.nodes[0].known = vec![MemberId(1)];
    mesh.run(1500);
    assert_eq!((mesh.heard_by(0), mesh.route(0, 2)), (vec![2], vec![1, 2]));
}

#[test]
fn a_neighbours_flood_takes_a_bounded_share_of_the_link_and_of_memory() {
    let mut mesh = Mesh::new(3, &[[0, 1], [1, 2]]);
    mesh.run(1000);
    let (now, forwarding) = (mesh.now, &mut mesh.nodes[1].forwarding);
    for origin in (0..20_000).map(MemberId) {
        for onward in [vec![MemberId(2)], vec![]] {
            let packet = Message::Packet { origin, onward, bytes: &[0; 1200] };
            forwarding.handle_message(now, MemberId(0), &packet.encode(ClusterVersion::OLDEST)).unwrap();
        }
    }
    let peer = &forwarding.peers[&MemberId(2)];
    assert!(peer.outbound.bytes <= FORWARDED_BYTES_MAX && forwarding.peers.len() <= 2 + MEMBERS_MAX);
    assert!(peer.share.0 < now + 2 * FORWARDED_BURST);
}

#[test]
fn routes_and_packets_beyond_the_limits_are_malformed() {
    let is_taken = |hops, bytes| {
        let packet =
            Message::Packet { origin: MemberId(0), onward: vec![MemberId(1); hops], bytes: &vec![0; bytes] };
        Message::decode(&packet.encode(ClusterVersion::OLDEST)).is_ok()
    };
    assert!(is_taken(MEMBERS_MAX - 1, FORWARDED_PACKET_BYTES_MAX));
    assert!(!is_taken(MEMBERS_MAX, 1) && !is_taken(1, FORWARDED_PACKET_BYTES_MAX + 1));
}
