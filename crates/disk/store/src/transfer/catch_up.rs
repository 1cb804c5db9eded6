//! The catch-up, which copies a peer's present state. It does the job of a snapshot in Raft.
//!
//! A catch-up goes in *rounds*. Each takes a peer's rows, which name a head, and then the entries up to
//! that head that are their key's latest there. An entry that a source leaves out has been superseded
//! by a later one, which this round or another will bring. So no round is ever wasted, however much
//! of the log is trimmed meanwhile, and each has only the time of the one before to make up.
//!
//! A catch-up from nothing may first [copy a peer's index](super::index). It then stands where that index does, but for the entries.
//!
//! What has been received is exactly the state at a round's head if:
//!
//! 1. all pages of its rows are of one slot, which a source sees to while it keeps their snapshot;
//! 2. no source's compaction point was past that head, so that whatever superseded an entry is included; and
//! 3. no source had forgotten a delete of a key that we may hold. If one has, we start from nothing.
//!
//! That state is installed at once. The consensus may still hold every slot since that head, and otherwise the next
//! catch-up starts from it. Rounds need not get shorter, and peers can free nothing until a majority of the stores advances.
//!
//! Before that, the [tail](super::tail) is fetched whole.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;
use quorumline_state::{Histories, LogRetention, Uncompacted};

use super::fetch::Fetch;
use super::history::{Held, Shown};
use super::index::IndexCopy;
use super::keepers::Keepers;
use super::missing_ranges::MissingRanges;
use super::new_rows::NewRows;
use super::pages::Pages;
use super::peers::{Peers, Response};
use super::silence::Silence;
use super::staging::Staging;
use super::tail::{Ending, Fetched, Next, Tail};
use super::wire::{Ask, Reply, Rows};
use super::{Progress, Request, Transfer};
use crate::Store;
use crate::error::{Error, Result};
use crate::files::LogName;
use crate::head::Head;

/// How many refusals in a row make the catch-up give up its target head, the first time.
const REFUSALS_MAX: u64 = 64;

/// Brings a store to where a peer that is ahead of it stands. When it is done, see [`Store::head`].
pub struct CatchUp {
    store: Store,
    peers: Peers,
    pages: Pages,
    silence: Silence,
    lacks: MissingRanges,
    phase: Phase,
    rows: NewRows,
    /// `rows` lacks no change up to this slot. `None` if it lacks everything.
    rows_slot: Option<u64>,
    /// The lowest slot that is worth catching up to.
    first_useful_slot: u64,
    /// The latest slot of which anything has been received. An earlier head could not be exact.
    slot_min: u64,
    staging: Staging,
    earlier_tail: Fetched,
    /// Whether the files that an earlier catch-up staged have yet to be checked against a source's history.
    is_stage_unchecked: bool,
    received_bytes: u64,
    /// Refusals since the last useful reply, and how many of them to bear.
    refusals: u64,
    refusals_max: u64,
    /// The sources whose latest reply says that our log is not a prefix of theirs, and how many of them prove it.
    objectors: BTreeSet<u32>,
    objectors_max: usize,
    /// How often a source has refused our log since one last accepted it.
    objections: u64,
}

enum Phase {
    Index(Box<IndexCopy>),
    Rows(Pass),
    Entries(Box<Round>),
    Tail(Box<Tail>),
    Done,
    OutOfSpace,
}

/// One pass over the rows, a page at a time.
#[derive(Default)]
struct Pass {
    /// Any head from this slot on will do, and the earliest is best.
    goal: Option<u64>,
    after: Option<Bytes>,
    first_slot: Option<u64>,
    retry: bool,
    /// A peer could give only all of its rows, while another was still asked for the changes. It may be the only one that answers.
    is_forgotten: bool,
}

struct Round {
    head: Head,
    rows_are_exact: bool,
    tail_from: u64,
    fetch: Fetch,
    keepers: Keepers,
    cost: u64,
    /// How many of its replies were [outrun](Response::is_outrun).
    outrun: usize,
}

