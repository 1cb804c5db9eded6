//! From etcd's transaction to ours.

use bytes::Bytes;
use quorumline_api::compare::{Operand, Relation};
use quorumline_api::{self as api, DeleteOp, PutOp};

use super::range;
use crate::errors::{self, Result};
use crate::keys;
use crate::pb::compare::{CompareResult, CompareTarget, TargetUnion};
use crate::pb::request_op::Request;
use crate::pb::{Compare, RequestOp, TxnRequest};

pub fn txn(request: &TxnRequest) -> Result<api::Txn> {
    let ops = |branch: &[RequestOp]| branch.iter().map(op).collect::<Result<_>>();
    let compares = request.compare.iter().map(compare).collect();
    Ok(api::Txn { compares, then: ops(&request.success)?, otherwise: ops(&request.failure)? })
}

fn op(op: &RequestOp) -> Result<api::Op> {
    Ok(match op.request.as_ref().ok_or(errors::KEY_NOT_FOUND)? {
        Request::RequestRange(request) => range::to_read(request).into(),
        Request::RequestPut(put) => {
            keys::check_writable(&put.key)?;
            api::Op::from(PutOp {
                key: put.key.clone(),
                value: put.value.clone(),
                lease_id: put.lease,
                with_previous: put.prev_kv,
                keep_value: put.ignore_value,
                keep_lease: put.ignore_lease,
                ..PutOp::default()
            })
        }
        Request::RequestDeleteRange(delete) => {
            let keys = keys::to_delete(&delete.key, &delete.range_end)?;
            DeleteOp { with_previous: delete.prev_kv, ..DeleteOp::new(keys) }.into()
        }
        Request::RequestTxn(nested) => txn(nested)?.into(),
    })
}

/// Translates a comparison. As in etcd, an unknown target makes both sides equal, and an unknown result always holds.
fn compare(compare: &Compare) -> api::Compare {
    let (always, never) = ((Relation::Greater, Operand::Version(-1)), (Relation::Less, Operand::Version(0)));
    let (relation, operand) = match (CompareResult::try_from(compare.result), operand(compare)) {
        (Ok(CompareResult::Equal), Some(operand)) => (Relation::Equal, operand),
        (Ok(CompareResult::NotEqual), Some(operand)) => (Relation::NotEqual, operand),
        (Ok(CompareResult::Less), Some(operand)) => (Relation::Less, operand),
        (Ok(CompareResult::Greater), Some(operand)) => (Relation::Greater, operand),
        (Err(_), Some(Operand::Value(_))) => (Relation::Greater, Operand::Version(0)),
        (Err(_) | Ok(CompareResult::Equal), _) => always,
        (Ok(_), None) => never,
    };
    api::Compare::new(keys::to_read(&compare.key, &compare.range_end), relation, operand)
}

fn operand(compare: &Compare) -> Option<Operand> {
    use CompareTarget::{Create, Lease, Mod, Value, Version};

    let target = CompareTarget::try_from(compare.target).ok()?;
    let number = match (target, &compare.target_union) {
        (Value, Some(TargetUnion::Value(value))) => return Some(Operand::Value(value.clone())),
        (Version, Some(TargetUnion::Version(number)))
        | (Create, Some(TargetUnion::CreateRevision(number)))
        | (Mod, Some(TargetUnion::ModRevision(number)))
        | (Lease, Some(TargetUnion::Lease(number))) => *number,
        _ => 0,
    };
    Some(match target {
        Version => Operand::Version(number),
        Create => Operand::CreateRevision(number),
        Mod => Operand::Revision(number),
        Lease => Operand::LeaseId(number),
        Value => Operand::Value(Bytes::new()),
    })
}
