//! Which keys the evidence leaves open.
//!
//! A guess may be a late copy of a request that no survivor has, so neither slots nor clocks prove its place. Only a client's own
//! sequence numbers order two guesses. A key is therefore open if guesses of two clients give it different values, or if a guess writes
//! it whose outcome depends on anything that another guess, or a missing write, may have changed.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound;

use base64::Engine;
use base64::engine::general_purpose::STANDARD;
use bytes::Bytes;
use quorumline_state::{Entry, Keys, Operation, RequestKey, SETTINGS_KEY, is_control_key};
use serde_json::{Value, json};

use crate::describe;

/// What an operator must accept before the survivors are given up.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Doubts {
    /// A line for what is known to be missing, and one for each open key or stream.
    pub notes: Vec<String>,
    /// A JSON object for each value that an open key may have had last, unless it was purged.
    pub values: Vec<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Reason {
    Order,
    Condition,
    Refused,
    Unproven,
    Broken,
    Restricted,
}

impl Reason {
    fn text(self) -> &'static str {
        match self {
            Self::Order => "the order of its last writes is unknown",
            Self::Condition => "a condition or a right of a write cannot be judged",
            Self::Refused => "a write is refused here that may have been acknowledged",
            Self::Unproven => "a write is left out, since it may be only the end of another's value",
            Self::Broken => "a write is left out, since a part of its large object is missing",
            Self::Restricted => {
                "a write may have come before or after a purge or a change of rights in the archive"
            }
        }
    }
}

/// A request that is not exact.
pub struct Guess {
    pub key: RequestKey,
    pub operation: Operation,
    pub outcome: String,
    /// As in [`crate::order::Attempt`].
    pub rank: usize,
    /// What is known to be in doubt without a look at the other guesses.
    pub reason: Option<Reason>,
}

#[derive(Default)]
struct Key {
    /// What it held before the first guess.
    before: Option<Bytes>,
    /// Each guess that would write it, on any branch, and the value.
    writes: Vec<(usize, Option<Bytes>)>,
    /// So many guesses came before its last purge.
    purged: Option<usize>,
    /// The guesses that have made an entry for it. `None` stands for an expiry.
    changed_by: Vec<Option<usize>>,
    reasons: BTreeSet<Reason>,
}

/// Entries without a key are under the empty one.
#[derive(Default)]
pub struct Guesses {
    all: Vec<Guess>,
    keys: BTreeMap<Bytes, Key>,
    has_ended_lease: bool,
}

/// The single keys that it may put or delete.
pub fn writes(operation: &Operation) -> Vec<(Bytes, Option<Bytes>)> {
    let named = operation.writes().map(|write| (write.key.clone().unwrap_or_default(), write.value.clone()));
    let deleted = deletes(operation).into_iter().filter_map(|keys| match keys {
        Keys::One(key) => Some((key, None)),
        Keys::Range(_) => None,
    });
    named.chain(deleted).collect()
}

fn deletes(operation: &Operation) -> Vec<Keys> {
    match operation {
        Operation::Txn { txn, .. } | Operation::RollBack { txn, .. } => txn.all_deleted().cloned().collect(),
        Operation::Purge { key } => vec![Keys::One(key.clone())],
        _ => Vec::new(),
    }
}

/// The keys on which its outcome depends, and whether it depends on a lease.
fn inputs(operation: &Operation) -> (Vec<Keys>, bool) {
    let is_tied = operation.writes().any(|write| write.named_lease().is_some());
    match operation {
        Operation::Append(batch) => {
            let keys = batch.conditions.iter().map(|it| Keys::One(it.key.clone()));
            (keys.collect(), is_tied || batch.holding.is_some())
        }
        Operation::Txn { txn, holding, .. } => {
            let kept = txn.all_ops().filter_map(|op| match op {
                quorumline_state::Op::Put { write, keeps_value, keeps_lease }
                    if *keeps_value || *keeps_lease =>
                {
                    write.key.clone().map(Keys::One)
                }
                quorumline_state::Op::Delete { keys, limit: Some(_) } => Some(keys.clone()),
                _ => None,
            });
            (txn.all_compares().map(|it| it.keys.clone()).chain(kept).collect(), is_tied || holding.is_some())
        }
        Operation::Retain { seen: Some(_), .. } => (vec![Keys::One(SETTINGS_KEY.into())], false),
        Operation::RollBack { roll_back, holding, .. } => (vec![roll_back.keys.clone()], holding.is_some()),
        _ => (Vec::new(), false),
    }
}

