//! Backing up a live store, and founding another from the backup.

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;

use quorumline_disk::{Disk, Fault, SimDisk};
use quorumline_store::{Backfill, CatchUp, Error, Limits, ReadError, Store, verify_backup};

use crate::network::Network;
use crate::twin::*;

fn import(disk: &SimDisk, backup: &[u8], slot: u64) -> Result<Store, Error> {
    Store::import(Arc::new(disk.clone()), limits(), backup, slot, checkpoint(slot))
}

/// Lets the store move on, and trim, between the backup's writes.
struct Meanwhile<F>(Vec<u8>, F);

impl<F: FnMut()> io::Write for Meanwhile<F> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.1();
        self.0.write(bytes)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

fn restore_at(first_position: u64) -> quorumline_state::Cause {
    quorumline_state::Cause::Restore { first_position, leases: Default::default() }
}

#[test]
fn a_backup_is_of_one_instant_however_long_it_takes() {
    let mut history = History::new(0);
    history.grow(80);
    let (_, store) = follower(&history);
    history.grow(2);
    history.feed(&store, 82).unwrap();
    let mut out = Meanwhile(Vec::new(), || {
        // A packed backup has few writes.
        for _ in 0..50 {
            history.grow(2);
            history.keep_up(&store).unwrap();
        }
    });
    let head = store.export(&mut out).unwrap();
    let backup = out.0;
    assert!(head.slot == 82 && store.status().first > head.position);
    assert_eq!(verify_backup(&backup[..]).unwrap(), head);

    let disk = SimDisk::new();
    history.check(&import(&disk, &backup, 82).unwrap()).unwrap();
    let restored = open(&disk.after_power_loss(0)).unwrap();
    history.keep_up(&restored).unwrap();
    history.check(&restored).unwrap();

    let founded = import(&disk, &backup, 0).unwrap().head();
    assert_eq!((founded.slot, founded.position, founded.checkpoint), (0, head.position, checkpoint(0)));
}

#[test]
fn a_restored_log_has_no_holes() {
    let mut history = History::new(0);
    history.grow(80);
    let (store, mut backup) = (create(&SimDisk::new()), Vec::new());
    Network::new([follower(&history).1], 0).run(CatchUp::new(store.clone(), vec![0])).unwrap();
    store.export(&mut backup).unwrap();
    let restored = import(&SimDisk::new(), &backup, 80).unwrap();
    assert!(store.status().missing > 0 && restored.status().missing == 0);
    history.check(&restored).unwrap();
}

#[test]
fn a_damaged_or_shortened_backup_is_refused_and_replaces_nothing() {
    let mut history = History::new(0);
    history.grow(40);
    let ((disk, store), mut backup) = (follower(&history), Vec::new());
    store.export(&mut backup).unwrap();
    let names = disk.list().unwrap();
    for index in 0..backup.len() {
        let mut damaged = backup.clone();
        damaged[index] ^= 1 << (index % 8);
        for bad in [&damaged[..], &backup[..index]] {
            assert!(matches!(verify_backup(bad), Err(Error::Damaged { .. })));
            assert!(matches!(import(&disk, bad, 0), Err(Error::Damaged { .. })));
        }
    }
    assert_eq!(disk.list().unwrap(), names);
    history.check(&open(&disk).unwrap()).unwrap();
}

#[test]
fn a_receiver_that_goes_away_does_the_store_no_harm() {
    let mut history = History::new(0);
    history.grow(40);
    let (_, store) = follower(&history);
    assert!(matches!(store.export(&mut [0; 500][..]), Err(Error::Io(_))));
    history.check(&store).unwrap();
}

#[test]
fn a_backup_is_flushed_and_another_kind_of_file_is_told_from_a_damaged_one() {
    let mut out = io::BufWriter::new(Vec::new());
    create(&SimDisk::new()).export(&mut out).unwrap();
    verify_backup(&out.get_ref()[..]).unwrap();
    let without_its_first_block = verify_backup(&out.get_ref()[16..]).unwrap_err().to_string();
    assert!(without_its_first_block.contains("does not begin as"), "{without_its_first_block}");
}

