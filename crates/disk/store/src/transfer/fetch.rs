//! Fetching a range of positions through many requests at once, and giving the entries out in order.
//!
//! The receiver cannot know how many positions make a reply of the right size: entries differ in size,
//! and most old ones are superseded. So it sizes each request by the last reply, and asks again for
//! whatever a reply left uncovered.
//!
//! Entries are handed out in order, so one slow source would hold up all. A request that many later ones have
//! overtaken, or that remains when another source is idle, is therefore *hedged*: sent to that source too. A hedge
//! wastes bandwidth, so an idle source that has proved useful gets new work first.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use bytes::Bytes;
use quorumline_state::Histories;

use super::Request;
use super::peers::Peers;
use super::wire::{Ask, Entries, Reply};
use crate::blocks::{Block, Frame};
use crate::files::{Bounds, LogName};
use crate::retention::Floors;
use crate::{Keys, Limits};

/// What has yet to be asked for is split into at least so many requests, unless their replies would be smaller than this.
const LAST_REQUESTS: u64 = 8;
const SMALL_REPLY_BYTES: u64 = 64 << 10;

/// One reply's worth of entries.
pub(super) struct Piece {
    pub positions: Range<u64>,
    pub frames: Vec<Frame>,
    pub cost: u64,
    pub bounds: Bounds,
    pub floors: Floors,
    pub superseded: Vec<(u64, u64)>,
    pub log_bytes: u64,
    pub undelimited_to: u64,
    pub history: LogName,
    /// A catch-up's piece that has every entry, and does not say which were superseded.
    pub is_from_log: bool,
}

impl Piece {
    /// Keeps the positions before `position`, and gives the others.
    pub fn split_off(&mut self, position: u64) -> Self {
        let frames = self.frames.split_off(self.frames.partition_point(|frame| frame.position() < position));
        let end = std::mem::replace(&mut self.positions.end, position);
        let (floors, superseded) = (self.floors.clone(), self.superseded.clone());
        Self { positions: position..end, frames, cost: 0, floors, superseded, ..*self }
    }
}

struct Wanted {
    end: u64,
    retry: bool,
}

struct Asked {
    end: u64,
    /// The request, and its hedge if there is one.
    ids: Vec<u64>,
    /// How many later requests have been answered.
    overtaken: usize,
    /// A hedge has failed, so the next should not be sent at once.
    retry: bool,
}

/// `wanted`, `asked` and `received` go by first position, never overlap, and together cover `left`.
pub(super) struct Fetch {
    left: Range<u64>,
    latest_at: Option<u64>,
    /// Whether every entry is asked for, though there is a `latest_at`.
    is_from_log: bool,
    /// A reply is of no use if it lacks history from after this position.
    pub floor_max: u64,
    /// The floor of the latest reply that was refused for that.
    pub refused_floor: Option<u64>,
    /// A reply from the log must have an entry for every position that these did not skip.
    pub histories: Histories,
    /// A reply is of no use if a purge beyond this position has erased a value in it. The slots between may read that value.
    pub purges_to: u64,
    /// The key and position of each purge beyond `noted_purges_after` that has erased a value which was given out.
    pub later_purges: BTreeSet<(Bytes, u64)>,
    pub noted_purges_after: u64,
    wanted: BTreeMap<u64, Wanted>,
    asked: BTreeMap<u64, Asked>,
    received: BTreeMap<u64, Piece>,
    /// How many positions the next request covers.
    stride: u64,
    reply_bytes: u64,
    requests_max: usize,
}

fn all_of(positions: &Range<u64>) -> BTreeMap<u64, Wanted> {
    let all = (positions.start, Wanted { end: positions.end, retry: false });
    BTreeMap::from_iter((!positions.is_empty()).then_some(all))
}

