//! What a continuous backup needs of the slots that have left the history.
//!
//! The history holds only so many slots, and a quiet cluster takes one for each write. So the slots that are beyond that count stay
//! here, without their checkpoints and batches, for as long as they fit the history's bytes.

use std::collections::VecDeque;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::members::Move;

/// What holding a slot takes beside its encoding. The queue may have as much room again as it uses.
const SLOT_OVERHEAD_BYTES: usize = 2 * size_of::<Kept>() + 16;

/// An applied slot, as an archive has it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PastSlot {
    /// The [name](crate::Checkpoint::name) of the log after it.
    pub name: u64,
    /// These are as in [`crate::Applied`].
    pub epoch: Option<u64>,
    pub is_restart: bool,
    pub moved: Option<Move>,
    pub commands: Vec<Bytes>,
}

/// The name of the log before a slot, and the encoded slot.
type Kept = (u64, Box<[u8]>);

/// Consecutive slots, which end where the history begins.
#[derive(Debug, Default)]
pub(crate) struct PastSlots {
    slots: VecDeque<Kept>,
    bytes: usize,
}

impl PastSlots {
    pub fn push(&mut self, name_before: u64, slot: PastSlot) {
        let encoded = postcard::to_stdvec(&slot).expect("it is plain data").into_boxed_slice();
        self.bytes += encoded.len() + SLOT_OVERHEAD_BYTES;
        self.slots.push_back((name_before, encoded));
    }

    pub fn limit_to(&mut self, bytes: usize) {
        while let Some((_, encoded)) = self.slots.pop_front_if(|_| self.bytes > bytes) {
            self.bytes -= encoded.len() + SLOT_OVERHEAD_BYTES;
        }
        if self.slots.capacity() > 4 * self.slots.len().max(1) {
            self.slots.shrink_to_fit();
        }
    }

    /// The slot that is so many before the history's first.
    pub fn get(&self, distance: u64) -> Option<PastSlot> {
        Some(postcard::from_bytes(&self.kept(distance)?.1).expect("we have encoded it"))
    }

    /// The name of the log before that slot.
    pub fn name_before(&self, distance: u64) -> Option<u64> {
        Some(self.kept(distance)?.0)
    }

    fn kept(&self, distance: u64) -> Option<&Kept> {
        self.slots.get(self.slots.len().checked_sub(distance.try_into().ok()?)?)
    }
}
