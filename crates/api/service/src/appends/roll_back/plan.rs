//! Planning a rollback from a replica's store.
//!
//! The plan depends only on the keys at two positions: the target, and the one that the caller saw.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use bytes::Bytes;
use quorumline_api::compare::{Operand, Relation};
use quorumline_api::roll_back::To;
use quorumline_api::*;
use quorumline_port::errors::invalid;
use quorumline_port::{Caller, Charge};
use quorumline_state::limits::{
    ALLOWANCE_MAX, ALLOWANCE_PER_KEY, BATCH_BYTES_MAX, BATCH_CONDITIONS_MAX, BATCH_WRITES_MAX,
};
use quorumline_state::{LeaseId, Machine};
use quorumline_store::{self as store, Store};
use xxhash_rust::xxh3::xxh3_64;

use crate::limits::PART_OVERHEAD_BYTES;
use crate::reads::Reads;
use crate::role::with_machine;
use crate::txn::translate;

const PURGED: &str = "has been purged";
const MAY_BE_LOCK: &str = "was deleted under release 0.1.0, which did not record whether it had a lease. Put it back by hand, or leave it out";

/// Keys that the rollback leaves alone are compared one by one up to this size, which is what notices their deletion.
const UNCHANGED_KEY_BYTES_MAX: usize = 256 << 10;

/// Each key's position, and whether it has a lease.
type Versions = BTreeMap<Bytes, (u64, bool)>;

pub struct Planner<'a> {
    pub reads: &'a Reads,
    pub caller: &'a Caller,
    /// Takes a position within a request as it is, like release 0.2.0. This is only for recognising what that has written.
    pub splits_requests: bool,
}

pub struct Plan {
    /// Its comparisons notice most writes, and stand in for a guard where there is none.
    pub txn: Txn,
    _held: Charge,
}

impl Plan {
    pub fn changes(&self) -> Result<Vec<quorumline_state::Op>, Error> {
        Ok(translate::txn(Txn { then: self.txn.then.clone(), ..Txn::new() })?.then)
    }
}

/// Records an overtaken rollback under its ID where there are no guards, so that no other attempt can be applied. It depends
/// on the wish alone, and its comparisons contradict each other.
pub fn failing(wish: &RollBack) -> Txn {
    let compare = |relation, operand| Compare::new(wish.keys.clone().unwrap_or_default(), relation, operand);
    let hash = (xxh3_64(&prost::Message::encode_to_vec(wish)) >> 1).cast_signed();
    Txn::new()
        .when(compare(Relation::Equal, Operand::Position(hash)))
        .when(compare(Relation::Less, Operand::Position(hash)))
}

pub fn is_purged(error: &Error) -> bool {
    error.code() == Code::Invalid && error.message.ends_with(PURGED)
}

fn refusal(key: &[u8], why: &str) -> Error {
    invalid(format!("not rolled back: {:?} {why}", String::from_utf8_lossy(key)))
}

fn too_large() -> Error {
    const MESSAGE: &str = "not rolled back: one rollback can look at about 50,000 keys, and change 999 of them and 4 MiB. \
        Roll back narrower prefixes";
    Error::new(Code::TooManyKeys, MESSAGE)
}

