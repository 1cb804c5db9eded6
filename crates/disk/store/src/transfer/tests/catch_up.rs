use std::collections::VecDeque;

use super::*;
use crate::Error;
use crate::head::Head;

/// What a request for rows asks: the changes since which slot, from a store that has reached which.
fn rows_of(request: &Request) -> (Option<u64>, u64) {
    let Ask::Rows { since, slot_min, .. } = ask_of(request) else { panic!("it asks for entries") };
    (since, slot_min)
}

fn names(slot: u64, position: u64) -> Reply {
    let head = Head { slot, position, checkpoint: Bytes::new() };
    Reply::Rows(Rows {
        head,
        tail_from: position + 1,
        changes: Vec::new(),
        more: false,
        digest: None,
        history: Default::default(),
    })
}

/// A catch-up that has been dropped after it had staged some segments on the way to `source`.
fn interrupted(limits: Limits, from: u64, source: &Store) -> Store {
    let receiver = store_with(limits, from);
    let mut catch_up = CatchUp::new(receiver.clone(), vec![0]);
    (0..12).for_each(|_| drop(step(&mut catch_up, source)));
    receiver
}

fn staged(store: &Store) -> Vec<Range<u64>> {
    let segments = store.files().unwrap().staged.clone().map_or(Vec::new(), |staged| staged.segments);
    segments.iter().map(|segment| segment.extent.positions.clone()).collect()
}

#[test]
fn it_asks_for_the_rows_that_it_lacks_and_moves_on_from_a_peer_that_does_not_help() {
    let mut from_nothing = CatchUp::new(store(0), vec![0, 1]);
    assert_eq!(rows_of(&answer(&mut from_nothing, &Reply::RowsForgotten)), (None, 0));
    assert_eq!(from_nothing.poll_request().unwrap().peer, 1);

    let mut catch_up = CatchUp::new(store(5), vec![0, 1]);
    assert_eq!(rows_of(&answer(&mut catch_up, &names(4, 9))), (Some(5), 6));
    assert_eq!(answer(&mut catch_up, &names(9, 9)).peer, 1, "that head was older than ours");
    assert_eq!(catch_up.progress().positions_total, 4);
    assert_eq!([(); 2].map(|()| answer(&mut catch_up, &Reply::Unavailable).peer), [1, 0]);
}

#[test]
fn it_gives_up_an_aim_after_many_refusals_in_a_row_and_the_next_after_twice_as_many() {
    let (source, mut catch_up) = (store(99), CatchUp::new(store(5), vec![0]));
    assert!(
        (0..200).all(|_| rows_of(&answer(&mut catch_up, &Reply::Unavailable)) == (Some(5), 6)),
        "it has none"
    );
    for refusals in [64, 128] {
        step(&mut catch_up, &source);
        (0..50).for_each(|_| drop(answer(&mut catch_up, &Reply::Unavailable)));
        step(&mut catch_up, &source);
        let asks = std::iter::repeat_with(|| ask_of(&answer(&mut catch_up, &Reply::Unavailable)));
        assert_eq!(asks.take(999).take_while(|ask| matches!(ask, Ask::Entries { .. })).count(), refusals);
    }
}

#[test]
fn after_a_restart_it_takes_no_head_short_of_its_first_aim_until_it_gives_that_up() {
    for from in [0, 5] {
        let (mut catch_up, lagging) =
            (CatchUp::new(interrupted(limits(), from, &store(99)), vec![0]), store(98));
        assert!((0..65).all(|_| matches!(ask_of(&step(&mut catch_up, &lagging)), Ask::Rows { .. })));
        assert_eq!(positions_of(&step(&mut catch_up, &lagging)).start, from + 1);
    }
}

#[test]
fn a_segment_is_staged_once_it_or_its_memtable_is_full() {
    let source = store_with(Limits { reply_bytes: 1, ..limits() }, 400);
    let (by_size, by_keys) =
        (Limits { compacted_bytes: 320, ..limits() }, Limits { memtable_bytes: 664, ..limits() });
    assert_eq!(staged(&interrupted(by_size, 0, &source)), [1..6, 6..11]);
    assert_eq!(staged(&interrupted(by_keys, 0, &source)), [1..5, 5..9]);
}

