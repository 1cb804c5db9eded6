//! Beginning a new [history](crate::history).

use std::ops::Range;

use super::Machine;
use crate::format::Rules;
use crate::limits::FIRST_POSITION_MAX;
use crate::rows::Row;
use crate::{Cause, Histories, History, Jump};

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
    /// New leases are [held back](Self::hold_back_leases).
    pub fn begin_history(&mut self, proposed: History, cause: Cause) -> History {
        let is_repeat = |jump: &Jump| jump.history.id == proposed.id && jump.history != History::default();
        if self.histories.jumps().iter().any(is_repeat) {
            return self.history();
        }
        // A clock that is centuries ahead must not use up the positions, or leave no later time for a successor.
        let began_at_micros =
            proposed.began_at_micros.min(FIRST_POSITION_MAX).max(self.history().began_at_micros + 1);
        let history = History { began_at_micros, ..proposed };
        let first = match cause {
            Cause::Restore { first_position } => first_position,
            Cause::Move | Cause::LossyMove => began_at_micros,
        };
        let gap = self.position + 1..first.max(self.position + 2);
        self.chain.begin_history(history, self.position, self.limits.recent_epochs_max(), &mut self.dirty);
        // One binary restores all members' folders, so a restore need not follow the rules of the backup's version.
        let is_restore = matches!(cause, Cause::Restore { .. });
        if is_restore {
            self.begin_revisions();
        }
        let has_new_rules = is_restore || self.rules() >= Rules::V0_3;
        self.position = gap.end - 1;
        self.change_revisions(|revisions| match has_new_rules {
            true => revisions.current = revision_after(revisions.current, &gap),
            false => revisions.current += gap.end - gap.start,
        });
        self.compact(self.revisions().current);
        self.dirty.extend([Row::Header, self.histories.insert(Jump { history, gap })]);
        self.begin_hold_back(None, cause == Cause::LossyMove, has_new_rules);
        history
    }
}

/// A cluster makes at most one revision for each position. So a history whose revision begins at its position sorts after every
/// earlier one, whatever backups they came from. An import can put the revision ahead of the position. It then stays as far ahead,
/// unless that lead is tiny beside the gap.
fn revision_after(revision: u64, gap: &Range<u64>) -> u64 {
    let position = gap.end - 1;
    let lead = revision.saturating_sub(gap.start - 1);
    if lead < (gap.end - gap.start) >> 10 { position } else { position + lead }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use super::*;
    use crate::rows;

    fn history(id: u64, began_at_micros: u64) -> History {
        History { id, began_at_micros }
    }

    #[test]
    fn each_history_jumps_once_and_sorts_after_the_last_whatever_the_clock_says() {
        let mut machine = Machine::default();
        assert_eq!(machine.history(), History::default());
        let restore = Cause::Restore { first_position: 50 };
        for (proposed, cause, begun, position) in [
            (history(7, 100), restore, history(7, 100), 49),
            (history(8, 200), Cause::Move, history(8, 200), 199),
            (history(7, 900), Cause::Move, history(8, 200), 199),
            (history(9, 5), Cause::Move, history(9, 201), 200),
            (history(3, 5), restore, history(3, 202), 201),
            (history(4, u64::MAX), Cause::Move, history(4, FIRST_POSITION_MAX), FIRST_POSITION_MAX - 1),
        ] {
            assert_eq!((machine.begin_history(proposed, cause), machine.position()), (begun, position));
        }
        assert_eq!([0, 1, 49, 50, 200].map(|position| machine.history_at(position).id), [0, 7, 7, 8, 9]);
    }

    #[test]
    fn the_gaps_of_earlier_releases_are_kept_beside_named_histories() {
        let mut stored = BTreeMap::from_iter(Machine { position: 30, ..Machine::default() }.rows());
        stored.insert(rows::encode(&Row::Gaps), rows::encode(&vec![3..10u64, 12..20]));
        let mut machine = Machine::load(&stored).unwrap();
        assert_eq!(machine.history(), History::default());
        machine.begin_history(history(1, 100), Cause::Move);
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
