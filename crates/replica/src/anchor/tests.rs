use DiskState::{Moved, Old, Proven, Rebooted};
use quorumline_storage::disk::{Fault, SimDisk};

use super::*;

/// The WAL's folder, the number of its records, and the store's folder.
#[derive(Default)]
struct Folder(SimDisk, u64, SimDisk);

impl Folder {
    fn snapshot(&self) -> Self {
        Self(self.0.copy(), self.1, self.2.copy())
    }
}

#[derive(Default)]
struct Host {
    anchors: SimDisk,
    boot: u64,
    starts: u64,
    is_fleeting: bool,
}

impl Host {
    fn open(&mut self, folder: &Folder) -> Anchor {
        self.starts += 1;
        let place = AnchorPlace {
            disk: Some(Arc::new(self.anchors.clone())),
            is_lasting: !self.is_fleeting,
            boot: Some(self.boot),
            ..AnchorPlace::default()
        };
        let (wal, store) = (Arc::new(folder.0.clone()), Arc::new(folder.2.clone()));
        Anchor::open(place, wal, Some(store), folder.1, 100_000 * self.boot + 100 * self.starts).unwrap()
    }

    /// A run that syncs three records. Returns what its start found.
    fn run(&mut self, folder: &mut Folder) -> DiskState {
        let mut anchor = self.open(folder);
        sync(&mut anchor, folder, 3).unwrap();
        anchor.verdict()
    }

    fn lose_power(&mut self, folder: &mut Folder, seed: u64) {
        (self.anchors, folder.0) = (self.anchors.after_power_loss(seed), folder.0.after_power_loss(!seed));
        folder.2 = folder.2.after_power_loss(seed + 1);
        self.boot += 1;
    }
}

fn sync(anchor: &mut Anchor, folder: &mut Folder, records: u64) -> io::Result<()> {
    anchor.handle_synced(folder.1)?;
    (0..records).try_for_each(|_| {
        folder.1 += 1;
        anchor.handle_synced(folder.1)
    })
}

fn after_one_run() -> (Host, Folder) {
    let (mut host, mut folder) = <(Host, Folder)>::default();
    assert_eq!(host.run(&mut folder), Rebooted);
    (host, folder)
}

#[test]
fn every_earlier_state_of_a_folder_is_old_even_by_one_record() {
    let (mut host, mut folder) = <(Host, Folder)>::default();
    let mut snapshots = Vec::new();
    for _ in 0..3 {
        let mut anchor = host.open(&folder);
        for _ in 0..3 {
            snapshots.push(folder.snapshot());
            sync(&mut anchor, &mut folder, 1).unwrap();
        }
    }
    assert!(snapshots.iter().all(|snapshot| host.open(snapshot).verdict() == Old));
    assert_eq!(host.open(&folder).verdict(), Proven);
}

#[test]
fn the_evidence_stays_until_the_wal_has_the_verdict_and_a_later_snapshot_is_old_too() {
    let (mut host, mut folder) = after_one_run();
    let mut snapshot = folder.snapshot();
    (0..3).for_each(|_| _ = host.run(&mut folder));
    let mut anchor = host.open(&snapshot);
    sync(&mut anchor, &mut snapshot, 0).and_then(|()| anchor.handle_stored(9, true)).unwrap();
    assert_eq!([host.run(&mut snapshot), host.run(&mut snapshot), host.run(&mut folder)], [Old, Proven, Old]);
}

#[test]
fn a_folder_is_moved_on_another_host_and_again_when_it_comes_back() {
    let (mut host, mut folder) = after_one_run();
    let mut other = Host { boot: 7, ..Host::default() };
    let (mut stayed, verdicts) = (folder.snapshot(), [other.run(&mut folder), other.run(&mut folder)]);
    assert_eq!((verdicts, host.open(&stayed).verdict()), ([Moved, Proven], Proven));
    assert_eq!([host.run(&mut folder), host.run(&mut stayed)], [Moved, Old]);
}

#[test]
fn a_folder_that_has_run_once_on_a_clone_is_moved_though_its_own_host_has_done_nothing_since() {
    let (mut host, mut folder) = after_one_run();
    Host { anchors: host.anchors.copy(), boot: 7, ..host }.run(&mut folder);
    assert_eq!(host.open(&folder).verdict(), Moved);
}

#[test]
fn a_folder_from_a_clone_of_the_machine_is_not_proven_though_its_wal_is_longer() {
    let (mut host, mut folder) = <(Host, Folder)>::default();
    let mut anchor = host.open(&folder);
    sync(&mut anchor, &mut folder, 1).unwrap();
    let (mut clone, mut copy) = (Host { anchors: host.anchors.copy(), boot: 7, ..host }, folder.snapshot());
    sync(&mut anchor, &mut folder, 1).unwrap();
    for _ in 0..2 {
        clone.run(&mut copy);
        assert_eq!(host.open(&copy).verdict(), Moved);
    }
}

