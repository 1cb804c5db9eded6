//! The machine's tables as rows, so that a checkpoint writes only what has changed.
//!
//! Rows are opaque to whoever stores them. Everything else in memory is an index over the rows, so
//! a machine loaded from them behaves exactly like the one that wrote them.

use bytes::Bytes;
use indexmap::IndexSet;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::{ClientId, Malformed, Payer, Scope, ServiceName};

/// A row's key, and its new value or `None` to delete it.
pub type Change = (Bytes, Option<Bytes>);

/// Names a row. The order of the variants is part of the format.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(crate) enum Row {
    Header,
    Watermark(ServiceName),
    Client(ServiceName, ClientId),
    Page(ServiceName, ClientId, u64),
    Lease(u64),
    LeasedKey(Bytes),
    Rights(ServiceName),
    Quota(Scope),
    Usage(Payer),
    /// An earlier release wrote this. It is ignored.
    LowDisk(u32),
    /// The watermark of every service that has no account.
    SharedWatermark,
    /// A recent epoch, by its first position.
    Epoch(u64),
    /// The positions that were skipped by restores before release 0.2.0.
    Gaps,
    /// The beginning of a history, by the first position that it skipped.
    Jump(u64),
    LeaseClock,
    /// An epoch that is no longer recent, by its first position.
    OldEpoch(u64),
    ChainHash,
    /// The cluster version, and the members' releases.
    Versions,
    /// How much of the hold-back of leases has passed.
    HoldBackServed,
    /// The log's revision, its compaction point and its time.
    Revisions,
    GrantedLease(u64),
    /// A retained prefix.
    Stream(Bytes),
    /// Some positions of a retained prefix, by the first.
    StreamPage(Bytes, u64),
    /// A key whose earlier values are to be erased.
    Purge(Bytes),
    /// The history that is kept until it is compacted.
    Uncompacted,
    /// A guard of a rollback.
    Guard(u32),
    /// The spans that the log's time has jumped over.
    SkippedTime,
    /// The admin of a prefix that this service counts for.
    Sponsor(ServiceName),
    /// How much of the log the cluster retains.
    LogRetention,
    /// A page of the table of where requests ended.
    RequestEnds(u64),
    /// The first position that this table covers.
    RequestEndsFirst,
    /// The spans during which the log's time stood still.
    Standstills,
    /// The rules of the services whose names begin like this.
    Role(String),
    /// A bucket of the writes by clients from before a jump, or of the deletes since.
    LateDelete(u16),
    /// When one of the known followers was last heard.
    Follower(Bytes),
    /// When each setting was last changed.
    Settings,
    /// What undoes a request that changed rights, by its last position.
    RightsChange(u64),
    /// The position after which all of those are kept.
    RightsChangesFrom,
}

/// Whether this is the key of a [`Row::Lease`], a [`Row::LeasedKey`] or a [`Row::GrantedLease`].
pub(crate) fn is_of_lease(key: &[u8]) -> bool {
    matches!(key, [4 | 5 | 20, ..])
}

/// Whether this is the key of a [`Row::Watermark`], a [`Row::Client`] or a [`Row::Page`].
pub(crate) fn is_of_request(key: &[u8]) -> bool {
    matches!(key, [1..=3, ..])
}

/// The rows that have changed since the last checkpoint. The hash is randomly keyed, but iteration is in order of
/// insertion, so it is deterministic.
#[derive(Clone, Debug, Default)]
pub(crate) struct Dirty {
    rows: IndexSet<Row, foldhash::fast::RandomState>,
    /// Whether `rows` has each of those that nearly every request changes. This spares hashing them.
    has_common: Vec<bool>,
}

impl Dirty {
    #[inline(always)]
    pub fn insert(&mut self, row: Row) {
        let common = match row {
            Row::Header => 0,
            Row::ChainHash => 1,
            Row::Uncompacted => 2,
            Row::Usage(payer) if payer.0.get() < 1 << 16 => 2 + payer.0.get() as usize,
            _ => {
                self.rows.insert(row);
                return;
            }
        };
        if self.has_common.get(common) != Some(&true) {
            self.insert_common(row, common);
        }
    }

