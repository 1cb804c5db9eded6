//! Drives the store's catch-up and backfill over the simulated links.

use std::time::Duration;

use bytes::Bytes;
use quorumline_replica::Copying;
use quorumline_replica::consensus::MemberId;
use quorumline_storage::store::Transfer;
use rand::RngExt;

use super::{Exit, Input, Process};
use crate::env::{Env, Event, ProcessId};
use crate::host::Log;
use crate::plan::Moment;
use crate::reference::Reference;

#[derive(Default)]
pub struct Transfers {
    running: Option<(Kind, Box<dyn Transfer>)>,
    /// Tells the running transfer's responses from those of earlier ones.
    started: u64,
}

#[derive(PartialEq, Eq)]
enum Kind {
    CatchUp,
    Backfill,
}

impl Transfers {
    pub fn is_catching_up(&self) -> bool {
        matches!(self.running, Some((Kind::CatchUp, _)))
    }
}

/// A request on its way to a source.
pub struct Call {
    caller: ProcessId,
    pub source: MemberId,
    transfer: u64,
    id: u64,
    bytes: Bytes,
}

impl Call {
    /// Has the source answer, if it can. Otherwise the caller gives up after a while.
    pub fn serve(self, env: &mut Env, source: Option<&Process>) {
        let willing = |source: &&Process| {
            env.now >= source.paused_until.max(source.store_stalled_until)
                && source.replica.members().get(self.caller.host).is_some()
                && source.status(env).may_serve(self.caller.host)
        };
        let bytes = source
            .filter(willing)
            .map(|source| source.store.serve(&self.bytes, source.status(env).replicated_to));
        let transit =
            env.transit(self.source, self.caller.host).filter(|_| !env.rng.random_bool(env.plan.loss / 4.0));
        let (after, bytes) = match (transit, bytes) {
            (Some(transit), Some(bytes)) => (transit, Some(bytes)),
            _ => (env.plan.pace(), None),
        };
        if bytes.is_some() {
            env.reach(self.source, Moment::Serves);
        }
        env.absorb(bytes.as_deref().unwrap_or_default());
        env.schedule(
            after,
            Event::Input(self.caller, Input::Response { transfer: self.transfer, id: self.id, bytes }),
        );
    }
}

impl Process {
    pub fn log(&self) -> Log {
        let (status, holes) = (self.store.status(), self.store.holes());
        Log {
            first: status.first,
            durable_slot: status.durable_slot,
            holes,
            is_catching_up: self.transfers.is_catching_up(),
        }
    }

    pub(super) fn catch_up(&mut self, env: &mut Env, copying: &Copying) {
        env.note(
            self.id.host,
            "is behind",
            format_args!("at slot {}, with {copying:?}", self.store.head().slot),
        );
        let catch_up = quorumline_replica::catch_up(&self.store, copying).expect("a checkpoint decodes");
        self.begin(env, Kind::CatchUp, Box::new(catch_up));
    }

    pub(super) fn backfill(&mut self, env: &mut Env, peers: &[MemberId]) {
        self.begin(env, Kind::Backfill, Box::new(quorumline_replica::backfill(&self.store, peers)));
    }

    pub(super) fn review_transfer(&mut self, env: &mut Env) {
        if self.replica.should_abandon_transfer() {
            if self.transfers.is_catching_up() {
                env.note(self.id.host, "abandons its catch-up", format_args!(""));
            }
            self.end_transfer(env);
        }
    }

    fn end_transfer(&mut self, env: &Env) {
        let (kind, transfer) = self.transfers.running.take().expect("a transfer is under way");
        if kind == Kind::Backfill {
            return self.replica.handle_backfilled(self.clock(env));
        }
        let checkpoint = quorumline_replica::stored_checkpoint(&self.store).expect("a checkpoint decodes");
        self.calls.copied_slot = checkpoint.slot();
        self.replica.handle_restored(self.clock(env), checkpoint, transfer.is_out_of_room());
    }

    pub(super) fn handle_response(
        &mut self,
        env: &mut Env,
        reference: &Reference,
        started: u64,
        id: u64,
        bytes: Option<Bytes>,
    ) -> Result<(), Exit> {
        let Some((kind, transfer)) =
            self.transfers.running.as_mut().filter(|_| started == self.transfers.started)
        else {
            return Ok(());
        };
        transfer.handle_response(id, bytes)?;
        if !transfer.is_done() {
            self.send_requests(env);
            return Ok(());
        }
        let head = self.store.head();
        if transfer.is_out_of_room() {
            env.note(self.id.host, "has no room for a transfer", format_args!(""));
        } else if matches!(kind, Kind::CatchUp) {
            env.note(self.id.host, "has caught up", format_args!("to slot {}", head.slot));
            env.reach(self.id.host, Moment::CatchesUp);
        } else {
            env.note(self.id.host, "has backfilled", format_args!(""));
        }
        self.end_transfer(env);
        self.wake(env);
        Ok(reference.check_store(&self.store)?)
    }

    pub(super) fn peers(&self) -> impl Iterator<Item = MemberId> {
        self.replica.members().list.iter().map(|member| member.id).filter(|id| *id != self.id.host)
    }

    fn begin(&mut self, env: &mut Env, kind: Kind, transfer: Box<dyn Transfer>) {
        assert!(self.transfers.running.is_none(), "replica {} runs two transfers at once", self.id.host);
        let is_done = transfer.is_done();
        self.transfers = Transfers { running: Some((kind, transfer)), started: self.transfers.started + 1 };
        if is_done { self.end_transfer(env) } else { self.send_requests(env) }
    }

    fn send_requests(&mut self, env: &mut Env) {
        while let Some(request) =
            self.transfers.running.as_mut().and_then(|(_, transfer)| transfer.poll_request())
        {
            let (source, transfer, id) = (MemberId(request.peer), self.transfers.started, request.id);
            let pause = if request.retry { env.plan.pace() } else { Duration::ZERO };
            let may_copy = self.replica.status().consensus.may_copy(source);
            match env.transit(self.id.host, source).filter(|_| may_copy) {
                Some(transit) => {
                    let call = Call { caller: self.id, source, transfer, id, bytes: request.bytes };
                    env.schedule(pause + transit, Event::Serve(call));
                }
                None => env.schedule(
                    env.plan.pace(),
                    Event::Input(self.id, Input::Response { transfer, id, bytes: None }),
                ),
            }
        }
    }
}
