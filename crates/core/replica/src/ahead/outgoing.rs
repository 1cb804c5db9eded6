//! The large commands that wait until the peers have their pieces, and the pieces that each peer has.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use quorumline_state::ClientId;
use quorumline_version::ClusterVersion;

use super::message::{Half, Scattered};
use crate::consensus::MemberId;
use crate::consensus::limits::BATCH_BYTES_MAX;
use crate::envelope::{PIECE, STUB};
use crate::limits::{AHEAD_BYTES_MAX, AHEAD_PATIENCE, AHEAD_QUEUE_TIME};
use crate::screen::Append;

#[derive(Default)]
pub struct Outgoing {
    next_id: u64,
    /// The peers that we hear, and how many of them make a majority with us.
    peers: Vec<MemberId>,
    needed: usize,
    /// Every append waits for the lane to reach the first proposer.
    pub first_proposer: Option<MemberId>,
    /// The rate of one link to a majority, while all links are busy.
    bytes_per_s: f64,
    /// For a simulator: scatter even where that is slower.
    pub scatters_always: bool,
    /// In the order of their `turn`.
    waiting: Vec<Waiting>,
    waiting_bytes: usize,
    has_sent_last_piece: bool,
    /// The latest `turn` of a command that has entered the lane.
    served_turn: u64,
    /// For each peer, the pieces that it has of commands that are now in the lane, in the lane's order.
    prepaid: BTreeMap<MemberId, VecDeque<Prepaid>>,
}

struct Waiting {
    ticket: u64,
    client: ClientId,
    command: Bytes,
    since: Duration,
    /// Its finishing time under fair queueing, in bytes. So one client's flood does not hold up another's value.
    turn: u64,
    /// The ID of its first piece. The others follow.
    first_id: u64,
    /// The number of full batches that the command fills. The remainder shares a batch with the next commands, and is
    /// not sent ahead.
    pieces: usize,
    progress: BTreeMap<MemberId, Progress>,
    /// When the first peer had all its pieces, and when a majority had.
    first_at: Option<Duration>,
    majority_at: Option<Duration>,
}

/// Where one command's pieces are on their way to one peer.
struct Progress {
    pieces: Vec<Piece>,
    unsent: usize,
    held: usize,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Piece {
    Unsent,
    /// Another peer passes it on. Without a receipt by this time, we send it ourselves.
    Scattered(Duration),
    /// The peer has sent a receipt, or our own link to it has taken the piece. That link will carry the stub too.
    Held,
}

struct Prepaid {
    id: u64,
    piece: Bytes,
    /// When to forget the piece. Its batch may be relayed by another peer and never use it.
    until: Duration,
}

impl Progress {
    fn set(&mut self, index: usize, piece: Piece) {
        let before = std::mem::replace(&mut self.pieces[index], piece);
        self.unsent -= usize::from(before == Piece::Unsent);
        self.held += usize::from(before != Piece::Held && piece == Piece::Held);
    }
}

impl Waiting {
    fn piece(&self, index: usize) -> (u64, Bytes) {
        let start = index * BATCH_BYTES_MAX;
        (self.first_id.wrapping_add(index as u64), self.command.slice(start..start + BATCH_BYTES_MAX))
    }

    fn progress(&mut self, peer: MemberId) -> &mut Progress {
        let unsent = self.pieces;
        self.progress.entry(peer).or_insert_with(|| Progress {
            pieces: vec![Piece::Unsent; unsent],
            unsent,
            held: 0,
        })
    }

    fn is_held_by(&self, peer: MemberId) -> bool {
        self.progress.get(&peer).map_or(0, |progress| progress.held) == self.pieces
    }

    /// The first piece that we should send this peer now.
    fn next_for(&mut self, now: Duration, to: MemberId) -> Option<usize> {
        let progress = self.progress(to);
        let is_due = |piece: &Piece| match *piece {
            Piece::Unsent => true,
            Piece::Scattered(until) => now >= until,
            Piece::Held => false,
        };
        (progress.held < progress.pieces.len()).then(|| progress.pieces.iter().position(is_due))?
    }
}

impl Outgoing {
    /// `random` must be fresh at each start.
    pub fn new(random: u64) -> Self {
        Self { next_id: random, ..Self::default() }
    }

