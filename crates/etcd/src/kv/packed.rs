//! A `Range` in the order of its keys, whose pages are encoded as they are read. Decoded, a small key takes several times its size.

use std::sync::Arc;

use bytes::{Buf, BufMut};
use prost::encoding::{DecodeContext, WireType};
use prost::{DecodeError, Message, Name};
use quorumline_api::{QueryResponse, Txn};

use super::memory::Memory;
use super::range::{Pages, has_filters, is_in_key_order, sole_result, to_read};
use crate::errors::Result;
use crate::node::Node;
use crate::pb::range_request::SortTarget;
use crate::pb::{RangeRequest, RangeResponse};

/// Encodes as one [`RangeResponse`].
#[derive(Default)]
pub struct Packed {
    encoded_pages: Vec<Vec<u8>>,
    rest: RangeResponse,
}

pub async fn range(node: Arc<dyn Node>, request: RangeRequest) -> Result<Packed> {
    super::check::range(&request)?;
    if request.sort_target() != SortTarget::Key || !is_in_key_order(&request) || has_filters(&request) {
        return Ok(Packed { rest: super::range(node, request).await?, ..Packed::default() });
    }
    let mut stale = request.serializable;
    loop {
        let found = super::query(&*node, Txn::new().then(to_read(&request)), stale).await?;
        let mut memory = Memory::of_read();
        let packed = pack(&*node, &request, found, &mut memory).await;
        let Some(bytes) = memory.into_wanted() else { return packed };
        node.reserve_afresh(bytes).await;
        // The first attempt has passed the barrier.
        stale = true;
    }
}

async fn pack(
    node: &dyn Node,
    request: &RangeRequest,
    first: QueryResponse,
    memory: &mut Memory,
) -> Result<Packed> {
    let (mut pages, mut packed) = (Pages::new(to_read(request), sole_result(first.txn)?), Packed::default());
    packed.rest.header = node.header(first.revision);
    while let Some(kvs) = pages.next(node).await? {
        packed.rest.kvs = kvs;
        if pages.is_at_end() {
            memory.add(node, &packed.rest.kvs)?;
        } else {
            let page = std::mem::take(&mut packed.rest).encode_to_vec();
            memory.add_bytes(node, page.len())?;
            packed.encoded_pages.push(page);
        }
    }
    (packed.rest.more, packed.rest.count) = (pages.has_left_out_some(), pages.count());
    Ok(packed)
}

impl Message for Packed {
    fn encode_raw(&self, buffer: &mut impl BufMut) {
        self.encoded_pages.iter().for_each(|page| buffer.put_slice(page));
        self.rest.encode_raw(buffer);
    }

    fn encoded_len(&self) -> usize {
        self.encoded_pages.iter().map(Vec::len).sum::<usize>() + self.rest.encoded_len()
    }

    fn merge_field(
        &mut self,
        tag: u32,
        wire_type: WireType,
        buffer: &mut impl Buf,
        context: DecodeContext,
    ) -> std::result::Result<(), DecodeError> {
        self.rest.merge_field(tag, wire_type, buffer, context)
    }

    fn clear(&mut self) {
        *self = Self::default();
    }
}

impl Name for Packed {
    const NAME: &str = RangeResponse::NAME;
    const PACKAGE: &str = RangeResponse::PACKAGE;
}
