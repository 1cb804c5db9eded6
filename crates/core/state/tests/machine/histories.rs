//! What a restore or a move does to leases and revisions.

use super::*;

const HOLD_BACK: LeaseId = LeaseId::Token(HOLD_BACK_TOKEN);

fn grant(id: u64, ttl_ms: u64) -> Operation {
    Operation::Grant { id: Some(id), ttl_ms }
}

fn acquire(key: &str, ttl_ms: u64, guarded: bool) -> Operation {
    Operation::Acquire { key: bytes(key), value: bytes(""), ttl_ms, guarded }
}

fn fenced(token: u64) -> Operation {
    Operation::Append(Batch { holding: Some(token), ..batch([put("work", "")]) })
}

impl Log {
    fn restored(&self, first_position: u64) -> Self {
        let mut log = self.clone();
        let history = History { id: first_position, began_at_micros: first_position };
        log.machine.begin_history(history, Cause::Restore { first_position });
        log.machine.hold_back_leases(None);
        Self { machine: Machine::load(log.machine.rows()).unwrap(), ..log }
    }

    fn moved(&self) -> Self {
        let mut log = self.clone();
        log.machine.begin_history(History { id: 1, began_at_micros: 1000 }, Cause::Move);
        Self { machine: Machine::load(log.machine.rows()).unwrap(), ..log }
    }

    /// The seconds of the stages that end before this operation is taken. No other lease runs out meanwhile.
    fn wait_for(&self, operation: &Operation) -> u64 {
        let (mut log, mut served_ms) = (self.clone(), 0);
        while let Outcome::HeldBack { .. } = log.ask("root", operation.clone()) {
            let stage = log.machine.lease(HOLD_BACK).unwrap().clone();
            log.run(&Command::expiry(HOLD_BACK, stage.renewals));
            served_ms += stage.ttl_ms;
        }
        served_ms / 1000
    }
}

#[test]
fn a_new_lease_of_any_kind_waits_for_its_own_time_to_live() {
    for log in [Log::default().restored(1000), Log::default().moved()] {
        for (seconds, waits) in [(5, 30..31), (3600, 3600..4500)] {
            let ms = 1000 * seconds;
            for operation in [grant(1, ms), acquire("job", ms, false), acquire("job", ms, true)] {
                assert!(waits.contains(&log.wait_for(&operation)), "{operation:?}");
            }
        }
        assert_eq!(log.wait_for(&grant(1, limits::GRANTED_TTL_MS_MAX)), 30);
    }
}

#[test]
fn a_granted_lease_waits_for_the_longest_that_the_log_has_seen_and_a_lock_does_not() {
    let (mut ended, mut from_before_the_raise) =
        (Log::default(), Log::at(ClusterVersion::FIRST, Limits::default()));
    for log in [&mut ended, &mut from_before_the_raise] {
        log.ask("root", grant(1, 100_000));
        log.ask("root", grant(2, limits::GRANTED_TTL_MS_MAX));
    }
    ended.ask("root", Operation::Revoke { id: 1 });
    from_before_the_raise.machine.adopt_cluster_version(ClusterVersion::V3).unwrap();
    for log in [ended.restored(1000), from_before_the_raise.restored(1000)] {
        assert!((100..125).contains(&log.wait_for(&grant(3, 2000))));
        assert_eq!(log.wait_for(&acquire("job", 2000, true)), 30);
    }
}

/// The old cluster may have ended each of these, and given its lock to another.
#[test]
fn nobody_is_told_that_they_hold_a_lease_from_before() {
    let mut old = Log::default();
    let claim = Operation::Claim(Claim {
        key: bytes("c"),
        value: bytes(""),
        ttl_ms: 9000,
        waiter: 8,
        place_ttl_ms: 1000,
    });
    for operation in [acquire("a", 9000, false), acquire("b", 9000, true), claim.clone(), grant(7, 9000)] {
        old.ask("root", operation);
    }
    let expiring = Write { lease: Some(Tie::Ttl(9000)), ..put("d", "") };
    old.ask("root", append(expiring.clone()));
    let tied = Write { lease: Some(Tie::Granted(7)), ..put("lock/7", "") };
    let in_txn =
        transact(Txn::of(vec![Op::Put { write: tied.clone(), keeps_value: false, keeps_lease: false }]));
    let keep_alive = Operation::KeepAlive { ids: vec![7] };
    let uses = [Operation::Renew { token: 1 }, fenced(1), claim, keep_alive, append(tied), in_txn];
    let others = [
        append(expiring),
        Operation::Renew { token: 4 },
        Operation::Release { token: 1, force: false },
        Operation::Revoke { id: 7 },
    ];
    for (log, guarded_wait) in [(old.restored(1000), 30), (old.moved(), 0)] {
        assert_eq!(uses.each_ref().map(|it| log.wait_for(it)), [30; 6]);
        assert_eq!(others.each_ref().map(|it| log.wait_for(it)), [0; 4]);
        assert_eq!([Operation::Renew { token: 2 }, fenced(2)].map(|it| log.wait_for(&it)), [guarded_wait; 2]);
        assert!(!log.machine.is_unaged(log.machine.lease(LeaseId::Granted(7)).unwrap()));
    }
}