impl Guesses {
    pub fn has_seen(&self, key: &[u8]) -> bool {
        self.keys.contains_key(key)
    }

    pub fn note_value_before(&mut self, key: Bytes, value: Option<Bytes>) {
        self.keys.entry(key).or_default().before = value;
    }

    /// Adds a request, or an expiry, and the entries that it has made.
    pub fn add(&mut self, guess: Option<Guess>, entries: &[Entry]) {
        let index = guess.as_ref().map(|_| self.all.len());
        self.has_ended_lease |=
            guess.as_ref().is_none_or(|it| {
                matches!(
                    it.operation,
                    Operation::Release { .. } | Operation::Revoke { .. } | Operation::Withdraw { .. }
                )
            }) || entries.iter().any(|it| it.meta.as_ref().is_some_and(|meta| meta.lease_end.is_some()));
        for (key, value) in guess.iter().flat_map(|it| writes(&it.operation)) {
            self.keys.entry(key).or_default().writes.push((self.all.len(), value));
        }
        for entry in entries {
            let Some(key) = &entry.key else { continue };
            self.keys.entry(key.clone()).or_default().changed_by.push(index);
            if entry.purged_by() != 0 {
                self.erase(key);
            }
        }
        self.all.extend(guess);
    }

    /// No value that the key has had so far may be saved.
    pub fn erase(&mut self, key: &[u8]) {
        let count = self.all.len();
        self.keys.get_mut(key).into_iter().for_each(|it| it.purged = Some(count));
    }

    pub fn doubt(&mut self, key: &Bytes, reason: Reason) {
        self.keys.entry(key.clone()).or_default().reasons.insert(reason);
    }

    fn within(&self, keys: &Keys) -> impl Iterator<Item = (&Bytes, &Key)> {
        let (start, end) = match keys {
            Keys::One(key) => (key, Bound::Included(key)),
            Keys::Range(range) => {
                let end = range.end.as_ref().map(|end| end.max(&range.start));
                (&range.start, end.map_or(Bound::Unbounded, Bound::Included))
            }
        };
        let spanned = self.keys.range::<Bytes, _>((Bound::Included(start), end));
        spanned.filter(|(key, _)| !key.is_empty() && keys.contains(key))
    }

    /// A line for each stream whose retention is open. `reasons` has one for each guess.
    fn open_streams(&self, reasons: &[Option<Reason>]) -> Vec<String> {
        let mut streams = BTreeMap::<_, Vec<_>>::new();
        for (guess, reason) in self.all.iter().zip(reasons) {
            if let Operation::Retain { prefix, retention, .. } = &guess.operation {
                streams.entry(prefix).or_default().push((guess, retention, *reason));
            }
        }
        let notes = streams.into_iter().filter_map(|(prefix, changes)| {
            let mut all = BTreeSet::from_iter(changes.iter().filter_map(|(.., reason)| *reason));
            let (first, first_retention, _) = changes[0];
            let is_ordered = changes.iter().all(|(it, ..)| it.key.id.client == first.key.id.client)
                && changes.is_sorted_by_key(|(it, ..)| it.rank);
            if !is_ordered && changes.iter().any(|(_, retention, _)| *retention != first_retention) {
                all.insert(Reason::Order);
            }
            let why = Vec::from_iter(all.iter().map(|it| it.text())).join("; ");
            (!all.is_empty())
                .then(|| format!("The retention of the stream {}: {why}.", describe::quoted(prefix)))
        });
        notes.collect()
    }

