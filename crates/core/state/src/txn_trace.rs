//! What the log remembers of a transaction.

use serde::{Deserialize, Serialize};

/// With the transaction itself, this says which operations were carried out, and the position that the log had before each.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Trace {
    /// The position of its first entry. If it wrote none, the position after the state that it saw.
    pub first: u64,
    /// The log's revision after it.
    pub revision: u64,
    /// In the order in which they happened. A put needs none, since it always makes one entry.
    pub steps: Box<[Step]>,
}

/// The order of the variants is part of the format.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Step {
    /// Whether a transaction's comparisons held.
    Chose(bool),
    /// A delete or a rollback made so many entries. `more` says that its limit spared some keys.
    Deleted { count: u32, more: bool },
}
