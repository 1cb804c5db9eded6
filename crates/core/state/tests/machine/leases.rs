use super::*;

fn acquire() -> Operation {
    Operation::Acquire { key: bytes("lock"), value: bytes("me"), ttl_ms: 5000, guarded: false }
}

fn tied(key: &str, token: u64) -> Operation {
    append(Write { lease: Some(Tie::Token(token)), ..put(key, "") })
}

fn fenced(token: u64) -> Operation {
    Operation::Append(Batch { holding: Some(token), ..batch([Write::put(None, bytes("work"))]) })
}

fn expire(log: &mut Log, token: u64, renewals: u64) {
    log.run(&Command::Expire { token, renewals });
}

#[test]
fn two_holders_never_both_write() {
    let mut log = Log::default();
    assert_eq!(log.ask("root", acquire()), held(1));
    assert_eq!(log.ask("root", acquire()), Outcome::ConditionFailed { current: [1].into() });
    assert_eq!(log.ask("root", fenced(1)), written(2));

    expire(&mut log, 1, 0);
    assert_eq!(log.ask("root", acquire()), held(4));
    expire(&mut log, 1, 0);
    for stale in [
        fenced(1),
        tied("a", 1),
        Operation::Renew { token: 1 },
        Operation::Release { token: 1, force: false },
    ] {
        assert_eq!(log.ask("root", stale), Outcome::LeaseGone);
    }
    assert_eq!(log.ask("root", fenced(4)), written(5));
}

#[test]
fn a_renewal_voids_an_expiry_proposed_before_it() {
    let mut log = Log::default();
    log.ask("root", acquire());
    assert_eq!(log.ask("root", Operation::Renew { token: 1 }), held(1));
    expire(&mut log, 1, 0);
    assert_eq!(log.keys(), ["lock"]);
    expire(&mut log, 1, 1);
    assert!(log.keys().is_empty());
}

#[test]
fn tied_keys_go_with_the_lease_however_it_ends() {
    for end in [Operation::Release { token: 1, force: false }, append(Write::delete(bytes("lock")))] {
        let mut log = Log::default();
        for operation in [acquire(), tied("goes", 1), tied("stays", 1), append(put("stays", "again")), end] {
            log.ask("root", operation);
        }
        assert_eq!(log.keys(), ["stays"]);
        assert_eq!(log.ask("root", fenced(1)), Outcome::LeaseGone);
    }
}

#[test]
fn leased_keys_are_bounded() {
    let mut log = Log::with(Limits { leased_keys_max: 2, ..Limits::default() });
    log.ask("root", acquire());
    assert_eq!(log.ask("root", tied("a", 1)), written(2));
    assert_eq!(log.ask("root", tied("b", 1)), Outcome::TableFull);
}

fn lock() -> Operation {
    Operation::Acquire { key: bytes("lock"), value: bytes("me"), ttl_ms: 5000, guarded: true }
}

fn release(token: u64, force: bool) -> Operation {
    Operation::Release { token, force }
}

fn holding(token: u64, writes: impl Into<Vec<Write>>) -> Operation {
    Operation::Append(Batch { holding: Some(token), ..batch(writes) })
}

fn delete() -> Write {
    Write::delete(bytes("lock"))
}

fn reserved() -> Outcome {
    Outcome::ConditionFailed { current: [0].into() }
}

/// What a rival's attempt would meet, at a replica that has loaded the state from its rows.
fn rival(log: &Log) -> Outcome {
    Log { machine: Machine::load(log.machine.rows()).unwrap(), ..log.clone() }.ask("root", acquire())
}

fn is_free(log: &Log) -> bool {
    matches!(rival(log), Outcome::Held { .. })
}

#[test]
fn a_holders_own_write_keeps_its_lease_and_its_token_though_the_table_is_full() {
    for update in [tied("lock", 1), holding(1, [put("lock", "new")])] {
        let mut log = Log::with(Limits { leased_keys_max: 2, ..Limits::default() });
        log.ask("root", lock());
        log.ask("root", tied("other", 1));
        assert_eq!(log.ask("root", update), written(3));
        assert_eq!(log.ask("root", Operation::Renew { token: 1 }), held(1));
        let tokens = log.ledger.log.iter().map(|entry| entry.fence.map(|fence| fence.token));
        assert_eq!(Vec::from_iter(tokens), [Some(1), None, Some(1)]);
        assert!(!is_free(&log));
        expire(&mut log, 1, 1);
        assert!(log.keys().is_empty() && is_free(&log));
    }
}

