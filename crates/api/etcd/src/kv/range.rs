//! A range of etcd's is one response of any size, filtered and sorted. Ours comes in pages, in the order of the keys.

use std::cmp::Ordering;

use bytes::Bytes;
use quorumline_api::{Consistency, OpResult, QueryRequest, ReadOp, Txn, TxnResult};

use super::memory::Memory;
use crate::errors::{self, Result};
use crate::keys::{self, into_key_value};
use crate::mvccpb::KeyValue;
use crate::node::Node;
use crate::pb::range_request::{SortOrder, SortTarget};
use crate::pb::{RangeRequest, RangeResponse};

/// Whether the limit applies to the keys in their own order. With a sort target and no order, etcd reads one key more than the
/// limit, and sorts only those.
pub fn is_in_key_order(request: &RangeRequest) -> bool {
    matches!(
        (request.sort_order(), request.sort_target()),
        (SortOrder::None, _) | (SortOrder::Ascend, SortTarget::Key)
    )
}

pub fn has_filters(request: &RangeRequest) -> bool {
    [
        request.min_mod_revision,
        request.max_mod_revision,
        request.min_create_revision,
        request.max_create_revision,
    ] != [0; 4]
}

pub fn to_read(request: &RangeRequest) -> ReadOp {
    let limit = match request.limit {
        limit @ 1.. if is_in_key_order(request) && !has_filters(request) => {
            u32::try_from(limit.saturating_add((request.sort_target() != SortTarget::Key).into()))
                .unwrap_or(0)
        }
        _ => 0,
    };
    ReadOp {
        limit,
        keys_only: request.keys_only && request.sort_target() != SortTarget::Value,
        count: limit > 0,
        count_only: request.count_only,
        at_revision: request.revision.max(0).cast_unsigned(),
        ..ReadOp::new(keys::to_read(&request.key, &request.range_end))
    }
}

/// The response to a range request, without its header. `first` is the result of [`to_read`].
pub async fn answer(
    node: &dyn Node,
    request: &RangeRequest,
    first: OpResult,
    memory: &mut Memory,
) -> Result<RangeResponse> {
    let limit = usize::try_from(request.limit).ok().filter(|limit| *limit > 0).unwrap_or(usize::MAX);
    let is_sorted = request.sort_target() == SortTarget::Key && is_in_key_order(request);
    let (mut pages, mut kvs, mut more) = (Pages::new(to_read(request), first), Vec::new(), false);
    let before = memory.mark();
    while let Some(page) = pages.next(node).await? {
        let mut counted = kvs.len();
        kvs.reserve(page.len());
        kvs.extend(page.into_iter().filter(|kv| passes(request, kv)));
        // Sort and truncate as we go, so that the first few keys of a large range take little memory.
        if pages.is_at_end() || kvs.len() / 2 > limit {
            if !is_sorted {
                kvs.sort_by(|a, b| order(request, a, b));
            }
            more |= kvs.len() > limit;
            kvs.truncate(limit);
            memory.go_back(before);
            // A lock's waiter reads the whole queue for one key of it, and its call then lasts until its turn.
            node.forget_pages();
            counted = 0;
        }
        memory.add(node, &kvs[counted..])?;
    }
    if request.keys_only {
        kvs.iter_mut().for_each(|kv| kv.value = Bytes::new());
    }
    Ok(RangeResponse { header: None, kvs, more: more || pages.has_left_out_some(), count: pages.count() })
}

fn passes(request: &RangeRequest, kv: &KeyValue) -> bool {
    let is_within = |revision, min, max| revision >= min && (max == 0 || revision <= max);
    is_within(kv.mod_revision, request.min_mod_revision, request.max_mod_revision)
        && is_within(kv.create_revision, request.min_create_revision, request.max_create_revision)
}

fn order(request: &RangeRequest, a: &KeyValue, b: &KeyValue) -> Ordering {
    let ascending = match request.sort_target() {
        SortTarget::Key => a.key.cmp(&b.key),
        SortTarget::Version => a.version.cmp(&b.version),
        SortTarget::Create => a.create_revision.cmp(&b.create_revision),
        SortTarget::Mod => a.mod_revision.cmp(&b.mod_revision),
        SortTarget::Value => a.value.cmp(&b.value),
    };
    if request.sort_order() == SortOrder::Descend { ascending.reverse() } else { ascending }
}

pub fn sole_result(txn: Option<TxnResult>) -> Result<OpResult> {
    txn.and_then(|mut txn| txn.results.pop()).ok_or(errors::UNHEALTHY)
}

/// The entries of one read, all as of the position of its first page.
#[derive(Clone)]
pub struct Pages {
    read: ReadOp,
    /// The latest page. Its entries are taken out, and its `count` is the first page's.
    page: OpResult,
    is_taken: bool,
    entries_taken: u64,
}

impl Pages {
    pub fn new(read: ReadOp, first: OpResult) -> Self {
        Self { read, page: first, is_taken: false, entries_taken: 0 }
    }

    pub async fn next(&mut self, node: &dyn Node) -> Result<Option<Vec<KeyValue>>> {
        if self.is_at_end() {
            return Ok(None);
        }
        if std::mem::replace(&mut self.is_taken, true) {
            // Wait for the page's position, since at a follower the source made the first page of a write's results.
            tokio::time::timeout(crate::limits::PAGE_WAIT_MAX, node.reach(self.page.position))
                .await
                .map_err(|_| {
                    errors::TIMED_OUT.because("this node is too far behind to read all of the results")
                })?;
            let page = sole_result(node.query(self.next_query()).await?.txn)?;
            (self.page.entries, self.page.next_key) = (page.entries, page.next_key);
        }
        let mut kvs = Vec::with_capacity(self.page.entries.len());
        kvs.extend(std::mem::take(&mut self.page.entries).into_iter().filter_map(into_key_value));
        self.entries_taken += kvs.len() as u64;
        if self.read.keys_only {
            // etcd answers such a read from its index, which has no leases.
            kvs.iter_mut().for_each(|kv| kv.lease = 0);
        }
        Ok(Some(kvs))
    }

    fn next_query(&self) -> QueryRequest {
        let read = ReadOp {
            keys: self.read.keys.as_ref().map(|keys| keys.from_next(&self.page.next_key)),
            limit: u64::from(self.read.limit).saturating_sub(self.entries_taken) as u32,
            keys_only: self.read.keys_only,
            ..ReadOp::default()
        };
        QueryRequest {
            txn: Some(Txn::new().then(read)),
            consistency: Some(Consistency { stale: true, min_position: self.page.position }),
            at_position: Some(self.page.position),
            is_next_page: Some(true),
            ..QueryRequest::default()
        }
    }

    pub fn is_at_end(&self) -> bool {
        let has_enough = (1..=self.entries_taken).contains(&self.read.limit.into());
        self.is_taken && (self.page.next_key.is_empty() || has_enough)
    }

    /// At the end: how many keys the range has.
    pub fn count(&self) -> i64 {
        self.page.count.max(self.entries_taken).cast_signed()
    }

    pub fn has_left_out_some(&self) -> bool {
        !self.read.count_only && self.page.count > self.entries_taken
    }
}
