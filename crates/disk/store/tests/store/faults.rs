//! Crashes, failing disks and damage: the store may fail, but never answers wrongly.

use std::sync::Arc;

use quorumline_disk::{Disk, Fault, RealDisk, SimDisk};
use quorumline_store::{Backfill, CatchUp, Error, Limits, ReadError, Store};
use rand::RngExt;

use crate::network::Network;
use crate::plain;
use crate::spy::{Op, Spy};
use crate::twin::*;

/// Runs `work` on a copy of `disk` that fails at each of its operations in turn, and in each way.
/// `work` notes each slot that it has been told is durable.
fn fail_at_every_step(
    history: &History,
    disk: &SimDisk,
    work: impl Fn(&Store, &mut u64) -> Result<(), Error>,
) {
    let (_, peer) = follower(history);
    for fault in [Fault::Dead, Fault::Full, Fault::SyncFails] {
        for step in 0.. {
            let disk = disk.copy();
            let store = open(&disk).unwrap();
            let mut durable = store.head().slot;
            disk.fail_after(step, fault);
            let result = work(&store, &mut durable);
            if result.is_ok() && !store.budget().balance().is_refusing {
                break;
            }
            let (killed, unplugged) = (disk.copy(), disk.after_power_loss(step));
            disk.heal();
            if fault == Fault::Full {
                result.expect("a full disk only puts work off");
                check_carries_on(history, &store, &disk, &peer, step);
            } else {
                assert!(matches!(result, Err(Error::Io(_))), "{result:?}");
                assert!(store.checkpoint().is_err(), "a failed sync must never be tried again");
            }

            if fault == Fault::SyncFails {
                check_survives_a_later_reboot(history, &killed.copy());
            }
            // What a killed process shows must still be there if the power then fails.
            let shown = open(&killed).unwrap().head().slot;
            for (disk, durable) in [(unplugged, durable), (killed.after_power_loss(step), durable.max(shown))]
            {
                let store = open(&disk).unwrap_or_else(|error| panic!("{fault:?} at step {step}: {error}"));
                assert!(store.head().slot >= durable, "{fault:?} at step {step} lost a checkpoint");
                history.check(&store).unwrap();
                if step % 2 == 0 && store.head().slot < history.last_slot() {
                    Network::new([peer.clone()], step).run(CatchUp::new(store.clone(), vec![0])).unwrap();
                }
                history.feed(&store, history.last_slot()).unwrap();
                maintenance(&store).unwrap();
                history.check(&store).unwrap();
            }
        }
    }
}

/// The process starts again while the page cache still shows what failed to sync, and writes more.
fn check_survives_a_later_reboot(history: &History, disk: &SimDisk) {
    let store = open(disk).unwrap();
    history.feed(&store, history.last_slot().min(store.head().slot + 2)).unwrap();
    store.checkpoint().unwrap();
    let rebooted = open(&disk.after_power_loss(0)).unwrap();
    assert_eq!(rebooted.head(), store.head());
    while !rebooted.scrub().unwrap() {}
}

/// A store whose disk was full at some step needs no restart once there is room, and leaves no file behind.
fn check_carries_on(history: &History, store: &Store, disk: &SimDisk, peer: &Store, step: u64) {
    history.check(store).unwrap();
    assert_eq!(store.checkpoint().unwrap(), store.head().slot);
    if step.is_multiple_of(2) && store.head().slot < history.last_slot() {
        Network::new([peer.clone()], step).run(CatchUp::new(store.clone(), vec![0])).unwrap();
    }
    history.feed(store, history.last_slot()).unwrap();
    maintenance(store).unwrap();
    history.check(store).unwrap();
    let after = disk.copy();
    let reopened = open(&after).unwrap();
    assert_eq!((reopened.head(), after.list().unwrap()), (store.head(), disk.list().unwrap()));
    history.check(&reopened).unwrap();
}

