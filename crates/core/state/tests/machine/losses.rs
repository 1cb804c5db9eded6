//! A loss ends every lease, and a clean move touches none.

use super::*;

pub const HOLD_BACK: LeaseId = LeaseId::Token(HOLD_BACK_TOKEN);

pub fn grant(id: u64, ttl_ms: u64) -> Operation {
    Operation::Grant { id: Some(id), ttl_ms }
}

pub fn acquire(key: &str, ttl_ms: u64, guarded: bool) -> Operation {
    Operation::Acquire { key: bytes(key), value: bytes(""), ttl_ms, guarded }
}

pub fn fenced(token: u64) -> Operation {
    Operation::Append(Batch { holding: Some(token), ..batch([put("work", "")]) })
}

impl Log {
    /// The seconds of the stages that end before this operation is taken. No other lease runs out meanwhile.
    pub fn wait_for(&self, operation: &Operation) -> u64 {
        let (mut log, mut served_ms) = (self.clone(), 0);
        while let Outcome::HeldBack { .. } = log.ask("root", operation.clone()) {
            let stage = log.machine.lease(HOLD_BACK).unwrap().clone();
            log.run(&Command::expiry(HOLD_BACK, stage.renewals));
            served_ms += stage.ttl_ms;
        }
        served_ms / 1000
    }

    fn after_each_loss(&self) -> [Self; 2] {
        [self.restored(1000), self.after(1000, Cause::LossyMove)]
    }
}

fn tied(key: &str, tie: Tie) -> Operation {
    append(Write { lease: Some(tie), ..put(key, "") })
}

fn claim(waiter: u64) -> Operation {
    Operation::Claim(Claim { key: bytes("c"), value: bytes(""), ttl_ms: 9000, waiter, place_ttl_ms: 9000 })
}

/// The locks 1 to 3, a revoked lock, a waiter, the granted leases 7 and 9 of which only 7 has keys, and a key's time to live.
fn with_every_kind_of_lease(version: ClusterVersion) -> Log {
    let mut log = Log::at(version, Limits::default());
    for operation in [
        acquire("a", 9000, false),
        acquire("b", 9000, true),
        claim(20),
        claim(21),
        tied("a/tied", Tie::Token(1)),
        acquire("revoked", 9000, true),
        append(Write::delete(bytes("revoked"))),
        grant(7, 9000),
        grant(9, 9000),
        tied("g/1", Tie::Granted(7)),
        tied("g/2", Tie::Granted(7)),
        tied("expiring", Tie::Ttl(9000)),
        append(put("plain", "")),
    ] {
        log.ask("root", operation);
    }
    assert_eq!((log.keys().len(), log.machine.lease_count()), (8, 8));
    log
}

#[test]
fn a_loss_ends_every_lock_and_granted_lease_and_deletes_their_keys() {
    let upgraded = with_every_kind_of_lease(ClusterVersion::V3).restored(1000);
    for mut log in
        with_every_kind_of_lease(ClusterVersion::NEWEST).after_each_loss().into_iter().chain([upgraded])
    {
        assert_eq!(log.keys(), ["expiring", "plain"]);
        assert_eq!(
            (log.machine.lease_count(), log.machine.leased_keys().0),
            (2, 1),
            "the wait and the key's own"
        );
        let renew = |token| Operation::Renew { token };
        for operation in [renew(1), renew(2), renew(3), fenced(1), fenced(2), tied("lock", Tie::Granted(7))] {
            assert_eq!(log.ask("root", operation), Outcome::LeaseGone);
        }
        let kept = log.ask("root", Operation::KeepAlive { ids: vec![7, 9] });
        assert_eq!(kept, Outcome::KeptAlive { ttls_ms: [0, 0].into() });
        for operation in [claim(20), claim(21), acquire("revoked", 9000, true), grant(7, 9000)] {
            assert_eq!(log.wait_for(&operation), 30, "{operation:?}");
        }
    }
}

/// A watch may begin at the compaction point itself.
#[test]
fn the_deletes_of_a_loss_follow_the_gap_and_precede_the_compaction_point() {
    let old = with_every_kind_of_lease(ClusterVersion::NEWEST);
    for log in old.after_each_loss() {
        let (deletes, revisions) = (&log.ledger.log[old.ledger.log.len()..], log.machine.revisions());
        assert_eq!(Vec::from_iter(deletes.iter().map(|entry| entry.position)), Vec::from_iter(1000..1006));
        assert!(deletes.iter().all(|entry| entry.metadata().lease_end == Some(LeaseEnd::Expired)));
        assert!(deletes.iter().all(|entry| (995..999).contains(&entry.metadata().revision)));
        assert_eq!((revisions.current, revisions.compacted), (999, 999));
    }
}

