//! What happens while a call waits for the disk, and when the disk then says no.

use std::cell::Cell;
use std::io;
use std::sync::Arc;
use std::sync::mpsc::channel;
use std::time::Duration;

use quorumline_state::{ClientId, Request, RequestId, Write};
use quorumline_store::{CatchUp, Error, Limits, ReadError, Rebuild, Store, if_cached};

use crate::network::Network;
use crate::plain::*;
use crate::spy::{Op, Spy};
use crate::twin::{History, follower, key, limits, maintenance};

/// Twenty keys in two sealed segments, of which the first can be trimmed. The store has been reopened, so no key is cached.
fn written() -> (Spy, Store) {
    let limits = Limits { retained_bytes: 1000, segment_bytes: 1, cached_nodes: 1, ..roomy() };
    let (spy, store) = Spy::create(limits);
    for keys in [0..10, 10..20] {
        put(&store, keys, 100);
        store.checkpoint().unwrap();
    }
    let store = Store::open(Arc::new(spy.clone()), limits).unwrap();
    (spy, store)
}

/// Has another thread do `work` from start to end while the next read of such a file waits.
fn during_read(spy: &Spy, kind: &'static str, store: &Store, work: fn(&Store)) {
    let (store, (done, is_done)) = (store.clone(), channel());
    spy.before(Op::Read, kind, move || {
        std::thread::spawn(move || {
            work(&store);
            done.send(())
        });
        is_done.recv_timeout(Duration::from_secs(60)).map_err(|_| io::Error::other("it waits for the reader"))
    });
}

#[test]
fn applying_never_waits_for_a_reader_and_the_reader_sees_nothing_of_it() {
    type Reader = fn(&Store) -> bool;
    let readers: [(_, Reader); 4] = [
        ("index", |store| store.get(&name(0)).unwrap().entry.unwrap().position == 1),
        ("index", |store| store.list(b"", None, None, 1, 999).unwrap().entries[0].position == 1),
        ("index", |store| store.maintain().unwrap()),
        ("log", |store| store.read(1, 99, 9999).unwrap().entries.len() == 21),
    ];
    for (kind, reader) in readers {
        let (spy, store) = written();
        put(&store, [20], 100);
        during_read(&spy, kind, &store, |store| put(store, [0], 100));
        assert!(reader(&store) && store.head().position == 22);
    }
}

#[test]
fn the_status_does_not_wait_for_a_lookup_that_hangs_while_applying() {
    let (spy, store) = written();
    let (asked, (done, is_done)) = (store.clone(), channel());
    let (tell, told) = channel();
    spy.before(Op::Read, "index", move || {
        std::thread::spawn(move || done.send(asked.status()).is_ok());
        tell.send(is_done.recv_timeout(Duration::from_secs(2)).is_ok()).map_err(io::Error::other)
    });
    let id = RequestId { client: ClientId { issued_at: 0, nonce: 0 }, sequence: 1 };
    let (_, command) = Request::append(id, vec![Write::put(Some(name(0)), "v".into())]).encode();
    store.apply(store.head().slot + 1, None, Default::default(), [&command]).unwrap();
    assert!(told.try_recv().unwrap(), "the status waits for the disk");
}

#[test]
fn a_slot_whose_applying_has_hung_does_not_hang_those_who_look_at_the_store() {
    let (_spy, store) = written();
    let (before, looker, (done, is_done)) = (store.status(), store.clone(), channel());
    let look = move || {
        let machine = || looker.with_machine_unless_hung(|_| ()).is_some();
        done.send((looker.status(), looker.head().slot, looker.is_log_short(), machine(), machine())).is_ok()
    };
    // Commands are taken under the same lock as their keys are looked up.
    let seen = Cell::new(None);
    let hung = std::iter::once_with(|| {
        std::thread::spawn(look);
        seen.set(is_done.recv_timeout(Duration::from_secs(60)).ok());
        None
    });
    store.apply(before.slot + 1, None, "".into(), hung.flatten()).unwrap();
    assert_eq!(seen.get(), Some((before, before.slot, false, false, false)));
    assert!(store.head().slot > before.slot && store.with_machine_unless_hung(|_| ()).is_some());
}

#[test]
fn a_thread_of_the_port_is_not_held_up_for_seconds_by_a_lookup_that_hangs() {
    let (spy, store) = written();
    let (asked, (done, is_done), (tell, told)) = (store.clone(), channel(), channel());
    spy.before(Op::Read, "index", move || {
        std::thread::spawn(move || done.send(asked.with_machine_unless_hung(|_| ()).is_some()));
        tell.send(is_done.recv_timeout(Duration::from_secs(3)).is_ok()).map_err(io::Error::other)
    });
    let id = RequestId { client: ClientId { issued_at: 0, nonce: 0 }, sequence: 1 };
    let (_, command) = Request::append(id, vec![Write::put(Some(name(0)), "v".into())]).encode();
    store.apply(store.head().slot + 1, None, Default::default(), [&command]).unwrap();
    assert!(told.try_recv().unwrap(), "the thread waits for the disk");
}