impl CatchUp {
    /// `peers` are the members to ask, nearest first.
    pub fn new(store: Store, peers: Vec<u32>) -> Self {
        let (rows_slot, base) = match store.sync_rows(|_| ()) {
            Ok((_, head, ())) if head.position > 0 => (Some(head.slot), head),
            // An empty store's machine may not be the cluster's. A failed one fails the first response.
            _ => (None, store.head()),
        };
        // An empty store may have to copy a cluster that is still at its first checkpoint.
        let first_useful_slot = base.slot + u64::from(base.position > 0);
        let (lacks, mut peers) = (MissingRanges::new(&peers, true), Peers::new(peers));
        let own = store.history_to(base.position).unwrap_or_default();
        let staging = Staging::resume(store.clone(), base);
        let lacks_space = store.0.has_lacked_space.load(Relaxed);
        peers.held = Held { base: own, history: staging.history(), lacks_space };
        let phase = match staging.lacks_index() {
            true => Phase::Index(IndexCopy::new(&staging, &peers).into()),
            false => Phase::Rows(Pass::default()),
        };
        Self {
            lacks,
            peers,
            pages: Pages::new(),
            silence: Silence::default(),
            phase,
            rows: NewRows::default(),
            rows_slot,
            first_useful_slot,
            slot_min: first_useful_slot,
            is_stage_unchecked: !staging.stage().positions.is_empty() || staging.lacks_index(),
            staging,
            earlier_tail: Fetched::default(),
            received_bytes: 0,
            refusals: 0,
            refusals_max: REFUSALS_MAX,
            objectors: BTreeSet::new(),
            objectors_max: usize::MAX,
            objections: 0,
            store,
        }
    }

    /// For a store that is not empty, even if it has no entries: accepts only a later head. At the first slot, another
    /// head could only be an emptied store's.
    pub fn only_forward(self) -> Self {
        let first_useful_slot = self.staging.base.slot + 1;
        Self { first_useful_slot, slot_min: first_useful_slot, ..self }
    }

    /// Goes no further past this slot than the source must. The caller holds the slots after it.
    pub fn stopping_at(mut self, slot: u64) -> Self {
        if let Phase::Rows(pass) = &mut self.phase {
            pass.goal = Some(slot);
        }
        self
    }

    /// Fetches every key, and not only what has changed. That takes less space if most keys have been deleted.
    pub fn afresh(mut self) -> Self {
        self.staging.start_again(1);
        self.peers.forget_history();
        Self { is_stage_unchecked: false, phase: Phase::Rows(Pass::default()), ..self }
    }

    /// If the catch-up starts from nothing, copies a peer's index as whole files. That index may be larger than one
    /// that we would build, so a disk that is short of space builds its own.
    pub fn copying_index(mut self) -> Self {
        if self.staging.can_adopt_index() && !self.store.is_short_of_space() {
            self.phase = Phase::Index(IndexCopy::new(&self.staging, &self.peers).into());
        }
        self
    }

    /// Fails with [`Error::OtherHistory`] once this many sources keep saying that the store's log is no part of theirs. Fewer
    /// than a majority prove nothing, since they may be the ones that are wrong.
    pub fn yielding_to(self, majority: usize) -> Self {
        Self { objectors_max: majority, ..self }
    }

