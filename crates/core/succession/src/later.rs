//! What an archive knows of purges and rights beyond the end of its log.

use std::collections::BTreeMap;

use bytes::Bytes;

/// A restore repeats these last, except for the keys that a [`Report`](crate::Report) spares.
#[derive(Clone, Debug, Default)]
pub struct Later {
    /// The position of the lost log as of which they are known.
    pub position: u64,
    /// Every key under `.rights/`.
    pub rights: BTreeMap<Bytes, Bytes>,
    /// The position and the time of each key's last purge.
    pub purges: BTreeMap<Bytes, (u64, u64)>,
}
