//! Peers' requests, and our responses until they have arrived.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use quorumline_agreement::MemberId;
use quorumline_flow::Capacity;
use quorumline_version::ClusterVersion;

use super::message::{Message, Piece, Want, Wants};
use crate::limits::{
    BULK_ASKER_SILENCE_MAX, BULK_KEPT_BYTES_MAX, BULK_PIECE_BYTES, BULK_PIECE_TIME, BULK_RESPONSE_BYTES_MAX,
    BULK_SERVED_MAX, BULK_UNSENT_BYTES_MAX,
};

/// A peer's request, for [`Store::serve`](quorumline_store::Store::serve).
#[derive(Debug)]
pub struct Question {
    /// Names it when it is answered.
    pub ticket: u64,
    pub body: Bytes,
}

enum Request {
    Queued(Bytes),
    /// The store is serving the request, under this ticket.
    Served(u64),
    Answered(Answer),
    Refused,
}

struct Answer {
    ticket: u64,
    bytes: Bytes,
    /// The link has taken every byte before this once. `None` before the first piece, which may be empty.
    sent_to: Option<u32>,
    /// The pieces that may still be on their way, each with the time at which the link took it.
    in_flight: Vec<(Range<u32>, Duration)>,
    lost: VecDeque<Range<u32>>,
}

impl Answer {
    fn unsent_bytes(&self) -> usize {
        self.bytes.len() - self.sent_to.unwrap_or(0) as usize
    }

    /// Marks as lost the pieces that the asker lacks although the link took them before `arrived_until`.
    fn handle_want(&mut self, want: &Want, arrived_until: Duration) {
        let gaps = want.lacks.as_ref().filter(|(response, _)| *response == self.ticket).map(|(_, gaps)| gaps);
        let is_lacked =
            |piece: &Range<u32>| gaps.is_none_or(|gaps| gaps.iter().any(|gap| gap.contains(&piece.start)));
        self.lost.retain(is_lacked);
        let lost = self.in_flight.extract_if(.., |(piece, at)| *at < arrived_until && is_lacked(piece));
        self.lost.extend(lost.map(|(piece, _)| piece));
    }

    fn next_piece(&mut self, now: Duration, bytes_max: usize) -> Option<Range<u32>> {
        let piece = self.lost.pop_front().or_else(|| {
            let (start, bytes) = (self.sent_to.unwrap_or(0), self.unsent_bytes().min(bytes_max) as u32);
            (bytes > 0 || self.sent_to.is_none()).then(|| start..*self.sent_to.insert(start + bytes))
        })?;
        self.in_flight.push((piece.clone(), now));
        Some(piece)
    }
}

#[derive(Default)]
struct Asker {
    /// The random name of the asker's process. The next fields are the number and time of its latest message.
    name: u32,
    number: u64,
    heard_at: Duration,
    requests: BTreeMap<u32, Request>,
    capacity: Capacity,
    /// When the store last began a request of this peer's.
    served_at: Duration,
}

impl Asker {
    fn answers(&self) -> impl Iterator<Item = &Answer> {
        self.requests
            .values()
            .filter_map(|it| if let Request::Answered(answer) = it { Some(answer) } else { None })
    }
}

#[derive(Default)]
pub struct Source {
    askers: BTreeMap<MemberId, Asker>,
    next_ticket: u64,
    /// How many requests the store is serving.
    served: usize,
}

impl Source {
    /// `name` must be random, and fresh at each start.
    pub fn new(name: u32) -> Self {
        Self { next_ticket: u64::from(name) << 32, ..Self::default() }
    }

