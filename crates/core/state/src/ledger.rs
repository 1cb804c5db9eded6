//! The log and its keyed view, as the machine sees them.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::ops::Bound;

use bytes::Bytes;

use crate::{Charge, Entry, LeaseId, Meta, Payer, Text};

/// What the keyed view knows of a key's latest entry without reading its value. See [`Meta`] for the fields.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Latest {
    pub position: u64,
    pub revision: u64,
    pub create_revision: u64,
    pub version: u64,
    pub lease: Option<LeaseId>,
    /// `None` for an entry that was written before there were quotas.
    pub charge: Option<Charge>,
}

impl Latest {
    #[inline]
    pub fn of(entry: &Entry<impl Text>, charge: Option<Charge>) -> Self {
        match entry.meta {
            Some(Meta { revision, create_revision, version, lease, .. }) => {
                Self { position: entry.position, revision, create_revision, version, lease, charge }
            }
            None => Self::without_meta(entry.position, charge),
        }
    }

    /// The view of a put that was written before entries had metadata.
    pub fn without_meta(position: u64, charge: Option<Charge>) -> Self {
        Self { position, revision: position, create_revision: position, version: 1, lease: None, charge }
    }
}

/// The keys at one moment. What it answers depends only on the log, never on how a store has arranged or trimmed that.
pub trait View {
    type Error;

    /// The key's latest entry, or `None` if it is absent or deleted.
    fn latest(&mut self, key: &[u8]) -> Result<Option<Latest>, Self::Error>;

    /// The value of the entry that [`Self::latest`] or [`Self::range`] has just named.
    fn value(&mut self, key: &[u8], latest: &Latest) -> Result<Bytes, Self::Error>;

    /// The first `count` keys that exist from `start` on and before `end`, in order. Fewer only if there are no more.
    fn range(
        &mut self,
        start: &[u8],
        end: Option<&[u8]>,
        count: usize,
    ) -> Result<Vec<(Bytes, Latest)>, Self::Error>;
}

/// Where entries go. Its view includes every entry that has been appended.
///
/// An error is fatal: the machine must then be loaded again from a checkpoint.
pub trait Ledger: View {
    /// Adds the next entry to the log and, if it has a key, to the keyed view. Only an entry with a key
    /// and a value has a payer.
    fn append(&mut self, entry: Entry, payer: Option<Payer>) -> Result<(), Self::Error>;

    /// The same for an entry whose bytes are still the command's.
    fn append_lent(&mut self, entry: &Entry<&[u8]>, payer: Option<Payer>) -> Result<(), Self::Error> {
        self.append(entry.copied(), payer)
    }

    /// A hint that these keys are about to be looked up. It changes no answer.
    fn prefetch(&self, _keys: &[&[u8]]) {}
}

/// The plainest ledger, to compare cleverer ones with.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct MemoryLedger {
    pub log: Vec<Entry>,
    pub keys: BTreeMap<Bytes, Entry>,
    /// By position.
    pub charges: BTreeMap<u64, Charge>,
}

impl MemoryLedger {
    fn latest_of(&self, entry: &Entry) -> Latest {
        Latest::of(entry, self.charges.get(&entry.position).copied())
    }
}

impl View for MemoryLedger {
    type Error = Infallible;

    fn latest(&mut self, key: &[u8]) -> Result<Option<Latest>, Infallible> {
        Ok(self.keys.get(key).map(|entry| self.latest_of(entry)))
    }

    fn value(&mut self, key: &[u8], _: &Latest) -> Result<Bytes, Infallible> {
        Ok(self.keys[key].value.clone().expect("a key that exists has a value"))
    }

    fn range(
        &mut self,
        start: &[u8],
        end: Option<&[u8]>,
        count: usize,
    ) -> Result<Vec<(Bytes, Latest)>, Infallible> {
        let from = self.keys.range::<[u8], _>((Bound::Included(start), Bound::Unbounded));
        let within = from.take_while(|(key, _)| end.is_none_or(|end| key[..] < *end));
        Ok(within.take(count).map(|(key, entry)| (key.clone(), self.latest_of(entry))).collect())
    }
}

impl Ledger for MemoryLedger {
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