#[test]
fn a_lease_that_is_taken_away_has_no_successor_until_its_holder_must_have_stopped() {
    let ways = [
        vec![append(delete())],
        vec![append(put("lock", "mine")), append(delete())],
        vec![Operation::Append(batch([delete(), Write { lease: Some(Tie::Token(1)), ..put("lock", "") }]))],
        vec![holding(1, [delete(), put("lock", "")])],
        vec![holding(2, [delete()])],
        vec![tied("lock", 2), release(2, true)],
        vec![release(1, false), release(1, false)],
    ];
    for way in ways {
        let mut log = Log::default();
        let other =
            Operation::Acquire { key: bytes("other"), value: bytes(""), ttl_ms: 1000, guarded: false };
        [lock(), other].iter().chain(&way).for_each(|operation| _ = log.ask("root", operation.clone()));
        for stale in [Operation::Renew { token: 1 }, fenced(1), tied("lock", 1)] {
            assert_eq!(log.ask("root", stale), Outcome::LeaseGone, "{way:?}");
        }
        assert_eq!(rival(&log), reserved(), "{way:?}");

        let mut released = log.clone();
        assert_eq!(released.ask("root", release(1, true)), Outcome::LeaseGone);
        expire(&mut log, 1, 0);
        assert!(is_free(&released) && is_free(&log), "{way:?}");
    }
}

#[test]
fn only_its_own_service_frees_a_plain_lease_without_force() {
    for end in [release(2, false), holding(2, [delete()])] {
        for service in ["app", "root"] {
            let mut log = Log::default();
            log.ask("root", append(put(".rights/app", "write")));
            log.ask("app", acquire());
            assert_eq!(log.ask(service, end.clone()), written(3));
            assert_eq!(is_free(&log), service == "app");
            log.ask("app", release(2, false));
            assert!(is_free(&log));
        }
    }
}

#[test]
fn a_revoked_lease_counts_against_its_services_quota_and_needs_the_right_to_its_key() {
    let mut log = Log::default();
    let rules =
        [(".rights/app", "write"), (".rights/other", "write x"), (".quotas/default", "leased_keys 1")];
    log.ask("root", Operation::Append(batch(rules.map(|(key, value)| put(key, value)))));
    assert_eq!(log.ask("app", lock()), held(4));
    assert_eq!(log.ask("app", holding(4, [put("lock", "new")])), written(5));
    log.ask("app", append(delete()));
    assert_eq!(log.ask("other", release(4, true)), Outcome::Denied);

    let second = Operation::Acquire { key: bytes("second"), value: bytes(""), ttl_ms: 1000, guarded: false };
    assert!(matches!(log.ask("app", second.clone()), Outcome::OverQuota { .. }));
    expire(&mut log, 4, 0);
    assert_eq!(log.ask("app", second), held(7));
}

#[test]
fn revoked_leases_are_bounded() {
    let mut log = Log::with(Limits { leased_keys_max: 1, ..Limits::default() });
    log.ask("root", Operation::Acquire { key: bytes("a"), value: bytes(""), ttl_ms: 1000, guarded: true });
    log.ask("root", release(1, false));
    assert_eq!(rival(&log), Outcome::TableFull);
}

#[test]
fn commands_and_rows_of_release_0_1_keep_their_meaning() {
    let mut log = Log::default();
    let mut sequence = 0;
    let mut apply_old = |log: &mut Log, operation| {
        sequence += 1;
        let mut command =
            Request { operation, ..Request::append(id(0, 7, sequence), vec![]) }.encode().1.to_vec();
        command[0] = 4;
        log.machine.apply(&command.into(), &mut log.ledger).unwrap().unwrap().outcome
    };
    assert_eq!(apply_old(&mut log, acquire()), written(1));
    assert_eq!(apply_old(&mut log, Operation::Renew { token: 1 }), Outcome::Renewed);

    // The key, 5000 ms and one renewal.
    let loaded = Machine::load([(&[4, 1], b"\x04lock\x88\x27\x01")]).unwrap();
    assert!(loaded.leases().eq(log.machine.leases()));

    assert_eq!(apply_old(&mut log, tied("lock", 1)), written(2));
    assert_eq!(apply_old(&mut log, acquire()), written(4));
    apply_old(&mut log, append(delete()));
    assert!(is_free(&log) && log.ledger.log.iter().all(|entry| entry.fence.is_none()));
}

