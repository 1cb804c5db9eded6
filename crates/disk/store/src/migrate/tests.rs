//! Old stores are made here by stripping the marks of a present one. `tests/cluster/formats.rs` of the binary has real ones.

use std::ops::Range;
use std::sync::Arc;

use quorumline_disk::{Disk, Fault, SimDisk};
use quorumline_state::{ClientId, Entry, Request, RequestId, ServiceName, Write};

use super::*;
use crate::blocks::{Block, Segment, SegmentWriter, kind};
use crate::{Backfill, CatchUp, Limits, ReadError, Store, Transfer};

fn open(disk: &SimDisk, limits: Limits) -> Store {
    Store::open(Arc::new(disk.clone()), limits).unwrap()
}

/// A present store, after so many requests of three entries each.
fn new_store(disk: &SimDisk, limits: Limits, requests: u64, value_bytes: usize) -> Store {
    let store = Store::create(Arc::new(disk.clone()), limits, 0, "".into()).unwrap();
    (0..requests).for_each(|_| append(&store, value_bytes));
    store
}

fn append(store: &Store, value_bytes: usize) {
    let slot = store.head().slot + 1;
    let id = RequestId { client: ClientId { issued_at: 0, nonce: 0 }, sequence: slot };
    let (_, command) = Request::append(id, vec![Write::put(None, vec![0; value_bytes].into()); 3]).encode();
    store.apply(slot, None, "".into(), [&command]).unwrap();
    store.checkpoint().unwrap();
}

/// The same as format 2 left it.
fn old_disk(limits: Limits, requests: u64, value_bytes: usize) -> SimDisk {
    let disk = SimDisk::new();
    write_as(2, &disk, &stripped(&new_store(&disk, limits, requests, value_bytes), 1));
    disk
}

/// The store's files, with a log that has no marks and begins at `first`.
fn stripped(store: &Store, first: u64) -> Files {
    let mut files = Files::clone(&store.files().unwrap());
    for old in &mut files.log {
        let (start, seek_interval_bytes) = (old.start().max(first), store.0.limits.seek_interval_bytes);
        let mut new = SegmentWriter::create(&store.0.folder, kind::LOG, start, seek_interval_bytes).unwrap();
        for frame in old.frames().map(Result::unwrap).filter(|frame| frame.position() >= first) {
            new.push(&frame.with_boundaries(false, false)).unwrap();
        }
        *old = if old.is_sealed() { new.seal(old.end()) } else { new.pause(old.end()) }.unwrap();
    }
    files.bounds.first = first;
    files.publish(&store.0.folder).unwrap();
    files
}

/// Writes the manifest of an old format. Each format ignores the fields that later ones put at the end.
fn write_as(format: u32, disk: &SimDisk, files: &Files) {
    let segments = |segments: &[Arc<Segment>]| {
        Vec::from_iter(segments.iter().map(|segment| {
            let (name, it) = (segment.file.name.clone(), segment.extent.clone());
            (name, it.positions, it.entry_bytes, it.delete_bytes, it.seek_table_bytes)
        }))
    };
    let runs =
        Vec::from_iter(files.runs.iter().map(|run| (&run.trees[0].file.name, &run.trees[0].layout.root)));
    let (head, bounds, rows) = (&files.head, files.bounds, (&files.rows.file.name, files.rows.bytes));
    let start = (
        head.slot,
        head.position,
        &head.checkpoint,
        bounds.first,
        bounds.compaction_point,
        bounds.deletes_from,
    );
    let manifest = (start, segments(&files.log), segments(&files.compacted), runs, rows, [0u8; 4]);
    write_manifest(disk, &Block::encode_versioned(format, &manifest));
}

fn write_manifest(disk: &SimDisk, block: &Block) {
    let file = disk.create("manifest").unwrap();
    file.write_at(0, block.bytes()).and_then(|()| file.sync()).and_then(|()| disk.sync()).unwrap();
}

