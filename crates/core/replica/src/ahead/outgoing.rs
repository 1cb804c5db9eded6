//! The large commands that wait for their pieces to be sent, and the pieces that each peer has been sent.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use quorumline_state::ClientId;

use super::Half;
use crate::consensus::MemberId;
use crate::consensus::limits::BATCH_BYTES_MAX;
use crate::envelope::{PIECE, STUB};
use crate::limits::{AHEAD_BYTES_MAX, AHEAD_WAIT_MAX};
use crate::screen::Append;

#[derive(Default)]
pub struct Outgoing {
    next_id: u64,
    /// The peers that we hear, and how many of them make a majority with us.
    peers: Vec<MemberId>,
    needed: usize,
    /// In the order in which they will enter the lane.
    waiting: VecDeque<Waiting>,
    waiting_bytes: usize,
    /// For each peer, the pieces that it was sent of commands that are now in the lane, in the lane's order.
    prepaid: BTreeMap<MemberId, VecDeque<Prepaid>>,
}

struct Waiting {
    ticket: u64,
    client: ClientId,
    command: Bytes,
    since: Duration,
    /// The ID of its first piece. The others follow.
    first_id: u64,
    /// How many of its pieces each peer has been sent, and when a majority had been sent them all.
    sent: BTreeMap<MemberId, usize>,
    majority_at: Option<Duration>,
}

struct Prepaid {
    id: u64,
    piece: Bytes,
    /// When to forget the piece. Its batch may be relayed by another peer and never use it.
    until: Duration,
}

impl Waiting {
    /// The number of full batches that the command fills. The remainder shares a batch with the next commands, and is
    /// not sent ahead.
    fn pieces(&self) -> usize {
        self.command.len().saturating_sub(1).min(AHEAD_BYTES_MAX) / BATCH_BYTES_MAX
    }

    fn piece(&self, index: usize) -> (u64, Bytes) {
        let start = index * BATCH_BYTES_MAX;
        (self.first_id.wrapping_add(index as u64), self.command.slice(start..start + BATCH_BYTES_MAX))
    }

    fn lacks(&self, peer: MemberId) -> bool {
        self.sent.get(&peer).copied().unwrap_or(0) < self.pieces()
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

    /// Whether this append must wait here: it is large, or it is in an ordered stream behind one that waits.
    pub fn must_wait(&self, append: &Append) -> bool {
        (append.command.len() > BATCH_BYTES_MAX && !self.peers.is_empty())
            || (append.has_predecessor && self.waiting.iter().any(|it| it.client == append.key.id.client))
    }

    /// How much more may wait here, or `None` if there is nobody to send it to.
    pub fn room_bytes(&self) -> Option<usize> {
        (!self.peers.is_empty()).then(|| AHEAD_BYTES_MAX.saturating_sub(self.waiting_bytes))
    }

    pub fn is_empty(&self) -> bool {
        self.waiting.is_empty()
    }

    pub fn push(&mut self, now: Duration, ticket: u64, client: ClientId, command: Bytes) {
        self.waiting_bytes += command.len();
        let (first_id, sent) = (self.next_id, BTreeMap::new());
        let waiting = Waiting { ticket, client, command, since: now, first_id, sent, majority_at: None };
        self.next_id = first_id.wrapping_add(waiting.pieces() as u64);
        self.waiting.push_back(waiting);
    }

    /// The next piece for this peer.
    pub fn poll_piece(&mut self, to: MemberId) -> Option<Bytes> {
        let waiting = self.waiting.iter_mut().find(|it| it.lacks(to)).filter(|_| self.peers.contains(&to))?;
        let sent = waiting.sent.entry(to).or_default();
        let index = std::mem::replace(sent, *sent + 1);
        let (id, bytes) = waiting.piece(index);
        Some(Half { tag: PIECE, id, bytes }.encode())
    }

    /// The next command for the lane, with its ticket.
    ///
    /// A command is due once every peer has been sent its pieces. A minority of slow links can delay that by at most
    /// half of the time that the majority took. If the lane leaves too little bandwidth, the command enters it after
    /// [`AHEAD_WAIT_MAX`] anyway, since the lane can route around a full link or uplink.
    pub fn poll_due(&mut self, now: Duration, lane_has_room: bool) -> Option<(u64, Bytes)> {
        for prepaid in self.prepaid.values_mut() {
            prepaid.drain(..prepaid.partition_point(|piece| piece.until <= now));
        }
        self.prepaid.retain(|_, prepaid| !prepaid.is_empty());

        // Commands behind the first are timed too. Otherwise its wait for the minority would count as their majority's time.
        let served = |it: &Waiting| self.peers.iter().filter(|peer| !it.lacks(**peer)).count();
        let timed = self.waiting.partition_point(|it| it.majority_at.is_some());
        let untimed = self.waiting.range_mut(timed..);
        untimed.take_while(|it| served(it) >= self.needed).for_each(|it| it.majority_at = Some(now));

        let next = self.waiting.front()?;
        let served = served(next);
        let is_late = now >= next.since + AHEAD_WAIT_MAX
            || next.majority_at.is_some_and(|at| now >= at + (at - next.since) / 2);
        let next = self.waiting.pop_front_if(|_| served == self.peers.len() || (is_late && lane_has_room))?;
        self.waiting_bytes -= next.command.len();
        for (&peer, &sent) in &next.sent {
            let pieces = (0..sent).map(|index| next.piece(index));
            let pieces = pieces.map(|(id, piece)| Prepaid { id, piece, until: now + AHEAD_WAIT_MAX });
            self.prepaid.entry(peer).or_default().extend(pieces);
        }
        Some((next.ticket, next.command))
    }

    /// How much of our lane's unsent batches this peer has been sent already.
    pub fn prepaid_bytes(&self, to: MemberId) -> usize {
        self.prepaid.get(&to).map_or(0, VecDeque::len) * BATCH_BYTES_MAX
    }

    /// Turns a batch's message into a stub if this peer has been sent the piece that it ends with. Each piece is used once.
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
