//! A `Range` in the order of its keys, whose pages are encoded as they are read. Decoded, a small key takes several times its size.

use std::collections::VecDeque;
use std::sync::Arc;

use bytes::{Buf, BufMut, Bytes};
use futures::{StreamExt, stream};
use prost::encoding::{DecodeContext, WireType};
use prost::{DecodeError, Message, Name};
use quorumline_api::{QueryResponse, Txn};
use tokio::sync::mpsc;
use tokio::time::{Instant, timeout};

use super::memory::Memory;
use super::range::{Pages, has_filters, is_in_key_order, sole_result, to_read};
use crate::errors::{self, Result};
use crate::limits::{UNSENT_PAGES_POLL_INTERVAL, UNSENT_PAGES_TIME};
use crate::node::Node;
use crate::pb::range_request::SortTarget;
use crate::pb::{RangeRequest, RangeResponse};
use crate::wire::Messages;

/// Encodes as one [`RangeResponse`].
#[derive(Default)]
pub struct Packed {
    /// Each with the means to read on from there. If there are any, `rest` has no keys.
    encoded_pages: Vec<(Bytes, Pages)>,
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
        if pages.is_at_end() && packed.encoded_pages.is_empty() {
            memory.add(node, &packed.rest.kvs)?;
        } else {
            let page = std::mem::take(&mut packed.rest).encode_to_vec();
            memory.add_bytes(node, page.len())?;
            packed.encoded_pages.push((page.into(), pages.clone()));
        }
    }
    (packed.rest.more, packed.rest.count) = (pages.has_left_out_some(), pages.count());
    Ok(packed)
}

impl Packed {
    /// Takes its encoding out, if that has several pages.
    pub fn take_pieces(&mut self, node: Arc<dyn Node>) -> Option<Messages<Bytes>> {
        self.encoded_pages.first()?;
        let (packed, (sender, mut pieces)) = (std::mem::take(self), mpsc::channel(1));
        // A stream is polled only while its client reads.
        tokio::spawn(async move {
            if let Err(failure) = packed.send(&*node, &sender).await {
                _ = sender.send(Err(failure)).await;
            }
        });
        Some(stream::poll_fn(move |context| pieces.poll_recv(context)).boxed())
    }

    /// Drops the pages of a slow reader before they cost it its connection, and reads them again as it takes them.
    async fn send(self, node: &dyn Node, sender: &mpsc::Sender<Result<Bytes>>) -> Result<()> {
        let (began, mut left) = (Instant::now(), self.encoded_len() - self.rest.encoded_len());
        let hold = |page: (Bytes, Pages)| (node.hold(page.0.len()), page);
        let (mut kept, mut sent) =
            (VecDeque::from_iter(self.encoded_pages.into_iter().map(hold)), None::<Pages>);
        while left > 0 {
            if began.elapsed() > UNSENT_PAGES_TIME && node.is_short_of_memory() {
                kept.truncate(sent.is_none().into());
            }
            let Ok(room) = timeout(UNSENT_PAGES_POLL_INTERVAL, sender.reserve()).await else { continue };
            let Ok(room) = room else { return Ok(()) };
            let piece = match kept.pop_front() {
                Some((_, (piece, pages))) => {
                    sent = Some(pages);
                    piece
                }
                None => {
                    let kvs = sent.as_mut().expect("the first page is kept").next(node).await?;
                    let piece = kvs.map(|kvs| RangeResponse { kvs, ..Default::default() }.encode_to_vec());
                    let purged =
                        || errors::COMPACTED.because("a key was purged while the range was being sent");
                    piece.filter(|piece| piece.len() <= left).ok_or_else(purged)?.into()
                }
            };
            left -= piece.len();
            room.send(Ok(piece));
        }
        _ = sender.send(Ok(self.rest.encode_to_vec().into())).await;
        Ok(())
    }
}

impl Message for Packed {
    fn encode_raw(&self, buffer: &mut impl BufMut) {
        self.encoded_pages.iter().for_each(|(page, _)| buffer.put_slice(page));
        self.rest.encode_raw(buffer);
    }

    fn encoded_len(&self) -> usize {
        self.encoded_pages.iter().map(|(page, _)| page.len()).sum::<usize>() + self.rest.encoded_len()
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