    fn insert_common(&mut self, row: Row, common: usize) {
        self.has_common.resize(self.has_common.len().max(common + 1), false);
        self.has_common[common] = true;
        self.rows.insert(row);
    }

    pub fn extend(&mut self, rows: impl IntoIterator<Item = Row>) {
        self.rows.extend(rows);
    }

    pub fn remove(&mut self, row: &Row) {
        self.has_common.clear();
        self.rows.shift_remove(row);
    }

    pub fn contains(&self, row: &Row) -> bool {
        self.rows.contains(row)
    }

    pub fn iter(&self) -> impl Iterator<Item = &Row> {
        self.rows.iter()
    }

    /// Leaves an empty set that can hold as many again without growing.
    pub fn take(&mut self) -> Self {
        let rows = IndexSet::with_capacity_and_hasher(self.rows.len(), Default::default());
        std::mem::replace(self, Self { rows, has_common: Vec::new() })
    }
}

impl FromIterator<Row> for Dirty {
    fn from_iter<I: IntoIterator<Item = Row>>(rows: I) -> Self {
        Self { rows: rows.into_iter().collect(), has_common: Vec::new() }
    }
}

pub(crate) fn encode(value: &impl Serialize) -> Bytes {
    postcard::to_stdvec(value).expect("rows hold only plain data").into()
}

/// Decodes all of `bytes`. Trailing bytes are an error: they would be a field that this release drops while other
/// replicas act on it.
pub(crate) fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, Malformed> {
    match decode_prefix(bytes)? {
        (value, []) => Ok(value),
        _ => Err(Malformed::Garbled),
    }
}

/// Encodes a row that has gained a field. While that `tail` has its default, the row is as earlier releases wrote it.
pub(crate) fn encode_with<U: Serialize + Default + PartialEq>(value: &impl Serialize, tail: &U) -> Bytes {
    if *tail == U::default() { encode(value) } else { encode(&(value, tail)) }
}

pub(crate) fn decode_with<T: DeserializeOwned, U: DeserializeOwned + Default>(
    bytes: &[u8],
) -> Result<(T, U), Malformed> {
    match decode_prefix(bytes)? {
        (value, []) => Ok((value, U::default())),
        (value, tail) => Ok((value, decode(tail)?)),
    }
}

/// Decodes the start of `bytes`, and returns the rest too.
pub(crate) fn decode_prefix<T: DeserializeOwned>(bytes: &[u8]) -> Result<(T, &[u8]), Malformed> {
    postcard::take_from_bytes(bytes).map_err(|_| Malformed::Garbled)
}

#[cfg(test)]
mod tests {
    use quorumline_version::ClusterVersion;

    use super::Row;

    #[test]
    fn a_keys_first_byte_tells_its_table() {
        for row in quorumline_golden::samples::<Row>() {
            let key = super::encode(&row);
            let of_lease = matches!(row, Row::Lease(_) | Row::LeasedKey(_) | Row::GrantedLease(_));
            let of_request = matches!(row, Row::Watermark(_) | Row::Client(..) | Row::Page(..));
            assert_eq!(
                [super::is_of_lease(&key), super::is_of_request(&key)],
                [of_lease, of_request],
                "{row:?}"
            );
        }
    }

    #[test]
    fn golden_keys_and_outcomes() {
        quorumline_golden::check("rows", |page, version| {
            for row in quorumline_golden::samples::<Row>() {
                let since = match row {
                    Row::LateDelete(_)
                    | Row::Follower(_)
                    | Row::Settings
                    | Row::RightsChange(_)
                    | Row::RightsChangesFrom => ClusterVersion::V5,
                    Row::Guard(_) | Row::SkippedTime | Row::Sponsor(_) => ClusterVersion::V3,
                    Row::LogRetention
                    | Row::RequestEnds(_)
                    | Row::RequestEndsFirst
                    | Row::Standstills
                    | Row::Role(_) => ClusterVersion::V4,
                    _ => ClusterVersion::FIRST,
                };
                if version >= since {
                    page.add(&row, super::encode(&row));
                }
            }
            page.add_samples::<crate::Outcome, _>(super::encode);
            page.add_samples::<crate::Jump, _>(super::encode);
        });
    }
}
