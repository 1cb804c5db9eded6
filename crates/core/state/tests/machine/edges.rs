//! Each limit at its edge, and each rule that mutation testing found no other test for.

use std::collections::BTreeMap;

use super::*;

fn acquire(key: &str) -> Operation {
    Operation::Acquire { key: bytes(key), value: Bytes::new(), ttl_ms: 1000, guarded: false }
}

fn tied(token: u64, write: Write) -> Operation {
    append(Write { lease: Some(Tie::Token(token)), ..write })
}

fn request(id: RequestId, after: Option<u64>, operation: Operation) -> Request {
    Request {
        service: ServiceName::root(),
        forwarders: Vec::new(),
        key_prints: Vec::new(),
        id,
        after,
        operation,
    }
}

#[test]
fn malformed_leases_conditions_and_streams_are_told_why() {
    let guarded = |key, count| {
        let conditions = vec![Condition { key: bytes(key), position: 0 }; count];
        Operation::Append(Batch { conditions, ..batch([put("k", "")]) })
    };
    let cases = [
        (Some(5), acquire("k"), "lower sequence number"),
        (
            None,
            Operation::Acquire { key: bytes("k"), value: Bytes::new(), ttl_ms: 999, guarded: false },
            "time to live",
        ),
        (None, acquire(".rights/a"), "cannot be leased"),
        (None, acquire(""), "cannot be empty"),
        (None, guarded("k", 1001), "number of conditions"),
        (None, guarded("", 1), "cannot be empty"),
        (None, tied(1, put(".rights/a", "read")), "ordinary key"),
        (None, tied(1, Write::delete(bytes("k"))), "ordinary key"),
        (None, append(put(".rights/", "read")), "service's name"),
        (None, append(put(".rights/a", &"read\n".repeat(1000))), "size of a service's rights"),
    ];
    for (after, operation, expected) in cases {
        let error = request(id(0, 0, 5), after, operation).validate().unwrap_err().to_string();
        assert!(error.contains(expected), "{error}");
    }
    assert_eq!(Log::default().ask("root", append(put(".rights/a-b_c.d", "read\n\nwrite x"))), written(1));
}

#[test]
fn a_barrier_is_no_bytes_and_a_command_has_none_to_spare() {
    let apply = |bytes: Vec<u8>| Machine::default().apply(&bytes.into(), &mut MemoryLedger::default());
    let (_, command) = request(id(0, 0, 1), None, acquire("k")).encode();
    assert!(matches!(apply(Vec::new()), Ok(None)));
    let padded = bytes::Bytes::from([&command[..], &[0]].concat());
    assert!(quorumline_state::Command::decode(&padded).is_err() && apply(padded.into()).is_err());
}

#[test]
fn a_lease_ends_only_with_its_own_key_and_takes_only_its_own_keys() {
    let mut log = Log::with(Limits { leased_keys_max: 3, ..Limits::default() });
    assert_eq!([log.ask("root", acquire("a")), log.ask("root", acquire("b"))], [held(1), held(2)]);
    log.ask("root", tied(1, put("c", "")));
    assert_eq!(log.ask("root", acquire("d")), Outcome::TableFull);
    log.ask("root", append(put("c", "")));
    assert_eq!(log.ask("root", Operation::Release { token: 1, force: false }), written(5));
    assert_eq!(log.keys(), ["b", "c"]);
}

#[test]
fn only_an_admin_touches_rights_and_nobody_those_of_root() {
    let mut log = Log::default();
    log.ask("root", append(put(".rights/reader", "read")));
    assert_eq!(log.ask("reader", acquire("k")), Outcome::Denied);
    assert_eq!(log.ask("reader", append(put(".rights/reader", "read"))), Outcome::Denied);
    assert_eq!(log.ask("root", append(put(".rights/root", "read"))), Outcome::Denied);
}

#[test]
fn a_full_table_of_rights_refuses_only_new_services() {
    let mut log = Log::with(Limits { services_max: 1, ..Limits::default() });
    let (grant, revoke) = (|key| append(put(key, "read")), |key| append(Write::delete(bytes(key))));
    assert_eq!(log.ask("root", grant(".rights/a")), written(1));
    assert_eq!(log.ask("root", grant(".rights/b")), Outcome::TableFull);
    assert_eq!(log.ask("root", grant(".rights/a")), written(2));
    assert_eq!(log.ask("root", revoke(".rights/b")), written(3));
    assert_eq!(log.ask("root", revoke(".rights/a")), written(4));
    assert_eq!(log.ask("root", grant(".rights/b")), written(5));
}

