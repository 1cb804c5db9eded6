//! Getting a peer's index as whole files, for a catch-up that has none to add to.
//!
//! Building an index takes several times as long as writing the entries. But an index names positions, which mean the same in every
//! store, so one peer's index is right for the entries that any of them send.
//!
//! No two peers have the same files, so this part of a catch-up depends on one source. That source is dropped if it fails, or if
//! another peer [overtakes](super::pages) it. The catch-up then builds the index after all, which on a slow link is no slower. Only
//! one that would lose [salvaged](crate::salvage) segments by that tries other sources first.

use super::Request;
use super::download::Download;
use super::pages::Pages;
use super::peers::Peers;
use super::staging::Staging;
use super::wire::{Ask, Reply};
use crate::Store;
use crate::error::Result;

/// How many sources may fail a catch-up that has salvaged segments.
const SALVAGE_ATTEMPTS: u32 = 8;

pub(super) struct IndexCopy {
    download: Option<Download>,
    pages: Pages,
    /// An index must cover what is staged.
    position_min: u64,
    attempts_left: u32,
    /// How many more requests for an offer may come to nothing.
    refusals_left: usize,
    retry: bool,
}

impl IndexCopy {
    pub fn new(staging: &Staging, peers: &Peers) -> Self {
        let position_min =
            staging.salvaged().map(|it| it.end).fold(staging.stage().positions.end, u64::max) - 1;
        let (attempts_left, refusals_left) =
            if position_min == 0 { (1, peers.line().count()) } else { (SALVAGE_ATTEMPTS, usize::MAX) };
        // Dropping a source costs all that it has sent, and not just a page.
        let mut pages = Pages::new();
        pages.double_patience();
        Self { download: None, pages, position_min, attempts_left, refusals_left, retry: false }
    }

    pub fn poll_request(&mut self, peers: &mut Peers) -> Option<Request> {
        match &mut self.download {
            None => {
                self.pages.poll_request(peers, &Ask::Index { position_min: self.position_min }, self.retry)
            }
            Some(download) => {
                download.poll_request(peers).or_else(|| self.pages.poll_probe(peers, Some(download.peer)))
            }
        }
    }

    /// Handles the reply to a probe. Returns false if `id` was no probe.
    pub fn handle_probe(&mut self, id: u64, is_answered: bool, peers: &mut Peers) -> bool {
        let is_probe = self.pages.handle_probe(id, is_answered, peers);
        if self.download.is_some() && self.pages.overtaker().is_some() {
            // It may be our own link that is slow.
            self.pages.double_patience();
            self.drop_source(peers);
        }
        is_probe
    }

    pub fn awaits(&self, id: u64) -> bool {
        self.download.as_ref().map_or(self.pages.awaits(id), |download| download.awaits(id))
    }

    /// Takes an awaited reply, and gives `staging` the index if that completes it.
    pub fn handle_reply(
        &mut self,
        (id, peer, reply): (u64, u32, Reply),
        peers: &mut Peers,
        staging: &mut Staging,
        store: &Store,
    ) -> Result<()> {
        match (&mut self.download, reply) {
            (Some(download), reply) => download.handle_reply(id, reply)?,
            (None, reply) => self.handle_offer(id, peer, reply, peers, store),
        }
        let Some(download) = &mut self.download else { return Ok(()) };
        if let Some(runs) = download.runs() {
            staging.adopt_index(&download.index, runs)?;
            self.attempts_left = 0;
        } else if download.has_failed() {
            self.drop_source(peers);
        } else if download.take_headway() {
            self.pages.restart_race();
        }
        Ok(())
    }

    fn handle_offer(&mut self, id: u64, peer: u32, reply: Reply, peers: &mut Peers, store: &Store) {
        self.download = match reply {
            Reply::Index(index) if index.position >= self.position_min => Download::new(peer, index, store),
            _ => None,
        };
        self.retry = self.download.is_none();
        if self.retry {
            self.pages.handle_failure(id);
            peers.demote(peer);
            self.refusals_left = self.refusals_left.saturating_sub(1);
        } else {
            self.pages.handle_page(id, peer, peers);
            self.pages.restart_race();
        }
    }

    fn drop_source(&mut self, peers: &mut Peers) {
        if let Some(Download { peer, .. }) = self.download.take() {
            tracing::info!(peer, "stopped copying this peer's index, since it is slow or has failed");
            peers.demote(peer);
            self.attempts_left -= 1;
        }
    }

    /// Whether the index has arrived, or is given up.
    pub fn has_ended(&self) -> bool {
        self.attempts_left == 0 || self.refusals_left == 0
    }
}
