//! Fetching the retained log that a catch-up skipped, while the store goes on applying.
//!
//! It goes oldest first, which is where a subscriber that was cut off with us waits. Each segment joins
//! the log as it fills, so a restart loses little.
//!
//! A peer's short log must not shorten ours. So a part of a hole is given up in two cases only:
//!
//! - a peer holds as much after it as we retain, so that our own retention would trim it; or
//! - some peer has trimmed it, and every other has said that it lacks it too.
//!
//! A part that no peer offers for now is passed over, and asked for again after the later ones.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use quorumline_budget::Spender;

use super::missing_ranges::MissingRanges;
use super::peers::{Peers, Response};
use super::stretch::Stretch;
use super::unfilled::Unfilled;
use super::wire::Reply;
use super::{Progress, Request, Transfer};
use crate::Store;
use crate::blocks::Segment;
use crate::error::{Error, Result};
use crate::files::{self, LogName};

/// Moving to another hole abandons requests, so it waits while this many times the usual number are open.
const OWED_FACTOR_MAX: usize = 4;

/// Fills the holes in a store's log. There is work for it if [`Store::status`] has positions missing.
pub struct Backfill {
    store: Store,
    peers: Peers,
    lacks: MissingRanges,
    /// The hole that is being fetched. `None` once there is none.
    hole: Option<Stretch>,
    /// Whether the backfill has returned to a part that it had skipped, and has received nothing since.
    is_repeating: bool,
    positions_total: u64,
    received_bytes: u64,
    is_out_of_space: bool,
}

impl Backfill {
    /// `peers` are all the other voters, nearest first.
    pub fn new(store: Store, peers: Vec<u32>) -> Self {
        let mut backfill = Self {
            lacks: MissingRanges::new(&peers, false),
            peers: Peers::new(peers),
            hole: None,
            is_repeating: false,
            positions_total: store.status().missing,
            received_bytes: 0,
            is_out_of_space: false,
            store,
        };
        // The holes lie within the store's own history. A failed store names none, and takes no reply either.
        backfill.peers.held.history = backfill.store.history_to(u64::MAX).unwrap_or_default();
        backfill.hole = backfill.hole_from(0).map(|hole| backfill.stretch(hole));
        backfill
    }

    /// Begins to fetch these positions. The log duplicates the live values of the compacted segments, so its segments
    /// end where theirs do, and maintenance can then drop them.
    fn stretch(&self, positions: Range<u64>) -> Stretch {
        let memory = self.store.0.memory.read();
        let (histories, cuts) = (
            memory.machine.histories().clone(),
            memory.files.compacted.iter().map(|segment| segment.end()).collect(),
        );
        drop(memory);
        Stretch::new(positions, histories, Spender::Backfill, &self.store).cut_at(cuts)
    }

    /// The first missing positions from `position` on, or else the oldest.
    fn hole_from(&self, position: u64) -> Option<Range<u64>> {
        let holes = self.store.holes();
        let later = holes.iter().find(|hole| hole.end > position);
        later.map(|hole| hole.start.max(position)..hole.end).or(holes.first().cloned())
    }

    fn handle_reply(&mut self, id: u64, peer: u32, reply: Reply) -> Result<()> {
        let Some(mut hole) = self.hole.take() else { return Ok(()) };
        self.lacks.handle_reply(peer, &reply);
        let (mut is_useful, mut first) = (matches!(reply, Reply::Entries(_)), 0);
        if let Reply::Trimmed { first: theirs, log_bytes } = reply
            && log_bytes >= self.store.retained_bytes()
        {
            first = theirs.min(hole.fetch.left().end);
        }
        if hole.fetch.awaits(id) {
            hole.fetch.purges_to = self.store.files()?.head.position;
            is_useful = hole.fetch.handle_reply(id, reply);
        }
        if !is_useful && first <= hole.fetch.left().start {
            self.peers.demote(peer);
        }
        while let Some(segment) = hole.poll_segment(&self.store)? {
            self.add(segment)?;
        }
        self.is_repeating &= !is_useful;
        self.give_up(first)?;
        self.hole = self.go_on(hole)?;
        let is_lost = |hole: &Range<u64>| self.lacks.next_anywhere(hole.start) >= hole.end;
        let (lost, mut trimmed): (_, Vec<_>) = self.store.holes().into_iter().partition(is_lost);
        trimmed.retain(|hole| self.lacks.next_on_offer(hole.start).min(self.lacks.trimmed_to()) >= hole.end);
        *self.store.0.unfilled.lock() = Unfilled { lost, trimmed };
        Ok(())
    }

