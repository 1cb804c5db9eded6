use super::*;

fn trim(store: &Store, first: u64) {
    store.edit_files(|files| (files.bounds.first <= first).then(|| files.bounds.first = first)).unwrap();
}

#[test]
fn it_stays_with_a_peer_that_helps_and_adds_each_segment_as_it_fills() {
    let source = store(12);
    let receiver = jumped(0, &source);
    let mut backfill = Backfill::new(receiver.clone(), vec![0, 1]);
    assert_eq!(answer(&mut backfill, &Reply::Trimmed { first: 1, log_bytes: 0 }).peer, 0);
    let retry = step(&mut backfill, &source);
    assert_eq!((retry.peer, retry.retry, step(&mut backfill, &source).peer), (1, true, 1));
    finish(&mut backfill, &source);
    assert_eq!(log_of(&receiver), [1..7, 7..11, 11..13]);
    assert!(backfill.progress().received_bytes > 12 * 64);
}

#[test]
fn what_a_peer_has_trimmed_of_a_hole_is_trimmed_here_but_nothing_comes_back() {
    for (our_first, their_first, first) in [(1, 5, 5), (1, 99, 13), (9, 5, 9)] {
        let receiver = jumped(0, &store(12));
        let mut backfill = Backfill::new(receiver.clone(), vec![0]);
        trim(&receiver, our_first);
        answer(&mut backfill, &Reply::Trimmed { first: their_first, log_bytes: 0 });
        assert_eq!(receiver.status().first, first);
    }
}

#[test]
fn what_we_trim_meanwhile_is_neither_added_nor_asked_for() {
    let source = store(40);
    let receiver = jumped(0, &source);
    let mut backfill = Backfill::new(receiver.clone(), vec![0]);
    step(&mut backfill, &source);
    trim(&receiver, 37);
    step(&mut backfill, &source);
    assert_eq!(positions_of(&step(&mut backfill, &source)), 37..39);
    finish(&mut backfill, &source);
    assert!(log_of(&receiver).into_iter().flatten().eq(37..41));
}

#[test]
fn of_two_backfills_only_the_first_to_bring_an_entry_adds_it() {
    let (source, stingy) = (store(40), store_with(Limits { reply_bytes: 1, ..limits() }, 40));
    let receiver = jumped(0, &source);
    let [mut one, mut other] = [(); 2].map(|()| Backfill::new(receiver.clone(), vec![0]));
    (0..4).for_each(|_| drop(step(&mut one, &stingy)));
    finish(&mut other, &source);
    assert!(log_of(&receiver).into_iter().flatten().eq(1..41));
}

#[test]
fn a_hole_counts_as_lost_only_once_every_peer_has_said_that_it_lacks_all_of_it() {
    for (count, is_one_dead) in (2..13).flat_map(|count| [(count, false), (count, true)]) {
        // All lack the first twelve entries. The farthest peer alone has the next eight.
        let (whole, holder) = (store(20), jumped(0, &store(12)));
        grow(&holder, 20);
        let [receiver, lacker] = [(); 2].map(|()| jumped(0, &whole));
        let mut backfill = Backfill::new(receiver.clone(), (0..count).collect());
        for _ in 0..200 {
            let request = backfill.poll_request().unwrap();
            let source = if request.peer == count - 1 { &holder } else { &lacker };
            let reply = (!is_one_dead || request.peer > 0).then(|| source.serve(&request.bytes, u64::MAX));
            backfill.handle_response(request.id, reply).unwrap();
            assert!(receiver.status().lost <= 12);
        }
        let status = receiver.status();
        assert_eq!((status.missing, status.lost), (12, if is_one_dead { 0 } else { 12 }), "{count} peers");
    }
}

/// The log is trimmed by whole segments, and a read from position 0 begins at the first that is left.
#[test]
fn a_log_that_was_fetched_is_trimmed_between_requests() {
    let source = store(0);
    for last in (7..=70).step_by(7) {
        let request =
            (last - 6..=last).map(|position| Entry { continued: position < last, ..entry(position) });
        source.extend(&[], &Vec::from_iter(request), last, Bytes::new()).unwrap();
        source.checkpoint().unwrap();
    }
    let receiver = store_with(Limits::tiny(), 0);
    finish(&mut CatchUp::new(receiver.clone(), vec![0]), &source);
    finish(&mut Backfill::new(receiver.clone(), vec![0]), &source);
    while receiver.maintain().unwrap() {}
    let first = receiver.status().first;
    assert!(first > 1, "nothing was trimmed");
    assert_eq!(receiver.read(first, 1, 1000).unwrap().entries[0].position, first);
    assert!(first % 7 == 1, "the oldest entry is from the middle of a request: {first}");
}

#[test]
fn a_backfill_that_is_abandoned_keeps_all_that_it_has_received() {
    let source = store(99);
    let receiver = jumped(0, &source);
    let (missing, mut backfill) = (receiver.status().missing, Backfill::new(receiver.clone(), vec![0]));
    let received = positions_of(&step(&mut backfill, &source)).count() as u64;
    assert_eq!(receiver.status().missing, missing);
    backfill.abandon().unwrap();
    assert_eq!(receiver.status().missing, missing - received);
    finish(&mut Backfill::new(receiver.clone(), vec![0]), &source);
    assert!(log_of(&receiver).into_iter().flatten().eq(1..100));
}
