//! Beginning a new [history](crate::history).

use std::ops::Range;

use super::Machine;
use crate::format::Rules;
use crate::limits::FIRST_POSITION_MAX;
use crate::revision_jump::{self, RevisionTooHigh};
use crate::rows::Row;
use crate::{Cause, Histories, History, Jump, Ledger, OldLeases};

impl Machine {
    /// The present history.
    pub fn history(&self) -> History {
        self.history_at(u64::MAX)
    }

    /// The history that holds `position`.
    pub fn history_at(&self, position: u64) -> History {
        self.histories.at(position)
    }

    pub fn histories(&self) -> &Histories {
        &self.histories
    }

    /// Begins a history with a jump in positions, and returns the present one. A proposal may be decided more than once,
    /// so one whose ID the log has had already changes nothing.
    ///
    /// The time is raised above that of the history before, and the jump always skips at least one position.
    /// The revision jumps too and is compacted, so a client that has seen a revision of another history must read afresh.
    /// After a loss the old leases [end](super::losses), and new ones are [held back](super::holding_back).
    pub fn begin_history<L: Ledger>(
        &mut self,
        proposed: History,
        cause: Cause,
        ledger: &mut L,
    ) -> Result<History, L::Error> {
        let is_repeat = |jump: &Jump| jump.history.id == proposed.id && jump.history != History::default();
        if self.histories.jumps().iter().any(is_repeat) {
            return Ok(self.history());
        }
        // A clock that is centuries ahead must not use up the positions, or leave no later time for a successor.
        let began_at_micros =
            proposed.began_at_micros.min(FIRST_POSITION_MAX).max(self.history().began_at_micros + 1);
        let history = History { began_at_micros, ..proposed };
        let (first, leases) = match cause {
            Cause::Restore { first_position, leases } => (first_position, Some(leases)),
            Cause::Guess { first_position } => (first_position, None),
            Cause::LossyMove => (began_at_micros, Some(OldLeases::default())),
            Cause::Move => (began_at_micros, None),
        };
        let gap = self.position + 1..first.max(self.position + 2);
        // One binary restores all members' folders, so a restore need not follow the rules of the backup's version.
        let is_restore = matches!(cause, Cause::Restore { .. } | Cause::Guess { .. });
        if is_restore {
            self.begin_revisions();
        }
        let revision = self.revision_jump(began_at_micros, gap.end).to;
        self.chain.begin_history(history, self.position, self.limits.recent_epochs_max(), &mut self.dirty);
        if cause == Cause::Move && self.rules() >= Rules::V0_5 {
            self.late_deletes.note_clean_move(&self.histories, gap.end, &mut self.dirty);
        }
        self.position = gap.end - 1;
        self.dirty.extend([Row::Header, self.histories.insert(Jump { history, gap: gap.clone() })]);
        if is_restore || self.rules() >= Rules::V0_4 {
            self.jump_to_revision(revision, leases, ledger)?;
        } else {
            self.move_by_earlier_rules(&gap, cause == Cause::LossyMove);
        }
        self.compact(self.revisions().current);
        Ok(history)
    }

    /// The deletes of the leases' keys take the revisions just below `revision`, so the compaction there covers them. etcd's
    /// `Election.Campaign` takes the delete of the key ahead of it for its victory, and never looks whether its own key has gone too.
    fn jump_to_revision<L: Ledger>(
        &mut self,
        revision: u64,
        leases: Option<OldLeases>,
        ledger: &mut L,
    ) -> Result<(), L::Error> {
        let ends = matches!(leases, Some(OldLeases::Ended { .. }));
        let deletes = if ends { self.leases_that_a_loss_deletes().count() as u64 } else { 0 };
        let before = revision.saturating_sub(deletes + 1).max(self.revisions().current);
        self.change_revisions(|revisions| revisions.current = before);
        leases.map_or(Ok(()), |leases| self.handle_loss(leases, ledger))?;
        self.change_revisions(|revisions| revisions.current = before + deletes + 1);
        Ok(())
    }

    /// Before cluster version 5 a log keeps none.
    pub fn rights_changes(&self) -> Option<&crate::RightsChanges> {
        (self.rules() >= Rules::V0_5).then_some(&self.rights_changes)
    }

