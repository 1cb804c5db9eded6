//! Our requests to peers, and the responses as far as they have come.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use quorumline_agreement::MemberId;
use quorumline_flow::Capacity;
use quorumline_store::Request;
use quorumline_version::ClusterVersion;

use super::message::{Message, Piece, Want, Wants};
use crate::limits::{
    BULK_BODIES_BYTES_MAX, BULK_GAPS_MAX, BULK_KEPT_BYTES_MAX, BULK_LARGE_RESPONSE_BYTES, BULK_REQUESTS_MAX,
    BULK_SILENCE_MAX, BULK_WANTS_INTERVAL, ITEM_OVERHEAD_BYTES, TRANSFER_PATIENCE_MIN, TRANSFER_RETRY_PAUSE,
};

/// The end of a request.
#[derive(Debug)]
pub struct Response {
    pub id: u64,
    /// How many large responses have arrived within the last two round trips. With as many requests open, a transfer doubles
    /// its rate in each round trip until the links or its disk hold it back.
    pub window: usize,
    pieces: Option<Vec<Bytes>>,
}

impl Response {
    /// `None` if the request has failed. This copies the pieces, so call it on the thread that takes the response.
    pub fn into_body(self) -> Option<Bytes> {
        Some(self.pieces?.concat().into())
    }
}

struct Open {
    /// The store's ID for it.
    id: u64,
    body: Bytes,
    owes_body: bool,
    since: Duration,
    partial: Option<Partial>,
}

/// A response that lacks pieces.
struct Partial {
    response: u64,
    length: u32,
    /// By offset. They do not overlap.
    pieces: BTreeMap<u32, Bytes>,
    received: u32,
}

impl Partial {
    /// A piece is always sent again with the same bounds, so one that overlaps another is a repeat.
    fn add(&mut self, offset: u32, bytes: Bytes) {
        let end = offset + bytes.len() as u32;
        let before = self.pieces.range(..end).next_back();
        if before.is_none_or(|(start, piece)| start + piece.len() as u32 <= offset) && end > offset {
            self.received += end - offset;
            self.pieces.insert(offset, bytes);
        }
    }

    fn gaps(&self) -> Vec<Range<u32>> {
        let ends = [0].into_iter().chain(self.pieces.iter().map(|(start, piece)| start + piece.len() as u32));
        let starts = self.pieces.keys().copied().chain([self.length]);
        let gaps = ends.zip(starts).map(|(end, start)| end..start);
        gaps.filter(|gap| !gap.is_empty()).take(BULK_GAPS_MAX).collect()
    }

    fn memory_bytes(&self) -> usize {
        self.received as usize + self.pieces.len() * ITEM_OVERHEAD_BYTES
    }
}

#[derive(Default)]
struct Source {
    open: BTreeMap<u32, Open>,
    /// When to next send this source our list of open requests.
    due_at: Duration,
    round_trip: Duration,
}

#[derive(Default)]
pub struct Asker {
    name: u32,
    next_id: u32,
    messages: u64,
    received_bytes: usize,
    /// Requests that wait for their time, or for a place at their source.
    queued: VecDeque<(Duration, Request)>,
    sources: BTreeMap<MemberId, Source>,
    responses: VecDeque<Response>,
    /// For each peer that the transfer has asked. One's prompt answers say nothing of another's link.
    patience: BTreeMap<MemberId, ResponseTimeout>,
    /// Until when each recent response counts for [`Response::window`].
    counted_until: Vec<Duration>,
}

impl Asker {
    /// `name` must be random, and fresh at each start.
    pub fn new(name: u32) -> Self {
        Self { name, ..Self::default() }
    }

    pub fn ask(&mut self, now: Duration, request: Request) {
        self.queued
            .push_back((now + if request.retry { TRANSFER_RETRY_PAUSE } else { Duration::ZERO }, request));
    }