#[test]
fn a_power_loss_leaves_an_honest_folder_rebooted_and_one_of_an_earlier_run_old() {
    for seed in 0..50 {
        let (mut host, mut folder) = after_one_run();
        let snapshot = folder.snapshot();
        host.run(&mut folder);
        host.lose_power(&mut folder, seed);
        assert_eq!(
            [&snapshot, &folder, &folder].map(|it| host.open(it).verdict()),
            [Old, Rebooted, Rebooted]
        );
    }
}

#[test]
fn an_anchor_that_goes_with_its_container_asks_for_no_operator() {
    let (mut host, mut folder) = (Host { is_fleeting: true, ..Host::default() }, Folder::default());
    assert_eq!([host.run(&mut folder), host.run(&mut folder)], [Rebooted, Proven]);
    host.anchors = SimDisk::new();
    assert_eq!(host.run(&mut folder), Rebooted);
}

/// Each run ends at a random step, by a fault of any disk, and is followed by a restart or a power loss.
#[test]
fn no_series_of_crashes_makes_an_honest_folder_old_or_moved_or_proves_one_that_lacks_what_was_shown() {
    for seed in 0..9_000u32 {
        let (mut host, mut folder) = <(Host, Folder)>::default();
        let mut outdated = Vec::new();
        for run in 0..6 {
            let draw =
                |of: u32, count: u32| crc32c::crc32c(format!("{seed} {run} {of}").as_bytes()) / 7 % count;
            assert!(outdated.iter().all(|it| host.open(it).verdict() != Proven), "seed {seed}, run {run}");
            let mut anchor = host.open(&folder);
            assert!(matches!(anchor.verdict(), Proven | Rebooted), "seed {seed}, run {run}: {anchor:?}");
            let fault = [Fault::Dead, Fault::Full, Fault::SyncFails][draw(0, 3) as usize];
            [&host.anchors, &folder.0, &folder.2][draw(1, 3) as usize].fail_after(draw(2, 13).into(), fault);
            let is_running = (0..3).all(|_| {
                let before = folder.snapshot();
                sync(&mut anchor, &mut folder, 1).map(|()| outdated.push(before)).is_ok()
            });
            // The anchor is tried again, and the fault may strike there too.
            if is_running && draw(5, 2) == 0 {
                [&host.anchors, &folder.0, &folder.2].into_iter().for_each(SimDisk::heal);
                [&host.anchors, &folder.0, &folder.2][draw(6, 3) as usize]
                    .fail_after(draw(7, 13).into(), fault);
                _ = (0..RETRY_CHECKPOINTS).try_for_each(|_| anchor.handle_stored(0, false));
            }
            [&host.anchors, &folder.0, &folder.2].into_iter().for_each(SimDisk::heal);
            if draw(3, 3) == 0 {
                host.lose_power(&mut folder, draw(4, 1000).into());
            }
        }
    }
}

#[test]
fn a_full_disk_stops_nobody() {
    for is_the_anchors in [false, true] {
        let (mut host, mut folder) = <(Host, Folder)>::default();
        let mut anchor = host.open(&folder);
        let full = if is_the_anchors { host.anchors.clone() } else { folder.0.clone() };
        full.fail_after(0, Fault::Full);
        sync(&mut anchor, &mut folder, 3).unwrap();
        assert!(anchor.take_problem().is_some_and(|problem| disk::is_full(&problem)));
        full.heal();
        assert_eq!([host.run(&mut folder), host.run(&mut folder)], [Rebooted, Proven]);
    }
}

#[test]
fn an_anchor_that_a_full_disk_has_refused_is_written_once_there_is_space() {
    for is_the_anchors in [false, true] {
        let (mut host, mut folder) = <(Host, Folder)>::default();
        let mut anchor = host.open(&folder);
        let full = if is_the_anchors { host.anchors.clone() } else { folder.0.clone() };
        full.fail_after(0, Fault::Full);
        sync(&mut anchor, &mut folder, 3).unwrap();
        let snapshot = folder.snapshot();
        full.heal();
        (0..RETRY_CHECKPOINTS).for_each(|_| anchor.handle_stored(7, false).unwrap());
        assert_eq!([&snapshot, &folder].map(|it| host.open(it).verdict()), [Old, Proven]);
        assert_eq!(host.open(&folder).store_slot(), 7);
    }
}