#[test]
fn the_changed_rows_are_enough_after_each_command_alone() {
    let (mut log, mut rows) = (Log::default(), BTreeMap::new());
    let mut save = |machine: &mut Machine| {
        rows.extend(machine.take_changes());
        let saved = rows.iter().filter_map(|(key, value)| Some((key.clone(), value.clone()?)));
        assert_eq!(saved.collect::<BTreeMap<_, _>>(), machine.rows().collect());
    };
    save(&mut log.machine);
    log.ask("root", acquire("k"));
    save(&mut log.machine);
    log.run(&Command::Expire { token: 1, renewals: 0 });
    save(&mut log.machine);
    let grant = Entry {
        position: 9,
        key: Some(bytes(".rights/a")),
        value: Some(bytes("read")),
        continued: false,
        fence: None,
        meta: None,
    };
    log.machine.follow(&[grant], 9);
    save(&mut log.machine);
    assert!(log.machine.position() == 9 && log.machine.rights(&name("a")).allow(Level::Read, b"k"));
}

#[test]
fn rows_from_a_later_version_are_refused() {
    let (key, header) = Machine::default().rows().next().unwrap();
    assert!(matches!(Machine::load([(key, [&[3], &header[1..]].concat())]), Err(Malformed::Version(3))));
}

#[test]
fn a_follower_forwards_only_what_lies_under_its_prefix() {
    let mut log = Log::default();
    log.ask("root", acquire("a/lock"));
    log.ask("root", acquire("b/lock"));
    for (key, rights) in
        [(".rights/a", "forward a/"), (".rights/all", "forward"), (".rights/writer", "write")]
    {
        log.ask("root", append(put(key, rights)));
    }
    let may = |service, operation| log.machine.may_forward(&name(service), &operation);
    assert!(may("a", tied(1, put("a/k", ""))));
    assert!(!may("a", tied(2, put("a/k", ""))));
    assert!(!may("a", tied(1, put("b/k", ""))));
    let (ended, unknown) = (|| Operation::Renew { token: 5 }, || Operation::Renew { token: 6 });
    assert_eq!([may("a", ended()), may("writer", ended())], [true, false]);
    assert_eq!([may("a", unknown()), may("all", unknown()), may("writer", unknown())], [true, true, false]);
}

#[test]
fn at_version_2_a_table_of_clients_that_cannot_be_forgotten_takes_only_what_moves_the_log() {
    let mut log = Log::at(ClusterVersion::FIRST, Limits { clients_max: 2, ..Limits::default() });
    log.ask("root", acquire("k"));
    let renew = |nonce, sequence| request(id(1, nonce, sequence), None, Operation::Renew { token: 1 });
    for nonce in 1..=3 {
        assert_eq!(log.apply(&renew(nonce, 1)), held(1));
    }
    assert_eq!(log.apply(&renew(4, 1)), Outcome::Early);
    assert_eq!(log.apply(&request(id(1, 4, 1), None, acquire("k"))), Outcome::Early);
    assert_eq!(log.apply(&renew(1, 2)), held(1));
    assert_eq!(log.apply(&request(id(1, 4, 1), None, append(put("a", "")))), written(2));

    let remembered = |nonce| log.machine.recall(&renew(nonce, 1).encode().0) != Some(Outcome::TooOld);
    assert_eq!([1, 2, 3, 4].map(remembered), [true, false, false, true], "the idlest go, and no more");
}

#[test]
fn a_request_waits_for_its_predecessor_unless_that_may_be_forgotten() {
    let mut log = Log::with(Limits { outcomes_max: 9, ..Limits::default() });
    let write = |sequence, after| request(id(0, 0, sequence), after, append(put("k", "")));
    log.apply(&write(2, None));
    assert_eq!(log.apply(&write(2, None)), written(1), "one page of one outcome just fits");
    assert_eq!(log.apply(&write(200, Some(1))), Outcome::Early);
    log.apply(&write(100, None));
    assert_eq!(log.apply(&write(200, Some(1))), Outcome::TooOld);
}
