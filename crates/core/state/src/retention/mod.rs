//! Retention for each prefix: which entries outlive the trimming of the log.
//!
//! A prefix with a [`Retention`] is a [`Stream`]. The log decides its *floor*, so the floor is the same at every replica. Each store
//! keeps the stream's entries after the floor, and its keys as they were at the floor. Only the stream's own entries, and time, move it.

mod floors;
mod stream;
#[cfg(test)]
mod tests;
mod uncompacted;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound;

use bytes::Bytes;

pub use self::floors::Floors;
pub use self::stream::{Retention, Stream};
pub use self::uncompacted::Uncompacted;
use crate::rows::{Dirty, Row};
use crate::{Entry, Malformed, ServiceName, Text};

/// No prefix here begins with another, so a key belongs to one stream at most.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Streams {
    by_prefix: BTreeMap<Bytes, Stream>,
    /// No stream has a page that is too old before this time.
    no_expiry_before_ms: u64,
    /// The streams that have an entry of the request that is being written, other than its last.
    within_request: BTreeSet<Bytes>,
}

impl Streams {
    pub fn iter(&self) -> impl ExactSizeIterator<Item = (&Bytes, &Stream)> {
        self.by_prefix.iter()
    }

    /// The stream that has this key, and so every key that begins with it.
    pub fn covering(&self, key: &[u8]) -> Option<(&Bytes, &Stream)> {
        let mut before = self.by_prefix.range::<[u8], _>((Bound::Unbounded, Bound::Included(key)));
        before.next_back().filter(|(prefix, _)| key.starts_with(prefix))
    }

    pub fn get(&self, prefix: &[u8]) -> Option<&Stream> {
        self.by_prefix.get(prefix)
    }

    /// A stream that has some of the keys with this prefix.
    pub fn overlapping(&self, prefix: &[u8]) -> Option<(&Bytes, &Stream)> {
        let mut after = self.by_prefix.range::<[u8], _>((Bound::Included(prefix), Bound::Unbounded));
        self.covering(prefix).or_else(|| after.next().filter(|(other, _)| other.starts_with(prefix)))
    }

    pub fn floors(&self) -> Floors {
        self.iter().map(|(prefix, stream)| (prefix.clone(), stream.floor())).collect()
    }

    /// Changes a stream's owner and retention, or begins one at `now`, which is a position and a time.
    pub(crate) fn set(
        &mut self,
        prefix: &[u8],
        owner: ServiceName,
        retention: Retention,
        now: (u64, u64),
        revision: Option<u64>,
        dirty: &mut Dirty,
    ) {
        let prefix = Bytes::copy_from_slice(prefix);
        let stream =
            self.by_prefix.entry(prefix.clone()).or_insert_with(|| Stream::beginning_at(now, revision));
        stream.set(owner, retention);
        stream.trim(&prefix, now.1, dirty);
        dirty.insert(Row::Stream(prefix));
        self.no_expiry_before_ms = 0;
    }

    pub(crate) fn remove(&mut self, prefix: &[u8], dirty: &mut Dirty) {
        if let Some((prefix, stream)) = self.by_prefix.remove_entry(prefix) {
            dirty.extend(stream.rows(&prefix));
        }
    }

    /// Call it for each entry of the log, in order.
    pub(crate) fn note(&mut self, entry: &Entry<impl Text>, dirty: &mut Dirty) {
        self.push(entry, dirty);
        while !entry.continued
            && let Some(prefix) = self.within_request.pop_first()
        {
            self.by_prefix
                .get_mut(&prefix)
                .expect("no stream ends within a request")
                .end_request(entry.position);
        }
    }

    fn push(&mut self, entry: &Entry<impl Text>, dirty: &mut Dirty) {
        let Some(key) = entry.key.as_deref() else { return };
        let mut before = self.by_prefix.range_mut::<[u8], _>((Bound::Unbounded, Bound::Included(key)));
        if let Some((prefix, stream)) = before.next_back().filter(|(prefix, _)| key.starts_with(prefix)) {
            stream.push(prefix, entry, dirty);
            self.within_request.extend(entry.continued.then(|| prefix.clone()));
            stream.trim(prefix, entry.time_ms(), dirty);
            self.no_expiry_before_ms = self.no_expiry_before_ms.min(stream.next_expiry_ms());
        }
    }

    /// The log's time has jumped by so much more than any replica has measured. A wrong clock may be why, so no entry ages by it.
    pub(crate) fn disregard(&mut self, ms: u64, dirty: &mut Dirty) {
        for (prefix, stream) in self.by_prefix.iter_mut().take_while(|_| ms > 0) {
            stream.header.unmeasured_ms = stream.header.unmeasured_ms.wrapping_add(ms);
            dirty.insert(Row::Stream(prefix.clone()));
        }
    }

    /// Call it at the raise to cluster version 3. Streams that began earlier have not recorded the revision of their floor.
    pub(crate) fn bound_floor_revisions(&mut self, revision: u64, dirty: &mut Dirty) {
        for (prefix, stream) in &mut self.by_prefix {
            stream.bound_floor_revision(revision);
            dirty.insert(Row::Stream(prefix.clone()));
        }
    }

    /// So much time has passed while the log's has stood still.
    pub(crate) fn age(&mut self, ms: u64, dirty: &mut Dirty) {
        self.disregard(ms.wrapping_neg(), dirty);
        self.no_expiry_before_ms = 0;
    }

    /// Call it when the log's time has moved.
    pub(crate) fn expire(&mut self, now_ms: u64, dirty: &mut Dirty) {
        if now_ms >= self.no_expiry_before_ms {
            self.by_prefix.iter_mut().for_each(|(prefix, stream)| stream.trim(prefix, now_ms, dirty));
            let expiries = self.by_prefix.values().map(Stream::next_expiry_ms);
            self.no_expiry_before_ms = expiries.min().unwrap_or(u64::MAX);
        }
    }

    /// What the streams' limits allow beyond what they hold. This takes time for each stream.
    pub fn unused_bytes(&self) -> u64 {
        self.iter().map(|(_, stream)| stream.retention().bytes.saturating_sub(stream.bytes())).sum()
    }

    pub(crate) fn rows(&self) -> impl Iterator<Item = Row> {
        self.iter().flat_map(|(prefix, stream)| stream.rows(prefix))
    }

    pub(crate) fn row(&self, prefix: &[u8], page: Option<u64>) -> Option<Bytes> {
        let stream = self.by_prefix.get(prefix)?;
        match page {
            None => Some(stream.header.encode()),
            Some(first) => stream.pages.get(&first).map(stream::Page::encode),
        }
    }

    pub(crate) fn load(&mut self, prefix: Bytes, page: Option<u64>, value: &[u8]) -> Result<(), Malformed> {
        let stream = self.by_prefix.entry(prefix).or_insert_with(|| Stream::beginning_at((0, 0), None));
        match page {
            None => stream.header = stream::Header::decode(value)?,
            Some(first) => stream.load_page(first, stream::Page::decode(value)?),
        }
        Ok(())
    }
}
