use super::*;

fn acquire() -> Operation {
    Operation::Acquire { key: bytes("lock"), value: bytes("me"), ttl_ms: 5000 }
}

fn tied(key: &str, token: u64) -> Operation {
    append(Write { lease: Some(token), ..put(key, "") })
}

fn fenced(token: u64) -> Operation {
    Operation::Append(Batch { holding: Some(token), ..batch([Write::put(None, bytes("work"))]) })
}

fn expire(log: &mut Log, token: u64, renewals: u64) {
    log.machine.apply(&Command::Expire { token, renewals }.encode(), &mut log.ledger).unwrap();
}

#[test]
fn two_holders_never_both_write() {
    let mut log = Log::default();
    assert_eq!(log.ask("root", acquire()), written(1));
    assert_eq!(log.ask("root", acquire()), Outcome::ConditionFailed { current: [1].into() });
    assert_eq!(log.ask("root", fenced(1)), written(2));

    expire(&mut log, 1, 0);
    assert_eq!(log.ask("root", acquire()), written(4));
    expire(&mut log, 1, 0);
    for stale in [fenced(1), tied("a", 1), Operation::Renew { token: 1 }, Operation::Release { token: 1 }] {
        assert_eq!(log.ask("root", stale), Outcome::LeaseGone);
    }
    assert_eq!(log.ask("root", fenced(4)), written(5));
}

#[test]
fn a_renewal_voids_an_expiry_proposed_before_it() {
    let mut log = Log::default();
    log.ask("root", acquire());
    assert_eq!(log.ask("root", Operation::Renew { token: 1 }), Outcome::Renewed);
    expire(&mut log, 1, 0);
    assert_eq!(log.keys(), ["lock"]);
    expire(&mut log, 1, 1);
    assert!(log.keys().is_empty());
}

#[test]
fn tied_keys_go_with_the_lease_however_it_ends() {
    for end in [Operation::Release { token: 1 }, append(Write::delete(bytes("lock")))] {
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
