//! What the seeds' oracle cannot judge: what is left unsaid, and what is kept out of the file.

use std::time::Duration;

use quorumline_agreement::{Checkpoint, Incarnation, MemberId, Members, Scribe};

use super::*;

const NOW_MS: u64 = 1_800_000_000_000;

fn put(id: RequestId, key: &'static str, value: impl Into<Bytes>) -> Request {
    Request::append(id, vec![Write::put(Some(key.into()), value.into())])
}

/// Each request is sent alone, and none is known to be decided. The survivor lacks the batches with the `lost` indexes.
fn after(version: ClusterVersion, requests: &[Request], lost: &[usize]) -> (State, Report) {
    let stored = Checkpoint::genesis(Members { version: 0, list: Vec::new() });
    let (mut scribe, mut remains) = (Scribe::new(stored.clone(), version), Remains::default());
    let lane = Incarnation { member: MemberId(1), generation: 1, nonce: 0 };
    let send = |it: &Request| scribe.send(lane, &[it.encode_at(version).1], Duration::from_millis(NOW_MS)).0;
    for (_, record) in requests.iter().flat_map(send).enumerate().filter(|(index, _)| !lost.contains(index)) {
        remains.add(&record).unwrap();
    }
    let state = World::new(ChaCha8Rng::seed_from_u64(0), version).state;
    succeed(state, remains.salvage(&stored, 0), Later::default(), NOW_MS)
}

#[test]
fn nothing_is_open_if_each_key_has_one_writer_and_no_batch_is_missing() {
    let keep_alive = Request { operation: Operation::KeepAlive { ids: vec![1] }, ..put(id(3, 1), "", "") };
    let requests = [put(id(1, 1), "a", "old"), put(id(1, 2), "a", "new"), put(id(2, 1), "b", ""), keep_alive];
    let (state, report) = after(ClusterVersion::NEWEST, &requests, &[]);
    assert_eq!(
        (state.value(b"a"), report.doubts, report.lines.len()),
        (Some("new".into()), Default::default(), 3)
    );
}

