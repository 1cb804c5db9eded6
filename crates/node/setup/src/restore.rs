//! Where a restored log goes on.
//!
//! The old cluster used positions after the backup's, and nobody can say how many. Other restores may have used more.
//! A new position must be above all of those, since positions are fencing tokens too. The one thing that restores have in
//! common is the time of day, so each goes on from the microseconds since 1970. A log then stays below every later
//! restore as long as it averages under a million entries a second, and JSON's numbers hold its positions until about 2220.

use std::io::Read;
use std::path::Path;
use std::sync::OnceLock;
use std::time::Duration;

use anyhow::{Result, ensure};
use quorumline_state::limits::{FIRST_POSITION_MAX, REVISION_EPOCH_MICROS};
use quorumline_state::{Cause, History, Machine, OldLeases};
use quorumline_store::{Store, Trailer};

use super::guesses::Guesses;
use super::losses::{LeaseChoice, refusal_to_end};

/// A clock that says less has not been set.
const CLOCK_MIN: Duration = Duration::from_micros(REVISION_EPOCH_MICROS);

/// Gives a backup's plain bytes from their start, each time that it is called.
type Open<'a> = &'a dyn Fn() -> Result<Box<dyn Read>>;

#[derive(Clone, Copy)]
pub struct Backup<'a> {
    pub path: &'a Path,
    pub open: Open<'a>,
    /// The history that the restore begins. Every founder gets the same.
    pub history: History,
    /// The position of the first new entry.
    pub first_position: u64,
    /// For how long the new cluster grants no lease, if the operator has chosen that.
    pub hold_leases_ms: Option<u64>,
    pub leases: Option<LeaseChoice>,
    /// Gets the list with which a survivor's backup ends.
    pub guesses: Option<&'a OnceLock<Guesses>>,
    /// The backup is of a store in which this restore has already [begun its history](Self::begin_history).
    pub is_begun: bool,
}

impl<'a> Backup<'a> {
    /// Plans the restore of a backup that ends at `position`. `now` counts from 1970. `chosen` is a first position that the
    /// operator gave, which stands in for the clock.
    pub fn new(
        path: &'a Path,
        open: Open<'a>,
        position: u64,
        now: Duration,
        chosen: Option<u64>,
    ) -> Result<Self> {
        let first_position = first_position(position, now, chosen)?;
        // Restores sort by the clock whatever their positions are, unless it cannot be right.
        let began_at_micros = self::first_position(0, now, None).unwrap_or(first_position);
        let history = History { id: rand::random(), began_at_micros };
        Ok(Self {
            path,
            open,
            history,
            first_position,
            hold_leases_ms: None,
            leases: None,
            guesses: None,
            is_begun: false,
        })
    }

    /// A wait of zero says that the old holders have stopped, as keeping the leases does.
    pub fn old_leases(&self) -> OldLeases {
        match (self.leases, self.hold_leases_ms) {
            (Some(LeaseChoice::Keep), _) | (None, Some(0)) => OldLeases::Kept,
            (_, wait_ms) => OldLeases::Ended { wait_ms },
        }
    }

    /// Raises a store that was imported from this backup to the newest cluster version, and begins its history. `rest` is
    /// what the import has left of the file.
    pub fn begin_history(&self, store: &Store, rest: impl Read) -> Result<()> {
        if self.is_begun {
            return Ok(());
        }
        let guesses = Trailer::read(rest)?.into();
        self.guesses.inspect(|list| _ = list.set(guesses));
        store.with_machine(|machine| self.check(machine))??;
        let cause = Cause::Restore { first_position: self.first_position, leases: self.old_leases() };
        Ok(store.begin_history(self.history, cause, Some(quorumline_version::supported().newest))?)
    }

    fn check(&self, machine: &Machine) -> Result<()> {
        machine.check_revision_jump(self.history.began_at_micros, self.first_position)?;
        let OldLeases::Ended { wait_ms } = self.old_leases() else { return Ok(()) };
        ensure!(
            wait_ms.is_some() || !machine.has_unrecorded_leases(),
            "this backup is from before cluster version 3, and does not know how long its cluster's leases were. Give the longest \
             time to live with --hold-leases, or --keep-leases if you know that all of the old cluster's holders have stopped"
        );
        refusal_to_end(machine.long_leases(), false).filter(|_| self.leases.is_none()).map_or(Ok(()), Err)
    }
}

/// Where a log that ends at `last_position` goes on, after a restore or a move.
pub fn first_position(last_position: u64, now: Duration, chosen: Option<u64>) -> Result<u64> {
    let first = chosen.unwrap_or(now.as_micros().try_into().unwrap_or(u64::MAX));
    let is_valid = first > last_position.saturating_add(1) && first <= FIRST_POSITION_MAX;
    ensure!(
        chosen.is_some() || is_valid && now >= CLOCK_MIN,
        "a restored or moved log goes on from the time in microseconds, which must lie above every position that was ever \
         used. This machine's clock says {first}, and the log ends at {last_position}. Set the clock, or give \
         a position that is high enough with --first-position"
    );
    ensure!(
        is_valid,
        "--first-position must leave a gap after the log's position {last_position}, and be at most \
         {FIRST_POSITION_MAX}"
    );
    Ok(first)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_clock_that_cannot_be_right_is_refused_unless_the_operator_stands_in_for_it() {
        let (now, micros) = (CLOCK_MIN + Duration::from_secs(1), 1_767_225_601_000_000);
        assert_eq!(first_position(7, now, None).unwrap(), micros);
        for (backup_position, now) in [(7, Duration::from_secs(60)), (micros, now), (7, Duration::MAX)] {
            assert!(first_position(backup_position, now, None).is_err());
            assert_eq!(first_position(backup_position, now, Some(micros + 2)).unwrap(), micros + 2);
        }
        assert!([0, 8, u64::MAX].iter().all(|&chosen| first_position(7, now, Some(chosen)).is_err()));
    }
}