fn read_manifest(disk: &SimDisk) -> Block {
    Block::split_from(&mut disk.open("manifest").unwrap().read_all().unwrap().into()).unwrap()
}

/// The positions after which a reader takes a request to have ended.
fn ends_in(store: &Store) -> Vec<u64> {
    let entries = store.read(1, usize::MAX, usize::MAX).unwrap().entries;
    entries.iter().filter(|entry| !entry.continued).map(|entry| entry.position).collect()
}

fn ends(disk: &SimDisk, limits: Limits) -> Vec<u64> {
    ends_in(&open(disk, limits))
}

fn remembering(outcomes_max: usize) -> Limits {
    let mut limits = Limits { segment_bytes: 1000, ..Limits::new(1 << 30) };
    limits.machine.outcomes_max = outcomes_max;
    limits
}

#[test]
fn old_requests_are_marked_exactly_by_their_outcomes_though_the_marking_is_cut_short() {
    let limits = remembering(1000);
    for steps in 0.. {
        let disk = old_disk(limits, 20, 100);
        disk.fail_after(steps, Fault::Dead);
        let is_done = Store::open(Arc::new(disk.clone()), limits).is_ok();
        disk.heal();
        assert_eq!(ends(&disk, limits), Vec::from_iter((3..=60).step_by(3)), "after {steps} steps");
        if is_done {
            break;
        }
    }
}

#[test]
fn no_power_loss_or_full_disk_during_the_marking_changes_an_entry() {
    let limits = remembering(1000);
    let contents = |store: &Store| {
        let entries = store.read(1, usize::MAX, usize::MAX).unwrap().entries;
        Vec::from_iter(entries.into_iter().map(|entry| Entry { continued: false, ..entry }))
    };
    let old = old_disk(limits, 20, 100);
    let expected = contents(&new_store(&SimDisk::new(), limits, 20, 100));
    for fault in [Fault::Dead, Fault::Full, Fault::Refuses, Fault::SyncFails] {
        for steps in 0..120 {
            let disk = old.copy();
            disk.fail_after(steps, fault);
            let opened = Store::open(Arc::new(disk.clone()), limits);
            if matches!(fault, Fault::Full | Fault::Refuses) {
                assert_eq!(contents(&opened.unwrap()), expected, "{fault:?} after {steps} steps");
            }
            for disk in [disk.copy(), disk.after_power_loss(steps)] {
                assert_eq!(ends(&disk, limits), Vec::from_iter((3..=60).step_by(3)), "{steps} steps");
                let store = open(&disk.after_power_loss(steps), limits);
                assert_eq!(contents(&store), expected, "{fault:?} after {steps} steps");
            }
        }
    }
}

/// The ports are closed meanwhile, so a supervisor may lose patience each time.
#[test]
fn the_marking_ends_though_every_start_is_killed_after_the_same_work() {
    let limits = remembering(1000);
    let disk = old_disk(limits, 20, 100);
    let has_ended = (0..20).any(|_| {
        disk.fail_after(25, Fault::Dead);
        Store::open(Arc::new(disk.clone()), limits).is_ok()
    });
    disk.heal();
    assert!(has_ended, "each start does the same work again");
    assert_eq!(ends(&disk, limits), Vec::from_iter((3..=60).step_by(3)));
}

fn is_none_in_part(value_bytes: usize) -> bool {
    let ends = ends(&old_disk(remembering(100), 200, value_bytes), remembering(100));
    assert!(ends.ends_with(&[594, 597, 600]));
    ends.iter().all(|end| end % 3 == 0)
}

#[test]
fn old_requests_whose_outcomes_are_forgotten_are_joined() {
    assert!(is_none_in_part(100));
}

