//! A log that writes its segments over those that it has given up.

use std::sync::Arc;

use bytes::Bytes;
use quorumline_disk::{Disk, RealDisk, SimDisk};
use quorumline_version::{ClusterVersion, VersionRange};
use quorumline_wal::{OpenError, Wal};

const SEGMENT_BYTES: u64 = 1000;
const SALT: u64 = 0x0123_4567_89ab_cdef;

fn open(disk: Arc<dyn Disk>, version: ClusterVersion) -> Wal {
    let mut wal = Wal::open(disk, SEGMENT_BYTES).unwrap().0;
    wal.allow_reuse(version, SALT);
    wal
}

/// Appends a record, and gives up all before it.
fn replace(wal: &mut Wal, record: impl Into<Bytes>) {
    wal.trim(wal.end()).unwrap();
    wal.append(&[record.into()]).unwrap();
    wal.trim(0).unwrap();
}

fn contents(disk: &dyn Disk) -> Vec<Vec<u8>> {
    disk.list().unwrap().iter().map(|name| disk.open(name).unwrap().read_all().unwrap()).collect()
}

fn has_reused(disk: &dyn Disk) -> bool {
    contents(disk).last().unwrap()[8] > 4
}

fn holds(disk: &dyn Disk, text: &[u8]) -> bool {
    contents(disk).iter().any(|file| file.windows(text.len()).any(|it| it == text))
}

#[test]
fn files_are_reused_only_from_version_5_and_few_are_kept_and_none_when_idle() {
    for (version, reuses) in [(ClusterVersion::V4, false), (ClusterVersion::V5, true)] {
        let disk = SimDisk::new();
        let mut wal = open(Arc::new(disk.clone()), version);
        (0..20).for_each(|_| wal.append(&[vec![1; 1000].into()]).unwrap());
        replace(&mut wal, vec![2; 1000]);
        assert_eq!(disk.list().unwrap().len(), if reuses { 4 } else { 1 });
        replace(&mut wal, "last");
        assert_eq!(has_reused(&disk), reuses);
        assert_eq!(wal.reader().segments().unwrap().map(Result::unwrap).collect::<Vec<_>>(), [["last"]]);
        assert_eq!(wal.reader().read(std::slice::from_ref(&(21..22))).unwrap(), ["last"]);
        wal.trim_now().unwrap();
        assert_eq!(disk.list().unwrap().len(), 1);
    }
}

#[test]
fn a_frame_that_a_tenant_has_put_into_a_value_never_passes_for_a_record() {
    let forged = |number: u64| {
        let sum = crc32c::crc32c(&[&number.to_le_bytes()[..], b"forgery!"].concat());
        [&8_u32.to_le_bytes()[..], &sum.to_le_bytes(), b"forgery!"].concat()
    };
    // One of these lengths ends the last record just where an old frame with the next number begins.
    for length in 0..16 {
        let disk = SimDisk::new();
        let mut wal = open(Arc::new(disk.clone()), ClusterVersion::V5);
        (0..3).for_each(|_| replace(&mut wal, forged(4).repeat(70)));
        replace(&mut wal, vec![0; length]);
        assert!(has_reused(&disk) && holds(&disk, b"forgery!"));
        let (wal, recovered) = Wal::open(Arc::new(disk.after_power_loss(0)), SEGMENT_BYTES).unwrap();
        assert_eq!((wal.end(), recovered.records), (4, vec![vec![0; length].into()]));
    }
}

#[test]
fn no_value_from_before_a_close_or_a_start_outlasts_its_segment() {
    for (secrets, restarts) in (1..12).flat_map(|secrets| [(secrets, false), (secrets, true)]) {
        let disk = SimDisk::new();
        let mut wal = open(Arc::new(disk.clone()), ClusterVersion::V5);
        (0..secrets).for_each(|_| replace(&mut wal, "secret".repeat(100)));
        if restarts {
            wal = open(Arc::new(disk.clone()), ClusterVersion::V5);
            replace(&mut wal, vec![0; 1000]);
        } else {
            wal.close_segment();
        }
        replace(&mut wal, "new");
        assert!(!holds(&disk, b"secret"), "{secrets}, {restarts}");
        (0..4).for_each(|_| replace(&mut wal, vec![0; 1000]));
        assert!(has_reused(&disk));
    }
}

#[test]
fn damage_to_a_reused_segment_never_shortens_or_changes_the_log() {
    let disk = SimDisk::new();
    let mut wal = open(Arc::new(disk.clone()), ClusterVersion::V5);
    (0..3).for_each(|_| replace(&mut wal, vec![1; 1000]));
    replace(&mut wal, "last");
    for bit in 0..8 * 100 {
        let flipped = disk.copy();
        flipped.flip_bit(&disk.list().unwrap().pop().unwrap(), bit);
        match Wal::open(Arc::new(flipped), SEGMENT_BYTES) {
            Ok((_, recovered)) => assert_eq!(recovered.records, ["last"]),
            Err(error) => assert!(matches!(error, OpenError::Damaged { .. }), "{error}"),
        }
    }
}

#[test]
fn a_file_that_another_program_has_linked_or_replaced_is_not_reused() {
    for is_replaced in [false, true] {
        let folder = tempfile::tempdir().unwrap();
        let disk = Arc::new(RealDisk::lock(folder.path().join("wal")).unwrap());
        let mut wal = open(disk.clone(), ClusterVersion::V5);
        (0..2).for_each(|_| replace(&mut wal, vec![1; 1000]));
        let (oldest, copy) =
            (folder.path().join("wal").join(&disk.list().unwrap()[0]), folder.path().join("copy"));
        let before = std::fs::read(&oldest).unwrap();
        if is_replaced {
            std::fs::rename(&oldest, &copy).and_then(|()| std::fs::write(&oldest, &before)).unwrap();
        } else {
            std::fs::hard_link(&oldest, &copy).unwrap();
        }
        (0..3).for_each(|_| replace(&mut wal, vec![2; 1000]));
        assert!(has_reused(&*disk) && std::fs::read(&copy).unwrap() == before);
    }
}

#[test]
fn golden_reused_segment() {
    let versions = VersionRange { oldest: ClusterVersion::V5, newest: ClusterVersion::NEWEST };
    quorumline_golden::check_at(versions, "reused-wal", |page, version| {
        let disk = SimDisk::new();
        let mut wal = open(Arc::new(disk.clone()), version);
        (0..3).for_each(|_| replace(&mut wal, vec![1; 1000]));
        replace(&mut wal, "last");
        page.add("its first bytes", &contents(&disk).pop().unwrap()[..96]);
    });
}
