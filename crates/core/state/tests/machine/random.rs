//! Random requests, repeated in random order, against tables so small that they always evict.

use std::collections::BTreeMap;

use proptest::collection::vec;
use proptest::prelude::*;
use proptest::sample::{Index, select};

use super::*;

const TINY: Limits = Limits { outcomes_max: 60, clients_max: 4, leased_keys_max: 3, services_max: 3 };

pub fn operation() -> impl Strategy<Value = Operation> {
    let key = || select(&["a", "b", "c"][..]);
    let token = || 1..12u64;
    prop_oneof![
        4 => key().prop_map(|key| append(put(key, "v"))),
        1 => key().prop_map(|key| append(Write::delete(bytes(key)))),
        1 => (key(), 0..9u64).prop_map(|(key, position)| put_if(key, position)),
        2 => (key(), token()).prop_map(|(key, token)| append(Write { lease: Some(Tie::Token(token)), ..put(key, "") })),
        2 => key().prop_map(|key| Operation::Acquire { key: bytes(key), value: bytes(""), ttl_ms: 1000, guarded: false }),
        3 => (key(), 2..5u64).prop_map(|(key, waiter)| {
            Operation::Claim(Claim { key: bytes(key), value: bytes(""), ttl_ms: 1000, waiter, place_ttl_ms: 1000 })
        }),
        1 => (key(), 2..5u64).prop_map(|(key, waiter)| Operation::Withdraw { key: bytes(key), waiter }),
        1 => token().prop_map(|token| Operation::Renew { token }),
        1 => token().prop_map(|token| Operation::Release { token, force: false }),
        1 => (1..3u64).prop_map(|id| Operation::Grant { id: Some(id), ttl_ms: 1000 }),
        1 => (1..3u64).prop_map(|id| Operation::Revoke { id }),
        1 => (1..3u64).prop_map(|id| Operation::KeepAlive { ids: vec![id] }),
        1 => token().prop_map(|revision| Operation::Compact { revision }),
        2 => (key(), select(&[Tie::Granted(1), Tie::Granted(2), Tie::Ttl(1000)][..]))
            .prop_map(|(key, tie)| append(Write { lease: Some(tie), ..put(key, "") })),
        2 => (key(), any::<bool>()).prop_map(|(key, keeps_lease)| transact(Txn::of(vec![
            Op::Put { write: put(key, ""), keeps_value: false, keeps_lease },
            Op::Delete { keys: Keys::Range(KeyRange { start: bytes("b"), end: None }), limit: Some(1) },
        ]))),
        1 => select(&["write", "write a", ""][..]).prop_map(|rules| append(put(".rights/app", rules))),
    ]
}

/// A cluster runs an old version's rules until it is raised.
fn version() -> impl Strategy<Value = ClusterVersion> {
    (ClusterVersion::FIRST.0..=ClusterVersion::NEWEST.0).prop_map(ClusterVersion)
}

fn tiny_log(version: ClusterVersion) -> Log {
    let mut log = Log::at(version, TINY);
    let grants = Operation::Append(batch([put(".rights/hub", "admin"), put(".rights/edge", "admin")]));
    assert_eq!(log.ask("root", grants), written(1));
    log
}

fn request() -> impl Strategy<Value = Request> {
    let service = select(&["root", "root", "app"][..]);
    let forwarder = select(&[None, None, Some("hub"), Some("edge")][..]);
    (service, forwarder, 0..8u64, 1..6u64, prop::bool::weighted(0.1), operation()).prop_map(
        |(service, forwarder, issued_at, step, ordered, operation)| Request {
            service: name(service),
            forwarders: Vec::from_iter(forwarder.map(name)),
            key_prints: Vec::new(),
            id: id(issued_at, 0, step * 40),
            after: ordered.then_some(step * 40 - 40),
            operation,
        },
    )
}

proptest! {
    // Each of the two versions gets about the usual number of cases.
    #![proptest_config(ProptestConfig::with_cases(2 * ProptestConfig::default().cases))]

    #[test]
    fn no_id_takes_effect_twice(version in version(), requests in vec(request(), 1..60), order in vec(any::<Index>(), 200)) {
        let mut log = tiny_log(version);
        let mut first_outcomes = BTreeMap::new();
        for request in order.iter().map(|index| index.get(&requests)) {
            let before = log.machine.position();
            let outcome = log.apply(request);
            let slot = (request.service.clone(), request.id);
            match first_outcomes.get(&slot) {
                Some(first) => {
                    prop_assert_eq!(log.machine.position(), before);
                    prop_assert!([first, &Outcome::TooOld, &Outcome::IdReused].contains(&&outcome));
                }
                None if outcome.is_final() && outcome != Outcome::TooOld => drop(first_outcomes.insert(slot, outcome)),
                None => prop_assert_eq!(log.machine.position(), before),
            }
        }
    }

    #[test]
    fn a_reloaded_machine_is_the_same_machine(version in version(), steps in vec((request(), prop::bool::weighted(0.2)), 1..120)) {
        let (mut steady, mut restarting) = (tiny_log(version), tiny_log(version));
        let mut stored = BTreeMap::new();
        for (request, restart) in &steps {
            prop_assert_eq!(steady.apply(request), restarting.apply(request));
            if *restart {
                for (key, value) in restarting.machine.take_changes() {
                    match value {
                        Some(value) => stored.insert(key, value),
                        None => stored.remove(&key),
                    };
                }
                prop_assert_eq!(&stored, &steady.machine.rows().collect());
                restarting.machine = Machine::load(&stored).unwrap();
            }
        }
        prop_assert_eq!(steady.ledger, restarting.ledger);
    }

    #[test]
    fn a_machine_that_is_changed_in_place_is_the_one_that_its_new_rows_load(version in version(), steps in vec((request(), prop::bool::weighted(0.1)), 1..120)) {
        let mut log = tiny_log(version);
        let mut lagging = log.machine.clone();
        for (request, catches_up) in &steps {
            log.apply(request);
            if *catches_up {
                let [old, new] = [&lagging, &log.machine].map(|machine| BTreeMap::from_iter(machine.rows()));
                let changed = old.keys().chain(new.keys()).filter(|key| old.get(*key) != new.get(*key));
                let changes = changed.map(|key| (key.clone(), new.get(key).cloned())).collect();
                prop_assert_eq!(Machine::check_bulky(new.iter()), Ok(()));
                lagging.reload(&changes, new.iter()).unwrap();
                prop_assert_eq!(format!("{lagging:?}"), format!("{:?}", Machine::load(&new).unwrap()));
            }
        }
    }

    #[test]
    fn commands_survive_encoding_and_damaged_ones_never_panic(version in version(), request in request(), at: Index, byte: u8) {
        let command = Command::Request(request);
        let encoded = command.encode_at(version);
        prop_assert_eq!(Command::decode(&encoded), Ok(command));

        let mut damaged = encoded.to_vec();
        *at.get_mut(&mut damaged) = byte;
        for bytes in [damaged.into(), encoded.slice(..at.index(encoded.len()))] {
            let _ = Machine::default().apply(&bytes, &mut MemoryLedger::default());
        }
    }

    #[test]
    fn garbage_rows_never_panic(key in vec(0..8u8, 0..12), value in vec(any::<u8>(), 0..40)) {
        let _ = Machine::load([(key, value)]);
    }
}
