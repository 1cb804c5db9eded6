//! The write-ahead log against every failure of the simulated disk.

use std::io;
use std::sync::Arc;

use bytes::Bytes;
use quorumline_disk::{Disk, Fault, File, SimDisk, Syncing};
use quorumline_version::ClusterVersion;
use quorumline_wal::{OpenError, Recovered, Wal};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

/// The smallest segments that have spares.
const WITH_SPARES: u64 = 64 << 10;
/// These tests hurry a log whose segments have this size.
const WITH_LARGE_SPARES: u64 = 5 << 20;

fn open(disk: &SimDisk, segment_bytes: u64) -> Result<(Wal, Recovered), OpenError> {
    let (mut wal, recovered) = Wal::open(Arc::new(disk.clone()), segment_bytes)?;
    wal.set_hurried(segment_bytes == WITH_LARGE_SPARES);
    Ok((wal, recovered))
}

/// Nine records, synced one by one, in three segments.
fn three_segments() -> (SimDisk, Recovered) {
    let disk = SimDisk::new();
    let (mut wal, _) = open(&disk, 100).unwrap();
    let records: Vec<Bytes> = (0..9).map(|number| vec![number; 10].into()).collect();
    for record in records.chunks(1) {
        wal.append(record).unwrap();
    }
    assert_eq!(disk.list().unwrap().len(), 3);
    (disk, Recovered { first_record: 0, records })
}

fn is_damaged(disk: &SimDisk) -> bool {
    matches!(open(disk, 100), Err(OpenError::Damaged { .. }))
}

#[test]
fn synced_records_survive_any_crash_and_no_crash_looks_like_damage() {
    crash_again_and_again(3_000, 900, 2_000);
}

#[test]
fn so_do_those_of_segments_with_spares() {
    crash_again_and_again(WITH_SPARES, 6_000, 2_000);
}

#[test]
fn so_do_those_of_segments_with_large_spares() {
    crash_again_and_again(WITH_LARGE_SPARES, 40_000, 200);
}

#[test]
fn so_do_those_of_reused_segments() {
    crash_at_version(ClusterVersion::V5, 600, 900, 1_000);
    crash_at_version(ClusterVersion::V5, WITH_SPARES, 16_000, 300);
}

fn crash_again_and_again(segment_bytes: u64, record_bytes: usize, seeds: u64) {
    crash_at_version(ClusterVersion::V4, segment_bytes, record_bytes, seeds);
}

fn crash_at_version(version: ClusterVersion, segment_bytes: u64, record_bytes: usize, seeds: u64) {
    // A process reuses only the segments that it has begun, and given up.
    let (steps, kept) = if version < ClusterVersion::V5 { (40, 30) } else { (150, 5) };
    for seed in 0..seeds {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let mut disk = SimDisk::new();
        let mut written: Vec<Bytes> = Vec::new();
        let (mut synced, mut keep_from) = (0, 0);
        for _ in 0..12 {
            let fault = [Fault::Dead, Fault::Full, Fault::SyncFails][rng.random_range(0..3)];
            disk.fail_after(rng.random_range(0..steps), fault);
            match open(&disk, segment_bytes) {
                Err(OpenError::Io(_)) => {}
                Err(error) => panic!("seed {seed}: {error}"),
                Ok((mut wal, Recovered { first_record, records })) => {
                    assert!(first_record <= keep_from && wal.end() >= synced, "seed {seed} lost records");
                    wal.allow_reuse(version, seed << 40 | wal.end());
                    written.truncate(wal.end() as usize);
                    assert_eq!(records, written[first_record as usize..], "seed {seed}");
                    loop {
                        synced = wal.end();
                        keep_from = keep_from.max(synced.saturating_sub(rng.random_range(0..kept)));
                        let group: Vec<Bytes> = (0..rng.random_range(1..4))
                            .map(|_| vec![rng.random(); rng.random_range(0..record_bytes)].into())
                            .collect();
                        written.extend_from_slice(&group);
                        if wal.trim(keep_from).and_then(|()| wal.append(&group)).is_err() {
                            break;
                        }
                    }
                }
            }
            disk = if rng.random() { disk.copy() } else { disk.after_power_loss(rng.random()) };
        }
    }
}

