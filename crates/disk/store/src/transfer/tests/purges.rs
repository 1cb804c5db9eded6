//! No store gets an erased value unless it has the purge too: the slots between might read that value.

use quorumline_state::Meta;

use super::*;

/// Purges the key of entry 3, which is still its latest.
fn purge(store: &Store) {
    purge_key_of(store, 3);
}

fn purge_key_of(store: &Store, put: u64) {
    let position = store.head().position + 1;
    let meta = Some(Meta { revision: position, purged_by: position, ..Meta::default() });
    let delete = Entry { position, value: None, meta, ..entry(put) };
    store.extend(&[], &[delete], position, Bytes::new()).unwrap();
    store.checkpoint().unwrap();
    while store.maintain().unwrap() {}
}

#[test]
fn a_catch_up_that_a_purge_overtakes_at_any_step_ends_after_it_or_has_the_value() {
    for (replicated_to, copies_index) in [(0, false), (u64::MAX, false), (0, true), (u64::MAX, true)] {
        for steps in 0..20 {
            let (source, receiver) = (store(12), store(0));
            let catch_up = CatchUp::new(receiver.clone(), vec![0]);
            let mut catch_up = if copies_index { catch_up.copying_index() } else { catch_up };
            for step in 0..1000 {
                if step == steps {
                    purge(&source);
                }
                let Some(request) = catch_up.poll_request() else { break };
                catch_up
                    .handle_response(request.id, Some(source.serve(&request.bytes, replicated_to)))
                    .unwrap();
            }
            let found = receiver.get(b"000003").unwrap();
            assert!(
                catch_up.is_done() && found.entry == (found.position == 12).then(|| entry(3)),
                "{steps}: {found:?}"
            );
        }
    }
}

#[test]
fn a_backfill_waits_until_its_store_has_written_the_purge() {
    let source = store(12);
    let receiver = jumped(0, &source);
    purge(&source);
    let mut backfill = Backfill::new(receiver.clone(), vec![0]);
    (0..20).for_each(|_| drop(step(&mut backfill, &source)));
    assert_eq!(receiver.get(b"000003").unwrap().entry, Some(entry(3)));
    purge(&receiver);
    finish(&mut backfill, &source);
    assert_eq!(receiver.read(3, 1, 0).unwrap().entries, [entry(3).erased_by(13)]);
}

#[test]
fn purges_that_keep_meeting_the_tail_cost_a_catch_up_none_of_its_work() {
    let (source, receiver) = (store(400), store(0));
    let (mut catch_up, mut secret) = (CatchUp::new(receiver.clone(), vec![0]), 400);
    for step in 1.. {
        assert!(catch_up.progress().received_bytes < 4 * 400 * 64, "it fetches the same again and again");
        if step % 40 == 0 {
            purge_key_of(&source, secret);
            secret = source.head().position + 1;
            grow(&source, secret);
        }
        step_at(&mut catch_up, &source, 0);
        if catch_up.is_done() {
            break;
        }
    }
    while receiver.maintain().unwrap() {}
    let log = |store: &Store| store.read(1, usize::MAX, usize::MAX).unwrap();
    assert!(log(&receiver) == log(&source));
}

#[test]
fn a_value_that_only_a_copy_of_the_cluster_has_purged_is_not_erased() {
    for steps in 1..12 {
        let (original, copy, receiver) = (store(12), store(12), store(0));
        let mut catch_up = CatchUp::new(receiver.clone(), vec![0]);
        let mut erased = false;
        for step in 0..1000 {
            if step == steps {
                purge(&copy);
                grow(&original, 14);
            }
            let Some(request) = catch_up.poll_request() else { break };
            let has_it = matches!(ask_of(&request), Ask::Entries { positions, latest_at: None } if positions.contains(&3));
            let source = if has_it && !std::mem::replace(&mut erased, true) { &copy } else { &original };
            catch_up.handle_response(request.id, Some(source.serve(&request.bytes, 0))).unwrap();
        }
        assert_eq!(receiver.read(3, 1, 0).unwrap().entries, [entry(3)]);
    }
}

#[test]
fn a_catch_up_ends_although_every_head_has_a_value_that_is_purged_within_a_round() {
    let (source, receiver) = (store(400), store(0));
    let (mut catch_up, mut secret) = (CatchUp::new(receiver.clone(), vec![0]), 400);
    for _ in 0..400 {
        purge_key_of(&source, secret);
        secret = source.head().position + 1;
        grow(&source, secret);
        step_at(&mut catch_up, &source, 0);
        if catch_up.is_done() {
            return;
        }
    }
    assert!(catch_up.progress().positions_done > 400, "it has dropped what it had");
    finish(&mut catch_up, &source);
    assert_eq!(receiver.head().position, source.head().position);
    panic!("no round is exact");
}

#[test]
fn a_catch_up_that_never_ends_puts_off_no_purge_for_more_than_five_checkpoints() {
    let source = store(40);
    for put in 1..=40 {
        step(&mut CatchUp::new(store(0), vec![0]), &source);
        purge_key_of(&source, put);
        let kept = source.read(1, 40, usize::MAX).unwrap().entries.into_iter().find(|it| it.purged_by() == 0);
        assert!(kept.is_none_or(|it| put < it.position + 5));
    }
}
