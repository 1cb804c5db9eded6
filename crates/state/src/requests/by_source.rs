//! The order in which one service's clients, or its pages of outcomes, are evicted.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::{Malformed, ServiceName, rows};

/// The follower that forwarded a request, or `None` if its author called a replica directly.
pub(crate) type Source = Option<ServiceName>;

/// One least-recently-written list for each source that has any item.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct BySource<T> {
    lists: BTreeMap<Source, List<T>>,
    weight: usize,
}

#[derive(Clone, Debug, PartialEq, Eq)]
struct List<T> {
    by_age: BTreeSet<(u64, T)>,
    weight: usize,
}

impl<T> Default for BySource<T> {
    fn default() -> Self {
        Self { lists: BTreeMap::new(), weight: 0 }
    }
}

impl<T: Ord + Copy> BySource<T> {
    pub fn weight(&self) -> usize {
        self.weight
    }

    pub fn weight_of(&self, source: &Source) -> usize {
        self.lists.get(source).map_or(0, |list| list.weight)
    }

    /// The oldest item of the heaviest source.
    pub fn next_to_evict(&self) -> Option<T> {
        Some(self.lists.values().max_by_key(|list| list.weight)?.by_age.first()?.1)
    }

    pub fn insert(&mut self, source: &Source, written_at: u64, item: T, weight: usize) {
        let list = self.lists.entry(source.clone()).or_insert(List { by_age: BTreeSet::new(), weight: 0 });
        list.by_age.insert((written_at, item));
        list.weight += weight;
        self.weight += weight;
    }

    /// Moves an item to the young end of its list, and adds to its weight.
    pub fn touch(&mut self, source: &Source, written_at: &mut u64, clock: u64, item: T, added: usize) {
        self.lists.get_mut(source).expect("the item is listed").by_age.remove(&(*written_at, item));
        self.insert(source, clock, item, added);
        *written_at = clock;
    }

    pub fn remove(&mut self, source: &Source, written_at: u64, item: T, weight: usize) {
        let list = self.lists.get_mut(source).expect("the item is listed");
        list.by_age.remove(&(written_at, item));
        list.weight -= weight;
        self.weight -= weight;
        if list.by_age.is_empty() {
            self.lists.remove(source);
        }
    }
}

/// A follower's name comes after the rest of the row, so that a row without one is as earlier releases wrote it.
pub(super) fn encode_row(value: &impl Serialize, source: &Source) -> Bytes {
    source.as_ref().map_or_else(|| rows::encode(value), |follower| rows::encode(&(value, follower)))
}

pub(super) fn decode_row<T: DeserializeOwned>(row: &[u8]) -> Result<(T, Source), Malformed> {
    let (value, rest) = rows::decode_prefix(row)?;
    Ok((value, (!rest.is_empty()).then(|| rows::decode(rest)).transpose()?))
}