#[test]
fn a_rollback_in_steps_neither_publishes_a_manifest_without_its_chunks_nor_deletes_those_of_one_that_stays() {
    let chunk = |upload: u64| Bytes::from(format!("o/.object/{upload:020}/000000"));
    let manifest = |upload| Bytes::from(format!(r#"{{"object_upload":{upload},"size":1,"id":""}}"#));
    let steps = [2, 1].into_iter().flat_map(|it| [(chunk(it), "x".into()), ("o".into(), manifest(it))]);
    let steps = steps.map(|(key, value)| Op::put(Write::put(Some(key), value)));
    let steps = steps.chain([Op::Delete { keys: Keys::One(chunk(2)), limit: None }]).zip(1..);
    let requests = Vec::from_iter(steps.map(|(op, sequence)| Request {
        operation: Operation::Txn {
            txn: Txn::of(vec![op]),
            allowance: 0,
            holding: None,
            keeps_history: false,
        },
        ..put(id(1, sequence), "", "")
    }));
    for (lost, upload) in [(&[][..], 1), (&[2], 2), (&[3], 2)] {
        let (state, report) = after(ClusterVersion::NEWEST, &requests, lost);
        assert_eq!(
            (state.value(b"o"), state.value(&chunk(upload))),
            (Some(manifest(upload)), Some("x".into()))
        );
        assert_eq!(report.open_keys.contains(&b"o"[..]), upload == 2);
    }
}

#[test]
fn a_write_that_a_backup_has_denied_is_not_guessed() {
    let (version, mut world) =
        (ClusterVersion::NEWEST, World::new(ChaCha8Rng::seed_from_u64(0), ClusterVersion::NEWEST));
    world.run(0);
    let (mut state, stored, _) = world.slots.remove(0);
    let (mut scribe, mut remains) = (Scribe::new(stored.clone(), version), Remains::default());
    let early = Request { service: ServiceName::parse(b"tenant").unwrap(), ..put(id(1, 1), "a", "denied") };
    let lane = Incarnation { member: MemberId(1), generation: 1, nonce: 0 };
    let (batches, end) = scribe.send(lane, &[early.encode_at(version).1], Duration::from_millis(NOW_MS));
    let decision = scribe.decide([end].into_iter().collect()).0;
    batches.iter().chain([&decision]).for_each(|record| remains.add(record).unwrap());
    assert_eq!(state.apply(&early), Outcome::Denied);
    state.apply(&put(id(2, 1), RIGHTS, "write"));
    assert_eq!(succeed(state, remains.salvage(&stored, 2), Later::default(), NOW_MS).0.value(b"a"), None);
}

#[test]
fn a_purged_value_is_not_saved() {
    let purge = Request { operation: Operation::Purge { key: "a".into() }, ..put(id(2, 1), "", "") };
    let requests = [put(id(1, 1), "a", "leaked"), purge, put(id(3, 1), "a", "fresh")];
    let saved = after(ClusterVersion::NEWEST, &requests, &[]).1.doubts.values.concat();
    assert!(saved.contains("fresh") && !saved.contains("leaked"), "{saved}");
}

#[test]
fn the_end_of_a_value_is_never_applied_as_a_request() {
    for version in [ClusterVersion::V4, ClusterVersion::NEWEST] {
        let forged = put(id(9, 1), "forged", "value").encode_at(version).1;
        let (body, trailer) = forged.split_at(forged.windows(5).position(|it| it == b"value").unwrap() + 5);
        let carrier = |padding| put(id(1, 1), "long", [&vec![0; padding], body].concat());
        let split_at_forgery =
            |it: &Request| it.encode_at(version).1.len() == (16 << 10) + body.len() + trailer.len();
        let carrier = (16_300..16_384).map(carrier).find(split_at_forgery).unwrap();
        let (state, report) = after(version, &[carrier], &[0]);
        assert_eq!(state.value(b"forged"), None);
        // Before version 5 it may as well be a new client's first write.
        assert_eq!(report.open_keys.contains(&b"forged"[..]), version == ClusterVersion::V4);
    }
}

#[test]
fn requests_that_must_follow_each_other_are_written_once_and_in_order_or_named() {
    let step = |sequence: u64| Request {
        after: (sequence > 1).then(|| sequence - 1),
        ..put(id(7, sequence), "stream", sequence.to_string())
    };
    let (state, report) = after(ClusterVersion::NEWEST, &[4, 2, 3, 1, 2, 1].map(step), &[]);
    assert!(state.ledger.log.iter().map(|it| label(&it.value).unwrap()).eq(["1", "2", "3", "4"]));
    assert_eq!(report.lines.len(), 4);

    let (state, report) = after(ClusterVersion::NEWEST, &[1, 2, 3].map(step), &[1]);
    assert_eq!(state.value(b"stream"), Some("1".into()));
    assert!(report.doubts.values.iter().any(|it| it.contains(r#""value":"3""#)), "{report:?}");
}

#[test]
fn a_missing_change_of_settings_costs_no_later_one_and_the_stream_is_named() {
    let if_seen = |id, write, position| {
        let conditions = vec![Condition { key: SETTINGS_KEY.into(), position }];
        let operation = Operation::Append(Batch { writes: vec![write], conditions, holding: None });
        Request { operation, ..put(id, "", "") }
    };
    let retain = |id, retention, seen| Request {
        operation: Operation::Retain { prefix: "orders/".into(), retention, seen: Some(seen) },
        ..put(id, "", "")
    };
    let requests = [
        put(id(1, 1), ".rights/other", "read"),
        if_seen(id(2, 1), Write::put(Some(".rights/billing".into()), "read".into()), 1),
        retain(id(3, 1), Some(Retention { bytes: 1 << 20, age_ms: None }), 2),
        if_seen(id(4, 1), Write::delete(".rights/billing".into()), u64::MAX),
        retain(id(5, 1), None, u64::MAX),
    ];
    for (lost, doubts) in [(&[0][..], 1), (&[], 0)] {
        let (state, report) = after(ClusterVersion::NEWEST, &requests, lost);
        assert_eq!(state.value(b".rights/billing"), Some("read".into()), "{report:?}");
        let is_done = |line: &String| line.contains("orders/") && line.contains("done");
        assert!(report.lines.iter().any(is_done), "{report:?}");
        assert_eq!(report.lines.len(), 3 - lost.len(), "a probe is listed: {report:?}");
        assert_eq!(report.doubts.notes.iter().filter(|note| note.contains("orders/")).count(), doubts);
    }
}
