use DiskState::{Moved, Old, Proven, Rebooted};
use quorumline_disk::{Fault, SimDisk};

use super::*;

/// The WAL's folder, the number of its records, the store's folder, and how many copies lie between it and the original.
#[derive(Default)]
struct Folder(SimDisk, u64, SimDisk, Copies);

#[derive(Clone, Copy, Debug, Default)]
struct Copies(u64);

impl Seal for Copies {
    fn read(&self) -> Option<u64> {
        Some(self.0)
    }
}

impl Folder {
    fn snapshot(&self) -> Self {
        Self(self.0.copy(), self.1, self.2.copy(), Copies(self.3.0 + 1))
    }
}

#[derive(Default)]
struct Host {
    anchors: SimDisk,
    boot: u64,
    starts: u64,
    is_fleeting: bool,
    /// The host's memory, if its anchors share the data's volume.
    echoes: Option<SimDisk>,
}

impl Host {
    fn open(&mut self, folder: &Folder) -> Anchor {
        self.starts += 1;
        let place = AnchorPlace {
            disk: Some(Arc::new(self.anchors.clone())),
            is_lasting: !self.is_fleeting,
            boot: Some(self.boot),
            shares_volume: self.echoes.is_some(),
            echo: self.echoes.clone().map(|disk| Arc::new(disk) as _),
            seal: Some(Arc::new(folder.3)),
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

/// Fails where a replica would stop, or wait for space.
fn sync(anchor: &mut Anchor, folder: &mut Folder, records: u64) -> io::Result<()> {
    (0..=records).try_for_each(|record| {
        folder.1 += record.min(1);
        anchor.handle_synced(folder.1)?;
        anchor.allows_votes().then_some(()).ok_or_else(|| io::ErrorKind::StorageFull.into())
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
    Host { anchors: host.anchors.copy(), boot: 7, echoes: None, ..host }.run(&mut folder);
    assert_eq!(host.open(&folder).verdict(), Moved);
}

#[test]
fn a_folder_from_a_clone_of_the_machine_is_not_proven_though_its_wal_is_longer() {
    let (mut host, mut folder) = <(Host, Folder)>::default();
    let mut anchor = host.open(&folder);
    sync(&mut anchor, &mut folder, 1).unwrap();
    let (mut clone, mut copy) =
        (Host { anchors: host.anchors.copy(), boot: 7, echoes: None, ..host }, folder.snapshot());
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
fn a_power_loss_hides_no_rollback_even_by_one_record_or_slot() {
    for seed in 0..50 {
        let (mut host, mut folder) = after_one_run();
        let mut anchor = host.open(&folder);
        sync(&mut anchor, &mut folder, 2).unwrap();
        let snapshot = folder.snapshot();
        sync(&mut anchor, &mut folder, 1).unwrap();
        let stored = (seed % 2 == 0).then(|| anchor.handle_stored(7, false).unwrap());
        host.lose_power(&mut folder, seed);
        assert_eq!([&snapshot, &folder].map(|it| host.open(it).verdict()), [Old, Rebooted], "seed {seed}");
        assert_eq!(host.open(&folder).store_slot(), stored.map_or(0, |()| 7), "seed {seed}");
    }
}

#[test]
fn votes_wait_for_an_anchor_that_is_refused_and_it_still_shows_what_came_before() {
    let (mut host, mut folder) = after_one_run();
    let mut anchor = host.open(&folder);
    sync(&mut anchor, &mut folder, 1).unwrap();
    let snapshot = folder.snapshot();
    sync(&mut anchor, &mut folder, 1).unwrap();
    host.anchors.fail_after(0, Fault::Refuses);
    folder.1 += 1;
    anchor.handle_synced(folder.1).unwrap();
    assert!(!anchor.allows_votes());
    host.anchors.heal();
    assert_eq!([&snapshot, &folder].map(|it| host.open(it).verdict()), [Old, Proven]);
    anchor.handle_synced(folder.1).unwrap();
    assert!(anchor.allows_votes());
}

#[test]
fn an_anchor_that_goes_with_its_container_asks_for_no_operator() {
    let (mut host, mut folder) = (Host { is_fleeting: true, ..Host::default() }, Folder::default());
    assert_eq!([host.run(&mut folder), host.run(&mut folder)], [Rebooted, Proven]);
    host.anchors = SimDisk::new();
    assert_eq!(host.run(&mut folder), Rebooted);
}

#[test]
fn an_anchor_that_is_put_back_with_its_folder_proves_nothing() {
    let (mut host, mut folder) =
        (Host { echoes: Some(SimDisk::new()), ..Host::default() }, Folder::default());
    let mut snapshots = Vec::new();
    for verdict in [Rebooted, Proven, Proven] {
        let mut anchor = host.open(&folder);
        assert_eq!(anchor.verdict(), verdict);
        for _ in 0..2 {
            snapshots.push((folder.snapshot(), host.anchors.copy()));
            sync(&mut anchor, &mut folder, 1).unwrap();
        }
    }
    let echoes = host.echoes.clone();
    // The first is from before there was an anchor.
    for (snapshot, anchors) in snapshots {
        host.anchors = anchors;
        // A new container has lost the echo.
        for (echoes, verdict) in [(echoes.clone(), Old), (Some(SimDisk::new()), Rebooted)] {
            host.echoes = echoes;
            for _ in 0..2 {
                let mut anchor = host.open(&snapshot);
                assert_eq!(anchor.verdict(), verdict);
                anchor.handle_synced(snapshot.1).and_then(|()| anchor.handle_stored(9, true)).unwrap();
            }
        }
    }
}

/// Another user keeps the echo elsewhere, and so does another container.
#[test]
fn a_volume_that_is_put_back_after_a_run_without_its_echo_is_not_proven() {
    let (mut host, mut folder) =
        (Host { echoes: Some(SimDisk::new()), ..Host::default() }, Folder::default());
    host.run(&mut folder);
    let (snapshot, anchors, echoes) = (folder.snapshot(), host.anchors.copy(), host.echoes.take());
    assert_eq!(host.run(&mut folder), Proven);
    (host.anchors, host.echoes) = (anchors, echoes);
    assert_eq!(host.open(&snapshot).verdict(), Rebooted);
}

/// The limit: the start reads the same bytes as one after a power loss, which must vote in the end.
#[test]
fn a_volume_that_holds_its_own_anchor_and_is_put_back_across_a_reboot_passes_for_rebooted() {
    let (mut host, mut folder) =
        (Host { echoes: Some(SimDisk::new()), ..Host::default() }, Folder::default());
    host.run(&mut folder);
    let (snapshot, anchors) = (folder.snapshot(), host.anchors.copy());
    host.run(&mut folder);
    (host.boot, host.echoes) = (1, Some(SimDisk::new()));
    assert_eq!(host.open(&snapshot).verdict(), Old, "an anchor that was kept elsewhere shows it");
    host.anchors = anchors;
    assert_eq!(host.open(&snapshot).verdict(), Rebooted);
}

/// Each run ends at a random step, by a fault of any disk, and is followed by a restart or a power loss.
#[test]
fn no_series_of_crashes_makes_an_honest_folder_old_or_moved_or_passes_one_that_lacks_what_was_shown() {
    for seed in 0..9_000u32 {
        let mut host = Host { echoes: (seed % 4 == 0).then(SimDisk::new), ..Host::default() };
        let (mut folder, mut outdated) = (Folder::default(), Vec::new());
        for run in 0..6 {
            let draw =
                |of: u32, count: u32| crc32c::crc32c(format!("{seed} {run} {of}").as_bytes()) / 7 % count;
            assert!(outdated.iter().all(|it| host.open(it).verdict() == Old), "seed {seed}, run {run}");
            let mut anchor = host.open(&folder);
            assert!(matches!(anchor.verdict(), Proven | Rebooted), "seed {seed}, run {run}: {anchor:?}");
            let fault = [Fault::Dead, Fault::Full, Fault::Refuses, Fault::SyncFails][draw(0, 4) as usize];
            [&host.anchors, &folder.0, &folder.2][draw(1, 3) as usize].fail_after(draw(2, 17).into(), fault);
            let ending = (0..3).try_for_each(|_| {
                let before = folder.snapshot();
                sync(&mut anchor, &mut folder, 1).map(|()| outdated.push(before))
            });
            // What found no space is tried again, and the fault may strike there too.
            if ending.is_err_and(|error| disk::is_full(&error)) && draw(5, 2) == 0 {
                [&host.anchors, &folder.0, &folder.2].into_iter().for_each(SimDisk::heal);
                [&host.anchors, &folder.0, &folder.2][draw(6, 3) as usize]
                    .fail_after(draw(7, 13).into(), fault);
                let before = folder.snapshot();
                _ = sync(&mut anchor, &mut folder, 1).map(|()| outdated.push(before));
            }
            [&host.anchors, &folder.0, &folder.2].into_iter().for_each(SimDisk::heal);
            if draw(3, 3) == 0 {
                host.lose_power(&mut folder, draw(4, 1000).into());
            }
        }
    }
}

#[test]
fn a_full_disk_holds_up_no_folder_that_has_run_before_even_if_its_anchor_is_damaged() {
    for (is_the_anchors, is_damaged) in [(false, false), (true, false), (true, true)] {
        let (mut host, mut folder) = after_one_run();
        is_damaged.then(|| host.anchors.flip_bit(ANCHOR, 0));
        if is_the_anchors { &host.anchors } else { &folder.0 }.fail_after(0, Fault::Full);
        let snapshot = folder.snapshot();
        host.run(&mut folder);
        assert_eq!([&snapshot, &folder].map(|it| host.open(it).verdict()), [Old, Proven]);
    }
}

#[test]
fn a_first_start_on_a_full_disk_votes_once_a_rollback_or_a_move_would_show() {
    for (is_the_anchors, restarts) in [(false, 0), (false, 2), (true, 0), (true, 2)] {
        let (mut host, mut folder) = <(Host, Folder)>::default();
        let (snapshot, full) =
            (folder.snapshot(), if is_the_anchors { &host.anchors } else { &folder.0 }.clone());
        full.fail_after(0, Fault::Full);
        let mut starts = (0..=restarts).map(|_| {
            let mut anchor = host.open(&folder);
            assert!(anchor.verdict() == Rebooted && sync(&mut anchor, &mut folder, 1).is_err());
            assert!(anchor.take_problem().is_some_and(|problem| disk::is_full(&problem)));
            assert!(sync(&mut anchor, &mut folder, 0).is_err() && anchor.take_problem().is_none());
            anchor.handle_stored(7, false).map(|()| anchor).unwrap()
        });
        let mut anchor = starts.by_ref().last().unwrap();
        full.heal();
        sync(&mut anchor, &mut folder, 0).unwrap();
        assert_eq!([&snapshot, &folder].map(|it| host.open(it).verdict()), [Old, Proven]);
        assert_eq!(host.open(&folder).store_slot(), 7);
        assert_eq!(Host { boot: 7, ..Host::default() }.open(&folder).verdict(), Moved);
    }
}

#[test]
fn a_folder_whose_first_note_did_not_fit_under_the_last_release_is_moved_on_another_host() {
    let (mut host, mut folder) = <(Host, Folder)>::default();
    host.anchors.create(ANCHOR).and(folder.0.create(STAND_IN)).unwrap();
    assert_eq!(Host { boot: 7, ..Host::default() }.open(&folder).verdict(), Moved);
    assert_eq!([host.run(&mut folder), host.run(&mut folder)], [Rebooted, Proven]);
    assert_eq!(folder.0.list().unwrap(), [NOTE]);
}

#[test]
fn an_old_folder_with_no_room_for_a_note_is_still_old_when_it_is_put_back_again() {
    let (mut host, mut folder) = after_one_run();
    let snapshot = folder.snapshot();
    host.run(&mut folder);
    let mut full = snapshot.snapshot();
    let mut anchor = host.open(&full);
    full.0.fail_after(0, Fault::Full);
    sync(&mut anchor, &mut full, 9).unwrap_err();
    assert_eq!([&snapshot, &full].map(|it| host.open(it).verdict()), [Old, Old]);
    full.0.heal();
    sync(&mut anchor, &mut full, 0).unwrap();
    assert_eq!([&snapshot, &folder, &full].map(|it| host.open(it).verdict()), [Old, Old, Proven]);
}

#[test]
fn a_store_and_a_wal_that_have_not_run_together_are_old_even_without_an_anchor() {
    let (mut host, mut folder) = after_one_run();
    let (mut copy, earlier) = (folder.snapshot(), folder.snapshot());
    Host { boot: 7, ..Host::default() }.run(&mut copy);
    host.run(&mut folder);
    let mixed = |wal: &Folder, store: &Folder| Folder(wal.0.copy(), wal.1, store.2.copy(), wal.3);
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
