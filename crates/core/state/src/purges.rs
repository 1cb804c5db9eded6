//! The keys whose earlier values every store must erase.
//!
//! A purge is a delete with a mark, so followers learn of it from the log. The table is for a store that has skipped that
//! entry, or has since been given files from before it: after a catch-up, a backfill or a restore.
//!
//! From cluster version 5 on, a purge also takes every [part](ObjectPart) that its key has ever had as a large object. It deletes
//! those that exist, and its one row stands for all, since nothing knows the names of the others.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;

use crate::format::Rules;
use crate::leases::State;
use crate::limits::{PURGE_REMEMBERED_MS_MIN, PURGED_PARTS_MAX, PURGES_MAX, TXN_ENTRIES_BYTES_MAX};
use crate::rows::{self, Dirty, Row};
use crate::{Change, Entry, KeyRange, Lease, Malformed, ObjectPart, ServiceName, Text, View, Write};

#[derive(Clone, Debug, Default)]
pub struct Purges {
    /// Each key's latest purge.
    by_key: BTreeMap<Bytes, Purge>,
    last: u64,
}

#[derive(Clone, Debug)]
struct Purge {
    position: u64,
    time_ms: u64,
    /// Whose share it counts against, from cluster version 3 on.
    payer: Option<ServiceName>,
    /// The position of the latest purge that took the key's parts too, or 0.
    of_parts: u64,
}

/// A part that is named by itself is purged alone.
pub(crate) fn takes_parts(key: &[u8], rules: Rules) -> bool {
    rules >= Rules::V0_5 && ObjectPart::of(key).is_none()
}

/// The deletes that purge a key, with its own last. `None` if it has more parts than any upload leaves.
pub(crate) fn deletes<V: View>(
    key: &[u8],
    rules: Rules,
    view: &mut V,
) -> Result<Option<Vec<Write>>, V::Error> {
    let KeyRange { start, end } = KeyRange::of_prefix(ObjectPart::prefix_of(key).into());
    let found = match takes_parts(key, rules) {
        true => view.range(&start, end.as_deref(), PURGED_PARTS_MAX + 1)?,
        false => Vec::new(),
    };
    if found.len() > PURGED_PARTS_MAX || found.len() * key.len() > TXN_ENTRIES_BYTES_MAX * 2 / 3 {
        return Ok(None);
    }
    let is_part = |part: &Bytes| ObjectPart::of(part).is_some_and(|part| part.object == key);
    let parts = found.into_iter().map(|(part, _)| part).filter(is_part);
    Ok(Some(parts.chain([Bytes::copy_from_slice(key)]).map(Write::delete).collect()))
}

/// A purge is not forgotten before the stores have had time to carry it out.
fn is_recent(Purge { time_ms, .. }: &Purge, now_ms: u64) -> bool {
    now_ms.saturating_sub(*time_ms) < PURGE_REMEMBERED_MS_MIN
}

/// The key of which this row holds a value. Only a waiter's place has one.
pub fn key_with_value_in((row, value): &Change) -> Option<Bytes> {
    let Ok(Row::GrantedLease(_)) = rows::decode(row) else { return None };
    let Lease { key, state: State::Waiting(place), .. } = Lease::decode(value.as_ref()?).ok()? else {
        return None;
    };
    place.value.filter(|value| !value.is_empty()).map(|_| key)
}

impl Purges {
    /// The position of the latest purge, or 0.
    pub fn last(&self) -> u64 {
        self.last
    }

    /// The position of the latest purge of the key, or of the object that it is a part of. 0 if none is remembered.
    pub fn position_of(&self, key: &[u8]) -> u64 {
        let of_object = ObjectPart::of(key).and_then(|part| self.by_key.get(part.object));
        self.by_key.get(key).map_or(0, |purge| purge.position).max(of_object.map_or(0, |it| it.of_parts))
    }

    /// Each key whose parts have been purged, and the position before which their values are to be erased.
    pub fn objects(&self) -> impl Iterator<Item = (&Bytes, u64)> {
        self.by_key.iter().map(|(key, purge)| (key, purge.of_parts)).filter(|(_, position)| *position > 0)
    }

    /// Each key, and the position before which its values are to be erased.
    pub fn iter(&self) -> impl Iterator<Item = (&Bytes, u64)> {
        self.by_key.iter().map(|(key, purge)| (key, purge.position))
    }

