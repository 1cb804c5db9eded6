//! The queries that a proxy makes for its watches, where a replica would look in its store.
//!
//! They name positions, which no compaction refuses. The caller's rights are not judged here.

use std::sync::Arc;

use bytes::Bytes;
use quorumline_api::answer::Response;
use quorumline_api::call::Request;
use quorumline_api::{Code, Consistency, Entry, Error, Keys, QueryRequest, QueryResponse, ReadOp, Txn};
use quorumline_follower::Prefixes;
use quorumline_port::{Caller, errors};
use quorumline_state::{self as state, KeyRange, QUOTAS_PREFIX, RIGHTS_PREFIX, key_after};
use tokio::time::{Instant, sleep};

use crate::barrier::Barriers;
use crate::lacking::mismatch;
use crate::limits::READ_PATIENCE_MIN;
use crate::pages::NextPage;
use crate::pass_on::pass_on;
use crate::position::Position;
use crate::proxy::limits::{LOOKUP_KEYS_BYTES_MAX, LOOKUPS_AT_FIRST, LOOKUPS_MAX, RETRY_PAUSE};
use crate::role::Role;

/// A proxy's source, as its watches ask it.
#[derive(Clone)]
pub struct Source {
    pub(crate) role: Arc<dyn Role>,
    pub(crate) mirror: Position,
    pub(crate) barriers: Arc<Barriers>,
}

/// How many keys one watch asks for at once. The source reads them all, but sends only the values that fit its answer.
#[derive(Clone, Copy)]
pub struct Stride(usize);

impl Default for Stride {
    fn default() -> Self {
        Self(LOOKUPS_AT_FIRST)
    }
}

impl Stride {
    pub fn count(self) -> usize {
        self.0
    }
}

impl Source {
    /// It outlasts a change of source.
    async fn query(
        &self,
        caller: &Caller,
        keys: impl IntoIterator<Item = Keys>,
        at_position: Option<u64>,
    ) -> Result<QueryResponse, Error> {
        let query = Request::Query(QueryRequest {
            txn: Some(keys.into_iter().map(ReadOp::new).fold(Txn::new(), Txn::then)),
            consistency: Some(Consistency { stale: true, min_position: at_position.unwrap_or(0) }),
            at_position,
            is_next_page: at_position.map(|_| true),
            ..QueryRequest::default()
        });
        let until = Instant::now() + READ_PATIENCE_MIN;
        loop {
            let answer = pass_on(&*self.role, &self.mirror, &self.barriers, caller, query.clone()).await;
            caller.meter.forget_outbound();
            match answer {
                Ok(Response::Query(response)) => return Ok(response),
                Ok(_) => return Err(mismatch()),
                Err(error) if !matches!(error.code(), Code::Unavailable | Code::Busy) => return Err(error),
                Err(error) if Instant::now() >= until => {
                    return Err(Error::new(Code::Unavailable, error.message));
                }
                Err(_) => sleep(RETRY_PAUSE).await,
            }
        }
    }

    /// The entries that the first few keys had at this position, and at least the first key's.
    pub async fn entries_at(
        &self,
        caller: &Caller,
        keys: impl Iterator<Item = &[u8]>,
        position: u64,
        Stride(stride): &mut Stride,
    ) -> Result<Vec<Option<Entry>>, Error> {
        let fitting = keys.take(*stride).scan(0, |bytes, key| {
            *bytes += key.len();
            (*bytes <= LOOKUP_KEYS_BYTES_MAX).then(|| Keys::one(key))
        });
        let keys = Vec::from_iter(fitting);
        let asked = keys.len();
        let results = self.query(caller, keys, Some(position)).await?.txn.unwrap_or_default().results;
        let whole = results.into_iter().take_while(|result| result.next_key.is_empty());
        let found = Vec::from_iter(whole.map(|mut result| result.entries.pop()));
        if found.is_empty() {
            return Err(errors::unavailable("a proxy whose source gives no previous value"));
        }
        *stride =
            if found.len() < asked { 2 * found.len() } else { (4 * asked).max(*stride) }.min(LOOKUPS_MAX);
        Ok(found)
    }

