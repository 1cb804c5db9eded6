//! The log's revision, its compaction point and its time, and the metadata that entries get from them.

use std::ops::Range;

use super::{Machine, Terms};
use crate::format::Rules;
use crate::limits::LONGEST_LEASED_KEYS_MAX;
use crate::revisions::Revisions;
use crate::rows::Row;
use crate::{Latest, LeaseId, Limits, Meta, Outcome, Place, Resource, Scope, Trace, Uncompacted, Write};

impl Machine {
    /// Until a log has revisions of its own, each position counts as one.
    pub fn revisions(&self) -> Revisions {
        self.revisions.unwrap_or(Revisions { current: self.position.max(1), compacted: 0, time_ms: 0 })
    }

    /// 0 until the log is first compacted.
    pub fn compacted_revision(&self) -> u64 {
        self.revisions().compacted
    }

    /// Why the keys cannot be read as of this revision, if they cannot.
    pub fn refusal_of_revision(&self, revision: u64) -> Option<Outcome> {
        let Revisions { current, compacted, .. } = self.revisions();
        if revision > current {
            return Some(Outcome::FutureRevision { revision: current });
        }
        (revision < compacted).then_some(Outcome::Compacted { revision: compacted })
    }

    /// For a follower: takes in what its source had at the position that it has just followed it to.
    pub fn follow_revisions(&mut self, theirs: Revisions) {
        let ours = self.revisions.get_or_insert(theirs);
        ours.current = ours.current.max(theirs.current);
        ours.compacted = ours.compacted.max(theirs.compacted);
        ours.time_ms = ours.time_ms.max(theirs.time_ms);
        self.dirty.insert(Row::Header);
    }

    /// For a follower whose revision may be too high: its source has this one at a position that is no earlier.
    pub fn limit_revision(&mut self, revision: u64) {
        let ours = self.revisions();
        if ours.current > revision {
            self.revisions =
                Some(Revisions { current: revision, compacted: ours.compacted.min(revision), ..ours });
            self.dirty.insert(Row::Header);
        }
    }

    /// Revisions begin with the first command whose rules have them. No earlier build applies that command, so every
    /// replica begins at the same one, however much of the log it applies again after its upgrade.
    pub(super) fn begin_revisions(&mut self) {
        if self.revisions.is_none() {
            self.revisions = Some(self.revisions());
            if self.limits.leased_keys_max == LONGEST_LEASED_KEYS_MAX {
                self.limits.leased_keys_max = Limits::default().leased_keys_max;
            }
            self.dirty.insert(Row::Header);
        }
    }

    /// Does nothing before revisions have begun.
    pub(super) fn change_revisions(&mut self, change: impl FnOnce(&mut Revisions)) {
        if let Some(revisions) = &mut self.revisions {
            change(revisions);
            self.dirty.insert(Row::Header);
        }
    }

    /// The spans of time, in order, as of which nothing may be read, because the entries of then are dated later.
    pub fn standstills(&self) -> &[Range<u64>] {
        &self.standstills.spans
    }

    /// For a follower: takes in its source's [`Self::standstills`].
    pub fn follow_standstills(&mut self, spans: &[Range<u64>]) {
        if self.rules() >= Rules::V0_4 && self.standstills.spans != spans {
            self.standstills.spans = spans.to_vec();
            self.dirty.insert(Row::Standstills);
        }
    }

    /// A jump that nobody has measured ages no stream. While the log's time then stands still, streams and purges go on aging.
    pub(super) fn take_stamp(&mut self, ms: u64, measured_ms: u64, is_behind: bool, rules: Rules) {
        let before_ms = self.revisions().time_ms;
        if rules >= Rules::V0_4 && before_ms == 0 && ms > 0 {
            self.standstills.first_ms = ms;
            self.dirty.insert(Row::Standstills);
        } else if rules >= Rules::V0_4 && is_behind && ms < before_ms {
            self.standstills.note(ms, self.skipped_time.start_of_span(ms), before_ms, &mut self.dirty);
        }
        self.change_revisions(|revisions| revisions.time_ms = before_ms.max(ms));
        if ms > before_ms {
            let unmeasured_ms = (ms - before_ms).saturating_sub(measured_ms);
            self.streams.disregard(unmeasured_ms, &mut self.dirty);
            if before_ms > 0 {
                self.skipped_time.handle_move(before_ms..before_ms + unmeasured_ms, &mut self.dirty);
            }
        } else if is_behind
            && let passed_ms @ 1.. = self.skipped_time.pass(ms, measured_ms, before_ms, &mut self.dirty)
        {
            self.streams.age(passed_ms, &mut self.dirty);
            self.purges.age(passed_ms, before_ms, &mut self.dirty);
        }
        self.streams.expire(self.revisions().time_ms, &mut self.dirty);
    }

    pub fn uncompacted(&self) -> &Uncompacted {
        &self.uncompacted
    }

    /// A request that began after this position and revision has replaced so many bytes.
    #[inline]
    pub(super) fn note_history(&mut self, before: (u64, u64), bytes: u64, terms: Terms) {
        if (terms.keeps_history || self.uncompacted.floor().is_some()) && self.revisions().current > before.1
        {
            if let Some(writer) = terms.writer.filter(|_| terms.keeps_history && terms.rules >= Rules::V0_4) {
                self.uncompacted.charge(writer, bytes, self.history_quota());
            }
            self.uncompacted.note(before, bytes, terms.keeps_history, self.history_quota());
            self.dirty.insert(Row::Uncompacted);
        }
    }

    pub(super) fn history_quota(&self) -> u64 {
        self.quota(&Scope::Cluster)[Resource::UncompactedBytes]
    }

    pub(super) fn compact(&mut self, revision: u64) {
        self.change_revisions(|revisions| revisions.compacted = revision);
        self.uncompacted.compact(revision);
        self.dirty.extend(self.uncompacted.floor().map(|_| Row::Uncompacted));
    }

    pub(super) fn judge_compaction(&self, revision: u64) -> Option<Outcome> {
        match self.revisions().compacted {
            compacted if revision <= compacted => Some(Outcome::Compacted { revision: compacted }),
            _ => self.refusal_of_revision(revision),
        }
    }

    /// The outcome of a request that has just been carried out, and whose entries begin at `first`.
    pub(super) fn transacted(&self, first: u64, steps: Vec<crate::Step>) -> Outcome {
        Outcome::Transacted(Box::new(Trace {
            first,
            revision: self.revisions().current,
            steps: steps.into(),
        }))
    }

    /// The metadata of the entry that `write` makes in place of `replaced`.
    pub(super) fn meta_of(
        &self,
        write: &Write,
        lease: Option<LeaseId>,
        replaced: Option<&Latest>,
        terms: Terms,
    ) -> Option<Meta> {
        let Revisions { current: revision, time_ms, .. } = self.revisions?;
        let (create_revision, version) = match replaced {
            _ if write.key.is_none() || write.value.is_none() => (0, 0),
            Some(latest) => (latest.create_revision, latest.version + 1),
            None => write.origin.as_deref().map_or((revision, 1), |it| (it.create_revision, it.version)),
        };
        let (author, lease_end) = (terms.author.clone(), terms.lease_end);
        let (purged_by, place) = (if terms.purges { self.position + 1 } else { 0 }, Place::default());
        Some(Meta { revision, create_revision, version, lease, author, time_ms, lease_end, purged_by, place })
    }
}
