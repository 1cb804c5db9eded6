//! The log and its keyed view, as the machine sees them.

use std::collections::BTreeMap;
use std::convert::Infallible;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

/// One record of the log.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Entry {
    /// Positions are dense and start at 1.
    pub position: u64,
    /// Never empty.
    pub key: Option<Bytes>,
    /// `None` deletes the key.
    pub value: Option<Bytes>,
}

/// Where entries go. An error is fatal: the machine must then be loaded again from a checkpoint.
pub trait Ledger {
    type Error;

    /// The position of the key's latest entry, or `None` if it is absent or deleted.
    fn key_position(&mut self, key: &[u8]) -> Result<Option<u64>, Self::Error>;

    /// Adds the next entry to the log and, if it has a key, to the keyed view.
    fn append(&mut self, entry: Entry) -> Result<(), Self::Error>;
}

/// The plainest ledger, to compare cleverer ones with.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct MemoryLedger {
    pub log: Vec<Entry>,
    pub keys: BTreeMap<Bytes, Entry>,
}

impl Ledger for MemoryLedger {
    type Error = Infallible;

    fn key_position(&mut self, key: &[u8]) -> Result<Option<u64>, Infallible> {
        Ok(self.keys.get(key).map(|entry| entry.position))
    }

    fn append(&mut self, entry: Entry) -> Result<(), Infallible> {
        if let Some(key) = &entry.key {
            match entry.value {
                Some(_) => self.keys.insert(key.clone(), entry.clone()),
                None => self.keys.remove(key),
            };
        }
        self.log.push(entry);
        Ok(())
    }
}
