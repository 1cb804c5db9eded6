//! The batches that wait for one link. It holds only their names, so a batch that is dropped meanwhile is not sent.

use std::collections::VecDeque;

use quorumline_agreement::{Cut, MemberId, Run};

/// The peer must ask for any batches that do not fit.
const BATCHES_MAX: usize = 16 << 10;
/// How far into a queue a search goes, which bounds what a heartbeat costs.
const SEARCHED_MAX: usize = 128;

/// A batch to send, by its name.
#[derive(Debug, PartialEq, Eq)]
pub struct Parcel {
    /// Its lane.
    pub run: Run,
    /// Its place in the lane.
    pub index: u64,
    /// The peers that the receiver should pass it on to.
    pub onward: Vec<MemberId>,
}

impl Parcel {
    pub(crate) fn direct(run: Run, index: u64) -> Self {
        Self { run, index, onward: Vec::new() }
    }
}

#[derive(Debug, Default)]
pub(super) struct Queue {
    /// Each with its size.
    parcels: VecDeque<(Parcel, usize)>,
    bytes: usize,
}

impl Queue {
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn first_few(&self) -> impl Iterator<Item = &Parcel> {
        self.parcels.iter().take(SEARCHED_MAX).map(|(parcel, _)| parcel)
    }

    pub fn push(&mut self, parcel: Parcel, bytes: usize) {
        if self.parcels.len() == BATCHES_MAX {
            self.pop();
        }
        self.bytes += bytes;
        self.parcels.push_back((parcel, bytes));
    }

    pub fn pop(&mut self) -> Option<Parcel> {
        let (parcel, bytes) = self.parcels.pop_front()?;
        self.bytes -= bytes;
        Some(parcel)
    }

    /// No decision waits for a batch that some replica has applied. The peer can ask for it at the spare rate.
    pub fn drop_applied(&mut self, applied: &Cut) {
        while self.parcels.front().is_some_and(|(parcel, _)| parcel.index < applied.count(parcel.run)) {
            self.pop();
        }
    }
}
