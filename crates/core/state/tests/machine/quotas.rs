//! Quotas on live bytes and leased keys, and the counting behind them.

use std::collections::BTreeMap;

use proptest::collection::vec;
use proptest::prelude::*;
use proptest::sample::select;

use super::*;

fn with_services(services: &[&str]) -> Log {
    let mut log = Log::default();
    services
        .iter()
        .for_each(|service| _ = log.ask("root", append(put(&format!(".rights/{service}"), "write"))));
    log
}

/// A write that counts for exactly `live_bytes`.
fn sized(key: &str, live_bytes: usize) -> Write {
    put(key, &"v".repeat(live_bytes - key.len() - 64))
}

fn delete(key: &str) -> Operation {
    append(Write::delete(bytes(key)))
}

fn acquire(key: &str) -> Operation {
    Operation::Acquire { key: bytes(key), value: Bytes::new(), ttl_ms: 1000, guarded: false }
}

fn over(of_cluster: bool, resource: Resource, limit: u64) -> Outcome {
    Outcome::OverQuota { of_cluster, resource, limit }
}

fn used(log: &Log, service: &str, resource: Resource) -> u64 {
    log.machine.usage(&Scope::Service(name(service)))[resource]
}

#[track_caller]
fn assert_written(outcome: Outcome) {
    assert!(matches!(outcome, Outcome::Written { .. } | Outcome::Held { .. }), "{outcome:?}");
}

#[test]
fn past_its_quota_a_service_can_shrink_but_not_grow() {
    let mut log = with_services(&["big", "other"]);
    log.ask("root", append(put(".quotas/default", "live_bytes 1000")));
    assert_written(log.ask("big", Operation::Append(batch([sized("a", 600), sized("b", 400)]))));
    let refused = over(false, Resource::LiveBytes, 1000);
    assert_eq!(log.ask("big", append(sized("b", 401))), refused);
    assert_eq!(log.ask("big", acquire("c")), refused);
    assert_written(log.ask("other", append(sized("c", 1000))));
    assert_written(log.ask("root", append(sized("d", 5000))));

    log.ask("root", append(put(".quotas/services/big", "live_bytes 500")));
    assert_written(log.ask("big", append(sized("b", 400))));
    assert_written(log.ask("big", append(Write::put(None, bytes("no key")))));
    assert_written(log.ask("big", Operation::Append(batch([sized("e", 600), Write::delete(bytes("a"))]))));
    assert_written(log.ask("big", delete("e")));
    assert_written(log.ask("big", Operation::Append(batch([sized("a", 9000), sized("a", 100)]))));
    assert_eq!(used(&log, "big", Resource::LiveBytes), 500);
}

#[test]
fn a_key_counts_for_its_last_writer_and_anyones_delete_refunds_it() {
    let mut log = with_services(&["a", "b"]);
    log.ask("root", append(put(".quotas/services/b", "live_bytes 150")));
    log.ask("a", append(sized("k", 200)));
    assert_eq!(log.ask("b", append(sized("k", 200))), over(false, Resource::LiveBytes, 150));
    log.ask("b", append(sized("k", 100)));
    assert_eq!(["a", "b"].map(|service| used(&log, service, Resource::LiveBytes)), [0, 100]);
    log.ask("root", delete("k"));
    assert_eq!(used(&log, "b", Resource::LiveBytes), 0);
}

#[test]
fn a_full_cluster_refuses_even_root_but_not_its_changes_of_rights_and_quotas() {
    let mut log = with_services(&["app"]);
    log.ask("app", append(sized("k", 500)));
    log.ask("root", append(put(".quotas/cluster", "live_bytes 100")));
    for service in ["app", "root"] {
        assert_eq!(log.ask(service, append(sized("new", 100))), over(true, Resource::LiveBytes, 100));
    }
    assert_written(log.ask("root", append(sized("k", 500))));
    assert_written(log.ask("root", append(put(".rights/new", "read"))));
    assert_written(log.ask("root", append(put(".quotas/cluster", "live_bytes 100000"))));
    assert_written(log.ask("app", append(sized("new", 100))));
}

#[test]
fn a_retry_of_a_refused_append_is_refused_though_there_is_room_by_then() {
    let mut log = Log::default();
    log.ask("root", append(put(".quotas/cluster", "live_bytes 0")));
    let request = Request::append(id(0, 1, 1), vec![put("k", "")]);
    let refused = log.apply(&request);
    log.ask("root", delete(".quotas/cluster"));
    assert_eq!([refused, log.apply(&request)], [(); 2].map(|()| over(true, Resource::LiveBytes, 0)));
}