impl Fetch {
    pub fn new(positions: Range<u64>, latest_at: Option<u64>, limits: &Limits) -> Self {
        Self {
            wanted: all_of(&positions),
            left: positions,
            latest_at,
            is_from_log: false,
            floor_max: u64::MAX,
            refused_floor: None,
            histories: Histories::default(),
            purges_to: u64::MAX,
            later_purges: BTreeSet::new(),
            noted_purges_after: u64::MAX,
            asked: BTreeMap::new(),
            received: BTreeMap::new(),
            stride: (limits.reply_bytes / 2048).max(2),
            reply_bytes: limits.reply_bytes,
            requests_max: limits.requests_max,
        }
    }

    /// The positions that have not been given out yet.
    pub fn left(&self) -> Range<u64> {
        self.left.clone()
    }

    /// Goes on with other positions, in the same way.
    pub fn then(&self, next: Self) -> Self {
        Self {
            is_from_log: self.is_from_log,
            floor_max: self.floor_max,
            histories: self.histories.clone(),
            ..next
        }
    }

    pub fn is_from_log(&self) -> bool {
        self.is_from_log
    }

    pub fn turn_to_log(&mut self) {
        self.ask_again(true);
    }

    /// Does without the history before this position. If that leaves none, any floor will do, since a low disk's keeps rising.
    pub fn do_without_history_before(&mut self, floor: u64) {
        self.floor_max = if Some(floor) < self.latest_at { self.floor_max.max(floor) } else { u64::MAX };
    }

    /// Asks anew for all that has not been given out.
    pub fn ask_again(&mut self, is_from_log: bool) {
        (self.is_from_log, self.wanted) = (is_from_log, all_of(&self.left));
        (self.asked, self.received) = Default::default();
    }

    /// What the requests name as [`Ask::Entries::latest_at`].
    fn asked_at(&self) -> Option<u64> {
        self.latest_at.filter(|_| !self.is_from_log)
    }

    pub fn poll_request(&mut self, peers: &mut Peers) -> Option<Request> {
        let window = peers.window(self.requests_max);
        (self.hedge(peers, |asked, _| asked.overtaken >= window))
            .or_else(|| self.ask_next(peers))
            .or_else(|| self.hedge(peers, |_, stand_in_is_idle| stand_in_is_idle))
    }

    fn ask_next(&mut self, peers: &mut Peers) -> Option<Request> {
        let (stride, latest_at) = (self.next_stride(), self.asked_at());
        let (first, helper) = (self.wanted.first_entry()?, peers.idle_helper());
        let peer = helper.or(peers.least_busy())?;
        let (start, window) = (*first.key(), peers.window(self.requests_max));
        // Replies that wait for an earlier one take memory, but that one must always be asked for.
        let has_room = self.asked.len() + self.received.len() < window + 2 * self.requests_max
            || start == self.left.start;
        if (self.asked.len() >= window && helper.is_none()) || !has_room {
            return None;
        }
        let wanted = first.remove();
        let (end, retry) = (wanted.end.min(start.saturating_add(stride)), wanted.retry);
        if end < wanted.end {
            self.wanted.insert(end, wanted);
        }
        let request = peers.ask(peer, &Ask::Entries { positions: start..end, latest_at }, retry);
        self.asked.insert(start, Asked { end, ids: vec![request.id], overtaken: 0, retry: false });
        Some(request)
    }

    /// Requests get smaller towards the end, so that the sources finish together and the last hedges repeat little.
    fn next_stride(&self) -> u64 {
        let unasked: u64 = self.wanted.iter().map(|(start, wanted)| wanted.end - start).sum();
        let least = self.stride.saturating_mul(SMALL_REPLY_BYTES).div_ceil(self.reply_bytes.div_ceil(2));
        self.stride.min(least.max(unasked / LAST_REQUESTS))
    }

    fn hedge(&mut self, peers: &mut Peers, is_due: impl Fn(&Asked, bool) -> bool) -> Option<Request> {
        let latest_at = self.asked_at();
        let (start, asked, peer) = self.asked.iter_mut().find_map(|(&start, asked)| {
            let peer = peers.stand_in(asked.ids[0]).filter(|_| asked.ids.len() == 1)?;
            is_due(asked, peers.is_idle(peer)).then_some((start, asked, peer))
        })?;
        // A hedge at a peer that has refused says nothing against the first one.
        if !peers.has_refused(peer) {
            peers.handle_late(asked.ids[0]);
        }
        let ask = Ask::Entries { positions: start..asked.end, latest_at };
        let request = peers.ask(peer, &ask, asked.retry);
        asked.ids.push(request.id);
        Some(request)
    }