#[test]
fn at_version_2_a_replica_holds_grants_and_renewals_back_by_itself() {
    let mut old = Log::at(ClusterVersion::FIRST, Limits::default());
    old.ask("root", acquire("a", 9000, false));
    old.ask("root", grant(7, 9000));
    let log = old.restored(1000);
    for operation in [grant(8, 9000), Operation::KeepAlive { ids: vec![7] }, Operation::Renew { token: 1 }] {
        assert_eq!(
            log.machine.unrecorded_hold_back(&operation),
            Some(Outcome::HeldBack { total_ms: 30_000 })
        );
        assert_eq!((old.machine.unrecorded_hold_back(&operation), log.wait_for(&operation)), (None, 0));
    }
}

#[test]
fn a_later_restore_has_higher_revisions_whichever_backup_it_is_of() {
    const NOW: u64 = 1_800_000_000_000_000;
    for (version, imported) in
        [(ClusterVersion::FIRST, 0), (ClusterVersion::V3, 0), (ClusterVersion::V3, 1 << 32)]
    {
        let mut older = Log::at(version, Limits::default());
        older.ask("root", Operation::SkipToRevision { revision: imported });
        let mut newer = older.clone();
        newer.ask("root", Operation::Append(batch(vec![put("k", ""); 1000])));
        let backups = [older.clone(), newer.clone(), newer.restored(NOW - 500), older];
        let revision = |(log, later): (&Log, u64)| log.restored(NOW + 10 * later).machine.revisions().current;
        let revisions = Vec::from_iter(backups.iter().zip(0..).map(revision));
        assert!(revisions.is_sorted_by(|earlier, later| earlier + 5 < *later), "{revisions:?}");
    }
}

/// Release 0.2.0 has restored an imported cluster, and kept its revision ahead. A day later that one is restored, and then the first.
fn last_restore_has_highest_revision(lead: u64) -> bool {
    const THEN: u64 = 1_800_000_000_000_000;
    const NOW: u64 = THEN + 86_400_000_000;
    let (mut imported, mut restored) = (Log::default(), Log::default().restored(THEN));
    imported.ask("root", Operation::SkipToRevision { revision: lead });
    restored.ask("root", Operation::SkipToRevision { revision: THEN + lead });
    restored.restored(NOW).machine.revisions().current
        < imported.restored(NOW + 10).machine.revisions().current
}

#[test]
fn a_restore_drops_the_lead_that_an_earlier_release_has_kept() {
    assert!(last_restore_has_highest_revision(50_000_000));
}

#[test]
#[should_panic(expected = "known issue: the later restore has lower revisions")]
fn a_restore_drops_a_lead_of_billions_that_an_earlier_release_has_kept() {
    assert!(last_restore_has_highest_revision(1 << 32), "known issue: the later restore has lower revisions");
}

#[test]
#[should_panic(expected = "known issue: its holder may still act")]
fn the_wait_covers_a_granted_lease_that_had_ended_in_a_backup_of_version_2() {
    let mut old = Log::at(ClusterVersion::FIRST, Limits::default());
    old.ask("root", grant(1, 120_000));
    old.ask("root", Operation::Revoke { id: 1 });
    let mut log = old.restored(1000);
    log.machine.adopt_cluster_version(ClusterVersion::V3).unwrap();
    let waited = log.wait_for(&grant(2, 5000));
    assert!(waited >= 5, "it has waited for only {waited} s");
    assert!(waited >= 120, "known issue: its holder may still act");
}

