//! Puts one direction's bytes in order, from datagrams, their parity and TCP.

use std::io;
use std::ops::Range;

use crate::buffer::Buffer;
use crate::limits::*;
use crate::packet::{Ack, FRAME_HEADER_BYTES, Payload, decode_span, marker};

pub struct Receiver {
    /// From a parity's span before `read`, to the last byte that has arrived.
    buffer: Buffer,
    read: u64,
    /// All before this offset has arrived, and so have these ranges, which are in order and do not touch.
    received: u64,
    held: Vec<Range<u64>>,
    /// Where the peer means to switch its TCP stream to frames.
    pub switch: Option<u64>,
    /// What TCP has there if it has done so. `None` once that has come.
    marker: Option<[u8; 9]>,
    /// The offset of the next byte of the stream on TCP.
    tcp_offset: u64,
    /// The end of the present frame, and what has come of the next one's header, or of the marker.
    frame_end: u64,
    frame_header: Vec<u8>,
}

impl Receiver {
    pub fn new(token: u64, read: u64) -> Self {
        Self {
            buffer: Buffer::at(read),
            read,
            received: read,
            held: Vec::new(),
            switch: None,
            marker: Some(marker(token)),
            tcp_offset: read,
            frame_end: u64::MAX,
            frame_header: Vec::new(),
        }
    }

    pub fn memory_bytes(&self) -> usize {
        self.buffer.memory_bytes()
    }

    pub fn readable(&self) -> &[u8] {
        self.buffer.get(self.read..self.received)
    }

    /// Returns whether the sender may have been waiting for this room.
    pub fn consume(&mut self, bytes: usize) -> bool {
        let was_full = self.received > self.read + UNREAD_BYTES_MAX;
        self.read += bytes as u64;
        // Parity never covers what came before a byte that went by TCP.
        let is_on_tcp = self.read <= self.tcp_offset;
        self.buffer.discard_before(self.read.saturating_sub(if is_on_tcp {
            0
        } else {
            PARITY_SPAN_BYTES as u64
        }));
        self.buffer.release();
        was_full
    }

    pub fn has_gap(&self) -> bool {
        !self.held.is_empty()
    }

    pub fn ack(&self) -> Ack {
        let received = self.received.min(self.read + UNREAD_BYTES_MAX);
        let unread = (received < self.received).then_some(received..self.received);
        Ack {
            received,
            held: unread.into_iter().chain(self.held.iter().cloned()).take(HELD_RANGES_SENT).collect(),
        }
    }

    /// The peer writes no frame until it has heard that we know this offset. A later offset says that it has given up
    /// waiting for that.
    pub fn handle_switch(&mut self, offset: u64) {
        if self.marker.is_some()
            && offset >= self.tcp_offset + self.frame_header.len() as u64
            && self.switch < Some(offset)
        {
            self.call_off_switch();
            (self.switch, self.frame_end) = (Some(offset), offset);
        }
    }

    /// What looked like the marker's beginning was the stream's own.
    fn call_off_switch(&mut self) {
        let plain = std::mem::take(&mut self.frame_header);
        self.insert(self.tcp_offset, &plain);
        (self.switch, self.frame_end) = (None, u64::MAX);
        self.tcp_offset += plain.len() as u64;
    }

    pub fn handle_tcp(&mut self, mut bytes: &[u8]) -> io::Result<()> {
        while !bytes.is_empty() {
            let part;
            if self.tcp_offset < self.frame_end {
                (part, bytes) =
                    bytes.split_at((self.frame_end - self.tcp_offset).min(bytes.len() as u64) as usize);
                self.insert(self.tcp_offset, part);
                self.tcp_offset += part.len() as u64;
                continue;
            }
            if let Some(marker) = self.marker {
                if bytes[0] != marker[self.frame_header.len()] {
                    self.call_off_switch();
                    continue;
                }
                self.frame_header.extend(bytes.split_off_first());
                if self.frame_header == marker {
                    (self.marker, self.frame_header) = (None, Vec::new());
                }
                continue;
            }
            (part, bytes) = bytes.split_at(bytes.len().min(FRAME_HEADER_BYTES - self.frame_header.len()));
            self.frame_header.extend_from_slice(part);
            if self.frame_header.len() == FRAME_HEADER_BYTES {
                // TCP skips only what we have acknowledged.
                let span =
                    decode_span(&mut &self.frame_header[..]).filter(|span| span.start <= self.received);
                let span =
                    span.ok_or_else(|| io::Error::other("the peer skipped bytes that have not arrived"))?;
                (self.tcp_offset, self.frame_end) = (span.start, span.end);
                self.frame_header.clear();
            }
        }
        Ok(())
    }

    pub fn handle_payload(&mut self, Payload { span, bytes }: Payload<'_>) {
        let is_in_window = span.end <= self.read + UNREAD_BYTES_MAX + 2 * WINDOW_BYTES_MAX;
        if !is_in_window || self.switch.is_none_or(|switch| span.start < switch) {
            return;
        }
        if span.end - span.start == bytes.len() as u64 {
            return self.insert(span.start, bytes);
        }
        let Some(gap) = self.only_gap(&span).filter(|_| span.start >= self.buffer.start()) else { return };
        let mut row = [0; PAYLOAD_BYTES];
        row.copy_from_slice(bytes);
        for known in [span.start..gap.start, gap.end..span.end].into_iter().filter(|it| !it.is_empty()) {
            self.buffer.fold(span.start, known, &mut row);
        }
        row.rotate_left((gap.start - span.start) as usize % PAYLOAD_BYTES);
        self.insert(gap.start, &row[..(gap.end - gap.start) as usize]);
    }

    /// What is missing of a span, if that is one run of bytes that parity can repair.
    fn only_gap(&self, span: &Range<u64>) -> Option<Range<u64>> {
        let starts = [self.received].into_iter().chain(self.held.iter().map(|held| held.end));
        let ends = self.held.iter().map(|held| held.start).chain([u64::MAX]);
        let gaps = starts.zip(ends).map(|(start, end)| start.max(span.start)..end.min(span.end));
        let mut gaps = gaps.filter(|gap| !gap.is_empty());
        gaps.next().filter(|gap| gap.end - gap.start <= PAYLOAD_BYTES as u64 && gaps.next().is_none())
    }

    fn insert(&mut self, offset: u64, bytes: &[u8]) {
        let mut range = offset.max(self.received)..offset + bytes.len() as u64;
        let first = self.held.partition_point(|held| held.end < range.start);
        let last = self.held.partition_point(|held| held.start <= range.end);
        let is_new_range = first == last && range.start > self.received;
        if range.is_empty() || is_new_range && self.held.len() == HELD_RANGES_MAX {
            return;
        }
        self.buffer.put(range.start, &bytes[(range.start - offset) as usize..]);
        for held in self.held.drain(first..last) {
            range = range.start.min(held.start)..range.end.max(held.end);
        }
        if range.start == self.received { self.received = range.end } else { self.held.insert(first, range) }
    }
}
