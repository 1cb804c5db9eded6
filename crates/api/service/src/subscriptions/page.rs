//! Entries that are encoded once, however many subscribers get them.

use std::any::Any;
use std::ops::Range;

use bytes::Bytes;
use prost::Message;
use quorumline_api::{Entry, Meta, SubscribeResponse};
use quorumline_follower::Prefixes;
use quorumline_store::{ReadError, Scan, Store};

use super::watch::Watch;

/// The number of `SubscribeResponse.entries`.
const ENTRIES_FIELD: u32 = 2;

/// A part of the log or of a snapshot.
pub struct Page {
    /// Their values are slices of `encoded`.
    pub entries: Vec<Entry>,
    /// The entries as fields of a [`SubscribeResponse`], so any run of them is a part of one.
    encoded: Bytes,
    /// Where each entry begins, and where the last ends.
    offsets: Vec<usize>,
    /// For a page of the log, the position up to which it has everything wanted. For a snapshot's page, the snapshot's
    /// position.
    pub position: u64,
    /// With metadata, the log's revision at `position`.
    pub revision: Option<u64>,
    /// For a snapshot's page, where the snapshot goes on. It is empty on the last page.
    pub next_page: Bytes,
    /// If it is in order of position: the scan after this page, and whether there is more.
    pub scan: Option<(Scan, bool)>,
    /// Whatever counts the page's memory for as long as it lives.
    pub payment: Option<Box<dyn Any + Send + Sync>>,
}

pub fn encode_entry(entry: &Entry, buffer: &mut Vec<u8>) {
    prost::encoding::message::encode(ENTRIES_FIELD, entry, buffer);
}

impl Page {
    pub fn new(entries: Vec<Entry>, position: u64, next_page: Bytes) -> Page {
        let bytes = prost::encoding::message::encoded_len_repeated(ENTRIES_FIELD, &entries);
        let (mut encoded, mut offsets) = (Vec::with_capacity(bytes), Vec::with_capacity(entries.len() + 1));
        offsets.push(0);
        for entry in entries {
            encode_entry(&entry, &mut encoded);
            offsets.push(encoded.len());
        }
        let encoded = Bytes::from(encoded);
        let entries = SubscribeResponse::decode(encoded.clone()).expect("it was just encoded").entries;
        Page { entries, encoded, offsets, position, revision: None, next_page, scan: None, payment: None }
    }

    /// One page of the log, and more if that is needed to end with a request. It stops within a request only once it has
    /// `request_bytes_max`. This may wait for the disk.
    pub fn of_log(
        store: &Store,
        from: u64,
        prefixes: &Prefixes,
        watch: Watch,
        request_bytes_max: usize,
    ) -> Result<Page, ReadError> {
        let (mut entries, mut bytes, mut from) = (Vec::new(), 0, from);
        loop {
            let (more, next) = watch.read_log(store, from, prefixes)?;
            bytes += prost::encoding::message::encoded_len_repeated(ENTRIES_FIELD, &more);
            entries.extend(more);
            let is_within_request = entries.last().is_some_and(|last: &Entry| last.continued);
            if !is_within_request || bytes >= request_bytes_max || next <= from {
                return Page::new(entries, next - 1, Bytes::new()).with_revision(store, watch);
            }
            from = next;
        }
    }

    pub fn with_revision(self, store: &Store, watch: Watch) -> Result<Page, ReadError> {
        Ok(Page {
            revision: watch.with_meta.then(|| store.revision_at(self.position)).transpose()?.flatten(),
            ..self
        })
    }

    pub fn ends_within_request(&self) -> bool {
        self.entries.last().is_some_and(|last| last.continued)
    }

    pub fn encoded(&self, entries: &Range<usize>) -> &[u8] {
        &self.encoded[self.offsets[entries.start]..self.offsets[entries.end]]
    }

    pub fn encoded_len(&self) -> usize {
        self.encoded.len()
    }

    /// The memory that it takes.
    pub fn bytes(&self) -> usize {
        let beside = |entry: &Entry| {
            entry.key.len() + entry.meta.as_ref().map_or(0, |meta| size_of::<Meta>() + meta.author.len())
        };
        let previous = |entry: &Entry| {
            entry.previous.as_ref().map_or(0, |previous| size_of::<Entry>() + beside(previous))
        };
        let decoded = self.entries.iter().map(|entry| beside(entry) + previous(entry)).sum::<usize>();
        size_of::<Page>()
            + self.encoded.len()
            + decoded
            + self.entries.capacity() * (size_of::<Entry>() + size_of::<usize>())
    }
}