#[test]
#[should_panic(expected = "known issue: its holder may still act")]
fn a_granted_lease_of_two_days_waits_for_its_own_time_to_live() {
    let waited = Log::default().restored(1000).wait_for(&grant(1, 2 * 86_400_000));
    assert!(waited >= 30, "it has waited for only {waited} s");
    assert!(waited >= 2 * 86_400, "known issue: its holder may still act");
}

#[test]
#[should_panic(expected = "known issue: the first holder finds its key")]
fn a_key_whose_lock_may_have_passed_on_is_absent_after_a_restore() {
    let mut old = Log::default();
    let take = |log: &mut Log, id, key| {
        log.ask("root", grant(id, 9000));
        log.ask("root", append(Write { lease: Some(LeaseId::Granted(id).into()), ..put(key, "") }));
    };
    take(&mut old, 1, "job/first");
    let restored = old.restored(1000);
    old.ask("root", Operation::Revoke { id: 1 });
    take(&mut old, 2, "job/second");
    assert_eq!(old.keys(), ["job/second"]);
    assert!(restored.keys().is_empty(), "known issue: the first holder finds its key");
}

#[test]
fn a_short_jump_keeps_an_imported_revision_ahead() {
    let mut log = Log::default();
    log.ask("root", Operation::SkipToRevision { revision: 900 });
    assert_eq!(log.restored(1000).machine.revisions().current, 1899);
}

#[test]
fn a_new_history_restarts_the_time_only_of_what_may_guard_a_lock() {
    let mut old = Log::default();
    let expiring = append(Write { lease: Some(Tie::Ttl(9000)), ..put("session", "") });
    for operation in [expiring, acquire("job", 9000, true), grant(1, 9000), grant(2, limits::LONG_TTL_MS_MAX)]
    {
        old.ask("root", operation);
    }
    let cursor = old.machine.renewal_cursor();
    let reading = |run, to_ms| Command::Reading(Reading { run, from_ms: 0, to_ms, cursor });
    (0..3).for_each(|ticks| old.run(&Command::Tick { ticks }));
    [reading(1, 100), reading(1, 3100), reading(2, 7000)].iter().for_each(|it| old.run(it));
    for mut log in [old.moved(), old.restored(1000)] {
        log.run(&reading(1, 8000));
        let ages =
            [LeaseId::Token(1), LeaseId::Token(2), LeaseId::Granted(1), LeaseId::Granted(2)].map(|id| {
                let lease = log.machine.lease(id).unwrap();
                (log.machine.age_in_ticks(lease), log.machine.measured_age_ms(lease) / 1000)
            });
        assert_eq!(ages, [(2, 3), (0, 0), (0, 0), (2, 3)]);
    }
}

#[test]
fn a_second_move_waits_no_longer_than_the_first() {
    let mut log = Log::default().restored(500);
    for _ in 0..30 {
        log.run(&Command::expiry(HOLD_BACK, log.machine.lease(HOLD_BACK).unwrap().renewals));
    }
    let lock = acquire("job", 5000, true);
    assert_eq!([log.moved(), log.restored(1000)].map(|log| log.wait_for(&lock)), [30, 30]);
    log.machine.hold_back_leases(Some(90_000));
    assert_eq!(log.moved().wait_for(&lock), 90, "the operator's wait is not over");
}

#[test]
fn a_backup_from_before_there_were_revisions_is_compacted_by_its_restore() {
    let mut old = Log::at(ClusterVersion::FIRST, Limits::default());
    let mut command = Request::append(id(0, 0, 1), vec![put("k", ""); 3]).encode().1.to_vec();
    command[0] = 4;
    old.machine.apply(&command.into(), &mut old.ledger).unwrap();
    assert_eq!(old.restored(1000).machine.refusal_of_revision(5), Some(Outcome::Compacted { revision: 999 }));
}

#[test]
fn a_renewal_that_is_held_back_still_keeps_its_lease_from_running_out() {
    let mut old = Log::default();
    old.ask("root", acquire("leader", 9000, false));
    old.ask("root", grant(7, 9000));
    old.ask("root", append(put(".rights/other", "write other/")));
    let renewals = [
        (LeaseId::Token(1), Operation::Renew { token: 1 }),
        (LeaseId::Granted(7), Operation::KeepAlive { ids: vec![7] }),
    ];
    for (id, renewal) in renewals {
        for (service, is_kept) in [("root", true), ("other", false)] {
            for mut log in [old.moved(), old.restored(1000)] {
                let expiry = Command::expiry(id, log.machine.lease(id).unwrap().renewals);
                let outcome = log.ask(service, renewal.clone());
                assert!(!is_kept || outcome == Outcome::HeldBack { total_ms: 30_000 }, "{outcome:?}");
                log.run(&expiry);
                assert_eq!(log.machine.lease(id).is_some(), is_kept, "{service}: {renewal:?}");
            }
        }
    }
}

