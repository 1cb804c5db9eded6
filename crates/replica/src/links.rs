//! The links to the peers, and the datagrams that they have made ready to send.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use crate::consensus::{MemberId, Members};
use bytes::Bytes;
use quorumline_flow::{Class, Link, LinkStats, Room};

use crate::limits::PROBE_SPACING;

/// Datagrams for one peer, which should leave together. Any of them may be lost.
#[derive(Debug)]
pub struct Transmit {
    pub to: MemberId,
    pub datagrams: Vec<Bytes>,
}

pub struct Links {
    links: BTreeMap<MemberId, Link>,
    /// Starts at a random number, so that no link has the ID of one from an earlier run.
    next_id: u32,
    /// When any link last probed.
    probed_at: Option<Duration>,
    transmits: VecDeque<Transmit>,
}

impl Links {
    pub fn new(random: u32) -> Self {
        Self { links: BTreeMap::new(), next_id: random, probed_at: None, transmits: VecDeque::new() }
    }

    pub fn handle_connected(&mut self, now: Duration, peer: MemberId, datagram_bytes: usize) {
        let link = self.links.entry(peer).or_insert_with(|| {
            self.next_id = self.next_id.wrapping_add(1);
            Link::new(now, self.next_id)
        });
        link.handle_connection(Some(datagram_bytes));
    }

    pub fn get_mut(&mut self, peer: MemberId) -> Option<&mut Link> {
        self.links.get_mut(&peer)
    }

    /// Keeps a member's link even while it has no connection, and any other peer's only while it has one.
    pub fn forget_strangers(&mut self, members: &Members) {
        self.links.retain(|&peer, link| link.is_connected() || members.get(peer).is_some());
    }

    /// Gives each link one turn. `source` gives a peer's next message of a class.
    pub fn tick(
        &mut self,
        now: Duration,
        mut control: BTreeMap<MemberId, Vec<Bytes>>,
        mut source: impl FnMut(MemberId, Class) -> Option<Bytes>,
    ) {
        for (&to, link) in &mut self.links {
            link.probe_no_sooner_than(self.probed_at.map_or(Duration::ZERO, |at| at + PROBE_SPACING));
            let datagrams =
                link.transmit(now, control.remove(&to).unwrap_or_default(), |class| source(to, class));
            self.probed_at = self.probed_at.max(link.probed_at());
            self.transmits.extend((!datagrams.is_empty()).then_some(Transmit { to, datagrams }));
        }
    }

    pub fn rooms(&self, now: Duration) -> impl Iterator<Item = (MemberId, Room)> {
        self.links.iter().map(move |(&peer, link)| (peer, link.room(now)))
    }

    pub fn next_tick(&self) -> Option<Duration> {
        self.links.values().filter_map(Link::next_transmit).min()
    }

    pub fn poll_transmit(&mut self) -> Option<Transmit> {
        self.transmits.pop_front()
    }

    pub fn stats(&self) -> Vec<(MemberId, LinkStats)> {
        self.links.iter().map(|(&peer, link)| (peer, link.stats())).collect()
    }
}