    /// Records whether a source accepts the store's own log, and fails if that log cannot be extended. The store stays
    /// usable, so that a backup of it can be written, but it is not [accepted](Store::is_accepted).
    ///
    /// It fails only after many objections. An address may lead to a clone of the cluster for a moment, and the
    /// consensus abandons the catch-up once it notices that.
    fn judge_base(&mut self, peer: u32, shown: Shown, reply: &Reply) -> Result<()> {
        let Head { slot, position, .. } = self.staging.base;
        match (shown, reply) {
            (Shown::OtherBase, _) => _ = self.objectors.insert(peer),
            (_, Reply::Rows(rows)) if rows.head.slot >= slot && rows.head.position < position => {
                self.objectors.insert(peer);
            }
            (Shown::UnknownBase, _) => _ = self.objectors.remove(&peer),
            (_, Reply::Rows(_) | Reply::Entries(_)) => {
                (self.objectors, self.objections) = Default::default();
                return Ok(());
            }
            _ => return Ok(()),
        }
        self.objections += 1;
        match shown {
            _ if self.objections < REFUSALS_MAX => Ok(()),
            _ if self.objectors.len() >= self.objectors_max => Err(Error::OtherHistory { position }),
            Shown::UnknownBase if self.objectors.is_empty() => Err(Error::TooOldToCheck { position }),
            _ if self.objections == REFUSALS_MAX => {
                tracing::warn!(position, sources = ?self.objectors, "cannot catch up: these sources have another log");
                Ok(())
            }
            _ => Ok(()),
        }
    }

    /// Handles the reply to a probe. Returns false if `id` was no probe.
    fn handle_probe(&mut self, id: u64, is_answered: bool) -> bool {
        if self.silence.handle_probe(id, is_answered, &self.peers) {
            if let Phase::Entries(round) = &mut self.phase {
                round.keepers.review(&mut round.fetch, &mut self.peers, &self.silence);
            }
            return true;
        }
        if let Phase::Index(index) = &mut self.phase
            && index.handle_probe(id, is_answered, &mut self.peers)
        {
            if index.has_ended() {
                self.phase = self.do_without_index();
            }
            return true;
        }
        self.pages.handle_probe(id, is_answered, &mut self.peers)
    }

    fn go_on_with(&mut self, index: Box<IndexCopy>) -> Phase {
        match index.has_ended() {
            false => Phase::Index(index),
            true if self.staging.can_adopt_index() => self.do_without_index(),
            true => Phase::Rows(Pass::default()),
        }
    }

    fn handle_rows_reply(&mut self, pass: Pass, id: u64, peer: u32, reply: Reply) -> Result<Phase> {
        match reply {
            Reply::Rows(rows) if self.can_aim_for(&rows.head) => {
                self.pages.handle_page(id, peer, &mut self.peers);
                self.handle_rows(pass, rows)
            }
            reply => {
                let is_awaited = self.pages.handle_failure(id);
                let has_forgotten = matches!(reply, Reply::RowsForgotten) && self.rows_slot.is_some();
                if !has_forgotten || is_awaited {
                    self.peers.demote(peer);
                }
                // Peers can take turns so that one always owes the page, so we wait for only one more reply without it.
                if pass.is_forgotten || (has_forgotten && !is_awaited) {
                    self.pages.forget();
                    (self.rows, self.rows_slot) = (NewRows::default(), None);
                    return Ok(Phase::Rows(Pass::default()));
                }
                // What is staged may reach beyond the goal, or no source that answers may have come that far.
                let has_asked_all = self.refusals >= self.peers.line().count() as u64;
                let goal = pass.goal.filter(|_| !matches!(reply, Reply::Rows(_)) && !has_asked_all);
                Ok(Phase::Rows(Pass { goal, retry: true, is_forgotten: has_forgotten, ..pass }))
            }
        }
    }

    fn can_aim_for(&self, head: &Head) -> bool {
        let stage = self.staging.stage();
        let end_min = stage.positions.end.max(stage.deletes_needed_from.unwrap_or(0));
        let end_min = end_min.max(stage.bounds.compaction_point + 1);
        head.slot >= self.slot_min && head.position + 1 >= end_min && *head != self.staging.base
    }