#[test]
fn a_clean_move_touches_no_lease_and_a_restore_that_keeps_them_holds_nothing_back() {
    let old = with_every_kind_of_lease(ClusterVersion::NEWEST);
    let moved = old.after(1000, Cause::Move);
    assert!(moved.machine.leases_from(HOLD_BACK).eq(old.machine.leases_from(HOLD_BACK)));
    for mut log in [moved, old.restored_with(1000, OldLeases::Kept)] {
        assert_eq!(log.keys(), old.keys());
        assert!(matches!(log.ask("root", Operation::Renew { token: 1 }), Outcome::Held { .. }));
        let kept = log.ask("root", Operation::KeepAlive { ids: vec![7] });
        assert_eq!(kept, Outcome::KeptAlive { ttls_ms: [9000].into() });
        assert!(matches!(log.ask("root", fenced(2)), Outcome::Written { .. }));
        assert!(matches!(log.ask("root", acquire("new", 90_000, true)), Outcome::Held { .. }));
    }
}

#[test]
fn a_clean_move_does_not_lift_the_wait_of_a_loss() {
    assert_eq!(Log::default().restored(500).after(1000, Cause::Move).wait_for(&grant(1, 5000)), 30);
}

#[test]
fn a_new_lease_of_any_kind_waits_for_its_own_time_to_live() {
    for log in Log::default().after_each_loss() {
        for (seconds, waits) in [(5, 30..31), (3600, 3600..4500)] {
            let ms = 1000 * seconds;
            for operation in [grant(1, ms), acquire("job", ms, false), acquire("job", ms, true)] {
                assert!(waits.contains(&log.wait_for(&operation)), "{operation:?}");
            }
        }
        for seconds in [2 * 86_400, limits::GRANTED_TTL_MS_MAX / 1000] {
            assert!((seconds..seconds * 5 / 4).contains(&log.wait_for(&grant(1, 1000 * seconds))));
        }
    }
}

#[test]
fn a_granted_lease_waits_for_the_longest_that_the_log_has_seen_however_long_that_is() {
    const SECONDS: u64 = 2 * 86_400;
    let (mut ended, mut of_version_3) = (Log::default(), Log::at(ClusterVersion::V3, Limits::default()));
    for log in [&mut ended, &mut of_version_3] {
        log.ask("root", grant(1, 1000 * SECONDS));
    }
    ended.ask("root", Operation::Revoke { id: 1 });
    for log in [ended.restored(1000), of_version_3.restored(1000)] {
        assert!((SECONDS..SECONDS * 5 / 4).contains(&log.wait_for(&grant(3, 2000))));
        assert_eq!(log.wait_for(&acquire("job", 2000, true)), 30);
    }
}

#[test]
fn only_leases_of_over_five_minutes_that_have_keys_need_the_operators_word() {
    let mut log = with_every_kind_of_lease(ClusterVersion::NEWEST);
    for operation in [acquire("job", 300_000, true), grant(1, 300_001), tied("own", Tie::Ttl(86_400_000))] {
        log.ask("root", operation);
    }
    assert_eq!(log.machine.long_leases(), None);
    for operation in
        [tied("data/1", Tie::Granted(1)), tied("data/2", Tie::Granted(1)), acquire("night", 900_000, false)]
    {
        log.ask("root", operation);
    }
    let expected = LongLeases { count: 2, keys: 3, longest_ttl_ms: 900_000, example: bytes("night") };
    assert_eq!(log.machine.long_leases(), Some(expected));
}

#[test]
fn a_backup_from_before_version_3_that_has_had_leases_needs_the_operators_word() {
    for (version, is_unrecorded) in [(ClusterVersion::FIRST, true), (ClusterVersion::V3, false)] {
        let mut log = Log::at(version, Limits::default());
        assert!(!log.machine.has_unrecorded_leases());
        log.ask("root", grant(1, 120_000));
        assert_eq!(log.machine.has_unrecorded_leases(), is_unrecorded);
        log.run(&Command::Tick { ticks: 0 });
        log.ask("root", Operation::Revoke { id: 1 });
        assert_eq!(log.machine.has_unrecorded_leases(), is_unrecorded);
    }
}

#[test]
fn a_late_copy_of_a_lost_request_undoes_no_later_write_of_its_client() {
    let send = |log: &mut Log, born, sequence, operation| {
        log.apply(&Request { operation, ..Request::append(id(born, 7, sequence), Vec::new()) })
    };
    let delete = |key| append(Write::delete(bytes(key)));
    let mut log = Log::default();
    send(&mut log, 0, 1, Operation::Append(batch([put("put", "oldest"), put("deleted", "oldest")])));
    let mut log = log.restored(1000);
    send(&mut log, 0, 100, append(put("put", "new")));
    send(&mut log, 0, 101, delete("deleted"));
    log.machine = Machine::load(log.machine.rows()).unwrap();
    let late = [
        append(put("put", "old")),
        append(put("deleted", "old")),
        delete("put"),
        Operation::Purge { key: bytes("put") },
        transact(Txn::of(vec![Op::Delete { keys: Keys::prefix(bytes("p")), limit: None }])),
    ];
    for (operation, sequence) in late.into_iter().zip(2..) {
        assert_eq!(send(&mut log, 0, sequence, operation), Outcome::TooOld, "{sequence}");
    }
    assert_eq!(log.keys(), ["put"]);

    // Its open writes of other keys come in any order, and so do all of a client that was born since.
    assert_eq!(send(&mut log, 0, 99, append(put("other", ""))), written(1002));
    send(&mut log, 999, 2, append(put("put", "")));
    assert_eq!(send(&mut log, 999, 1, append(put("put", ""))), written(1004));
}