#[test]
fn old_requests_of_two_services_are_told_apart_without_their_outcomes() {
    let (disk, limits) = (SimDisk::new(), remembering(100));
    let store = Store::create(Arc::new(disk.clone()), limits, 0, "".into()).unwrap();
    for slot in 1..=200 {
        let id = RequestId { client: ClientId { issued_at: 0, nonce: 0 }, sequence: slot };
        let write = Write::put(Some(".rights/a".into()), "write k".into());
        let (name, write) =
            if slot % 2 == 1 { ("root", write) } else { ("a", Write { key: Some("k".into()), ..write }) };
        let service = ServiceName::parse(name.as_bytes()).unwrap();
        let (_, command) = Request { service, ..Request::append(id, vec![write; 3]) }.encode();
        store.apply(slot, None, "".into(), [&command]).unwrap();
    }
    store.checkpoint().unwrap();
    assert!(store.with_machine(Machine::known_starts).unwrap().len() < 100);
    write_as(2, &disk, &stripped(&store, 1));
    assert_eq!(ends(&disk, limits), Vec::from_iter((3..=600).step_by(3)));
}

/// Nothing tells this store from one that took each of those entries by itself.
#[test]
fn a_long_stretch_of_forgotten_requests_from_before_the_upgrade_is_read_whole() {
    assert!(is_none_in_part(20_000), "part of a request passes for a whole one");
}

#[test]
fn a_marking_that_found_no_room_shows_no_request_in_part_and_the_next_start_finishes_it() {
    let limits = remembering(1000);
    let old = old_disk(limits, 20, 100);
    for steps in 0..120 {
        let disk = old.copy();
        disk.fail_after(steps, Fault::Full);
        let store = open(&disk, limits);
        disk.heal();
        store.budget().measure();
        append(&store, 0);
        assert!(ends_in(&store).iter().all(|end| end % 3 == 0), "after {steps} steps");
        drop(store);
        assert_eq!(ends(&disk, limits), Vec::from_iter((3..=63).step_by(3)), "after {steps} steps");
    }
}

/// The store jumps between the two starts, and the second finds its backfill at every stage.
#[test]
fn a_marking_that_is_tried_again_on_a_log_with_a_hole_shows_no_request_in_part() {
    let limits = Limits { reply_bytes: 400, segment_bytes: 500, ..remembering(1000) };
    let without_space = |disk: &SimDisk| {
        disk.fail_after(0, Fault::Full);
        let store = open(disk, limits);
        disk.heal();
        store.checkpoint().unwrap();
        store
    };
    let assert_whole = |store: &Store| {
        let pages = (1..=60).filter_map(|from| store.read(from, 60, usize::MAX).ok());
        assert!(pages.flat_map(|page| page.entries).all(|it| it.continued || it.position % 3 == 0));
    };
    let sources = [open(&old_disk(limits, 20, 100), limits), without_space(&old_disk(limits, 20, 100))];
    for (source, steps) in sources.iter().flat_map(|it| (0..20).map(move |steps| (it, steps))) {
        let run = |transfer: &mut dyn Transfer, steps_max| {
            for _ in 0..steps_max {
                let Some(request) = transfer.poll_request() else { break };
                let reply = source.serve(&request.bytes, 40 + steps % 3);
                transfer.handle_response(request.id, Some(reply)).unwrap();
            }
        };
        let disk = old_disk(limits, 5, 100);
        let store = without_space(&disk);
        run(&mut CatchUp::new(store.clone(), vec![0]), u64::MAX);
        assert_eq!(store.head().position, 60);
        run(&mut Backfill::new(store.clone(), vec![0]), steps);
        assert!(steps > 0 || store.read(16, 1, 1).is_err(), "it has no hole");
        assert_whole(&store);
        drop(store);
        let store = open(&disk, limits);
        assert_whole(&store);
        run(&mut Backfill::new(store.clone(), vec![0]), u64::MAX);
        assert_whole(&store);
        assert_eq!(store.read(1, usize::MAX, usize::MAX).unwrap().entries.len(), 60);
    }
}

