//! One page of the log or of a listing, as the API's messages. These functions may wait for the disk.

use std::time::Instant;

use bytes::{Buf, BufMut, Bytes};
use quorumline_api::{Entry, Error, ListResponse, Mark, ReadResponse, meta};
use quorumline_follower::Prefixes;
use quorumline_port::errors;
use quorumline_state::limits::KEY_BYTES_MAX;
use quorumline_state::{Epoch, Fence, LeaseEnd, LeaseId, Meta, Place};
use quorumline_store::{ReadError, Store};

use crate::limits::{PAGE_TIME_MAX, RESPONSE_ENTRIES_MAX};

/// A copy, because a slice would hold on to far more of the Store's memory than a caller is charged.
pub fn to_api(entry: &quorumline_state::Entry) -> Entry {
    Entry {
        position: entry.position,
        value: Bytes::copy_from_slice(entry.value.as_deref().unwrap_or_default()),
        deleted: entry.value.is_none() || entry.purged_by() != 0,
        purged_by: entry.purged_by(),
        continued: false,
        token: entry.fence.map_or(0, |fence| fence.token),
        fence: entry.fence.map(|fence| fence.to_string()).unwrap_or_default(),
        ..Entry::with_key(entry.key.as_deref().unwrap_or_default())
    }
}

pub fn to_api_with_meta(entry: &quorumline_state::Entry) -> Entry {
    let Meta { revision, create_revision, version, lease, author, time_ms, lease_end, purged_by: _, place } =
        entry.metadata();
    let lease_end = match lease_end {
        None => meta::LeaseEnd::None,
        Some(LeaseEnd::Expired) => meta::LeaseEnd::Expired,
        Some(LeaseEnd::Released) => meta::LeaseEnd::Released,
    };
    let meta = quorumline_api::Meta {
        revision,
        create_revision,
        version,
        author: String::from_utf8_lossy(&author).into_owned(),
        time_ms,
        lease_id: if let Some(LeaseId::Granted(id)) = lease { id.cast_signed() } else { 0 },
        lease_token: if let Some(LeaseId::Token(token)) = lease { token } else { 0 },
        lease_end: lease_end.into(),
        place: place.to_number(),
        request_length: place.length,
    };
    Entry { meta: Some(Box::new(meta)), ..to_api(entry) }
}

pub fn converter(with_meta: bool) -> fn(&quorumline_state::Entry) -> Entry {
    if with_meta { to_api_with_meta } else { to_api }
}

/// For a follower: the entry that its source has.
pub fn from_api(entry: Entry) -> quorumline_state::Entry {
    let Entry {
        position,
        key,
        binary_key,
        value,
        deleted,
        continued,
        token: _,
        fence,
        meta,
        previous: _,
        purged_by,
    } = entry;
    let key = if binary_key.is_empty() { key.into() } else { binary_key };
    let meta = meta.map(|meta| Meta {
        revision: meta.revision,
        create_revision: meta.create_revision,
        version: meta.version,
        lease: match (meta.lease_id, meta.lease_token) {
            (0, 0) => None,
            (0, token) => Some(LeaseId::Token(token)),
            (id, _) => Some(LeaseId::Granted(id.cast_unsigned())),
        },
        time_ms: meta.time_ms,
        lease_end: match meta.lease_end() {
            meta::LeaseEnd::None => None,
            meta::LeaseEnd::Expired => Some(LeaseEnd::Expired),
            meta::LeaseEnd::Released => Some(LeaseEnd::Released),
        },
        author: meta.author.into(),
        purged_by,
        place: Place::from_number(meta.place, meta.request_length),
    });
    let (key, value) =
        ((!key.is_empty()).then_some(key), (!deleted || purged_by > position).then_some(value));
    quorumline_state::Entry { position, key, value, continued, fence: Fence::parse(&fence), meta }
}

/// How many of these entries to send together: all the whole requests, or else all, as a piece of one request.
fn sendable<'a>(entries: impl DoubleEndedIterator<Item = &'a Entry> + ExactSizeIterator) -> usize {
    let (count, mut entries) = (entries.len(), entries);
    entries.rposition(|entry| !entry.continued).map_or(count, |last| last + 1)
}

/// Looks at one page of the log, and so may find no entry with the prefix and still move `next` on.
///
/// The page ends with a request, unless that is too large for it, or the caller has asked for just so many entries.
pub fn read_log(
    store: &Store,
    from: u64,
    prefixes: &Prefixes,
    count_max: usize,
    bytes_max: usize,
    with_meta: bool,
) -> Result<ReadResponse, ReadError> {
    let looked_at_max = if prefixes.cover(b"") { count_max } else { RESPONSE_ENTRIES_MAX };
    // Position 0 is always trimmed, and the error names the first that is kept. Position 1 may be left over from before a gap.
    let mut start = from;
    let (mut page, mut next) = loop {
        match prefixes.read(store, start, looked_at_max, bytes_max) {
            Err(ReadError::Trimmed { first }) if from == 0 => start = first,
            page => break page?,
        }
    };
    if page.entries.len() > count_max {
        page.entries.truncate(count_max);
        next = page.entries[count_max - 1].position + 1;
    }
    let in_log =
        |entry: &quorumline_state::Entry| Entry { continued: entry.continued, ..converter(with_meta)(entry) };
    let mut entries = Vec::from_iter(page.entries.iter().map(in_log));
    if entries.len() < count_max || count_max == RESPONSE_ENTRIES_MAX {
        next = entries.drain(sendable(entries.iter())..).next().map_or(next, |unsent| unsent.position);
    }
    Ok(ReadResponse { entries, position: page.position, next, staleness_ms: None })
}

