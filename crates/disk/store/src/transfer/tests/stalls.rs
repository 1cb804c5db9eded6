//! Catch-ups that are slow or do not end, which are known issues.

use std::collections::BTreeMap;

use super::*;

const ROUND_TRIP_MS: u64 = 300;
const RETRY_PAUSE_MS: u64 = 100;

/// How long a catch-up takes. A peer without a store is down, so its requests fail at once.
fn catch_up_ms(peers: &[Option<&Store>]) -> u64 {
    let mut catch_up = CatchUp::new(store(0), (0..peers.len() as u32).collect());
    let (mut now, mut open) = (0, BTreeMap::new());
    while !catch_up.is_done() {
        while let Some(request) = catch_up.poll_request() {
            let peer = peers[request.peer as usize];
            let due = now + RETRY_PAUSE_MS * u64::from(request.retry) + peer.map_or(0, |_| ROUND_TRIP_MS);
            open.insert((due, request.id), peer.map(|store| store.serve(&request.bytes, u64::MAX)));
        }
        let ((due, id), response) = open.pop_first().unwrap();
        assert!(id < 100_000, "it does not end");
        catch_up.handle_response(id, response).unwrap();
        now = due;
    }
    now
}

#[test]
#[should_panic(expected = "known issue: it keeps asking the peers that refuse")]
fn peers_that_are_down_or_behind_hardly_slow_a_catch_up() {
    let (current, behind) = (store(1000), store(0));
    let (current, behind) = (Some(&current), Some(&behind));
    let (alone, among) = (catch_up_ms(&[current]), catch_up_ms(&[current, None, behind, None, behind, None]));
    assert!(among < 4 * alone, "{among} ms against {alone}");
    assert!(
        among < alone * 5 / 4,
        "known issue: it keeps asking the peers that refuse: {among} ms against {alone}"
    );
}

/// Whether a catch-up ends within 20 rounds, if its source writes so many checkpoints between the rows and the entries of each.
fn ends_although_interrupted(checkpoints: u32) -> bool {
    let source =
        store_with(Limits { compaction_point_checkpoints: 20, segment_bytes: 1, ..Limits::tiny() }, 40);
    let overwrite = || {
        let position = source.head().position + 1;
        source.extend(&[], &[Entry { position, ..entry(1) }], position, Bytes::new()).unwrap();
        source.checkpoint().unwrap();
        while source.maintain().unwrap() {}
    };
    let (mut catch_up, mut rounds) = (CatchUp::new(store(0), vec![0]), 0);
    while rounds < 20 && !catch_up.is_done() {
        let request = step(&mut catch_up, &source);
        assert!(request.id < 10_000, "a round does not end");
        if matches!(ask_of(&request), Ask::Rows { .. }) {
            (0..checkpoints).for_each(|_| overwrite());
            rounds += 1;
        }
    }
    let has_ended = catch_up.is_done();
    finish(&mut catch_up, &source);
    has_ended
}

#[test]
#[should_panic(expected = "known issue: the source gives up every head")]
fn a_catch_up_ends_although_each_round_is_interrupted_for_long() {
    assert!(ends_although_interrupted(15), "a short interruption stops it too");
    assert!(ends_although_interrupted(60), "known issue: the source gives up every head");
}
