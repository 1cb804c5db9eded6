//! Leases without a key, and keys with a time to live.

use super::*;

fn grant(id: u64) -> Operation {
    Operation::Grant { id: Some(id), ttl_ms: 5000 }
}

fn tied(key: &str, tie: Tie) -> Operation {
    append(Write { lease: Some(tie), ..put(key, "") })
}

fn lock(key: &str) -> Operation {
    Operation::Acquire { key: bytes(key), value: bytes(""), ttl_ms: 1000, guarded: true }
}

impl Log {
    fn expiry_of(&self, lease: LeaseId) -> Command {
        Command::expiry(lease, self.machine.lease(lease).unwrap().renewals)
    }

    fn last_meta(&self) -> Meta {
        self.ledger.log.last().unwrap().metadata()
    }
}

#[test]
fn the_end_of_a_lease_deletes_its_keys_in_one_revision_and_says_why() {
    for is_expiry in [false, true] {
        let mut log = Log::default();
        log.ask("root", grant(1));
        for key in ["b", "a", "c"] {
            log.ask("root", tied(key, Tie::Granted(1)));
        }
        log.ask("root", append(put("c", "untied")));
        match is_expiry {
            true => log.run(&log.expiry_of(LeaseId::Granted(1))),
            false => _ = log.ask("root", Operation::Revoke { id: 1 }),
        }
        let (end, author) = if is_expiry { (LeaseEnd::Expired, "") } else { (LeaseEnd::Released, "root") };
        let Meta { revision, lease_end, author: by, .. } = log.last_meta();
        assert_eq!((log.keys(), revision, lease_end, by), (vec!["c"], 6, Some(end), bytes(author)));
        assert_eq!(log.ask("root", tied("a", Tie::Granted(1))), Outcome::LeaseGone);
        assert_eq!(log.machine.usage(&Scope::Cluster)[Resource::LeasedKeys], 0);
    }
}

#[test]
fn a_late_expiry_ends_neither_a_renewed_lease_nor_a_later_one_with_its_id() {
    let mut log = Log::default();
    log.ask("root", grant(1));
    assert_eq!(log.ask("root", grant(1)), Outcome::LeaseExists);
    let first = log.expiry_of(LeaseId::Granted(1));
    let kept = log.ask("root", Operation::KeepAlive { ids: vec![1, 2, 1] });
    assert_eq!(kept, Outcome::KeptAlive { ttls_ms: [5000, 0, 5000].into() });
    log.run(&first);
    let second = log.expiry_of(LeaseId::Granted(1));
    log.ask("root", Operation::Revoke { id: 1 });
    assert_eq!(log.ask("root", grant(1)), Outcome::Granted { id: 1 });
    [first, second].iter().for_each(|expiry| log.run(expiry));
    assert_eq!(log.machine.lease_count(), 1);
}

#[test]
fn an_id_and_a_token_with_one_number_are_different_leases() {
    let mut log = Log::default();
    log.ask("root", grant(1));
    assert_eq!(log.ask("root", lock("lock")), held(1));
    log.ask("root", tied("a", Tie::Granted(1)));
    log.ask("root", tied("b", Tie::Token(1)));
    log.machine = Machine::load(log.machine.rows()).unwrap();
    log.ask("root", Operation::Revoke { id: 1 });
    assert_eq!(log.keys(), ["b", "lock"]);
}

#[test]
fn a_lease_is_its_services_own_and_counts_in_its_quota() {
    let mut log = Log::default();
    let rules =
        [put(".rights/a", "write x/"), put(".rights/b", "write x/"), put(".quotas/default", "leased_keys 2")];
    log.ask("root", Operation::Append(batch(rules)));
    let Outcome::Granted { id } = log.ask("a", Operation::Grant { id: None, ttl_ms: 1000 }) else { panic!() };
    assert!(id < 1 << 53);
    assert_eq!(log.ask("b", tied("x/1", Tie::Granted(id))), Outcome::Denied);
    assert_eq!(log.ask("b", Operation::Revoke { id }), Outcome::Denied);
    assert_eq!(
        log.ask("b", Operation::KeepAlive { ids: vec![id] }),
        Outcome::KeptAlive { ttls_ms: [Outcome::DENIED_TTL_MS].into() }
    );
    log.ask("a", tied("x/1", Tie::Granted(id)));
    assert!(matches!(log.ask("a", grant(2)), Outcome::OverQuota { resource: Resource::LeasedKeys, .. }));
}

