//! The log and its keyed view, as the machine sees them.

use std::collections::BTreeMap;
use std::convert::Infallible;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{Charge, Fence, Payer};

/// One record of the log.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Entry {
    /// Positions are dense and start at 1.
    pub position: u64,
    /// Never empty.
    pub key: Option<Bytes>,
    /// `None` deletes the key.
    pub value: Option<Bytes>,
    /// The command that made this entry also made the next. Readers must see both or neither.
    pub continued: bool,
    /// Set if the entry acquires a lease on its key, or is the holder's update of that key. An observer of an election
    /// could not otherwise tell an update from a new leader.
    pub fence: Option<Fence>,
}

/// What the keyed view knows of a key's latest entry without reading its value.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Latest {
    pub position: u64,
    /// `None` for an entry that was written before there were quotas.
    pub charge: Option<Charge>,
}

/// Where entries go. An error is fatal: the machine must then be loaded again from a checkpoint.
pub trait Ledger {
    type Error;

    /// The key's latest entry, or `None` if it is absent or deleted.
    fn latest(&mut self, key: &[u8]) -> Result<Option<Latest>, Self::Error>;

    /// Adds the next entry to the log and, if it has a key, to the keyed view. Only an entry with a key
    /// and a value has a payer.
    fn append(&mut self, entry: Entry, payer: Option<Payer>) -> Result<(), Self::Error>;
}

/// The plainest ledger, to compare cleverer ones with.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct MemoryLedger {
    pub log: Vec<Entry>,
    pub keys: BTreeMap<Bytes, Entry>,
    /// By position.
    pub charges: BTreeMap<u64, Charge>,
}

impl Ledger for MemoryLedger {
    type Error = Infallible;

    fn latest(&mut self, key: &[u8]) -> Result<Option<Latest>, Infallible> {
        let position = self.keys.get(key).map(|entry| entry.position);
        Ok(position.map(|position| Latest { position, charge: self.charges.get(&position).copied() }))
    }

    fn append(&mut self, entry: Entry, payer: Option<Payer>) -> Result<(), Infallible> {
        match (&entry.key, &entry.value) {
            (Some(key), Some(value)) => {
                let bytes = Charge::bytes_of(key, value);
                self.charges.extend(payer.map(|payer| (entry.position, Charge { payer, bytes })));
                self.keys.insert(key.clone(), entry.clone());
            }
            (Some(key), None) => drop(self.keys.remove(key)),
            (None, _) => {}
        }
        self.log.push(entry);
        Ok(())
    }
}
