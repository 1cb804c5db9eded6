//! Catch-ups end, and at the speed of their good sources.

use std::collections::{BTreeMap, VecDeque};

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
fn peers_that_are_down_or_behind_hardly_slow_a_catch_up() {
    let (current, behind) = (store(1000), store(0));
    let (current, behind) = (Some(&current), Some(&behind));
    let (alone, among) = (catch_up_ms(&[current]), catch_up_ms(&[current, None, behind, None, behind, None]));
    assert!(among < alone * 5 / 4, "it keeps asking the peers that refuse: {among} ms against {alone}");
}

#[test]
fn a_peer_that_has_refused_becomes_a_source_again_once_it_can_serve() {
    let (current, behind) = (store(1000), store(0));
    let (mut catch_up, mut open) = (CatchUp::new(store(0), vec![0, 1, 2, 3]), VecDeque::new());
    let mut served_by_returned = 0;
    while !catch_up.is_done() {
        open.extend(std::iter::from_fn(|| catch_up.poll_request()));
        let request: Request = open.pop_front().unwrap();
        let has_returned = request.peer == 3 && catch_up.progress().positions_done > 300;
        let source = if request.peer == 0 || has_returned { &current } else { &behind };
        served_by_returned += u32::from(has_returned);
        catch_up.handle_response(request.id, Some(source.serve(&request.bytes, u64::MAX))).unwrap();
    }
    assert!(served_by_returned > 50, "it served {served_by_returned} of about 175 requests");
}

#[test]
fn any_number_of_refusals_between_two_replies_of_a_slow_source_cost_nothing() {
    let (current, behind) = (store(100), store(0));
    let (mut catch_up, mut owed) = (CatchUp::new(store(0), vec![0, 1, 2]), VecDeque::new());
    step(&mut catch_up, &current);
    for _ in 0..40 {
        for _ in 0..200 {
            let Some(request) = catch_up.poll_request() else { break };
            match request.peer {
                0 => owed.push_back(request),
                _ => catch_up.handle_response(request.id, Some(behind.serve(&request.bytes, 0))).unwrap(),
            }
        }
        let Some(Request { id, bytes, .. }) = owed.pop_front() else { break };
        catch_up.handle_response(id, Some(current.serve(&bytes, u64::MAX))).unwrap();
    }
    assert!(catch_up.is_done(), "{:?}", catch_up.progress());
}

/// The source holds the head, but keeps only 16 entries of its log.
#[test]
fn a_round_is_installed_although_its_source_has_trimmed_the_log_after_its_head() {
    let source = store_with(Limits { compaction_point_checkpoints: 20, ..Limits::tiny() }, 200);
    let receiver = store_with(Limits::tiny(), 0);
    let mut catch_up = CatchUp::new(receiver.clone(), vec![0]);
    while !catch_up.is_done() {
        assert!(step(&mut catch_up, &source).id < 200, "it does not end");
        for position in source.head().position + 1..source.head().position + 9 {
            source
                .extend(&[], &[Entry { position, ..entry(position % 200 + 1) }], position, Bytes::new())
                .unwrap();
            source.checkpoint().unwrap();
            while source.maintain().unwrap() {}
        }
    }
    assert!(source.status().first > 300 && receiver.head().position == 200);
    let keys = receiver.list(b"", None, None, usize::MAX, usize::MAX).unwrap().entries;
    assert!(keys.into_iter().eq((1..=200).map(entry)));
    grow(&receiver, 210);
    assert_eq!((receiver.status().first, receiver.status().missing), (201, 0));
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
fn a_catch_up_ends_although_each_round_is_interrupted_for_long() {
    assert!(ends_although_interrupted(15), "a short interruption stops it too");
    assert!(ends_although_interrupted(60), "the source gives up every head");
}
