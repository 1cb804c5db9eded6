//! From the API's transaction to the state's.

use bytes::Bytes;
use quorumline_api::compare::{Operand as ApiOperand, Relation as ApiRelation};
use quorumline_api::{self as api, Error, keys, op};
use quorumline_port::errors::{empty_key, invalid};
use quorumline_state::{Compare, Field, KeyRange, Keys, Op, Operand, Origin, Relation, Tie, Txn, Write};

const _: () = assert!(api::limits::BOUND_BYTES_MAX == quorumline_state::limits::KEY_BYTES_MAX + 1);

/// It has yet to be validated.
pub fn txn(txn: api::Txn) -> Result<Txn, Error> {
    let ops = |ops: Vec<api::Op>| ops.into_iter().map(op).collect::<Result<_, _>>();
    let compares = txn.compares.into_iter().map(compare).collect::<Result<_, _>>()?;
    Ok(Txn { compares, then: ops(txn.then)?, otherwise: ops(txn.otherwise)? })
}

/// A copy, because a slice would keep the whole message that it came in alive.
pub fn keys(keys: Option<&api::Keys>) -> Result<Keys, Error> {
    let copy = |bytes: &Bytes| Bytes::copy_from_slice(bytes);
    Ok(match keys.and_then(|keys| keys.kind.as_ref()) {
        Some(keys::Kind::Key(key)) => Keys::One(copy(key)),
        Some(keys::Kind::Prefix(prefix)) => Keys::prefix(copy(prefix)),
        Some(keys::Kind::Range(api::KeyRange { start, end })) => {
            Keys::Range(KeyRange { start: copy(start), end: (!end.is_empty()).then(|| copy(end)) })
        }
        Some(keys::Kind::Prefixes(_)) => return Err(invalid("only a subscription takes several prefixes")),
        None => return Err(invalid("`keys` needs a key, a prefix or a range")),
    })
}

pub fn tie(token: u64, lease_id: i64, ttl_ms: u64) -> Result<Option<Tie>, Error> {
    match (token, lease_id, ttl_ms) {
        (0, 0, 0) => Ok(None),
        (_, 0, 0) => Ok(Some(Tie::Token(token))),
        (0, _, 0) => Ok(Some(Tie::Granted(lease_id.cast_unsigned()))),
        (0, 0, _) => Ok(Some(Tie::Ttl(ttl_ms))),
        _ => Err(invalid("give only one of `lease`, `lease_id` and `ttl_ms`")),
    }
}

fn op(op: api::Op) -> Result<Op, Error> {
    Ok(match op.kind.ok_or_else(|| invalid("an operation is a read, a put, a delete or a transaction"))? {
        op::Kind::Read(read) => Op::Read {
            keys: keys(read.keys.as_ref())?,
            revision: Some(read.at_revision).filter(|it| *it != 0),
        },
        op::Kind::Put(put) if put.key.is_empty() => return Err(empty_key()),
        op::Kind::Put(put) => Op::Put {
            write: Write {
                lease: tie(put.lease, put.lease_id, put.ttl_ms)?,
                origin: (put.create_revision != 0 || put.version != 0)
                    .then(|| Box::new(Origin { create_revision: put.create_revision, version: put.version })),
                ..Write::put(Some(put.key), put.value)
            },
            keeps_value: put.keep_value,
            keeps_lease: put.keep_lease,
        },
        op::Kind::Delete(delete) => {
            Op::Delete { keys: keys(delete.keys.as_ref())?, limit: Some(delete.limit).filter(|it| *it != 0) }
        }
        op::Kind::Txn(nested) => Op::Txn(txn(nested)?),
    })
}

fn compare(compare: api::Compare) -> Result<Compare, Error> {
    let relation = match ApiRelation::try_from(compare.relation) {
        Ok(ApiRelation::Equal) => Relation::Equal,
        Ok(ApiRelation::NotEqual) => Relation::NotEqual,
        Ok(ApiRelation::Less) => Relation::Less,
        Ok(ApiRelation::Greater) => Relation::Greater,
        Err(_) => return Err(invalid("a comparison has a relation that this release does not know")),
    };
    let operand =
        match compare.operand.ok_or_else(|| invalid("a comparison needs something to compare with"))? {
            ApiOperand::Value(value) => Operand::Value(value),
            ApiOperand::Version(number) => Operand::Number(Field::Version, number),
            ApiOperand::CreateRevision(number) => Operand::Number(Field::CreateRevision, number),
            ApiOperand::Revision(number) => Operand::Number(Field::Revision, number),
            ApiOperand::Position(number) => Operand::Number(Field::Position, number),
            ApiOperand::LeaseId(number) => Operand::Number(Field::Lease, number),
        };
    Ok(Compare { keys: keys(compare.keys.as_ref())?, relation, operand })
}