    /// Whether the reply to this request is still needed.
    pub fn awaits(&self, id: u64) -> bool {
        self.asked.values().any(|asked| asked.ids.contains(&id))
    }

    /// Takes an awaited reply, and says whether it was of any use.
    pub fn handle_reply(&mut self, id: u64, reply: Reply) -> bool {
        let (start, mut asked) = self
            .asked
            .extract_if(.., |_, asked| asked.ids.contains(&id))
            .next()
            .expect("the reply is awaited");
        let piece = match reply {
            Reply::Entries(entries) => self.check(entries, &(start..asked.end)),
            _ => None,
        };
        let is_erased =
            piece.iter().flat_map(|it| &it.frames).any(|frame| frame.purged_by() > self.purges_to);
        let floor = piece.as_ref().map(|piece| piece.floors.highest(Keys::default()));
        self.refused_floor = floor.filter(|floor| *floor > self.floor_max);
        let Some(piece) = piece.filter(|_| !is_erased && self.refused_floor.is_none()) else {
            asked.ids.retain(|&other| other != id);
            if asked.ids.is_empty() {
                self.wanted.insert(start, Wanted { end: asked.end, retry: true });
            } else {
                self.asked.insert(start, Asked { retry: true, ..asked });
            }
            return false;
        };
        self.asked.values_mut().filter(|other| other.ids[0] < id).for_each(|other| other.overtaken += 1);
        if piece.positions.end < asked.end {
            self.wanted.insert(piece.positions.end, Wanted { end: asked.end, retry: false });
        }
        let covered = piece.positions.end - start;
        let fitting = covered.saturating_mul(self.reply_bytes / 2) / piece.cost.max(1);
        self.stride = fitting.clamp(1, self.stride.max(covered.saturating_mul(8)));
        self.received.insert(start, piece);
        true
    }

    pub fn poll_piece(&mut self) -> Option<Piece> {
        let piece = self.received.remove(&self.left.start)?;
        self.left.start = piece.positions.end;
        for frame in piece.frames.iter().filter(|frame| frame.purged_by() > self.noted_purges_after) {
            self.later_purges
                .insert((Bytes::copy_from_slice(frame.key().unwrap_or_default()), frame.purged_by()));
        }
        Some(piece)
    }

    fn check(&self, mut entries: Entries, asked: &Range<u64>) -> Option<Piece> {
        let positions = asked.start..entries.end;
        let (mut frames, mut next) = (Vec::new(), asked.start);
        while !entries.frames.is_empty() {
            let frame = Frame::parse(Block::split_from(&mut entries.frames)?)?;
            next = (next..entries.end).contains(&frame.position()).then(|| frame.position() + 1)?;
            frames.push(frame);
        }
        let is_valid = !positions.is_empty()
            && entries.end <= asked.end
            && (self.asked_at().is_some() || frames.len() as u64 == self.histories.entries_in(&positions));
        let Entries { cost, mut bounds, floors, superseded, log_bytes, undelimited_to, history, .. } =
            entries;
        // What the source has dropped of earlier positions is no reason for us to.
        let floors = floors.as_felt_from(positions.start);
        if floors == Floors::flat(0) {
            bounds.deletes_from = Bounds::NONE.deletes_from;
        }
        // Only a purge keeps the log from giving the state at any of its positions.
        if self.is_from_log {
            bounds.compaction_point = frames.iter().map(Frame::purged_by).max().unwrap_or(0);
        }
        is_valid.then_some(Piece {
            positions,
            frames,
            cost,
            bounds,
            floors,
            superseded,
            log_bytes,
            undelimited_to,
            history,
            is_from_log: self.is_from_log,
        })
    }
}
