//! The store's files, backups and transfers, and the WAL's segments.

use std::sync::{Arc, LazyLock};

use bytes::{Buf, Bytes};
use quorumline_disk::{Disk, SimDisk};
use quorumline_store::{Backfill, CatchUp, Limits, Store, Transfer, verify_backup};
use quorumline_wal::Wal;

use crate::Dice;
use crate::state::command;

const WAL_SEGMENT_BYTES: u64 = 200;

fn store(disk: &SimDisk, slots: u64) -> Store {
    let store = Store::create(Arc::new(disk.clone()), Limits::tiny(), 0, Bytes::new()).unwrap();
    for slot in 1..=slots {
        store.apply(slot, None, Bytes::new(), [&command(slot)]).unwrap();
        store.checkpoint().unwrap();
        while store.maintain().unwrap() {}
    }
    store
}

/// The payloads of a sequence of blocks (checksum, length, payload).
fn payloads_of(mut bytes: &[u8]) -> Vec<Bytes> {
    let mut payloads = Vec::new();
    while let Some(block) = bytes.get(4..8).and_then(|mut length| bytes.get(8..length.get_u32_le() as usize))
    {
        payloads.push(Bytes::copy_from_slice(block));
        bytes = &bytes[8 + block.len()..];
    }
    payloads
}

fn framed(payloads: impl IntoIterator<Item = Bytes>) -> Bytes {
    let frame = |payload: Bytes| {
        let rest = [&(8 + payload.len() as u32).to_le_bytes(), &payload[..]].concat();
        [&crc32c::crc32c(&rest).to_le_bytes(), &rest[..]].concat()
    };
    payloads.into_iter().flat_map(frame).collect()
}

/// Mangles one of a sequence of blocks, and frames it properly again.
fn mangle_block(dice: &mut Dice, bytes: &[u8]) -> Bytes {
    let mut payloads = payloads_of(bytes);
    if payloads.is_empty() {
        return dice.mangle(bytes);
    }
    let index = dice.below(payloads.len());
    payloads[index] = dice.mangle(&payloads[index]);
    framed(payloads)
}

fn rewrite_a_file(disk: &SimDisk, dice: &mut Dice, change: fn(&mut Dice, &[u8]) -> Bytes) {
    let names = disk.list().unwrap();
    let name = dice.pick(&names);
    let bytes = change(dice, &disk.open(name).unwrap().read_all().unwrap());
    disk.create(name).unwrap().write_at(0, &bytes).unwrap();
}

fn read_everything(store: &Store) {
    _ = store.list(b"", None, None, usize::MAX, usize::MAX);
    _ = store.read(store.status().first, usize::MAX, usize::MAX);
    _ = store.get(b"key-1");
    _ = store.scrub();
}

fn open_wal_after(dice: &mut Dice, change: fn(&mut Dice, &[u8]) -> Bytes) -> Option<Wal> {
    static ORIGINAL: LazyLock<SimDisk> = LazyLock::new(|| {
        let disk = SimDisk::new();
        let (mut wal, _) = Wal::open(Arc::new(disk.clone()), WAL_SEGMENT_BYTES).unwrap();
        (1..20).for_each(|sequence| wal.append(&[command(sequence)]).unwrap());
        disk
    });
    let disk = ORIGINAL.copy();
    rewrite_a_file(&disk, dice, change);
    Some(Wal::open(Arc::new(disk), WAL_SEGMENT_BYTES).ok()?.0)
}

pub fn wal_segments(dice: &mut Dice) {
    open_wal_after(dice, Dice::mangle);
}

/// A segment's head and its two marks, each followed by its checksum.
pub fn wal_marks(dice: &mut Dice) {
    let wal = open_wal_after(dice, |dice, segment| {
        let mut segment = segment.to_vec();
        let fields = dice.pick(&[0..12, 16..32, 36..52]).clone();
        let mut new = dice.mangle(&segment[fields.clone()]).to_vec();
        new.resize(fields.len(), 0);
        new.extend(crc32c::crc32c(&new).to_le_bytes());
        segment[fields.start..][..new.len()].copy_from_slice(&new);
        segment.into()
    });
    _ = wal.map(|mut wal| wal.append(&[command(1)]));
}

