//! Drives the store's catch-up and backfill, one at a time, over the simulated links.

use std::time::Duration;

use bytes::Bytes;
use quorumline_replica::consensus::MemberId;
use quorumline_storage::store::{Backfill, Transfer};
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
    /// With the peers that it asks.
    Backfill(Vec<MemberId>),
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
        let (durable_slot, holes) = (self.store.status().durable_slot, self.store.holes());
        Log { durable_slot, holes, is_catching_up: self.transfers.is_catching_up() }
    }

    pub(super) fn catch_up(&mut self, env: &mut Env, sources: &[MemberId]) {
        env.note(
            self.id.host,
            "is behind",
            format_args!("at slot {}, and asks {sources:?}", self.store.head().slot),
        );

        self.transfers.running = None;
        let catch_up = quorumline_replica::catch_up(&self.store, sources).expect("a checkpoint decodes");
        self.begin(env, Kind::CatchUp, Box::new(catch_up));
    }

    pub(super) fn review_catch_up(&mut self, env: &mut Env) {
        if self.replica.should_abandon_catch_up() {
            env.note(self.id.host, "abandons its catch-up", format_args!(""));
            self.transfers.running = None;
            self.restore(env);
        }
    }

    fn restore(&mut self, env: &Env) {
        let checkpoint = quorumline_replica::stored_checkpoint(&self.store).expect("a checkpoint decodes");
        self.calls.copied_slot = checkpoint.slot();
        self.replica.handle_restored(self.clock(env), checkpoint);
    }

    pub(super) fn backfill(&mut self, env: &mut Env) {
        let kind = Kind::Backfill(self.peers().collect());
        let is_free = self
            .transfers
            .running
            .as_ref()
            .is_none_or(|(running, _)| matches!(running, Kind::Backfill(_)) && *running != kind);
        if is_free && self.store.status().missing > 0 && self.peers().next().is_some() {
            self.transfers.running = None;
            let backfill = Backfill::new(self.store.clone(), self.peers().map(|peer| peer.0).collect());
            self.begin(env, kind, Box::new(backfill));
        }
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
        if matches!(kind, Kind::CatchUp) {
            env.note(self.id.host, "has caught up", format_args!("to slot {}", head.slot));
            env.reach(self.id.host, Moment::CatchesUp);
            self.restore(env);
            self.wake(env);
        } else {
            env.note(self.id.host, "has backfilled", format_args!(""));
        }
        self.transfers.running = None;
        Ok(reference.check_store(&self.store)?)
    }

    pub(super) fn peers(&self) -> impl Iterator<Item = MemberId> {
        self.replica.members().list.iter().map(|member| member.id).filter(|id| *id != self.id.host)
    }

    fn begin(&mut self, env: &mut Env, kind: Kind, transfer: Box<dyn Transfer>) {
        self.transfers = Transfers { running: Some((kind, transfer)), started: self.transfers.started + 1 };
        self.send_requests(env);
    }

    fn send_requests(&mut self, env: &mut Env) {
        while let Some(request) =
            self.transfers.running.as_mut().and_then(|(_, transfer)| transfer.poll_request())
        {
            let (source, transfer, id) = (MemberId(request.peer), self.transfers.started, request.id);
            let pause = if request.retry { env.plan.pace() } else { Duration::ZERO };
            match env.transit(self.id.host, source) {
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
