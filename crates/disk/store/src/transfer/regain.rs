//! Getting back [uncompacted history](quorumline_state::Uncompacted) that the store has dropped, while it goes on applying.
//!
//! A peer sends every key with its history, up to where our head stood at the start. Our own store lacks nothing after that, so
//! it is the source of the rest. One commit then puts the copy in the place of the compacted segments and the index. The head,
//! the log and the machine stay as they are, and applying waits only for the last few entries and that commit.
//!
//! Maintenance does not see the copy, so the copy erases for itself the values of each purge that the store has applied.

use bytes::Bytes;

use super::fetch::Fetch;
use super::history::{Held, Shown};
use super::peers::Peers;
use super::staging::Staging;
use super::{Progress, Request, Transfer};
use crate::error::{Error, Result};
use crate::purge_pass::Pass;
use crate::{Keys, Store};

/// The copy is given up after so many requests in a row that have not advanced it.
const FAILURES_MAX: u32 = 256;
/// So often it copies what was applied meanwhile, before it holds applying up for the rest.
const OWN_ROUNDS: usize = 3;

/// Lengthens a store's [short history](Store::is_history_short). It changes nothing unless the peer's is longer.
pub struct Regain {
    store: Store,
    peers: Peers,
    staging: Staging,
    fetch: Fetch,
    floor_to_beat: u64,
    /// The purges of which no value is staged.
    erased: Pass,
    /// The request that passes the time, while our store has yet to apply a purge that the peer's entries show.
    probe: Option<u64>,
    failures: u32,
    received_bytes: u64,
    is_done: bool,
    is_out_of_space: bool,
}

impl Regain {
    pub fn new(store: Store, keeper: u32) -> Self {
        let (head, mut peers) = (store.head().position, Peers::new(vec![keeper]));
        let own = store.history_to(head).unwrap_or_default();
        peers.held = Held { base: own, history: own, lacks_space: false };
        let mut staging = Staging::beside(store.clone());
        Self {
            peers,
            fetch: staging.aim_for(head),
            staging,
            floor_to_beat: store.history_start(Keys::default()),
            erased: Pass::default(),
            probe: None,
            failures: 0,
            received_bytes: 0,
            is_done: false,
            is_out_of_space: false,
            store,
        }
    }

    /// Says whether the transfer has ended.
    fn advance(&mut self) -> Result<bool> {
        if !self.stage()? {
            return Ok(true);
        }
        if !self.fetch.left().is_empty() {
            return Ok(false);
        }
        let is_exact = self.staging.stage().bounds.compaction_point <= self.store.head().position;
        match self.store.show(self.peers.held)? {
            Shown::Same if is_exact => self.finish(),
            Shown::Same | Shown::Shorter(_) => Ok(false),
            Shown::Other | Shown::OtherBase | Shown::UnknownBase => Ok(true),
        }
    }

    /// Stages what has arrived in order, and says whether the copy's history is still the longer one.
    fn stage(&mut self) -> Result<bool> {
        if let Some(pass) = self.next_pass()? {
            if self.must_rewrite(&pass)? {
                self.staging.erase(&pass)?;
            }
            self.erased = pass;
        }
        while let Some(mut piece) = self.fetch.poll_piece() {
            if self.staging.may_lack_deletes(&piece) {
                return Ok(false);
            }
            for frame in &mut piece.frames {
                if let Some(erased) = self.erased.erased(frame) {
                    *frame = erased;
                }
            }
            self.staging.push(&piece)?;
        }
        Ok(self.staging.floor() < self.floor_to_beat)
    }

    /// The store's purges, if any is new. They need not be written yet: a checkpoint comes before the copy's commit.
    fn next_pass(&self) -> Result<Option<Pass>> {
        self.store.with_machine(|machine| {
            let purges = machine.purges();
            (purges.last() != self.erased.last).then(|| Pass::of(purges))
        })
    }

    /// Whether a newly purged key is staged.
    fn must_rewrite(&self, pass: &Pass) -> Result<bool> {
        for (key, position) in pass.purges.iter() {
            // An upload's marker comes before its chunks, and its key after them.
            let marker = quorumline_state::ObjectPart::marker_of(key);
            if *position > self.erased.last && (self.staging.holds(key)? || self.staging.holds(&marker)?) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Says whether the transfer has ended.
    fn finish(&mut self) -> Result<bool> {
        for _ in 0..OWN_ROUNDS {
            if !self.copy_own()? {
                return Ok(true);
            }
            self.staging.seal()?;
        }
        let store = self.store.clone();
        let _paused = store.0.applying.lock();
        // Applying must not wait while the whole copy is read, so that is left to the next attempt.
        if let Some(pass) = self.next_pass()?
            && self.must_rewrite(&pass)?
        {
            return Ok(false);
        }
        if self.copy_own()? {
            self.staging.replace_history()?;
        }
        Ok(true)
    }

    /// Brings the copy up to our own head, and says whether that has worked.
    fn copy_own(&mut self) -> Result<bool> {
        let mut own = Peers::new(vec![0]);
        self.fetch = self.staging.aim_for(self.store.head().position);
        while let Some(Request { id, bytes, .. }) = self.fetch.poll_request(&mut own) {
            let response = own.handle_response(id, Some(self.store.serve(&bytes, 0)), |_| false);
            if !(response.is_some_and(|it| self.fetch.handle_reply(id, it.reply)) && self.stage()?) {
                return Ok(false);
            }
        }
        Ok(self.fetch.left().is_empty())
    }
}

impl Transfer for Regain {
    fn poll_request(&mut self) -> Option<Request> {
        if self.is_done || self.probe.is_some() {
            return None;
        }
        if !self.fetch.left().is_empty() {
            return self.fetch.poll_request(&mut self.peers);
        }
        let probe = self.peers.probe(self.peers.first()?);
        self.probe = Some(probe.id);
        Some(probe)
    }

    fn set_window(&mut self, requests: usize) {
        self.peers.wanted_window = requests;
    }

    fn handle_response(&mut self, id: u64, response: Option<Bytes>) -> Result<()> {
        if self.is_done {
            return Ok(());
        }
        self.probe.take_if(|probe| *probe == id);
        self.received_bytes += response.as_ref().map_or(0, |bytes| bytes.len() as u64);
        let response = self.peers.handle_response(id, response, |_| false).filter(|_| self.fetch.awaits(id));
        let is_useful = response.is_some_and(|it| self.fetch.handle_reply(id, it.reply));
        self.failures = if is_useful { 0 } else { self.failures + 1 };
        match self.store.clone().watch(|| self.advance()) {
            Err(Error::OutOfSpace) => (self.is_done, self.is_out_of_space) = (true, true),
            has_ended => self.is_done = has_ended? || self.failures >= FAILURES_MAX,
        }
        Ok(())
    }

    fn is_done(&self) -> bool {
        self.is_done
    }

    fn is_out_of_space(&self) -> bool {
        self.is_out_of_space
    }

    fn progress(&self) -> Progress {
        let (left, received_bytes) = (self.fetch.left(), self.received_bytes);
        Progress { positions_done: left.start - 1, positions_total: left.end - 1, received_bytes }
    }
}