    fn handle_rows(&mut self, pass: Pass, page: Rows) -> Result<Phase> {
        let Rows { head, tail_from, changes, more, digest, .. } = page;
        self.is_stage_unchecked = false;
        self.store.handle_accepted();
        let after = changes.last().map(|(key, _)| key.clone());
        let table = self.store.0.rows.lock();
        match self.rows_slot {
            Some(_) => self.rows.add_changes(&table, changes),
            None => self.rows.add_all(&table, pass.after.as_ref(), changes, more),
        }
        self.slot_min = head.slot;
        let first_slot = pass.first_slot.or(Some(head.slot));
        if more {
            return Ok(Phase::Rows(Pass { after, first_slot, ..Pass::default() }));
        }
        let our_digest = self.rows.end_pass(&table);
        drop(table);
        self.rows_slot = first_slot;
        let rows_are_exact = first_slot == Some(head.slot);
        // Slots without entries change rows too, and no epoch shows where two logs differ only in those.
        if rows_are_exact && digest.is_some_and(|digest| digest != our_digest) {
            tracing::warn!(head.slot, "the rows that were received are not the source's: fetching them all");
            (self.rows, self.rows_slot) = (NewRows::default(), None);
            return Ok(Phase::Rows(Pass { retry: true, ..Pass::default() }));
        }
        self.staging.retained_bytes =
            self.store.retained_bytes_under(&LogRetention::in_rows(&self.rows.outline)?);
        let mut fetch = self.staging.aim_for(head.position);
        let has_space = !self.peers.held.lacks_space && !self.store.is_short_of_space();
        if let Some((floor, _)) = Uncompacted::in_rows(&self.rows.outline)?.floor().filter(|_| has_space) {
            (fetch.floor_max, fetch.histories) =
                (floor.max(self.staging.floor()), Histories::in_rows(&self.rows.outline)?);
        }
        self.peers.shunned.clear();
        self.advance(Round {
            head,
            rows_are_exact,
            tail_from,
            fetch,
            keepers: Keepers::default(),
            cost: 0,
            outrun: 0,
        })
    }

    fn handle_entries_reply(&mut self, mut round: Round, id: u64, peer: u32, reply: Reply) -> Result<Phase> {
        if !round.keepers.handle_reply(&mut round.fetch, (id, peer, reply), &mut self.peers, &self.silence) {
            self.peers.demote(peer);
        }
        // The sources have given up the keys as of this head, so each reply depends on more of their log. They keep a new one.
        if round.outrun >= self.peers.window(self.store.0.limits.requests_max) {
            return self.staging.cut_short().map(|()| Phase::Rows(Pass::default()));
        }
        self.advance(round)
    }

    fn start_keys_again(&mut self) -> Phase {
        self.staging.start_keys_again();
        self.earlier_tail = Fetched::default();
        Phase::Rows(Pass::default())
    }

    /// The index did not arrive, so the catch-up is no longer tied to its source's history, but only to a salvaged log's.
    fn do_without_index(&mut self) -> Phase {
        if self.staging.salvaged().next().is_none() {
            return self.forget_all();
        }
        self.peers.forget_history();
        (self.peers.held.history, self.refusals) = (self.staging.history(), 0);
        self.start_keys_again()
    }

    /// Drops the target head, and accepts any head past our own. The only peer that had reached the target may have
    /// died, and the cluster may need us to get there again. This discards all that was received, so the limit doubles
    /// each time, and a source that comes and goes is copied in the end.
    fn give_up_aim(&mut self) -> Phase {
        // The sources may refuse only their index.
        if self.staging.lacks_index() {
            return self.do_without_index();
        }
        (self.refusals, self.refusals_max) = (0, self.refusals_max.saturating_mul(2));
        self.forget_all()
    }

    fn forget_all(&mut self) -> Phase {
        self.pages.forget();
        self.peers.forget_history();
        (self.lacks, self.is_stage_unchecked) =
            (MissingRanges::new(&Vec::from_iter(self.peers.line()), true), false);
        (self.rows, self.rows_slot, self.slot_min) = (NewRows::default(), None, self.first_useful_slot);
        self.staging.start_again(self.staging.base.position + 1);
        self.earlier_tail = Fetched::default();
        Phase::Rows(Pass::default())
    }