    /// What etcd's clients are told in place of this `TRIMMED`: the first revision that can be watched. If the source does not
    /// know that, the error names none, and so cancels only the oldest watches.
    pub async fn as_compacted(&self, caller: &Caller, first_position: u64) -> Error {
        if first_position == 0 {
            return errors::compacted(0);
        }
        let at_position = first_position.min(self.mirror.get());
        match self.query(caller, [], Some(at_position)).await {
            // The entry there may be from the middle of a request.
            Ok(found) => errors::compacted(found.compacted_revision.max(found.revision + 1)),
            Err(error) if error.code() == Code::Trimmed => errors::compacted(0),
            Err(error) => error,
        }
    }

    /// A page of a snapshot: its entries, its position and revision, and the token for the next page.
    pub(crate) async fn list(
        &self,
        caller: &Caller,
        prefixes: &Prefixes,
        page: Option<NextPage>,
    ) -> Result<(Vec<Entry>, (u64, u64), Bytes), Error> {
        let start = page.as_ref().map(|page| key_after(page.last_key())).unwrap_or_default();
        let ranges = ranges_from(prefixes, start).into_iter();
        let keys = ranges.map(|KeyRange { start, end }| Keys::range(start, end.unwrap_or_default()));
        let QueryResponse { txn, position, revision, .. } =
            self.query(caller, keys, page.map(|page| page.position)).await?;
        let (mut entries, mut next_page) = (Vec::<Entry>::new(), Bytes::new());
        for result in txn.unwrap_or_default().results {
            entries.extend(result.entries);
            if !result.next_key.is_empty() {
                next_page = NextPage::after(position, entries.last().ok_or_else(mismatch)?.key_bytes());
                break;
            }
        }
        Ok((entries, (position, revision), next_page))
    }
}

/// The keys from `start` on, as ranges in order that do not overlap. A query's range has rights or quotas only if it has no
/// other keys.
fn ranges_from(prefixes: &Prefixes, mut start: Bytes) -> Vec<KeyRange> {
    let split = |range: KeyRange| {
        let control = [QUOTAS_PREFIX, RIGHTS_PREFIX].map(|prefix| KeyRange::of_prefix(prefix.into()));
        let is_inside = |inner: &KeyRange| {
            range.start < inner.start && range.end.as_ref().is_none_or(|end| *end > inner.start)
        };
        let mut parts = Vec::from_iter(control.into_iter().filter(is_inside));
        parts.extend(state::Keys::Range(range).parts());
        parts
    };
    let (mut parts, mut ranges) = (Vec::from_iter(prefixes.ranges().into_iter().flat_map(split)), Vec::new());
    parts.sort_by(|a, b| a.start.cmp(&b.start));
    for part in parts {
        start = start.max(part.start);
        if part.end.as_ref().is_none_or(|end| *end > start) {
            ranges.push(KeyRange { start, end: part.end.clone() });
            let Some(end) = part.end else { break };
            start = end;
        }
    }
    ranges
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_ranges_of_a_snapshot_have_each_wanted_key_once_and_in_order() {
        let keys = [".", ".quotas/a", ".r", ".rights/", ".rights/a", ".s", "a", "a/b", "a/c", "b"];
        let watched = |prefixes: &[&str]| {
            Prefixes::of_watched(&Vec::from_iter(prefixes.iter().map(|it| it.to_string())))
        };
        let plain = ["", ".", ".r", ".rights/", "a"].map(|prefix| Prefixes::new([prefix]));
        let one = Prefixes::of_watch(state::Keys::One(".rights/".into()));
        for prefixes in plain.into_iter().chain([watched(&[""]), watched(&["", ".rights/", "a", "a/b"]), one])
        {
            for start in keys {
                let ranges = ranges_from(&prefixes, start.into()).into_iter().map(state::Keys::Range);
                let listed = ranges
                    .flat_map(|range| keys.into_iter().filter(move |key| range.contains(key.as_bytes())));
                let wanted = keys.into_iter().filter(|key| *key >= start && prefixes.cover(key.as_bytes()));
                assert_eq!(Vec::from_iter(listed), Vec::from_iter(wanted), "{prefixes:?} from {start}");
            }
        }
    }
}
