//! What etcd refuses without looking at any key. A request with several faults gets the error that etcd would give.

use std::collections::BTreeSet;

use crate::errors::{self, Failure, Result};
use crate::limits::TXN_OPS_MAX;
use crate::pb::range_request::{SortOrder, SortTarget};
use crate::pb::request_op::Request;
use crate::pb::{DeleteRangeRequest, RangeRequest, RequestOp, TxnRequest};

fn require(holds: bool, failure: Failure) -> Result<()> {
    if holds { Ok(()) } else { Err(failure) }
}

pub fn range(request: &RangeRequest) -> Result<()> {
    require(!request.key.is_empty(), errors::EMPTY_KEY)?;
    let is_known =
        SortOrder::try_from(request.sort_order).is_ok() && SortTarget::try_from(request.sort_target).is_ok();
    require(is_known, errors::INVALID_SORT)
}

pub fn txn(request: &TxnRequest) -> Result<()> {
    parts(request, TXN_OPS_MAX)?;
    [&request.success, &request.failure].into_iter().try_for_each(|branch| Writes::of(branch).map(drop))
}

/// A nested transaction may have as many operations as the longest list of its parent leaves over.
fn parts(TxnRequest { compare, success, failure }: &TxnRequest, ops_max: usize) -> Result<()> {
    let longest = compare.len().max(success.len()).max(failure.len());
    let ops_left = ops_max.checked_sub(longest).ok_or(errors::TOO_MANY_OPS)?;
    require(compare.iter().all(|compare| !compare.key.is_empty()), errors::EMPTY_KEY)?;
    success.iter().chain(failure).try_for_each(|op| match &op.request {
        Some(Request::RequestRange(request)) => range(request),
        Some(Request::RequestPut(put)) => {
            require(!put.key.is_empty(), errors::EMPTY_KEY)?;
            require(!put.ignore_value || put.value.is_empty(), errors::VALUE_PROVIDED)?;
            require(!put.ignore_lease || put.lease == 0, errors::LEASE_PROVIDED)
        }
        Some(Request::RequestDeleteRange(delete)) => require(!delete.key.is_empty(), errors::EMPTY_KEY),
        Some(Request::RequestTxn(nested)) => parts(nested, ops_left),
        None => Err(errors::KEY_NOT_FOUND),
    })
}

/// What a branch may write. No key may be put twice, or both put and deleted.
#[derive(Default)]
struct Writes<'a> {
    puts: BTreeSet<&'a [u8]>,
    deletes: Vec<&'a DeleteRangeRequest>,
}

impl<'a> Writes<'a> {
    /// As in etcd, a nested put is not compared with the deletes of a later nested transaction.
    fn of(branch: &'a [RequestOp]) -> Result<Self> {
        let (mut writes, ops) = (Self::default(), branch.iter().filter_map(|op| op.request.as_ref()));
        writes.deletes.extend(ops.clone().filter_map(|op| match op {
            Request::RequestDeleteRange(delete) => Some(delete),
            _ => None,
        }));
        for op in ops.clone() {
            if let Request::RequestTxn(nested) = op {
                let (then, otherwise) = (Self::of(&nested.success)?, Self::of(&nested.failure)?);
                then.puts.union(&otherwise.puts).try_for_each(|key| writes.put(key))?;
                writes.deletes.extend(then.deletes.into_iter().chain(otherwise.deletes));
            }
        }
        for op in ops {
            if let Request::RequestPut(put) = op {
                writes.put(&put.key)?;
            }
        }
        Ok(writes)
    }

    /// In this one place etcd takes a `range_end` of one zero byte literally, so such a delete covers no put.
    fn put(&mut self, key: &'a [u8]) -> Result<()> {
        let covers = |delete: &&DeleteRangeRequest| match delete.range_end.is_empty() {
            true => delete.key == key,
            false => (&delete.key[..]..&delete.range_end[..]).contains(&key),
        };
        require(!self.deletes.iter().any(covers) && self.puts.insert(key), errors::DUPLICATE_KEY)
    }
}
