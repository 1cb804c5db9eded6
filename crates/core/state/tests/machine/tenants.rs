//! What a stolen follower, or the admin of a prefix, can do to the tables that everyone shares.

use proptest::collection::vec;
use proptest::prelude::*;
use proptest::sample::select;

use super::*;

fn request(service: &str, id: RequestId, operation: Operation) -> Request {
    Request {
        service: name(service),
        forwarders: Vec::new(),
        key_prints: Vec::new(),
        id,
        after: None,
        operation,
    }
}

fn grant(service: &str, rules: &str) -> Operation {
    append(put(&format!(".rights/{service}"), rules))
}

#[test]
fn a_denied_request_leaves_nothing_behind() {
    let mut log = Log::default();
    log.ask("root", grant("billing", "write billing/"));
    let before: Vec<_> = log.machine.rows().collect();
    for nonce in 0..100 {
        let invented = format!("invented-{nonce}");
        for (service, operation) in [
            (&invented[..], append(put("flags/a", ""))),
            (&invented[..], Operation::Renew { token: 1 }),
            ("billing", append(put("flags/a", ""))),
        ] {
            assert_eq!(log.apply(&request(service, id(1, nonce, 1), operation)), Outcome::Denied);
        }
    }
    assert!(log.machine.rows().eq(before));
}

#[test]
fn no_forwarded_write_follows_the_revocation_of_any_follower_on_its_way() {
    for revoked in ["edge", "hub"] {
        let mut log = Log::default();
        log.ask(
            "root",
            Operation::Acquire { key: bytes("flags/lock"), value: bytes(""), ttl_ms: 1000, guarded: false },
        );
        log.ask("root", grant("edge", "forward flags/"));
        log.ask("root", grant("hub", "forward flags/"));
        let forwarded = |sequence, operation| Request {
            forwarders: vec![name("edge"), name("hub")],
            ..request("root", id(0, 1, sequence), operation)
        };
        let earlier = forwarded(1, append(put("flags/a", "")));
        assert_eq!(log.apply(&earlier), written(4));
        log.ask("root", grant(revoked, "read flags/"));
        for operation in [
            append(put("flags/a", "")),
            Operation::Renew { token: 1 },
            Operation::Release { token: 1, force: false },
        ] {
            assert_eq!(log.apply(&forwarded(2, operation)), Outcome::Denied);
        }
        assert_eq!(log.apply(&earlier), written(4), "a retry still gets its first outcome");
    }
}

/// Other replicas applied it before the upgrade, so another outcome would fork the log.
#[test]
fn a_forwarded_command_of_version_3_keeps_its_outcome() {
    let request =
        Request { forwarders: vec![name("revoked")], ..request("root", id(0, 1, 1), append(put("k", ""))) };
    // The version, the kind, and then no count of forwarders.
    let old = Bytes::from([&[3, 3], &request.encode().1[3..]].concat());
    let answer = Machine::default().apply(&old, &mut MemoryLedger::default()).unwrap().unwrap();
    assert_eq!(answer.outcome, written(1));
}

#[test]
fn a_denial_speaks_for_one_copy_and_a_request_is_still_written_once() {
    let mut log = Log::default();
    let append = request("app", id(0, 1, 1), append(put("k", "")));
    assert!(!log.apply(&append).is_final());
    let next = Request { id: id(0, 1, 2), after: Some(1), ..append.clone() };
    assert_eq!(log.apply(&next), Outcome::Early, "or a late copy of the denied one could land after it");
    log.ask("root", grant("app", "write"));
    assert_eq!([log.apply(&append), log.apply(&append)], [written(2), written(2)]);
    log.ask("root", grant("app", ""));
    assert_eq!(log.apply(&append), written(2), "to say `Denied` now would be to say that it was not written");
}

/// Services come and go, and each leaves an account with one client. Those must not crowd out the living.
#[test]
fn the_accounts_of_former_services_do_not_shrink_the_shares_of_the_rest() {
    let mut log = Log::with(Limits { clients_max: 40, services_max: 4, ..Limits::default() });
    log.ask("root", Operation::Append(batch([put(".rights/busy", "write"), put(".rights/quiet", "write")])));
    let keyless = || append(Write::put(None, bytes("")));
    let honest = |nonce| request("busy", id(2, nonce, 1), keyless());
    let first_outcomes: Vec<_> = (0..4).map(|nonce| log.apply(&honest(nonce))).collect();
    let mut former = Vec::new();
    for number in 0..200 {
        let service = format!("former-{number}");
        log.ask("root", grant(&service, "write"));
        former.push(request(&service, id(log.machine.position(), 0, 1), keyless()));
        log.apply(&former[number]);
        log.ask("root", grant(&service, ""));
    }
    log.machine = Machine::load(log.machine.rows()).unwrap();
    assert!((0..4).map(|nonce| log.apply(&honest(nonce))).eq(first_outcomes));
    assert!(matches!(log.apply(&request("quiet", id(0, 0, 1), keyless())), Outcome::Written { .. }));
    assert!(log.machine.rows().count() < 50 + 4, "four rows are changes of rights");

    log.ask("root", grant("former-0", "write"));
    log.apply(&request("former-0", id(log.machine.position(), 0, 1), keyless()));
    assert_eq!(log.apply(&former[0]), Outcome::TooOld, "a closed account's IDs are never applied again");
}

