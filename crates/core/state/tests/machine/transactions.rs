//! Transactions, revisions and the metadata of entries.

use super::*;

fn one(key: &str) -> Keys {
    Keys::One(bytes(key))
}

fn prefix(prefix: &str) -> Keys {
    Keys::prefix(bytes(prefix))
}

fn delete(keys: Keys) -> Op {
    Op::Delete { keys, limit: None }
}

fn number(keys: Keys, field: Field, relation: Relation, number: i64) -> Compare {
    Compare { keys, relation, operand: Operand::Number(field, number) }
}

impl Log {
    fn with_keys(keys: &[&str]) -> Self {
        let mut log = Self::default();
        keys.iter().for_each(|key| _ = log.ask("root", append(put(key, key))));
        log
    }

    fn trace(&mut self, txn: Txn) -> Trace {
        match self.ask("root", transact(txn)) {
            Outcome::Transacted(trace) => *trace,
            refusal => panic!("{refusal:?}"),
        }
    }

    fn holds(&mut self, compare: Compare) -> bool {
        *self.trace(Txn { compares: vec![compare], ..Txn::default() }).steps == [Step::Chose(true)]
    }
}

#[test]
fn a_request_raises_the_revision_by_one_only_if_it_changes_a_users_key() {
    let mut log = Log::default();
    for (operation, revision) in [
        (transact(Txn::default()), 1),
        (Operation::Append(batch([put("a", "1"), put("b", "1")])), 2),
        (append(Write::put(None, bytes("event"))), 2),
        (append(put(".rights/app", "write")), 2),
        (put_if("a", 0), 2),
        (transact(Txn::of(vec![delete(one("absent")), delete(prefix("c"))])), 2),
        (append(put("a", "2")), 3),
        (transact(Txn::of(vec![delete(prefix("")), Op::put(put("a", "3"))])), 4),
        (Operation::SkipToRevision { revision: 100 }, 100),
        (Operation::SkipToRevision { revision: 50 }, 100),
        (append(put("a", "4")), 101),
    ] {
        log.ask("root", operation);
        assert_eq!(log.machine.revisions().current, revision);
    }
    let of_a = log.ledger.log.iter().filter(|entry| entry.key == Some(bytes("a"))).map(Entry::metadata);
    let numbers = Vec::from_iter(of_a.map(|meta| (meta.revision, meta.create_revision, meta.version)));
    assert_eq!(numbers, [(2, 2, 1), (3, 2, 2), (4, 0, 0), (4, 4, 1), (101, 4, 2)]);
}

#[test]
fn an_entry_has_its_author_and_a_time_that_never_falls() {
    let mut log = Log::default();
    log.ask("root", append(put(".rights/app", "write")));
    for ms in [500, 300, 700] {
        log.run(&Command::Time { ms });
        log.ask("app", append(put("a", "")));
    }
    let noted = log.ledger.log.iter().map(|entry| (entry.metadata().author, entry.time_ms()));
    assert!(
        noted.eq([("root", 0), ("app", 500), ("app", 500), ("app", 700)].map(|(by, ms)| (bytes(by), ms)))
    );
}

#[test]
fn a_comparison_holds_for_every_key_that_exists_and_an_absent_key_has_zeros_but_no_value() {
    let mut log = Log::with_keys(&["a/1", "a/2", "a/2", ".quotas", "b"]);
    log.ask("root", append(put(".rights/app", "read")));
    let value = |keys, relation, text| Compare { keys, relation, operand: Operand::Value(bytes(text)) };
    for (compare, expected) in [
        (number(one("a/2"), Field::Version, Relation::Equal, 2), true),
        (number(one("a/2"), Field::CreateRevision, Relation::Equal, 3), true),
        (number(one("a/2"), Field::Revision, Relation::Equal, 4), true),
        (number(one("a/2"), Field::Position, Relation::NotEqual, 3), false),
        (number(prefix("a/"), Field::Version, Relation::Less, 2), false),
        (number(prefix("a/"), Field::Version, Relation::Less, 3), true),
        (number(prefix("c"), Field::Revision, Relation::Equal, 0), true),
        (number(one("c"), Field::Lease, Relation::Greater, -1), true),
        (number(prefix(""), Field::Position, Relation::Less, 6), true),
        (number(prefix(".rights/"), Field::Position, Relation::Equal, 6), true),
        (value(one("b"), Relation::Equal, "b"), true),
        (value(prefix("a/"), Relation::Greater, "a/1"), false),
        (value(prefix("a/"), Relation::Greater, "a/"), true),
        (value(one("c"), Relation::Equal, ""), false),
        (value(one("c"), Relation::NotEqual, "x"), false),
    ] {
        assert_eq!(log.holds(compare.clone()), expected, "{compare:?}");
    }
}

