//! A move at cluster version 3 ends no lease, and must go on giving the results that release 0.3.0 gives.

use super::losses::{HOLD_BACK, acquire, fenced, grant};
use super::*;

impl Log {
    fn at_version_3() -> Self {
        Self::at(ClusterVersion::V3, Limits::default())
    }

    fn moved(&self) -> Self {
        self.after(1000, Cause::Move)
    }

    fn moved_with_loss(&self, at: u64) -> Self {
        self.after(at, Cause::LossyMove)
    }
}

#[test]
fn a_new_lease_of_up_to_a_day_waits_for_its_own_time_to_live() {
    for log in [Log::at_version_3().moved_with_loss(1000), Log::at_version_3().moved()] {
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
        (Log::at_version_3(), Log::at(ClusterVersion::FIRST, Limits::default()));
    for log in [&mut ended, &mut from_before_the_raise] {
        log.ask("root", grant(1, 100_000));
        log.ask("root", grant(2, limits::GRANTED_TTL_MS_MAX));
    }
    ended.ask("root", Operation::Revoke { id: 1 });
    from_before_the_raise.machine.adopt_cluster_version(ClusterVersion::V3).unwrap();
    for log in [ended.moved_with_loss(1000), from_before_the_raise.moved_with_loss(1000)] {
        assert!((100..125).contains(&log.wait_for(&grant(3, 2000))));
        assert_eq!(log.wait_for(&acquire("job", 2000, true)), 30);
    }
}

/// The old cluster may have ended each of these, and given its lock to another.
#[test]
fn nobody_is_told_that_they_hold_a_lease_from_before() {
    let mut old = Log::at_version_3();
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
    for (log, guarded_wait) in [(old.moved_with_loss(1000), 30), (old.moved(), 0)] {
        assert_eq!(uses.each_ref().map(|it| log.wait_for(it)), [30; 6]);
        assert_eq!(others.each_ref().map(|it| log.wait_for(it)), [0; 4]);
        assert_eq!([Operation::Renew { token: 2 }, fenced(2)].map(|it| log.wait_for(&it)), [guarded_wait; 2]);
        assert!(!log.machine.is_unaged(log.machine.lease(LeaseId::Granted(7)).unwrap()));
    }
}

#[test]
fn a_short_jump_keeps_an_imported_revision_ahead() {
    let mut log = Log::at_version_3();
    log.ask("root", Operation::SkipToRevision { revision: 900 });
    assert_eq!(log.moved_with_loss(1000).machine.revisions().current, 1899);
}

#[test]
fn a_new_history_restarts_the_time_only_of_what_may_guard_a_lock() {
    let mut old = Log::at_version_3();
    let expiring = append(Write { lease: Some(Tie::Ttl(9000)), ..put("session", "") });
    for operation in [expiring, acquire("job", 9000, true), grant(1, 9000), grant(2, limits::LONG_TTL_MS_MAX)]
    {
        old.ask("root", operation);
    }
    let cursor = old.machine.renewal_cursor();
    let reading = |run, to_ms| Command::Reading(Reading { run, from_ms: 0, to_ms, cursor });
    (0..3).for_each(|ticks| old.run(&Command::Tick { ticks }));
    [reading(1, 100), reading(1, 3100), reading(2, 7000)].iter().for_each(|it| old.run(it));
    for mut log in [old.moved(), old.moved_with_loss(1000)] {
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
    let mut log = Log::at_version_3().moved_with_loss(500);
    for _ in 0..30 {
        log.run(&Command::expiry(HOLD_BACK, log.machine.lease(HOLD_BACK).unwrap().renewals));
    }
    let lock = acquire("job", 5000, true);
    assert_eq!([log.moved(), log.moved_with_loss(1000)].map(|log| log.wait_for(&lock)), [30, 30]);
    log.begin_history(
        600,
        Cause::Restore { first_position: 600, leases: OldLeases::Ended { wait_ms: Some(90_000) } },
    );
    assert_eq!(log.moved().wait_for(&lock), 90, "the operator's wait is not over");
}

#[test]
fn a_renewal_that_is_held_back_still_keeps_its_lease_from_running_out() {
    let mut old = Log::at_version_3();
    old.ask("root", acquire("leader", 9000, false));
    old.ask("root", grant(7, 9000));
    old.ask("root", append(put(".rights/other", "write other/")));
    let renewals = [
        (LeaseId::Token(1), Operation::Renew { token: 1 }),
        (LeaseId::Granted(7), Operation::KeepAlive { ids: vec![7] }),
    ];
    for (id, renewal) in renewals {
        for (service, is_kept) in [("root", true), ("other", false)] {
            for mut log in [old.moved(), old.moved_with_loss(1000)] {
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
    let mut old = Log::at_version_3();
    old.ask("root", grant(7, 9000));
    let write = Write { lease: Some(Tie::Granted(7)), ..put("lock/7", "") };
    let otherwise = vec![Op::Put { write, keeps_value: false, keeps_lease: false }];
    assert_eq!(old.moved_with_loss(1000).wait_for(&transact(Txn { otherwise, ..Txn::of(Vec::new()) })), 30);
}

#[test]
fn a_raise_during_the_wait_makes_it_cover_the_granted_leases_of_the_backup() {
    let mut old = Log::at(ClusterVersion::FIRST, Limits::default());
    old.ask("root", grant(1, 120_000));
    old.ask("root", grant(2, 5000));
    let mut log = old.moved();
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
    for (mut log, confirmed) in [(old.moved(), [true; 3]), (old.moved_with_loss(1000), [false; 3])] {
        assert_eq!([9000, 17_000, 25_000].map(|ms| confirmed_at(&mut log, ms)), [confirmed; 3]);
        assert!(log.wait_for(&append(Write { lease: Some(Tie::Granted(7)), ..put("lock", "") })) >= 90);
    }
}

#[test]
fn a_lease_that_may_have_run_out_is_not_confirmed_however_often_it_is_renewed() {
    let mut late = with_leases_at(ClusterVersion::V3, 1).moved();
    assert_eq!([9001, 9002].map(|ms| confirmed_at(&mut late, ms)), [[false, false, true]; 2]);
    late.begin_history(9_003_000, Cause::Move);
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
    let mut log = with_leases_at(ClusterVersion::V3, 1).moved_with_loss(1000);
    assert_eq!(confirmed_at(&mut log, 5000), [false; 3]);
}
