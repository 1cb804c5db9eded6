//! Catch-up and backfill, from peers that move on, trim, lag and die.

mod files;
mod keepers;
mod lives;
mod log;
mod packs;
mod retention;
mod rounds;
mod salvage;
mod sources;

use std::sync::Arc;

use bytes::Bytes;
use quorumline_disk::{Disk, SimDisk};
use quorumline_state::Write;
use quorumline_store::{Backfill, CatchUp, Limits, Store, Transfer};
use rand::RngExt;

use crate::network::Network;
use crate::twin::*;

fn put(number: u64) -> Write {
    Write::put(Some(key(number)), vec![number as u8; 30].into())
}

/// Writes the first `count` keys, ten to an append.
fn put_keys(history: &mut History, count: u64) {
    (0..count / 10).for_each(|batch| history.append((0..10).map(|index| put(10 * batch + index)).collect()));
}

fn create_with(limits: Limits) -> Store {
    Store::create(Arc::new(SimDisk::new()), limits, 0, checkpoint(0)).unwrap()
}

/// A store that has followed a history of the newest cluster version.
fn founder(history: &History, disk: &SimDisk, limits: Limits) -> Store {
    let store = Store::found(Arc::new(disk.clone()), limits, 0, checkpoint(0)).unwrap();
    history.keep_up(&store).unwrap();
    store
}

/// A store that has followed the history and trims nothing.
fn untrimmed(history: &History) -> Store {
    let store = create_with(Limits { retained_bytes: 1 << 30, ..limits() });
    history.keep_up(&store).unwrap();
    store
}
