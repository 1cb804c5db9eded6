//! The order in which one service's clients, or its pages of outcomes, are evicted.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::format::Rules;
use crate::{Malformed, ServiceName, rows};

/// This part of what a service holds is reserved for its sources, in equal shares. If it were all, idle sources would keep their old
/// clients while a rush at another evicted its own, and the watermark would pass those that have yet to send. It is part of the rules.
const RESERVED_ONE_IN: usize = 4;

/// The follower that forwarded a request, or `None` if its author called a replica directly.
pub(crate) type Source = Option<ServiceName>;

/// When an item was last written, by the table's clock.
///
/// A write does not move the item in its list, since that would cost two B-tree operations for each request.
/// The item is moved only when it comes up for eviction, which gives the same order of evictions.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[serde(from = "u64")]
pub(super) struct Age {
    pub written_at: u64,
    #[serde(skip)]
    listed_at: u64,
}

impl From<u64> for Age {
    fn from(written_at: u64) -> Self {
        Self { written_at, listed_at: written_at }
    }
}

impl Age {
    /// The item's new place in its list, if it has been written since it was listed.
    pub fn relist(&mut self) -> Option<u64> {
        (std::mem::replace(&mut self.listed_at, self.written_at) != self.written_at)
            .then_some(self.written_at)
    }
}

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

impl<T: Ord + Copy> List<T> {
    /// The least recently written item and its time, if that is `before` this one.
    fn oldest(&mut self, before: u64, mut relist: impl FnMut(&T) -> Option<u64>) -> Option<(u64, T)> {
        loop {
            let first = *self.by_age.first().filter(|(listed_at, _)| *listed_at < before)?;
            let Some(listed_at) = relist(&first.1) else { return Some(first) };
            self.by_age.pop_first();
            self.by_age.insert((listed_at, first.1));
        }
    }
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

    /// The least recently written item of the sources that hold more than is reserved for them, or else of the heaviest.
    /// `relist` is given each candidate, and calls [`Age::relist`] on its age.
    pub fn next_to_evict(&mut self, rules: Rules, mut relist: impl FnMut(&T) -> Option<u64>) -> Option<T> {
        let (mut oldest, mut before) = (None, u64::MAX);
        if rules >= Rules::V0_5 && self.lists.len() > 1 {
            let reserved = self.weight / (RESERVED_ONE_IN * self.lists.len());
            for list in self.lists.values_mut().filter(|list| list.weight > reserved && list.by_age.len() > 1)
            {
                if let Some((written_at, item)) = list.oldest(before, &mut relist) {
                    (oldest, before) = (Some(item), written_at);
                }
            }
        }
        oldest.or_else(|| {
            Some(self.lists.values_mut().max_by_key(|list| list.weight)?.oldest(before, relist)?.1)
        })
    }

    pub fn insert(&mut self, source: &Source, age: Age, item: T, weight: usize) {
        let list = self.lists.entry(source.clone()).or_insert(List { by_age: BTreeSet::new(), weight: 0 });
        list.by_age.insert((age.listed_at, item));
        list.weight += weight;
        self.weight += weight;
    }

    pub fn add_weight(&mut self, source: &Source, added: usize) {
        self.lists.get_mut(source).expect("the item is listed").weight += added;
        self.weight += added;
    }

    pub fn subtract_weight(&mut self, source: &Source, subtracted: usize) {
        self.lists.get_mut(source).expect("the item is listed").weight -= subtracted;
        self.weight -= subtracted;
    }

    pub fn remove(&mut self, source: &Source, age: Age, item: T, weight: usize) {
        let list = self.lists.get_mut(source).expect("the item is listed");
        list.by_age.remove(&(age.listed_at, item));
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
