//! What a follower is fed by its source, and the note that it keeps in its store.

use std::sync::{Arc, LazyLock};

use bytes::Bytes;
use quorumline_disk::SimDisk;
use quorumline_follower::{Error, Follower, Prefixes};
use quorumline_state::{Entry, Epoch};
use quorumline_store::{Limits, Store};

use crate::Dice;

fn open(disk: &SimDisk) -> Result<Follower, Error> {
    Follower::open(Arc::new(disk.clone()), Limits::tiny(), &Prefixes::new([""]))
}

/// Mostly at or soon after `position`.
fn near(position: u64, dice: &mut Dice) -> u64 {
    match dice.below(40) {
        0 => 0,
        1 => u64::MAX,
        2 => position.saturating_sub(1),
        _ => position.saturating_add(dice.below(5) as u64),
    }
}

fn entry(position: u64, dice: &mut Dice) -> Entry {
    let key = match dice.below(20) {
        0 => None,
        1 => Some(vec![b'k'; 1 << 16].into()),
        2..6 => Some(dice.mangle(b".rights/guest")),
        _ => Some(Bytes::from(vec![b'k'; dice.below(9)])),
    };
    Entry {
        position,
        key,
        value: dice.chance(0.9).then(|| dice.mangle(b"read k")),
        continued: false,
        fence: None,
        meta: None,
    }
}

/// Mostly the follower's own epoch, and now and then others, in any order.
fn epochs(follower: &Follower, dice: &mut Dice) -> Vec<Epoch> {
    let position = follower.position();
    let mut epochs = follower.store().with_machine(|machine| machine.epochs(position, position)).unwrap();
    while epochs.len() < 9 && dice.chance(0.1) {
        epochs.push(Epoch { first: near(position, dice), name: dice.below(3) as u64 });
    }
    epochs.split_off(usize::from(dice.chance(0.02)))
}

pub fn feeds(dice: &mut Dice) {
    feed(dice);
}

/// Returns how many steps were taken, and how many refused.
fn feed(dice: &mut Dice) -> (usize, usize) {
    let (disk, mut taken, mut refused) = (SimDisk::new(), 0, 0);
    let mut follower = open(&disk).unwrap();
    while taken + refused < 200 && !dice.is_spent() {
        let (mut position, count) = (follower.position(), dice.seed % 4);
        let next = |_| {
            position = near(position, dice);
            entry(position, dice)
        };
        let entries: Vec<_> = (0..count).map(next).collect();
        let position = near(position, dice);
        let epochs = epochs(&follower, dice);
        let result = match dice.below(8) {
            0..3 => follower.handle_entries(&epochs, &entries, position),
            3..6 => follower.handle_snapshot(&epochs, &entries, position),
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
            Err(Error::BadFeed(_) | Error::OtherHistory { .. } | Error::Unchecked { .. }) => refused += 1,
            Err(error) => panic!("seed {}: {error}", dice.seed),
        }
    }
    drop(follower);
    open(&disk).unwrap().store().list(b"", None, None, usize::MAX, usize::MAX).unwrap();
    (taken, refused)
}

pub fn notes(dice: &mut Dice) {
    static NOTE: LazyLock<Bytes> = LazyLock::new(|| open(&SimDisk::new()).unwrap().store().head().checkpoint);
    let disk = SimDisk::new();
    Store::create(Arc::new(disk.clone()), Limits::tiny(), 0, dice.mangle(&NOTE)).unwrap();
    assert!(matches!(open(&disk), Ok(_) | Err(Error::Foreign | Error::OtherPrefixes(_))));
}

#[test]
fn a_source_that_talks_nonsense_leaves_a_copy_that_opens() {
    // The same cases as the test `feeds`, counted to show that both ways are taken.
    let counts = (0..200).map(|seed| feed(&mut Dice::seeded(seed)));
    let (taken, refused) = counts.fold((0, 0), |sum, count| (sum.0 + count.0, sum.1 + count.1));
    assert!(taken > 5_000 && refused > 5_000, "{taken} taken, {refused} refused");
}
