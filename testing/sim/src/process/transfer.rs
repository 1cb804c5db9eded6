//! Steps the store's catch-up and backfill, and notes their progress in the trace.

use quorumline_replica::consensus::MemberId;

use super::{Exit, Process};
use crate::disks::Log;
use crate::driver::TransferKind;
use crate::env::Env;
use crate::plan::Moment;
use crate::reference::Reference;

impl Process {
    pub fn log(&self) -> Log {
        let (status, holes) = (self.store.status(), self.store.holes());
        Log {
            first: status.first,
            durable_slot: status.durable_slot,
            holes,
            is_catching_up: self.is_catching_up(),
        }
    }

    fn is_catching_up(&self) -> bool {
        self.driver.transfer() == Some(TransferKind::CatchUp)
    }

    pub(super) fn advance_transfer(&mut self, env: &Env) {
        if self.driver.is_transfer_done() {
            self.finish_transfer(env)
        } else {
            self.driver.send_requests(self.clock(env))
        }
    }

    pub(super) fn review_transfer(&mut self, env: &mut Env) -> Result<(), Exit> {
        if self.replica.should_abandon_transfer() {
            if self.is_catching_up() {
                env.note(self.id.host, "abandons its catch-up", format_args!(""));
            }
            self.driver.abandon_transfer()?;
            self.finish_transfer(env);
        }
        Ok(())
    }

    fn finish_transfer(&mut self, env: &Env) {
        if self.driver.end_transfer(self.clock(env)) == TransferKind::CatchUp {
            self.calls.copied_slot = self.store.head().slot;
        }
    }

    pub(super) fn serve_peers(&mut self, env: &mut Env) {
        while self.driver.serve_peer(self.clock(env)) {
            env.reach(self.id.host, Moment::Serves);
        }
    }

    pub(super) fn take_responses(&mut self, env: &mut Env, reference: &Reference) -> Result<(), Exit> {
        loop {
            let Some(taken) = self.driver.take_response() else { return Ok(()) };
            self.has_taken_response = true;
            taken?;
            if self.driver.is_transfer_done() {
                break;
            }
            self.driver.send_requests(self.clock(env));
        }
        if self.driver.is_transfer_out_of_space() {
            env.note(self.id.host, "has no room for a transfer", format_args!(""));
        } else if self.is_catching_up() {
            env.note(self.id.host, "has caught up", format_args!("to slot {}", self.store.head().slot));
            env.reach(self.id.host, Moment::CatchesUp);
        } else {
            env.note(self.id.host, "has backfilled", format_args!(""));
        }
        self.finish_transfer(env);
        self.wake(env);
        Ok(reference.check_store(&self.store)?)
    }

    pub(super) fn peers(&self) -> impl Iterator<Item = MemberId> {
        self.replica.members().list.iter().map(|member| member.id).filter(|id| *id != self.id.host)
    }
}
