//! Transactions and their results as JSON. Wherever bytes are named `x`, those that are not UTF-8 go under `x_base64`.

use bytes::Bytes;
use quorumline_api::compare::{Operand, Relation};
use quorumline_api::limits::MESSAGE_PARTS_MAX;
use quorumline_api::{self as api, Error, OpResult, TxnResult};
use quorumline_port::errors::invalid;
use serde::Deserialize;
use serde::de::IgnoredAny;
use serde_json::{Value, json};

use super::json::{self, bytes_of, not_null, set_bytes};

/// A struct with the fields that name keys. Serde cannot both flatten a struct and refuse unknown fields.
macro_rules! with_keys {
    ($name:ident { $($(#[$attribute:meta])* $field:ident: $type:ty),* $(,)? }) => {
        #[derive(Default, serde::Deserialize)]
        #[serde(default, deny_unknown_fields)]
        pub struct $name {
            #[serde(deserialize_with = "super::json::names_keys")]
            key: Option<String>,
            #[serde(deserialize_with = "super::json::names_keys")]
            key_base64: Option<String>,
            #[serde(deserialize_with = "super::json::names_keys")]
            prefix: Option<String>,
            #[serde(deserialize_with = "super::json::names_keys")]
            prefix_base64: Option<String>,
            #[serde(deserialize_with = "super::json::names_keys")]
            start: Option<String>,
            #[serde(deserialize_with = "super::json::names_keys")]
            start_base64: Option<String>,
            #[serde(deserialize_with = "super::json::names_keys")]
            end: Option<String>,
            #[serde(deserialize_with = "super::json::names_keys")]
            end_base64: Option<String>,
            $($(#[$attribute])* pub $field: $type),*
        }

        impl $name {
            pub fn take_keys(&mut self, deletes: bool) -> Result<Option<quorumline_api::Keys>, quorumline_api::Error> {
                use super::json::bytes_of;
                super::txn_json::keys(
                    bytes_of("key", self.key.take(), self.key_base64.take())?,
                    bytes_of("prefix", self.prefix.take(), self.prefix_base64.take())?,
                    bytes_of("start", self.start.take(), self.start_base64.take())?,
                    bytes_of("end", self.end.take(), self.end_base64.take())?,
                    deletes,
                )
            }
        }
    };
}

pub(super) use with_keys;

const NO_KEYS: &str = "give `key`, or `prefix`, or `start` and `end`";

pub fn keys(
    key: Option<Bytes>,
    prefix: Option<Bytes>,
    start: Option<Bytes>,
    end: Option<Bytes>,
    deletes: bool,
) -> Result<Option<api::Keys>, Error> {
    match (key, prefix, start, end) {
        (None, None, None, None) => Ok(None),
        (Some(key), None, None, None) => Ok(Some(api::Keys::one(key))),
        (None, Some(prefix), None, None) => Ok(Some(api::Keys::prefix(prefix))),
        (None, None, _, Some(end)) if end.is_empty() => {
            Err(invalid("`end` cannot be empty: leave it out for no bound"))
        }
        (None, None, Some(start), Some(_)) if deletes && start.is_empty() => {
            Err(invalid("`start` cannot be empty: leave it out for no bound"))
        }
        (None, None, start, end) => {
            Ok(Some(api::Keys::range(start.unwrap_or_default(), end.unwrap_or_default())))
        }
        _ => Err(invalid(format!("{NO_KEYS}, but only one of those"))),
    }
}

pub fn required(keys: Option<api::Keys>) -> Result<api::Keys, Error> {
    keys.ok_or_else(|| invalid(NO_KEYS))
}

/// An empty prefix is most likely a variable that was never set, so deleting every key must be asked for by name.
pub fn deleted_keys(keys: Option<api::Keys>, all: bool) -> Result<api::Keys, Error> {
    let is_everything = |keys: &api::Keys| [api::Keys::prefix(""), api::Keys::range("", "")].contains(keys);
    match (keys, all) {
        (None, true) => Ok(api::Keys::prefix("")),
        (Some(_), true) => Err(invalid("`all` cannot go with a key, a prefix or a range")),
        (Some(keys), false) if is_everything(&keys) => {
            Err(invalid("to mean every key, give `all` in place of an empty prefix"))
        }
        (keys, false) => required(keys),
    }
}

#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
struct Txn {
    #[serde(rename = "if")]
    compares: Vec<Compare>,
    then: Vec<Op>,
    #[serde(rename = "else")]
    otherwise: Vec<Op>,
}

with_keys!(Compare {
    is: Option<String>,
    #[serde(deserialize_with = "not_null")]
    value: Option<String>,
    #[serde(deserialize_with = "not_null")]
    value_base64: Option<String>,
    version: Option<i64>,
    create_revision: Option<i64>,
    revision: Option<i64>,
    position: Option<i64>,
    lease_id: Option<i64>,
});

#[derive(Deserialize)]
#[serde(rename_all = "snake_case")]
enum Op {
    Read(Box<Read>),
    Put(Box<Put>),
    Delete(Box<Delete>),
    Txn(Txn),
}

with_keys!(Read { limit: u32, keys_only: bool, count: bool, count_only: bool, at_revision: u64 });
with_keys!(Delete { all: bool, limit: u32, with_previous: bool });

#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
struct Put {
    key: Option<String>,
    key_base64: Option<String>,
    #[serde(deserialize_with = "not_null")]
    value: Option<String>,
    #[serde(deserialize_with = "not_null")]
    value_base64: Option<String>,
    #[serde(deserialize_with = "json::token")]
    lease: u64,
    #[serde(deserialize_with = "json::lease_id")]
    lease_id: i64,
    #[serde(deserialize_with = "json::ttl_ms")]
    ttl_ms: u64,
    with_previous: bool,
    keep_value: bool,
    keep_lease: bool,
}

/// A transaction whose parts take almost no memory, to count them first: `{},` is three bytes, and a hundred times that as a comparison.
#[derive(Default, Deserialize)]
#[serde(default)]
struct Skeleton {
    #[serde(rename = "if")]
    compares: Vec<IgnoredAny>,
    then: Vec<SkeletonOp>,
    #[serde(rename = "else")]
    otherwise: Vec<SkeletonOp>,
}

#[derive(Deserialize)]
struct SkeletonOp {
    txn: Option<Box<Skeleton>>,
}

impl Skeleton {
    fn parts(&self) -> usize {
        let ops = self.then.iter().chain(&self.otherwise);
        self.compares.len() + ops.map(|op| 1 + op.txn.as_ref().map_or(0, |txn| txn.parts())).sum::<usize>()
    }
}

pub fn parse(body: &[u8]) -> Result<api::Txn, Error> {
    let body = json::without_byte_order_mark(body);
    let garbled = |error| invalid(format!("in the JSON body: {error}"));
    if body.len() / 3 > MESSAGE_PARTS_MAX
        && serde_json::from_slice::<Skeleton>(body).map_err(garbled)?.parts() > MESSAGE_PARTS_MAX / 8
    {
        return Err(invalid("the transaction has far too many comparisons and operations"));
    }
    txn(serde_json::from_slice(body).map_err(garbled)?)
}

fn txn(Txn { compares, then, otherwise }: Txn) -> Result<api::Txn, Error> {
    let ops = |ops: Vec<Op>| ops.into_iter().map(op).collect::<Result<_, _>>();
    let compares = compares.into_iter().map(compare).collect::<Result<_, _>>()?;
    Ok(api::Txn { compares, then: ops(then)?, otherwise: ops(otherwise)? })
}

fn compare(mut compare: Compare) -> Result<api::Compare, Error> {
    let keys = required(compare.take_keys(false)?)?;
    let relation = match compare.is.as_deref().unwrap_or("=") {
        "=" => Relation::Equal,
        "!=" => Relation::NotEqual,
        "<" => Relation::Less,
        ">" => Relation::Greater,
        _ => return Err(invalid(r#"`is` must be "=", "!=", "<" or ">""#)),
    };
    let operands = [
        bytes_of("value", compare.value, compare.value_base64)?.map(Operand::Value),
        compare.version.map(Operand::Version),
        compare.create_revision.map(Operand::CreateRevision),
        compare.revision.map(Operand::Revision),
        compare.position.map(Operand::Position),
        compare.lease_id.map(Operand::LeaseId),
    ];
    match <[_; 1]>::try_from(Vec::from_iter(operands.into_iter().flatten())) {
        Ok([operand]) => Ok(api::Compare::new(keys, relation, operand)),
        Err(_) => Err(invalid(
            "a comparison has just one of `value`, `version`, `create_revision`, `revision`, `position` and `lease_id`",
        )),
    }
}

fn op(op: Op) -> Result<api::Op, Error> {
    Ok(match op {
        Op::Read(mut read) => {
            let (keys, Read { limit, keys_only, count, count_only, at_revision, .. }) =
                (read.take_keys(false)?, *read);
            api::ReadOp { keys: Some(required(keys)?), limit, keys_only, count, count_only, at_revision }
                .into()
        }
        Op::Put(put) => {
            let Put { lease, lease_id, ttl_ms, with_previous, keep_value, keep_lease, .. } = *put;
            let key = bytes_of("key", put.key, put.key_base64)?.unwrap_or_default();
            let value = bytes_of("value", put.value, put.value_base64)?.unwrap_or_default();
            api::PutOp {
                key,
                value,
                lease,
                lease_id,
                ttl_ms,
                with_previous,
                keep_value,
                keep_lease,
                ..Default::default()
            }
            .into()
        }
        Op::Delete(mut delete) => {
            let keys = Some(deleted_keys(delete.take_keys(true)?, delete.all)?);
            api::DeleteOp { keys, limit: delete.limit, with_previous: delete.with_previous }.into()
        }
        Op::Txn(nested) => txn(nested)?.into(),
    })
}

/// Each result has the fields that its operation asked for.
pub fn results(txn: &api::Txn, result: &TxnResult) -> Value {
    let ops = if result.succeeded { &txn.then } else { &txn.otherwise };
    json!({ "succeeded": result.succeeded, "results": Value::from_iter(ops.iter().zip(&result.results).map(op_result)) })
}

pub fn op_result((op, result): (&api::Op, &OpResult)) -> Value {
    let entries = || json::entries(&result.entries);
    let mut json = json!({});
    match &op.kind {
        Some(api::op::Kind::Read(read)) => {
            json["position"] = result.position.into();
            json["entries"] = entries();
            if read.keys_only {
                let entries = json["entries"].as_array_mut().into_iter().flatten();
                entries.filter_map(Value::as_object_mut).for_each(|entry| drop(entry.remove("value")));
            }
            if read.count || read.count_only {
                json["count"] = result.count.into();
            }
        }
        Some(api::op::Kind::Put(put)) => {
            json["position"] = (result.position + 1).into();
            if put.with_previous {
                json["previous"] = entries();
            }
        }
        Some(api::op::Kind::Delete(delete)) => {
            (json["deleted"], json["more"]) = (result.count.into(), result.more.into());
            if !result.last_key.is_empty() {
                set_bytes(&mut json, "last_key", &result.last_key);
            }
            if delete.with_previous {
                json["previous"] = entries();
            }
        }
        Some(api::op::Kind::Txn(nested)) => {
            json = results(nested, result.txn.as_ref().unwrap_or(&TxnResult::default()))
        }
        None => {}
    }
    if !result.next_key.is_empty() {
        set_bytes(&mut json, "next_key", &result.next_key);
        json["at_position"] = result.position.into();
    }
    if result.expired {
        json["expired"] = true.into();
    }
    json
}
