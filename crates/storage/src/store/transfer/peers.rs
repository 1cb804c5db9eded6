//! Whom to ask. A peer that fails a request goes to the back of the line.

use std::collections::BTreeMap;

use bytes::Bytes;

use super::Request;
use super::wire::{self, Ask, Reply};

/// Entries are fetched from at most this many peers at once, to spread the load on them and their links.
const SOURCES_MAX: usize = 3;

pub(super) struct Peers {
    line: Vec<u32>,
    next_id: u64,
    /// To whom each unanswered request went.
    asked: BTreeMap<u64, u32>,
}

impl Peers {
    pub fn new(nearest_first: Vec<u32>) -> Self {
        Self { line: nearest_first, next_id: 0, asked: BTreeMap::new() }
    }

    pub fn is_empty(&self) -> bool {
        self.line.is_empty()
    }

    pub fn ask(&mut self, ask: &Ask, retry: bool) -> Request {
        // While a majority is up, at least half of the peers are, so the sources settle on live ones.
        let sources = self.line.len().div_ceil(2).min(SOURCES_MAX);
        let id = self.next_id;
        let peer = match ask {
            Ask::Rows { .. } => self.line[0],
            Ask::Entries { .. } => self.line[id as usize % sources],
        };
        self.next_id += 1;
        self.asked.insert(id, peer);
        Request { id, peer, bytes: wire::encode(ask), retry }
    }

    /// Who replied what, unless the request is not awaited. No reply is as good as an unhelpful one.
    pub fn handle_response(&mut self, id: u64, response: Option<Bytes>) -> Option<(u32, Reply)> {
        Some((
            self.asked.remove(&id)?,
            response.and_then(wire::decode).filter(Reply::is_in_range).unwrap_or(Reply::Unavailable),
        ))
    }

    pub fn demote(&mut self, peer: u32) {
        self.line.retain(|&other| other != peer);
        self.line.push(peer);
    }

    /// Has another peer name the next head.
    pub fn demote_first(&mut self) {
        self.demote(self.line[0]);
    }

    /// Stops waiting for every request under way.
    pub fn abandon_requests(&mut self) {
        self.asked.clear();
    }
}
