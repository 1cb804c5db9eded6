//! The guard that carries a rollback from its plan to its position.

use super::*;

fn roll_back(prefix: &str, stage: Stage) -> Operation {
    let roll_back =
        RollBack { keys: Keys::prefix(bytes(prefix)), to: Past::Position(0), seen: Some(0), stage };
    let changes = matches!(stage, Stage::Planned { .. }).then(|| Op::put(put(&format!("{prefix}a"), "old")));
    Operation::RollBack {
        txn: roll_back.txn(Vec::from_iter(changes)),
        roll_back: roll_back.into(),
        holding: None,
    }
}

fn planned(log: &Log) -> Operation {
    roll_back("f/", Stage::Planned { unwritten_until: log.machine.position() })
}

#[test]
fn a_plan_is_void_after_any_entry_of_its_keys_even_if_they_are_guarded_again() {
    for write in [append(Write::delete(bytes("f/absent"))), Operation::Purge { key: bytes("f/a") }] {
        let mut log = Log::default();
        log.ask("root", roll_back("f/", Stage::Guard));
        let plan = planned(&log);
        log.ask("root", write);
        log.ask("root", roll_back("f/", Stage::Guard));
        assert_eq!(log.ask("root", plan), Outcome::OverAllowance);
        assert!(log.keys().is_empty());
    }
}

#[test]
fn a_guard_outlasts_other_keys_writes_other_services_guards_and_a_restart() {
    let mut log = Log::default();
    log.ask("root", roll_back("f/", Stage::Guard));
    let plan = planned(&log);
    log.ask("root", append(put(".rights/other", "write o/")));
    for prefix in 0..1000 {
        log.ask("other", roll_back(&format!("o/{prefix}"), Stage::Guard));
    }
    let rows = log.machine.take_changes().into_iter().filter_map(|(key, value)| Some((key, value?)));
    log.machine = Machine::load(rows).unwrap();
    assert!(log.machine.rows().count() < 500);
    assert!(matches!(log.ask("root", plan), Outcome::Transacted(_)));
    assert!(log.keys().contains(&"f/a"));
}

#[test]
fn attempts_with_different_plans_are_one_request() {
    let mut log = Log::default();
    log.ask("root", roll_back("f/", Stage::Guard));
    let request = |operation| Request { operation, ..Request::append(id(0, 1, 1), Vec::new()) };
    let first = log.apply(&request(planned(&log)));
    assert_eq!(log.apply(&request(roll_back("f/", Stage::Overtaken))), first);
    assert_eq!(log.apply(&request(roll_back("g/", Stage::Overtaken))), Outcome::IdReused);
}

#[test]
fn from_version_5_a_plan_is_void_after_a_delete_of_a_chunk_of_its_object() {
    for version in [ClusterVersion::V4, ClusterVersion::V5] {
        let mut log = Log::at(version, Limits::default());
        let of_object = |stage| {
            let roll_back =
                RollBack { keys: Keys::One(bytes("o")), to: Past::Position(0), seen: Some(0), stage };
            Operation::RollBack { txn: roll_back.txn(Vec::new()), roll_back: roll_back.into(), holding: None }
        };
        log.ask("root", of_object(Stage::Guard));
        let plan = of_object(Stage::Planned { unwritten_until: log.machine.position() });
        log.ask("root", append(Write::delete(bytes(&format!("o/.object/{:020}/000000", 1)))));
        assert_eq!(log.ask("root", plan) == Outcome::OverAllowance, version == ClusterVersion::V5);
    }
}

#[test]
fn at_version_4_a_plan_that_requires_its_chunks_fails_once_one_is_gone() {
    let (mut log, upload) =
        (Log::at(ClusterVersion::V4, Limits::default()), ObjectPart::prefix_of_upload(b"o", 1));
    let chunks = ["000000", "000001"].map(|number| Bytes::from([&upload, number.as_bytes()].concat()));
    let of_object = |stage, changes| {
        let roll_back = RollBack { keys: Keys::One(bytes("o")), to: Past::Position(0), seen: Some(0), stage };
        Operation::RollBack { txn: roll_back.txn(changes), roll_back: roll_back.into(), holding: None }
    };
    chunks
        .iter()
        .for_each(|chunk| _ = log.ask("root", append(Write::put(Some(chunk.clone()), bytes("data")))));
    log.ask("root", of_object(Stage::Guard, Vec::new()));
    let changes =
        vec![Op::put(put("o", "manifest")), RollBack::requiring(upload.into(), chunks.iter().cloned())];
    let plan = of_object(Stage::Planned { unwritten_until: log.machine.position() }, changes);
    let mut whole = log.clone();
    assert!(matches!(whole.ask("root", plan.clone()), Outcome::Transacted(_)) && whole.keys().len() == 3);
    log.ask("root", append(Write::delete(chunks[1].clone())));
    assert_eq!((log.ask("root", plan), log.keys().len()), (Outcome::KeyAbsent, 1));
}

#[test]
fn from_version_5_one_row_stands_for_the_purge_of_all_of_an_objects_parts() {
    let chunk = |upload: u64| format!("o/.object/{upload:020}/000000");
    for (version, left, of_parts) in [(ClusterVersion::V4, 3, 0), (ClusterVersion::V5, 1, 7)] {
        let mut log = Log::at(version, Limits::default());
        for key in ["o", &chunk(2), "o/.object/upload", "o/.object/note"] {
            log.ask("root", append(put(key, "secret")));
        }
        log.ask("root", Operation::Purge { key: bytes("o") });
        assert_eq!(log.keys().len(), left);
        let mut follower = Machine::default();
        follower.follow(&log.ledger.log, log.machine.position());
        for machine in [Machine::load(log.machine.rows()).unwrap(), follower] {
            let purges = machine.purges();
            assert_eq!((purges.iter().count(), purges.position_of(chunk(1).as_bytes())), (1, of_parts));
            assert_eq!(purges.position_of(b"o/.object/note"), 0);
        }
    }
}
