//! Drives the store's catch-up and backfill and serves those of peers.

use quorumline_replica::CatchUpPlan;
use quorumline_replica::consensus::MemberId;
use quorumline_storage::store::Transfer;

use super::{Exit, Process};
use crate::env::Env;
use crate::host::Log;
use crate::plan::Moment;
use crate::reference::Reference;

#[derive(Default)]
pub struct Transfers {
    running: Option<(Kind, Box<dyn Transfer>)>,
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

    pub(super) fn catch_up(&mut self, env: &mut Env, copying: &CatchUpPlan) {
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

    pub(super) fn review_transfer(&mut self, env: &mut Env) -> Result<(), Exit> {
        if self.replica.should_abandon_transfer() {
            if self.transfers.is_catching_up() {
                env.note(self.id.host, "abandons its catch-up", format_args!(""));
            }
            self.transfers.running.iter_mut().try_for_each(|(_, transfer)| transfer.abandon())?;
            self.end_transfer(env);
        }
        Ok(())
    }

    fn end_transfer(&mut self, env: &Env) {
        let (kind, transfer) = self.transfers.running.take().expect("a transfer is under way");
        if kind == Kind::Backfill {
            return self.replica.handle_backfilled(self.clock(env));
        }
        let checkpoint = quorumline_replica::stored_checkpoint(&self.store).expect("a checkpoint decodes");
        self.calls.copied_slot = checkpoint.slot();
        self.replica.handle_restored(self.clock(env), checkpoint, transfer.is_out_of_space());
    }

    pub(super) fn serve_peers(&mut self, env: &mut Env) {
        while let Some(question) = self.replica.poll_question(self.clock(env)) {
            let answer = self.store.serve(&question.body, self.status(env).replicated_to);
            env.reach(self.id.host, Moment::Serves);
            self.replica.handle_answer(question.ticket, answer);
        }
    }

    pub(super) fn take_responses(&mut self, env: &mut Env, reference: &Reference) -> Result<(), Exit> {
        let transfer = loop {
            let Some((_, transfer)) = &mut self.transfers.running else { return Ok(()) };
            let Some(response) = self.replica.poll_response() else { return Ok(()) };
            self.has_taken_response = true;
            transfer.handle_response(response.id, response.into_body())?;
            if transfer.is_done() {
                break transfer;
            }
            self.send_requests(env);
        };
        let head = self.store.head();
        if transfer.is_out_of_space() {
            env.note(self.id.host, "has no room for a transfer", format_args!(""));
        } else if self.transfers.is_catching_up() {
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
        self.transfers.running = Some((kind, transfer));
        if is_done { self.end_transfer(env) } else { self.send_requests(env) }
    }

    fn send_requests(&mut self, env: &Env) {
        while let Some(request) =
            self.transfers.running.as_mut().and_then(|(_, transfer)| transfer.poll_request())
        {
            self.replica.ask(self.clock(env), request);
        }
    }
}
