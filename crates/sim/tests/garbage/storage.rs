//! The store's files, backups and transfers, and the WAL's segments.

use std::sync::Arc;

use bytes::{Buf, Bytes};
use quorumline_storage::disk::{Disk, SimDisk};
use quorumline_storage::store::{Backfill, CatchUp, Limits, Store, Transfer, verify_backup};
use quorumline_storage::wal::Wal;
use rand::RngExt;
use rand_chacha::ChaCha8Rng;

use crate::{command, mangle, rng};

fn store(disk: &SimDisk, slots: u64) -> Store {
    let store = Store::create(Arc::new(disk.clone()), Limits::tiny(), 0, Bytes::new()).unwrap();
    for slot in 1..=slots {
        store.apply(slot, Bytes::new(), [&command(slot)]).unwrap();
        store.checkpoint().unwrap();
        while store.maintain().unwrap() {}
    }
    store
}

/// Mangles one of a sequence of blocks (checksum, length, payload), and frames it properly again.
fn mangle_block(mut bytes: &[u8], rng: &mut ChaCha8Rng) -> Bytes {
    let mut payloads = Vec::new();
    while let Some(block) = bytes.get(4..8).and_then(|mut length| bytes.get(8..length.get_u32_le() as usize))
    {
        payloads.push(Bytes::copy_from_slice(block));
        bytes = &bytes[8 + block.len()..];
    }
    if payloads.is_empty() {
        return mangle(bytes, rng);
    }
    let index = rng.random_range(0..payloads.len());
    payloads[index] = mangle(&payloads[index], rng);
    let frame = |payload: Bytes| {
        let rest = [&(8 + payload.len() as u32).to_le_bytes(), &payload[..]].concat();
        [&crc32c::crc32c(&rest).to_le_bytes(), &rest[..]].concat()
    };
    payloads.into_iter().flat_map(frame).collect()
}

fn rewrite_a_file(disk: &SimDisk, rng: &mut ChaCha8Rng, change: fn(&[u8], &mut ChaCha8Rng) -> Bytes) {
    let names = disk.list().unwrap();
    let name = &names[rng.random_range(0..names.len())];
    let bytes = change(&disk.open(name).unwrap().read_all().unwrap(), rng);
    disk.create(name).unwrap().write_at(0, &bytes).unwrap();
}

fn read_everything(store: &Store) {
    _ = store.list(b"", None, None, usize::MAX, usize::MAX);
    _ = store.read(store.status().first, usize::MAX, usize::MAX);
    _ = store.get(b"key-1");
    _ = store.scrub();
}

#[test]
fn wal_segments() {
    let original = SimDisk::new();
    let (mut wal, _) = Wal::open(Arc::new(original.clone()), 200).unwrap();
    (1..20).for_each(|sequence| wal.append(&[command(sequence)]).unwrap());
    for seed in 0..60_000 {
        let disk = original.copy();
        rewrite_a_file(&disk, &mut rng(seed), mangle);
        _ = Wal::open(Arc::new(disk), 200);
    }
}

#[test]
fn store_files() {
    let original = SimDisk::new();
    store(&original, 200);
    for seed in 0..60_000 {
        let disk = original.copy();
        rewrite_a_file(&disk, &mut rng(seed), if seed % 4 == 0 { mangle } else { mangle_block });
        _ = Store::open(Arc::new(disk), Limits::tiny()).inspect(read_everything);
    }
}

#[test]
fn backups() {
    let mut original = Vec::new();
    store(&SimDisk::new(), 200).export(&mut original).unwrap();
    for seed in 0..40_000 {
        let backup = (if seed % 4 == 0 { mangle } else { mangle_block })(&original, &mut rng(seed));
        _ = verify_backup(&backup[..]);
        _ = Store::import(Arc::new(SimDisk::new()), Limits::tiny(), &backup[..], 0, Bytes::new())
            .inspect(read_everything);
    }
}

#[test]
fn transfers() {
    let (source, behind) = (store(&SimDisk::new(), 200), SimDisk::new());
    store(&behind, 20);
    for seed in 0..15_000 {
        let rng = &mut rng(seed);
        let receiver = Store::open(Arc::new(behind.copy()), Limits::tiny()).unwrap();
        let mut drive = |transfer: &mut dyn Transfer| {
            for _ in 0..100 {
                let Some(request) = transfer.poll_request() else { break };
                source.serve(&mangle_block(&request.bytes, rng));
                let reply = source.serve(&request.bytes);
                let reply = if rng.random_ratio(1, 4) { mangle_block(&reply, rng) } else { reply };
                if transfer.handle_response(request.id, Some(reply)).is_err() {
                    break;
                }
                transfer.progress();
            }
        };
        drive(&mut CatchUp::new(receiver.clone(), vec![0]));
        drive(&mut Backfill::new(receiver.clone(), vec![0]));
        read_everything(&receiver);
    }
    source.checkpoint().expect("no request harms a source");
}