/// etcd's mutex puts its key unless that exists, and holds the lock in either case.
#[test]
fn a_transaction_waits_for_a_lease_in_the_branch_that_it_does_not_take() {
    let mut old = Log::default();
    old.ask("root", grant(7, 9000));
    let write = Write { lease: Some(Tie::Granted(7)), ..put("lock/7", "") };
    let otherwise = vec![Op::Put { write, keeps_value: false, keeps_lease: false }];
    assert_eq!(old.restored(1000).wait_for(&transact(Txn { otherwise, ..Txn::of(Vec::new()) })), 30);
}

#[test]
fn a_raise_during_the_wait_makes_it_cover_the_granted_leases_of_the_backup() {
    let mut old = Log::at(ClusterVersion::FIRST, Limits::default());
    old.ask("root", grant(1, 120_000));
    old.ask("root", grant(2, 5000));
    let mut log = old.restored(1000);
    log.machine.adopt_cluster_version(ClusterVersion::V3).unwrap();
    let lock = |id| append(Write { lease: Some(Tie::Granted(id)), ..put("lock", "") });
    for operation in [lock(1), lock(2), grant(3, 5000)] {
        assert!((120..150).contains(&log.wait_for(&operation)), "{operation:?}");
    }
}

/// A plain lease and the granted lease 7 have 9 s, and the granted lease 8 has 90 s. All begin at this time.
fn with_leases_at(version: ClusterVersion, ms: u64) -> Log {
    let mut log = Log::at(version, Limits::default());
    log.run(&Command::Time { ms });
    for operation in [acquire("leader", 9000, false), grant(7, 9000), grant(8, 90_000)] {
        log.ask("root", operation);
    }
    log
}

fn confirmed_at(log: &mut Log, ms: u64) -> [bool; 3] {
    log.machine = Machine::load(log.machine.rows()).unwrap();
    log.run(&Command::Time { ms });
    let keep_alive = |id| Operation::KeepAlive { ids: vec![id] };
    [Operation::Renew { token: 1 }, keep_alive(7), keep_alive(8)]
        .map(|renewal| !matches!(log.ask("root", renewal), Outcome::HeldBack { .. }))
}

#[test]
fn a_renewal_is_confirmed_while_its_lease_cannot_have_run_out_anywhere() {
    let old = with_leases_at(ClusterVersion::V3, 1);
    for (mut log, confirmed) in [(old.moved(), [true; 3]), (old.restored(1000), [false; 3])] {
        assert_eq!([9000, 17_000, 25_000].map(|ms| confirmed_at(&mut log, ms)), [confirmed; 3]);
        assert!(log.wait_for(&append(Write { lease: Some(Tie::Granted(7)), ..put("lock", "") })) >= 90);
    }
}

#[test]
fn a_lease_that_may_have_run_out_is_not_confirmed_however_often_it_is_renewed() {
    let mut late = with_leases_at(ClusterVersion::V3, 1).moved();
    assert_eq!([9001, 9002].map(|ms| confirmed_at(&mut late, ms)), [[false, false, true]; 2]);
    late.machine.begin_history(History { id: 2, began_at_micros: 9_003_000 }, Cause::Move);
    assert_eq!(confirmed_at(&mut late, 9004), [false, false, true]);

    let mut ahead = with_leases_at(ClusterVersion::V3, 1_000_000).moved();
    assert_eq!(confirmed_at(&mut ahead, 2), [false; 3], "the log's time stands still");

    let mut raised = with_leases_at(ClusterVersion::FIRST, 1).moved();
    confirmed_at(&mut raised, 100_000);
    raised.machine.adopt_cluster_version(ClusterVersion::V3).unwrap();
    assert_eq!(confirmed_at(&mut raised, 100_001), [false; 3]);
}

#[test]
fn a_short_lease_that_the_old_cluster_may_have_revoked_is_not_confirmed() {
    let mut log = with_leases_at(ClusterVersion::V3, 1).restored(1000);
    assert_eq!(confirmed_at(&mut log, 5000), [false; 3]);
}
