//! Chooses the peer for each request. A peer that fails a request goes to the back of the line. Of those at the front,
//! the one with the fewest open requests gets the next, so each is asked as fast as it answers.
//!
//! A refusal is the quickest answer of all, so it is remembered. While any other peer is left, one that has refused gets only
//! hedges, one at a time. Nothing waits for those, and the first that it answers makes it a source again.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;

use super::Request;
use super::history::{Held, Shown};
use super::wire::{self, Ask, Compacted, Reply};
use crate::files::LogName;
use crate::limits::WINDOW_GROWTH_MAX;

/// Entries are fetched from at most this many peers at once, to spread the load on them and their links.
const SOURCES_MAX: usize = 3;

struct Owed {
    peer: u32,
    /// Another peer has had to be asked the same.
    is_late: bool,
    /// The history that it was asked for, unless we have given that up.
    named: Option<LogName>,
}

pub(super) struct Response {
    pub peer: u32,
    pub reply: Reply,
    /// What the peer made of our history, if it answered.
    pub shown: Option<Shown>,
    /// It sent entries, but another reply has lengthened the history that they were asked for.
    pub is_outrun: bool,
    /// Its log is shorter than that history, and has grown since it last said so.
    pub is_gaining: bool,
}

pub(super) struct Peers {
    line: Vec<u32>,
    next_id: u64,
    /// Every unanswered request, whether or not its reply is still of use.
    owed: BTreeMap<u64, Owed>,
    pub held: Held,
    /// The peers whose latest reply had entries.
    helpful: BTreeSet<u32>,
    /// The peers that have gone to the back of the line, and have sent nothing of use since.
    refusers: BTreeSet<u32>,
    /// How far each peer's log has reached while it was shorter than our history.
    reached: BTreeMap<u32, u64>,
    /// The peers that are asked for no entries at present. It never has them all.
    pub shunned: BTreeSet<u32>,
    /// What the latest reply with entries said: enough stores hold the log up to this position.
    pub replicated_to: u64,
    /// See [`Transfer::set_window`](super::Transfer::set_window).
    pub wanted_window: usize,
    /// It also said that the cluster keeps no history from before this position.
    pub compacted_to: u64,
}

impl Peers {
    pub fn new(nearest_first: Vec<u32>) -> Self {
        Self {
            line: nearest_first,
            next_id: 0,
            owed: BTreeMap::new(),
            held: Held::default(),
            helpful: BTreeSet::new(),
            refusers: BTreeSet::new(),
            reached: BTreeMap::new(),
            shunned: BTreeSet::new(),
            replicated_to: 0,
            wanted_window: 0,
            compacted_to: 0,
        }
    }

    /// How many requests to have under way, given how many that is on a thin link.
    pub fn window(&self, least: usize) -> usize {
        self.wanted_window.clamp(least, WINDOW_GROWTH_MAX * least)
    }

    pub fn first(&self) -> Option<u32> {
        self.line.first().copied()
    }

    pub fn line(&self) -> impl Iterator<Item = u32> {
        self.line.iter().copied()
    }

    fn sources(&self) -> impl Iterator<Item = u32> {
        self.line().filter(|peer| !self.shunned.contains(peer)).take(SOURCES_MAX)
    }

    pub fn least_busy(&self) -> Option<u32> {
        // While a majority is up, at least half of the peers are, so the sources settle on live ones.
        let front = self.sources().take(self.line.len().div_ceil(2));
        front.min_by_key(|&peer| (self.has_refused(peer), self.debt(peer)))
    }

    pub fn has_refused(&self, peer: u32) -> bool {
        self.refusers.contains(&peer)
    }

    /// Whether a peer that has not refused still owes a reply.
    pub fn awaits_a_source(&self) -> bool {
        self.owed.values().any(|owed| !self.has_refused(owed.peer))
    }

    /// An idle peer that has sent useful replies, even if it is not among the usual sources.
    pub fn idle_helper(&self) -> Option<u32> {
        self.sources().find(|peer| self.helpful.contains(peer) && self.is_idle(*peer))
    }

    /// The peer to send a hedge of this request to.
    pub fn stand_in(&self, id: u64) -> Option<u32> {
        let asked = self.owed[&id].peer;
        let may_stand_in =
            |&peer: &u32| !self.has_refused(peer) || self.has_refused(asked) || self.is_idle(peer);
        self.sources().filter(|&peer| peer != asked).filter(may_stand_in).min_by_key(|&peer| self.debt(peer))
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
        self.owed.insert(id, Owed { peer, is_late: false, named: Some(self.held.history) });
        Request { id, peer, bytes: wire::encode(&(ask, self.held)), retry }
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

    /// Decodes the reply to an open request. A missing reply counts as a refusal, and so does one that may be from
    /// another history. `is_ours` judges the history of a source whose log is shorter than ours.
    pub fn handle_response(
        &mut self,
        id: u64,
        response: Option<Bytes>,
        is_ours: impl FnOnce(LogName) -> bool,
    ) -> Option<Response> {
        let Owed { peer, named, .. } = self.owed.remove(&id)?;
        let Compacted(compacted_to) = response.as_ref().and_then(Compacted::of).unwrap_or_default();
        let answer = response.and_then(wire::decode_reply::<Shown>).zip(named);
        let shown = answer.as_ref().map(|((_, shown), _)| *shown);
        let has_entries =
            matches!(&answer, Some(((reply @ Reply::Entries(_), Shown::Same), _)) if reply.is_in_range());
        let is_gaining =
            matches!(shown, Some(Shown::Shorter(theirs)) if self.note_reached(peer, theirs.position));
        let reply = answer.and_then(|((reply, shown), named)| {
            (reply.is_in_range() && self.held.admit(named, shown, &reply, is_ours)).then_some(reply)
        });
        if let Some(Reply::Entries(entries)) = &reply {
            self.helpful.insert(peer);
            if self.refusers.remove(&peer) {
                self.line.sort_by_key(|peer| self.refusers.contains(peer));
            }
            (self.replicated_to, self.compacted_to) = (entries.replicated_to, compacted_to);
        } else {
            self.helpful.remove(&peer);
            // Even if the reply is no longer awaited, it is another's turn.
            if self.has_refused(peer)
                && !matches!(reply, Some(Reply::Rows(_) | Reply::Index(_) | Reply::File(_)))
            {
                self.demote(peer);
            }
        }
        let is_outrun = has_entries && reply.is_none();
        Some(Response { peer, reply: reply.unwrap_or(Reply::Unavailable), shown, is_outrun, is_gaining })
    }

    /// Says whether that is further than before.
    fn note_reached(&mut self, peer: u32, position: u64) -> bool {
        let reached = self.reached.entry(peer).or_insert(position);
        position > std::mem::replace(reached, position.max(*reached))
    }

    /// Nothing that was received is kept, so any history will do.
    pub fn forget_history(&mut self) {
        (self.held.history, self.replicated_to) = Default::default();
        self.owed.values_mut().for_each(|owed| owed.named = None);
    }

    pub fn promote(&mut self, peer: u32) {
        self.line.retain(|&other| other != peer);
        self.line.insert(0, peer);
        self.refusers.remove(&peer);
    }

    pub fn demote(&mut self, peer: u32) {
        self.line.retain(|&other| other != peer);
        self.line.push(peer);
        self.refusers.insert(peer);
        self.helpful.remove(&peer);
    }

    /// Moves the first peer to the back of the line, so that another names the next head.
    pub fn demote_first(&mut self) {
        self.demote(self.line[0]);
    }
}
