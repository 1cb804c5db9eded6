//! The WAL writer and the checkpointer. A group reaches the disk only as its sync ends, or as the process dies.

use std::mem;
use std::time::Duration;

use quorumline_disk::Fault;
use quorumline_driver::Group;
use rand::RngExt;

use super::{Exit, Process};
use crate::disks::Disks;
use crate::env::{Detail, Env};
use crate::event::{Event, Input, Progress};
use crate::plan::Moment;

impl Process {
    pub(super) fn start_sync(&mut self, env: &mut Env) {
        let driver = &mut self.driver;
        if driver.writer.group().is_none() && driver.writer.begin(driver.ready.writes.drain(..)) {
            let takes = env.up_to(2 * env.plan.sync_time);
            env.schedule(takes, Event::Input(self.id, Input::Synced));
        }
    }

    pub(super) fn finish_sync(&mut self, env: &mut Env) -> Result<(), Exit> {
        let Group { records, end, keep_from } = self.writer.group().expect("a sync was started");
        let (records, end, keep_from) = (records.clone(), *end, *keep_from);
        let first_number = self.writer.wal.end();
        let is_synced = self.driver.sync(self.clock(env));
        // The records count as written even if the anchor has failed after them.
        if self.writer.wal.end() > first_number {
            self.wal_contents.add(first_number, &records);
        }
        if !is_synced? {
            env.note(self.id.host, "waits for room in its WAL", format_args!(""));
            env.schedule(env.plan.pace(), Event::Input(self.id, Input::Synced));
            return Ok(());
        }
        env.trace(Detail::Messages, self.id.host, format_args!("syncs its WAL: {keep_from}..{end}"));
        self.wal_contents.trim(keep_from);
        self.driver.trim_wal()?;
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
        if self.writer.group().is_none() && !env.plan.disks.is_empty() {
            self.writer.wal.trim_now()?;
        }
        self.driver.checkpoint::<Exit>(self.clock(env))?;
        let durable = self.store.status().durable_slot;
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
        let synced = self.writer.wal.end();
        self.heard
            .extract_if(.., move |(_, end)| end.is_some_and(|end| end <= synced))
            .map(|(progress, _)| progress)
    }

    /// Gets part of the way through the disk work in hand.
    pub fn die_at_work(&mut self, env: &mut Env, disks: &Disks) {
        disks.wal.fail_after(env.rng.random_range(0..8), Fault::Dead);
        let unwritten = self.writer.group().filter(|group| self.writer.wal.end() < group.end);
        let records = unwritten.map(|group| group.records.clone()).unwrap_or_default();
        _ = self.writer.wal.try_append(&records);
        disks.store.fail_after(env.rng.random_range(0..30), Fault::Dead);
        if env.rng.random() {
            _ = self.store.checkpoint().and_then(|_| self.store.maintain());
        }
    }
}
