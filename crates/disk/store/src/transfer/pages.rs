//! Chooses the source for each page of rows. Pages are fetched one at a time, so no later reply can reveal a slow
//! source.
//!
//! So a few other peers are probed meanwhile with empty requests. One that answers many probes is asked for the page
//! too, and the first useful reply counts.

use std::collections::BTreeMap;

use super::Request;
use super::peers::Peers;
use super::wire::Ask;

/// How many empty requests a peer must answer before it is asked too, at first. Each waits a moment before it is sent.
const OVERTAKEN_MAX: u64 = 8;
/// How many other peers are probed. With the source, they outnumber the three of seven replicas that may be slow.
const RIVALS_MAX: usize = 3;

pub(super) struct Pages {
    /// The requests for the present page, oldest first, each with its peer.
    asked: Vec<(u64, u32)>,
    /// The empty request that each peer owes.
    probes: BTreeMap<u32, u64>,
    /// How many of those each has answered since we last asked for the page.
    overtaken: BTreeMap<u32, u64>,
    overtaken_max: u64,
}

impl Pages {
    pub fn new() -> Self {
        let (asked, probes, overtaken) = Default::default();
        Self { asked, probes, overtaken, overtaken_max: OVERTAKEN_MAX }
    }

    pub fn poll_request(&mut self, peers: &mut Peers, page: &Ask, retry: bool) -> Option<Request> {
        let (peer, retry) = match self.asked.is_empty() {
            true => (peers.first()?, retry),
            false => match self.overtaker() {
                Some(peer) => (peer, false),
                None => return self.poll_probe(peers, None),
            },
        };
        let request = peers.ask(peer, page, retry);
        self.asked.push((request.id, peer));
        self.overtaken.clear();
        Some(request)
    }

    /// A peer that has answered many empty requests while we waited.
    pub fn overtaker(&self) -> Option<u32> {
        self.overtaken.iter().find(|(_, count)| **count >= self.overtaken_max).map(|(peer, _)| *peer)
    }

    pub fn restart_race(&mut self) {
        self.overtaken.clear();
    }

    pub fn double_patience(&mut self) {
        self.overtaken_max = self.overtaken_max.saturating_mul(2);
    }

    /// An empty request for a peer that is neither asked for the page, nor `busy` with something else.
    pub fn poll_probe(&mut self, peers: &mut Peers, busy: Option<u32>) -> Option<Request> {
        let is_free =
            |peer: &u32| Some(*peer) != busy && !self.is_asked(*peer) && !self.probes.contains_key(peer);
        let peer = peers.line().take(1 + RIVALS_MAX).find(is_free)?;
        let request = peers.probe(peer);
        self.probes.insert(peer, request.id);
        Some(request)
    }

    fn is_asked(&self, peer: u32) -> bool {
        self.asked.iter().any(|(_, asked)| *asked == peer)
    }

    /// Handles the reply to a probe. Returns false if `id` was no probe. A peer that fails one makes room for another rival.
    pub fn handle_probe(&mut self, id: u64, is_answered: bool, peers: &mut Peers) -> bool {
        let Some((peer, _)) = self.probes.extract_if(.., |_, probe| *probe == id).next() else {
            return false;
        };
        match is_answered {
            _ if self.is_asked(peer) => {}
            true => *self.overtaken.entry(peer).or_default() += 1,
            false => peers.demote(peer),
        }
        true
    }

    pub fn awaits(&self, id: u64) -> bool {
        self.asked.iter().any(|(asked, _)| *asked == id)
    }

    /// This request has brought the page. If it was not the first, its peer is the source from now on.
    pub fn handle_page(&mut self, id: u64, peer: u32, peers: &mut Peers) {
        // The first source won, so our own link may be the slow one. Hedge later next time, since a duplicate makes
        // that worse.
        if self.asked.len() > 1 && self.asked[0].0 == id {
            self.double_patience();
        }
        self.asked.drain(..).filter(|(asked, _)| *asked < id).for_each(|(_, slow)| peers.demote(slow));
        peers.promote(peer);
    }

    /// Handles a request that did not bring the page. Returns whether another is still open.
    pub fn handle_failure(&mut self, id: u64) -> bool {
        self.asked.retain(|(asked, _)| *asked != id);
        !self.asked.is_empty()
    }

    /// The page is no longer wanted.
    pub fn forget(&mut self) {
        self.asked.clear();
    }
}
