//! One retained prefix: where its entries are in the log, and when they are dropped.
//!
//! The positions are kept in *pages*, at about four bytes each, so that reading a stream never looks at another's entries.
//! Whole pages are dropped, and a page holds whole requests.

use std::collections::BTreeMap;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::invalid::{at_most, require};
use crate::limits::*;
use crate::rows::{self, Dirty, Row};
use crate::{
    Charge, Entry, Invalid, Malformed, QUOTAS_PREFIX, RIGHTS_PREFIX, ServiceName, Text, is_control_key,
};

const PAGE_ENTRIES: u32 = 256;
/// A page is closed at this part of the stream's bytes or age, so that is about how much too long entries are kept.
const PAGES_MIN: u64 = 32;
/// From cluster version 3 on, a page is also closed at this size, since its stream's limit may be lowered later.
const PAGE_BYTES: u64 = 4 << 20;

/// How much of a prefix's history is kept. Entries go when they are beyond either limit.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Retention {
    /// All of it counts against the owner's quota of live bytes, however much is in use.
    pub bytes: u64,
    pub age_ms: Option<u64>,
}

impl Retention {
    pub(crate) fn validate(prefix: &[u8], retention: Option<Self>) -> Result<(), Invalid> {
        at_most("the size of a stream's prefix in bytes", prefix.len(), STREAM_PREFIX_BYTES_MAX)?;
        require(str::from_utf8(prefix).is_ok(), "a stream's prefix must be UTF-8")?;
        // Control keys are excluded: their entries raise no revision, and a stream finds the ends of its requests by
        // revisions.
        let has_control_keys =
            [QUOTAS_PREFIX, RIGHTS_PREFIX].iter().any(|it| it.as_bytes().starts_with(prefix));
        require(
            !has_control_keys && !is_control_key(prefix),
            "a stream's prefix cannot be empty, or overlap `.rights/` or `.quotas/`",
        )?;
        let Some(Self { bytes, age_ms }) = retention else { return Ok(()) };
        require(RETAINED_BYTES.contains(&bytes), "a stream must retain between 64 KiB and 1 PiB")?;
        require(age_ms.is_none_or(|ms| ms >= RETAINED_AGE_MS_MIN), "a stream's age must be at least a second")
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Stream {
    pub(super) header: Header,
    /// By their first positions.
    pub(super) pages: BTreeMap<u64, Page>,
    bytes: u64,
    entries: u64,
}

/// The order of the fields is part of the format, here and in [`Page`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Header {
    owner: ServiceName,
    retention: Retention,
    floor: u64,
    floor_time_ms: u64,
    /// As in [`Step`]. It follows the other fields in the row, unless it is 0.
    #[serde(skip)]
    floor_rest: u64,
    /// The log's revision at the floor, or a later one if the floor was set at cluster version 2. At that version there is none.
    /// It follows `floor_rest` in the row.
    #[serde(skip)]
    floor_revision: Option<u64>,
    /// How much of the log's time has not aged this stream, less what has aged it while that stood still. Only differences
    /// count, so it may wrap around. It comes last in the row.
    #[serde(skip)]
    pub unmeasured_ms: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Page {
    /// Each entry's position and time, as differences from those of the entry before. A pair that begins with 0 is no
    /// entry: it gives the [`Step::rest`] of the one before.
    steps: Vec<u8>,
    entries: u32,
    bytes: u64,
    first_time_ms: u64,
    /// The last entry's position and time.
    last: (u64, u64),
    last_revision: u64,
    /// The header's, at the last entry. It follows the other fields in the row, unless it is 0.
    #[serde(skip)]
    unmeasured_ms: u64,
}

/// One entry of a stream.
struct Step {
    position: u64,
    time_ms: u64,
    /// If it is the stream's last of its request: how many more entries that request made.
    rest: u64,
}

impl Header {
    pub(super) fn encode(&self) -> Bytes {
        match (self.floor_revision, self.unmeasured_ms) {
            (None, 0) => rows::encode_with(self, &self.floor_rest),
            tail => rows::encode(&(self, self.floor_rest, tail)),
        }
    }

    pub(super) fn decode(row: &[u8]) -> Result<Self, Malformed> {
        let (header, more) = rows::decode_prefix(row)?;
        let (floor_rest, (floor_revision, unmeasured_ms)) =
            if more.is_empty() { Default::default() } else { rows::decode_with(more)? };
        Ok(Self { floor_rest, floor_revision, unmeasured_ms, ..header })
    }
}

impl Page {
    pub(super) fn encode(&self) -> Bytes {
        rows::encode_with(self, &self.unmeasured_ms)
    }

    pub(super) fn decode(row: &[u8]) -> Result<Self, Malformed> {
        rows::decode_with(row).map(|(page, unmeasured_ms)| Self { unmeasured_ms, ..page })
    }

    fn iter(&self) -> impl Iterator<Item = Step> {
        let (mut bytes, mut last) = (&self.steps[..], (0u64, 0u64));
        let next_pair = move || {
            let pair: (u64, u64);
            (pair, bytes) = rows::decode_prefix(bytes).ok()?;
            Some(pair)
        };
        let mut pairs = std::iter::from_fn(next_pair).peekable();
        std::iter::from_fn(move || {
            let (positions, ms) = pairs.next()?;
            last = (last.0.saturating_add(positions), last.1.saturating_add(ms));
            let rest = pairs.next_if(|(positions, _)| *positions == 0).map_or(0, |(_, rest)| rest);
            Some(Step { position: last.0, time_ms: last.1, rest })
        })
    }

    fn is_closed_to(&self, entry: &Entry<impl Text>, header: &Header) -> bool {
        let &Header { retention, unmeasured_ms, .. } = header;
        let is_at_version_3 = header.floor_revision.is_some();
        let age_ms = entry.time_ms().saturating_sub(self.first_time_ms);
        let is_full = self.entries >= PAGE_ENTRIES
            || self.bytes >= retention.bytes / PAGES_MIN
            || (is_at_version_3 && self.bytes >= PAGE_BYTES)
            || retention.age_ms.map(|limit| limit / PAGES_MIN).is_some_and(|part_ms| {
                age_ms >= part_ms
                    || unmeasured_ms.cast_signed() / part_ms.cast_signed()
                        < self.unmeasured_ms.cast_signed() / part_ms.cast_signed()
            });
        is_full && entry.revision() != self.last_revision
    }
}

impl Stream {
    pub(super) fn beginning_at((floor, floor_time_ms): (u64, u64), floor_revision: Option<u64>) -> Self {
        let retention = Retention { bytes: 0, age_ms: None };
        let header = Header {
            owner: ServiceName::root(),
            retention,
            floor,
            floor_time_ms,
            floor_rest: 0,
            floor_revision,
            unmeasured_ms: 0,
        };
        Self { header, pages: BTreeMap::new(), bytes: 0, entries: 0 }
    }

    /// The service that pays for it.
    pub fn owner(&self) -> &ServiceName {
        &self.header.owner
    }

    pub fn retention(&self) -> Retention {
        self.header.retention
    }

    /// Every entry after this position is kept, and the keys can be read as of it or any later one.
    pub fn floor(&self) -> u64 {
        self.header.floor
    }

    pub fn floor_time_ms(&self) -> u64 {
        self.header.floor_time_ms
    }

    pub fn floor_revision(&self) -> Option<u64> {
        self.header.floor_revision
    }

    /// The log has come to this revision.
    pub(super) fn bound_floor_revision(&mut self, revision: u64) {
        let oldest = self.pages.values().next().map_or(revision, |page| page.last_revision);
        self.header.floor_revision.get_or_insert(oldest);
    }

    /// What the entries after the floor count for.
    pub fn bytes(&self) -> u64 {
        self.bytes
    }

    pub fn entries(&self) -> u64 {
        self.entries
    }

    /// The positions of its entries from `from` on, in order.
    pub fn positions(&self, from: u64) -> impl Iterator<Item = u64> {
        let start = self.pages.range(..=from).next_back().map_or(0, |(first, _)| *first);
        let all = self.pages.range(start..).flat_map(|(_, page)| page.iter());
        all.map(|step| step.position).skip_while(move |position| *position < from)
    }

    /// The end of a request, at which its keys were as they were at this time. `None` if that time is before the floor's.
    pub fn position_at(&self, time_ms: u64) -> Option<u64> {
        let page = self.pages.values().rfind(|page| page.first_time_ms <= time_ms);
        let last = page.and_then(|page| page.iter().take_while(|step| step.time_ms <= time_ms).last());
        (last.is_some() || time_ms >= self.floor_time_ms()).then(|| self.end_of_request(last))
    }

    /// Where the request ends that made the stream's last entry up to this position. `None` before the floor.
    pub fn request_end(&self, position: u64) -> Option<u64> {
        let page = self.pages.range(..=position).next_back();
        let last = page.and_then(|(_, page)| page.iter().take_while(|step| step.position <= position).last());
        (position >= self.floor()).then(|| self.end_of_request(last))
    }

    fn end_of_request(&self, step: Option<Step>) -> u64 {
        let (position, rest) =
            step.map_or((self.floor(), self.header.floor_rest), |it| (it.position, it.rest));
        position.saturating_add(rest)
    }

    /// The request that made the stream's latest entry has ended at this position.
    pub(super) fn end_request(&mut self, position: u64) {
        if let Some(page) = self.pages.values_mut().next_back().filter(|page| page.last.0 < position) {
            page.steps.extend(rows::encode(&(0u64, position - page.last.0)));
        }
    }

    pub(super) fn set(&mut self, owner: ServiceName, retention: Retention) {
        (self.header.owner, self.header.retention) = (owner, retention);
    }

    pub(super) fn push(&mut self, prefix: &Bytes, entry: &Entry<impl Text>, dirty: &mut Dirty) {
        let open = self.pages.last_key_value().filter(|(_, page)| !page.is_closed_to(entry, &self.header));
        let first = open.map_or(entry.position, |(first, _)| *first);
        let page =
            self.pages.entry(first).or_insert(Page { first_time_ms: entry.time_ms(), ..Page::default() });
        let [key, value] = [&entry.key, &entry.value].map(|bytes| bytes.as_deref().unwrap_or_default());
        let bytes = u64::from(Charge::bytes_of(key, value)).max(RETAINED_ENTRY_BYTES_MIN);
        let now = (entry.position, entry.time_ms().max(page.last.1));
        page.steps.extend(rows::encode(&(now.0 - page.last.0, now.1 - page.last.1)));
        (page.entries, page.bytes) = (page.entries + 1, page.bytes + bytes);
        (page.last, page.last_revision) = (now, entry.revision());
        page.unmeasured_ms = self.header.unmeasured_ms;
        (self.entries, self.bytes) = (self.entries + 1, self.bytes + bytes);
        dirty.insert(Row::StreamPage(prefix.clone(), first));
    }

    /// When the oldest page becomes too old.
    pub(super) fn next_expiry_ms(&self) -> u64 {
        let oldest = self.pages.values().next().zip(self.retention().age_ms);
        oldest.map_or(u64::MAX, |(page, age_ms)| {
            let unmeasured_ms = self.header.unmeasured_ms.wrapping_sub(page.unmeasured_ms).cast_signed();
            page.last.1.saturating_add(age_ms).saturating_add_signed(unmeasured_ms)
        })
    }

    pub(super) fn trim(&mut self, prefix: &Bytes, now_ms: u64, dirty: &mut Dirty) {
        while let Some((&first, page)) = self.pages.first_key_value()
            && (self.bytes - page.bytes >= self.retention().bytes || self.next_expiry_ms() <= now_ms)
        {
            (self.header.floor, self.header.floor_time_ms) = page.last;
            self.header.floor_rest = page.iter().last().map_or(0, |step| step.rest);
            self.header.floor_revision = self.header.floor_revision.and(Some(page.last_revision));
            (self.entries, self.bytes) = (self.entries - u64::from(page.entries), self.bytes - page.bytes);
            self.pages.remove(&first);
            dirty.extend([Row::Stream(prefix.clone()), Row::StreamPage(prefix.clone(), first)]);
        }
    }

    pub(super) fn rows(&self, prefix: &Bytes) -> impl Iterator<Item = Row> {
        let pages = self.pages.keys().map(|first| Row::StreamPage(prefix.clone(), *first));
        pages.chain([Row::Stream(prefix.clone())])
    }

    pub(super) fn load_page(&mut self, first: u64, page: Page) {
        self.entries += u64::from(page.entries);
        self.bytes = self.bytes.saturating_add(page.bytes);
        self.pages.insert(first, page);
    }
}