/// It has no outcomes, and may stand within a request.
#[test]
fn a_followers_log_from_before_the_upgrade_shows_no_request_in_part() {
    let (disk, limits) = (SimDisk::new(), remembering(1000));
    let entries = |positions: Range<u64>| {
        let entry = |position| Entry {
            position,
            key: None,
            value: Some("".into()),
            continued: position % 3 > 0,
            fence: None,
            meta: None,
        };
        Vec::from_iter(positions.map(entry))
    };
    let copy = Store::create(Arc::new(disk.clone()), limits, 0, "".into()).unwrap();
    copy.extend(&[], &entries(1..8), 7, "".into()).and_then(|()| copy.checkpoint()).unwrap();
    write_as(2, &disk, &stripped(&copy, 1));
    let copy = open(&disk, limits);
    copy.extend(&[], &entries(8..13), 12, "".into()).and_then(|()| copy.checkpoint()).unwrap();
    assert_eq!(ends_in(&Store::open(Arc::new(disk), limits).unwrap()), [9, 12]);
}

#[test]
fn what_is_undelimited_is_known_to_be_so_in_a_backup_and_at_a_peer_that_fetches_it() {
    let limits = remembering(100);
    let source = open(&old_disk(limits, 200, 20_000), limits);
    let mut backup = Vec::new();
    source.start_export().unwrap().write(&mut backup).unwrap();
    let restored = Store::import(Arc::new(SimDisk::new()), limits, &backup[..], 0, "".into()).unwrap();
    assert!(ends_in(&restored).iter().all(|end| end % 3 == 0));
    for replicated_to in [0, u64::MAX] {
        let peer = Store::create(Arc::new(SimDisk::new()), limits, 0, "".into()).unwrap();
        let finish = |transfer: &mut dyn Transfer| {
            while let Some(request) = transfer.poll_request() {
                transfer
                    .handle_response(request.id, Some(source.serve(&request.bytes, replicated_to)))
                    .unwrap();
            }
        };
        finish(&mut CatchUp::new(peer.clone(), vec![0]));
        finish(&mut Backfill::new(peer.clone(), vec![0]));
        assert!(ends_in(&peer).iter().all(|end| end % 3 == 0));
    }
}

/// An old store whose log begins with the second entry of its first request.
fn trimmed_within_a_request(limits: Limits, requests: u64) -> Store {
    let disk = SimDisk::new();
    write_as(2, &disk, &stripped(&new_store(&disk, limits, requests, 100), 2));
    open(&disk, limits)
}

#[test]
fn an_old_log_that_was_trimmed_within_a_request_is_not_read_from_there() {
    let store = trimmed_within_a_request(remembering(1000), 20);
    assert!(matches!(store.read(1, 1, 1), Err(ReadError::Trimmed { first: 4 })));
    assert_eq!(store.read(2, 1, 1).unwrap().entries[0].position, 2);
}

/// Over 1,000 entries have no known start. A read from the oldest position would follow a plain `Trimmed` without a word,
/// and so either begin within a request or pass over whole ones.
#[test]
fn a_long_old_log_that_was_trimmed_within_a_request_is_not_read_from_there() {
    let store = trimmed_within_a_request(Limits { segment_bytes: 1 << 16, ..remembering(100) }, 500);
    let refusal = store.read(1, 1, 1);
    let Err(ReadError::TrimmedWhereUndelimited { first: 2, whole }) = refusal else { panic!("{refusal:?}") };
    assert_eq!((whole, whole % 3), (store.with_machine(Machine::known_starts).unwrap()[0], 1));
    store.check_can_stream(whole).unwrap();
    assert_eq!(store.read(2, usize::MAX, usize::MAX).unwrap().entries.len(), 1499);
}

