//! Each side of a transfer on its own, with the other played by hand. `tests/store` has them together.

mod backfill;
mod catch_up;
mod fetch;
mod histories;
mod purges;
mod source;
mod stalls;

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use quorumline_disk::SimDisk;
use quorumline_state::Entry;

use super::history::{Held, Shown};
use super::wire::{self, Ask, Entries, Reply, Rows};
use super::{Backfill, CatchUp, Request, Transfer};
use crate::blocks::Frame;
use crate::files::Bounds;
use crate::{Limits, Store};

/// A reply holds eight entries.
fn limits() -> Limits {
    Limits { retained_bytes: 1 << 30, memtable_bytes: 1 << 30, ..Limits::tiny() }
}

/// It takes 64 bytes, and has a key of its own.
fn entry(position: u64) -> Entry {
    Entry {
        position,
        key: Some(format!("{position:06}").into()),
        value: Some(vec![0; 40].into()),
        continued: false,
        fence: None,
        meta: None,
    }
}

/// Adds entries, a slot for each.
fn grow(store: &Store, last: u64) {
    for position in store.head().position + 1..=last {
        store.extend(&[], &[entry(position)], position, Bytes::new()).unwrap();
        store.checkpoint().unwrap();
    }
}

fn store_with(limits: Limits, last: u64) -> Store {
    let store = Store::create(Arc::new(SimDisk::new()), limits, 0, Bytes::new()).unwrap();
    grow(&store, last);
    store
}

fn store(last: u64) -> Store {
    store_with(limits(), last)
}

/// It keeps only about the last 16 entries.
fn trimmed(last: u64) -> Store {
    let store = store_with(Limits::tiny(), last);
    while store.maintain().unwrap() {}
    store
}

fn log_of(store: &Store) -> Vec<Range<u64>> {
    store.files().unwrap().log.iter().map(|segment| segment.extent.positions.clone()).collect()
}

fn ask_of(request: &Request) -> Ask {
    wire::decode::<(Ask, Held)>(request.bytes.clone()).unwrap().0
}

fn positions_of(request: &Request) -> Range<u64> {
    let Ask::Entries { positions, .. } = ask_of(request) else { panic!("it asks for rows") };
    positions
}

/// Gives the next request this reply.
fn answer(transfer: &mut impl Transfer, reply: &Reply) -> Request {
    let request = transfer.poll_request().unwrap();
    transfer.handle_response(request.id, Some(wire::encode(&(reply, Shown::Same)))).unwrap();
    request
}

fn step(transfer: &mut impl Transfer, source: &Store) -> Request {
    step_at(transfer, source, u64::MAX)
}

/// The same, while enough stores hold the log only up to `replicated_to`.
fn step_at(transfer: &mut impl Transfer, source: &Store, replicated_to: u64) -> Request {
    let request = transfer.poll_request().unwrap();
    transfer.handle_response(request.id, Some(source.serve(&request.bytes, replicated_to))).unwrap();
    request
}

fn finish(transfer: &mut impl Transfer, source: &Store) {
    while !transfer.is_done() {
        assert!(step(transfer, source).id < 1000, "it does not end");
    }
}

/// A store that stood at `from`, and has skipped the log up to where `source` stands.
fn jumped(from: u64, source: &Store) -> Store {
    let receiver = store(from);
    finish(&mut CatchUp::new(receiver.clone(), vec![0]), source);
    receiver
}
