//! No store gets an erased value unless it has the purge too: the slots between might read that value.

use quorumline_state::Meta;

use super::*;

/// Purges the key of entry 3, which is still its latest.
fn purge(store: &Store) {
    let position = store.head().position + 1;
    let meta = Some(Meta { revision: position, purged_by: position, ..Meta::default() });
    let delete = Entry { position, value: None, meta, ..entry(3) };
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