#[test]
fn one_service_cannot_take_all_the_leased_keys() {
    let mut log = with_services(&["greedy", "other"]);
    let Outcome::Held { fence: Fence { token, .. } } = log.ask("greedy", acquire("lock")) else { panic!() };
    for request in 0..50 {
        let tied =
            |number| Write { lease: Some(Tie::Token(token)), ..put(&format!("{request}/{number}"), "") };
        let count = if request == 0 { 999 } else { 1000 };
        let outcome = log.ask("greedy", Operation::Append(batch(Vec::from_iter((0..count).map(tied)))));
        assert_eq!(outcome == over(false, Resource::LeasedKeys, 2500), request >= 2);
    }
    assert_written(log.ask("other", acquire("leader")));
    log.run(&Command::Expire { token, renewals: 0 });
    assert_eq!(log.machine.usage(&Scope::Service(name("greedy"))), Amounts::default());
}

#[test]
fn services_at_their_default_quota_leave_each_of_the_others_its_share() {
    let services: Vec<_> = (0..400).map(|number| format!("s{number}")).collect();
    let mut log = with_services(&Vec::from_iter(services.iter().map(String::as_str)));
    for service in &services {
        let Outcome::Held { fence: Fence { token, .. } } = log.ask(service, acquire(service)) else {
            panic!("{service} gets no lease");
        };
        let mut keys = 0..;
        for count in [1000, 100, 10, 1] {
            let tied =
                |number| Write { lease: Some(Tie::Token(token)), ..put(&format!("{service}/{number}"), "") };
            let mut more = || Operation::Append(batch(Vec::from_iter(keys.by_ref().take(count).map(tied))));
            while matches!(log.ask(service, more()), Outcome::Written { .. }) {}
        }
        assert!(used(&log, service, Resource::LeasedKeys) >= 62, "{service}");
    }
    assert_eq!(used(&log, "s0", Resource::LeasedKeys), 2500);
}

#[test]
fn a_quota_of_its_own_lets_a_service_use_the_part_that_is_kept_for_shares() {
    let mut log = with_services(&["a", "b"]);
    log.ask("root", append(put(".quotas/cluster", "live_bytes 100000")));
    let refused = Outcome::OverShare { resource: Resource::LiveBytes, share: 25_000 };
    assert_eq!(log.ask("a", append(sized("k", 90_000))), refused);
    log.ask("root", append(put(".quotas/services/a", "live_bytes 90000")));
    assert_written(log.ask("a", append(sized("k", 90_000))));
}

#[test]
fn only_an_admin_of_everything_sets_quotas() {
    let mut log = Log::default();
    for (service, rules) in [("writer", "write"), ("team", "admin .quotas/"), ("hub", "forward")] {
        log.ask("root", append(put(&format!(".rights/{service}"), rules)));
        let raise = append(put(".quotas/default", "live_bytes 9"));
        assert!(!log.machine.may_forward(&name(service), &raise));
        assert_eq!(log.ask(service, raise), Outcome::Denied);
        assert_eq!(log.ask(service, delete(".quotas/default")), Outcome::Denied);
    }
}

#[test]
fn malformed_quotas_are_told_why() {
    for (operation, expected) in [
        (append(put(".quotas/app", "live_bytes 1")), ".quotas/services/NAME"),
        (append(put(".quotas/cluster", "live_bytes 1GB")), "whole number"),
        (append(put(".quotas/cluster", &"services 1\n".repeat(99))), "size of a quota"),
        (append(put(".quotas/cluster", "leased_keys 300001")), "the limit is 300000"),
        (append(put(".quotas/cluster", "services 4097")), "the limit is 4096"),
        (acquire(".quotas/cluster"), "cannot be leased"),
    ] {
        let request = Request { operation, ..Request::append(id(0, 0, 1), vec![]) };
        let error = request.validate().unwrap_err().to_string();
        assert!(error.contains(expected), "{error}");
    }
}

#[test]
fn a_command_of_the_second_version_knows_no_shares() {
    let mut log = with_services(&["a", "b"]);
    log.ask("root", append(put(".quotas/cluster", "live_bytes 100000")));
    let request = Request { service: name("a"), ..Request::append(id(0, 1, 1), vec![sized("k", 90_000)]) };
    let command = [&[2], &request.encode().1[1..]].concat().into();
    let answer = log.machine.apply(&command, &mut log.ledger).unwrap().unwrap();
    assert_eq!(answer, Answer { request: request.encode().0, outcome: written(4) });
}