#[test]
fn a_failure_at_any_step_of_maintenance_loses_no_checkpoint() {
    for seed in 0..3 {
        let mut history = History::new(seed);
        history.grow(20);
        let (disk, _) = follower(&history);
        history.grow(24);
        fail_at_every_step(&history, &disk, |store, durable| {
            for slot in (22..=44).step_by(2) {
                history.feed(store, slot)?;
                *durable = store.checkpoint()?;
                while store.maintain()? {}
            }
            Ok(())
        });
    }
}

#[test]
fn a_failure_at_any_step_of_a_catch_up_leaves_the_old_state_or_the_new() {
    for (seed, absence) in [(0, 5), (1, 40), (2, 150)] {
        let mut history = History::new(seed);
        history.delete_share = 0.2;
        history.grow(30);
        let (disk, _) = follower(&history);
        history.grow(absence);
        let (_, source) = follower(&history);
        fail_at_every_step(&history, &disk, |store, durable| {
            let mut network = Network::new([source.clone()], seed);
            history.feed(store, 31)?;
            network.run(CatchUp::new(store.clone(), vec![0]))?;
            if !store.budget().balance().is_refusing {
                *durable = history.last_slot();
            }
            network.run(Backfill::new(store.clone(), vec![0]))?;
            maintenance(store)
        });
    }
}

fn damaged_copy(disk: &SimDisk, name: &str, bit: u64) -> SimDisk {
    let disk = disk.copy();
    disk.flip_bit(name, bit);
    disk
}

#[test]
fn a_flipped_bit_in_any_byte_is_found_and_never_believed() {
    let (mut history, mut rng) = (History::new(0), rng(0));
    (history.keys, history.delete_share) = (30, 0.1);
    history.grow(70);
    let (disk, _) = follower(&history);
    let names = disk.list().unwrap();
    for kind in ["manifest", "log", "thinned", "index", "rows"] {
        assert!(names.iter().any(|name| name.starts_with(kind)), "no {kind} among {names:?}");
    }
    for name in names {
        for byte in 0..disk.open(&name).unwrap().size().unwrap() {
            let disk = damaged_copy(&disk, &name, 8 * byte + rng.random_range(0..8));
            let outcome = open(&disk).and_then(|store| {
                match history.check(&store) {
                    Ok(()) => while !store.scrub()? {},
                    Err(error) => assert!(matches!(error, ReadError::Failed(_)), "{error}"),
                }
                store.checkpoint()
            });
            assert!(matches!(&outcome, Err(Error::Damaged { file, .. }) if *file == name), "{name} {byte}");
        }
    }
}

#[test]
fn damage_is_neither_copied_by_maintenance_nor_passed_to_a_peer() {
    let (mut history, mut rng) = (History::new(4), rng(4));
    history.grow(60);
    let (disk, healthy) = follower(&history);
    history.grow(30);
    history.keep_up(&healthy).unwrap();
    for seed in 0..200 {
        let names = disk.list().unwrap();
        let name = &names[rng.random_range(0..names.len())];
        let bit = rng.random_range(0..8 * disk.open(name).unwrap().size().unwrap());
        let Ok(source) = open(&damaged_copy(&disk, name, bit)) else { continue };
        let receiver = create(&SimDisk::new());
        let mut network = Network::new([source.clone(), healthy.clone()], seed);
        network.run(CatchUp::new(receiver.clone(), network.numbers())).unwrap();
        history.check(&receiver).unwrap();
        if history.keep_up(&source).is_ok() {
            assert!(matches!(history.check(&source), Ok(()) | Err(ReadError::Failed(Error::Damaged { .. }))));
        }
    }
}