#[test]
fn nested_comparisons_see_the_keys_as_they_were_and_operations_see_those_before_them() {
    let mut log = Log::with_keys(&["a/1", "a/2"]);
    let nested = Txn {
        compares: vec![number(one("a/3"), Field::Version, Relation::Greater, 0)],
        then: vec![Op::put(put("wrong", ""))],
        otherwise: vec![Op::Delete { keys: prefix("a/"), limit: Some(1) }, delete(prefix("a/"))],
    };
    let trace = log.trace(Txn::of(vec![Op::put(put("a/3", "")), delete(one("a/1")), Op::Txn(nested)]));
    let deleted = |count, more| Step::Deleted { count, more };
    let steps =
        [Step::Chose(true), deleted(1, false), Step::Chose(false), deleted(1, true), deleted(1, false)];
    assert_eq!(trace, Trace { first: 3, revision: 4, steps: steps.into() });
    assert!(log.keys().is_empty());
}

#[test]
fn deleting_everything_spares_rights_and_quotas() {
    let mut log = Log::with_keys(&["\0", ".quotas.", ".quotas0", ".rights0", "z"]);
    log.ask("root", Operation::Append(batch([put(".rights/app", "write"), put(".quotas/default", "")])));
    log.trace(Txn::of(vec![delete(prefix(""))]));
    assert_eq!(log.keys(), [".quotas/default", ".rights/app"]);
    assert!(Txn::of(vec![delete(prefix(".rights/"))]).validate().is_err());
    assert_eq!(log.ask("app", transact(Txn::of(vec![delete(one(".rights/app"))]))), Outcome::Denied);
}

#[test]
fn a_transaction_needs_the_rights_of_both_branches_over_whole_ranges() {
    let mut log = Log::default();
    log.ask("root", append(put(".rights/app", "write a/\nread b/")));
    let between = |start, end| Keys::Range(KeyRange { start: bytes(start), end: Some(bytes(end)) });
    let read = |keys| Op::Read { keys, revision: None };
    for (op, is_allowed) in [
        (delete(between("a/x", "a0")), true),
        (delete(between("a/x", "a1")), false),
        (delete(one("b/1")), false),
        (read(prefix("b/")), true),
        (read(prefix("")), false),
        (Op::put(put("b/1", "")), false),
        (
            Op::Txn(Txn {
                compares: vec![number(one("c"), Field::Version, Relation::Equal, 0)],
                ..Txn::default()
            }),
            false,
        ),
    ] {
        let outcome = log.ask("app", transact(Txn { otherwise: vec![op.clone()], ..Txn::default() }));
        assert_eq!(outcome != Outcome::Denied, is_allowed, "{op:?}");
    }
}

#[test]
fn a_copy_with_too_small_an_allowance_leaves_no_trace_and_a_retry_gets_the_first_outcome() {
    let mut log = Log::with_keys(&["a", "b", "c"]);
    let request = |allowance| Request {
        operation: Operation::Txn {
            txn: Txn::of(vec![delete(prefix(""))]),
            holding: None,
            allowance,
            keeps_history: false,
        },
        ..Request::append(id(0, 1, 1), vec![])
    };
    assert_eq!(log.apply(&request(3 * 65 - 1)), Outcome::OverAllowance);
    assert_eq!((log.keys().len(), Command::allowance_of(&request(77).encode().1)), (3, 77));
    let first = log.apply(&request(3 * 65));
    log.ask("root", append(put("d", "")));
    assert_eq!((log.apply(&request(0)), log.keys()), (first, vec!["d"]));
}

#[test]
fn a_delete_of_too_many_keys_is_refused_whole() {
    let mut log = Log::default();
    for batch_number in 0..5 {
        let writes = (0..1000).map(|number| put(&format!("{batch_number}{number:0999}"), ""));
        log.ask("root", Operation::Append(batch(Vec::from_iter(writes))));
    }
    let txn = Txn::of(vec![Op::put(put("first", "")), delete(prefix(""))]);
    let outcome = log.ask(
        "root",
        Operation::Txn { txn, holding: None, allowance: limits::ALLOWANCE_MAX, keeps_history: false },
    );
    assert_eq!((outcome, log.machine.position()), (Outcome::TooManyKeys, 5000));
}

#[test]
fn stored_values_have_a_higher_allowance_from_version_3_on_and_only_without_ranges() {
    let keys = ["a", "b", "c", "d", "e", "f"];
    let outcome = |version, more: Option<Op>| {
        let mut log = Log::at(version, Limits::default());
        keys.iter().for_each(|key| _ = log.ask("root", append(put(key, &"x".repeat(1_000_000)))));
        let keep = |key| Op::Put { write: put(key, ""), keeps_value: true, keeps_lease: false };
        let txn = Txn::of(keys.map(keep).into_iter().chain(more).collect());
        [limits::ALLOWANCE_MAX, txn.allowance_max(version)].map(|allowance| {
            log.ask(
                "root",
                Operation::Txn { txn: txn.clone(), holding: None, allowance, keeps_history: false },
            )
        })
    };
    let refused = [Outcome::TooManyKeys, Outcome::TooManyKeys];
    assert!(matches!(outcome(ClusterVersion::V3, None), [Outcome::OverAllowance, Outcome::Transacted(_)]));
    assert_eq!(outcome(ClusterVersion::V3, Some(delete(prefix("z")))), refused);
    assert_eq!(outcome(ClusterVersion::FIRST, None), refused);
}