#[test]
#[should_panic(expected = "known issue: a silent client's late copy")]
fn a_late_copy_from_a_client_that_has_sent_nothing_since_replaces_no_later_write_of_another() {
    let send = |log: &mut Log, (born, nonce, sequence), value| {
        let operation = append(put("key", value));
        log.apply(&Request { operation, ..Request::append(id(born, nonce, sequence), Vec::new()) })
    };
    let mut log = Log::default().restored(1000);
    assert!(matches!(send(&mut log, (999, 8, 1), "new"), Outcome::Written { .. }));
    let late = send(&mut log, (0, 7, 1), "old");
    assert!(!matches!(late, Outcome::Written { .. }), "known issue: a silent client's late copy is written");
}

#[test]
fn a_late_copy_brings_back_no_key_that_was_deleted_since_its_clients_later_request() {
    let send = |log: &mut Log, (born, nonce, sequence), operation| {
        log.apply(&Request { operation, ..Request::append(id(born, nonce, sequence), Vec::new()) })
    };
    let delete = |keys| transact(Txn::of(vec![Op::Delete { keys, limit: None }]));
    for (own, others) in [
        (delete(Keys::One(bytes("key"))), None),
        (delete(Keys::prefix(bytes("k"))), None),
        (append(put("key", "new")), Some(append(Write::delete(bytes("key"))))),
        (append(put("key", "new")), Some(delete(Keys::prefix(bytes("k"))))),
        (append(put("key", "new")), Some(Operation::Purge { key: bytes("key") })),
    ] {
        let mut log = Log::default().restored(1000);
        send(&mut log, (0, 7, 2), own.clone());
        others.clone().map(|operation| send(&mut log, (999, 8, 1), operation));
        log.machine = Machine::load(log.machine.rows()).unwrap();
        assert_eq!(
            send(&mut log, (0, 7, 1), append(put("key", "old"))),
            Outcome::TooOld,
            "{own:?} {others:?}"
        );
    }
}

#[test]
fn a_flood_of_open_puts_of_new_keys_is_written_in_any_order() {
    let mut log = Log::default().restored(1000);
    for (sequence, nonce) in [2, 1].into_iter().flat_map(|it| (0..2000).map(move |nonce| (it, nonce))) {
        let write = Write::put(Some(format!("{nonce}/{sequence}").into()), Bytes::new());
        let outcome = log.apply(&Request::append(id(0, nonce, sequence), vec![write]));
        assert!(matches!(outcome, Outcome::Written { .. }), "{nonce}-{sequence}: {outcome:?}");
    }
}

#[test]
fn a_delete_from_before_version_5_still_stops_a_late_copy_from_then_on() {
    let send = |log: &mut Log, sequence, write| log.apply(&Request::append(id(0, 7, sequence), vec![write]));
    let mut log = Log::at(ClusterVersion::V4, Limits::default());
    log.begin_history(500, Cause::Guess { first_position: 500 });
    send(&mut log, 3, Write::delete(bytes("key")));
    assert_eq!(send(&mut log.clone(), 2, put("key", "old")), written(501));
    assert_eq!(send(&mut log.restored(1000), 2, put("key", "old")), Outcome::TooOld);
}

#[test]
fn a_clean_move_refuses_no_open_write_and_forgets_no_earlier_loss() {
    let send = |log: &mut Log, born, sequence| {
        log.apply(&Request::append(id(born, 7, sequence), vec![put("key", "")]))
    };
    let mut log = Log::default().restored(1000);
    [2000, 3000].into_iter().for_each(|at| log.begin_history(at, Cause::Move));
    log.machine = Machine::load(log.machine.rows()).unwrap();
    for (born, is_refused) in [(0, true), (999, false)] {
        send(&mut log, born, 2);
        assert_eq!(send(&mut log, born, 1) == Outcome::TooOld, is_refused, "born at {born}");
    }
}

#[test]
fn a_guess_that_was_overtaken_is_written_although_its_client_is_older_than_a_clean_move() {
    let request = |sequence| Request::append(id(0, 7, sequence), vec![put("key", "")]);
    let mut log = Log::default();
    log.begin_history(1000, Cause::Move);
    log.apply(&request(2));
    log.begin_history(2000, Cause::Guess { first_position: 2000 });
    let answer = log.machine.apply_guess(request(1).encode().0, request(1), &mut log.ledger).unwrap();
    assert_eq!(answer.unwrap().outcome, written(2000));
}