    /// Says which peers we hear, and how many replicas make a majority.
    pub fn set_peers(&mut self, peers: Vec<MemberId>, quorum: usize) {
        (self.peers, self.needed) = (peers, quorum.saturating_sub(1));
    }

    /// Says how fast the links carry our lane.
    pub fn set_rate(&mut self, bytes_per_s: f64) {
        self.bytes_per_s = bytes_per_s;
    }

    /// Whether this append must wait here: it is large, or it is in an ordered stream behind one that waits.
    pub fn must_wait(&self, append: &Append) -> bool {
        (append.command.len() > BATCH_BYTES_MAX && !self.peers.is_empty())
            || (append.has_predecessor && self.waiting.iter().any(|it| it.client == append.key.id.client))
    }

    /// How much more may wait here, or `None` if there is nobody to send it to.
    pub fn room_bytes(&self) -> Option<usize> {
        let carried = self.bytes_per_s * self.peers.len() as f64 * AHEAD_QUEUE_TIME.as_secs_f64();
        let most = (carried as usize).clamp(1, AHEAD_BYTES_MAX);
        (!self.peers.is_empty()).then(|| most.saturating_sub(self.waiting_bytes))
    }

    pub fn is_empty(&self) -> bool {
        self.waiting.is_empty()
    }

    pub fn push(&mut self, now: Duration, ticket: u64, client: ClientId, command: Bytes) {
        self.waiting_bytes += command.len();
        let earlier = self.waiting.iter().rfind(|it| it.client == client);
        let turn = earlier.map_or(0, |it| it.turn).max(self.served_turn) + command.len() as u64;
        let pieces = command.len().saturating_sub(1).min(AHEAD_BYTES_MAX) / BATCH_BYTES_MAX;
        let (first_id, progress, first_at, majority_at) = (self.next_id, BTreeMap::new(), None, None);
        self.next_id = first_id.wrapping_add(pieces as u64);
        self.waiting.insert(
            self.waiting.partition_point(|it| it.turn <= turn),
            Waiting {
                ticket,
                client,
                command,
                since: now,
                turn,
                first_id,
                pieces,
                progress,
                first_at,
                majority_at,
            },
        );
    }

    /// The next piece for this peer, which `me` sends.
    ///
    /// `receipt_time` says how long a piece would take through this peer to another, and its receipt back to us, if that way
    /// is sound. A piece goes that way while our own link would take longer for all that it has yet to send. So on fast links
    /// nothing is scattered, and on slow ones the last pieces go directly while the receipts for the others return.
    pub fn poll_piece(
        &mut self,
        now: Duration,
        (me, version): (MemberId, ClusterVersion),
        to: MemberId,
        receipt_time: impl Fn(MemberId) -> Option<Duration>,
    ) -> Option<Bytes> {
        if self.waiting.is_empty() || !self.peers.contains(&to) {
            return None;
        }
        let (place, index) = self
            .waiting
            .iter_mut()
            .enumerate()
            .find_map(|(place, it)| Some((place, it.next_for(now, to)?)))?;
        let mut onward = Vec::new();
        for &other in self.peers.iter().filter(|other| **other != to) {
            let unsent: usize = self.waiting.iter_mut().map(|it| it.progress(other).unsent).sum();
            let direct_s = (unsent * BATCH_BYTES_MAX) as f64 / self.bytes_per_s;
            let progress = self.waiting[place].progress(other);
            if progress.pieces[index] == Piece::Unsent
                && let Some(time) =
                    receipt_time(other).filter(|time| time.as_secs_f64() < direct_s || self.scatters_always)
            {
                progress.set(index, Piece::Scattered(now + time + AHEAD_PATIENCE));
                onward.push(other);
            }
        }
        self.waiting[place].progress(to).set(index, Piece::Held);
        self.has_sent_last_piece |= self.peers.iter().all(|peer| self.waiting[place].is_held_by(*peer));
        let (id, bytes) = self.waiting[place].piece(index);
        Some(match onward.is_empty() {
            true => Half { tag: PIECE, id, bytes }.encode(),
            false => Scattered { origin: me, id, onward, piece: &bytes }.encode(version),
        })
    }