#[test]
fn nested_transactions_may_be_longer_from_version_3_on_if_they_are_small_and_have_few_ranges() {
    let nested = |op: Op| Txn::of(vec![Op::Txn(Txn::of(vec![op; 1000]))]);
    let small = nested(delete(one("k")));
    assert!(small.validate().is_ok() && small.validate_at(ClusterVersion::FIRST).is_err());
    for (txn, cause) in [
        (Txn::of(vec![delete(one("k")); 1001]), "is 1001, and the limit is 1000"),
        (nested(delete(prefix("k"))), "the number of ranges is 1000"),
        (nested(delete(one(&"k".repeat(3000)))), "the size in bytes is 3000000"),
    ] {
        assert!(txn.validate().unwrap_err().to_string().contains(cause), "{cause}");
    }
}

#[test]
fn a_put_keeps_a_value_or_a_lease_only_of_a_key_that_exists() {
    let mut log = Log::default();
    log.ask("root", Operation::Grant { id: Some(7), ttl_ms: 1000 });
    log.ask("root", append(Write { lease: Some(Tie::Granted(7)), ..put("a", "old") }));
    let keep =
        |key, value, keeps_value, keeps_lease| Op::Put { write: put(key, value), keeps_value, keeps_lease };
    for (op, value, lease) in [
        (keep("a", "new", false, true), "new", Some(LeaseId::Granted(7))),
        (keep("a", "", true, false), "new", None),
    ] {
        log.trace(Txn::of(vec![op]));
        let entry = &log.ledger.keys[&bytes("a")];
        assert_eq!((entry.value.clone(), entry.metadata().lease), (Some(bytes(value)), lease));
    }
    for ops in [vec![keep("b", "", true, false)], vec![delete(one("a")), keep("a", "", false, true)]] {
        assert_eq!(log.ask("root", transact(Txn::of(ops))), Outcome::KeyAbsent);
    }
    assert_eq!(log.keys(), ["a"]);
}

#[test]
fn the_compaction_point_only_rises_and_refuses_a_transaction_that_reads_before_it() {
    let mut log = Log::with_keys(&["a", "b", "c"]);
    let compact = |revision| Operation::Compact { revision };
    assert_eq!(log.ask("root", compact(5)), Outcome::FutureRevision { revision: 4 });
    log.ask("root", compact(3));
    assert_eq!(log.ask("root", compact(3)), Outcome::Compacted { revision: 3 });
    let read = |revision| {
        Txn::of(vec![Op::put(put("d", "")), Op::Read { keys: one("a"), revision: Some(revision) }])
    };
    assert_eq!(log.ask("root", transact(read(2))), Outcome::Compacted { revision: 3 });
    assert_eq!(log.trace(read(3)).revision, 5);
    log.ask("root", append(put(".rights/app", "write a")));
    assert_eq!(log.ask("app", compact(4)), Outcome::Denied);

    let log = log.restored(1000);
    assert!(matches!(log.machine.refusal_of_revision(6), Some(Outcome::Compacted { revision: 900.. })));
}

#[test]
fn a_transaction_is_held_against_quotas_by_what_it_writes_and_deletes() {
    let mut log = Log::default();
    log.ask(
        "root",
        Operation::Append(batch([put(".rights/app", "write"), put(".quotas/default", "live_bytes 100")])),
    );
    log.ask("app", append(put("a", "")));
    let refusal = log.ask("app", transact(Txn::of(vec![Op::put(put("b", ""))])));
    assert!(matches!(refusal, Outcome::OverQuota { .. }), "{refusal:?}");
    log.ask("app", transact(Txn::of(vec![delete(prefix("a")), Op::put(put("b", ""))])));
    assert_eq!(log.keys()[2..], ["b"]);
}

#[test]
fn only_an_admin_of_the_whole_log_states_a_new_keys_create_revision_and_version() {
    let mut log = Log::default();
    log.ask("root", append(put(".rights/app", "admin a")));
    log.ask("root", Operation::SkipToRevision { revision: 10 });
    let import = |create_revision, version| {
        let origin = Some(Box::new(quorumline_state::Origin { create_revision, version }));
        Txn::of(vec![Op::put(Write { origin, ..put("a", "1") })])
    };
    assert!(import(3, 0).validate().is_err() && import(3, 7).validate_at(ClusterVersion::V3).is_err());
    assert_eq!(log.ask("app", transact(import(3, 7))), Outcome::Denied);
    assert_eq!(log.ask("root", transact(import(12, 7))), Outcome::FutureRevision { revision: 10 });
    for (txn, version) in [(import(3, 7), 7), (import(5, 1), 8)] {
        log.ask("root", transact(txn));
        let latest = quorumline_state::View::latest(&mut log.ledger, b"a").unwrap().unwrap();
        assert_eq!((latest.create_revision, latest.version), (3, version));
    }
}
