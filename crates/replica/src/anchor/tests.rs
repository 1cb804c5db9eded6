use DiskState::{Moved, Old, Proven, Rebooted};
use quorumline_storage::disk::{Fault, SimDisk};

use super::*;

/// A data folder, and the number of records in its WAL.
#[derive(Default)]
struct Folder(SimDisk, u64);

impl Folder {
    fn snapshot(&self) -> Self {
        Self(self.0.copy(), self.1)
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
            knows_other_folder: false,
            is_stamped_copy: false,
            boot: Some(self.boot),
        };
        Anchor::open(place, Arc::new(folder.0.clone()), folder.1, 1000 * self.boot + self.starts).unwrap()
    }

    /// A run that syncs three records. Returns what its start found.
    fn run(&mut self, folder: &mut Folder) -> DiskState {
        let mut anchor = self.open(folder);
        sync(&mut anchor, folder, 3).unwrap();
        anchor.verdict()
    }

    fn lose_power(&mut self, folder: &mut Folder, seed: u64) {
        (self.anchors, folder.0) = (self.anchors.after_power_loss(seed), folder.0.after_power_loss(!seed));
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

/// Each run ends at a random step, by a fault of either disk, and is followed by a restart or a power loss.
#[test]
fn no_series_of_crashes_makes_an_honest_folder_old_or_moved_or_proves_one_that_lacks_what_was_shown() {
    for seed in 0..3_000u32 {
        let (mut host, mut folder) = <(Host, Folder)>::default();
        let mut outdated = Vec::new();
        for run in 0..6 {
            let draw =
                |of: u32, count: u32| crc32c::crc32c(format!("{seed} {run} {of}").as_bytes()) / 7 % count;
            assert!(outdated.iter().all(|it| host.open(it).verdict() != Proven), "seed {seed}, run {run}");
            let mut anchor = host.open(&folder);
            assert!(matches!(anchor.verdict(), Proven | Rebooted), "seed {seed}, run {run}: {anchor:?}");
            let fault = [Fault::Dead, Fault::Full, Fault::SyncFails][draw(0, 3) as usize];
            [&host.anchors, &folder.0][draw(1, 2) as usize].fail_after(draw(2, 13).into(), fault);
            for _ in 0..3 {
                let before = folder.snapshot();
                let Ok(()) = sync(&mut anchor, &mut folder, 1) else { break };
                outdated.push(before);
            }
            [&host.anchors, &folder.0].into_iter().for_each(SimDisk::heal);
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
