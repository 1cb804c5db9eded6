//! On a slow disk, the syncs that a store makes one after another set its pace.

use std::sync::Arc;

use quorumline_disk::Fault;
use quorumline_state::Write;
use quorumline_store::{Limits, Store};

use crate::spy::{Op, Spy};
use crate::twin::*;

fn hasty() -> Limits {
    Limits { early_trims_max: 8, unwritten_bytes_max: 2 << 10, ..limits() }
}

/// Each slot fills a segment.
fn history() -> History {
    let mut history = History::new(0);
    (0..40).for_each(|step| history.append(vec![Write::put(Some(key(step % 25)), vec![0; 300].into())]));
    history
}

fn create() -> (Spy, Store) {
    let spy = Spy::putting_off_syncs();
    (spy.clone(), Store::create(Arc::new(spy), hasty(), 0, checkpoint(0)).unwrap())
}

#[test]
fn a_checkpoint_waits_for_two_syncs_in_a_row() {
    let (history, (spy, store)) = (history(), create());
    history.feed(&store, 1).unwrap();
    let calls = spy.during(|| store.checkpoint().unwrap());
    assert_eq!((calls.count(Op::Sync, ""), calls.syncs_in_a_row()), (6, 2));
}

#[test]
fn a_log_that_is_far_too_long_is_trimmed_by_several_segments_at_once_until_the_other_jobs_are_owed_too_much()
{
    let (history, (spy, store)) = (history(), create());
    for slot in 1..=history.last_slot() {
        history.feed(&store, slot).and_then(|()| store.checkpoint()).unwrap();
    }
    let trimmed = [(); 3].map(|()| spy.during(|| store.maintain().unwrap()).count(Op::Remove, "log"));
    assert_eq!(trimmed, [4, 4, 0]);
    maintenance(&store).unwrap();
    history.check(&store).unwrap();
    assert!((1..2).contains(&(store.status().log_bytes / limits().retained_bytes)));
}

#[test]
fn a_trim_of_several_segments_reads_no_superseded_entry_though_the_compaction_point_moves_meanwhile() {
    let (mut history, (spy, store)) = (history(), Spy::create(Limits { retained_bytes: 8 << 10, ..hasty() }));
    (40..160).for_each(|step| history.append(vec![Write::put(Some(key(step % 25)), vec![0; 300].into())]));
    let (history, fed) = (Arc::new(history), store.clone());
    let feed = move |slots: std::ops::RangeInclusive<u64>| {
        slots.for_each(|slot| history.feed(&fed, slot).and_then(|()| fed.checkpoint().map(drop)).unwrap())
    };
    feed(1..=80);
    let inner = spy.clone();
    spy.before(Op::Write, "thinned", move || {
        // This leaves out the calls that applying makes.
        inner.during(|| feed(81..=160));
        Ok(())
    });
    let calls = spy.during(|| store.maintain().unwrap());
    assert_eq!(
        (store.head().slot, calls.count(Op::Remove, "log"), calls.count(Op::Read, "log")),
        (160, 4, 0)
    );
}

#[test]
fn whichever_step_fails_a_power_loss_keeps_what_was_reported_though_syncs_end_as_late_as_they_may() {
    let history = history();
    for steps in 0.. {
        let ((spy, store), mut durable) = (create(), 0);
        spy.disk.fail_after(steps, Fault::Dead);
        let played = (1..=16).try_for_each(|slot| {
            history.feed(&store, slot).and_then(|()| store.checkpoint()).map(|slot| durable = slot)
        });
        let played = played.and_then(|()| maintenance(&store));
        for seed in 0..3 {
            let reopened = open(&spy.disk.after_power_loss(seed)).unwrap();
            assert!(reopened.head().slot >= durable, "after {steps} steps");
            history.check(&reopened).unwrap();
        }
        if played.is_ok() {
            return assert!(steps > 100);
        }
    }
}

#[test]
fn a_sync_that_fails_after_its_writer_has_gone_on_fails_the_store() {
    for kind in ["log", "index", "rows", crate::spy::FOLDER] {
        let (history, (spy, store)) = (history(), create());
        history.feed(&store, 1).unwrap();
        spy.before(Op::Sync, kind, || Err(std::io::Error::other("lost")));
        assert!(store.checkpoint().is_err() && store.checkpoint().is_err(), "{kind}");
        assert_eq!(open(&spy.disk.copy()).unwrap().head().slot, 0);
    }
}

#[test]
fn applying_slows_in_steps_before_a_late_trim_would_stop_it_and_is_free_again_after_that() {
    let (mut history, (_, store)) = (history(), Spy::create(Limits { retained_bytes: 8 << 10, ..hasty() }));
    (0..20).for_each(|step| history.append(vec![Write::put(Some(key(step)), vec![0; 300].into())]));
    let mut rates = Vec::new();
    while store.has_room() {
        rates.push(store.applying_bytes_per_s());
        history.feed(&store, rates.len() as u64).and_then(|()| store.checkpoint()).unwrap();
    }
    rates.dedup();
    assert!(
        rates[0].is_infinite() && rates.len() > 4 && rates.is_sorted_by(|a, b| a > b && *b > 0.0),
        "{rates:?}"
    );
    maintenance(&store).unwrap();
    assert!(store.applying_bytes_per_s().is_infinite());
}