#[test]
fn a_disk_that_refuses_even_to_overwrite_only_makes_the_log_wait() {
    let record = |number: u8| [Bytes::from(vec![number; 10])];
    for (step, earlier) in (0..12).flat_map(|step| [Fault::Dead, Fault::SyncFails].map(|fault| (step, fault)))
    {
        let disk = SimDisk::new();
        let (mut wal, _) = open(&disk, 1000).unwrap();
        wal.append(&record(0)).unwrap();
        disk.fail_after(step, Fault::Refuses);
        let end = (1..).find(|number| !wal.try_append(&record(*number)).unwrap()).unwrap();
        disk.heal();
        wal.append(&record(end)).unwrap();
        assert_eq!(open(&disk.after_power_loss(step), 1000).unwrap().0.end(), u64::from(end) + 1);

        // A stop in the middle of a group leaves recovery something to write.
        disk.fail_after(step % 4, earlier);
        _ = wal.append(&record(end + 1));
        let disk = disk.copy();
        disk.fail_after(step / 4 * 2, Fault::Refuses);
        let (mut wal, recovered) = open(&disk, 1000).unwrap();
        assert!(!wal.try_append(&record(0)).unwrap());
        let synced = u64::from(end) + 1;
        assert!([synced, synced + 1].contains(&wal.end()), "only the last record is in doubt");
        if !wal.settle().unwrap() {
            disk.heal();
            assert!(wal.settle().unwrap());
        }
        assert_eq!(open(&disk.after_power_loss(step), 1000).unwrap().1, recovered);
    }
}

#[test]
fn a_mark_whose_sync_may_have_failed_settles_nothing_until_it_is_written_again() {
    let mut doubted = 0;
    for step in 0..6 {
        let disk = SimDisk::new();
        let (mut wal, _) = open(&disk, 1_000).unwrap();
        wal.append(&["first".into()]).unwrap();
        disk.fail_after(step, Fault::SyncFails);
        doubted += u64::from(wal.append(&["voted".into()]).is_err());
        disk.fail_after(0, Fault::Refuses);
        let (mut wal, recovered) = open(&disk, 1_000).unwrap();
        if !wal.settle().unwrap() {
            disk.heal();
            assert!(wal.settle().unwrap());
        }
        for seed in 0..8 {
            let damaged = disk.after_power_loss(seed);
            let name = damaged.list().unwrap().pop().unwrap();
            damaged.flip_bit(&name, damaged.open(&name).unwrap().size().unwrap() * 8 - 1);
            match open(&damaged, 1_000) {
                Ok((_, found)) => assert_eq!(found, recovered, "step {step}: damage passes for a torn tail"),
                Err(error) => assert!(matches!(error, OpenError::Damaged { .. }), "{error}"),
            }
        }
    }
    assert!(doubted >= 2, "the sync of the group and that of its mark must each fail");
}

#[test]
fn what_a_settled_log_holds_outlasts_any_run_of_refusals_failed_syncs_and_crashes() {
    refuse_and_crash(300);
}

#[test]
fn so_does_what_a_log_with_spares_holds() {
    refuse_and_crash(WITH_SPARES);
}

fn refuse_and_crash(segment_bytes: u64) {
    let fail_soon = |disk: &SimDisk, rng: &mut ChaCha8Rng| {
        let fault = [Fault::Refuses, Fault::Refuses, Fault::SyncFails, Fault::Dead][rng.random_range(0..4)];
        disk.fail_after(rng.random_range(0..25) * rng.random_range(0..2), fault);
    };
    for seed in 0..1000 {
        let (mut rng, mut disk, mut told) = (ChaCha8Rng::seed_from_u64(seed), SimDisk::new(), Vec::new());
        for _ in 0..30 {
            fail_soon(&disk, &mut rng);
            match open(&disk, segment_bytes) {
                Ok((mut wal, Recovered { mut records, .. })) => {
                    assert!(records.starts_with(&told), "seed {seed}");
                    while let Ok(is_settled) = wal.settle() {
                        if is_settled {
                            told.clone_from(&records);
                        }
                        if rng.random_bool(0.3) {
                            break;
                        }
                        let group = vec![Bytes::from(vec![rng.random(); 10]); 2];
                        match wal.try_append(&group) {
                            Ok(true) => records.extend(group),
                            Ok(false) => fail_soon(&disk, &mut rng),
                            Err(_) => break,
                        }
                    }
                }
                Err(error) => assert!(matches!(error, OpenError::Io(_)), "seed {seed}: {error}"),
            }
            disk = if rng.random() { disk.copy() } else { disk.after_power_loss(rng.random()) };
        }
    }
}

