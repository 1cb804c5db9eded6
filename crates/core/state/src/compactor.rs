//! Decides when to compact, by [the setting](crate::AutoCompaction).

use std::collections::VecDeque;
use std::time::Duration;

use crate::{AutoCompaction, Machine, Resource, Scope};

/// A lookback keeps at most about so many samples, and so errs by that part of its span towards keeping more.
const SAMPLES_MAX: u32 = 512;

impl AutoCompaction {
    /// What holds without a setting. A cluster from before version 4 was promised its history until a client compacts it.
    pub fn default_of(machine: &Machine) -> Self {
        if machine.began_at_version_4() {
            Self::On { spare: Self::SPARE_DEFAULT, age: None }
        } else {
            Self::Off
        }
    }
}

/// One replica's decisions. It knows only the time that this replica has measured, so no wrong clock compacts anything.
#[derive(Default)]
pub struct Compactor {
    spared: Lookback,
    aged: Lookback,
    /// When the next compaction by age may be.
    aged_until: Duration,
}

impl Compactor {
    /// Call it about once a second, with a clock that cannot be set. Returns the revision to compact at, if any.
    pub fn tick(&mut self, now: Duration, machine: &Machine, setting: AutoCompaction) -> Option<u64> {
        let (spare, age) = match setting {
            AutoCompaction::Off => (AutoCompaction::SPARE_DEFAULT, None),
            AutoCompaction::On { spare, age } => (spare, age),
        };
        let (revisions, history) = (machine.revisions(), machine.uncompacted());
        let spared = self.spared.look(now, revisions.current, spare);
        let aged = age.and_then(|age| self.aged.look(now, revisions.current, age));
        let quota = machine.quota(&Scope::Cluster)[Resource::UncompactedBytes];
        // The operator has asked for no history at all, so none is spared.
        if quota == 0 && history.charged_bytes() > 0 {
            return Some(revisions.current);
        }
        if setting == AutoCompaction::Off || history.floor().is_none() {
            return None;
        }
        // It acts well before the last eighth, in which writers begin to be refused.
        let eighth = quota / 8;
        let is_full = history.charged_bytes() > 6 * eighth;
        let for_room =
            spared.filter(|_| is_full).and_then(|latest| history.revision_for_room(5 * eighth, latest));
        let for_age = aged.filter(|it| now >= self.aged_until && *it > revisions.compacted);
        if let Some(age) = for_age.and(age) {
            self.aged_until = now + age / 10;
        }
        for_room.max(for_age).filter(|revision| *revision > revisions.compacted)
    }
}

/// Samples of the revision, oldest first.
#[derive(Default)]
struct Lookback(VecDeque<(Duration, u64)>);

impl Lookback {
    /// Notes the present revision, and returns one that the log had reached at least `span` ago.
    fn look(&mut self, now: Duration, revision: u64, span: Duration) -> Option<u64> {
        if self.0.back().is_none_or(|(at, _)| now - *at >= span / SAMPLES_MAX) {
            self.0.push_back((now, revision));
        }
        let old = self.0.partition_point(|(at, _)| now - *at >= span);
        self.0.drain(..old.checked_sub(1)?);
        self.0.front().map(|(_, revision)| *revision)
    }
}