#[test]
fn a_move_at_version_3_grants_no_lease_for_the_longest_time_to_live_that_the_log_has_seen() {
    let mut log = Log::at(ClusterVersion::V3, Limits::default());
    let begin = |log: &mut Log, at| log.begin_history(at, Cause::Move);
    begin(&mut log, 100);
    assert_eq!(rival(&log), Outcome::HeldBack { total_ms: 30_000 });
    expire(&mut log, HOLD_BACK_TOKEN, 99);
    assert!(is_free(&log));
    log.ask("root", release(HOLD_BACK_TOKEN, true));
    for (key, ttl_ms) in [("long", 90_000), ("kept", 1000)] {
        log.ask("root", Operation::Acquire { key: bytes(key), value: bytes(""), ttl_ms, guarded: false });
    }
    log.ask("root", release(100, false));
    log.ask("root", append(put(".rights/app", "write")));
    for ticks in [0, 1, 1, 2, 0] {
        log.run(&Command::Tick { ticks });
    }
    let age = |log: &Log| log.machine.age_in_ticks(log.machine.leases().next().unwrap().1);
    assert_eq!(age(&log), 2);

    begin(&mut log, 200);
    assert_eq!(age(&log), 0, "the old history may have renewed it");
    assert_eq!(log.ask("root", Operation::Renew { token: 101 }), Outcome::HeldBack { total_ms: 90_000 });
    expire(&mut log, HOLD_BACK_TOKEN, 99);
    assert_eq!(log.ask("app", release(HOLD_BACK_TOKEN, true)), Outcome::Denied);
    for operation in [release(HOLD_BACK_TOKEN, false), Operation::Renew { token: HOLD_BACK_TOKEN }] {
        assert_eq!(log.ask("root", operation), Outcome::LeaseGone);
    }
    assert_eq!(rival(&log), Outcome::HeldBack { total_ms: 90_000 });
    log.ask("root", release(HOLD_BACK_TOKEN, true));
    let fence = Fence { began_at_micros: 100, token: 101 };
    assert_eq!(log.ask("root", Operation::Renew { token: 101 }), Outcome::Held { fence });
    assert_eq!(rival(&log), Outcome::Held { fence: Fence { began_at_micros: 200, token: 200 } });
}

#[test]
fn a_batch_that_updates_a_lease_and_then_revokes_it_needs_quota_for_the_reservation() {
    let mut log = Log::default();
    log.ask("root", lock());
    log.ask(
        "root",
        Operation::Append(batch([put(".rights/app", "write"), put(".quotas/default", "leased_keys 0")])),
    );
    let take_over =
        Operation::Append(batch([Write { lease: Some(Tie::Token(1)), ..put("lock", "") }, delete()]));
    assert!(matches!(log.ask("app", take_over), Outcome::OverQuota { .. }));
}