    /// Whether the links have taken the last piece of a command since the previous call. No message will say that it is due.
    pub fn take_has_sent_last_piece(&mut self) -> bool {
        std::mem::take(&mut self.has_sent_last_piece)
    }

    pub(super) fn handle_receipt(&mut self, from: MemberId, ids: &[u64]) {
        for waiting in &mut self.waiting {
            let Some(progress) = waiting.progress.get_mut(&from) else { continue };
            let indexes = ids.iter().map(|id| id.wrapping_sub(waiting.first_id));
            indexes
                .filter(|index| *index < waiting.pieces as u64)
                .for_each(|index| progress.set(index as usize, Piece::Held));
        }
    }

    /// The next command for the lane, with its ticket. One client's commands stay in order.
    ///
    /// A command is due once every peer has its pieces. A minority of slow links can delay that by at most half of the time
    /// that a majority with the first proposer took. The majority may also be behind a single neighbour, so one peer's copy is enough after
    /// [`AHEAD_PATIENCE`].
    pub fn poll_due(&mut self, now: Duration, lane_has_room: bool) -> Option<(u64, Bytes)> {
        for prepaid in self.prepaid.values_mut() {
            prepaid.drain(..prepaid.partition_point(|piece| piece.until <= now));
        }
        self.prepaid.retain(|_, prepaid| !prepaid.is_empty());

        let (mut due, mut held_up) = (None, Vec::new());
        // Every command is timed. Otherwise one's wait for the minority would count as the next one's majority's time.
        for (place, it) in self.waiting.iter_mut().enumerate() {
            let holders = self.peers.iter().filter(|peer| it.is_held_by(**peer)).count();
            it.first_at = it.first_at.or((holders > 0).then_some(now));
            let lacks = |first| self.peers.contains(&first) && !it.is_held_by(first);
            let has_majority = holders >= self.needed && !self.first_proposer.is_some_and(lacks);
            it.majority_at = it.majority_at.or(has_majority.then_some(now));
            let is_late = it.first_at.is_some_and(|at| now >= at + AHEAD_PATIENCE)
                || it.majority_at.is_some_and(|at| now >= at + (at - it.since) / 2);
            if held_up.contains(&it.client) {
                continue;
            } else if holders == self.peers.len() || (is_late && lane_has_room) {
                due = due.or(Some(place));
            } else {
                held_up.push(it.client);
            }
        }
        let next = self.waiting.remove(due?);
        self.waiting_bytes -= next.command.len();
        self.served_turn = self.served_turn.max(next.turn);
        for (&peer, progress) in &next.progress {
            let held = (0..next.pieces).filter(|index| progress.pieces[*index] == Piece::Held);
            let pieces = held.map(|index| next.piece(index));
            let pieces = pieces.map(|(id, piece)| Prepaid { id, piece, until: now + AHEAD_PATIENCE });
            self.prepaid.entry(peer).or_default().extend(pieces);
        }
        Some((next.ticket, next.command))
    }

    /// How much of our lane's unsent batches this peer has already.
    pub fn prepaid_bytes(&self, to: MemberId) -> usize {
        self.prepaid.get(&to).map_or(0, VecDeque::len) * BATCH_BYTES_MAX
    }

    /// Turns a batch's message into a stub if this peer has the piece that it ends with. Each piece is used once.
    pub fn shorten(&mut self, to: MemberId, message: Bytes) -> Bytes {
        let stub = self.prepaid.get_mut(&to).and_then(|prepaid| {
            let rest = message.len().checked_sub(BATCH_BYTES_MAX).filter(|rest| *rest <= BATCH_BYTES_MAX)?;
            let index = prepaid.iter().position(|it| it.piece == message[rest..])?;
            // Drop the earlier pieces too: their batches have gone by another route.
            let id = prepaid.drain(..=index).next_back()?.id;
            Some(Half { tag: STUB, id, bytes: message.slice(..rest) }.encode())
        });
        stub.unwrap_or(message)
    }
}
