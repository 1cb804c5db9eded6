use proptest::collection::vec;
use proptest::prelude::*;

use super::*;

#[test]
fn a_write_is_judged_by_the_rights_at_its_position() {
    let mut log = Log::default();
    assert_eq!(log.ask("flags", append(put("flags/a", ""))), Outcome::Denied);
    log.ask("root", append(put(".rights/flags", "write flags/\nread routes/")));
    assert_eq!(log.ask("flags", append(put("flags/a", ""))), written(2));
    assert_eq!(log.ask("flags", append(put("routes/a", ""))), Outcome::Denied);
    assert_eq!(log.ask("flags", append(Write::put(None, bytes("no key")))), Outcome::Denied);
    log.ask("root", append(Write::delete(bytes(".rights/flags"))));
    assert_eq!(log.ask("flags", append(put("flags/a", ""))), Outcome::Denied);
}

#[test]
fn only_an_admin_of_the_whole_log_changes_the_revoked_certificates() {
    let (mut log, key) = (Log::default(), quorumline_state::REVOKED_KEY);
    for (service, rules) in [("writer", "write"), ("team", "admin .rights/"), ("operator", "admin")] {
        log.ask("root", append(put(&format!(".rights/{service}"), rules)));
    }
    let list = format!("{} a note\r\n\n", "0f".repeat(32));
    assert_eq!(log.ask("operator", append(put(key, &list))), written(4));
    for service in ["writer", "team"] {
        assert_eq!(log.ask(service, append(put(key, ""))), Outcome::Denied);
        assert_eq!(log.ask(service, append(Write::delete(bytes(key)))), Outcome::Denied);
    }
    assert!(quorumline_state::revoked_in(list.to_uppercase().as_bytes()).is_err());
}

#[test]
fn a_condition_does_not_reveal_a_hidden_key() {
    let mut log = Log::default();
    log.ask("root", append(put(".rights/flags", "write flags/")));
    let conditions = vec![Condition { key: bytes("certs/a"), position: 7 }];
    let probe = Operation::Append(Batch { conditions, ..batch([put("flags/a", "")]) });
    assert_eq!(log.ask("flags", probe), Outcome::Denied);
}

#[test]
fn only_an_admin_of_a_prefix_changes_rights_under_it() {
    let mut log = Log::default();
    for (service, rules) in
        [("writer", "write"), ("team", "admin flags/\nread .rights/"), ("app", "read certs/")]
    {
        log.ask("root", append(put(&format!(".rights/{service}"), rules)));
    }
    let mut grant = |by, rules| log.ask(by, append(put(".rights/app", rules)));
    assert_eq!(grant("writer", "read certs/\nread flags/"), Outcome::Denied);
    assert_eq!(grant("team", "read certs/\nread"), Outcome::Denied);
    assert_eq!(grant("team", "read flags/"), Outcome::Denied, "that would revoke another's rule");
    assert_eq!(grant("team", "read certs/\nwrite flags/app/"), written(4));
}

#[test]
fn a_lease_belongs_to_those_who_may_write_its_key() {
    let mut log = Log::default();
    log.ask(
        "root",
        Operation::Acquire { key: bytes("locks/a"), value: bytes(""), ttl_ms: 1000, guarded: false },
    );
    log.ask("root", append(put(".rights/flags", "write flags/")));
    assert_eq!(log.ask("flags", Operation::Release { token: 1, force: false }), Outcome::Denied);
}

/// Comparing every rule with every other took a third of a second or more for each of these appends of 15 kB.
#[test]
fn long_lists_of_rules_do_not_make_a_change_of_rights_slow_to_judge() {
    let rules = |level: &str, count| (0..count).map(|n| format!("{level} t{n:03}\n")).collect::<String>();
    let mut log = Log::default();
    log.ask("root", append(put(".rights/tenant", &(rules("admin", 370) + "admin t"))));
    log.ask("root", append(put(".rights/app", &rules("read", 400))));
    let conditions = vec![Condition { key: bytes("t"), position: 9 }];
    let heavy = Batch { conditions, ..batch(vec![Write::delete(bytes(".rights/app")); 1000]) };
    let started = std::time::Instant::now();
    for _ in 0..30 {
        let outcome = log.ask("tenant", Operation::Append(heavy.clone()));
        assert!(matches!(outcome, Outcome::ConditionFailed { .. }));
        assert!(started.elapsed().as_secs() < 2);
    }
}

proptest! {
    #[test]
    fn a_key_is_allowed_exactly_if_some_rule_allows_it(
        rules in vec((0..4usize, "[ab]{0,4}"), 0..12), wanted in 0..4usize, key in "[ab]{0,5}",
    ) {
        const LEVELS: [Level; 4] = [Level::Read, Level::Write, Level::Forward, Level::Admin];
        let line = |(level, prefix): &(usize, String)| format!("{:?} {prefix}\n", LEVELS[*level]).to_lowercase();
        let rights = Rights::parse(rules.iter().map(line).collect::<String>().as_bytes()).unwrap();
        let allows = |(level, prefix): &(usize, String)| match (LEVELS[*level], LEVELS[wanted]) {
            (Level::Admin, Level::Forward) => prefix.is_empty(),
            (held, wanted) => held >= wanted && key.starts_with(prefix),
        };
        prop_assert_eq!(rights.allow(LEVELS[wanted], key.as_bytes()), rules.iter().any(allows));
    }
}

