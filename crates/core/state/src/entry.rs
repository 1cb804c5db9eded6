//! One record of the log, and what the log notes about it.

use std::ops::Deref;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::Fence;

/// Bytes that an entry has, or has borrowed.
pub trait Text: Deref<Target = [u8]> {}

impl Text for Bytes {}
impl Text for &[u8] {}

/// One record of the log.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Entry<B = Bytes> {
    /// Positions are dense and start at 1.
    pub position: u64,
    /// Never empty.
    pub key: Option<B>,
    /// `None` deletes the key.
    pub value: Option<B>,
    /// The command that made this entry also made the next. Readers must see both or neither.
    pub continued: bool,
    /// Set if the entry acquires a lease on its key, or is the holder's update of that key. An observer of an election
    /// could not otherwise tell an update from a new leader.
    pub fence: Option<Fence>,
    /// `None` if it was written before entries had metadata. [`Self::metadata`] says what that stands for.
    pub meta: Option<Meta<B>>,
}

/// An entry's metadata. Neither `revision` nor `time_ms` ever falls from one position to the next.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Meta<B = Bytes> {
    /// The log's revision after the request that made this entry. A request raises it by one if it changes a user's key.
    pub revision: u64,
    /// The revision at which the key last came to exist. 0 in a delete, and without a key.
    pub create_revision: u64,
    /// How many puts the key has had since then, with this one. 0 in a delete, and without a key.
    pub version: u64,
    /// The lease whose end deletes the key.
    pub lease: Option<LeaseId>,
    /// The name of the service that made the request. Empty if a lease ran out.
    pub author: B,
    /// Milliseconds since 1970, or 0 if the log has had no time yet.
    pub time_ms: u64,
    /// Set if the entry deletes its key because a lease ended.
    pub lease_end: Option<LeaseEnd>,
    /// The position of a [purge](crate::Purges), or 0. In the delete that purges a key, it is that entry's own
    /// position. In a put, it means that the store has erased the value.
    pub purged_by: u64,
    /// Where the entry lies in its request.
    pub place: Place,
}

// Only the owned kinds have a default, so that nobody need name the kind.
impl Default for Entry {
    fn default() -> Self {
        Self { position: 0, key: None, value: None, continued: false, fence: None, meta: None }
    }
}

impl Default for Meta {
    fn default() -> Self {
        Self {
            revision: 0,
            create_revision: 0,
            version: 0,
            lease: None,
            author: Bytes::new(),
            time_ms: 0,
            lease_end: None,
            purged_by: 0,
            place: Place::default(),
        }
    }
}

/// Where an entry lies in its request, for a node that lacks the request's other entries. Before cluster version 3, every
/// entry has the default.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Place {
    /// How many entries the request made before this one.
    pub index: u32,
    /// The request has several entries and is no transaction, so it has no result that is as of a position within it.
    pub is_of_batch: bool,
    /// How many entries the request made in all. 0 before cluster version 4.
    pub length: u32,
    /// The entry is of a purge that takes a key with all its [parts](crate::ObjectPart). Never before cluster version 5.
    pub purges_object: bool,
}

/// Above the index, where earlier releases ignore it.
const PURGES_OBJECT: u64 = 1 << 33;

impl Place {
    /// All but the length, or 0 for their defaults. Stores, followers and the chain of results take them in this form.
    pub fn to_number(self) -> u64 {
        let mark = if self.purges_object { PURGES_OBJECT } else { 0 };
        mark | u64::from(self.index) << 1 | u64::from(self.is_of_batch)
    }

    pub fn from_number(number: u64, length: u32) -> Self {
        let purges_object = number & PURGES_OBJECT != 0;
        Self { index: (number >> 1) as u32, is_of_batch: number & 1 == 1, length, purges_object }
    }

    /// The position before the first entry of the request, given that this entry is at `position`. `None` if the entry does not
    /// say: at cluster version 3, a lone entry and the first of a transaction look like those of version 2.
    pub fn before_request(self, position: u64) -> Option<u64> {
        position.checked_sub(u64::from(self.index) + 1).filter(|_| self != Self::default())
    }

    /// The position of the last entry of the request, given that this entry is at `position`. `None` before cluster version 4.
    pub fn end_of_request(self, position: u64) -> Option<u64> {
        position.checked_add(self.length.checked_sub(self.index)?.checked_sub(1)?.into())
    }
}

/// Names a lease. A client may choose any number for a lease that it is granted, so the two kinds count apart.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum LeaseId {
    /// A lease that began with an entry, by that entry's position: a lock, or a key's time to live.
    Token(u64),
    /// A lease that was granted without a key. Never 0.
    Granted(u64),
}

/// How a lease ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LeaseEnd {
    /// Its time ran out.
    Expired,
    /// A request ended it.
    Released,
}

impl Entry<&[u8]> {
    /// The same entry, with bytes of its own.
    pub fn copied(&self) -> Entry {
        let [key, value] = [self.key, self.value].map(|bytes| bytes.map(Bytes::copy_from_slice));
        let meta = self.meta.clone().map(|meta| {
            let Meta {
                revision, create_revision, version, lease, time_ms, lease_end, purged_by, place, ..
            } = meta;
            let author = Bytes::copy_from_slice(meta.author);
            Meta { revision, create_revision, version, lease, author, time_ms, lease_end, purged_by, place }
        });
        Entry { position: self.position, key, value, continued: self.continued, fence: self.fence, meta }
    }
}

impl<B> Entry<B> {
    /// The log's revision after this entry.
    pub fn revision(&self) -> u64 {
        self.meta.as_ref().map_or(self.position, |meta| meta.revision)
    }

    /// Milliseconds since 1970, or 0 if that is unknown.
    pub fn time_ms(&self) -> u64 {
        self.meta.as_ref().map_or(0, |meta| meta.time_ms)
    }

    /// See [`Meta::purged_by`].
    pub fn purged_by(&self) -> u64 {
        self.meta.as_ref().map_or(0, |meta| meta.purged_by)
    }

    /// See [`Meta::place`].
    pub fn place(&self) -> Place {
        self.meta.as_ref().map_or_else(Place::default, |meta| meta.place)
    }
}

impl Entry {
    /// This put, as the purge at that position leaves it.
    pub fn erased_by(&self, purged_by: u64) -> Self {
        Self { value: Some(Bytes::new()), meta: Some(Meta { purged_by, ..self.metadata() }), ..self.clone() }
    }

    /// Its metadata. An entry that has none counts as a revision of its own, and a put as the first version of its key.
    pub fn metadata(&self) -> Meta {
        self.meta.clone().unwrap_or_else(|| {
            let version = u64::from(self.key.is_some() && self.value.is_some());
            Meta {
                revision: self.position,
                create_revision: version * self.position,
                version,
                ..Meta::default()
            }
        })
    }
}
