//! The KV service. Every call but a compaction is a transaction, and one that writes nothing is a query.
//!
//! ```text
//!  check ─▶ translate ─▶ the node ─▶ answer ─▶ range (further pages, filters and sorting)
//! ```

mod answer;
mod check;
mod memory;
pub mod packed;
mod range;
mod translate;

use std::sync::Arc;

use futures::{StreamExt, stream};
use prost::Message;
use quorumline_api::append_request::Operation;
use quorumline_api::{self as api, Code, Consistency, QueryRequest, QueryResponse};

use self::answer::Answer;
use self::memory::Memory;
use crate::errors::{self, Result};
use crate::limits::{LARGE_RESPONSE_BYTES, WRITE_BYTES_MAX};
use crate::node::Node;
use crate::pb::request_op::Request;
use crate::pb::response_op::Response;
use crate::pb::*;
use crate::wire::Messages;

pub async fn range(node: Arc<dyn Node>, request: RangeRequest) -> Result<RangeResponse> {
    match alone(node, Request::RequestRange(request)).await? {
        (header, Some(Response::ResponseRange(response))) => Ok(RangeResponse { header, ..response }),
        _ => Err(answer::mismatch()),
    }
}

pub async fn put(node: Arc<dyn Node>, request: PutRequest) -> Result<PutResponse> {
    match alone(node, Request::RequestPut(request)).await? {
        (header, Some(Response::ResponsePut(response))) => Ok(PutResponse { header, ..response }),
        _ => Err(answer::mismatch()),
    }
}

pub async fn delete_range(node: Arc<dyn Node>, request: DeleteRangeRequest) -> Result<DeleteRangeResponse> {
    match alone(node, Request::RequestDeleteRange(request)).await? {
        (header, Some(Response::ResponseDeleteRange(response))) => {
            Ok(DeleteRangeResponse { header, ..response })
        }
        _ => Err(answer::mismatch()),
    }
}

async fn alone(node: Arc<dyn Node>, request: Request) -> Result<(Option<ResponseHeader>, Option<Response>)> {
    let success = vec![RequestOp { request: Some(request) }];
    let mut response = txn(node, TxnRequest { success, ..TxnRequest::default() }).await?;
    Ok((response.header, response.responses.pop().and_then(|op| op.response)))
}

pub async fn txn(node: Arc<dyn Node>, request: TxnRequest) -> Result<TxnResponse> {
    check::txn(&request)?;
    let txn = translate::txn(&request)?;
    if txn.is_read_only() {
        return read(&*node, &request, txn).await;
    }
    if request.encoded_len() > WRITE_BYTES_MAX {
        return Err(errors::TOO_LARGE);
    }
    let written = node.append(Operation::Txn(Box::new(txn))).await?;
    let result = *written.txn.unwrap_or_default();
    let answer = Answer::to(&*node, &request, result, written.revision, &mut Memory::default()).await;
    // The transaction has taken effect, and any error but a timeout would say that it has not.
    answer.map_err(|failure| {
        errors::TIMED_OUT.because(&format!("applied, but its results cannot be read: {}", failure.message))
    })
}

async fn read(node: &dyn Node, request: &TxnRequest, mut txn: api::Txn) -> Result<TxnResponse> {
    let mut stale = is_serializable(request);
    loop {
        let (found, mut memory) = (query(node, txn, stale).await?, Memory::of_read());
        let answer =
            Answer::to(node, request, found.txn.unwrap_or_default(), found.revision, &mut memory).await;
        let Some(bytes) = memory.into_wanted() else { return answer };
        node.reserve_afresh(bytes).await;
        // The first attempt has passed the barrier.
        (txn, stale) = (translate::txn(request)?, true);
    }
}

fn is_serializable(request: &TxnRequest) -> bool {
    let mut ops = request.success.iter().chain(&request.failure).peekable();
    ops.peek().is_some()
        && ops.all(|op| matches!(&op.request, Some(Request::RequestRange(range)) if range.serializable))
}

async fn query(node: &dyn Node, txn: api::Txn, stale: bool) -> Result<QueryResponse> {
    if stale {
        node.settle().await;
    }
    let consistency = Some(Consistency { stale, min_position: 0 });
    Ok(node.query(QueryRequest { txn: Some(txn), consistency, ..QueryRequest::default() }).await?)
}

/// Holds one page at a time, so a range of any size can be read.
pub async fn range_stream(
    node: Arc<dyn Node>,
    request: RangeRequest,
) -> Result<Messages<RangeStreamResponse>> {
    check::range(&request)?;
    if !range::is_in_key_order(&request) {
        return Err(errors::STREAM_SORTS);
    }
    if range::has_filters(&request) {
        return Err(errors::STREAM_FILTERS);
    }
    let request = RangeRequest { sort_target: 0, ..request };
    let read = range::to_read(&request);
    let first_page = |stale| query(&*node, api::Txn::new().then(read.clone()), stale);
    let mut first = first_page(request.serializable).await?;
    // One page is being read while two are on their way out.
    let bytes = 3 * first.encoded_len();
    if bytes >= LARGE_RESPONSE_BYTES && !node.try_reserve(bytes) {
        drop(first);
        node.reserve_afresh(bytes).await;
        first = first_page(true).await?;
    }
    let QueryResponse { txn, revision, .. } = first;
    let pages = range::Pages::new(read, range::sole_result(txn)?);
    let pieces = stream::try_unfold((node, pages), move |(node, mut pages)| async move {
        let Some(kvs) = pages.next(&*node).await? else { return Ok(None) };
        let mut piece = RangeResponse { kvs, ..RangeResponse::default() };
        if pages.is_at_end() {
            (piece.header, piece.count, piece.more) =
                (node.header(revision), pages.count(), pages.has_left_out_some());
        }
        Ok(Some((RangeStreamResponse { range_response: Some(piece) }, (node, pages))))
    });
    Ok(pieces.boxed())
}

pub async fn compact(node: Arc<dyn Node>, request: CompactionRequest) -> Result<CompactionResponse> {
    let revision = u64::try_from(request.revision).map_err(|_| errors::COMPACTED)?;
    let header = match node.append(Operation::Compact(revision)).await {
        Ok(compacted) => node.header(compacted.revision),
        // etcd lets a store that was never compacted be compacted at 0.
        Err(error) if error.code() == Code::Compacted && error.revision == 0 => node.current_header()?,
        Err(error) => return Err(error.into()),
    };
    Ok(CompactionResponse { header })
}