impl Planner<'_> {
    /// The wish must be valid.
    pub async fn plan(&self, wish: &RollBack) -> Result<Plan, Error> {
        self.plan_as_of(wish, self.seen(wish).await?).await
    }

    /// The position at which the keys were seen.
    pub async fn seen(&self, wish: &RollBack) -> Result<u64, Error> {
        let seen = self.locate(&wish.keys.clone().unwrap_or_default(), wish.seen_position, 0).await?;
        match wish.to {
            Some(To::ToPosition(position)) if position > seen => {
                Err(invalid(format!("position {position} is after the keys were seen, at {seen}")))
            }
            _ => Ok(seen),
        }
    }

    pub async fn is_written_since(&self, wish: &RollBack, seen: u64) -> Result<bool, Error> {
        for part in translate::keys(wish.keys.as_ref())?.parts() {
            let mut next = Some(part.start.to_vec());
            while let Some(start) = next {
                let end = part.end.clone();
                let look = move |store: &Store| {
                    store.is_written_after(store::Keys { start: &start, end: end.as_deref() }, seen)
                };
                let (false, rest) = self.reads.reader.read_in_turn(self.caller, look).await? else {
                    return Ok(true);
                };
                next = rest;
            }
        }
        Ok(false)
    }

    pub async fn plan_as_of(&self, wish: &RollBack, seen: u64) -> Result<Plan, Error> {
        let keys = wish.keys.clone().unwrap_or_default();
        let to = match wish.to.expect("the wish is valid") {
            To::ToPosition(position) => position,
            To::ToTimeMs(time_ms) => self.locate(&keys, None, time_ms.max(1)).await?.min(seen),
        };
        let ((then, _held_then), (now, _held_now)) =
            (self.versions(&keys, to).await?, self.versions(&keys, seen).await?);
        let is_leased =
            |key: &Bytes| [&then, &now].iter().any(|it| it.get(key).is_some_and(|(_, leased)| *leased));
        // Undoing a grant must not give a stolen key its rights back.
        let is_meant = |key: &&Bytes| {
            *key != quorumline_state::REVOKED_KEY || matches!(keys.kind, Some(keys::Kind::Key(_)))
        };
        let all = then.keys().chain(now.keys()).filter(is_meant);
        let written =
            BTreeSet::from_iter(all.filter(|key| then.get(*key) != now.get(*key) && !is_leased(key)));
        let _held = self.caller.charge(if written.is_empty() { 0 } else { BATCH_BYTES_MAX });
        let (ops, has_spared) = self.changes(&Vec::from_iter(written), (to, &then), seen).await?;
        if matches!(&keys.kind, Some(keys::Kind::Key(key)) if is_leased(key) || has_spared) {
            return Err(invalid("not rolled back: the key has a lease, or had one then"));
        }

        let is_at = |key: &Bytes| {
            let position = now.get(key).map_or(0, |(position, _)| *position);
            Compare::new(Keys::one(key), Relation::Equal, Operand::Position(position.cast_signed()))
        };
        let mut bytes = 0;
        let unchanged = now.keys().filter(|key| !ops.contains_key(*key)).take_while(|key| {
            bytes += key.len();
            bytes <= UNCHANGED_KEY_BYTES_MAX
        });
        let none_later = Compare::new(keys, Relation::Less, Operand::Position(seen.cast_signed() + 1));
        let compares = [none_later].into_iter().chain(ops.keys().chain(unchanged).map(is_at));
        let compares = compares.take(BATCH_CONDITIONS_MAX).collect();
        let txn = Txn { compares, then: ops.into_values().collect(), otherwise: Vec::new() };
        Ok(Plan {
            _held: self.caller.charge(prost::Message::encoded_len(&txn) + txn.parts() * PART_OVERHEAD_BYTES),
            txn,
        })
    }

    /// The operation for each key that differs, and whether any was spared for a lease that its entries do not name. One that
    /// was written again with the same value is left alone. Only the values that are put back count, and are kept in memory.
    async fn changes(
        &self,
        mut written: &[&Bytes],
        (to, then): (u64, &Versions),
        seen: u64,
    ) -> Result<(BTreeMap<Bytes, Op>, bool), Error> {
        let (mut ops, mut bytes, mut has_spared) = (BTreeMap::new(), 0, false);
        let (mut olds, mut news) = (VecDeque::new(), VecDeque::new());
        while let [key, rest @ ..] = written {
            for (entries, at) in [(&mut olds, to), (&mut news, seen)] {
                if entries.is_empty() {
                    *entries = self.entries(written, then, at).await?;
                }
            }
            written = rest;
            let (old, new) = (olds.pop_front().flatten(), news.pop_front().flatten());
            if self.has_unnamed_lease(key, old.as_ref(), new.as_ref()).await? {
                has_spared = true;
                continue;
            }
            let op = match old {
                None => DeleteOp::new(Keys::one(key)).into(),
                Some(old) if self.is_purged(key, &old)? => return Err(refusal(key, PURGED)),
                Some(old) if new.is_some_and(|new| new.value == old.value) => continue,
                Some(old) => {
                    bytes += old.value.len();
                    PutOp::new(key, Bytes::copy_from_slice(&old.value)).into()
                }
            };
            bytes += key.len();
            ops.insert((*key).clone(), op);
            if ops.len() >= BATCH_WRITES_MAX || bytes > BATCH_BYTES_MAX {
                return Err(too_large());
            }
        }
        Ok((ops, has_spared))
    }

    /// The store marks an entry only once it has erased it.
    fn is_purged(&self, key: &[u8], entry: &Entry) -> Result<bool, Error> {
        let is_listed = |machine: &Machine| machine.purges().position_of(key) > entry.position;
        Ok(entry.purged_by != 0 || with_machine(self.reads.role.store(), is_listed)?)
    }

    /// Entries of release 0.1.0 name no lease. The table of leases shows one that still holds, and the next entry one that held.
    async fn has_unnamed_lease(
        &self,
        key: &Bytes,
        old: Option<&Entry>,
        new: Option<&Entry>,
    ) -> Result<bool, Error> {
        if new.is_some_and(Entry::predates_meta)
            && with_machine(self.reads.role.store(), |it| it.is_leased(key))?
        {
            return Ok(true);
        }
        let Some(position) = old.filter(|old| old.predates_meta()).map(|old| old.position) else {
            return Ok(false);
        };
        let owned = key.clone();
        let next = self
            .reads
            .reader
            .read_in_turn(self.caller, move |store: &Store| store.successor(&owned, position));
        match next.await?.and_then(|next| next.meta) {
            Some(meta) => Ok(meta.lease_end.is_some()
                || matches!(meta.lease, Some(LeaseId::Token(token)) if token <= position)),
            None if new.is_none() => Err(refusal(key, MAY_BE_LOCK)),
            None => Ok(false),
        }
    }

    /// Passes a barrier, so that a position which exists is not taken for a future one.
    async fn locate(&self, keys: &Keys, at_position: Option<u64>, at_time_ms: u64) -> Result<u64, Error> {
        let txn = Some(Txn::new().then(ReadOp { limit: 1, keys_only: true, ..ReadOp::new(keys.clone()) }));
        let request = QueryRequest {
            txn,
            at_position,
            at_time_ms,
            is_next_page: Some(self.splits_requests),
            ..QueryRequest::default()
        };
        Ok(self.reads.query(self.caller, request).await?.position)
    }

    async fn versions(&self, keys: &Keys, at: u64) -> Result<(Versions, Charge), Error> {
        let (mut versions, mut rest, mut bytes) = (Versions::new(), Some(keys.clone()), 0);
        while let Some(wanted) = rest.take() {
            for page in self.read([ReadOp { keys_only: true, ..ReadOp::new(wanted) }], at).await? {
                for entry in &page.entries {
                    let is_leased =
                        entry.meta.as_ref().is_some_and(|it| it.lease_id != 0 || it.lease_token != 0);
                    versions.insert(Bytes::copy_from_slice(entry.key_bytes()), (entry.position, is_leased));
                    bytes += entry.key_bytes().len() as u64 + ALLOWANCE_PER_KEY;
                }
                rest = (!page.next_key.is_empty()).then(|| keys.from_next(&page.next_key));
            }
            if bytes > ALLOWANCE_MAX {
                return Err(too_large());
            }
        }
        Ok((versions, self.caller.charge(2 * bytes as usize)))
    }

    /// The entries of as many of the first keys as one page holds. Only a key that existed `then` needs its value.
    async fn entries(
        &self,
        keys: &[&Bytes],
        then: &Versions,
        at: u64,
    ) -> Result<VecDeque<Option<Entry>>, Error> {
        let read =
            |key: &&Bytes| ReadOp { keys_only: !then.contains_key(*key), ..ReadOp::new(Keys::one(key)) };
        let results = self.read(Vec::from_iter(keys.iter().take(BATCH_WRITES_MAX / 2).map(read)), at).await?;
        let whole = results.into_iter().take_while(|result| result.next_key.is_empty());
        let entries = VecDeque::from_iter(whole.map(|mut result| result.entries.pop()));
        assert!(!entries.is_empty(), "a page holds at least one entry");
        Ok(entries)
    }

    async fn read(&self, reads: impl IntoIterator<Item = ReadOp>, at: u64) -> Result<Vec<OpResult>, Error> {
        let request = QueryRequest {
            txn: Some(reads.into_iter().fold(Txn::new(), Txn::then)),
            consistency: Some(Consistency { stale: true, min_position: at }),
            at_position: Some(at),
            is_next_page: Some(self.splits_requests),
            ..QueryRequest::default()
        };
        Ok(self.reads.query(self.caller, request).await?.txn.unwrap_or_default().results)
    }
}
