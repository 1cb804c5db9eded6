//! The memory of one response, whose size is known only once it has been read.
//!
//! A read reserves as it grows. If that fails it drops everything, waits for more than it had, and starts again.

use crate::errors::{self, Result};
use crate::keys::memory_bytes;
use crate::limits::{LARGE_RESPONSE_BYTES, RESPONSE_BYTES_MAX, WRITE_BYTES_MAX};
use crate::mvccpb::KeyValue;
use crate::node::{Held, Node};

/// The default is for a write, which cannot start again and so reserves nothing.
#[derive(Default)]
pub struct Memory {
    bytes: usize,
    held: Vec<Held>,
    reserves: bool,
    is_short: bool,
}

impl Memory {
    pub fn of_read() -> Self {
        Self { reserves: true, ..Self::default() }
    }

    pub fn add(&mut self, node: &dyn Node, kvs: &[KeyValue]) -> Result<()> {
        self.add_bytes(node, kvs.iter().map(memory_bytes).sum())
    }

    pub fn add_bytes(&mut self, node: &dyn Node, bytes: usize) -> Result<()> {
        self.bytes += bytes;
        if self.bytes > RESPONSE_BYTES_MAX {
            return Err(errors::RESPONSE_TOO_LARGE);
        }
        self.is_short = self.reserves && self.bytes >= LARGE_RESPONSE_BYTES && !node.try_reserve(self.bytes);
        if self.is_short {
            return Err(errors::TOO_MANY_REQUESTS);
        }
        self.held.extend((bytes > 0).then(|| node.hold(bytes)));
        Ok(())
    }

    /// What to wait for, if a reservation has failed. More than one value can be the start of a range of any size.
    pub fn into_wanted(self) -> Option<usize> {
        let growth = if self.bytes > WRITE_BYTES_MAX { 6 } else { 1 };
        self.is_short.then_some(growth * self.bytes + LARGE_RESPONSE_BYTES)
    }

    pub fn mark(&self) -> (usize, usize) {
        (self.bytes, self.held.len())
    }

    pub fn go_back(&mut self, (bytes, count): (usize, usize)) {
        self.bytes = bytes;
        self.held.truncate(count);
    }
}