/// A replica that is upgraded applies again what others applied with the old release.
#[test]
fn a_command_of_the_first_version_has_the_outcome_that_it_had_then() {
    let mut log = with_services(&["app"]);
    log.ask("root", append(put(".quotas/cluster", "live_bytes 0")));
    let mut apply_old = |service, sequence, write| {
        let request = Request { service: name(service), ..Request::append(id(0, 1, sequence), vec![write]) };
        let command = [&[1], &request.encode().1[1..]].concat().into();
        let outcome = log.machine.apply(&command, &mut log.ledger).unwrap().unwrap().outcome;
        assert_eq!(log.machine.recall(&request.encode().0), Some(outcome.clone()));
        outcome
    };
    assert_eq!(apply_old("app", 1, put("old", "value")), written(3));
    assert_eq!(apply_old("app", 2, put(".quotas/default", "live_bytes 7")), written(4));
    assert_eq!(apply_old("nobody", 3, put("k", "")), Outcome::Denied);
    assert_eq!(log.machine.quota(&Scope::Default), Machine::default().quota(&Scope::Default));
    assert_written(log.ask("app", delete("old")));
    assert_eq!(used(&log, "app", Resource::LiveBytes), 0);
}

#[test]
fn an_earlier_releases_report_of_a_low_disk_is_skipped() {
    let mut log = Log::default();
    let rows = Vec::from_iter(log.machine.rows());
    assert_eq!(log.machine.apply(&vec![4, 2, 1, 1].into(), &mut log.ledger).unwrap(), None);
    assert!(log.machine.rows().eq(rows));
}

fn operation() -> impl Strategy<Value = Operation> {
    let key = || select(&["a", "b", "c", "d", "e"][..]);
    let write =
        (key(), 0..300usize, prop::option::weighted(0.3, 4..20u64)).prop_map(
            |(key, size, lease)| match size {
                0..65 => Write::delete(bytes(key)),
                _ => Write { lease: lease.map(Tie::Token), ..sized(key, size) },
            },
        );
    prop_oneof![
        4 => vec(write, 1..4).prop_map(|writes| Operation::Append(batch(writes))),
        2 => key().prop_map(acquire),
        1 => (4..20u64).prop_map(|token| Operation::Release { token, force: false }),
    ]
}

proptest! {
    #[test]
    fn whatever_the_others_write_a_service_can_get_its_share(
        steps in vec((select(&["x", "y", "z"][..]), operation()), 1..80),
    ) {
        let mut log = with_services(&["x", "y", "z"]);
        log.ask("root", append(put(".quotas/cluster", "live_bytes 1000\nleased_keys 6")));
        for (service, operation) in steps {
            log.ask(service, operation);
            for service in ["x", "y", "z"] {
                let left = (1000usize / 6).saturating_sub(used(&log, service, Resource::LiveBytes) as usize);
                if left >= 67 {
                    assert_written(log.clone().ask(service, append(sized("new", left))));
                }
            }
        }
    }

    #[test]
    fn usage_is_what_a_count_of_the_keys_gives(steps in vec((select(&["x", "y"][..]), operation()), 1..80)) {
        let mut log = with_services(&["x", "y"]);
        log.ask("root", append(put(".quotas/default", "live_bytes 500\nleased_keys 2")));
        let mut writers = BTreeMap::new();
        for (service, operation) in steps {
            let before = log.machine.position();
            log.ask(service, operation);
            writers.extend((before + 1..=log.machine.position()).map(|position| (position, service)));
            log.machine = Machine::load(log.machine.rows()).unwrap();
            for service in ["x", "y"] {
                let own = log.ledger.keys.values().filter(|entry| writers.get(&entry.position) == Some(&service));
                let live_bytes: usize = own.map(|entry| 65 + entry.value.as_ref().unwrap().len()).sum();
                prop_assert_eq!(used(&log, service, Resource::LiveBytes), live_bytes as u64);
                prop_assert!(live_bytes <= 500 && used(&log, service, Resource::LeasedKeys) <= 2);
            }
        }
        ["a", "b", "c", "d", "e"].into_iter().for_each(|key| _ = log.ask("root", delete(key)));
        for token in Vec::from_iter(log.machine.timed_leases().map(|(token, _)| token)) {
            log.run(&Command::Expire { token, renewals: 0 });
        }
        prop_assert_eq!(log.machine.metered_services(), [name("root")].into());
    }
}