    fn is_refusal(&self, reply: &Reply) -> bool {
        match reply {
            // Trimmed entries are skipped later, once the other sources have answered too.
            Reply::Entries(_) | Reply::Trimmed { .. } => false,
            Reply::Index(_) | Reply::File(_) => false,
            Reply::NotBackfilled { hole } => {
                !matches!(&self.phase, Phase::Tail(tail) if hole.start < tail.needed_from)
            }
            Reply::Rows(rows) => !self.can_aim_for(&rows.head),
            _ => true,
        }
    }

    fn has_aim(&self) -> bool {
        self.slot_min > self.first_useful_slot
            || self.peers.held.history != LogName::default()
            || self.staging.stage().positions.end > self.staging.base.position + 1
    }

    fn advance(&mut self, mut round: Round) -> Result<Phase> {
        while let Some(piece) = round.fetch.poll_piece() {
            if self.staging.may_lack_deletes(&piece) {
                return Ok(self.start_keys_again());
            }
            self.staging.push(&piece)?;
            round.cost = round.cost.saturating_add(piece.cost);
        }
        if round.fetch.left().is_empty() {
            round.fetch = round.fetch.then(self.staging.aim_for(round.head.position));
        }
        if round.fetch.left().is_empty() { self.end_round(round) } else { Ok(Phase::Entries(round.into())) }
    }

    fn end_round(&mut self, round: Round) -> Result<Phase> {
        let is_exact =
            round.rows_are_exact && self.staging.stage().bounds.compaction_point <= round.head.position;
        tracing::debug!(round.head.position, round.cost, is_exact, "a round of the catch-up has ended");
        if !is_exact {
            // A source that has stopped, cut off or removed, would name the same head for ever.
            let retry = round.cost == 0;
            if retry {
                self.peers.demote_first();
            }
            return Ok(Phase::Rows(Pass { retry, ..Pass::default() }));
        }
        // More stores may have become whole during the round.
        let replicated_to = self.peers.replicated_to.min(round.head.position);
        self.peers.shunned.clear();
        let (from, earlier) =
            (replicated_to.max(self.staging.base.position) + 1, std::mem::take(&mut self.earlier_tail));
        self.step_tail(|ending| ending.resume_tail(round.head, from, round.tail_from, earlier))
    }

    fn step_tail(&mut self, step: impl FnOnce(&mut Ending) -> Result<Next>) -> Result<Phase> {
        let Self { store, peers, lacks, staging, rows, .. } = self;
        Ok(match step(&mut Ending { store, peers, lacks, staging, rows })? {
            Next::Fetch(tail) => Phase::Tail(tail),
            Next::Round(slot_min, fetched) => {
                (self.slot_min, self.earlier_tail) = (slot_min, fetched);
                Phase::Rows(Pass::default())
            }
            Next::Done => Phase::Done,
        })
    }
}

impl Transfer for CatchUp {
    fn poll_request(&mut self) -> Option<Request> {
        match &mut self.phase {
            Phase::Index(index) => index.poll_request(&mut self.peers),
            Phase::Rows(pass) => {
                let ask = match self.rows_slot.zip(pass.goal) {
                    Some((since, goal)) => Ask::EarliestRows { since, slot_min: goal.max(self.slot_min) },
                    None => Ask::Rows {
                        since: self.rows_slot,
                        after: pass.after.clone(),
                        slot_min: self.slot_min,
                    },
                };
                self.pages.poll_request(&mut self.peers, &ask, pass.retry)
            }
            Phase::Entries(round) => {
                round.fetch.poll_request(&mut self.peers).or_else(|| self.silence.poll_probe(&mut self.peers))
            }
            Phase::Tail(tail) => tail.stretch.fetch.poll_request(&mut self.peers),
            Phase::Done | Phase::OutOfSpace => None,
        }
    }