    fn add(&self, segment: Arc<Segment>) -> Result<()> {
        self.store.edit_files(|files| {
            // Trimming may have taken the start of the hole meanwhile, or all of it.
            let is_wanted = files.holes().any(|hole| hole.start < segment.end() && segment.end() <= hole.end);
            let is_free =
                files.log.iter().all(|old| old.end() <= segment.start() || segment.end() <= old.start());
            (is_wanted && is_free).then(|| files::insert(&mut files.log, segment))
        })
    }

    /// Raises the first position to `first`, or further if every peer lacks the start of the oldest hole.
    fn give_up(&self, mut first: u64) -> Result<()> {
        let files = self.store.files()?;
        if let Some(oldest) = files.holes().next() {
            // Entries that nobody has trimmed and nobody holds stay missing: a loss must not pass for retention.
            let end = self.lacks.next_anywhere(oldest.start).min(self.lacks.trimmed_to()).min(oldest.end);
            first = if end > oldest.start { first.max(end) } else { first };
        }
        if first <= files.bounds.first {
            return Ok(());
        }
        self.store.edit_files(|files| {
            (files.bounds.first < first && first <= files.head.position + 1)
                .then(|| files.bounds.first = first)
        })
    }

    /// Stays with this hole while its next entry is wanted and a peer may offer it.
    fn go_on(&mut self, mut hole: Stretch) -> Result<Option<Stretch>> {
        let (left, first) = (hole.fetch.left(), self.store.files()?.bounds.first);
        let may_leave =
            self.peers.owed_count() < OWED_FACTOR_MAX * self.peers.window(self.store.0.limits.requests_max);
        let from = if may_leave { self.lacks.next_on_offer(left.start) } else { left.start }.max(first);
        if from == left.start && !left.is_empty() {
            return Ok(Some(hole));
        }
        if let Some(segment) = if first < left.start { hole.cut_short()? } else { None } {
            self.add(segment)?;
        }
        let Some(next) = self.hole_from(from) else { return Ok(None) };
        if next == left {
            return Ok(Some(hole));
        }
        self.is_repeating |= next.start < left.start;
        Ok(Some(self.stretch(next)))
    }
}

impl Transfer for Backfill {
    fn poll_request(&mut self) -> Option<Request> {
        let request = self.hole.as_mut()?.fetch.poll_request(&mut self.peers)?;
        Some(Request { retry: request.retry || self.is_repeating, ..request })
    }

    fn set_window(&mut self, requests: usize) {
        self.peers.wanted_window = requests;
    }

    fn handle_response(&mut self, id: u64, response: Option<Bytes>) -> Result<()> {
        self.received_bytes += response.as_ref().map_or(0, |bytes| bytes.len() as u64);
        let is_ours = |theirs: LogName| {
            let epochs = self.store.with_machine(|machine| machine.epochs(theirs.position, theirs.position));
            epochs.is_ok_and(|epochs| theirs.is_among(&epochs))
        };
        let Some(Response { peer, reply, .. }) = self.peers.handle_response(id, response, is_ours) else {
            return Ok(());
        };
        match self.store.clone().watch(|| self.handle_reply(id, peer, reply)) {
            Err(Error::OutOfSpace) => (self.hole, self.is_out_of_space) = (None, true),
            result => result?,
        }
        Ok(())
    }

    fn abandon(&mut self) -> Result<()> {
        let Some(mut hole) = self.hole.take() else { return Ok(()) };
        match self.store.watch(|| hole.cut_short()?.map_or(Ok(()), |segment| self.add(segment))) {
            Err(Error::OutOfSpace) => Ok(()),
            result => result,
        }
    }

    fn is_done(&self) -> bool {
        self.hole.is_none()
    }

    fn is_out_of_space(&self) -> bool {
        self.is_out_of_space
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
