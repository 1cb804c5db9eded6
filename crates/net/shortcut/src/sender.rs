//! One direction's bytes until they are acknowledged or given to TCP, and what to send of them next.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use crate::buffer::Buffer;
use crate::limits::*;
use crate::packet::{Ack, encode_frame_header, encode_span};
use crate::path::Path;

pub struct Sender {
    buffer: Buffer,
    /// The first byte that has never been sent.
    sent: u64,
    /// In the order in which they were sent.
    in_flight: VecDeque<Packet>,
    lost: VecDeque<Range<u64>>,
    /// The first byte that no parity covers, and when its parity is due.
    unprotected: Option<(u64, Duration)>,
}

struct Packet {
    span: Range<u64>,
    sent_at: Duration,
    is_repeat: bool,
}

impl Sender {
    pub fn new(written: u64) -> Self {
        Self {
            buffer: Buffer::at(written),
            sent: written,
            in_flight: VecDeque::new(),
            lost: VecDeque::new(),
            unprotected: None,
        }
    }

    pub fn memory_bytes(&self) -> usize {
        self.buffer.memory_bytes() + self.in_flight.capacity() * size_of::<Packet>()
    }

    /// All before this offset has been acknowledged, or given to TCP.
    pub fn start(&self) -> u64 {
        self.buffer.start()
    }

    pub fn is_empty(&self) -> bool {
        self.buffer.start() == self.buffer.end()
    }

    pub fn unacknowledged_bytes(&self) -> u64 {
        self.sent - self.buffer.start()
    }

    pub fn room(&self) -> usize {
        UNSENT_BYTES_MAX.saturating_sub((self.buffer.end() - self.sent) as usize)
    }

    pub fn write(&mut self, bytes: &[u8]) {
        self.buffer.put(self.buffer.end(), bytes);
    }

    /// Gives TCP the first bytes that are not acknowledged, whether or not they are on their way over UDP. So TCP never
    /// delivers bytes beyond a gap, and its reader can stop reading without a deadlock.
    pub fn take_for_tcp(&mut self, is_framed: bool, out: &mut Vec<u8>) {
        let span = self.buffer.start()..self.buffer.end().min(self.buffer.start() + FRAME_BYTES_MAX as u64);
        if is_framed {
            encode_frame_header(span.start, (span.end - span.start) as usize, out);
        }
        out.extend_from_slice(self.buffer.get(span.clone()));
        self.buffer.discard_before(span.end);
        self.buffer.release();
        (self.sent, self.unprotected) = (span.end, None);
        (self.in_flight, self.lost) = Default::default();
    }

    /// `seen_up_to` is when we sent the newest packet that had arrived.
    pub fn handle_ack(&mut self, now: Duration, ack: &Ack, seen_up_to: Option<Duration>, path: &mut Path) {
        // After a return to TCP, the receiver may have more than we count as sent.
        let received = ack.received.min(self.buffer.end());
        path.handle_acknowledged(
            now,
            received.saturating_sub(self.buffer.start()),
            self.unacknowledged_bytes(),
        );
        self.buffer.discard_before(received);
        self.sent = self.sent.max(received);
        self.unprotected.take_if(|_| received == self.sent);

        let listed_up_to = ack.held.get(HELD_RANGES_SENT - 1).map_or(u64::MAX, |last| last.end);
        let mut index = 0;
        while let Some(Packet { span, sent_at, is_repeat }) = self.in_flight.get(index) {
            let is_held = ack.held.iter().any(|held| held.start <= span.start && span.end <= held.end);
            if span.end <= self.buffer.start() || is_held {
                self.in_flight.remove(index);
            } else if seen_up_to.is_none_or(|seen| seen < *sent_at + LOSS_DELAY) {
                break;
            } else if span.start < listed_up_to {
                path.handle_loss(now, *is_repeat);
                self.lost.extend(self.in_flight.remove(index).map(|packet| packet.span));
            } else if index < HELD_RANGES_MAX {
                index += 1;
            } else {
                break;
            }
        }
    }

    fn next_data(&self, path: &Path) -> Option<Range<u64>> {
        let end = self.buffer.end().min(self.sent + PAYLOAD_BYTES as u64);
        let fits =
            end - self.buffer.start() <= path.window_bytes() && self.in_flight.len() < PACKETS_IN_FLIGHT_MAX;
        self.lost.front().cloned().or((self.sent < end && fits).then_some(self.sent..end))
    }

    pub fn next_send(&self, path: &Path) -> Option<Duration> {
        let data_due = self.next_data(path).map(|_| path.next_send());
        data_due.into_iter().chain(self.unprotected.map(|(_, due)| due)).min()
    }

    /// The span of the packet that is due, if one is. It counts as sent.
    pub fn poll_span(&mut self, now: Duration, path: &mut Path) -> Option<Range<u64>> {
        let is_full = |start: u64| self.sent - start > (PARITY_SPAN_BYTES - PAYLOAD_BYTES) as u64;
        if let Some((start, _)) = self.unprotected.take_if(|(start, due)| *due <= now || is_full(*start)) {
            return Some(start.max(self.buffer.start())..self.sent);
        }
        while self.lost.pop_front_if(|lost| lost.end <= self.buffer.start()).is_some() {}
        let span = self.next_data(path).filter(|_| path.next_send() <= now)?;
        let (span, is_repeat) =
            (span.start.max(self.buffer.start())..span.end, self.lost.pop_front().is_some());
        // Redundancy would only lengthen a queue.
        if !is_repeat && !path.has_queue() {
            self.unprotected.get_or_insert((span.start, now + PARITY_DELAY));
        }
        self.sent = self.sent.max(span.end);
        self.in_flight.push_back(Packet { span: span.clone(), sent_at: now, is_repeat });
        path.handle_sent(now, span.end - span.start);
        Some(span)
    }

    pub fn encode(&self, span: Range<u64>, out: &mut Vec<u8>) {
        self.buffer.fold(span.start, span.clone(), encode_span(&span, out));
    }
}
