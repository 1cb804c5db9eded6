//! Which runs have written to the log, and from which slot on. Two replicas can compare logs by this at any distance,
//! long after the checksums of the slots between them are gone.
//!
//! A copy of a cluster can write only through processes of its own, and each of those has a [`Run`] with a random nonce.
//! So the copy's cut names runs that the original never had, or it still names runs that the original had sealed by then.
//! It is the same idea as PostgreSQL's timeline history.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::cut::{Cut, LogPoint, Run};
use crate::limits::LINEAGE_RUNS_MAX;
use crate::members::MemberId;

/// For each member, its latest runs that have a batch in the log, oldest first, each with the slot that applied the first.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Lineage {
    /// Nothing is known of the slots before this. It is zero, unless the store is from a release that kept no lineage.
    since: u64,
    runs: Arc<BTreeMap<MemberId, Vec<(u64, Run)>>>,
}

/// Whether an earlier point belongs to our log.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Descent {
    /// Our checksum at that slot is the same. A lineage alone can never show this.
    Proven,
    /// It names the runs that we had there. So may a copy that has only settled the slots that were open when it was made.
    Ours,
    /// Nothing contradicts it, but some member has had so many runs since that we no longer know the one at that point.
    TooOld,
    Foreign,
}

impl Lineage {
    /// The lineage of a log that is known only from this point on.
    pub fn starting_at(point: &LogPoint) -> Self {
        let mut lineage = Self { since: point.slot, ..Self::default() };
        lineage.follow(point.slot, &point.cut);
        lineage
    }

    /// Notes the cut after a slot.
    pub fn follow(&mut self, slot: u64, cut: &Cut) {
        let latest = self.runs.values().map(|runs| runs.last().map(|(_, run)| *run));
        if latest.eq(cut.prefixes().map(|prefix| Some(prefix.run))) {
            return;
        }
        let members = Arc::make_mut(&mut self.runs);
        members.retain(|member, _| cut.of(*member).is_some());
        for run in cut.prefixes().map(|prefix| prefix.run) {
            let runs = members.entry(run.member).or_default();
            if runs.last().is_none_or(|(_, last)| *last != run) {
                runs.push((slot, run));
                runs.drain(..runs.len().saturating_sub(LINEAGE_RUNS_MAX));
            }
        }
    }

    /// Checks that a point names, for each member, the run that our log had at that slot.
    pub fn descent_of(&self, point: &LogPoint) -> Descent {
        let by_member = self.runs.iter().filter(|_| point.slot >= self.since).map(|(member, runs)| {
            let ours = runs.iter().rfind(|(slot, _)| *slot <= point.slot).map(|(_, run)| *run);
            match ours {
                None if runs.len() >= LINEAGE_RUNS_MAX => Descent::TooOld,
                _ if ours == point.cut.of(*member).map(|prefix| prefix.run) => Descent::Ours,
                _ => Descent::Foreign,
            }
        });
        by_member.max().unwrap_or(Descent::Ours)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::{cut, run};

    /// Member 1's run `n` writes from slot `10 n` on.
    fn after_runs(count: u64) -> Lineage {
        let mut lineage = Lineage::default();
        (10..10 * count + 10).for_each(|slot| lineage.follow(slot, &cut(run(1, slot / 10), slot)));
        lineage
    }

    fn at(slot: u64, run: Run) -> LogPoint {
        LogPoint { slot, cut: cut(run, 1) }
    }

    #[test]
    fn a_point_is_ours_only_with_the_run_that_we_had_at_its_slot() {
        let lineage = after_runs(3);
        for ours in [LogPoint::default(), at(20, run(1, 2)), at(29, run(1, 2))] {
            assert_eq!(lineage.descent_of(&ours), Descent::Ours);
        }
        let twin = Run { nonce: 7, ..run(1, 2) };
        for foreign in [at(25, twin), at(30, run(1, 2)), at(19, run(1, 2)), at(9, run(1, 1))] {
            assert_eq!(lineage.descent_of(&foreign), Descent::Foreign);
        }
    }

    #[test]
    fn it_is_bounded_and_does_not_call_foreign_what_it_never_knew_or_has_forgotten() {
        let lineage = after_runs(LINEAGE_RUNS_MAX as u64 + 1);
        assert_eq!(lineage.descent_of(&at(15, run(1, 1))), Descent::TooOld);
        assert_eq!(lineage.descent_of(&at(25, run(1, 2))), Descent::Ours);
        let upgraded = Lineage::starting_at(&at(50, run(1, 5)));
        let descents = [49, 50].map(|slot| upgraded.descent_of(&at(slot, run(1, 4))));
        assert_eq!(descents, [Descent::Ours, Descent::Foreign]);
    }
}
