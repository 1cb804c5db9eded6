//! A stretch of a byte stream, addressed by offsets in the stream.

use std::ops::Range;

use crate::limits::PAYLOAD_BYTES;

/// A buffer keeps this much spare room however little it holds, unless it is released.
const SPARE_BYTES: usize = 32 << 10;

pub struct Buffer {
    /// The offset of `bytes[0]`.
    base: u64,
    start: u64,
    bytes: Vec<u8>,
}

impl Buffer {
    pub fn at(offset: u64) -> Self {
        Self { base: offset, start: offset, bytes: Vec::new() }
    }

    pub fn start(&self) -> u64 {
        self.start
    }

    pub fn end(&self) -> u64 {
        self.base + self.bytes.len() as u64
    }

    pub fn memory_bytes(&self) -> usize {
        self.bytes.capacity()
    }

    pub fn get(&self, range: Range<u64>) -> &[u8] {
        &self.bytes[(range.start - self.base) as usize..(range.end - self.base) as usize]
    }

    /// Writes at any offset from `start` on. A gap before it is filled with zeros.
    pub fn put(&mut self, offset: u64, bytes: &[u8]) {
        let at = (offset - self.base) as usize;
        self.bytes.resize(self.bytes.len().max(at), 0);
        let (over, beyond) = bytes.split_at(bytes.len().min(self.bytes.len() - at));
        self.bytes[at..at + over.len()].copy_from_slice(over);
        self.bytes.extend_from_slice(beyond);
    }

    pub fn discard_before(&mut self, offset: u64) {
        self.start = self.start.max(offset);
        let discarded = (self.start - self.base) as usize;
        if 2 * discarded >= self.bytes.len() {
            self.bytes.drain(..discarded);
            self.base = self.start;
            self.bytes.shrink_to(4 * self.bytes.len() + SPARE_BYTES);
        }
    }

    /// Frees the memory of an empty buffer.
    pub fn release(&mut self) {
        if self.start == self.end() {
            *self = Self::at(self.start);
        }
    }

    /// XORs each byte of `range` into `parity`, at its distance from `origin` modulo [`PAYLOAD_BYTES`].
    pub fn fold(&self, origin: u64, range: Range<u64>, parity: &mut [u8]) {
        let (mut at, mut rest) = ((range.start - origin) as usize % PAYLOAD_BYTES, self.get(range));
        while !rest.is_empty() {
            let run;
            (run, rest) = rest.split_at(rest.len().min(PAYLOAD_BYTES - at));
            parity[at..].iter_mut().zip(run).for_each(|(sum, byte)| *sum ^= byte);
            at = 0;
        }
    }
}
