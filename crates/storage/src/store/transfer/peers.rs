//! Whom to ask. A peer that fails a request goes to the back of the line, and of those at the front, the
//! one that owes the least gets the next request, so each is asked as fast as it answers.

use std::collections::BTreeMap;

use bytes::Bytes;

use super::Request;
use super::wire::{self, Ask, Reply};

/// Entries are fetched from at most this many peers at once, to spread the load on them and their links.
const SOURCES_MAX: usize = 3;

struct Owed {
    peer: u32,
    /// Another peer has had to be asked the same.
    is_late: bool,
}

pub(super) struct Peers {
    line: Vec<u32>,
    next_id: u64,
    /// Every unanswered request, whether or not its reply is still of use.
    owed: BTreeMap<u64, Owed>,
}

impl Peers {
    pub fn new(nearest_first: Vec<u32>) -> Self {
        Self { line: nearest_first, next_id: 0, owed: BTreeMap::new() }
    }

    pub fn first(&self) -> Option<u32> {
        self.line.first().copied()
    }

    pub fn line(&self) -> impl Iterator<Item = u32> {
        self.line.iter().copied()
    }

    pub fn least_busy(&self) -> Option<u32> {
        // While a majority is up, at least half of the peers are, so the sources settle on live ones.
        let sources = self.line.iter().take(self.line.len().div_ceil(2).min(SOURCES_MAX));
        sources.copied().min_by_key(|&peer| self.debt(peer))
    }

    /// Whom to ask as well as the peer that owes this request.
    pub fn stand_in(&self, id: u64) -> Option<u32> {
        let others = self.line.iter().take(SOURCES_MAX).filter(|&&peer| peer != self.owed[&id].peer);
        others.copied().min_by_key(|&peer| self.debt(peer))
    }

    /// How many requests have yet to end.
    pub fn owed_count(&self) -> usize {
        self.owed.len()
    }

    pub fn is_idle(&self, peer: u32) -> bool {
        self.debt(peer) == (false, 0)
    }

    /// Whether the peer is late with anything, and how many replies it owes.
    fn debt(&self, peer: u32) -> (bool, usize) {
        let owed = || self.owed.values().filter(|owed| owed.peer == peer);
        (owed().any(|owed| owed.is_late), owed().count())
    }

    pub fn ask(&mut self, peer: u32, ask: &Ask, retry: bool) -> Request {
        let id = self.next_id;
        self.next_id += 1;
        self.owed.insert(id, Owed { peer, is_late: false });
        Request { id, peer, bytes: wire::encode(ask), retry }
    }

    /// A request for nothing, which only shows that the peer answers. It does not count as owed.
    pub fn probe(&mut self, peer: u32) -> Request {
        let request = self.ask(peer, &Ask::Entries { positions: 0..0, latest_at: None }, true);
        self.owed.remove(&request.id);
        request
    }

    pub fn handle_late(&mut self, id: u64) {
        self.owed.entry(id).and_modify(|owed| owed.is_late = true);
    }

    /// What the peer replied, unless it owed nothing. No reply is as good as an unhelpful one.
    pub fn handle_response(&mut self, id: u64, response: Option<Bytes>) -> Option<(u32, Reply)> {
        Some((
            self.owed.remove(&id)?.peer,
            response.and_then(wire::decode).filter(Reply::is_in_range).unwrap_or(Reply::Unavailable),
        ))
    }

    pub fn promote(&mut self, peer: u32) {
        self.line.retain(|&other| other != peer);
        self.line.insert(0, peer);
    }

    pub fn demote(&mut self, peer: u32) {
        self.line.retain(|&other| other != peer);
        self.line.push(peer);
    }

    /// Has another peer name the next head.
    pub fn demote_first(&mut self) {
        self.demote(self.line[0]);
    }
}