#[test]
fn a_power_loss_at_any_step_of_a_restore_leaves_the_old_store_or_the_new() {
    let (mut history, mut backup) = (History::new(0), Vec::new());
    history.grow(10);
    let (old, _) = follower(&history);
    history.grow(30);
    follower(&history).1.export(&mut backup).unwrap();
    for step in 0.. {
        let disk = old.copy();
        disk.fail_after(step, Fault::Dead);
        let Err(_) = import(&disk, &backup, 40) else { break };
        (0..8).for_each(|seed| history.check(&open(&disk.after_power_loss(seed)).unwrap()).unwrap());
    }
}

/// The release before quotas wrote the file. Its keys `old/0` to `old/8` are in a sealed segment and a run.
#[test]
fn a_backup_from_before_quotas_is_read_whole_and_its_keys_count_once_written_again() {
    use quorumline_state::{ClientId, Request, RequestId, Resource, Scope, Write};

    let disk = SimDisk::new();
    let store = import(&disk, include_bytes!("first-version.backup"), 0).unwrap();
    let lengths = |store: &Store| {
        let entries = list(store, b"old/", store.head().position).unwrap();
        Vec::from_iter(entries.into_iter().map(|entry| entry.value.unwrap().len()))
    };
    assert_eq!(lengths(&store), [4000, 4000, 4000, 4000, 4000, 4000, 4000, 4000, 4000, 4]);

    let id = RequestId { client: ClientId { issued_at: 10, nonce: 0 }, sequence: 1 };
    let writes = vec![Write::put(Some("old/0".into()), "new".into()), Write::delete("old/1".into())];
    store.apply(1, None, checkpoint(1), [&Request::append(id, writes).encode().1]).unwrap();
    maintenance(&store).unwrap();
    let store = open(&disk).unwrap();
    assert_eq!(lengths(&store), [3, 4000, 4000, 4000, 4000, 4000, 4000, 4000, 4]);
    let used = store.with_machine(|machine| machine.usage(&Scope::Cluster)).unwrap();
    assert_eq!(used[Resource::LiveBytes], 5 + 3 + 64);
}

/// Writes thirty keys, whose names and values are the positions that they get.
fn write_some(store: &Store, log: &mut Vec<u64>) {
    use quorumline_state::{ClientId, Request, RequestId, Write};

    for _ in 0..30 {
        let head = store.head();
        let id = RequestId { client: ClientId { issued_at: head.position, nonce: 0 }, sequence: 1 };
        let name = bytes::Bytes::from((head.position + 1).to_string());
        let command = Request::append(id, vec![Write::put(Some(name.clone()), name)]).encode().1;
        store.apply(head.slot + 1, None, checkpoint(head.slot + 1), [&command]).unwrap();
        log.push(head.position + 1);
        maintenance(store).unwrap();
    }
}

fn positions_from(store: &Store, mut from: u64) -> Result<Vec<u64>, ReadError> {
    let mut positions = Vec::new();
    loop {
        let page = store.read(from, 1, usize::MAX)?;
        positions.extend(page.entries.iter().map(|entry| entry.position));
        if !page.more {
            return Ok(positions);
        }
        from = positions.last().unwrap() + 1;
    }
}

#[test]
fn a_log_with_the_gaps_of_restores_is_read_reopened_copied_and_trimmed() {
    let roomy = Limits { retained_bytes: 1 << 30, ..limits() };
    let empty = || Store::create(Arc::new(SimDisk::new()), roomy, 0, checkpoint(0)).unwrap();
    let (mut store, mut log, mut disk) = (empty(), Vec::new(), SimDisk::new());
    // The first backup is of an empty log, and the third has nothing that the second lacked.
    for (first, writes) in [(1 << 40, true), (1 << 45, false), (1 << 50, true)] {
        let mut backup = Vec::new();
        let end = store.export(&mut backup).unwrap().position;
        disk = SimDisk::new();
        Store::import(Arc::new(disk.clone()), roomy, &backup[..], 0, checkpoint(0))
            .unwrap()
            .begin_history(
                quorumline_state::History { id: first, began_at_micros: 1 },
                restore_at(first),
                None,
            )
            .unwrap();
        disk = disk.after_power_loss(0);
        store = Store::open(Arc::new(disk.clone()), roomy).unwrap();
        assert_eq!((store.head().position, store.status().missing), (first - 1, 0));
        if writes {
            write_some(&store, &mut log);
        }
        assert_eq!(positions_from(&store, 1).unwrap(), log);
        assert_eq!(positions_from(&store, end + 1).unwrap(), positions_from(&store, first).unwrap());
        for dropped in [end + 1, first - 2] {
            assert!(
                matches!(positions_from(&store, dropped + 1), Err(ReadError::Trimmed { first: at }) if at == first)
            );
        }
    }

    // The gaps are fetched in the tail, by a backfill, or some by each.
    for replicated_to in [0, 1 << 42, u64::MAX] {
        let (copy, mut network) = (empty(), Network::new([store.clone()], 0));
        network.replicated_to = replicated_to;
        network.run(CatchUp::new(copy.clone(), vec![0])).unwrap();
        network.run(Backfill::new(copy.clone(), vec![0])).unwrap();
        assert_eq!((copy.status().missing, positions_from(&copy, 1).unwrap()), (0, log.clone()));
    }

    drop(store);
    let store = open(&disk).unwrap();
    while store.status().first <= 1 << 50 {
        write_some(&store, &mut log);
    }
    let keys = list(&store, b"", store.head().position).unwrap();
    assert_eq!(BTreeSet::from_iter(keys.iter().map(|entry| entry.position)), BTreeSet::from_iter(log));
}