    fn set_window(&mut self, requests: usize) {
        self.peers.wanted_window = requests;
    }

    fn handle_response(&mut self, id: u64, response: Option<Bytes>) -> Result<()> {
        self.store.memory().map(drop)?;
        if self.handle_probe(id, response.is_some()) {
            return Ok(());
        }
        self.received_bytes += response.as_ref().map_or(0, |bytes| bytes.len() as u64);
        let was_answered = response.is_some();
        let is_ours = |theirs: LogName| match &self.phase {
            Phase::Tail(tail) => theirs.position <= tail.head.position && theirs.is_among(&tail.epochs),
            _ => false,
        };
        let Some(Response { peer, reply, shown, is_outrun, is_gaining }) =
            self.peers.handle_response(id, response, is_ours)
        else {
            return Ok(());
        };
        if let Some(shown) = shown {
            self.judge_base(peer, shown, &reply)?;
        }
        if matches!(shown, Some(Shown::Other)) && self.is_stage_unchecked {
            self.phase = self.forget_all();
            return Ok(());
        }
        self.lacks.handle_reply(peer, &reply);
        if is_outrun || matches!(reply, Reply::Rows(_) | Reply::Entries(_)) {
            self.silence.handle_heard(peer);
        }
        let is_refusal = self.is_refusal(&reply) && !is_gaining;
        // Refusals come faster than entries, so they prove nothing while a source is still sending those.
        let is_served = matches!(self.phase, Phase::Entries(_) | Phase::Tail(_))
            && self.peers.has_refused(peer)
            && self.peers.awaits_a_source();
        let counts = was_answered && !is_outrun && !is_served;
        self.refusals = if is_refusal { self.refusals + u64::from(counts) } else { 0 };
        if self.refusals >= self.refusals_max && self.has_aim() && !self.is_done() {
            self.phase = self.give_up_aim();
            return Ok(());
        }
        let next = self.store.clone().watch(|| match std::mem::replace(&mut self.phase, Phase::Done) {
            Phase::Index(mut index) if index.awaits(id) => {
                index.handle_reply((id, peer, reply), &mut self.peers, &mut self.staging, &self.store)?;
                Ok(self.go_on_with(index))
            }
            Phase::Rows(pass) if self.pages.awaits(id) => self.handle_rows_reply(pass, id, peer, reply),
            Phase::Entries(mut round) if round.fetch.awaits(id) => {
                round.outrun += usize::from(is_outrun);
                self.handle_entries_reply(*round, id, peer, reply)
            }
            Phase::Tail(tail) if tail.stretch.fetch.awaits(id) => {
                self.step_tail(|ending| ending.handle_tail_reply(*tail, id, peer, reply))
            }
            phase => Ok(phase),
        });
        self.phase = match next {
            Err(Error::OutOfSpace) => {
                self.store.clone().watch(|| self.staging.give_up()).map(|()| Phase::OutOfSpace)?
            }
            next => next?,
        };
        if self.is_done() {
            self.store.0.has_lacked_space.store(self.is_out_of_space(), Relaxed);
        }
        Ok(())
    }

    fn is_done(&self) -> bool {
        matches!(self.phase, Phase::Done | Phase::OutOfSpace)
    }

    fn is_out_of_space(&self) -> bool {
        matches!(self.phase, Phase::OutOfSpace)
    }

    fn progress(&self) -> Progress {
        let Range { start, end } = self.staging.stage().positions;
        let left = match &self.phase {
            Phase::Entries(round) => round.fetch.left().start..round.head.position + 1,
            Phase::Tail(tail) => tail.stretch.fetch.left(),
            Phase::Index(_) | Phase::Rows(_) | Phase::Done | Phase::OutOfSpace => end..end,
        };
        Progress {
            positions_done: left.start - start,
            positions_total: left.end - start,
            received_bytes: self.received_bytes,
        }
    }
}
