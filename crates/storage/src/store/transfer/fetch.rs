//! Fetching a range of positions through many requests at once, and giving the entries out in order.
//!
//! The receiver cannot know how many positions make a reply of the right size: entries differ in size,
//! and most old ones are superseded. So it sizes each request by the last reply, and asks again for
//! whatever a reply left uncovered.

use std::collections::BTreeMap;
use std::ops::Range;

use super::Request;
use super::peers::Peers;
use super::wire::{Ask, Entries, Reply};
use crate::store::Limits;
use crate::store::files::{Block, Bounds, Frame};

/// One reply's worth of entries.
pub(super) struct Piece {
    pub positions: Range<u64>,
    pub frames: Vec<Frame>,
    pub cost: u64,
    pub bounds: Bounds,
}

struct Wanted {
    end: u64,
    retry: bool,
}

/// `wanted`, `asked` and `received` never overlap, and together cover `left`.
pub(super) struct Fetch {
    left: Range<u64>,
    latest_at: Option<u64>,
    /// By first position.
    wanted: BTreeMap<u64, Wanted>,
    /// By request.
    asked: BTreeMap<u64, Range<u64>>,
    /// By first position.
    received: BTreeMap<u64, Piece>,
    /// How many positions the next request covers.
    stride: u64,
    reply_bytes: u64,
    requests_max: usize,
}

impl Fetch {
    pub fn new(positions: Range<u64>, latest_at: Option<u64>, limits: &Limits) -> Self {
        let all =
            (!positions.is_empty()).then_some((positions.start, Wanted { end: positions.end, retry: false }));
        Self {
            left: positions,
            latest_at,
            wanted: all.into_iter().collect(),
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

    pub fn poll_request(&mut self, peers: &mut Peers) -> Option<Request> {
        let first = self.wanted.first_entry()?;
        let start = *first.key();
        // Replies that wait for an earlier one take memory, but that one must always be asked for.
        let has_room =
            self.asked.len() + self.received.len() < 2 * self.requests_max || start == self.left.start;
        if self.asked.len() >= self.requests_max || !has_room {
            return None;
        }
        let wanted = first.remove();
        let (end, retry) = (wanted.end.min(start.saturating_add(self.stride)), wanted.retry);
        if end < wanted.end {
            self.wanted.insert(end, wanted);
        }
        let request = peers.ask(&Ask::Entries { positions: start..end, latest_at: self.latest_at }, retry);
        self.asked.insert(request.id, start..end);
        Some(request)
    }

    /// Says whether the reply was of any use.
    pub fn handle_reply(&mut self, id: u64, reply: Reply) -> bool {
        let asked = self.asked.remove(&id).expect("only awaited replies are passed on");
        let piece = match reply {
            Reply::Entries(entries) => self.check(entries, &asked),
            _ => None,
        };
        let Some(piece) = piece else {
            self.wanted.insert(asked.start, Wanted { end: asked.end, retry: true });
            return false;
        };
        if piece.positions.end < asked.end {
            self.wanted.insert(piece.positions.end, Wanted { end: asked.end, retry: false });
        }
        let covered = piece.positions.end - asked.start;
        let fitting = covered.saturating_mul(self.reply_bytes / 2) / piece.cost.max(1);
        self.stride = fitting.clamp(1, self.stride.max(covered.saturating_mul(8)));
        self.received.insert(asked.start, piece);
        true
    }

    pub fn poll_piece(&mut self) -> Option<Piece> {
        let piece = self.received.remove(&self.left.start)?;
        self.left.start = piece.positions.end;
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
            && (self.latest_at.is_some() || frames.len() as u64 == entries.end - asked.start);
        is_valid.then_some(Piece { positions, frames, cost: entries.cost, bounds: entries.bounds })
    }
}