#[test]
fn a_store_that_has_moved_on_takes_nothing_that_was_fetched_for_where_it_stood() {
    let source = store(99);
    let receiver = interrupted(limits(), 5, &source);
    let mut stale = CatchUp::new(receiver.clone(), vec![0]);
    receiver.extend(&[], &[entry(6)], 6, Bytes::new()).unwrap();
    let mut fresh = CatchUp::new(receiver.clone(), vec![0]);
    step(&mut fresh, &source);
    assert_eq!(positions_of(&step(&mut fresh, &source)).start, 7);

    receiver.checkpoint().unwrap();
    finish(&mut stale, &source);
    assert!(receiver.head().position == 6 && staged(&receiver).is_empty());
}

#[test]
fn a_failed_store_ends_its_catch_up() {
    let receiver = store(5);
    let mut catch_up = CatchUp::new(receiver.clone(), vec![0]);
    receiver.fail(&Error::Missing);
    let request = catch_up.poll_request().unwrap();
    assert!(catch_up.handle_response(request.id, None).is_err());
    assert!(receiver.sync_rows(|_| ()).is_err(), "they may be of half a slot");
}

#[test]
fn the_first_exact_round_is_installed_however_long_it_is() {
    let (source, receiver) = (store(0), store(0));
    let (mut catch_up, mut aims) =
        (CatchUp::new(receiver.clone(), vec![0]), [400, 600, 760, 900].into_iter());
    while !catch_up.is_done() {
        let request = catch_up.poll_request().unwrap();
        if let Ask::Rows { .. } = ask_of(&request) {
            grow(&source, aims.next().unwrap());
        }
        catch_up.handle_response(request.id, Some(source.serve(&request.bytes, u64::MAX))).unwrap();
    }
    assert_eq!(receiver.head().position, 400);
}

#[test]
fn the_gap_after_our_log_is_given_up_only_if_the_source_has_all_of_our_retention_after_it() {
    let source = trimmed(40);
    let first = source.status().first;
    let jumped = |from, retained_bytes| {
        let receiver = store_with(Limits { retained_bytes, ..limits() }, from);
        finish(&mut CatchUp::new(receiver.clone(), vec![0]), &source);
        receiver
    };
    let kept_bytes = source.status().log_bytes;
    assert_eq!(jumped(first - 1, kept_bytes).status().first, 1);
    assert_eq!(jumped(first - 2, kept_bytes + 1).status().first, 1);
    let receiver = jumped(first - 2, kept_bytes);
    finish(&mut Backfill::new(receiver.clone(), vec![0]), &source);
    while receiver.maintain().unwrap() {}
    assert_eq!((receiver.status().first, receiver.status().log_bytes), (first, kept_bytes));
    assert_eq!(receiver.files().unwrap().bounds.deletes_from, 1, "no delete was left out");
}

#[test]
fn after_a_round_that_brought_nothing_it_waits_and_asks_another_peer() {
    let mut catch_up = CatchUp::new(store(5), vec![0, 1]);
    let Reply::Rows(first_page) = names(6, 5) else { unreachable!() };
    answer(&mut catch_up, &Reply::Rows(Rows { more: true, ..first_page }));
    answer(&mut catch_up, &names(7, 5));
    assert!(catch_up.poll_request().is_some_and(|request| request.peer == 1 && request.retry));
}

#[test]
fn a_head_that_cannot_be_true_or_does_not_fit_its_rows_is_not_installed() {
    let (receiver, source) = (store(5), store(6));
    let mut catch_up = CatchUp::new(receiver.clone(), vec![0]);
    answer(&mut catch_up, &names(u64::MAX, 6));
    assert_eq!(rows_of(&answer(&mut catch_up, &names(6, 6))), (Some(5), 6));
    let request = catch_up.poll_request().unwrap();
    let outcome = catch_up.handle_response(request.id, Some(source.serve(&request.bytes, u64::MAX)));
    assert!(matches!(outcome, Err(Error::Malformed(_))) && receiver.head().position == 5);
}

#[test]
fn the_tail_starts_after_our_own_log_and_comes_from_a_peer_that_helps() {
    let (receiver, source) = (store(5), store(12));
    let mut catch_up = CatchUp::new(receiver.clone(), vec![0, 1]);
    let request = catch_up.poll_request().unwrap();
    catch_up.handle_response(request.id, Some(source.serve(&request.bytes, 0))).unwrap();
    while positions_of(&step_at(&mut catch_up, &source, 0)).end < 13 {}
    let refused = answer(&mut catch_up, &Reply::Trimmed { first: 6, log_bytes: u64::MAX });
    assert!(matches!(ask_of(&refused), Ask::Entries { latest_at: None, .. }) && refused.peer == 0);
    assert_eq!([(); 2].map(|()| step_at(&mut catch_up, &source, 0).peer), [1, 1]);
    while !catch_up.is_done() {
        step_at(&mut catch_up, &source, 0);
    }
    assert!(log_of(&receiver).into_iter().flatten().eq(1..13));
}