pub fn list_keys(
    store: &Store,
    prefixes: &Prefixes,
    page: Option<NextPage>,
    count_max: usize,
    bytes_max: usize,
    with_meta: bool,
) -> Result<ListResponse, ReadError> {
    let (after, at) = page.map(|page| (page.after, page.position)).unzip();
    let deadline = Instant::now() + PAGE_TIME_MAX;
    let page =
        prefixes.list(store, after.as_deref(), at, count_max, bytes_max, || Instant::now() < deadline)?;
    let last_key = page.last_key.filter(|_| page.more);
    let epoch = store.with_machine(|machine| machine.epoch_at(page.position))?;
    let epoch = epoch.unwrap_or(Epoch::START).name;
    let next_page = last_key.map(|after| NextPage { position: page.position, epoch, after }.encode());
    let entries = page.entries.iter().map(converter(with_meta)).collect();
    Ok(ListResponse {
        entries,
        position: page.position,
        next_page: next_page.unwrap_or_default(),
        staleness_ms: None,
    })
}

/// Where a listing goes on. The replica keeps nothing, so any other can give the next page.
pub struct NextPage {
    pub position: u64,
    epoch: u64,
    after: Bytes,
}

impl NextPage {
    /// The history that the earlier pages were of.
    pub fn mark(&self) -> Mark {
        Mark { first: self.position, position: self.position, epoch: self.epoch }
    }

    /// The token for the keys beyond `key`, for use within this process: it names no history.
    pub fn after(position: u64, key: &[u8]) -> Bytes {
        NextPage { position, epoch: 0, after: Bytes::copy_from_slice(key) }.encode()
    }

    pub fn last_key(&self) -> &[u8] {
        &self.after
    }

    fn encode(&self) -> Bytes {
        let mut token = Vec::new();
        token.put_u64(self.position);
        token.put_u64(self.epoch);
        token.put_slice(&self.after);
        token.into()
    }

    pub fn decode(mut token: Bytes) -> Result<Option<Self>, Error> {
        if token.is_empty() {
            return Ok(None);
        }
        let start = token.try_get_u64().and_then(|position| Ok((position, token.try_get_u64()?)));
        let start = start.ok().filter(|_| token.len() <= KEY_BYTES_MAX);
        let (position, epoch) =
            start.ok_or_else(|| errors::invalid("`page` must be a listing's `next_page`"))?;
        // A copy, because a slice would keep the whole message that it came in alive.
        Ok(Some(Self { position, epoch, after: Bytes::copy_from_slice(&token) }))
    }
}

pub fn check_length(key_or_prefix: &str) -> Result<(), Error> {
    match key_or_prefix.len() {
        ..=KEY_BYTES_MAX => Ok(()),
        bytes => Err(errors::invalid(format!(
            "a key's size in bytes is {bytes}, and the limit is {KEY_BYTES_MAX}"
        ))),
    }
}

pub fn count_max(limit: u32) -> usize {
    if limit == 0 { RESPONSE_ENTRIES_MAX } else { RESPONSE_ENTRIES_MAX.min(limit as usize) }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use quorumline_disk::SimDisk;
    use quorumline_store::{CatchUp, Limits, Transfer};

    use super::*;

    #[test]
    fn a_read_from_0_begins_behind_the_gap_of_a_partial_backup() {
        let limits = Limits { retained_bytes: 1 << 30, ..Limits::tiny() };
        let [source, lagger] = [12, 3].map(|last| {
            let store = Store::create(Arc::new(SimDisk::new()), limits, 0, Bytes::new()).unwrap();
            for position in 1..=last {
                let entry =
                    quorumline_state::Entry { position, value: Some("value".into()), ..Default::default() };
                store.extend(&[], &[entry], position, Bytes::new()).unwrap();
                store.checkpoint().unwrap();
            }
            store
        });
        let (mut catch_up, mut backup) = (CatchUp::new(lagger.clone(), vec![0]), Vec::new());
        while !catch_up.is_done() {
            let request = catch_up.poll_request().unwrap();
            catch_up.handle_response(request.id, Some(source.serve(&request.bytes, u64::MAX))).unwrap();
        }
        lagger.export(&mut backup).unwrap();
        let restored = Store::import(Arc::new(SimDisk::new()), limits, &backup[..], 0, Bytes::new()).unwrap();
        let page = read_log(&restored, 0, &Prefixes::new([""]), 100, 1 << 20, false).unwrap();
        assert_eq!((page.entries.len(), page.next), (0, 13));
    }
}
