//! A rollback becomes a transaction, which the log judges like any other.
//!
//! The transaction depends only on the keys at two positions: the target, and the one that the caller saw. So every
//! replica and follower builds the same transaction for a retry, and the log recognises it by its request ID.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use quorumline_api::append_request::Operation;
use quorumline_api::compare::{Operand, Relation};
use quorumline_api::roll_back::To;
use quorumline_api::*;
use quorumline_replica::Urgency;
use quorumline_state::limits::{
    ALLOWANCE_MAX, ALLOWANCE_PER_KEY, BATCH_BYTES_MAX, BATCH_CONDITIONS_MAX, BATCH_WRITES_MAX,
};

use super::Appends;
use crate::errors::invalid;
use crate::limits::PART_OVERHEAD_BYTES;
use crate::port::{Caller, Charge};
use crate::service::reads::Reads;
use crate::service::role::Reply;

/// Keys that the rollback leaves alone are compared one by one up to this size, which is what notices their deletion.
const UNCHANGED_KEY_BYTES_MAX: usize = 256 << 10;

/// Each key's position, and whether it has a lease.
type Versions = BTreeMap<Bytes, (u64, bool)>;

struct Planner<'a> {
    reads: &'a Reads,
    caller: &'a Caller,
    held: Vec<Charge>,
}

impl Appends {
    pub(super) fn roll_back(
        &self,
        caller: &Caller,
        mut append: AppendRequest,
        urgency: Urgency,
        reply: Reply,
    ) {
        let Some(Operation::RollBack(roll_back)) = append.operation.take() else {
            unreachable!("it is a rollback")
        };
        if append.id.is_some() && roll_back.seen_position.is_none() {
            return reply(Err(invalid("a rollback with a request ID needs `seen_position`")));
        }
        let reply = self.ids.fill_in(&mut append.id, reply);
        let (reads, role, owned) = (self.reads.clone(), self.role.clone(), caller.clone());
        let held =
            caller.charge(prost::Message::encoded_len(&append) + super::translate::parts_bytes(&append));
        let place = match reads.take_place(caller, false, prost::Message::encoded_len(&roll_back)) {
            Ok(place) => place,
            Err(busy) => return reply(Err(busy)),
        };
        caller.spawn(async move {
            let (mut planner, _held) =
                (Planner { reads: &reads, caller: &owned, held: Vec::new() }, (held, place));
            match planner.plan(*roll_back).await {
                Ok(txn) => {
                    let append = AppendRequest { operation: Some(Operation::Txn(Box::new(txn))), ..append };
                    role.append(&owned, append, urgency, Box::new(|result| reply(result.and_then(answer))));
                }
                Err(error) => reply(Err(error)),
            }
        });
    }
}

fn answer(mut response: AppendResponse) -> Result<AppendResponse, Error> {
    let txn = response.txn.take().unwrap_or_default();
    if !txn.succeeded {
        let message = "not rolled back: a key has been written since it was seen; look at the keys again";
        return Err(Error { as_of: response.as_of, ..Error::new(Code::ConditionFailed, message) });
    }
    let position = txn.results.first().map_or(0, |first| first.position + 1);
    Ok(AppendResponse { position, changed_keys: txn.results.len() as u64, ..response })
}

fn too_large() -> Error {
    const MESSAGE: &str = "not rolled back: one rollback can look at about 50,000 keys, and change 999 of them and 4 MiB. \
        Roll back narrower prefixes";
    Error::new(Code::TooManyKeys, MESSAGE)
}