#[test]
fn the_summary_is_refused_only_once_a_lookup_has_hung_for_ten_seconds() {
    let (spy, store) = written();
    during_read(&spy, "index", &store, |store| {
        assert!(store.with_machine_unless_hung(|_| ()).is_none());
        for _ in 0..10 {
            assert!(store.with_summary(|_| ()).is_some());
            store.handle_time_passed(Duration::from_secs(1));
        }
        assert!(store.with_summary(|_| ()).is_none());
    });
    let id = RequestId { client: ClientId { issued_at: 0, nonce: 0 }, sequence: 1 };
    let (_, command) = Request::append(id, vec![Write::put(Some(name(0)), "v".into())]).encode();
    store.apply(store.head().slot + 1, None, Default::default(), [&command]).unwrap();
    assert!(store.with_summary(|_| ()).is_some());
}

#[test]
fn during_a_long_slot_the_summary_is_that_of_the_slot_before() {
    let (_spy, store) = written();
    let command = |sequence| {
        let id = RequestId { client: ClientId { issued_at: 0, nonce: 77 }, sequence };
        Request::append(id, vec![Write::put(None, "v".into())]).encode().1
    };
    let look = || (store.is_applying_long_slot(), store.with_summary(|it| it.position).unwrap().unwrap());
    let (before, commands) = (store.head(), Vec::from_iter((1..=100).map(command)));
    let meanwhile = commands.iter().inspect(|_| assert_eq!(look(), (true, before.position)));
    store.apply(before.slot + 1, None, "".into(), meanwhile).unwrap();
    assert_eq!(look(), (false, before.position + 100));
}

#[test]
fn in_the_middle_of_a_slot_readers_see_the_slot_before_and_do_not_wait() {
    let (_spy, store) = written();
    put(&store, [20, 3], 100);
    let command = |number: u64| {
        let id = RequestId { client: ClientId { issued_at: 0, nonce: 77 }, sequence: number };
        let (key, value) = (name(number % 30), (number % 7 != 1).then(|| "v".into()));
        Request::append(id, vec![Write { value, ..Write::delete(key) }]).encode().1
    };
    let look = || {
        let keys = Vec::from_iter((0..30).map(|key| store.get(&name(key)).unwrap()));
        let pages = [store.list(b"", None, None, 99, 9999), store.read(21, 99, 9999)].map(Result::unwrap);
        let pages = pages.map(|page| (page.position, page.entries, page.more));
        let successors = [1, 4].map(|position| store.successor(&name(position - 1), position).unwrap());
        (
            keys,
            pages,
            successors,
            store.present_unless_hung().unwrap().unwrap(),
            store.read(24, 1, 1).is_err(),
        )
    };
    let (before, commands) = (look(), Vec::from_iter((0..200).map(command)));
    // This thread holds the lock of the slot, so a reader that needed it would never return.
    let meanwhile = commands.iter().inspect(|_| assert_eq!(look(), before));
    store.apply(store.head().slot + 1, None, "".into(), meanwhile).unwrap();
    assert_eq!(store.get(&name(19)).unwrap().entry.unwrap().position, 222);
}

/// Bug 1120. A busy store is nearly always in a slot, and trimmed only once applying had to wait for that.
#[test]
fn in_the_middle_of_a_slot_a_trim_looks_up_and_copies_its_entries() {
    let (spy, store) = Spy::create(Limits { retained_bytes: 1000, segment_bytes: 1, ..roomy() });
    put(&store, 0..10, 100);
    // Only the index knows whether a delete is its key's latest entry.
    delete(&store, 0..5);
    for _ in 0..3 {
        store.checkpoint().unwrap();
        put(&store, 10..20, 100);
    }
    let (copied, has_copied) = channel();
    spy.before(Op::Sync, "thinned", move || copied.send(()).map_err(io::Error::other));
    let id = RequestId { client: ClientId { issued_at: 0, nonce: 77 }, sequence: 1 };
    let command = Request::append(id, vec![Write::put(Some(name(7)), "v".into())]).encode().1;
    let calls = spy.during(|| {
        std::thread::scope(|scope| {
            let meanwhile = [&command].into_iter().inspect(|_| {
                scope.spawn(|| store.maintain().unwrap());
                has_copied.recv_timeout(Duration::from_secs(30)).expect("the trim waits for the slot");
            });
            store.apply(store.head().slot + 1, None, "".into(), meanwhile).unwrap();
        })
    });
    assert!(calls.count(Op::Read, "index") > 0);
    assert!((0..20).all(|key| store.get(&name(key)).unwrap().entry.is_some() == (key >= 5)));
}