fn usually_reframed(dice: &Dice) -> fn(&mut Dice, &[u8]) -> Bytes {
    if dice.seed.is_multiple_of(4) { Dice::mangle } else { mangle_block }
}

fn disk_with(slots: u64) -> SimDisk {
    let disk = SimDisk::new();
    store(&disk, slots);
    disk
}

pub fn store_files(dice: &mut Dice) {
    static ORIGINAL: LazyLock<SimDisk> = LazyLock::new(|| disk_with(200));
    let disk = ORIGINAL.copy();
    rewrite_a_file(&disk, dice, usually_reframed(dice));
    _ = Store::open(Arc::new(disk), Limits::tiny()).inspect(read_everything);
}

pub fn backups(dice: &mut Dice) {
    static ORIGINAL: LazyLock<Vec<u8>> = LazyLock::new(|| {
        let mut backup = Vec::new();
        store(&SimDisk::new(), 200).export(&mut backup).unwrap();
        backup
    });
    let backup = usually_reframed(dice)(dice, &ORIGINAL);
    _ = verify_backup(&backup[..]);
    _ = Store::import(Arc::new(SimDisk::new()), Limits::tiny(), &backup[..], 0, Bytes::new())
        .inspect(read_everything);
}

/// These reach the decoders of old manifests, and the migration.
pub fn old_backups(dice: &mut Dice) {
    const ORIGINALS: [&[u8]; 2] = [
        include_bytes!("../../../crates/disk/store/tests/store/first-version.backup"),
        include_bytes!("../../../crates/quorumline/tests/cluster/unmarked.backup"),
    ];
    let original = *dice.pick(&ORIGINALS);
    let backup = mangle_block(dice, original);
    _ = Store::import(
        Arc::new(SimDisk::new()),
        Limits::tiny(),
        &with_final_checksum(&backup)[..],
        0,
        Bytes::new(),
    )
    .inspect(read_everything);
}

/// Replaces a backup's last block with the checksum of the others, so that an import gets past it.
fn with_final_checksum(backup: &[u8]) -> Bytes {
    let mut payloads = payloads_of(backup);
    payloads.pop();
    let mut checksum = Vec::new();
    prost::encoding::encode_varint(crc32c::crc32c(&payloads.concat()).into(), &mut checksum);
    framed(payloads.into_iter().chain([checksum.into()]))
}

pub fn transfers(dice: &mut Dice) {
    static SOURCE: LazyLock<Store> = LazyLock::new(|| store(&SimDisk::new(), 200));
    static BEHIND: LazyLock<SimDisk> = LazyLock::new(|| disk_with(20));
    let disk = if dice.chance(0.5) { BEHIND.copy() } else { disk_with(0) };
    let receiver = Store::open(Arc::new(disk), Limits::tiny()).unwrap();
    let mut drive = |transfer: &mut dyn Transfer| {
        for _ in 0..100 {
            let Some(request) = transfer.poll_request() else { break };
            SOURCE.serve(&mangle_block(dice, &request.bytes), 0);
            let reply = SOURCE.serve(&request.bytes, SOURCE.head().position / 2);
            let reply = if dice.chance(0.25) { mangle_block(dice, &reply) } else { reply };
            if transfer.handle_response(request.id, Some(reply)).is_err() {
                break;
            }
            transfer.progress();
        }
    };
    drive(&mut CatchUp::new(receiver.clone(), vec![0]).copying_index());
    drive(&mut Backfill::new(receiver.clone(), vec![0]));
    read_everything(&receiver);
    SOURCE.checkpoint().expect("no request harms a source");
}