#[test]
fn a_keys_time_to_live_ends_with_its_next_write_and_reserves_nothing() {
    let mut log = Log::default();
    log.ask("root", tied("a", Tie::Ttl(1000)));
    let first = log.expiry_of(LeaseId::Token(1));
    log.ask("root", tied("a", Tie::Ttl(1000)));
    log.run(&first);
    assert_eq!((log.keys(), log.machine.lease_count(), log.ledger.log[1].fence), (vec!["a"], 1, None));
    log.run(&log.expiry_of(LeaseId::Token(2)));
    assert_eq!((log.keys(), log.last_meta().lease_end), (vec![], Some(LeaseEnd::Expired)));
    assert_eq!(log.ask("root", lock("a")), held(4));
}

#[test]
fn a_time_to_live_on_the_key_of_a_revoked_lock_does_not_free_it() {
    let mut log = Log::default();
    log.ask("root", lock("a"));
    log.ask("root", tied("a", Tie::Ttl(1000)));
    log.run(&log.expiry_of(LeaseId::Token(2)));
    assert_eq!(log.ask("root", lock("a")), Outcome::ConditionFailed { current: [0].into() });
}

#[test]
fn long_leases_do_not_lengthen_the_hold_back_of_locks() {
    let mut log = Log::default();
    log.ask("root", Operation::Grant { id: None, ttl_ms: limits::LONG_TTL_MS_MAX });
    log.ask("root", tied("a", Tie::Ttl(limits::LONG_TTL_MS_MAX)));
    log.begin_history(1000, Cause::LossyMove);
    assert_eq!(log.ask("root", lock("b")), Outcome::HeldBack { total_ms: limits::LEASE_HOLD_BACK_MS_MIN });
}

#[test]
fn a_cursor_gives_only_the_leases_that_were_renewed_since() {
    let mut log = Log::default();
    (1..100).for_each(|id| _ = log.ask("root", grant(id)));
    let cursor = log.machine.renewal_cursor();
    log.ask("root", Operation::KeepAlive { ids: vec![7] });
    log.ask("root", lock("a"));
    let machine = Machine::load(log.machine.rows()).unwrap();
    assert!(
        machine.leases_renewed_since(cursor).map(|(id, _)| id).eq([LeaseId::Granted(7), LeaseId::Token(1)])
    );
}

#[test]
fn the_table_holds_130_000_leases_with_a_key_each_and_is_bounded_in_bytes() {
    let mut log = Log::default();
    (1..=130_000).for_each(|id| _ = log.ask("root", grant(id)));
    let mut tie_thousand = |first: u64, length: usize| {
        let write = |id| Write { lease: Some(Tie::Granted(id)), ..put(&format!("{id:0length$}"), "") };
        log.ask("root", Operation::Append(batch(Vec::from_iter((first..first + 1000).map(write)))))
    };
    assert!(
        (1..130_000).step_by(1000).all(|first| matches!(tie_thousand(first, 128), Outcome::Written { .. }))
    );
    assert_eq!(tie_thousand(1, 1024), Outcome::TableFull);
}

#[test]
fn a_service_neither_keeps_nor_deletes_its_key_through_a_lease_once_it_has_lost_the_right() {
    for (writer, tie) in ["app", "root"].map(|it| [(it, Tie::Granted(7)), (it, Tie::Token(2))]).concat() {
        let mut log = Log::default();
        log.ask("root", append(put(".rights/app", "write app/\nwrite own/")));
        log.ask(
            "app",
            Operation::Acquire { key: bytes("own/"), value: bytes(""), ttl_ms: 1000, guarded: false },
        );
        log.ask("app", Operation::Grant { id: Some(7), ttl_ms: 1000 });
        log.ask(writer, append(Write { lease: Some(tie), ..put("app/lock", "") }));
        log.ask("root", append(put(".rights/app", "write own/")));
        let delete = Op::Delete { keys: Keys::prefix(bytes("own/")), limit: None };
        let uses = match tie {
            Tie::Token(token) => vec![
                Operation::Renew { token },
                Operation::Release { token, force: true },
                append(put("own/", "")),
                transact(Txn::of(vec![delete])),
            ],
            _ => vec![Operation::KeepAlive { ids: vec![7] }, Operation::Revoke { id: 7 }],
        };
        for operation in uses {
            let refusals = [Outcome::Denied, Outcome::KeptAlive { ttls_ms: [Outcome::DENIED_TTL_MS].into() }];
            let is_refused = refusals.contains(&log.clone().ask("app", operation.clone()));
            assert_eq!(is_refused, writer == "app", "{operation:?}");
        }
    }
}