#[test]
fn a_group_that_finds_the_disk_full_can_be_written_later() {
    let records: Vec<Bytes> = (0..9).map(|number| vec![number; 10].into()).collect();
    for step in 0..30 {
        let disk = SimDisk::new();
        let (mut wal, _) = open(&disk, 100).unwrap();
        disk.fail_after(step, Fault::Full);
        let written = records.chunks(1).take_while(|record| wal.try_append(record).unwrap()).count();
        assert_eq!(open(&disk.after_power_loss(step), 100).unwrap().1.records, records[..written]);
        disk.heal();
        wal.append(&records[written..]).unwrap();
        assert_eq!(open(&disk.after_power_loss(step), 100).unwrap().1.records, records);
    }
}

#[test]
fn no_flipped_bit_shortens_or_changes_the_log() {
    let (disk, expected) = three_segments();
    for name in disk.list().unwrap() {
        for bit in 0..disk.open(&name).unwrap().size().unwrap() * 8 {
            let flipped = disk.copy();
            flipped.flip_bit(&name, bit);
            match open(&flipped, 100) {
                Ok((_, recovered)) => assert_eq!(recovered, expected, "{name} bit {bit}"),
                Err(error) => assert!(matches!(error, OpenError::Damaged { .. }), "{error}"),
            }
        }
    }
}

#[test]
fn damage_to_a_mark_and_to_the_group_that_it_covers_is_no_torn_tail() {
    for sync_point_offset in [16, 36] {
        let disk = SimDisk::new();
        let (mut wal, _) = open(&disk, 1_000).unwrap();
        (0..3).for_each(|_| wal.append(&[Bytes::from_static(b"promise")]).unwrap());
        let name = &disk.list().unwrap()[0];
        disk.flip_bit(name, sync_point_offset * 8);
        disk.flip_bit(name, disk.open(name).unwrap().size().unwrap() * 8 - 1);
        assert!(is_damaged(&disk));
    }
}

#[test]
fn damage_to_the_last_group_after_a_power_loss_is_no_torn_tail() {
    let disk = SimDisk::new();
    let (mut wal, _) = open(&disk, 100).unwrap();
    for group in 0..9 {
        wal.append(&["promise".into()]).unwrap();
        let name = disk.list().unwrap().pop().unwrap();
        let bits = disk.open(&name).unwrap().size().unwrap() * 8;
        for bit in bits - (8 + 7) * 8..bits {
            let after = disk.after_power_loss(bit);
            assert_eq!(open(&after.copy(), 100).unwrap().1.records.len(), group + 1);
            after.flip_bit(&name, bit);
            assert!(is_damaged(&after), "group {group}, bit {bit}");
        }
    }
}

/// The power fails during the next group, or before it. So the sync point of the last may be missing, and a spare may be torn.
#[test]
fn a_group_that_took_one_sync_outlasts_a_power_loss_and_then_the_loss_of_any_sector_or_of_the_tail() {
    let records: Vec<Bytes> = (0..5).map(|number| vec![number; 700].into()).collect();
    let mut repaired = 0;
    for (steps, seed) in (0..4).flat_map(|steps| (0..16).map(move |seed| (steps, seed))) {
        let disk = SimDisk::new();
        let (mut wal, _) = open(&disk, WITH_SPARES).unwrap();
        records[..4].chunks(1).for_each(|group| wal.append(group).unwrap());
        disk.fail_after(steps, Fault::Dead);
        wal.append(&records[4..]).unwrap_err();
        let (after, name) = (disk.after_power_loss(seed), disk.list().unwrap().remove(0));
        let synced = if steps == 3 { 5 } else { 4 };
        for sector in 0..after.open(&name).unwrap().size().unwrap() / 512 {
            let (zeroed, shortened) = (after.copy(), after.copy());
            zeroed.open(&name).unwrap().write_at(sector * 512, &[0; 512]).unwrap();
            shortened.open(&name).unwrap().resize(sector * 512).unwrap();
            // A file that has lost its spares too has lost its first frame.
            for damaged in [zeroed, shortened] {
                match open(&damaged, WITH_SPARES) {
                    Ok((_, recovered)) => {
                        assert!(recovered.records.starts_with(&records[..synced]), "sector {sector}");
                        repaired += 1;
                    }
                    Err(error) => assert!(matches!(error, OpenError::Damaged { .. }), "{error}"),
                }
            }
        }
    }
    assert!(repaired > 0);
}