#[test]
fn a_lost_or_shortened_file_is_damage_and_a_new_store_replaces_it() {
    let mut history = History::new(5);
    history.grow(60);
    let (disk, healthy) = follower(&history);
    let lost = disk.copy();
    lost.remove("manifest").unwrap();
    assert!(matches!(open(&lost), Err(Error::Damaged { file, .. }) if file == "manifest"));
    for name in disk.list().unwrap().iter().filter(|name| *name != "manifest") {
        let (lost, shortened) = (disk.copy(), disk.copy());
        let store = open(&shortened).unwrap();
        lost.remove(name).unwrap();
        let file = shortened.open(name).unwrap();
        file.resize(file.size().unwrap() - 1).unwrap();
        assert!([&lost, &shortened].iter().all(|disk| matches!(open(disk), Err(Error::Damaged { .. }))));

        assert!(matches!(store.scrub(), Err(Error::Damaged { .. })));
        assert!(matches!(store.get(&key(0)), Err(ReadError::Failed(_))));
        let store = create(&shortened);
        history.check(&store).unwrap();
        Network::new([healthy.clone()], 0).run(CatchUp::new(store.clone(), vec![0])).unwrap();
        assert_eq!(store.head(), healthy.head());
        history.check(&open(&shortened).unwrap()).unwrap();
    }
}

#[test]
fn an_empty_folder_and_an_unknown_version_are_refused() {
    let disk = SimDisk::new();
    assert!(matches!(open(&disk), Err(Error::Missing)));
    create(&disk);
    let manifest = disk.open("manifest").unwrap();
    manifest.write_at(8, &8_u32.to_le_bytes()).unwrap();
    manifest.write_at(0, &crc32c::crc32c(&manifest.read_all().unwrap()[4..]).to_le_bytes()).unwrap();
    assert!(matches!(open(&disk), Err(Error::UnknownVersion { found: 8, .. })));
}

#[test]
fn opening_removes_what_a_crash_left_and_nothing_that_is_not_ours() {
    let disk = SimDisk::new();
    create(&disk);
    disk.create("log-book").unwrap();
    let names = disk.list().unwrap();
    disk.create("log-000000000099").unwrap();
    open(&disk).unwrap();
    assert_eq!(disk.list().unwrap(), names);
}

#[test]
fn a_whole_entry_in_the_wrong_place_is_damage() {
    // The second entry is overwritten by one out of order, or by one that fits a gap in a copy.
    for (stray, key) in [(1, 1), (4, 3)] {
        let written = |positions: &[u64]| {
            let (spy, store) = Spy::create(Limits { segment_bytes: 1, ..plain::roomy() });
            let entries: Vec<_> = positions.iter().map(|at| plain::entry(*at, *at, 100)).collect();
            store.extend(&[], &entries, 9, "".into()).unwrap();
            store.checkpoint().unwrap();
            let name = spy.list().unwrap().into_iter().find(|name| name.starts_with("log")).unwrap();
            (store, spy.open(&name).unwrap())
        };
        let (store, file) = written(&[1, 3, 5]);
        file.write_at(100, &written(&[stray]).1.read_all().unwrap()[..100]).unwrap();
        let found = store.get(&plain::name(key));
        assert!(matches!(found, Err(ReadError::Failed(Error::Damaged { .. }))), "{found:?}");
    }
}

#[test]
fn a_file_that_the_disk_cannot_read_is_damaged() {
    let unreadable = || Err(std::io::Error::from(nix::errno::Errno::EIO));
    for kind in ["manifest", "rows", "log"] {
        let (spy, store) = Spy::create(plain::roomy());
        plain::put(&store, 0..10, 100);
        store.checkpoint().unwrap();
        spy.before(Op::Read, kind, unreadable);
        let Err(damage) = Store::open(Arc::new(spy.clone()), plain::roomy()) else {
            panic!("{kind} was read")
        };
        assert!(matches!(&damage, Error::Damaged { file, .. } if file.starts_with(kind)), "{damage}");
        let file = damage.unreadable_file().unwrap();
        assert!(!quorumline_disk::has_decayed(&spy, file));
        spy.before(Op::Read, kind, unreadable);
        assert!(quorumline_disk::has_decayed(&spy, file));
    }
}

/// A subscription from the first position asks for it.
#[test]
fn position_0_has_no_entry_and_is_not_trimmed() {
    let (_, store) = Spy::create(plain::roomy());
    plain::put(&store, 0..1, 100);
    assert!(store.entry_at(0).unwrap().is_none());
}