/// An admin can write its own rules, and these make a search that backs off one rule at a time take 60 steps.
#[test]
fn nested_rules_are_no_slower_to_search_than_others() {
    let fastest = |prefix: fn(usize) -> String| {
        let rules = (0..60).map(|n| format!("admin t{}\n", prefix(n))).collect::<String>() + "admin t";
        let (rights, key) = (Rights::parse(rules.as_bytes()).unwrap(), format!("t{}", "a".repeat(60)));
        let time = |_| {
            let started = std::time::Instant::now();
            assert!((0..20).all(|_| std::hint::black_box(&rights).allow(Level::Admin, key.as_bytes())));
            started.elapsed()
        };
        (0..500).map(time).min().unwrap()
    };
    let (nested, flat) = (fastest(|n| "a".repeat(n) + "0"), fastest(|n| format!("b{n}")));
    assert!(nested < 5 * flat, "{nested:?} against {flat:?}");
}

proptest! {
    #[test]
    fn a_follower_speaks_for_an_author_exactly_if_it_may_forward_some_key_that_the_author_may_write(
        lists in vec(vec((0..4usize, "[ab]{0,3}"), 0..6), 2),
    ) {
        let mut log = Log::default();
        for (key, rules) in [".rights/hub", ".rights/app"].into_iter().zip(&lists) {
            let line = |(level, prefix): &(usize, String)| format!("{} {prefix}\n", ["read", "write", "forward", "admin"][*level]);
            log.ask("root", append(put(key, &rules.iter().map(line).collect::<String>())));
        }
        let (hub, app) = (log.machine.rights(&name("hub")), log.machine.rights(&name("app")));
        let mut keys = lists.iter().flatten().map(|(_, prefix)| prefix.as_bytes());
        let expected = hub.allow(Level::Forward, b"")
            || keys.any(|key| hub.allow(Level::Forward, key) && app.allow(Level::Write, key));
        prop_assert_eq!(log.machine.may_speak_for(&name("hub"), &name("app"), &Operation::Renew { token: 1 }), expected);
    }
}

#[test]
fn one_role_confines_each_of_its_holders_to_its_own_keys() {
    let mut log = Log::default();
    log.ask("root", append(put(".rights/pop-*", "write acks/{service}/")));
    log.ask("root", append(put(".rights/*", "write home/{service}/")));
    log.ask("root", append(put(".rights/pop-1", "write own/")));
    let mut may = |service, key| log.ask(service, append(put(key, ""))) != Outcome::Denied;
    assert!(may("pop-1", "acks/pop-1/x") && may("pop-1", "own/x") && may("pop-1", "home/pop-1/x"));
    assert!(may("pop-10", "acks/pop-10/x") && !may("pop-10", "own/x"));
    assert!(!may("pop-1", "acks/pop-10/x") && !may("pop", "acks/pop/x") && !may("pop-1", "acks/{service}/x"));
    assert!(!may(".object", "home/.object/x") && !may("..", "home/../x"));

    log.ask("root", append(put(".rights/pop-1", "write other/")));
    assert_eq!(log.ask("pop-1", append(put("own/x", ""))), Outcome::Denied);
    log.ask("root", append(Write::delete(bytes(".rights/pop-*"))));
    assert_eq!(log.ask("pop-10", append(put("acks/pop-10/x", ""))), Outcome::Denied);
}

#[test]
fn a_role_that_a_name_could_widen_is_invalid_and_so_is_any_before_version_4() {
    let id = RequestId { client: ClientId { issued_at: 0, nonce: 0 }, sequence: 1 };
    let request = |key, value| Request::append(id, vec![put(key, value)]);
    for prefix in ["acks/{service}", "{service}/", ".{service}/", "acks/{service}-", "a/{service}{service}/"]
    {
        let rule = format!("read {prefix}");
        assert!(Request::append(id, vec![put(".rights/*", &rule)]).validate().is_err(), "{prefix}");
    }
    for valid in [request(".rights/*", "read a/{service}/"), request(IDENTITY_RULES_KEY, "web corp cn:web")] {
        let is_valid_at = |version| valid.operation.validate_at(version).is_ok();
        assert!(
            valid.validate().is_ok() && is_valid_at(ClusterVersion::V4) && !is_valid_at(ClusterVersion::V3)
        );
    }
}

#[test]
fn only_an_admin_of_the_whole_log_changes_roles_and_identities() {
    let mut log = Log::default();
    for (service, rules) in [("writer", "write"), ("team", "admin .rights/"), ("operator", "admin")] {
        log.ask("root", append(put(&format!(".rights/{service}"), rules)));
    }
    let authority = format!("{AUTHORITIES_PREFIX}corp");
    for (key, value) in [
        (".rights/*", "read a/"),
        (IDENTITY_RULES_KEY, "root corp cn:me"),
        (&authority, "-----BEGIN CERTIFICATE-----"),
    ] {
        assert_ne!(log.ask("operator", append(put(key, value))), Outcome::Denied);
        for service in ["writer", "team"] {
            assert_eq!(log.ask(service, append(put(key, value))), Outcome::Denied);
            assert_eq!(log.ask(service, append(Write::delete(bytes(key)))), Outcome::Denied);
        }
    }
    assert_ne!(
        log.ask("team", append(put(".rights/app", "read .rights/x"))),
        Outcome::Denied,
        "a role's rules are not the service's"
    );
}