    /// Ends every request without a response.
    pub fn cancel(&mut self) {
        self.sources.values_mut().for_each(|source| *source = Source::default());
        (self.queued, self.responses, self.patience) = Default::default();
    }

    /// `bytes` are those of the piece.
    pub fn handle_piece(&mut self, now: Duration, from: MemberId, piece: &Piece, bytes: Bytes) {
        let Piece { asker, id, response, length, offset, .. } = *piece;
        let source = self.sources.get_mut(&from).filter(|_| asker == self.name);
        let Some(open) = source.and_then(|source| source.open.get_mut(&id)) else { return };
        open.partial.take_if(|partial| (partial.response, partial.length) != (response, length));
        let partial =
            open.partial.get_or_insert(Partial { response, length, pieces: BTreeMap::new(), received: 0 });
        self.received_bytes += bytes.len();
        partial.add(offset, bytes);
        if partial.received == length {
            let pieces = std::mem::take(&mut partial.pieces).into_values().collect();
            self.end(now, from, id, Some(pieces));
        }
    }

    pub fn handle_unknown(&mut self, from: MemberId, asker: u32, ids: &[u32]) {
        if let Some(source) = self.sources.get_mut(&from).filter(|_| asker == self.name) {
            source.open.iter_mut().for_each(|(id, open)| open.owes_body |= ids.contains(id));
        }
    }

    pub fn handle_refused(&mut self, now: Duration, from: MemberId, asker: u32, id: u32) {
        if asker == self.name {
            self.end(now, from, id, None);
        }
    }

    fn end(&mut self, now: Duration, from: MemberId, id: u32, pieces: Option<Vec<Bytes>>) {
        let Some(source) = self.sources.get_mut(&from) else { return };
        let Some(open) = source.open.remove(&id) else { return };
        self.patience.entry(from).or_default().handle_ended(now - open.since, pieces.is_some());
        self.counted_until.retain(|until| now < *until);
        let is_large = pieces.iter().flatten().map(Bytes::len).sum::<usize>() >= BULK_LARGE_RESPONSE_BYTES;
        self.counted_until.extend(is_large.then_some(now + 2 * source.round_trip));
        self.responses.push_back(Response { id: open.id, window: self.counted_until.len(), pieces });
    }

    /// Gives up on what has taken too long, and returns the messages that are due. A source that we may not copy has no `capacity`.
    pub fn tick(
        &mut self,
        now: Duration,
        version: ClusterVersion,
        capacity: impl Fn(MemberId) -> Option<Capacity>,
    ) -> Vec<(MemberId, Bytes)> {
        self.open_queued(now);
        let mut failed = Vec::new();
        for (&peer, source) in self.sources.iter().filter(|(_, source)| now >= source.due_at) {
            // A silent link fails its requests early. A hung disk behind a live link is noticed only by the longer
            // response timeout.
            let silence =
                |capacity: Capacity| Some(capacity.silence.saturating_sub(4 * capacity.round_trip?));
            let is_gone = capacity(peer).and_then(silence).is_none_or(|silence| silence > BULK_SILENCE_MAX);
            let patience = self.patience.get(&peer).copied().unwrap_or_default();
            let mut bytes = 0;
            for (&id, open) in &source.open {
                bytes += open.partial.as_ref().map_or(0, Partial::memory_bytes);
                if is_gone || now > open.since + patience.0 || bytes > 2 * BULK_KEPT_BYTES_MAX {
                    failed.push((peer, id));
                }
            }
        }
        failed.into_iter().for_each(|(peer, id)| self.end(now, peer, id, None));

        let mut messages = Vec::new();
        for (&peer, source) in self.sources.iter_mut().filter(|(_, source)| now >= source.due_at) {
            let round_trip = capacity(peer).and_then(|capacity| capacity.round_trip).unwrap_or_default();
            source.round_trip = round_trip;
            source.due_at = now + (round_trip / 2).clamp(BULK_WANTS_INTERVAL.start, BULK_WANTS_INTERVAL.end);
            self.messages += 1;
            let wants = Wants { asker: self.name, number: self.messages, requests: source.wants() };
            messages.push((peer, Message::Wants(wants).encode(version)));
        }
        // Forget an idle source after one last message. If that is lost, the source drops its responses after a
        // timeout.
        self.sources
            .retain(|peer, source| !source.open.is_empty() || messages.iter().all(|(to, _)| to != peer));
        messages
    }

