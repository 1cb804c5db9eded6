//! Entries that are encoded once, however many subscribers get them.

use std::any::Any;
use std::ops::Range;

use bytes::Bytes;
use prost::Message;
use prost::encoding::{decode_varint, key_len};
use quorumline_api::{Entry, Meta};
use quorumline_follower::Prefixes;
use quorumline_store::{ReadError, Scan, Store};

use super::watch::Watch;

/// The number of `SubscribeResponse.entries`.
const ENTRIES_FIELD: u32 = 2;

/// A part of the log or of a snapshot.
pub struct Page {
    /// Their values are slices of `encoded`.
    pub entries: Vec<Entry>,
    /// The entries as fields of a `SubscribeResponse`, so any run of them is a part of one.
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

/// Makes the entry's bytes slices of its field, which begins at `start` in `encoded`. Decoding it would take several times as long.
fn share_memory(entry: &mut Entry, encoded: &Bytes, start: usize) {
    let mut field = &encoded[start + key_len(ENTRIES_FIELD)..];
    let length = decode_varint(&mut field).expect("it was just encoded") as usize;
    let start = encoded.len() - field.len();
    if entry.previous.is_some() || !entry.binary_key.is_empty() {
        *entry = Entry::decode(encoded.slice(start..start + length)).expect("it was just encoded");
    } else if entry.value.is_empty() {
        entry.value = Bytes::new();
    } else {
        // Fields come in the order of their numbers, so the value is the last of these three.
        let (key, value) = (std::mem::take(&mut entry.key), std::mem::take(&mut entry.value));
        let first = Entry { position: entry.position, key, value, ..Entry::default() };
        let end = start + first.encoded_len();
        (entry.value, entry.key) = (encoded.slice(end - first.value.len()..end), first.key);
    }
}

impl Page {
    pub fn new(mut entries: Vec<Entry>, position: u64, next_page: Bytes) -> Page {
        let bytes = prost::encoding::message::encoded_len_repeated(ENTRIES_FIELD, &entries);
        let (mut encoded, mut offsets) = (Vec::with_capacity(bytes), Vec::with_capacity(entries.len() + 1));
        offsets.push(0);
        for entry in &entries {
            encode_entry(entry, &mut encoded);
            offsets.push(encoded.len());
        }
        let encoded = Bytes::from(encoded);
        for (entry, &start) in entries.iter_mut().zip(&offsets) {
            share_memory(entry, &encoded, start);
        }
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
            let is_within_request = more.last().or(entries.last()).is_some_and(|last| last.continued);
            if is_within_request {
                bytes += prost::encoding::message::encoded_len_repeated(ENTRIES_FIELD, &more);
            }
            entries.extend(more);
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

#[test]
fn a_pages_entries_stay_as_they_were_and_keep_only_its_own_memory() {
    let entry = |position, key: &[u8], bytes: usize| {
        let value = Vec::from_iter((0..bytes).map(|it| it as u8)).into();
        Entry { position, value, token: 7, meta: Some(Box::default()), ..Entry::with_key(key) }
    };
    let with_previous = Entry { previous: Some(entry(1, b"k", 5).into()), ..entry(9, b"k", 3) };
    let plain = [entry(0, b"", 1), entry(1 << 40, &[b'k'; 200], 70_000), entry(2, b"k", 0)];
    let entries = [&plain[..], &[entry(3, &[255], 9), with_previous]].concat();
    let page = Page::new(entries.clone(), 0, Bytes::new());
    assert!(page.entries == entries);
    let all = page.entries.iter().chain(page.entries[4].previous.as_deref());
    for bytes in all.flat_map(|it| [&it.value, &it.binary_key]).filter(|bytes| !bytes.is_empty()) {
        assert!(page.encoded.as_ptr_range().contains(&bytes.as_ptr()));
    }
}