    /// Also returns the open keys.
    pub fn finish(mut self, missing: Vec<String>) -> (Doubts, BTreeSet<Bytes>) {
        for index in 0..self.all.len() {
            for range in deletes(&self.all[index].operation).iter().filter(|it| matches!(it, Keys::Range(_)))
            {
                for key in Vec::from_iter(self.within(range).map(|(key, _)| key.clone())) {
                    self.keys.entry(key).or_default().writes.push((index, None));
                }
            }
        }
        self.keys.values_mut().for_each(|it| it.writes.sort_by_key(|(by, _)| *by));
        let changes_rights = self.keys.iter().any(|(key, it)| is_control_key(key) && !it.writes.is_empty());
        let reasons = Vec::from_iter((0..self.all.len()).map(|index| {
            let Guess { key, operation, reason, .. } = &self.all[index];
            let (keys, needs_lease) = inputs(operation);
            let is_contested = |(_, it): (_, &Key)| {
                it.writes.iter().any(|(by, _)| *by != index)
                    || it.changed_by.iter().any(|by| *by != Some(index))
            };
            let is_open = !missing.is_empty() && (needs_lease || !keys.is_empty())
                || needs_lease && self.has_ended_lease
                || changes_rights && !key.service.is_root()
                || keys.iter().any(|keys| self.within(keys).any(is_contested));
            reason.or(is_open.then_some(Reason::Condition))
        }));

        let (mut doubts, mut open) = (Doubts { notes: missing, values: Vec::new() }, BTreeSet::new());
        for (key, Key { before, writes, purged, reasons: known, .. }) in &self.keys {
            let mut all = known.clone();
            all.extend(writes.iter().filter_map(|(by, _)| reasons[*by]));
            let author = |by: &usize| (&self.all[*by].key.service, self.all[*by].key.id.client);
            let has_authors = writes.iter().any(|(by, _)| author(by) != author(&writes[0].0));
            // One client's writes are in doubt only if they may have overtaken each other.
            let is_reordered = !writes.is_sorted_by_key(|(by, _)| self.all[*by].rank);
            if !key.is_empty()
                && (has_authors || is_reordered)
                && writes.iter().any(|(_, value)| *value != writes[0].1)
            {
                all.insert(Reason::Order);
            }
            if all.is_empty() {
                continue;
            }
            let name = if key.is_empty() { "Entries without a key".into() } else { describe::quoted(key) };
            let why = Vec::from_iter(all.iter().map(|it| it.text())).join("; ");
            doubts.notes.push(format!("{name}: {why}."));
            open.insert(key.clone());
            if let Some(value) = before.as_ref().filter(|_| purged.is_none()) {
                doubts.values.push(to_json(key, Some(value), json!({ "outcome": "before the guesses" })));
            }
            for (by, value) in writes.iter().filter(|(by, _)| *by >= purged.unwrap_or(0)) {
                let Guess { key: RequestKey { service, id, .. }, outcome, .. } = &self.all[*by];
                let about =
                    json!({ "id": describe::id(*id), "service": service.as_str(), "outcome": outcome });
                doubts.values.push(to_json(key, value.as_ref(), about));
            }
        }
        doubts.notes.extend(self.open_streams(&reasons));
        // A range that it has not deleted here has no entries to name.
        for (guess, reason) in self.all.iter().zip(reasons) {
            for keys in deletes(&guess.operation) {
                if let (Keys::Range(range), Some(reason)) = (keys, reason) {
                    let start = describe::quoted(&range.start);
                    doubts.notes.push(format!("The range from {start}: {}.", reason.text()));
                }
            }
        }
        (doubts, open)
    }
}

/// As the HTTP interface shows an entry.
fn to_json(key: &[u8], value: Option<&Bytes>, mut json: Value) -> String {
    let mut set = |name: &str, bytes: &[u8]| match str::from_utf8(bytes) {
        Ok(text) => json[name] = text.into(),
        Err(_) => json[format!("{name}_base64")] = STANDARD.encode(bytes).into(),
    };
    if !key.is_empty() {
        set("key", key);
    }
    match value {
        Some(value) => set("value", value),
        None => json["deleted"] = true.into(),
    }
    json.to_string()
}