/// The last group's sync point is lost with the power, so only its spare can tell damage from a torn write.
#[test]
fn a_hurried_log_repairs_its_last_group_from_a_large_spare() {
    for (bytes, groups) in [700, 1_600, 60_000].into_iter().flat_map(|bytes| [(bytes, 3), (bytes, 4)]) {
        let records: Vec<Bytes> = (0..groups).map(|number| vec![number; bytes].into()).collect();
        let disk = SimDisk::new();
        let (mut wal, _) = open(&disk, WITH_LARGE_SPARES).unwrap();
        records.chunks(1).for_each(|group| wal.append(group).unwrap());
        let name = disk.list().unwrap().remove(0);
        let last_byte = disk.open(&name).unwrap().read_all().unwrap().iter().rposition(|byte| *byte != 0xff);
        let is_repaired = |seed: &u64| {
            let after = disk.after_power_loss(*seed);
            after.flip_bit(&name, last_byte.unwrap() as u64 * 8);
            match open(&after, WITH_LARGE_SPARES) {
                Err(OpenError::Damaged { .. }) => false,
                opened => {
                    assert!(opened.unwrap().1.records == records, "{bytes} bytes, seed {seed}");
                    true
                }
            }
        };
        assert!((0..16).filter(is_repaired).count() > 0, "{bytes} bytes");
    }
}

#[test]
fn the_loss_of_a_segment_shows_after_a_crash_at_any_step_of_starting_it() {
    for (step, seed) in (0..12).flat_map(|step| (0..20).map(move |seed| (step, seed))) {
        let (disk, _) = three_segments();
        let (mut wal, _) = open(&disk, 100).unwrap();
        disk.fail_after(step, Fault::Dead);
        let is_acknowledged = wal.append(&["promise".into()]).is_ok();
        let mut disk = disk.after_power_loss(seed);
        if !is_acknowledged {
            open(&disk, 100).unwrap().0.append(&["promise".into()]).unwrap();
            disk = disk.after_power_loss(seed);
        }
        disk.remove("wal-00000000000000000009").unwrap();
        assert!(is_damaged(&disk), "step {step}, seed {seed}");
    }
}

#[test]
fn a_missing_or_shortened_segment_is_damage() {
    let (disk, _) = three_segments();
    for name in disk.list().unwrap() {
        let missing = disk.copy();
        missing.remove(&name).unwrap();
        assert!(is_damaged(&missing), "without {name}");
        for size in 0..disk.open(&name).unwrap().size().unwrap() {
            let short = disk.copy();
            short.open(&name).unwrap().resize(size).unwrap();
            assert!(is_damaged(&short), "{name} cut to {size}");
        }
    }
}

#[test]
fn an_interrupted_discard_leaves_all_or_nothing() {
    for seed in 0..200 {
        let (disk, all) = three_segments();
        disk.fail_after(seed % 10, Fault::Dead);
        let finished = Wal::discard(&disk).is_ok();
        let (_, recovered) = open(&disk.after_power_loss(seed), 100).unwrap();
        assert!(recovered == Recovered::default() || (recovered == all && !finished), "seed {seed}");
    }
}

#[test]
fn trimming_bounds_the_disk() {
    let disk = SimDisk::new();
    let (mut wal, _) = open(&disk, 1_000).unwrap();
    for _ in 0..1_000 {
        wal.append(&[vec![7; 92].into()]).unwrap();
        wal.trim(wal.end().saturating_sub(10)).unwrap();
        assert!(disk.used_bytes() < 2_500);
    }
}