/// The old cluster may have granted the same program a lease that the backup knows nothing of.
#[test]
fn a_new_history_holds_a_longer_lock_back_for_its_own_time_to_live() {
    let acquire = |log: &Log, ttl_ms| {
        log.clone()
            .ask("root", Operation::Acquire { key: bytes("job"), value: bytes(""), ttl_ms, guarded: true })
    };
    let mut log = Log::default();
    log.begin_history(100, Cause::LossyMove);
    let (mut served_ms, mut earlier) = (0, Vec::new());
    while let Some((_, stage)) = log.machine.clone().timed_leases().next() {
        for ttl_ms in [1000, 30_000, 30_001, 3_600_000, 86_400_000] {
            let is_granted = matches!(acquire(&log, ttl_ms), Outcome::Held { .. });
            assert_eq!(is_granted, ttl_ms <= served_ms, "{ttl_ms} ms after {served_ms} ms");
        }
        assert!(stage.ttl_ms <= 30_000.max(served_ms / 4) && !earlier.contains(&stage.renewals));
        expire(&mut log, HOLD_BACK_TOKEN, stage.renewals);
        log.machine = Machine::load(log.machine.rows()).unwrap();
        served_ms += stage.ttl_ms;
        earlier.push(stage.renewals);
    }
    assert!(served_ms >= 86_400_000, "the hold-back ended after {served_ms} ms");
    assert!(matches!(acquire(&log, 86_400_000), Outcome::Held { .. }));

    let mut log = log.restored_with(200, OldLeases::Ended { wait_ms: Some(2000) });
    let position = log.machine.position();
    expire(&mut log, HOLD_BACK_TOKEN, position);
    assert!(matches!(acquire(&log, 86_400_000), Outcome::Held { .. }), "the operator has chosen the time");
}

/// The limit of the fault model: the backup is the same whether or not the old cluster granted a lease afterwards.
#[test]
fn a_long_lease_that_the_backup_lacks_can_be_granted_again_and_its_old_holder_is_fenced() {
    let acquire =
        |ttl_ms, guarded| Operation::Acquire { key: bytes("job"), value: bytes(""), ttl_ms, guarded };
    let (mut old, mut restored) = (Log::default(), Log::default());
    assert_eq!(old.ask("root", acquire(3_600_000, true)), held(1));
    restored = restored.restored(100);
    expire(&mut restored, HOLD_BACK_TOKEN, 99);
    for successor in [acquire(30_000, false), acquire(30_000, true)] {
        let mut restored = restored.clone();
        let fence = Fence { began_at_micros: 100, token: 100 };
        assert_eq!(restored.ask("root", successor), Outcome::Held { fence });
        let fenced = Batch { holding: Some(1), ..batch([put("work", "")]) };
        assert_eq!(restored.ask("root", Operation::Append(fenced)), Outcome::LeaseGone);
    }
}

#[test]
fn a_holder_that_deletes_its_key_and_puts_it_again_leaves_no_key_that_never_runs_out() {
    let mut log = Log::default();
    let acquire = Operation::Acquire { key: bytes("k"), value: bytes(""), ttl_ms: 1000, guarded: false };
    assert_eq!(log.ask("root", acquire), held(1));
    log.ask(
        "root",
        Operation::Append(Batch {
            holding: Some(1),
            ..batch([Write::delete(bytes("k")), put("k", "again")])
        }),
    );
    assert_eq!((log.keys(), log.machine.position(), log.machine.lease_count()), (vec![], 4, 0));
}

#[test]
fn a_full_table_of_leases_refuses_only_what_makes_it_grow() {
    let key = |number: u32| format!("{number:01000}");
    let expiring = |number| Write { lease: Some(Tie::Ttl(1000)), ..put(&key(number), "") };
    let (lock, first, new) = (0, 1, u32::MAX);
    let mut log = Log::at(ClusterVersion::FIRST, Limits::default());
    log.ask(
        "root",
        Operation::Acquire { key: key(lock).into(), value: bytes(""), ttl_ms: 1000, guarded: false },
    );
    (first..).find(|number| log.ask("root", append(expiring(*number))) == Outcome::TableFull);
    let mut overfull = log.clone();
    assert!(matches!(overfull.ask("root", append(expiring(lock))), Outcome::Written { .. }));
    for log in [&mut log, &mut overfull] {
        log.machine.adopt_cluster_version(ClusterVersion::V3).unwrap();
        assert_eq!(log.ask("root", append(expiring(new))), Outcome::TableFull);
        let swap = vec![expiring(new), Write::delete(key(first).into())];
        for writes in [vec![put("b", "")], vec![put(".rights/b", "read")], swap] {
            assert!(matches!(log.ask("root", Operation::Append(batch(writes))), Outcome::Written { .. }));
        }
    }
    assert_eq!(log.ask("root", append(expiring(lock))), Outcome::TableFull);
    assert!(matches!(overfull.ask("root", append(Write::delete(key(new).into()))), Outcome::Written { .. }));
}