#[test]
fn a_flood_of_identities_that_cannot_be_forgotten_leaves_others_their_share() {
    let mut log = Log::with(Limits { clients_max: 10, ..Limits::default() });
    log.ask("root", grant("flood", "write"));
    log.ask(
        "root",
        Operation::Acquire { key: bytes("lock"), value: bytes(""), ttl_ms: 1000, guarded: false },
    );
    (0..50).for_each(|nonce| _ = log.apply(&request("flood", id(2, nonce, 1), put_if("k", 9))));
    assert_eq!(log.apply(&request("root", id(2, 1, 1), Operation::Renew { token: 2 })), held(2));
}

#[test]
fn admins_of_prefixes_cannot_fill_the_table_of_services() {
    let mut log = Log::default();
    log.ask("root", Operation::Append(batch([put(".rights/p0", "admin p/"), put(".rights/q", "admin q/")])));
    let enrol = |log: &mut Log, admin: &str, numbers: std::ops::Range<u32>| {
        let outcomes = numbers.map(|number| log.ask(admin, grant(&format!("p{number}"), "admin p/")));
        outcomes.take_while(|outcome| matches!(outcome, Outcome::Written { .. })).count()
    };
    assert_eq!(enrol(&mut log, "p0", 1..5000), 64);
    assert!(matches!(log.ask("q", grant("q1", "read q/")), Outcome::Written { .. }));
    let enrol_by_each = |log: &mut Log| -> usize {
        (1..=64).map(|admin| enrol(log, &format!("p{admin}"), admin * 100..admin * 100 + 100)).sum()
    };
    assert_eq!(enrol_by_each(&mut log), 0);
    // Even once they are admins in their own right, all together get only half of the table.
    (1..=64).for_each(|admin| _ = log.ask("root", grant(&format!("p{admin}"), "admin p/")));
    assert_eq!(enrol_by_each(&mut log) + 64 + 3, 2048);
    assert!(matches!(log.ask("root", grant("new", "read")), Outcome::Written { .. }));
}

#[test]
fn an_admin_of_a_prefix_cannot_test_a_guess_of_anothers_rules() {
    let mut log = Log::default();
    log.ask("root", grant("team", "admin p/"));
    log.ask("root", grant("victim", "read secret/"));
    for guess in ["read secret/", "read secret/\nread p/", "read other/", "read p/", ""] {
        assert_eq!(log.ask("team", grant("victim", guess)), Outcome::Denied);
    }
    assert_eq!(log.ask("team", grant("own", "read p/")), written(3));
    assert_eq!(log.ask("team", grant("own", "write p/")), written(4));
}

fn forged_operation() -> impl Strategy<Value = Operation> {
    prop_oneof![
        Just(append(put("flags/a", ""))),
        Just(put_if("flags/a", u64::MAX)),
        Just(Operation::Acquire { key: bytes("flags/lock"), value: bytes(""), ttl_ms: 1000, guarded: false }),
        (1..9u64).prop_map(|token| Operation::Renew { token }),
        (1..9u64).prop_map(|token| Operation::Release { token, force: false }),
    ]
}

proptest! {
    /// Each victim has one client of its own, and one behind an honest follower.
    #[test]
    fn whatever_a_follower_sends_in_any_name_the_ids_that_came_another_way_are_kept(
        forged in vec((select(&["root", "app", "thief"][..]), 0..3u64, 10..90u64, 0..500u64, forged_operation()), 300),
    ) {
        let mut log = Log::with(Limits { clients_max: 20, outcomes_max: 400, ..Limits::default() });
        log.ask("root", Operation::Append(batch([put(".rights/app", "write"), put(".rights/hub", "forward"), put(".rights/thief", "forward flags/")])));
        let mut honest = Vec::new();
        for (service, nonce, forwarder) in [("root", 1, None), ("root", 2, Some("hub")), ("app", 1, None), ("app", 2, Some("hub"))] {
            let own = Request { forwarders: Vec::from_iter(forwarder.map(name)), ..request(service, id(0, nonce, 1), append(put("k", ""))) };
            honest.push((log.apply(&own), own));
        }
        for (service, age, nonce, sequence, operation) in forged {
            let id = id(log.machine.position() - age, nonce, sequence);
            log.apply(&Request { forwarders: vec![name("thief")], ..request(service, id, operation) });
        }
        log.machine = Machine::load(log.machine.rows()).unwrap();
        for (outcome, own) in honest {
            prop_assert_eq!(log.apply(&own), outcome);
        }
    }
}
