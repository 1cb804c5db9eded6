//! Runs one of the store's transfers from peers.
//!
//! The store decides what to ask of whom. The replica carries the requests and the responses on its links, gives up on
//! those that take too long, and says when the whole transfer should be abandoned.

use std::collections::VecDeque;

use quorumline_replica::consensus::Malformed;
use quorumline_replica::{BackfillPlan, CatchUpPlan, Ready, Report, Response, stored_checkpoint};
use quorumline_store::{self as store, Progress, Store, Transfer};

/// What a transfer fetches.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Phase {
    /// The keyed state. Meanwhile the replica votes and takes appends, but answers only stale reads.
    State,
    /// The older part of the retained log, while the replica serves.
    Log,
    /// The uncompacted history that the store has dropped, likewise.
    History,
}

#[derive(Debug, thiserror::Error)]
#[error("cannot read the checkpoint that a peer sent: {0}")]
pub struct BadCheckpoint(#[from] Malformed);

/// What the replica has for the transfer that is under way. It runs one at a time.
#[derive(Default)]
pub struct Inbox {
    /// At most one for each open request.
    responses: VecDeque<Response>,
    should_abandon: bool,
}

pub enum Next {
    Response(Response),
    Abandon,
}

impl Inbox {
    /// Call this after each turn. Returns whether the transfer has something to do.
    pub fn take_from<T>(&mut self, ready: &mut Ready<T>) -> bool {
        self.responses.append(&mut ready.responses);
        self.should_abandon = ready.should_abandon_transfer;
        self.should_abandon || !self.responses.is_empty()
    }

    pub fn should_abandon(&self) -> bool {
        self.should_abandon
    }

    pub fn poll(&mut self) -> Option<Next> {
        if self.should_abandon { Some(Next::Abandon) } else { self.responses.pop_front().map(Next::Response) }
    }

    /// Call this before a transfer sends its first request. The one before may have left responses with the same IDs.
    pub fn clear(&mut self) {
        *self = Self::default();
    }
}

/// Until it [has ended](Self::has_ended), give the replica its requests and give it the [`Inbox`]'s next item. Then
/// [`finish`](Self::finish) it.
pub struct Fetch {
    store: Store,
    phase: Phase,
    transfer: Box<dyn Transfer>,
    is_abandoned: bool,
}

impl Fetch {
    /// Nothing may be applied until it is finished.
    pub fn catch_up(store: &Store, plan: &CatchUpPlan) -> Result<Self, BadCheckpoint> {
        let transfer = Box::new(quorumline_replica::catch_up(store, plan)?);
        Ok(Self { store: store.clone(), phase: Phase::State, transfer, is_abandoned: false })
    }

    pub fn backfill(store: &Store, plan: &BackfillPlan) -> Self {
        let phase = if matches!(plan, BackfillPlan::Log(_)) { Phase::Log } else { Phase::History };
        Self {
            store: store.clone(),
            phase,
            transfer: quorumline_replica::backfill(store, plan),
            is_abandoned: false,
        }
    }

    pub fn phase(&self) -> Phase {
        self.phase
    }

    pub fn progress(&self) -> Progress {
        self.transfer.progress()
    }

    pub fn has_ended(&self) -> bool {
        self.is_abandoned || self.transfer.is_done()
    }

    pub fn is_abandoned(&self) -> bool {
        self.is_abandoned
    }

    /// Whether it has ended because the disk budget refused a write.
    pub fn is_out_of_space(&self) -> bool {
        self.transfer.is_out_of_space()
    }

    pub fn poll_request(&mut self) -> Option<Report> {
        if self.has_ended() { None } else { self.transfer.poll_request().map(Report::Asks) }
    }

    /// Writes to the disk, and fails only if the store has.
    pub fn handle(&mut self, next: Next) -> Result<(), store::Error> {
        match next {
            Next::Response(response) => {
                self.transfer.set_window(response.window);
                self.transfer.handle_response(response.id, response.into_body())
            }
            Next::Abandon => {
                self.is_abandoned = true;
                self.transfer.abandon()
            }
        }
    }

    pub fn finish(self) -> Result<Report, BadCheckpoint> {
        let is_out_of_space = self.is_out_of_space();
        drop(self.transfer);
        Ok(match self.phase {
            Phase::State => Report::CaughtUp { checkpoint: stored_checkpoint(&self.store)?, is_out_of_space },
            Phase::Log | Phase::History => Report::Backfilled { is_out_of_space },
        })
    }
}
