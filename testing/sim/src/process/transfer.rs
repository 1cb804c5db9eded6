//! Steps the store's catch-up and backfill, and notes their progress in the trace.

use quorumline_driver::{Next, Phase};
use quorumline_replica::consensus::MemberId;

use super::{Exit, Process};
use crate::disks::Log;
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

    pub(super) fn begin_transfer(&mut self, env: &Env) {
        self.driver.send_requests(self.clock(env));
        self.finish_transfer(env);
    }

    /// Does nothing unless the transfer has ended.
    fn finish_transfer(&mut self, env: &Env) {
        if self.driver.finish_fetch(self.clock(env)) == Some(Phase::State) {
            self.calls.copied_slot = self.store.head().slot;
        }
    }

    pub(super) fn serve_peers(&mut self, env: &mut Env) {
        while self.driver.serve_peer(self.clock(env)) {
            env.reach(self.id.host, Moment::Serves);
        }
    }

    pub(super) fn advance_transfer(&mut self, env: &mut Env, reference: &Reference) -> Result<(), Exit> {
        let takes_responses = env.now >= self.store_stalled_until.max(self.transfers_stalled_until);
        while let Some(next) = self.driver.poll_inbox(takes_responses) {
            self.has_taken_response |= matches!(next, Next::Response(_));
            self.driver.advance_fetch(self.clock(env), next)?;
        }
        let Some(fetch) = self.fetch().filter(|fetch| fetch.has_ended()) else { return Ok(()) };
        if fetch.is_abandoned() {
            if self.is_catching_up() {
                env.note(self.id.host, "abandons its catch-up", format_args!(""));
            }
            self.finish_transfer(env);
            return Ok(());
        }
        if fetch.is_out_of_space() {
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
