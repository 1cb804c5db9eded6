//! Planning a rollback from a replica's store.
//!
//! The plan depends only on the keys at two positions: the target, and the one that the caller saw. A large object is
//! rolled back whole if its key is among those named, and is otherwise left alone.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use bytes::Bytes;
use quorumline_api::roll_back::To;
use quorumline_api::*;
use quorumline_port::errors::invalid;
use quorumline_port::{Caller, Charge};
use quorumline_state::limits::{
    ALLOWANCE_MAX, ALLOWANCE_PER_KEY, BATCH_BYTES_MAX, BATCH_CONDITIONS_MAX, BATCH_WRITES_MAX,
};
use quorumline_state::{ClusterVersion, KeyRange, LeaseId, Machine, ObjectPart, published_upload};
use quorumline_store::{self as store, Store};

use crate::limits::PART_OVERHEAD_BYTES;
use crate::reads::Reads;
use crate::role::with_machine;
use crate::txn::translate;

const MAY_BE_LOCK: &str = "was written by release 0.1.0, which did not record whether it had a lease. If it had none, roll \
    back that key alone";

/// Each key's position, and whether it has a lease.
type Versions = BTreeMap<Bytes, (u64, bool)>;

pub struct Planner<'a> {
    pub reads: &'a Reads,
    pub caller: &'a Caller,
}

fn refusal(key: &[u8], why: &str) -> Error {
    invalid(format!("not rolled back: {:?} {why}", String::from_utf8_lossy(key)))
}

/// The keys that were written between the two. Some come twice.
fn differing<'a>(then: &'a Versions, now: &'a Versions) -> impl Iterator<Item = &'a Bytes> {
    then.keys().chain(now.keys()).filter(|key| then.get(*key) != now.get(*key))
}

fn is_leased(then: &Versions, now: &Versions, key: &[u8]) -> bool {
    [then, now].iter().any(|versions| versions.get(key).is_some_and(|(_, is_leased)| *is_leased))
}

fn too_large() -> Error {
    const MESSAGE: &str = "not rolled back: one rollback can look at about 50,000 keys, and change 999 of them and 4 MiB. \
        `quorumline rollback --in-steps` takes any number, and objects of any size";
    Error::new(Code::TooManyKeys, MESSAGE)
}