#[test]
fn readers_beside_slots_and_checkpoints_always_find_one_whole_slot() {
    let (_spy, store) = Spy::create(Limits { retained_bytes: 1 << 30, ..Limits::tiny() });
    // Each slot writes the same four keys, and one that no later slot writes.
    let keys = |slot: u64| (0..4).chain([10 + slot]);
    put(&store, keys(1), 50);
    std::thread::scope(|scope| {
        let writer = scope.spawn(|| (2..1500).for_each(|slot| put(&store, keys(slot), 50)));
        scope.spawn(|| {
            while store.head().position < 5 * 1499 {
                store.checkpoint().unwrap();
            }
        });
        while !writer.is_finished() {
            let seen = store.head().position;
            let (first, own) = (store.get(&name(0)).unwrap(), store.get(&name(10 + seen / 5)).unwrap());
            assert!((seen..=store.head().position).contains(&first.position) && first.position % 5 == 0);
            assert_eq!([first.entry, own.entry].map(|it| it.unwrap().position), [first.position - 4, seen]);
        }
    });
}

#[test]
fn a_listing_whose_position_expires_on_the_way_does_not_pass_for_complete() {
    let (spy, store) = written();
    put(&store, 20..20_000, 100);
    during_read(&spy, "log", &store, |store| {
        delete(store, 0..20_000);
        (0..9).for_each(|_| {
            put(store, [0; 99], 100);
            maintenance(store).unwrap();
        });
    });
    // A batch comes from the files of one moment, so it is whole. The next would need those of another.
    let page = store.list(b"", None, None, usize::MAX, usize::MAX).unwrap();
    assert!(page.more && page.entries.iter().map(|entry| entry.position).eq(1..=32));
    let next = store.list(b"", page.last_key.as_deref(), Some(page.position), usize::MAX, usize::MAX);
    assert!(matches!(next, Err(ReadError::Expired)));
}

#[test]
fn a_job_whose_files_were_replaced_meanwhile_commits_nothing() {
    let (spy, store) = written();
    during_read(&spy, "log", &store, |store| {
        Rebuild::new(store.clone(), &[], 50).install("".into()).unwrap()
    });
    assert_eq!(spy.during(|| store.maintain().unwrap()).count(Op::Write, "manifest"), 1);
    assert_eq!((store.status().first, spy.files("thinned").len()), (51, 1));
}

#[test]
fn a_trim_that_is_overtaken_by_a_catch_up_from_nothing_leaves_a_sound_store() {
    let mut history = History::new(0);
    history.keys = 100;
    let write = |number| quorumline_state::Write::put(Some(key(number)), vec![7; 30].into());
    (0..100).for_each(|number| history.append(vec![write(number)]));
    let (spy, receiver) = Spy::create(limits());
    history.keep_up(&receiver).unwrap();
    // A trim is now due.
    (0..20).for_each(|_| history.append(vec![write(99)]));
    history.feed(&receiver, history.last_slot()).unwrap();
    receiver.checkpoint().unwrap();
    history.append(vec![write(99)]);
    let (source, copier) = (follower(&history).1, receiver.clone());
    spy.before(Op::Read, "log", move || {
        Network::new([source], 0).run(CatchUp::new(copier, vec![0]).afresh()).unwrap();
        Ok(())
    });
    while receiver.maintain().unwrap() {}
    assert_eq!(receiver.head().slot, history.last_slot());
    history.check(&receiver).unwrap();
}

#[test]
fn a_file_that_is_gone_already_is_no_failure_but_any_other_refusal_is_and_stops_the_store() {
    let (spy, store) = written();
    spy.before(Op::Remove, "log", || Err(io::ErrorKind::NotFound.into()));
    maintenance(&store).unwrap();

    for op in [Op::Remove, Op::Read] {
        let (spy, store) = written();
        spy.before(op, "log", || Err(io::ErrorKind::PermissionDenied.into()));
        assert!(matches!(store.maintain(), Err(Error::Io(_))), "it is no damage");
        assert!(
            store.apply(9, None, "".into(), []).is_err() && store.extend(&[], &[], 99, "".into()).is_err()
        );
    }
}

#[test]
fn a_failure_halfway_through_a_page_is_not_passed_off_as_a_short_page() {
    let (spy, store) = written();
    let later = spy.clone();
    spy.before(Op::Read, "log", move || {
        later.before(Op::Read, "log", || Err(io::ErrorKind::Other.into()));
        Ok(())
    });
    assert!(matches!(store.read(1, 99, 9999), Err(ReadError::Failed(_))));
}

#[test]
fn a_cached_read_gives_up_on_the_disk_but_not_on_a_hung_apply_and_harms_nothing() {
    let (spy, store) = written();
    let get =
        |store: &Store, key| if_cached(|| store.get(&name(key))).map(|found| found.unwrap().entry.is_some());
    put(&store, [20], 100);
    let calls = spy.during(|| assert_eq!([20, 0].map(|key| get(&store, key)), [Some(true), None]));
    assert_eq!(calls.count(Op::Read, ""), 0);

    let while_applying = Cell::new(None);
    let hung = std::iter::once_with(|| {
        while_applying.set(get(&store, 20));
        None
    });
    store.apply(store.head().slot + 1, None, "".into(), hung.flatten()).unwrap();
    assert_eq!(while_applying.get(), Some(true));
    assert_eq!(store.get(&name(1)).unwrap().entry.unwrap().position, 2);
}
