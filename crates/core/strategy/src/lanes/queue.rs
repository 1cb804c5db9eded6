//! The batches that wait for one link. It holds only their names, so a batch that is dropped meanwhile is not sent.

use std::collections::VecDeque;
use std::time::Duration;

use quorumline_agreement::{Incarnation, MemberId};

/// The peer must ask for any batches that do not fit.
pub(super) const BATCHES_MAX: usize = 16 << 10;

/// A batch to send, by its name.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct BatchRef {
    /// Its lane.
    pub incarnation: Incarnation,
    /// Its place in the lane.
    pub index: u64,
    /// The peers that the receiver should pass it on to.
    pub onward: Vec<MemberId>,
}

impl BatchRef {
    pub(crate) fn direct(incarnation: Incarnation, index: u64) -> Self {
        Self { incarnation, index, onward: Vec::new() }
    }
}

/// A batch that waits for the link.
#[derive(Debug)]
pub(super) struct Queued {
    pub batch_ref: BatchRef,
    pub bytes: usize,
    pub since: Duration,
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

    pub fn iter(&self) -> impl Iterator<Item = &BatchRef> + Clone {
        self.batches.iter().map(|queued| &queued.batch_ref)
    }

    pub fn push(&mut self, queued: Queued) {
        if self.batches.len() == BATCHES_MAX {
            self.pop();
        }
        self.bytes += queued.bytes;
        self.batches.push_back(queued);
    }

    pub fn pop(&mut self) -> Option<Queued> {
        self.batches.pop_front().inspect(|queued| self.bytes -= queued.bytes)
    }

    pub fn drop_while(&mut self, is_needless: impl Fn(&Queued) -> bool) {
        while self.batches.front().is_some_and(&is_needless) {
            self.pop();
        }
    }

    /// Drops the batches of this lane, unless other peers wait for them too.
    pub fn cancel(&mut self, incarnation: Incarnation) {
        self.batches.retain(|queued| {
            queued.batch_ref.incarnation != incarnation || !queued.batch_ref.onward.is_empty()
        });
        self.bytes = self.batches.iter().map(|queued| queued.bytes).sum();
    }
}