#[test]
fn a_failed_sync_is_never_retried() {
    let (disk, _) = three_segments();
    let (mut wal, _) = open(&disk, 1_000).unwrap();
    disk.fail_after(0, Fault::SyncFails);
    assert!(wal.append(&["a".into()]).is_err());
    disk.heal();
    assert!(wal.append(&["b".into()]).is_err());
}

/// The restart finds the failed group in the page cache. On a full disk it has no room for a copy of it.
#[test]
fn what_is_appended_after_a_failed_sync_and_a_restart_survives_a_reboot() {
    for (step, is_full) in (0..4).flat_map(|step| [(step, false), (step, true)]) {
        let (disk, _) = three_segments();
        let (mut wal, _) = open(&disk, 1 << 20).unwrap();
        disk.fail_after(step, Fault::SyncFails);
        wal.append(&[vec![1; 30_000].into()]).unwrap_err();

        let disk = disk.copy();
        disk.fail_after(if is_full { 0 } else { u64::MAX }, Fault::Full);
        let (mut wal, mut told) = open(&disk, 1 << 20).unwrap();
        assert!(wal.settle().unwrap() && told.records.len() == 10);
        assert!(disk.used_bytes() < 31_000, "the group is kept twice");
        disk.heal();
        told.records.push("acknowledged".into());
        wal.append(&told.records[10..]).unwrap();
        assert_eq!(open(&disk.after_power_loss(step), 1 << 20).unwrap().1, told);
    }
}

#[test]
fn another_version_is_refused_and_not_taken_for_damage() {
    let (disk, _) = three_segments();
    let mut head = b"qlinewal\x08\0\0\0".to_vec();
    head.extend(crc32c::crc32c(&head).to_le_bytes());
    disk.open(&disk.list().unwrap()[2]).unwrap().write_at(0, &head).unwrap();
    assert!(matches!(open(&disk, 100), Err(OpenError::UnknownVersion { version: 8, .. })));
}

#[test]
fn a_discarded_log_keeps_what_is_appended_afterwards() {
    let (disk, _) = three_segments();
    Wal::discard(&disk).unwrap();
    open(&disk, 100).unwrap().0.append(&["new".into()]).unwrap();
    assert_eq!(open(&disk, 100).unwrap().1.records, ["new"]);
}

#[test]
fn opening_deletes_what_was_given_up_even_if_that_is_everything() {
    let (disk, _) = three_segments();
    let (mut wal, _) = open(&disk, 100).unwrap();
    wal.trim(9).unwrap();
    wal.append(&[]).unwrap();
    assert_eq!(disk.list().unwrap().len(), 3, "an empty group starts no segment");
    wal.append(&["last".into()]).unwrap();
    assert_eq!(open(&disk, 100).unwrap().1, Recovered { first_record: 9, records: vec!["last".into()] });
    assert_eq!(disk.list().unwrap().len(), 1);
}

#[test]
fn a_whole_record_behind_a_torn_one_never_comes_back() {
    let (disk, name) = (SimDisk::new(), "wal-00000000000000000000");
    let (mut wal, _) = open(&disk, 1_000).unwrap();
    wal.append(&["kept".into()]).unwrap();
    let before = disk.open(name).unwrap().read_all().unwrap();
    wal.append(&["torn".into(), "lost".into()]).unwrap();
    disk.open(name).unwrap().write_at(0, &before).unwrap();
    disk.flip_bit(name, (before.len() as u64 + 8) * 8);
    open(&disk, 1_000).unwrap().0.append(&["anew".into()]).unwrap();
    assert_eq!(open(&disk, 1_000).unwrap().1.records, ["kept", "anew"]);
}

#[test]
fn no_broken_mark_hides_the_loss_of_the_end_of_the_log() {
    let disk = SimDisk::new();
    let (mut wal, _) = open(&disk, 150).unwrap();
    for group in 0..9 {
        wal.append(&["batch".into(), "promise".into()]).unwrap();
        let names = disk.list().unwrap();
        let last = names.last().unwrap();
        for (name, sync_point_offset) in names.iter().flat_map(|name| [(name, 16), (name, 36)]) {
            let broken = disk.after_power_loss(group);
            broken.flip_bit(name, sync_point_offset * 8);
            for size in 0..disk.open(last).unwrap().size().unwrap() {
                let short = broken.copy();
                short.open(last).unwrap().resize(size).unwrap();
                assert!(is_damaged(&short), "group {group}, {name} at {sync_point_offset}, cut to {size}");
            }
            broken.remove(last).unwrap();
            assert!(names.len() == 1 || is_damaged(&broken), "group {group}, {name} at {sync_point_offset}");
        }
    }
}