    /// Takes the requests of a peer that we may serve over a link with this `capacity`, and returns what to tell it at once.
    pub fn handle_wants(
        &mut self,
        now: Duration,
        from: MemberId,
        wants: &Wants,
        capacity: Capacity,
    ) -> Vec<Message<'static>> {
        let asker = self.askers.entry(from).or_default();
        if asker.name != wants.asker {
            *asker = Asker { name: wants.asker, ..Asker::default() };
        } else if wants.number <= asker.number {
            return Vec::new();
        }
        (asker.number, asker.heard_at, asker.capacity) = (wants.number, now, capacity);
        asker.requests.retain(|id, _| wants.requests.iter().any(|want| want.id == *id));
        // Allow a round trip as well: the link resends random losses itself, and may have given up on pieces that are
        // merely slow.
        let delay = capacity.round_trip.unwrap_or_default().max(capacity.silence);
        let arrived_until = capacity.in_flight_from.min(now.saturating_sub(delay * 5 / 4));
        let (mut replies, mut ids) = (Vec::new(), Vec::new());
        for want in &wants.requests {
            match (asker.requests.get_mut(&want.id), want.body) {
                (Some(Request::Answered(answer)), _) => answer.handle_want(want, arrived_until),
                (Some(Request::Refused), _) => {
                    replies.push(Message::Refused { asker: wants.asker, id: want.id })
                }
                (Some(_), _) => {}
                (None, Some(body)) => {
                    _ = asker.requests.insert(want.id, Request::Queued(Bytes::copy_from_slice(body)))
                }
                (None, None) => ids.push(want.id),
            }
        }
        replies.extend((!ids.is_empty()).then_some(Message::Unknown { asker: wants.asker, ids }));
        replies
    }

    /// Forgets the peers that have fallen silent, and those that we may no longer serve.
    pub fn tick(&mut self, now: Duration, may_serve: impl Fn(MemberId) -> bool) {
        let is_heard = |asker: &Asker| now < asker.heard_at + BULK_ASKER_SILENCE_MAX;
        self.askers.retain(|id, asker| may_serve(*id) && is_heard(asker));
    }

    #[cfg(test)]
    pub fn is_idle(&self) -> bool {
        self.askers.is_empty()
    }

    /// The next request for the store. Peers take turns, and each has only enough read for it to keep its link busy.
    pub fn poll_question(&mut self, now: Duration) -> Option<Question> {
        let kept = |asker: &Asker| asker.answers().map(|answer| answer.bytes.len()).sum::<usize>();
        let share = BULK_KEPT_BYTES_MAX / self.askers.len().max(1);
        let is_queued = |request: &Request| matches!(request, Request::Queued(_));
        let has_turn = |asker: &&mut Asker| {
            asker.requests.values().any(is_queued)
                && asker.answers().map(Answer::unsent_bytes).sum::<usize>() < BULK_UNSENT_BYTES_MAX
                && kept(asker) < share
        };
        let askers = self.askers.values_mut().filter(|_| self.served < BULK_SERVED_MAX);
        let asker = askers.filter(has_turn).min_by_key(|asker| asker.served_at)?;
        let (request, ticket) = (asker.requests.values_mut().find(|it| is_queued(it))?, self.next_ticket);
        let Request::Queued(body) = std::mem::replace(request, Request::Served(ticket)) else { return None };
        (asker.served_at, self.served, self.next_ticket) = (now, self.served + 1, ticket.wrapping_add(1));
        Some(Question { ticket, body })
    }

    pub fn handle_answer(&mut self, ticket: u64, bytes: Bytes) {
        self.served -= 1;
        let mut requests = self.askers.values_mut().flat_map(|asker| asker.requests.values_mut());
        if let Some(request) =
            requests.find(|request| matches!(request, Request::Served(it) if *it == ticket))
        {
            *request = match bytes.len() <= BULK_RESPONSE_BYTES_MAX {
                true => Request::Answered(Answer {
                    ticket,
                    bytes,
                    sent_to: None,
                    in_flight: Vec::new(),
                    lost: VecDeque::new(),
                }),
                false => Request::Refused,
            };
        }
    }

    /// The next piece for the link to this peer, of its oldest request.
    pub fn poll_piece(&mut self, now: Duration, version: ClusterVersion, to: MemberId) -> Option<Bytes> {
        let Asker { name, requests, capacity, .. } = self.askers.get_mut(&to)?;
        // Control messages wait behind a piece, so it is short on a thin link.
        let bytes_max = (capacity.own_bytes_per_s * BULK_PIECE_TIME.as_secs_f64()) as usize;
        let bytes_max = bytes_max.clamp(BULK_PIECE_BYTES.start, BULK_PIECE_BYTES.end);
        requests.iter_mut().find_map(|(&id, request)| {
            let Request::Answered(answer) = request else { return None };
            let Range { start, end } = answer.next_piece(now, bytes_max)?;
            let (length, bytes) = (answer.bytes.len() as u32, &answer.bytes[start as usize..end as usize]);
            let piece = Piece { asker: *name, id, response: answer.ticket, length, offset: start, bytes };
            Some(Message::Piece(piece).encode(version))
        })
    }
}
