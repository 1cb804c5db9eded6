//! Work for the WAL and the store.
//!
//! The replica never touches a disk. It hands out work and counts what is unfinished, so that a slow disk
//! cannot fill the memory. The driver runs each [`Job`] with the functions here, on whichever thread it likes.

use std::collections::VecDeque;

use bytes::Bytes;
use quorumline_state::{Answer, History, Machine, Outcome, Parting, RequestId, RequestKey};
use quorumline_store::{self as store, Backfill, CatchUp, Regain, Store, Transfer};

use crate::consensus::{Applied, Checkpoint, LanePart, Malformed, MemberId, Move, Write};
use crate::limits::{ITEM_OVERHEAD_BYTES, UNSYNCED_BYTES_MAX};

/// The store's next step. Jobs other than a backfill must run one at a time, in order, and only while the store has room.
#[derive(Debug)]
pub enum Job {
    /// Call [`apply`], and report [`Applied`](crate::Report::Applied).
    Apply(Applied),
    /// Run a [`catch_up`] until it ends or should be abandoned, and report [`CaughtUp`](crate::Report::CaughtUp).
    CatchUp(CatchUpPlan),
    /// Run a [`backfill`] likewise, beside the other jobs, and report [`Backfilled`](crate::Report::Backfilled).
    Backfill(BackfillPlan),
    /// Stop, delete the store, and start again with an empty one. The disk cannot hold both it and the peers' state.
    DiscardStore,
}

/// How a catch-up should fetch a peer's state.
#[derive(Debug)]
pub struct CatchUpPlan {
    /// The peers to ask, best first.
    pub sources: Vec<MemberId>,
    /// Whether to fetch every key, and not only what has changed.
    pub is_afresh: bool,
    /// The replica holds the slots after this one, so the copy need go no further.
    pub end_of_gap: Option<u64>,
}

/// What a store that keeps up fetches of the past.
#[derive(Debug)]
pub enum BackfillPlan {
    /// The retained log that a catch-up has skipped, from these peers.
    Log(Vec<MemberId>),
    /// The uncompacted history that this peer has kept.
    History(MemberId),
}

/// The results of one slot's commands.
#[derive(Debug)]
pub struct SlotAnswers {
    /// The slot's number.
    pub slot: u64,
    /// The last position of the log after the slot.
    pub position: u64,
    /// The hash of every entry and outcome up to there.
    pub results_hash: u64,
    /// The log's time after the slot.
    pub time_ms: u64,
    /// Each command's ticket, if it is ours.
    pub tickets: Vec<Option<u64>>,
    /// Each command's answer, if it is a request.
    pub answers: Vec<Option<Answer>>,
    /// The lanes that the commands come from.
    pub parts: Vec<LanePart>,
    /// What the commands took in the WAL and the store.
    pub cost: u64,
}

impl SlotAnswers {
    /// How many commands the slot has.
    pub fn commands(&self) -> usize {
        self.answers.len()
    }

    /// The ID and the fingerprint of the command at `index`, if it is a request.
    pub fn request(&self, index: usize) -> Option<(RequestId, u64)> {
        self.answers[index].as_ref().map(|it| (it.request.id, it.request.fingerprint))
    }

    /// Whether the command at `index` is an attempt of this request.
    pub fn is_of(&self, index: usize, request: &RequestKey) -> bool {
        self.answers[index].as_ref().is_some_and(|it| it.request == *request)
    }

    /// The outcome of the command at `index`, if it is a request.
    pub fn outcome(&self, index: usize) -> Option<Outcome> {
        self.answers[index].as_ref().map(|it| it.outcome.clone())
    }
}

/// What the state machine must be told of a slot besides its commands.
pub fn parting(epoch: Option<u64>, is_restart: bool, moved: Option<Move>) -> Option<Parting> {
    let history = moved.map(|moved| History { id: moved.id, began_at_micros: moved.at_micros() });
    let is_lossy = moved.is_some_and(|moved| moved.is_lossy());
    epoch.map(|checksum| Parting { checksum, is_restart, history, is_lossy })
}

pub fn apply(store: &Store, slot: &Applied) -> Result<SlotAnswers, store::Error> {
    let commands = slot.commands.iter().map(|command| &command.bytes);
    let (spent_before, wal_bytes) = (store.spent_bytes(), commands.clone().map(Bytes::len).sum::<usize>());
    let parting = parting(slot.epoch, slot.is_restart, slot.moved);
    let answers = store.apply(slot.checkpoint.slot(), parting, slot.checkpoint.encode(), commands)?;
    let cost = store.spent_bytes() - spent_before + wal_bytes as u64;
    let tickets = slot.commands.iter().map(|command| command.ticket).collect();
    let position = store.head().position;
    let (results_hash, time_ms) =
        store.with_machine(|it: &Machine| (it.results_hash(), it.revisions().time_ms))?;
    Ok(SlotAnswers {
        slot: slot.checkpoint.slot(),
        position,
        results_hash,
        time_ms,
        tickets,
        answers,
        parts: slot.parts.clone(),
        cost,
    })
}

/// A transfer that copies a peer's state. Only an empty store may take a state that is not ahead of its own.
pub fn catch_up(store: &Store, copying: &CatchUpPlan) -> Result<CatchUp, Malformed> {
    let CatchUpPlan { sources, is_afresh, end_of_gap } = copying;
    let catch_up = CatchUp::new(store.clone(), sources.iter().map(|peer| peer.0).collect());
    let catch_up = if let Some(slot) = end_of_gap { catch_up.stopping_at(*slot) } else { catch_up };
    let catch_up = if *is_afresh { catch_up.afresh() } else { catch_up.copying_index() };
    let checkpoint = stored_checkpoint(store)?;
    let catch_up = catch_up.yielding_to(checkpoint.members().quorum());
    Ok(if checkpoint.is_known() { catch_up.only_forward() } else { catch_up })
}

pub fn backfill(store: &Store, plan: &BackfillPlan) -> Box<dyn Transfer> {
    match plan {
        BackfillPlan::Log(peers) => {
            Box::new(Backfill::new(store.clone(), peers.iter().map(|peer| peer.0).collect()))
        }
        BackfillPlan::History(keeper) => Box::new(Regain::new(store.clone(), keeper.0)),
    }
}

/// Where the store stands, in the terms of the consensus.
pub fn stored_checkpoint(store: &Store) -> Result<Checkpoint, Malformed> {
    Checkpoint::decode(&store.head().checkpoint)
}

/// The memory that these byte strings count for against a queue's limit.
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