impl Planner<'_> {
    async fn plan(&mut self, RollBack { keys, to, seen_position }: RollBack) -> Result<Txn, Error> {
        let keys = keys.ok_or_else(|| invalid("a rollback needs `keys`"))?;
        let to = to.ok_or_else(|| invalid("a rollback needs `to_position` or `to_time_ms`"))?;
        let seen = self.locate(&keys, seen_position, 0).await?;
        let to = match to {
            To::ToPosition(position) if position > seen => {
                return Err(invalid(format!("position {position} is after the keys were seen, at {seen}")));
            }
            To::ToPosition(position) => position,
            To::ToTimeMs(time_ms) => self.locate(&keys, None, time_ms.max(1)).await?.min(seen),
        };
        let (then, now) = (self.versions(&keys, to).await?, self.versions(&keys, seen).await?);
        let is_leased =
            |key: &Bytes| [&then, &now].iter().any(|it| it.get(key).is_some_and(|(_, leased)| *leased));
        if matches!(&keys.kind, Some(keys::Kind::Key(key)) if is_leased(key)) {
            return Err(invalid("not rolled back: the key has a lease, or had one then"));
        }
        let all = then.keys().chain(now.keys());
        let written =
            BTreeSet::from_iter(all.filter(|key| then.get(*key) != now.get(*key) && !is_leased(key)));
        let ops = self.changes(&written, (to, &then), (seen, &now)).await?;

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
        Ok(Txn { compares, then: ops.into_values().collect(), otherwise: Vec::new() })
    }

    /// The operation for each key that differs. One that was written again with the same value is left alone.
    async fn changes(
        &mut self,
        written: &BTreeSet<&Bytes>,
        (to, then): (u64, &Versions),
        (seen, now): (u64, &Versions),
    ) -> Result<BTreeMap<Bytes, Op>, Error> {
        let existed = Vec::from_iter(written.iter().copied().filter(|key| then.contains_key(*key)));
        let still_exist = Vec::from_iter(existed.iter().copied().filter(|key| now.contains_key(*key)));
        let (old, new) = (self.values(&existed, to).await?, self.values(&still_exist, seen).await?);
        let op = |key: &Bytes| match old.get(key) {
            None => Some(DeleteOp::new(Keys::one(key)).into()),
            Some(value) => (new.get(key) != Some(value)).then(|| PutOp::new(key, value.clone()).into()),
        };
        let ops = BTreeMap::from_iter(written.iter().filter_map(|key| Some(((*key).clone(), op(key)?))));
        if ops.len() < BATCH_WRITES_MAX { Ok(ops) } else { Err(too_large()) }
    }

    /// Passes a barrier, so that a position which exists is not taken for a future one.
    async fn locate(&self, keys: &Keys, at_position: Option<u64>, at_time_ms: u64) -> Result<u64, Error> {
        let txn = Some(Txn::new().then(ReadOp { limit: 1, keys_only: true, ..ReadOp::new(keys.clone()) }));
        let request = QueryRequest { txn, at_position, at_time_ms, ..QueryRequest::default() };
        Ok(self.reads.query(self.caller, request).await?.position)
    }

    async fn versions(&mut self, keys: &Keys, at: u64) -> Result<Versions, Error> {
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
        Ok(versions)
    }

    async fn values(&mut self, mut keys: &[&Bytes], at: u64) -> Result<BTreeMap<Bytes, Bytes>, Error> {
        let (mut values, mut bytes) = (BTreeMap::new(), 0);
        while !keys.is_empty() {
            let reads = keys.iter().take(BATCH_WRITES_MAX / 2).map(|key| ReadOp::new(Keys::one(key)));
            let results = self.read(Vec::from_iter(reads), at).await?;
            for result in results.into_iter().take_while(|result| result.next_key.is_empty()) {
                for entry in result.entries {
                    if entry.purged_by != 0 {
                        return Err(invalid(format!(
                            "not rolled back: {:?} has been purged",
                            String::from_utf8_lossy(keys[0])
                        )));
                    }
                    bytes += entry.value.len();
                    values.insert(keys[0].clone(), entry.value);
                }
                keys = &keys[1..];
            }
            if bytes > BATCH_BYTES_MAX {
                return Err(too_large());
            }
        }
        Ok(values)
    }

    async fn read(
        &mut self,
        reads: impl IntoIterator<Item = ReadOp>,
        at: u64,
    ) -> Result<Vec<OpResult>, Error> {
        let request = QueryRequest {
            txn: Some(reads.into_iter().fold(Txn::new(), Txn::then)),
            consistency: Some(Consistency { stale: true, min_position: at }),
            at_position: Some(at),
            ..QueryRequest::default()
        };
        let txn = self.reads.query(self.caller, request).await?.txn.unwrap_or_default();
        self.held
            .push(self.caller.charge(prost::Message::encoded_len(&txn) + txn.parts() * PART_OVERHEAD_BYTES));
        Ok(txn.results)
    }
}