    /// Notes that a restore has purged this key only because the history that it gave up had done so.
    pub fn note_repeated_purge(&mut self, key: &bytes::Bytes) {
        self.purges.charge(key, &crate::ServiceName::of_restore());
        self.dirty.insert(Row::Purge(key.clone()));
    }

    /// Whether a history that begins at this time and position would begin far enough above the present revision.
    pub fn check_revision_jump(&self, at_micros: u64, first_position: u64) -> Result<(), RevisionTooHigh> {
        self.revision_jump(at_micros, first_position).check()
    }

    fn revision_jump(&self, at_micros: u64, first_position: u64) -> revision_jump::RevisionJump {
        let revisions = self.revisions();
        let last_jump_micros = self.history().began_at_micros.max(self.histories.dense_from());
        revision_jump::RevisionJump::new(
            revisions.current,
            self.position..first_position.saturating_sub(1),
            last_jump_micros.max(revisions.time_ms.saturating_mul(1000))..at_micros.max(first_position),
        )
    }

    /// Before cluster version 4 a move ends no lease, and revisions go on from the position. An import can put the revision ahead of
    /// the position. At version 3 it then stays as far ahead, unless that lead is tiny beside the gap.
    fn move_by_earlier_rules(&mut self, gap: &Range<u64>, is_lossy: bool) {
        let (is_version_3, skipped) = (self.rules() >= Rules::V0_3, gap.end - gap.start);
        self.change_revisions(|revisions| {
            let lead = revisions.current.saturating_sub(gap.start - 1);
            let drops_lead = is_version_3 && (lead == 0 || lead < skipped >> 10);
            revisions.current = if drops_lead { gap.end - 1 } else { revisions.current + skipped };
        });
        self.hold_back_surviving_leases(is_lossy);
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use super::*;
    use crate::{MemoryLedger, rows};

    fn history(id: u64, began_at_micros: u64) -> History {
        History { id, began_at_micros }
    }

    #[test]
    fn each_history_jumps_once_and_sorts_after_the_last_whatever_the_clock_says() {
        let mut machine = Machine::default();
        assert_eq!(machine.history(), History::default());
        let restore = Cause::Restore { first_position: 50, leases: OldLeases::default() };
        for (proposed, cause, begun, position) in [
            (history(7, 100), restore, history(7, 100), 49),
            (history(8, 200), Cause::Move, history(8, 200), 199),
            (history(7, 900), Cause::Move, history(8, 200), 199),
            (history(9, 5), Cause::Move, history(9, 201), 200),
            (history(3, 5), restore, history(3, 202), 201),
            (history(4, u64::MAX), Cause::Move, history(4, FIRST_POSITION_MAX), FIRST_POSITION_MAX - 1),
        ] {
            let present = machine.begin_history(proposed, cause, &mut MemoryLedger::default()).unwrap();
            assert_eq!((present, machine.position()), (begun, position));
        }
        assert_eq!([0, 1, 49, 50, 200].map(|position| machine.history_at(position).id), [0, 7, 7, 8, 9]);
    }

    #[test]
    fn the_gaps_of_earlier_releases_are_kept_beside_named_histories() {
        let mut stored = BTreeMap::from_iter(Machine { position: 30, ..Machine::default() }.rows());
        stored.insert(rows::encode(&Row::Gaps), rows::encode(&vec![3..10u64, 12..20]));
        let mut machine = Machine::load(&stored).unwrap();
        assert_eq!(machine.history(), History::default());
        machine.begin_history(history(1, 100), Cause::Move, &mut MemoryLedger::default()).unwrap();
        stored.extend(machine.take_changes().into_iter().map(|(row, value)| (row, value.unwrap())));
        assert_eq!(stored, BTreeMap::from_iter(machine.rows()));

        let histories = Histories::in_rows(&stored).unwrap();
        assert_eq!(&histories, Machine::load(stored.iter().rev()).unwrap().histories());
        assert_eq!(
            [2, 3, 9, 12, 31].map(|at| histories.end_of_gap(at)),
            [None, Some(10), None, Some(20), Some(100)]
        );
        assert_eq!(histories.entries_in(&(1..101)), 2 + 2 + 11 + 1);
    }
}