/// Too few stores hold the log when the rows are served, and enough do in every later reply.
#[test]
fn a_tail_that_enough_stores_have_come_to_hold_during_the_round_is_skipped() {
    let (receiver, source) = (store(5), store(99));
    let mut catch_up = CatchUp::new(receiver.clone(), vec![0]);
    let request = catch_up.poll_request().unwrap();
    catch_up.handle_response(request.id, Some(source.serve(&request.bytes, 0))).unwrap();
    let mut tail_requests = 0;
    while !catch_up.is_done() {
        let request = step(&mut catch_up, &source);
        assert!(request.id < 1000, "it does not end");
        tail_requests += u32::from(matches!(ask_of(&request), Ask::Entries { latest_at: None, .. }));
    }
    assert_eq!(receiver.head(), source.head());
    assert_eq!(tail_requests, 0);
}

#[test]
fn a_tail_ends_once_enough_stores_hold_the_rest_of_it_and_leaves_that_to_the_backfill() {
    let (receiver, source) = (store(5), store(99));
    let mut catch_up = CatchUp::new(receiver.clone(), vec![0]);
    while !matches!(ask_of(&step_at(&mut catch_up, &source, 0)), Ask::Entries { latest_at: None, .. }) {}
    step_at(&mut catch_up, &source, 98);
    assert!(!catch_up.is_done());
    step_at(&mut catch_up, &source, 99);
    assert!(catch_up.is_done() && receiver.status().missing > 0);
    finish(&mut Backfill::new(receiver.clone(), vec![0]), &source);
    assert!(log_of(&receiver).into_iter().flatten().eq(1..100));
}

#[test]
fn two_sources_that_both_answer_send_little_twice() {
    let (source, mut asked) = (store_with(Limits { reply_bytes: 1, ..limits() }, 400), VecDeque::new());
    let (mut catch_up, mut replies) = (CatchUp::new(store(0), vec![0, 1]), 0);
    while !catch_up.is_done() {
        asked.extend(std::iter::from_fn(|| catch_up.poll_request()));
        let request: Request = asked.pop_front().unwrap();
        catch_up.handle_response(request.id, Some(source.serve(&request.bytes, u64::MAX))).unwrap();
        replies += 1;
    }
    assert!(replies < 440, "400 entries took {replies} replies");
}

#[test]
fn refusals_that_come_after_its_end_do_not_start_it_again() {
    let source = store_with(Limits { reply_bytes: 1, ..limits() }, 200);
    let (mut catch_up, mut unanswered) = (CatchUp::new(store(0), vec![0, 1]), Vec::new());
    let mut asked = VecDeque::new();
    while !catch_up.is_done() {
        asked.extend(std::iter::from_fn(|| catch_up.poll_request()));
        let request = asked.pop_front().unwrap();
        match (request.peer, ask_of(&request)) {
            (0, Ask::Entries { .. }) => unanswered.push(request.id),
            _ => catch_up.handle_response(request.id, Some(source.serve(&request.bytes, u64::MAX))).unwrap(),
        }
    }
    assert!(unanswered.len() > 64, "only {} went unanswered", unanswered.len());
    unanswered.into_iter().for_each(|id| catch_up.handle_response(id, Some(Bytes::new())).unwrap());
    assert!(catch_up.is_done());
}

fn two_histories() -> [Store; 2] {
    [1, 2].map(|name| {
        let source = store(0);
        let entries =
            (1..=80).map(|position| Entry { value: Some(vec![name; 40].into()), ..entry(position) });
        let epoch = quorumline_state::Epoch { first: 1, name: name.into() };
        source.extend(&[epoch], &Vec::from_iter(entries), 80, Bytes::new()).unwrap();
        source
    })
}

fn keys(store: &Store) -> impl PartialEq + use<> {
    store.list(b"", None, None, usize::MAX, usize::MAX).unwrap().entries
}