#[test]
fn a_whole_mark_that_cannot_be_true_is_damage() {
    for (end, keep_from) in [(7u64, 99u64), (5, 0)] {
        let (disk, _) = three_segments();
        let mut sync_point = [end.to_le_bytes(), keep_from.to_le_bytes()].concat();
        sync_point.extend(crc32c::crc32c(&sync_point).to_le_bytes());
        disk.open(&disk.list().unwrap()[2]).unwrap().write_at(16, &sync_point.repeat(2)).unwrap();
        assert!(is_damaged(&disk));
    }
}

#[test]
fn a_long_log_is_opened_in_parts_and_any_records_can_be_read_back() {
    let (disk, record) = (SimDisk::new(), |number: u64| Bytes::from(vec![number as u8; 1 << 20]));
    let (mut wal, _) = open(&disk, 4 << 20).unwrap();
    for number in 0..150 {
        wal.append(&[record(number)]).unwrap();
        wal.trim(2).unwrap();
    }
    let read = wal.reader().read(&[2..3, 3..9, 149..150]).unwrap();
    assert!(read.into_iter().eq((2..9).chain([149]).map(record)));
    assert!(wal.reader().read(&[149..150, 150..151]).is_err());

    let (wal, Recovered { first_record, mut records }) = open(&disk, 4 << 20).unwrap();
    assert!(first_record == 2 && records.len() < 140 && wal.end() == 150);
    while let part @ [_, ..] = &wal.read_from(2 + records.len() as u64).unwrap()[..] {
        records.extend_from_slice(part);
    }
    assert!(records.into_iter().eq((2..150).map(record)));
}

/// A disk, or a file on it, whose syncs fail if they are begun and waited for later.
#[derive(Debug)]
struct FailsLate<T>(T);

impl Disk for FailsLate<SimDisk> {
    fn create(&self, name: &str) -> io::Result<Arc<dyn File>> {
        Ok(Arc::new(FailsLate(self.0.create(name)?)))
    }
    fn open(&self, name: &str) -> io::Result<Arc<dyn File>> {
        self.0.open(name)
    }
    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        self.0.rename(from, to)
    }
    fn remove(&self, name: &str) -> io::Result<()> {
        self.0.remove(name)
    }
    fn list(&self) -> io::Result<Vec<String>> {
        self.0.list()
    }
    fn sync(&self) -> io::Result<()> {
        self.0.sync()
    }
}

impl File for FailsLate<Arc<dyn File>> {
    fn size(&self) -> io::Result<u64> {
        self.0.size()
    }
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.0.read_at(offset, buffer)
    }
    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.0.write_at(offset, bytes)
    }
    fn resize(&self, size: u64) -> io::Result<()> {
        self.0.resize(size)
    }
    fn sync(&self) -> io::Result<()> {
        self.0.sync()
    }
    fn begin_sync(&self) -> io::Result<Syncing> {
        Ok(Syncing::new(|| Err(io::Error::other("lost"))))
    }
}

#[test]
fn a_closed_segments_sync_runs_beside_the_callers_and_its_failure_fails_the_log() {
    let ways: [fn(&mut Wal, &[Bytes]) -> bool; 3] = [
        |wal, group| wal.begin_append(group).unwrap() && wal.end_append().is_err(),
        |wal, group| wal.try_append(group).is_err(),
        |wal, group| wal.append(group).is_err(),
    ];
    for fails in ways {
        let (mut wal, _) = Wal::open(Arc::new(FailsLate(SimDisk::new())), 100).unwrap();
        let group = [Bytes::from(vec![0; 100])];
        wal.append(&group).unwrap();
        assert!(fails(&mut wal, &group) && wal.begin_append(&group).is_err());
    }
}
