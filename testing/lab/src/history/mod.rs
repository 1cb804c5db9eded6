//! The history of a run: what clients sent and got back, and the faults that they lived through.
//!
//! `history.jsonl` holds one [`Event`] a line. The first is the [`Run`]; the others come in any
//! order, except that one subscriber's come in the order in which they happened. The checker and
//! the report read nothing else, so a verdict can be reached again, anywhere, from this one file.

mod event;
#[cfg(test)]
pub(crate) mod example;
mod reader;
mod writer;

use std::time::{Duration, Instant};

pub use event::*;
pub use reader::{Feed, History, parse_run};
use serde::{Deserialize, Serialize};
pub use writer::{Recorder, Writer};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

/// The version of the format that this build writes and reads.
pub const VERSION: u32 = 1;

/// Microseconds since second 0 of the scenario. The warm-up is negative.
pub type Micros = i64;
pub const SECOND: Micros = 1_000_000;

/// How long after a request was due its client gives up.
pub const PATIENCE: Micros = crate::limits::PATIENCE.as_micros() as Micros;

/// A place in the log. The first entry is at 1; 0 is "before anything", or "no such key".
pub type Position = u64;

/// The number of a key in the scenario's key space.
pub type Key = u64;

/// Turns instants into the history's time.
#[derive(Clone, Copy, Debug)]
pub struct Clock {
    /// Second 0 of the scenario, which is still to come during the warm-up.
    pub zero: Instant,
}

impl Clock {
    pub fn now(&self) -> Micros {
        self.at(Instant::now())
    }

    pub fn at(&self, instant: Instant) -> Micros {
        match instant.checked_duration_since(self.zero) {
            Some(after) => after.as_micros() as Micros,
            None => -((self.zero - instant).as_micros() as Micros),
        }
    }

    pub fn instant(&self, time: Micros) -> Instant {
        let distance = Duration::from_micros(time.unsigned_abs());
        if time < 0 { self.zero - distance } else { self.zero + distance }
    }
}

/// Stands for an entry's key and value. It has 53 bits, so that every JSON tool reads it exactly.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Digest(pub u64);

impl Digest {
    /// An entry without a key passes an empty one.
    pub fn of(key: &[u8], value: &[u8]) -> Digest {
        Digest(xxh3_64_with_seed(value, xxh3_64(key)) >> 11)
    }
}