impl Planner<'_> {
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

    /// The parts of a named object count, wherever they lie.
    pub async fn is_written_since(&self, wish: &RollBack, seen: u64) -> Result<bool, Error> {
        let named = translate::keys(wish.keys.as_ref())?;
        let parts_of = |object: Bytes| KeyRange::of_prefix(ObjectPart::prefix_of(&object).into());
        for part in
            named.parts().into_iter().chain(ObjectPart::objects_cut_by(&named).into_iter().map(parts_of))
        {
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

    /// The changes, and the memory that they take. The wish must be valid.
    pub async fn plan(
        &self,
        wish: &RollBack,
        seen: u64,
    ) -> Result<(Vec<quorumline_state::Op>, Charge), Error> {
        if let Some(plan) = &wish.plan {
            return Ok((
                self.check_plan(wish, plan)?,
                self.caller.charge(plan.parts() * PART_OVERHEAD_BYTES),
            ));
        }
        let keys = wish.keys.clone().unwrap_or_default();
        let named_alone = if let Some(keys::Kind::Key(key)) = &keys.kind { Some(key) } else { None };
        if let Some(key) = named_alone.filter(|key| ObjectPart::of(key).is_some()) {
            return Err(refusal(key, "is a part of an object; name the object's key"));
        }
        let to = match wish.to.expect("the wish is valid") {
            To::ToPosition(position) => position,
            To::ToTimeMs(time_ms) => self.locate(&keys, None, time_ms.max(1)).await?.min(seen),
        };
        let ((mut then, _held_then), (mut now, _held_now)) =
            (self.versions(&keys, to).await?, self.versions(&keys, seen).await?);
        let _held_parts = self.make_objects_whole(&keys, (to, &mut then), (seen, &mut now)).await?;
        // Undoing a grant must not give a stolen key its rights back.
        let is_meant = |key: &&Bytes| *key != quorumline_state::REVOKED_KEY || named_alone.is_some();
        let written = differing(&then, &now).filter(is_meant).filter(|key| !is_leased(&then, &now, key));
        let written = Vec::from_iter(BTreeSet::from_iter(written));
        let _held = self.caller.charge(if written.is_empty() { 0 } else { BATCH_BYTES_MAX });
        let (ops, has_spared) = self.changes(&written, named_alone.is_some(), (to, &then), seen).await?;
        if named_alone.is_some_and(|key| is_leased(&then, &now, key) || has_spared) {
            return Err(invalid("not rolled back: the key has a lease, or had one then"));
        }
        let txn = Txn { then: ops, ..Txn::new() };
        let held = self.caller.charge(prost::Message::encoded_len(&txn) + txn.parts() * PART_OVERHEAD_BYTES);
        Ok((translate::txn(txn)?.then, held))
    }

    /// Makes the changes depend on the chunks that they count on, if those lie beyond the keys, and as far as a plan has room.
    pub async fn require_chunks(
        &self,
        wish: &RollBack,
        seen: u64,
        changes: &mut Vec<quorumline_state::Op>,
    ) -> Result<(), Error> {
        let roll_back = crate::appends::translate::roll_back(wish)?;
        for object in ObjectPart::objects_cut_by(&roll_back.keys) {
            let planned = roll_back.txn(changes.clone());
            let manifest = planned.all_puts().filter(|put| put.key.as_ref() == Some(&object)).last();
            let Some(upload) = manifest.and_then(|put| published_upload(put.value.as_ref()?)) else {
                continue;
            };
            let upload = Bytes::from(ObjectPart::prefix_of_upload(&object, upload));
            let (chunks, _held) = self.versions(&Keys::prefix(&upload), seen).await?;
            // Chunks are swept from the first on.
            changes.push(quorumline_state::RollBack::requiring(
                upload,
                chunks.into_keys().take(BATCH_CONDITIONS_MAX),
            ));
            let planned = roll_back.txn(changes.clone());
            if planned.validate().and_then(|()| planned.validate_at(ClusterVersion::FIRST)).is_err() {
                changes.pop();
            }
        }
        Ok(())
    }

    /// A caller's own plan. The guard ends with any later purge of one of its keys, and the table of purges shows the earlier ones.
    fn check_plan(&self, wish: &RollBack, plan: &Txn) -> Result<Vec<quorumline_state::Op>, Error> {
        let (Some(To::ToPosition(to)), true) =
            (wish.to, plan.compares.is_empty() && plan.otherwise.is_empty())
        else {
            return Err(invalid("a rollback's `plan` needs `to_position`, and can have only `then`"));
        };
        let (named, mut put) = (translate::keys(wish.keys.as_ref())?, Vec::new());
        for op in &plan.then {
            let key = match &op.kind {
                Some(op::Kind::Put(it)) if *op == PutOp::new(&it.key, it.value.clone()).into() => {
                    put.push(&it.key);
                    Some(&it.key)
                }
                Some(op::Kind::Delete(DeleteOp {
                    keys: Some(Keys { kind: Some(keys::Kind::Key(key)) }),
                    ..
                })) => Some(key),
                _ => None,
            };
            if !key.is_some_and(|key| named.contains(ObjectPart::owner_of(key))) {
                return Err(invalid(
                    "a rollback's `plan` can only put and delete single keys among its `keys`",
                ));
            }
        }
        let purged = |machine: &Machine| put.into_iter().find(|key| machine.purges().position_of(key) > to);
        match with_machine(self.reads.role.store(), purged)? {
            Some(key) => Err(refusal(key, "has been purged")),
            None => Ok(translate::txn(plan.clone())?.then),
        }
    }

    /// Adds the parts of objects that reach beyond the keys, and takes out those of objects that are not rolled back. Of the
    /// parts that existed `then`, only the published chunks are to come back, and not an upload that was under way.
    async fn make_objects_whole(
        &self,
        keys: &Keys,
        (to, then): (u64, &mut Versions),
        (seen, now): (u64, &mut Versions),
    ) -> Result<Vec<Charge>, Error> {
        let (named, mut held) = (translate::keys(Some(keys))?, Vec::new());
        for object in ObjectPart::objects_cut_by(&named) {
            for (versions, at) in [(&mut *then, to), (&mut *now, seen)] {
                let (parts, charge) =
                    self.versions(&Keys::prefix(ObjectPart::prefix_of(&object)), at).await?;
                let is_part = |key: &Bytes| ObjectPart::of(key).is_some_and(|part| part.object == object);
                versions.extend(parts.into_iter().filter(|(key, _)| is_part(key)));
                held.push(charge);
            }
        }
        let objects = differing(then, now).filter_map(|key| Some(key.slice_ref(ObjectPart::of(key)?.object)));
        let objects = objects.filter(|object| named.contains(object) && !is_leased(then, now, object));
        let mut published = BTreeMap::new();
        for object in BTreeSet::from_iter(objects) {
            let manifest = self.entries(&[&object], then, to).await?.pop_front().flatten();
            published.insert(object, manifest.and_then(|entry| published_upload(&entry.value)));
        }
        now.retain(|key, _| ObjectPart::of(key).is_none_or(|part| published.contains_key(part.object)));
        let is_published =
            |part: ObjectPart| part.upload.is_some() && published.get(part.object) == Some(&part.upload);
        then.retain(|key, _| ObjectPart::of(key).is_none_or(is_published));
        Ok(held)
    }

    /// The operation for each key that differs, and whether any was spared for a lease that its entries do not name. One that
    /// was written again with the same value is left alone. Only the values that are put back count, and are kept in memory.
    async fn changes(
        &self,
        mut written: &[&Bytes],
        is_named_alone: bool,
        (to, then): (u64, &Versions),
        seen: u64,
    ) -> Result<(Vec<Op>, bool), Error> {
        let (mut ops, mut bytes, mut has_spared) = (Vec::new(), 0, false);
        let (mut olds, mut news) = (VecDeque::new(), VecDeque::new());
        while let [key, rest @ ..] = written {
            for (entries, at) in [(&mut olds, to), (&mut news, seen)] {
                if entries.is_empty() {
                    *entries = self.entries(written, then, at).await?;
                }
            }
            written = rest;
            let (old, new) = (olds.pop_front().flatten(), news.pop_front().flatten());
            let old = old.filter(|_| then.contains_key(*key));
            if self.has_unnamed_lease(key, old.as_ref(), new.as_ref()).await? {
                has_spared = true;
                continue;
            }
            let op = match old {
                None => DeleteOp::new(Keys::one(key)).into(),
                Some(old) if self.is_purged(key, &old)? => return Err(refusal(key, "has been purged")),
                Some(old) if new.is_some_and(|new| new.value == old.value) => continue,
                Some(old) if old.predates_meta() && !is_named_alone => return Err(refusal(key, MAY_BE_LOCK)),
                Some(old) => {
                    bytes += old.value.len();
                    PutOp::new(key, Bytes::copy_from_slice(&old.value)).into()
                }
            };
            bytes += key.len();
            ops.push(op);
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
        Ok(next.await?.and_then(|next| next.meta).is_some_and(|meta| {
            meta.lease_end.is_some() || matches!(meta.lease, Some(LeaseId::Token(token)) if token <= position)
        }))
    }

    /// Passes a barrier, so that a position which exists is not taken for a future one.
    async fn locate(&self, keys: &Keys, at_position: Option<u64>, at_time_ms: u64) -> Result<u64, Error> {
        let txn = Some(Txn::new().then(ReadOp { limit: 1, keys_only: true, ..ReadOp::new(keys.clone()) }));
        let request = QueryRequest {
            txn,
            at_position,
            at_time_ms,
            is_next_page: Some(false),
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
            is_next_page: Some(false),
            ..QueryRequest::default()
        };
        Ok(self.reads.query(self.caller, request).await?.txn.unwrap_or_default().results)
    }
}
