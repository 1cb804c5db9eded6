//! TEMPORARY: with `QUORUMLINE_TRACE=DIR`, writes timed events of five words to `DIR/PID.bin`.
#![allow(missing_docs, clippy::all)]

use std::collections::BTreeSet;
use std::io::Write;
use std::sync::{LazyLock, Mutex};

pub const CLIENT: u64 = 1;
pub const SENT: u64 = 2;
pub const DOOR: u64 = 3;
pub const OFFER: u64 = 4;
pub const ADMIT: u64 = 5;
pub const BATCH: u64 = 6;
pub const HAVE: u64 = 7;
pub const OPENING: u64 = 8;
pub const VOTE: u64 = 9;
pub const VOTED: u64 = 10;
pub const DECIDE: u64 = 11;
pub const CUT: u64 = 12;
pub const STORE: u64 = 13;
pub const REPLY: u64 = 14;
pub const FINISH: u64 = 15;
pub const SYNC: u64 = 16;
pub const ME: u64 = 17;
pub const WINDOW: u64 = 18;
pub const LEAVE: u64 = 19;
pub const REFUSE: u64 = 20;
pub const TURN: u64 = 21;

static EVENTS: Mutex<Vec<u8>> = Mutex::new(Vec::new());
static TICKETS: Mutex<BTreeSet<u64>> = Mutex::new(BTreeSet::new());
static IS_ON: LazyLock<bool> = LazyLock::new(|| {
    let Ok(folder) = std::env::var("QUORUMLINE_TRACE") else { return false };
    let mut file = std::fs::File::create(format!("{folder}/{}.bin", std::process::id())).unwrap();
    let write = move || loop {
        std::thread::sleep(std::time::Duration::from_millis(50));
        let events = std::mem::take(&mut *EVENTS.lock().unwrap());
        _ = file.write_all(&events);
    };
    std::thread::Builder::new().name("trace".into()).spawn(write).is_ok()
});

pub fn note(kind: u64, a: u64, b: u64, c: u64) {
    if *IS_ON {
        let now = std::time::UNIX_EPOCH.elapsed().unwrap().as_micros() as u64;
        let mut events = EVENTS.lock().unwrap();
        [now, kind, a, b, c].iter().for_each(|word| events.extend_from_slice(&word.to_le_bytes()));
    }
}

/// 0 for all but one request in 64.
pub fn key(client: u64, sequence: u64) -> u64 {
    let hash = (client ^ sequence).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    if hash >> 58 == 0 { hash } else { 0 }
}

pub fn request(kind: u64, key: u64, b: u64, c: u64) {
    if key != 0 {
        note(kind, key, b, c);
    }
}

pub fn follow(ticket: u64) {
    if *IS_ON {
        TICKETS.lock().unwrap().insert(ticket);
    }
}

pub fn batched(tickets: impl Iterator<Item = u64>, lane: u64, index: u64) {
    let mut followed = TICKETS.lock().unwrap();
    tickets.filter(|ticket| followed.remove(ticket)).for_each(|ticket| note(BATCH, ticket, lane, index));
}
