//! A busy store writes new segments over trimmed ones.

use std::sync::Arc;

use bytes::Bytes;
use quorumline_disk::{Disk, Fault, SimDisk};
use quorumline_state::{ClientId, Operation, Request, RequestId, Write};
use quorumline_store::{Limits, Store};

type Result<T> = std::result::Result<T, quorumline_store::Error>;

/// Each put makes it busy, and every third seals a segment.
fn limits() -> Limits {
    Limits { reused_bytes_min: 0, segment_bytes: 3000, unwritten_bytes_max: 8000, ..Limits::new(6000) }
}

fn found() -> (SimDisk, Store) {
    let disk = SimDisk::new();
    (disk.clone(), Store::found(Arc::new(disk), limits(), 0, Bytes::new()).unwrap())
}

fn apply(store: &Store, operation: Operation) -> Result<()> {
    let sequence = store.head().slot + 1;
    let id = RequestId { client: ClientId { issued_at: 0, nonce: 0 }, sequence };
    let request = Request { operation, ..Request::append(id, Vec::new()) };
    store.apply(sequence, None, Bytes::new(), [&request.encode_at(store.versions().cluster).1]).map(drop)
}

fn put(store: &Store, key: &'static str, value: impl Into<Bytes>) -> Result<()> {
    let writes = vec![Write::put(Some(key.into()), value.into())];
    apply(store, Operation::Append(quorumline_state::Batch { writes, ..Default::default() }))
}

fn write_and_trim(store: &Store) -> Result<()> {
    store.checkpoint()?;
    while store.maintain()? {}
    Ok(())
}

fn value(position: u64) -> Bytes {
    vec![position as u8; 1000 + position as usize * 37 % 400].into()
}

fn put_next(store: &Store) -> Result<()> {
    put(store, "key", value(store.head().position + 1)).and_then(|()| write_and_trim(store))
}

/// What the files take beyond what the manifest counts.
fn old_bytes(disk: &SimDisk, store: &Store) -> u64 {
    let names = disk.list().unwrap().into_iter().filter(|name| name.starts_with("log-"));
    names
        .map(|name| disk.open(&name).unwrap().size().unwrap())
        .sum::<u64>()
        .saturating_sub(store.status().log_bytes + 200)
}

#[test]
fn old_bytes_stay_only_while_the_store_is_busy() {
    let (disk, store) = found();
    for _ in 0..3 {
        (0..20).for_each(|_| put_next(&store).unwrap());
        assert!((1..10_000).contains(&old_bytes(&disk, &store)), "{}", old_bytes(&disk, &store));
        put(&store, "key", "small").and_then(|()| write_and_trim(&store)).unwrap();
        assert_eq!(old_bytes(&disk, &store), 0);
    }
}

#[test]
fn a_purge_reaches_the_old_bytes_although_the_store_stays_busy() {
    for (secrets, later) in (12..15).flat_map(|secrets| (0..12).map(move |later| (secrets, later))) {
        let (disk, store) = found();
        for _ in 0..secrets {
            put(&store, "secret", "HUSH".repeat(300)).and_then(|()| write_and_trim(&store)).unwrap();
        }
        put(&store, "secret", "").unwrap();
        (0..later).for_each(|_| put_next(&store).unwrap());
        apply(&store, Operation::Purge { key: "secret".into() }).and_then(|()| put_next(&store)).unwrap();
        for name in disk.list().unwrap() {
            let bytes = disk.open(&name).unwrap().read_all().unwrap();
            assert!(!bytes.windows(4).any(|it| it == b"HUSH"), "{name} after {secrets} and {later}");
        }
    }
}

#[test]
fn a_crash_at_any_step_leaves_every_entry_right() {
    for (step, fault) in (0..300).zip([Fault::Dead, Fault::SyncFails].into_iter().cycle()) {
        let (disk, store) = found();
        (0..12).for_each(|_| put_next(&store).unwrap());
        disk.fail_after(step / 2, fault);
        let mut synced = store.head().position;
        while put_next(&store).is_ok() {
            synced += 1;
        }
        let store = Store::open(Arc::new(disk.after_power_loss(step)), limits()).unwrap();
        assert!(store.head().position >= synced);
        for _ in 0..4 {
            let history = store.history(b"key", None, 99, usize::MAX).unwrap().entries;
            assert!(!history.is_empty() && history.iter().all(|it| it.value == Some(value(it.position))));
            while !store.scrub().unwrap() {}
            put_next(&store).unwrap();
        }
    }
}

#[test]
fn a_file_that_an_export_still_reads_is_not_written_over() {
    struct Busy<'a>(&'a Store, Vec<u8>);
    impl std::io::Write for Busy<'_> {
        fn write(&mut self, bytes: &[u8]) -> std::io::Result<usize> {
            if self.1.is_empty() {
                (0..30).for_each(|_| put_next(self.0).unwrap());
            }
            self.1.write(bytes)
        }

        fn flush(&mut self) -> std::io::Result<()> {
            Ok(())
        }
    }
    let (_, store) = found();
    (0..20).for_each(|_| put_next(&store).unwrap());
    let (head, mut backup) = (store.head(), Busy(&store, Vec::new()));
    store.export(&mut backup).unwrap();
    assert_eq!(quorumline_store::verify_backup(&backup.1[..]).unwrap(), head);
}

#[test]
fn a_purge_deletes_a_kept_file_that_an_export_still_reads() {
    struct Purging<'a>(&'a SimDisk, &'a Store, Vec<u8>);
    impl std::io::Write for Purging<'_> {
        fn write(&mut self, bytes: &[u8]) -> std::io::Result<usize> {
            let Self(disk, store, backup) = self;
            if backup.is_empty() {
                (0..30).for_each(|_| put_next(store).unwrap());
                assert!(has_secret(disk), "no file was kept");
                apply(store, Operation::Purge { key: "secret".into() })
                    .and_then(|()| put_next(store))
                    .unwrap();
                assert!(!has_secret(disk));
            }
            backup.write(bytes)
        }

        fn flush(&mut self) -> std::io::Result<()> {
            Ok(())
        }
    }
    fn has_secret(disk: &SimDisk) -> bool {
        let mut files =
            disk.list().unwrap().into_iter().map(|name| disk.open(&name).unwrap().read_all().unwrap());
        files.any(|bytes| bytes.windows(4).any(|it| it == b"HUSH"))
    }
    let (disk, store) = found();
    for _ in 0..12 {
        put(&store, "secret", "HUSH".repeat(300)).and_then(|()| write_and_trim(&store)).unwrap();
    }
    put(&store, "secret", "").unwrap();
    let mut backup = Purging(&disk, &store, Vec::new());
    let head = store.export(&mut backup).unwrap();
    assert_eq!(quorumline_store::verify_backup(&backup.2[..]).unwrap(), head);
}
