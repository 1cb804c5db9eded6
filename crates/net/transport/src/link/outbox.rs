//! The queue between the caller's thread and a link's writing task.

use std::collections::VecDeque;

use bytes::Bytes;

use crate::limits::OUTBOX_BYTES_MAX;

/// More than these are sent by the transport's thread, so that under load it shares the caller's work.
const DIRECT_DATAGRAMS_MAX: usize = 10;

/// Batches of datagrams on their way from the caller's thread to the transport's.
#[derive(Default)]
pub struct Outbox {
    pub batches: VecDeque<Vec<Bytes>>,
    pub bytes: usize,
    /// The link's task has passed on every batch that it took.
    pub is_idle: bool,
}

fn weight(datagrams: &[Bytes]) -> usize {
    size_of::<Vec<Bytes>>()
        + datagrams.iter().map(|datagram| datagram.len() + size_of::<Bytes>()).sum::<usize>()
}

impl Outbox {
    /// Drops a batch that does not fit, as a full network would.
    pub fn push(&mut self, datagrams: Vec<Bytes>) {
        if self.bytes < OUTBOX_BYTES_MAX {
            self.bytes += weight(&datagrams);
            self.batches.push_back(datagrams);
        }
    }

    /// Whether these are few enough for the caller's thread to send, and would overtake nothing that waits here.
    pub fn may_pass(&self, datagrams: &[Bytes]) -> bool {
        self.batches.is_empty() && datagrams.len() <= DIRECT_DATAGRAMS_MAX && self.is_idle
    }

    pub fn pop(&mut self) -> Option<Vec<Bytes>> {
        self.is_idle = self.batches.is_empty();
        self.batches.pop_front().inspect(|datagrams| self.bytes -= weight(datagrams))
    }
}