#[test]
fn a_page_that_finds_a_hole_behind_a_gap_is_an_error_and_not_empty() {
    let roomy = Limits { retained_bytes: 1 << 30, ..limits() };
    let original = Store::create(Arc::new(SimDisk::new()), roomy, 0, checkpoint(0)).unwrap();
    write_some(&original, &mut Vec::new());
    let mut backup = Vec::new();
    let end = original.export(&mut backup).unwrap().position;
    let [ahead, away] = [(); 2].map(|()| {
        let store = Store::import(Arc::new(SimDisk::new()), roomy, &backup[..], 0, checkpoint(0)).unwrap();
        store
            .begin_history(quorumline_state::History { id: 1, began_at_micros: 1 }, restore_at(1 << 40), None)
            .unwrap();
        store
    });
    write_some(&ahead, &mut Vec::new());
    let mut network = Network::new([ahead], 0);
    network.replicated_to = u64::MAX;
    network.run(CatchUp::new(away.clone(), vec![0])).unwrap();

    // Its reader would ask for the same page for ever, and never go to a replica that has the entries.
    let page = away.read(end + 1, 10, usize::MAX);
    assert!(matches!(page, Err(ReadError::NotBackfilled)), "{page:?}");
}

/// Unlike a restore's, this jump comes while the store is in use, and lies within a segment.
#[test]
fn a_log_with_the_jump_of_a_move_is_read_reopened_and_copied() {
    let roomy = Limits { retained_bytes: 1 << 30, ..limits() };
    let (disk, mut log) = (SimDisk::new(), Vec::new());
    let create = |disk: &SimDisk| Store::create(Arc::new(disk.clone()), roomy, 0, checkpoint(0)).unwrap();
    let store = create(&disk);
    write_some(&store, &mut log);
    let history = Some(quorumline_state::History { id: 1, began_at_micros: 1 << 40 });
    store
        .apply(31, Some(quorumline_state::Parting { history, ..Default::default() }), checkpoint(31), [])
        .unwrap();
    assert_eq!((store.head().position, positions_from(&store, 31).unwrap()), ((1 << 40) - 1, vec![]));
    write_some(&store, &mut log);
    assert_eq!((log[30], positions_from(&store, 1).unwrap()), (1 << 40, log.clone()));
    store.checkpoint().unwrap();

    let store = Store::open(Arc::new(disk.after_power_loss(0)), roomy).unwrap();
    assert_eq!((store.status().missing, positions_from(&store, 31).unwrap()), (0, log[30..].to_vec()));
    assert!(matches!(positions_from(&store, 32), Err(ReadError::Trimmed { first }) if first == 1 << 40));
    for replicated_to in [0, u64::MAX] {
        let (away, mut network) = (create(&SimDisk::new()), Network::new([store.clone()], 0));
        write_some(&away, &mut Vec::new());
        network.replicated_to = replicated_to;
        network.run(CatchUp::new(away.clone(), vec![0])).unwrap();
        network.run(Backfill::new(away.clone(), vec![0])).unwrap();
        assert_eq!((away.status().missing, positions_from(&away, 1).unwrap()), (0, log.clone()));
    }
}
