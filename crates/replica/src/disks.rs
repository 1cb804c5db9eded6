//! Work for the WAL and the store.
//!
//! The replica never touches a disk. It hands out work and counts what is unfinished, so that a slow disk
//! cannot fill the memory. The driver runs each [`Job`] with the functions here, on whichever thread it likes.

use std::collections::VecDeque;

use crate::consensus::{Applied, Checkpoint, LanePart, Malformed, MemberId, Write};
use bytes::Bytes;
use quorumline_state::Answer;
use quorumline_storage::store::{self, CatchUp, Store};

use crate::limits::{ITEM_OVERHEAD_BYTES, UNAPPLIED_BYTES_MAX, UNSYNCED_BYTES_MAX};

/// The store's next step. Jobs must run one at a time, in order, and only while the store has room.
#[derive(Debug)]
pub enum Job {
    /// Call [`apply`], and then [`Replica::handle_applied`](crate::Replica::handle_applied).
    Apply(Applied),
    /// Run a [`catch_up`] from these peers, best first, until it ends or should be abandoned. Then call
    /// [`Replica::handle_restored`](crate::Replica::handle_restored).
    CatchUp(Vec<MemberId>),
}

/// What came of one slot's commands.
#[derive(Debug)]
pub struct SlotAnswers {
    /// The slot's number.
    pub slot: u64,
    /// The last position of the log after the slot.
    pub position: u64,
    /// Each command's ticket, if it is ours.
    pub tickets: Vec<Option<u64>>,
    /// Each command's answer, if it is a request.
    pub answers: Vec<Option<Answer>>,
    /// The lanes that the commands come from.
    pub parts: Vec<LanePart>,
}

pub fn apply(store: &Store, slot: &Applied) -> Result<SlotAnswers, store::Error> {
    let commands = slot.commands.iter().map(|command| &command.bytes);
    let answers = store.apply(slot.checkpoint.slot(), slot.checkpoint.encode(), commands)?;
    let tickets = slot.commands.iter().map(|command| command.ticket).collect();
    let position = store.head().position;
    Ok(SlotAnswers { slot: slot.checkpoint.slot(), position, tickets, answers, parts: slot.parts.clone() })
}

/// A transfer that copies a peer's state. Only an empty store may take a state that is not ahead of its own.
pub fn catch_up(store: &Store, sources: &[MemberId]) -> Result<CatchUp, Malformed> {
    let catch_up = CatchUp::new(store.clone(), sources.iter().map(|peer| peer.0).collect());
    Ok(if stored_checkpoint(store)?.is_known() { catch_up.only_forward() } else { catch_up })
}

/// Where the store stands, in the terms of the consensus.
pub fn stored_checkpoint(store: &Store) -> Result<Checkpoint, Malformed> {
    Checkpoint::decode(&store.head().checkpoint)
}

/// What some byte strings count for against a bound.
pub fn weight<'a>(items: impl IntoIterator<Item = &'a Bytes>) -> usize {
    items.into_iter().map(|bytes| bytes.len() + ITEM_OVERHEAD_BYTES).sum()
}

/// The writes that have been handed out and are not synced yet.
#[derive(Default)]
pub struct Unsynced {
    /// The end of each one's records, and its weight.
    writes: VecDeque<(u64, usize)>,
    bytes: usize,
}

impl Unsynced {
    pub fn add(&mut self, write: &Write) {
        let bytes = weight(&write.records);
        self.writes.push_back((write.end, bytes));
        self.bytes += bytes;
    }

    pub fn handle_synced(&mut self, records_end: u64) {
        while let Some((_, bytes)) = self.writes.pop_front_if(|(end, _)| *end <= records_end) {
            self.bytes -= bytes;
        }
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn is_full(&self) -> bool {
        self.bytes >= UNSYNCED_BYTES_MAX
    }
}

/// The slots that have been handed out and are not applied yet.
#[derive(Default)]
pub struct Unapplied {
    weights: VecDeque<usize>,
    bytes: usize,
}

impl Unapplied {
    pub fn add(&mut self, slot: &Applied) {
        let bytes = weight(slot.commands.iter().map(|command| &command.bytes)) + ITEM_OVERHEAD_BYTES;
        self.weights.push_back(bytes);
        self.bytes += bytes;
    }

    pub fn handle_applied(&mut self) {
        self.bytes -= self.weights.pop_front().expect("only a slot that was handed out is applied");
    }

    pub fn is_full(&self) -> bool {
        self.bytes >= UNAPPLIED_BYTES_MAX
    }
}
