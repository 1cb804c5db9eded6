use std::sync::Arc;

use bytes::Bytes;
use quorumline_follower::{Error, Follower, Prefixes};
use quorumline_state::Entry;
use quorumline_storage::disk::SimDisk;
use quorumline_storage::store::{Limits, Store};
use rand::RngExt;
use rand_chacha::ChaCha8Rng;

use crate::{mangle, rng};

fn open(disk: &SimDisk) -> Result<Follower, Error> {
    Follower::open(Arc::new(disk.clone()), Limits::tiny(), &Prefixes::new([""]))
}

/// Mostly at or soon after `position`.
fn near(position: u64, rng: &mut ChaCha8Rng) -> u64 {
    match rng.random_range(0..40) {
        0 => 0,
        1 => u64::MAX,
        2 => position.saturating_sub(1),
        _ => position.saturating_add(rng.random_range(0..5)),
    }
}

fn entry(position: u64, rng: &mut ChaCha8Rng) -> Entry {
    let key = match rng.random_range(0..20) {
        0 => None,
        1 => Some(vec![b'k'; 1 << 16].into()),
        2..6 => Some(mangle(b".rights/guest", rng)),
        _ => Some(Bytes::from(vec![b'k'; rng.random_range(0..9)])),
    };
    Entry { position, key, value: rng.random_ratio(9, 10).then(|| mangle(b"read k", rng)) }
}

#[test]
fn a_source_that_talks_nonsense_leaves_a_copy_that_opens() {
    let (mut taken, mut refused) = (0, 0);
    for seed in 0..200 {
        let (rng, disk) = (&mut rng(seed), SimDisk::new());
        let mut follower = open(&disk).unwrap();
        for _ in 0..200 {
            let mut position = follower.position();
            let next = |_| {
                position = near(position, rng);
                entry(position, rng)
            };
            let entries: Vec<_> = (0..seed % 4).map(next).collect();
            let position = near(position, rng);
            let result = match rng.random_range(0..8) {
                0..3 => follower.handle_entries(&entries, position),
                3..6 => follower.handle_snapshot(&entries, position),
                6 => follower.handle_snapshot_end(),
                _ => follower
                    .store()
                    .checkpoint()
                    .and_then(|_| follower.store().maintain())
                    .map(drop)
                    .map_err(Error::from),
            };
            match result {
                Ok(()) => taken += 1,
                Err(Error::BadFeed(_)) => refused += 1,
                Err(error) => panic!("seed {seed}: {error}"),
            }
        }
        drop(follower);
        open(&disk).unwrap().store().list(b"", None, None, usize::MAX, usize::MAX).unwrap();
    }
    assert!(taken > 5_000 && refused > 5_000, "{taken} taken, {refused} refused");
}

#[test]
fn a_mangled_note_is_refused_or_read() {
    let note = open(&SimDisk::new()).unwrap().store().head().checkpoint;
    for seed in 0..5_000 {
        let disk = SimDisk::new();
        Store::create(Arc::new(disk.clone()), Limits::tiny(), 0, mangle(&note, &mut rng(seed))).unwrap();
        assert!(matches!(open(&disk), Ok(_) | Err(Error::Foreign | Error::OtherPrefixes(_))));
    }
}
