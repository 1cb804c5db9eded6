//! Fetching the retained log that a catch-up skipped, while the store goes on applying.
//!
//! It goes oldest first, which is where a subscriber that was cut off with us waits. Each segment joins
//! the log as it fills, so a restart loses little. What a peer has trimmed is trimmed here too.

use bytes::Bytes;

use super::peers::Peers;
use super::stretch::Stretch;
use super::wire::Reply;
use super::{Progress, Request, Transfer};
use crate::budget::Purpose;
use crate::store::error::{Error, Result};
use crate::store::{Store, files};

/// Fills the holes in a store's log. There is work for it if [`Store::status`] has positions missing.
pub struct Backfill {
    store: Store,
    peers: Peers,
    /// The oldest hole. `None` once there is none.
    hole: Option<Stretch>,
    positions_total: u64,
    received_bytes: u64,
    is_out_of_room: bool,
}

impl Backfill {
    /// `peers` are the members to ask, nearest first.
    pub fn new(store: Store, peers: Vec<u32>) -> Self {
        let (peers, positions_total) = (Peers::new(peers), store.status().missing);
        let mut backfill =
            Self { store, peers, hole: None, positions_total, received_bytes: 0, is_out_of_room: false };
        backfill.start_oldest_hole();
        backfill
    }

    fn start_oldest_hole(&mut self) {
        let hole = self.store.0.memory.read().files.holes().next();
        let gaps = self.store.0.memory.read().machine.gaps().clone();
        self.hole = hole.map(|hole| Stretch::new(hole, gaps, Purpose::Grow, &self.store));
    }

    fn handle_reply(&mut self, id: u64, peer: u32, reply: Reply) -> Result<()> {
        let Some(hole) = self.hole.as_mut().filter(|hole| hole.fetch.awaits(id)) else { return Ok(()) };
        if let Reply::Trimmed { first } = reply
            && first > hole.fetch.left().start
        {
            let first = first.min(hole.fetch.left().end);
            self.store.edit_files(|files| {
                (files.bounds.first < first && first <= files.head.position + 1)
                    .then(|| files.bounds.first = first)
            })?;
            self.start_oldest_hole();
            return Ok(());
        }
        if !hole.fetch.handle_reply(id, reply) {
            self.peers.demote(peer);
        }
        while let Some(segment) = hole.poll_segment(&self.store)? {
            self.store.edit_files(|files| {
                // Trimming may have taken the start of the hole meanwhile, or all of it.
                let is_wanted =
                    files.holes().any(|hole| hole.start < segment.end() && segment.end() <= hole.end);
                let is_free =
                    files.log.iter().all(|old| old.end() <= segment.start() || segment.end() <= old.start());
                (is_wanted && is_free).then(|| files::insert(&mut files.log, segment))
            })?;
        }
        if hole.fetch.left().is_empty() || hole.fetch.left().start < self.store.files()?.bounds.first {
            self.start_oldest_hole();
        }
        Ok(())
    }
}

impl Transfer for Backfill {
    fn poll_request(&mut self) -> Option<Request> {
        self.hole.as_mut()?.fetch.poll_request(&mut self.peers)
    }

    fn handle_response(&mut self, id: u64, response: Option<Bytes>) -> Result<()> {
        self.received_bytes += response.as_ref().map_or(0, |bytes| bytes.len() as u64);
        let Some((peer, reply)) = self.peers.handle_response(id, response) else { return Ok(()) };
        match self.store.clone().watch(|| self.handle_reply(id, peer, reply)) {
            Err(Error::OutOfRoom) => (self.hole, self.is_out_of_room) = (None, true),
            result => result?,
        }
        Ok(())
    }

    fn is_done(&self) -> bool {
        self.hole.is_none()
    }

    fn is_out_of_room(&self) -> bool {
        self.is_out_of_room
    }

    fn progress(&self) -> Progress {
        let positions_done = self.positions_total.saturating_sub(self.store.status().missing);
        Progress {
            positions_done,
            positions_total: self.positions_total,
            received_bytes: self.received_bytes,
        }
    }
}