/// The receiver's own entries are in both logs, so nothing else shows that its disk has been in the other.
#[test]
fn what_was_fetched_from_a_copy_of_the_cluster_is_not_joined_to_the_original() {
    let [ours, theirs] = two_histories();
    for earlier in [&theirs, &ours] {
        let disk = SimDisk::new();
        let receiver = Store::create(Arc::new(disk.clone()), limits(), 0, Bytes::new()).unwrap();
        let mut catch_up = CatchUp::new(receiver.clone(), vec![0]);
        while receiver.files().unwrap().staged.is_none() {
            step(&mut catch_up, earlier);
        }

        let receiver = Store::open(Arc::new(disk.copy()), limits()).unwrap();
        let mut catch_up = CatchUp::new(receiver.clone(), vec![0]);
        step(&mut catch_up, &ours);
        let is_resumed = catch_up.progress().positions_done > 0;
        finish(&mut catch_up, &ours);
        assert!(keys(&receiver) == keys(&ours), "it has keys of both histories");
        assert_eq!(is_resumed, std::ptr::eq(earlier, &ours));
    }
}

/// A store that is behind fits both histories, so it cannot tell which of its sources have which.
#[test]
fn a_round_takes_no_entries_from_a_source_with_another_history_than_its_rows() {
    let [ours, theirs] = two_histories();
    for rows_from in [&ours, &theirs] {
        let receiver = store(0);
        let mut catch_up = CatchUp::new(receiver.clone(), vec![0]);
        step(&mut catch_up, rows_from);
        (0..3).for_each(|_| drop(step(&mut catch_up, &theirs)));
        finish(&mut catch_up, &ours);
        assert!(keys(&receiver) == keys(&ours), "it has keys of both histories");
    }
}

/// Only the last peer answers, and it has just copied the state itself. A request to another fails after 20 round trips.
#[test]
fn a_source_that_has_forgotten_the_changes_is_copied_although_others_are_slow_to_fail() {
    let source = jumped(5, &store(20));
    let mut catch_up = CatchUp::new(store(3), vec![0, 1, 2]);
    let mut owed = Vec::new();
    for now in 0..1000 {
        while let Some(request) = catch_up.poll_request() {
            owed.push((now + if request.peer == 2 { 0 } else { 20 }, request));
        }
        for (_, request) in owed.extract_if(.., |(due, _)| *due <= now) {
            let response = (request.peer == 2).then(|| source.serve(&request.bytes, 20));
            catch_up.handle_response(request.id, response).unwrap();
            if catch_up.is_done() {
                return;
            }
        }
    }
    panic!("it does not end");
}

/// The same, but the two others answer the empty requests at once. They fail out of step, so one always owes the page.
#[test]
fn a_source_that_has_forgotten_the_changes_is_copied_although_others_take_turns_at_failing() {
    let source = jumped(5, &store(20));
    let mut catch_up = CatchUp::new(store(3), vec![0, 1, 2]);
    let mut owed = Vec::new();
    for now in 0..10_000 {
        while let Some(request) = catch_up.poll_request() {
            let fails = request.peer != 2 && matches!(ask_of(&request), Ask::Rows { .. });
            owed.push((now + if fails { 100 + 50 * u32::from(now == 0) } else { 0 }, fails, request));
        }
        for (_, fails, request) in owed.extract_if(.., |(due, ..)| *due <= now) {
            let response = (!fails).then(|| source.serve(&request.bytes, 20));
            catch_up.handle_response(request.id, response).unwrap();
            if catch_up.is_done() {
                return;
            }
        }
    }
    panic!("it does not end");
}

/// Each answers the empty requests at once, and takes 100 round trips to say that it has forgotten, so the other always owes the page.
#[test]
fn sources_that_take_turns_at_saying_that_they_have_forgotten_the_changes_are_copied() {
    let source = jumped(5, &store(20));
    let mut catch_up = CatchUp::new(store(3), vec![0, 1]);
    let mut owed = Vec::new();
    for now in 0..10_000 {
        while let Some(request) = catch_up.poll_request() {
            let is_slow = matches!(ask_of(&request), Ask::Rows { .. });
            owed.push((now + if is_slow { 100 - 50 * u32::from(now == 0) } else { 0 }, request));
        }
        for (_, request) in owed.extract_if(.., |(due, _)| *due <= now) {
            catch_up.handle_response(request.id, Some(source.serve(&request.bytes, 20))).unwrap();
            if catch_up.is_done() {
                return;
            }
        }
    }
    panic!("it does not end");
}

/// As at the edge of a star: the first peer is silent, the links to the next three are known to be dead, and only the last answers.
#[test]
fn a_source_is_found_behind_a_silent_peer_and_any_number_of_unreachable_ones() {
    let source = store(20);
    let mut catch_up = CatchUp::new(store(3), vec![0, 1, 2, 3, 4]);
    for _ in 0..1000 {
        let requests = Vec::from_iter(std::iter::from_fn(|| catch_up.poll_request()));
        for request in requests.into_iter().filter(|request| request.peer != 0) {
            let response = (request.peer == 4).then(|| source.serve(&request.bytes, 20));
            catch_up.handle_response(request.id, response).unwrap();
            if catch_up.is_done() {
                return;
            }
        }
    }
    panic!("it does not end");
}

