//! The WAL writer and the checkpointer. A group reaches the disk only as its sync ends, or as the process dies.

use std::mem;
use std::time::Duration;

use quorumline_disk::Fault;
use quorumline_replica::consensus::Write;
use rand::RngExt;

use super::{Exit, Process};
use crate::disks::Disks;
use crate::driver::records;
use crate::env::{Detail, Env};
use crate::event::{Event, Input, Progress};
use crate::plan::Moment;

impl Process {
    pub(super) fn start_sync(&mut self, env: &mut Env) {
        if self.syncing.is_empty() && !self.queued.is_empty() {
            self.syncing = mem::take(&mut self.queued);
            let takes = env.up_to(2 * env.plan.sync_time);
            env.schedule(takes, Event::Input(self.id, Input::Synced));
        }
    }

    pub(super) fn finish_sync(&mut self, env: &mut Env) -> Result<(), Exit> {
        let group = mem::take(&mut self.syncing);
        let &Write { end, keep_from, .. } = group.last().expect("a sync was started");
        let first_number = self.wal.end();
        let is_synced = self.driver.sync(&group);
        // The records count as written even if the anchor has failed after them.
        if self.wal.end() > first_number {
            self.wal_contents.add(first_number, &records(&group));
        }
        if !is_synced? {
            env.note(self.id.host, "waits for room in its WAL", format_args!(""));
            self.syncing = group;
            env.schedule(env.plan.pace(), Event::Input(self.id, Input::Synced));
            return Ok(());
        }
        env.trace(Detail::Messages, self.id.host, format_args!("syncs its WAL: {keep_from}..{end}"));
        self.driver.replica.handle_synced(self.clock(env), end);
        self.wal_contents.trim(keep_from);
        self.wal.trim(keep_from)?;
        env.reach(self.id.host, Moment::Syncs);
        if mem::replace(&mut self.kept_from, keep_from) < keep_from {
            env.reach(self.id.host, Moment::Trims);
        }
        self.start_sync(env);
        self.wake(env);
        Ok(())
    }

    pub(super) fn checkpoint_within(&mut self, env: &mut Env, after: Duration) {
        if self.checkpoint_at.is_none_or(|at| at > env.now + after) {
            self.checkpoint_at = Some(env.now + after);
            env.schedule(after, Event::Input(self.id, Input::Checkpoint));
        }
    }

    pub(super) fn checkpoint(&mut self, env: &mut Env) -> Result<(), Exit> {
        // The server's WAL writer does this when it has been idle for a while.
        if self.syncing.is_empty() && !env.plan.disks.is_empty() {
            self.wal.trim_now()?;
        }
        let durable = self.driver.checkpoint()?;
        env.trace(Detail::Messages, self.id.host, format_args!("syncs its store at slot {durable}"));
        while env.rng.random_ratio(7, 8) && self.store.maintain()? {}
        if env.rng.random_ratio(1, 8) {
            self.store.scrub()?;
        }
        let next = env.up_to(2 * env.plan.checkpoint_interval);
        self.checkpoint_within(env, next);
        Ok(())
    }

    /// Takes what this process has heard of watched disks and has since synced.
    pub fn poll_remembered(&mut self) -> impl Iterator<Item = Progress> {
        let synced = self.wal.end();
        self.heard
            .extract_if(.., move |(_, end)| end.is_some_and(|end| end <= synced))
            .map(|(progress, _)| progress)
    }

    /// Gets part of the way through the disk work in hand.
    pub fn die_at_work(&mut self, env: &mut Env, disks: &Disks) {
        disks.wal.fail_after(env.rng.random_range(0..8), Fault::Dead);
        if self.syncing.last().is_none_or(|last| self.wal.end() < last.end) {
            _ = self.driver.wal.try_append(&records(&self.syncing));
        }
        disks.store.fail_after(env.rng.random_range(0..30), Fault::Dead);
        if env.rng.random() {
            _ = self.store.checkpoint().and_then(|_| self.store.maintain());
        }
    }
}