    fn open_queued(&mut self, now: Duration) {
        for (due_at, request) in std::mem::take(&mut self.queued) {
            if now < due_at {
                self.queued.push_back((due_at, request));
                continue;
            }
            let source = self.sources.entry(MemberId(request.peer)).or_default();
            if source.open.len() == BULK_REQUESTS_MAX {
                self.queued.push_back((now + BULK_WANTS_INTERVAL.start, request));
                continue;
            }
            let open =
                Open { id: request.id, body: request.bytes, owes_body: true, since: now, partial: None };
            source.open.insert(self.next_id, open);
            (source.due_at, self.next_id) = (now, self.next_id.wrapping_add(1));
        }
    }

    /// How much of the responses has arrived since the last call.
    pub fn take_received_bytes(&mut self) -> usize {
        std::mem::take(&mut self.received_bytes)
    }

    pub fn is_idle(&self) -> bool {
        self.sources.is_empty() && self.queued.is_empty()
    }

    pub fn next_tick(&self) -> Option<Duration> {
        self.sources.values().map(|source| source.due_at).chain(self.queued.iter().map(|(at, _)| *at)).min()
    }

    pub fn poll_response(&mut self) -> Option<Response> {
        self.responses.pop_front()
    }
}

impl Source {
    fn wants(&mut self) -> Vec<Want<'_>> {
        let mut bytes = 0;
        let want = |(&id, open): (&u32, &'_ mut Open)| {
            let has_body = open.owes_body && bytes < BULK_BODIES_BYTES_MAX;
            bytes += if has_body { open.body.len() } else { 0 };
            open.owes_body &= !has_body;
            (id, has_body)
        };
        let wanted = Vec::from_iter(self.open.iter_mut().map(want));
        let want = |(id, has_body)| {
            let Open { body, partial, .. } = &self.open[&id];
            let lacks = partial.as_ref().map(|partial| (partial.response, partial.gaps()));
            Want { id, body: Some(&body[..]).filter(|_| has_body), lacks }
        };
        wanted.into_iter().map(want).collect()
    }
}

/// The adaptive timeout for a response. It stays at least twice any recent wait, so that a slow network cannot stop a
/// transfer, and shrinks by 1/16 with each answer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct ResponseTimeout(Duration);

impl Default for ResponseTimeout {
    fn default() -> Self {
        Self(TRANSFER_PATIENCE_MIN)
    }
}

impl ResponseTimeout {
    /// A request has ended after this wait, with an answer or without.
    fn handle_ended(&mut self, waited: Duration, is_answered: bool) {
        let eased = if is_answered { self.0 * 15 / 16 } else { self.0 };
        self.0 = eased.max(waited * 2).max(TRANSFER_PATIENCE_MIN);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn patience_outgrows_any_slow_network_and_shrinks_again() {
        let exchange = |mut patience: ResponseTimeout, needed: Duration| {
            patience.handle_ended(needed.min(patience.0), needed <= patience.0);
            patience
        };
        let slow = Duration::from_secs(1000);
        let patience = (0..10).fold(ResponseTimeout::default(), |patience, _| exchange(patience, slow));
        assert!(patience.0 > slow);
        let patience = (0..200).fold(patience, |patience, _| exchange(patience, Duration::from_millis(300)));
        assert_eq!(patience.0, TRANSFER_PATIENCE_MIN);
    }
}
