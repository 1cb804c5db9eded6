//! The batches that wait for one link. It holds only their names, so a batch that is dropped meanwhile is not sent.

use std::collections::VecDeque;

use bytes::Bytes;
use quorumline_agreement::{Cut, Lanes, MemberId, Run};

use crate::message::pass_on;

/// The peer must ask for any batches that do not fit.
const BATCHES_MAX: usize = 16 << 10;
/// How far into a queue a search goes, which bounds what a heartbeat costs.
const SEARCHED_MAX: usize = 128;

#[derive(Debug)]
pub(super) struct Queued {
    pub run: Run,
    pub index: u64,
    pub bytes: usize,
    /// The peers that the receiver should pass it on to.
    pub onward: Vec<MemberId>,
}

#[derive(Debug, Default)]
pub(super) struct Queue {
    batches: VecDeque<Queued>,
    bytes: usize,
}

impl Queue {
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn first_few(&self) -> impl Iterator<Item = &Queued> {
        self.batches.iter().take(SEARCHED_MAX)
    }

    pub fn push(&mut self, batch: Queued) {
        if self.batches.len() == BATCHES_MAX {
            self.pop();
        }
        self.bytes += batch.bytes;
        self.batches.push_back(batch);
    }

    fn pop(&mut self) -> Option<Queued> {
        self.batches.pop_front().inspect(|batch| self.bytes -= batch.bytes)
    }

    /// No decision waits for a batch that we have applied. The peer can ask for it at the spare rate.
    pub fn drop_applied(&mut self, applied: &Cut) {
        while self.batches.front().is_some_and(|batch| batch.index < applied.count(batch.run)) {
            self.pop();
        }
    }

    pub fn poll(&mut self, lanes: &Lanes) -> Option<Bytes> {
        std::iter::from_fn(|| self.pop()).find_map(|Queued { run, index, onward, .. }| {
            let batch = lanes.get(run)?.get(index)?.message();
            Some(if onward.is_empty() { batch.clone() } else { pass_on(&onward, batch) })
        })
    }
}