#[test]
fn a_subscriber_far_within_a_long_old_log_is_told_to_read_by_position() {
    let store = open(&old_disk(remembering(100), 200, 20_000), remembering(100));
    let whole = store.with_machine(Machine::known_starts).unwrap()[0];
    let refused = Vec::from_iter((1..=store.head().position).filter(|&from| {
        assert_eq!(store.read(from, 1, 1).unwrap().entries[0].position, from);
        match store.check_can_stream(from) {
            Err(error @ ReadError::TooManyUndelimited { whole: first, .. }) if first == whole => {
                assert!(error.to_string().contains("`read` gives them by position"));
                true
            }
            checked => checked.map(|()| false).unwrap(),
        }
    }));
    assert!(refused.iter().all(|from| (whole - from) * 20_000 > 4 << 20), "{refused:?}, before {whole}");
    assert_eq!(refused.first(), Some(&1));
    assert_eq!(store.point_at_position(1).unwrap(), crate::RequestEnd::Unknown);
}

#[test]
fn a_subscriber_is_refused_only_where_it_would_have_to_hold_more_than_a_batch() {
    let store = open(&old_disk(remembering(100), 200, 20_000), remembering(100));
    let Err(ReadError::TooManyUndelimited { whole: first, .. }) = store.check_can_stream(1) else {
        panic!("it would hold 6 MB")
    };
    assert_eq!(first, store.with_machine(Machine::known_starts).unwrap()[0]);
    assert!([first - 150, first - 1, first, 601].iter().all(|from| store.check_can_stream(*from).is_ok()));
}

/// Its manifest does not say so, and nothing tells it from a store that took each of those entries by itself.
#[test]
fn a_log_that_an_earlier_upgrade_has_left_undelimited_is_read_whole() {
    for format in [3, 4, 5] {
        let (disk, limits) = (SimDisk::new(), remembering(100));
        write_as(format, &disk, &stripped(&new_store(&disk, limits, 200, 20_000), 1));
        let ends = ends(&disk, limits);
        assert!(ends.ends_with(&[597, 600]) && ends.iter().all(|end| end % 3 == 0), "format {format}");
    }
}

#[test]
fn a_log_of_format_5_that_an_operator_trusts_keeps_its_single_appends_apart() {
    let (disk, limits) = (SimDisk::new(), Limits { trusts_format_5: true, ..remembering(100) });
    write_as(5, &disk, &stripped(&new_store(&disk, limits, 200, 20_000), 1));
    let store = open(&disk, limits);
    assert_eq!(ends_in(&store), Vec::from_iter(1..=600));
    store.check_can_stream(1).unwrap();
}

#[test]
fn batches_that_their_release_has_marked_stay_as_they_are_though_their_outcomes_are_forgotten() {
    for format in [3, 4, 5] {
        let (disk, limits) = (SimDisk::new(), remembering(100));
        write_as(format, &disk, &new_store(&disk, limits, 200, 20_000).files().unwrap());
        let names = disk.list().unwrap();
        disk.create(OLD_NOTE).unwrap();
        let store = open(&disk, limits);
        assert_eq!(ends_in(&store), Vec::from_iter((3..=600).step_by(3)));
        store.check_can_stream(1).unwrap();
        assert_eq!(disk.list().unwrap(), names, "a segment was rewritten, or the note was left");
        assert_eq!(read_manifest(&disk).payload()[..4], 7_u32.to_le_bytes());
        // Only the sync of the folder is left for the next start.
        disk.fail_after(1, Fault::Dead);
        open(&disk, limits);
    }
}

#[test]
fn an_unknown_field_is_ignored_and_an_unknown_required_feature_is_refused_with_no_file_changed() {
    let (disk, limits) = (SimDisk::new(), remembering(100));
    new_store(&disk, limits, 2, 100);
    // Field 100, with the number 1.
    write_manifest(&disk, &Block::new(&[read_manifest(&disk).payload(), b"\xa0\x06\x01"]));
    assert_eq!(ends(&disk, limits), [3, 6]);

    // The feature has also made field 2 a string.
    write_manifest(&disk, &Block::new(&[read_manifest(&disk).payload(), b"\x0a\x04zstd\x12\x00"]));
    disk.fail_after(0, Fault::Dead);
    let error = Store::open(Arc::new(disk), limits).map(drop).unwrap_err();
    assert!(matches!(&error, Error::UnknownFeature { feature, .. } if feature == "zstd"), "{error}");
}
