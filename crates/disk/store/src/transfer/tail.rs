//! The last part of a catch-up, its *tail*: the entries that too few stores hold as yet. After the catch-up this
//! replica can no longer rebuild them from the slots, and others may not either, so they must not be skipped. Only what
//! is older than our retention, or has been trimmed and is at no source that answers, is left out. So is a gap
//! of the source's own that no peer that answers can fill: enough stores held it once, and it may since be lost for good.
//!
//! A purge after the head may erase a value in the tail, which the slots between may read. The tail is then kept, and
//! another round moves the head past that purge.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use quorumline_budget::{Purpose, Spender};
use quorumline_state::{Epoch, Histories, Machine};

use super::missing_ranges::MissingRanges;
use super::new_rows::NewRows;
use super::peers::Peers;
use super::staging::Staging;
use super::stretch::Stretch;
use super::wire::Reply;
use crate::blocks::Segment;
use crate::error::Result;
use crate::head::Head;
use crate::{Store, files};

pub(super) struct Tail {
    pub head: Head,
    /// Those of the rows, by which to judge a source that has not reached the head.
    pub epochs: Vec<Epoch>,
    pub stretch: Stretch,
    /// The source of the rows does not ask for the entries before this position. They are fetched while they are on offer,
    /// and too few stores hold them.
    pub needed_from: u64,
    fetched: Fetched,
}

/// What has arrived of the tail.
#[derive(Default)]
pub(super) struct Fetched {
    segments: Vec<Arc<Segment>>,
    /// The log is trimmed below this, since the later segments are all that we retain.
    first: u64,
    /// The head of the last round whose tail has ended.
    position: u64,
    /// The purges after the head that have erased values in it.
    later_purges: BTreeSet<(Bytes, u64)>,
}

pub(super) enum Next {
    Fetch(Box<Tail>),
    /// Another round, whose head is at this slot or later.
    Round(u64, Fetched),
    Done,
}

/// The parts of a catch-up that its tail works with.
pub(super) struct Ending<'a> {
    pub store: &'a Store,
    pub peers: &'a mut Peers,
    pub lacks: &'a MissingRanges,
    pub staging: &'a mut Staging,
    pub rows: &'a mut NewRows,
}

impl Ending<'_> {
    /// Goes on from what earlier rounds have fetched, unless that lacks a value which this log has not purged. It then came from
    /// a clone of the cluster.
    pub fn resume_tail(
        &mut self,
        head: Head,
        from: u64,
        needed_from: u64,
        mut fetched: Fetched,
    ) -> Result<Next> {
        if !fetched.later_purges.is_empty() {
            let machine = Machine::load(&self.rows.outline)?;
            fetched.later_purges.retain(|(key, purge)| machine.purges().position_of(key) < *purge);
        }
        if fetched.later_purges.iter().any(|(_, purge)| *purge <= head.position) {
            fetched = Fetched::default();
        }
        self.begin_tail(head, from.max(fetched.position + 1), needed_from, fetched)
    }

    fn begin_tail(&mut self, head: Head, from: u64, needed_from: u64, fetched: Fetched) -> Result<Next> {
        let stretch = self.tail_stretch(&head, from, Histories::in_rows(&self.rows.outline)?);
        let epochs = Epoch::in_rows(&self.rows.outline)?;
        self.advance_tail(Tail { head, epochs, stretch, needed_from, fetched })
    }

    /// The tail repeats values that are staged. If it may not fit beside them, it is fetched one staged segment at a time,
    /// so that it can take their place. It leaves out what was salvaged, which its sources may have trimmed.
    fn tail_stretch(&self, head: &Head, from: u64, histories: Histories) -> Stretch {
        let free_space = self.store.budget().balance().free_space;
        let may_not_fit = free_space.spare(Purpose::Administer) < self.staging.retained_bytes;
        let end = head.position + 1;
        let Range { start, end } =
            files::holes(from..end, self.staging.salvaged()).next().unwrap_or(end..end);
        let cut = self.staging.end_of_segment(start).filter(|_| may_not_fit);
        Stretch::new(
            start..cut.map_or(end, |cut| cut.min(end)),
            histories,
            Spender::Transfer(Purpose::CatchUp),
            self.store,
        )
    }

    pub fn handle_tail_reply(&mut self, mut tail: Tail, id: u64, peer: u32, reply: Reply) -> Result<Next> {
        if let Reply::Trimmed { first, log_bytes } = reply
            && first > tail.stretch.fetch.left().start
            && log_bytes >= self.staging.retained_bytes
        {
            return self.begin_tail(tail.head, first, tail.needed_from, Fetched::default());
        }
        tail.stretch.fetch.noted_purges_after = tail.head.position;
        if !tail.stretch.fetch.handle_reply(id, reply) {
            self.peers.demote(peer);
        }
        self.advance_tail(tail)
    }

    fn advance_tail(&mut self, mut tail: Tail) -> Result<Next> {
        while let Some(segment) = tail.stretch.poll_segment(self.store)? {
            tail.fetched.segments.push(segment);
            // Maintenance would trim these as soon as they were installed, so they must not keep the copy from fitting.
            while files::request_bytes(&tail.fetched.segments[1..]) >= self.staging.retained_bytes {
                tail.fetched.first = tail.fetched.segments.remove(0).end();
            }
        }
        let left = tail.stretch.fetch.left();
        tail.fetched.later_purges.append(&mut tail.stretch.fetch.later_purges);
        if left.is_empty() && tail.fetched.later_purges.is_empty() {
            self.staging.share_with(&tail.fetched.segments)?;
        }
        // A member that is away may still have what the sources have trimmed, so this leaves a hole for the backfill.
        let next = self.lacks.next_on_offer(left.start).min(self.lacks.trimmed_to().max(tail.needed_from));
        let next = next.max(tail.needed_from.min(self.peers.replicated_to.saturating_add(1))).max(left.start);
        let next = if self.peers.replicated_to >= tail.head.position { tail.head.position + 1 } else { next };
        if next > left.start || left.is_empty() {
            tail.fetched.segments.extend(tail.stretch.cut_short()?);
            tail.stretch = self.tail_stretch(&tail.head, next, tail.stretch.fetch.histories.clone());
        }
        if !tail.stretch.fetch.left().is_empty() {
            return Ok(Next::Fetch(tail.into()));
        }
        if !tail.fetched.later_purges.is_empty() {
            return Ok(Next::Round(
                tail.head.slot + 1,
                Fetched { position: tail.head.position, ..tail.fetched },
            ));
        }
        let rows = std::mem::take(self.rows);
        self.staging.install(tail.head, rows, tail.fetched.segments, tail.fetched.first)?;
        Ok(Next::Done)
    }
}
