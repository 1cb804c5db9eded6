//! The revision at which a restore or a move goes on.

use super::*;

/// A day in 2027, in microseconds.
const NOW: u64 = 1_800_000_000_000_000;
const DAY: u64 = 86_400_000_000;
const TICKS_NOW: u64 = (NOW - limits::REVISION_EPOCH_MICROS) / 10;

fn at_revision(mut log: Log, revision: u64) -> Log {
    log.ask("root", Operation::SkipToRevision { revision });
    log
}

fn revision(log: &Log) -> u64 {
    log.machine.revisions().current
}

/// A log that release 0.2.0 restored a day ago, and whose revision it kept ahead of the position.
fn with_16_digits(lead: u64) -> Log {
    let moved = Log::at(ClusterVersion::V3, Limits::default()).after(NOW - DAY, Cause::Move);
    at_revision(moved, NOW - DAY - 1 + lead)
}

#[test]
fn revisions_have_at_most_14_digits_until_2057() {
    const START_OF_2057: u64 = 2_745_532_800_000_000;
    let restored = Log::default().restored(NOW);
    assert_eq!(revision(&restored), TICKS_NOW);
    for later in [restored.restored(START_OF_2057), restored.after(START_OF_2057, Cause::Move)] {
        assert!((TICKS_NOW + 1..10u64.pow(14)).contains(&revision(&later)));
    }
}

#[test]
fn a_later_restore_has_higher_revisions_whichever_backup_it_is_of() {
    for (version, imported) in
        [(ClusterVersion::V3, 0), (ClusterVersion::NEWEST, 0), (ClusterVersion::NEWEST, 1 << 32)]
    {
        let older = at_revision(Log::at(version, Limits::default()), imported);
        let mut newer = older.clone();
        newer.ask("root", Operation::Append(batch(vec![put("k", ""); 1000])));
        (0..50)
            .for_each(|number| _ = newer.ask("root", losses::acquire(&format!("lock/{number}"), 9000, true)));
        let backups = [older.clone(), newer.clone(), newer.restored(NOW - 500), older];
        let restore = |(log, later): (&Log, u64)| revision(&log.restored(NOW + 100 * later));
        let revisions = Vec::from_iter(backups.iter().zip(0..).map(restore));
        assert_eq!(revisions, [0, 10, 20, 30].map(|ticks| TICKS_NOW + ticks));
    }
}

#[test]
fn a_log_with_16_digits_goes_on_from_its_new_position_whatever_its_lead() {
    for lead in [0, 50_000_000, 1 << 32] {
        let log = with_16_digits(lead);
        assert_eq!(log.machine.check_revision_jump(NOW, NOW), Ok(()));
        assert_eq!(revision(&log.restored(NOW)), NOW - 1);
    }
}

#[test]
fn a_jump_is_refused_until_the_clock_has_gained_twice_the_revisions_lead() {
    let mut a_day_ago = Log::default();
    a_day_ago.run(&Command::Time { ms: (NOW - DAY) / 1000 });
    for log in [with_16_digits(DAY * 3 / 4), at_revision(a_day_ago, TICKS_NOW - DAY / 40)] {
        let least = log.machine.check_revision_jump(NOW, NOW).unwrap_err().least_first_position;
        assert_eq!(least, NOW + DAY / 2);
        assert!(log.machine.check_revision_jump(least - 1, least - 1).is_err());
        for (at, first_position) in [(least, least), (NOW, least)] {
            assert_eq!(log.machine.check_revision_jump(at, first_position), Ok(()));
        }
    }
}

#[test]
fn a_move_that_does_not_clear_the_revision_still_raises_and_compacts_it() {
    let log = at_revision(Log::default(), 5000).after(1000, Cause::Move);
    assert_eq!(log.machine.refusal_of_revision(5000), Some(Outcome::Compacted { revision: 5001 }));
}

#[test]
fn a_backup_from_before_there_were_revisions_is_compacted_by_its_restore() {
    let mut old = Log::at(ClusterVersion::FIRST, Limits::default());
    let mut command = Request::append(id(0, 0, 1), vec![put("k", ""); 3]).encode().1.to_vec();
    command[0] = 4;
    old.machine.apply(&command.into(), &mut old.ledger).unwrap();
    assert_eq!(old.restored(1000).machine.refusal_of_revision(5), Some(Outcome::Compacted { revision: 999 }));
}
