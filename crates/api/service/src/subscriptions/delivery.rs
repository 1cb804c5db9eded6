//! A response whose memory has been paid for, and its bytes.

use std::sync::Arc;

use bytes::Bytes;
use prost::Message;
use quorumline_api::{Entry, SubscribeResponse};

use super::memory_pool::Receipt;
use super::page::{Page, encode_entry};
use super::selection::{Run, Selection};
use crate::subscriptions::limits::{
    EVENT_WITH_PREVIOUS_BYTES_MAX, JSON_ENTRY_BYTES, UNCUT_RESPONSE_BYTES_MAX,
};

/// How a subscriber's responses will be written.
#[derive(Clone, Copy, PartialEq)]
pub enum Format {
    /// With [`Delivery::into_grpc`].
    Grpc,
    /// With [`Delivery::into_bytes`].
    Json,
}

impl Format {
    /// A request is kept in one response up to this size.
    pub(super) fn request_bytes_max(self, with_previous: bool) -> usize {
        match self {
            Format::Grpc => UNCUT_RESPONSE_BYTES_MAX,
            Format::Json if with_previous => EVENT_WITH_PREVIOUS_BYTES_MAX,
            Format::Json => usize::MAX,
        }
    }

    /// About how much memory a response takes beside the shared pages.
    pub(super) fn own_bytes(self, selection: &Selection) -> usize {
        match self {
            Format::Grpc => selection.copied_bytes(),
            Format::Json => selection.bytes() / 2 * 3 + selection.count() * JSON_ENTRY_BYTES,
        }
    }
}

pub struct Delivery {
    /// All but the entries that are not packed.
    pub(super) header: SubscribeResponse,
    pub(super) runs: Vec<Run<Arc<Page>>>,
    pub(super) receipt: Receipt,
}

enum Piece {
    Own(Vec<u8>),
    Shared(Run<Arc<Page>>),
}

impl AsRef<[u8]> for Piece {
    fn as_ref(&self) -> &[u8] {
        match self {
            Piece::Own(bytes) => bytes,
            Piece::Shared(run) => run.page.encoded(&run.entries),
        }
    }
}

pub(super) fn entries_of(run: &Run<Arc<Page>>) -> impl Iterator<Item = Entry> {
    let as_sent = |entry: &Entry| Entry { continued: entry.continued && !run.ends_request, ..entry.clone() };
    run.page.entries[run.entries.clone()].iter().map(as_sent)
}

impl Delivery {
    pub fn has_entries(&self) -> bool {
        !self.runs.is_empty() || !self.header.packs.is_empty()
    }

    /// One gRPC message, in pieces. Protobuf lets fields come in any order, so the shared entries follow the header as they are.
    pub fn into_grpc(self) -> impl Iterator<Item = Bytes> + Send {
        /// Whether the message is compressed, and its length.
        const PREFIX_BYTES: usize = 5;
        let Delivery { header, runs, receipt } = self;
        let own_bytes = |runs: &[Run<_>]| {
            runs.iter().take_while(|run| !run.is_shared()).map(|run| run.bytes).sum::<usize>()
        };
        let mut own = Vec::with_capacity(PREFIX_BYTES + header.encoded_len() + own_bytes(&runs));
        own.extend([0; PREFIX_BYTES]);
        header.encode(&mut own).expect("a vector grows");
        let (mut pieces, mut runs) = (vec![Piece::Own(own)], runs.into_iter());
        while let Some(run) = runs.next() {
            if run.is_shared() {
                pieces.push(Piece::Shared(run));
                continue;
            }
            if !matches!(pieces.last(), Some(Piece::Own(_))) {
                pieces.push(Piece::Own(Vec::with_capacity(run.bytes + own_bytes(runs.as_slice()))));
            }
            let Some(Piece::Own(own)) = pieces.last_mut() else { unreachable!("one was just added") };
            match run.ends_request {
                true => entries_of(&run).for_each(|entry| encode_entry(&entry, own)),
                false => own.extend_from_slice(run.page.encoded(&run.entries)),
            }
        }
        let length = pieces.iter().map(|piece| piece.as_ref().len()).sum::<usize>() - PREFIX_BYTES;
        if let Piece::Own(first) = &mut pieces[0] {
            first[1..PREFIX_BYTES].copy_from_slice(&(length as u32).to_be_bytes());
        }
        let copied = pieces.iter().map(|piece| if let Piece::Own(own) = piece { own.capacity() } else { 0 });
        let receipt = receipt.settle(copied.sum(), pieces.len());
        pieces.into_iter().map(move |piece| receipt.cover(piece))
    }

    /// The response as `write` renders it.
    pub fn into_bytes(self, write: impl FnOnce(SubscribeResponse) -> Vec<u8>) -> Bytes {
        let entries = self.runs.iter().flat_map(entries_of).collect();
        let bytes = write(SubscribeResponse { entries, ..self.header });
        self.receipt.settle(bytes.capacity(), 1).cover(bytes)
    }
}