#[test]
fn a_folder_that_had_no_room_for_its_first_note_is_moved_on_another_host() {
    for (is_fleeting, elsewhere) in [(false, Moved), (true, Rebooted)] {
        let (mut host, mut folder) = (Host { is_fleeting, ..Host::default() }, Folder::default());
        let mut anchor = host.open(&folder);
        folder.0.fail_after(0, Fault::Full);
        sync(&mut anchor, &mut folder, 1).unwrap();
        folder.0.heal();
        sync(&mut anchor, &mut folder, 1).unwrap();
        host.lose_power(&mut folder, 0);
        assert_eq!(Host { boot: 7, ..Host::default() }.open(&folder).verdict(), elsewhere);
        assert_eq!([host.run(&mut folder), host.run(&mut folder)], [Rebooted, Proven]);
        assert_eq!(folder.0.list().unwrap(), [NOTE]);
    }
}

#[test]
fn a_folder_that_refuses_even_an_empty_file_votes_only_once_a_move_would_show() {
    let (mut host, mut folder) = <(Host, Folder)>::default();
    folder.0.fail_after(0, Fault::Full);
    for has_room in [false, false, true] {
        let mut anchor = host.open(&folder);
        sync(&mut anchor, &mut folder, 1).unwrap();
        (0..RETRY_CHECKPOINTS).for_each(|_| anchor.handle_stored(0, false).unwrap());
        has_room.then(|| folder.0.heal());
        sync(&mut anchor, &mut folder, 0).unwrap();
        let elsewhere = Host { boot: 7, ..Host::default() }.open(&folder).verdict();
        assert_eq!((anchor.allows_votes(), elsewhere == Moved), (has_room, has_room));
    }
}

#[test]
fn an_old_folder_with_no_room_for_a_note_is_still_old_when_it_is_put_back_again() {
    let (mut host, mut folder) = after_one_run();
    let snapshot = folder.snapshot();
    host.run(&mut folder);
    let mut full = snapshot.snapshot();
    let mut anchor = host.open(&full);
    full.0.fail_after(0, Fault::Full);
    sync(&mut anchor, &mut full, 9).unwrap();
    assert_eq!([&snapshot, &folder].map(|it| host.open(it).verdict()), [Old, Old]);
    full.0.heal();
    (0..RETRY_CHECKPOINTS).for_each(|_| anchor.handle_stored(0, false).unwrap());
    assert_eq!([&snapshot, &full].map(|it| host.open(it).verdict()), [Old, Proven]);
}

#[test]
fn a_store_and_a_wal_that_have_not_run_together_are_old_even_without_an_anchor() {
    let (mut host, mut folder) = after_one_run();
    let (mut copy, earlier) = (folder.snapshot(), folder.snapshot());
    Host { boot: 7, ..Host::default() }.run(&mut copy);
    host.run(&mut folder);
    let mixed = |wal: &Folder, store: &Folder| Folder(wal.0.copy(), wal.1, store.2.copy());
    assert_eq!([&copy, &earlier].map(|store| host.open(&mixed(&folder, store)).verdict()), [Old, Proven]);

    host.anchors.flip_bit(ANCHOR, 0);
    host.run(&mut folder);
    host.anchors.flip_bit(ANCHOR, 0);
    assert_eq!([&earlier, &folder].map(|wal| host.open(&mixed(wal, &folder)).verdict()), [Old, Rebooted]);
}

#[test]
fn a_store_that_has_lost_its_anchor_counts_as_gone_back_until_it_is_repaired() {
    let (mut host, mut folder) = after_one_run();
    host.anchors.flip_bit(ANCHOR, 0);
    for _ in 0..2 {
        assert_eq!(host.open(&folder).store_slot(), u64::MAX);
        host.run(&mut folder);
    }
}

#[test]
fn a_damaged_anchor_counts_as_a_reboot_and_a_damaged_note_proves_nothing() {
    for bit in 0..8 * FILE_BYTES as u64 {
        let (mut host, folder) = after_one_run();
        let damaged = folder.snapshot();
        damaged.0.flip_bit(NOTE, bit);
        assert_eq!(host.open(&damaged).verdict(), Moved);
        host.anchors.flip_bit(ANCHOR, bit);
        assert_eq!(host.open(&folder).verdict(), Rebooted);
    }
}

#[test]
fn the_stores_slot_goes_back_only_after_a_repair() {
    let (mut host, mut folder) = after_one_run();
    let mut anchor = host.open(&folder);
    sync(&mut anchor, &mut folder, 1).unwrap();
    for (slot, is_repaired, expected) in [(u64::MAX, false, u64::MAX), (5, false, u64::MAX), (5, true, 5)] {
        anchor.handle_stored(slot, is_repaired).unwrap();
        assert_eq!(host.open(&folder).store_slot(), expected);
    }
}

#[test]
fn golden_anchor() {
    quorumline_golden::check("anchor", |page, _| {
        page.add_samples::<super::Record, _>(super::encode);
        page.add_samples::<super::Note, _>(super::encode);
    });
}
