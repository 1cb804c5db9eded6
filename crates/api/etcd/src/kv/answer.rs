//! From the results of our transaction to etcd's response.
//!
//! The reads' futures are boxed, or each of thousands of waiting puts would reserve space for them.

use bytes::Bytes;
use quorumline_api::{OpResult, ReadOp, TxnResult};

use super::memory::Memory;
use super::range::{self, Pages};
use crate::errors::{self, Failure, Result};
use crate::keys;
use crate::mvccpb::KeyValue;
use crate::node::Node;
use crate::pb::request_op::Request;
use crate::pb::response_op::Response;
use crate::pb::*;

pub fn mismatch() -> Failure {
    errors::TIMED_OUT.because("the results do not match the request")
}

pub struct Answer<'a> {
    node: &'a dyn Node,
    /// After the whole transaction.
    revision: u64,
    /// The transaction writes, and has not come to its first write. Until then its operations report the revision before.
    is_before_writes: bool,
    memory: &'a mut Memory,
}

fn branch<'a>(request: &'a TxnRequest, result: &TxnResult) -> impl Iterator<Item = &'a Request> + use<'a> {
    let ops = if result.succeeded { &request.success } else { &request.failure };
    ops.iter().filter_map(|op| op.request.as_ref())
}

fn has_written(request: &TxnRequest, result: &TxnResult) -> bool {
    branch(request, result).zip(&result.results).any(|(op, result)| match op {
        Request::RequestRange(_) => false,
        Request::RequestPut(_) => true,
        Request::RequestDeleteRange(_) => result.count > 0,
        Request::RequestTxn(nested) => result.txn.as_ref().is_some_and(|result| has_written(nested, result)),
    })
}

impl Answer<'_> {
    pub async fn to(
        node: &dyn Node,
        request: &TxnRequest,
        result: TxnResult,
        revision: u64,
        memory: &mut Memory,
    ) -> Result<TxnResponse> {
        let mut answer = Answer { node, revision, is_before_writes: has_written(request, &result), memory };
        Ok(TxnResponse { header: node.header(revision), ..answer.txn(request, result).await? })
    }

    fn header(&self) -> Option<ResponseHeader> {
        let revision = self.revision.cast_signed() - i64::from(self.is_before_writes);
        Some(ResponseHeader { revision, ..ResponseHeader::default() })
    }

    async fn txn(&mut self, request: &TxnRequest, result: TxnResult) -> Result<TxnResponse> {
        let (succeeded, mut responses) = (result.succeeded, Vec::with_capacity(result.results.len()));
        for (op, result) in branch(request, &result).zip(result.results) {
            let response = match op {
                _ if result.expired => return Err(errors::COMPACTED),
                Request::RequestRange(request) => {
                    let response = Box::pin(range::answer(self.node, request, result, self.memory)).await?;
                    Response::ResponseRange(RangeResponse { header: self.header(), ..response })
                }
                Request::RequestPut(put) => Response::ResponsePut(self.put(put, result).await?),
                Request::RequestDeleteRange(delete) => {
                    Response::ResponseDeleteRange(self.delete(delete, result).await?)
                }
                Request::RequestTxn(nested) => {
                    Response::ResponseTxn(Box::pin(self.txn(nested, result.txn.ok_or_else(mismatch)?)).await?)
                }
            };
            responses.push(ResponseOp { response: Some(response) });
        }
        Ok(TxnResponse { header: Some(ResponseHeader::default()), succeeded, responses })
    }

    async fn put(&mut self, put: &PutRequest, result: OpResult) -> Result<PutResponse> {
        self.is_before_writes = false;
        let prev_kv = if put.prev_kv {
            Box::pin(self.previous(&put.key, &Bytes::new(), result)).await?.pop()
        } else {
            None
        };
        Ok(PutResponse { header: self.header(), prev_kv })
    }

    async fn delete(&mut self, delete: &DeleteRangeRequest, result: OpResult) -> Result<DeleteRangeResponse> {
        let deleted = result.count.cast_signed();
        self.is_before_writes &= deleted == 0;
        let prev_kvs = Box::pin(self.previous(&delete.key, &delete.range_end, result)).await?;
        Ok(DeleteRangeResponse { header: self.header(), deleted, prev_kvs })
    }

    async fn previous(&mut self, key: &Bytes, range_end: &Bytes, result: OpResult) -> Result<Vec<KeyValue>> {
        let (mut pages, mut kvs) =
            (Pages::new(ReadOp::new(keys::to_read(key, range_end)), result), Vec::new());
        while let Some(page) = pages.next(self.node).await? {
            self.memory.add(self.node, &page)?;
            kvs.extend(page);
        }
        Ok(kvs)
    }
}
