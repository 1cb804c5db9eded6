//! Another program changes the folder of an open log. Only a real disk can tell a file from its copy.

use std::fs;
use std::path::Path;
use std::sync::Arc;

use bytes::Bytes;
use quorumline_disk::RealDisk;
use quorumline_wal::Wal;

fn open(folder: &Path) -> (Wal, Vec<Bytes>) {
    let (wal, recovered) = Wal::open(Arc::new(RealDisk::lock(folder).unwrap()), 300).unwrap();
    (wal, recovered.records)
}

fn record(number: u8) -> Bytes {
    vec![number; 50].into()
}

fn files(folder: &Path) -> impl Iterator<Item = fs::DirEntry> {
    Vec::from_iter(fs::read_dir(folder).unwrap().map(Result::unwrap)).into_iter()
}

/// Each gets the log's folder, and an older copy of it.
const MEDDLERS: [fn(&Path, &Path); 3] = [
    |live, old| files(old).for_each(|file| fs::rename(file.path(), live.join(file.file_name())).unwrap()),
    |live, _| files(live).for_each(|file| fs::remove_file(file.path()).unwrap()),
    |live, old| fs::remove_dir_all(live).and_then(|()| fs::rename(old, live)).unwrap(),
];

#[test]
fn no_record_is_lost_whenever_files_or_the_folder_are_deleted_or_replaced_by_older_copies() {
    type Next = fn(Wal);
    // After all but the last, the process is killed.
    let nexts: [(Next, u8); 3] = [
        (|mut wal| (10..14).for_each(|number| wal.append(&[record(number)]).unwrap()), 14),
        (|mut wal| wal.trim_now().unwrap(), 10),
        (|wal| wal.close().unwrap(), 10),
    ];
    for (meddle, (next, count)) in MEDDLERS.into_iter().flat_map(|meddle| nexts.map(|next| (meddle, next))) {
        for copied_after in [1, 6, 9] {
            let root = tempfile::tempdir().unwrap();
            let [live, old] = ["live", "old"].map(|name| root.path().join(name));
            let (mut wal, _) = open(&live);
            (0..copied_after).for_each(|number| wal.append(&[record(number)]).unwrap());
            fs::create_dir(&old).unwrap();
            files(&live).for_each(|file| _ = fs::copy(file.path(), old.join(file.file_name())).unwrap());
            (copied_after..10).for_each(|number| wal.append(&[record(number)]).unwrap());
            meddle(&live, &old);
            next(wal);
            assert_eq!(open(&live).1, Vec::from_iter((0..count).map(record)));
        }
    }
}

#[test]
fn a_group_waits_while_the_folder_is_away_and_is_written_once() {
    let root = tempfile::tempdir().unwrap();
    let [live, away] = ["live", "away"].map(|name| root.path().join(name));
    let (mut wal, _) = open(&live);
    wal.append(&[record(0)]).unwrap();
    fs::rename(&live, &away).unwrap();
    assert!((0..3).all(|_| !wal.try_append(&[record(1)]).unwrap()));
    fs::rename(&away, &live).unwrap();
    assert!(wal.try_append(&[record(1)]).unwrap());
    drop(wal);
    assert_eq!(open(&live).1, [record(0), record(1)]);
}
