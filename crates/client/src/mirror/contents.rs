//! A mirror's keys in memory.

use std::collections::BTreeMap;
use std::ops::Bound;
use std::time::Duration;

use bytes::Bytes;
use quorumline_api::{Entry, Mark};

use crate::Session;
use crate::subscription::Claim;

pub type Values = BTreeMap<Bytes, Bytes>;

/// A key's new value, or `None` if it is gone.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Change {
    pub key: Bytes,
    pub value: Option<Bytes>,
}

impl Change {
    /// A copy, because a slice would keep the whole response that it came in alive.
    pub(super) fn of(entry: &Entry) -> Self {
        let value = (!entry.deleted).then(|| Bytes::copy_from_slice(&entry.value));
        Self { key: Bytes::copy_from_slice(entry.key_bytes()), value }
    }

    /// Returns whether it made a difference.
    pub(super) fn apply_to(&self, values: &mut Values) -> bool {
        match &self.value {
            Some(value) => values.insert(self.key.clone(), value.clone()).as_ref() != Some(value),
            None => values.remove(&self.key).is_some(),
        }
    }

    /// What turns the `old` values into the `new`.
    pub(super) fn between(old: &Values, new: &Values) -> Vec<Self> {
        let gone = old.keys().filter(|key| !new.contains_key(*key));
        let differing = new.iter().filter(|(key, value)| old.get(*key) != Some(*value));
        let puts = differing.map(|(key, value)| Self { key: key.clone(), value: Some(value.clone()) });
        gone.map(|key| Self { key: key.clone(), value: None }).chain(puts).collect()
    }
}

/// A mirror's keys, all as of one position between two requests.
#[derive(Default)]
pub struct Contents {
    pub(super) values: Values,
    /// `None` until there is a copy.
    pub(super) session: Option<Session>,
    /// The oldest mark of the log that any node has shown.
    pub(super) origin: Mark,
    /// The latest that the position has reached.
    pub(super) claim: Option<Claim>,
}

impl Contents {
    pub fn get(&self, key: impl AsRef<[u8]>) -> Option<&Bytes> {
        self.values.get(key.as_ref())
    }

    /// The keys that begin with `prefix`, in order, with their values.
    pub fn list(&self, prefix: impl AsRef<[u8]>) -> impl Iterator<Item = (&Bytes, &Bytes)> {
        self.list_from(prefix.as_ref()).take_while(move |(key, _)| key.starts_with(prefix.as_ref()))
    }

    /// Likewise, all keys from this one on.
    pub fn list_from<'a>(&'a self, key: &[u8]) -> impl Iterator<Item = (&'a Bytes, &'a Bytes)> + use<'a> {
        self.values.range::<[u8], _>((Bound::Included(key), Bound::Unbounded))
    }

    /// Whether there is a copy yet, from the file or from the cluster. Until then every key seems absent.
    pub fn is_ready(&self) -> bool {
        self.session.is_some()
    }

    /// It never falls, and it advances while the prefixes are quiet.
    pub fn position(&self) -> u64 {
        self.session.map_or(0, |session| session.position)
    }

    /// The copy has every append that was acknowledged longer ago than this. `None` until a node has confirmed that.
    pub fn staleness(&self) -> Option<Duration> {
        self.claim.map(|claim| claim.age())
    }
}