/// A store with a slot for each position up to `last`. Three clients take turns, and overwrite five keys.
fn with_requests(limits: Limits, last: u64) -> Store {
    use quorumline_state::{ClientId, RequestId, Write};
    let store = store_with(limits, 0);
    for slot in 1..=last {
        let id = RequestId { client: ClientId { issued_at: 0, nonce: slot % 3 }, sequence: slot };
        let write = Write::put(Some(format!("{}", slot % 5).into()), format!("{slot:040}").into());
        let (_, command) = quorumline_state::Request::append(id, vec![write]).encode();
        store.apply(slot, None, Bytes::new(), [&command]).unwrap();
        store.checkpoint().unwrap();
    }
    store
}

/// A table that was built again would have every key at another address, since the old one is there until the end.
#[test]
fn a_catch_up_changes_the_leases_in_place_whether_it_fetches_all_rows_or_the_changed_ones() {
    use quorumline_state::{ClientId, RequestId, Tie, Write};
    let with_leases = |limits, last: u64| {
        let store = store_with(limits, 0);
        for slot in 1..=last {
            let id = RequestId { client: ClientId { issued_at: 0, nonce: 0 }, sequence: slot };
            let key = if slot <= 10 { slot } else { 6 + slot % 5 };
            let write = Write::put(Some(format!("{key}").into()), Bytes::new());
            let request =
                quorumline_state::Request::append(id, vec![Write { lease: Some(Tie::Ttl(9000)), ..write }]);
            store.apply(slot, None, Bytes::new(), [&request.encode().1]).unwrap();
            store.checkpoint().unwrap();
        }
        store
    };
    let addresses = |store: &Store| {
        let of =
            |it: &quorumline_state::Machine| Vec::from_iter(it.timed_leases().map(|it| it.1.key.as_ptr()));
        store.with_machine(of).unwrap()[..5].to_vec()
    };
    let rows = |store: &Store| store.with_machine(|machine| Vec::from_iter(machine.rows())).unwrap();
    for deleted_rows_max in [1000, 2] {
        let source = with_leases(Limits { deleted_rows_max, reply_bytes: 16, ..limits() }, 30);
        let receiver = with_leases(limits(), 10);
        let before = addresses(&receiver);
        finish(&mut CatchUp::new(receiver.clone(), vec![0]), &source);
        assert_eq!((addresses(&receiver), rows(&receiver)), (before, rows(&source)));
    }
}

#[test]
fn it_stops_at_the_slot_that_it_is_given_with_the_keys_and_the_rows_of_that_slot() {
    let state = |store: &Store| {
        let keys = [b"0", b"1", b"2", b"3", b"4"].map(|key| store.get(key).unwrap().entry);
        (store.head(), keys, Vec::from_iter(store.sync_rows(|_| ()).unwrap().0.live()))
    };
    // With the smaller replies, the rows take several pages.
    for reply_bytes in [8, 512] {
        let (source, receiver) =
            (with_requests(Limits { reply_bytes, ..limits() }, 40), with_requests(limits(), 5));
        finish(&mut CatchUp::new(receiver.clone(), vec![0]).stopping_at(20), &source);
        assert_eq!(state(&receiver), state(&with_requests(limits(), 20)));
    }
}

#[test]
fn it_goes_further_than_that_slot_if_the_source_has_trimmed_it_and_less_far_if_the_source_lacks_it() {
    let (source, receiver) = (trimmed(99), store(5));
    finish(&mut CatchUp::new(receiver.clone(), vec![0]).stopping_at(20), &source);
    assert!(receiver.head().position + 1 >= source.status().first);

    let receiver = store(5);
    finish(&mut CatchUp::new(receiver.clone(), vec![0]).stopping_at(20), &store(12));
    assert_eq!(receiver.head().slot, 12);
}

#[test]
fn it_asks_every_source_for_that_slot_before_it_settles_for_less() {
    let (receiver, lagging) = (store(5), store(7));
    let mut catch_up = CatchUp::new(receiver.clone(), vec![0, 1, 2, 3]).stopping_at(20);
    (0..3).for_each(|_| drop(step(&mut catch_up, &lagging)));
    finish(&mut catch_up, &store(40));
    assert_eq!(receiver.head().slot, 20);
}
