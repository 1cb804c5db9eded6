//! Evaluating the comparisons of a transaction that writes nothing, on the store as of one point.

use bytes::Bytes;
use quorumline_state::{Allowance, Entry, Halt, Latest, Step, Txn, View, key_after};
use quorumline_store::{Keys, Query, ReadAt, ReadError, Store};
use quorumline_version::ClusterVersion;

struct AsOf<'a> {
    store: &'a Store,
    at: ReadAt,
}

/// The steps that the transaction takes, or `None` if it compares too much.
pub fn evaluate(store: &Store, txn: &Txn, at: ReadAt) -> Result<Option<Vec<Step>>, ReadError> {
    // A query is not in the log, so it need not wait for a cluster version.
    let allowance = txn.allowance_max(ClusterVersion::NEWEST);
    match txn.choose(&mut AsOf { store, at }, &mut Allowance(allowance)) {
        Ok(choices) => Ok(Some(choices.into_iter().map(Step::Chose).collect())),
        Err(Halt::View(error)) => Err(error),
        Err(Halt::OverAllowance | Halt::Refused(_)) => Ok(None),
    }
}

/// A key whose value has been purged counts as absent.
fn unless_purged(entry: &Entry) -> Option<Latest> {
    (entry.purged_by() == 0).then(|| Latest::of(entry, None))
}

impl View for AsOf<'_> {
    type Error = ReadError;

    fn latest(&mut self, key: &[u8]) -> Result<Option<Latest>, ReadError> {
        Ok(self.store.get_at(key, self.at)?.entry.as_ref().and_then(unless_purged))
    }

    fn value(&mut self, key: &[u8], _: &Latest) -> Result<Bytes, ReadError> {
        Ok(self.store.get_at(key, self.at)?.entry.and_then(|entry| entry.value).unwrap_or_default())
    }

    fn range(
        &mut self,
        start: &[u8],
        end: Option<&[u8]>,
        count: usize,
    ) -> Result<Vec<(Bytes, Latest)>, ReadError> {
        let (mut found, mut next) = (Vec::new(), Some(Bytes::copy_from_slice(start)));
        while let Some(start) = next.filter(|_| found.len() < count) {
            let (keys, at, count_max) = (Keys { start: &start, end }, Some(self.at), count - found.len());
            let query =
                Query { keys, at, count_max, bytes_max: usize::MAX, keys_only: true, begins_page: false };
            let page = self.store.range(&query, || true)?;
            found.extend(
                page.entries.iter().filter_map(|entry| Some((entry.key.clone()?, unless_purged(entry)?))),
            );
            next = page.last_key.filter(|_| page.more).map(|last| key_after(&last));
        }
        Ok(found)
    }
}