    /// The same, each with the log's time at that purge.
    pub fn with_times(&self) -> impl Iterator<Item = (&Bytes, u64, u64)> {
        self.by_key.iter().map(|(key, purge)| (key, purge.position, purge.time_ms))
    }

    /// The keys whose latest purge a restore has only repeated.
    pub fn repeated(&self) -> impl Iterator<Item = &Bytes> {
        self.by_key.iter().filter(|(_, it)| it.payer == Some(ServiceName::of_restore())).map(|(key, _)| key)
    }

    /// The keys that have been purged after this position, or `None` if some of them may have been forgotten.
    pub fn since(&self, position: u64) -> Option<BTreeSet<Bytes>> {
        if self.last <= position {
            return Some(BTreeSet::new());
        }
        let later = self.iter().filter(|(_, purge)| *purge > position).map(|(key, _)| key.clone());
        Some(BTreeSet::from_iter(later)).filter(|keys| keys.len() < PURGES_MAX)
    }

    pub(crate) fn has_room(&self, key: &[u8], now_ms: u64) -> bool {
        self.by_key.len() < PURGES_MAX
            || self.by_key.contains_key(key)
            || !self.by_key.values().all(|it| is_recent(it, now_ms))
    }

    /// Of each purge that cannot be forgotten yet.
    pub(crate) fn recent_payers(&self, now_ms: u64) -> impl Iterator<Item = Option<&ServiceName>> {
        self.by_key.values().filter(move |it| is_recent(it, now_ms)).map(|it| it.payer.as_ref())
    }

    /// Call it after the purge's entry has been noted.
    pub(crate) fn charge(&mut self, key: &[u8], payer: &ServiceName) {
        self.by_key.get_mut(key).into_iter().for_each(|purge| purge.payer = Some(payer.clone()));
    }

    /// Call it for each entry of the log, in order.
    pub(crate) fn note(&mut self, entry: &Entry<impl Text>, dirty: &mut Dirty) {
        let Some(key) = entry.key.as_deref().filter(|_| entry.purged_by() == entry.position) else { return };
        let purges_object = entry.meta.as_ref().is_some_and(|meta| meta.place.purges_object);
        let part = ObjectPart::of(key).filter(|_| purges_object);
        let (key, position) = (Bytes::copy_from_slice(part.map_or(key, |part| part.object)), entry.position);
        let of_parts =
            if purges_object { position } else { self.by_key.get(&key).map_or(0, |it| it.of_parts) };
        self.by_key.insert(key.clone(), Purge { position, time_ms: entry.time_ms(), payer: None, of_parts });
        self.last = self.last.max(entry.position);
        dirty.insert(Row::Purge(key));
        if self.by_key.len() > PURGES_MAX {
            let oldest = self.iter().min_by_key(|(_, position)| *position).expect("there are many").0.clone();
            self.by_key.remove(&oldest);
            dirty.insert(Row::Purge(oldest));
        }
    }

    /// So much time has passed while the log's has stood still at `now_ms`.
    pub(crate) fn age(&mut self, ms: u64, now_ms: u64, dirty: &mut Dirty) {
        for (key, purge) in self.by_key.iter_mut().filter(|(_, purge)| is_recent(purge, now_ms)) {
            purge.time_ms = purge.time_ms.saturating_sub(ms);
            dirty.insert(Row::Purge(key.clone()));
        }
    }

    pub(crate) fn rows(&self) -> impl Iterator<Item = Row> {
        self.by_key.keys().cloned().map(Row::Purge)
    }

    pub(crate) fn row(&self, key: &[u8]) -> Option<Bytes> {
        self.by_key.get(key).map(|Purge { position, time_ms, payer, of_parts }| match of_parts {
            0 => rows::encode_with(&(position, time_ms), payer),
            _ => rows::encode(&(position, time_ms, payer, of_parts)),
        })
    }

    pub(crate) fn load(&mut self, key: Bytes, value: &[u8]) -> Result<(), Malformed> {
        let ((position, time_ms), tail) = rows::decode_prefix(value)?;
        let (payer, of_parts) = if tail.is_empty() { (None, 0) } else { rows::decode_with(tail)? };
        self.by_key.insert(key, Purge { position, time_ms, payer, of_parts });
        self.last = self.last.max(position);
        Ok(())
    }
}