#[test]
fn the_scrub_puts_back_a_file_that_was_deleted_while_the_store_was_open() {
    let mut history = History::new(1);
    history.grow(60);
    let (sound, _) = follower(&history);
    for name in sound.list().unwrap() {
        let disk = sound.copy();
        let store = open(&disk).unwrap();
        disk.remove(&name).and_then(|()| disk.sync()).unwrap();
        let scrubbed = std::iter::repeat_with(|| store.scrub()).find(|it| !matches!(it, Ok(false))).unwrap();
        history.check(&open(&disk.after_power_loss(0)).expect(&name)).unwrap();
        // A store that went on would write to the file that has no name.
        assert!(scrubbed.is_err() || !name.starts_with("rows"));
        assert!(scrubbed.as_ref().err().is_none_or(|error| error.unreadable_file() == Some(&name)));
        assert!(scrubbed.is_ok() || name.starts_with("rows") || name.starts_with("log"), "{name}");
    }
}

#[test]
fn a_store_goes_on_with_a_deleted_file_until_there_is_room_to_put_it_back() {
    let (spy, store) = Spy::create(plain::roomy());
    plain::put(&store, 0..10, 100);
    store.checkpoint().unwrap();
    let name = spy.list().unwrap().into_iter().find(|name| name.starts_with("log")).unwrap();
    spy.remove(&name).unwrap();
    spy.before(Op::Write, "rows", || Err(std::io::ErrorKind::StorageFull.into()));
    assert!(store.scrub().unwrap() && !spy.list().unwrap().contains(&name));
    assert!(store.get(&plain::name(3)).unwrap().entry.is_some());
}

/// A store in a real folder, since only there can a file be told from its copy.
fn on_a_real_disk() -> (tempfile::TempDir, Arc<dyn Disk>, Store) {
    let folder = tempfile::tempdir().unwrap();
    let disk: Arc<dyn Disk> = Arc::new(RealDisk::lock(&folder).unwrap());
    let store = Store::create(disk.clone(), short_segments(), 0, checkpoint(0)).unwrap();
    for keys in [0..25, 25..27] {
        plain::put(&store, keys, 100);
        store.checkpoint().unwrap();
    }
    (folder, disk, store)
}

fn short_segments() -> Limits {
    Limits { segment_bytes: 2000, ..plain::roomy() }
}

fn replace(disk: &dyn Disk, name: &str, bytes: &[u8]) {
    disk.create("other").unwrap().write_at(0, bytes).and_then(|()| disk.rename("other", name)).unwrap();
}

#[test]
fn the_scrub_puts_back_a_file_that_was_replaced_by_an_older_copy() {
    for kind in ["log", "rows", "manifest"] {
        let (_folder, disk, store) = on_a_real_disk();
        let name = disk.list().unwrap().into_iter().rfind(|name| name.starts_with(kind)).unwrap();
        let older = disk.open(&name).unwrap().read_all().unwrap();
        plain::put(&store, [27], 100);
        store.checkpoint().unwrap();
        replace(&*disk, &name, &older);
        // A store that went on would write to the file that has no name.
        let stopped_by = store.scrub().err().map(|error| error.unreadable_file().unwrap().to_owned());
        assert_eq!(stopped_by, (kind != "manifest").then_some(name));
        drop(store);
        let store = Store::open(disk, short_segments()).expect(kind);
        assert!(store.scrub().unwrap() && store.get(&plain::name(27)).unwrap().entry.is_some(), "{kind}");
    }
}

#[test]
fn a_checkpoint_puts_back_a_complete_file_once_each_time_that_it_is_replaced() {
    let (_folder, disk, store) = on_a_real_disk();
    let name = disk.list().unwrap().into_iter().find(|name| name.starts_with("log")).unwrap();
    let sound = disk.open(&name).unwrap().read_all().unwrap();
    for _ in 0..2 {
        replace(&*disk, &name, &vec![0; sound.len()]);
        store.checkpoint().unwrap();
        let copy = disk.open(&name).unwrap();
        assert!(copy.read_all().unwrap() == sound, "the other file stays");
        assert!(store.checkpoint().is_ok() && !disk.has_lost(&name, &*copy));
    }
}
