//! The latest changes of the keys under `.rights/`, each with what undoes it.
//!
//! No outcome depends on this table. An archive gets it with the rights, and so learns of each grant and removal that happened
//! between two of its pieces, or before its job reached a successor.

use std::collections::BTreeMap;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::rights::is_rights_key;
use crate::rows::{self, Dirty, Row};
use crate::{Limits, Malformed, RightsKeys, View, Write};

/// Its encoding is part of an archive's format.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RightsChanges {
    /// It has every change after this position.
    from: u64,
    /// Each request's encoded list of [`Undo`], by its last position.
    requests: BTreeMap<u64, Bytes>,
    #[serde(skip)]
    bytes: usize,
}

/// A key, and the value that it had. That is given as the lengths of the start and the end which it shares with the new value, and
/// the bytes between them, since a long list changes by one line at a time.
type Undo = (Bytes, Option<(usize, usize, Bytes)>);

/// What a request is about to change.
pub(crate) struct Undos(Vec<Undo>);

impl Undos {
    pub fn of<V: View>(writes: &[Write], view: &mut V) -> Result<Option<Self>, V::Error> {
        if !writes.iter().any(|write| write.key.as_deref().is_some_and(is_rights_key)) {
            return Ok(None);
        }
        let keyed = writes.iter().filter_map(|write| Some((write.key.as_ref()?, &write.value)));
        let mut undos = Vec::new();
        for (key, new) in BTreeMap::from_iter(keyed.filter(|(key, _)| is_rights_key(key))) {
            let old = view.latest(key)?.map(|latest| view.value(key, &latest)).transpose()?;
            if old != *new {
                undos.push((key.clone(), old.map(|old| difference(old, new.as_deref().unwrap_or_default()))));
            }
        }
        Ok((!undos.is_empty()).then_some(Self(undos)))
    }
}

fn difference(old: Bytes, new: &[u8]) -> (usize, usize, Bytes) {
    let start = old.iter().zip(new).take_while(|(old, new)| old == new).count();
    let end = old[start..].iter().rev().zip(new[start..].iter().rev()).take_while(|(a, b)| a == b).count();
    (start, end, old.slice(start..old.len() - end))
}

impl RightsChanges {
    /// The position after which no change is missing.
    pub fn complete_from(&self) -> u64 {
        self.from
    }

    /// The last position of each request that has changed rights.
    pub fn positions(&self) -> impl DoubleEndedIterator<Item = u64> {
        self.requests.keys().copied()
    }

    /// The table as it was at this position, or `None` if that is forgotten.
    pub fn up_to(&self, position: u64) -> Option<Self> {
        let requests = self.requests.range(..=position).map(|(at, undos)| (*at, undos.clone()));
        (self.from <= position).then(|| Self { from: self.from, requests: requests.collect(), bytes: 0 })
    }

    /// Turns the rights after the request at this position into those before it. Returns the values that the request has written.
    pub fn undo(&self, at: u64, rights: &mut RightsKeys) -> Result<Vec<(Bytes, Option<Bytes>)>, Malformed> {
        let undos: Vec<Undo> = rows::decode(self.requests.get(&at).ok_or(Malformed::Garbled)?)?;
        let undo = |(key, old): Undo| {
            let new = rights.remove(&key);
            if let Some((start, end, between)) = old {
                let new = new.as_deref().unwrap_or_default();
                let (start, rest) = new.split_at_checked(start).ok_or(Malformed::Garbled)?;
                let end = &rest[rest.len().checked_sub(end).ok_or(Malformed::Garbled)?..];
                rights.insert(key.clone(), [start, &between, end].concat().into());
            }
            Ok((key, new))
        };
        undos.into_iter().map(undo).collect()
    }

    /// No change up to this position was noted.
    pub(crate) fn begin_at(&mut self, position: u64, dirty: &mut Dirty) {
        if position > 0 {
            self.from = position;
            dirty.insert(Row::RightsChangesFrom);
        }
    }

    pub(crate) fn note(&mut self, position: u64, Undos(undos): Undos, limits: &Limits, dirty: &mut Dirty) {
        let (count_max, bytes_max) = limits.rights_changes_max();
        self.insert(position, rows::encode(&undos));
        dirty.insert(Row::RightsChange(position));
        while self.requests.len() > count_max || self.bytes > bytes_max {
            let (oldest, undos) = self.requests.pop_first().expect("it is over its limit");
            self.bytes -= undos.len();
            dirty.insert(Row::RightsChange(oldest));
            self.begin_at(oldest, dirty);
        }
    }

    fn insert(&mut self, position: u64, undos: Bytes) {
        self.bytes += undos.len();
        self.requests.insert(position, undos);
    }

    pub(crate) fn rows(&self) -> impl Iterator<Item = Row> {
        self.positions().map(Row::RightsChange).chain((self.from > 0).then_some(Row::RightsChangesFrom))
    }

    pub(crate) fn row(&self, row: &Row) -> Option<Bytes> {
        match row {
            Row::RightsChange(position) => self.requests.get(position).cloned(),
            _ => Some(rows::encode(&self.from)),
        }
    }

    pub(crate) fn load(&mut self, row: &Row, value: &[u8]) -> Result<(), Malformed> {
        match row {
            Row::RightsChange(position) => {
                rows::decode::<Vec<Undo>>(value)?;
                self.insert(*position, Bytes::copy_from_slice(value));
            }
            _ => self.from = rows::decode(value)?,
        }
        Ok(())
    }
}
