//! What we write ahead, and which of it is synced. The caller owns the files.

use std::collections::VecDeque;
use std::mem;
use std::sync::Arc;

use bytes::Bytes;
use quorumline_version::ClusterVersion;
use serde::{Deserialize, Serialize};

use crate::batch::EncodedBatch;
use crate::codec::{counter, decode, encode, encode_at};
use crate::cut::{Incarnation, LogPoint};
use crate::era::{SlotId, Value};
use crate::limits::UNWRITTEN_BYTES_MAX;
use crate::members::{DiskId, MemberId, Move};
use crate::membership_check::Statement;
use crate::slot::{Register, Step};
use crate::standing::{Doubt, Standing};
use crate::vote_counts::VoteCount;

/// What the disk adds to each record. For a vote or a barrier that is a tenth more.
const FRAME_BYTES: u64 = 8;

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Record<'a> {
    /// This is the first variant of a message too, so that one encoding of a batch serves as both.
    #[serde(borrow)]
    Batch(EncodedBatch<'a>),
    Base(Base),
    Register {
        slot: SlotId,
        register: Register<Arc<Value>>,
        /// This disk's count of votes, this one included.
        #[serde(deserialize_with = "counter::deserialize")]
        votes: u64,
    },
    VoteCounts(Vec<(DiskId, VoteCount)>),
    /// Nothing waits for this record. It lets a restart apply its own batches again, instead of copying a
    /// peer's state.
    Decided {
        slot: SlotId,
        value: Arc<Value>,
    },
    /// A base that voids every record before it. The disk has forgotten votes, so its WAL may be another cluster's.
    FreshBase(Base),
    /// Only release 0.1.0 wrote these three: the disk's doubt, a `vouch` that ended it, and a count of those.
    RetiredDoubt(Option<Doubt>),
    RetiredVouch,
    RetiredVouchCount(u64, bool),
    /// The slots and batches between these points need not be in memory.
    SpilledRange {
        after: LogPoint,
        through: LogPoint,
    },
    /// How far the disk can be trusted from here on.
    Standing(Standing),
    /// An operator has vouched for the disk. The next start turns this into a standing.
    Vouched {
        at_micros: u64,
    },
    /// One member's signature on our list of members, which the checkpoint's chain has replaced. It is skipped.
    RetiredReference(MemberId, Statement),
    /// The last change of members that was [decided without a proven majority](crate::later_members). From cluster version 4 on.
    UnprovenStart {
        version: u64,
    },
}

impl Record<'_> {
    /// The disk's doubt after this record, if it was `before`.
    pub fn doubt_after(&self, before: Option<Doubt>) -> Option<Doubt> {
        match self {
            Self::Standing(Standing { doubt, .. }) | Self::RetiredDoubt(doubt) => *doubt,
            Self::FreshBase(_) | Self::Vouched { .. } | Self::RetiredVouch => None,
            _ => before,
        }
    }
}

/// The state that must survive trimming. It is written again before older records are deleted.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Base {
    pub disk: DiskId,
    #[serde(deserialize_with = "counter::deserialize")]
    pub generation: u64,
    #[serde(deserialize_with = "counter::deserialize")]
    pub votes: u64,
    pub retired: LogPoint,
}

/// The first record of a founding member, whose disk the genesis checkpoint names.
pub fn genesis_record(disk: DiskId) -> Bytes {
    encode(&Record::Base(Base { disk, generation: 0, votes: 0, retired: LogPoint::default() }))
}

/// The record to append if an operator vouches for the disk at this time, in microseconds since 1970. See [`Move::is_lossy`].
pub fn vouch_record(at_micros: u64, is_lossy: bool) -> Bytes {
    encode(&Record::Vouched { at_micros: Move::pack(at_micros, is_lossy) })
}

/// What a WAL record contributes to a restart, for a checker.
#[derive(Clone, Copy, Debug)]
pub enum Recorded {
    /// It keeps the register of this slot and era, at this step.
    Vote((u64, u64), Step),
    /// It keeps this batch.
    Batch(Incarnation, u64),
    /// It voids every record before it. Those after it are of this disk.
    FreshStart(DiskId),
    /// It names the disk that the records are of.
    Disk(DiskId),
}

impl Recorded {
    /// What this record does, if it is one of those.
    pub fn by(record: &[u8]) -> Option<Self> {
        match decode(record).ok()? {
            Record::Register { slot, register, .. } => {
                Some(Self::Vote((slot.number, slot.era.0), register.step))
            }
            Record::Batch(batch) => Some(Self::Batch(batch.header.incarnation, batch.header.index)),
            Record::FreshBase(base) => Some(Self::FreshStart(base.disk)),
            Record::Base(base) => Some(Self::Disk(base.disk)),
            _ => None,
        }
    }
}

/// Records to append and sync, after which the caller calls [`crate::Agreement::handle_synced`].
#[derive(Debug)]
pub struct Write {
    /// The records, which continue the numbering.
    pub records: Vec<Bytes>,
    /// The number after the last record's.
    pub end: u64,
    /// Once these are synced, records numbered below this may be deleted.
    pub keep_from: u64,
    /// The group in which these are synced must begin a new segment.
    pub begins_segment: bool,
    /// The log has reached this version, which says what formats the files may have.
    pub version: ClusterVersion,
}

/// Where a record is: its number, and how many bytes of records come before it, of those that this incarnation has found or written.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Place {
    pub number: u64,
    pub offset: u64,
}

impl Place {
    /// The next place, if `record` is in this one.
    pub fn after(self, record: &Bytes) -> Self {
        Self { number: self.number + 1, offset: self.offset + record.len() as u64 + FRAME_BYTES }
    }
}

#[derive(Debug, Default)]
pub(crate) struct Wal {
    /// The cluster version that the store has synced. Messages are written at it too.
    pub cluster_version: ClusterVersion,
    unwritten: Vec<Bytes>,
    urgent: bool,
    begins_segment: bool,
    end: Place,
    written: Place,
    synced: Place,
    /// The end of each write that is not yet synced, and the last slot applied when it began.
    syncing: VecDeque<(Place, u64)>,
    synced_after_slot: u64,
    keep_from: u64,
    has_synced: bool,
}

impl Wal {
    /// Goes on after the records from number `first` to `end`.
    pub fn resume(first: u64, end: Place) -> Self {
        Self { end, written: end, synced: end, keep_from: first, ..Self::default() }
    }

    pub fn end(&self) -> Place {
        self.end
    }

    pub fn add_spilled_range(&mut self, after: LogPoint, through: LogPoint) {
        self.add(encode(&Record::SpilledRange { after, through }));
    }

    /// Adds a record that can wait for the next urgent one.
    pub fn add(&mut self, record: Bytes) -> Place {
        let place = self.end;
        self.end = place.after(&record);
        self.unwritten.push(record);
        place
    }

    /// Adds a record that something waits for.
    pub fn add_urgent(&mut self, record: &Record) -> Place {
        self.urgent = true;
        self.add(encode_at(self.cluster_version, record))
    }

    /// Makes the records that could wait urgent, so that they are written now.
    pub fn hurry(&mut self) {
        self.urgent |= !self.unwritten.is_empty();
    }

    pub fn add_standing(&mut self, standing: Standing) -> Place {
        self.add_urgent(&Record::Standing(standing))
    }

    /// Lets the records numbered below `number` be deleted, once everything added so far is synced.
    pub fn release_before(&mut self, number: u64) {
        assert!(number < self.end.number, "released the WAL's last record, or one that we never wrote");
        self.keep_from = self.keep_from.max(number);
    }

    /// The first record that has not been released.
    pub fn keep_from(&self) -> u64 {
        self.keep_from
    }

    /// Has the next write begin a new segment, so that the records that are synced by now can leave the disk.
    pub fn begin_segment(&mut self) {
        self.begins_segment = true;
    }

    pub fn wants_write(&self) -> bool {
        self.urgent || self.end.offset - self.written.offset >= UNWRITTEN_BYTES_MAX
    }

    pub fn take_write(&mut self, applied_slot: u64) -> Write {
        self.urgent = false;
        self.written = self.end;
        self.syncing.push_back((self.end, applied_slot));
        let (records, begins_segment) = (mem::take(&mut self.unwritten), mem::take(&mut self.begins_segment));
        Write {
            records,
            end: self.end.number,
            keep_from: self.keep_from,
            begins_segment,
            version: self.cluster_version,
        }
    }

    pub fn handle_synced(&mut self, end: u64) {
        assert!(end <= self.written.number, "synced a record that we never wrote");
        while let Some(write) = self.syncing.pop_front_if(|(place, _)| place.number <= end) {
            (self.synced, self.synced_after_slot) = write;
            self.has_synced = true;
        }
    }

    /// Whether a write of this process has been synced. Until then the votes that it found at its start are neither
    /// shown nor counted: a failed sync leaves records readable, and the anchor may not have them yet.
    pub fn has_synced(&self) -> bool {
        self.has_synced
    }

    /// Whether no write is under way or due.
    pub fn is_idle(&self) -> bool {
        self.syncing.is_empty() && !self.wants_write()
    }

    /// The last slot that was applied when the last synced write began.
    pub fn synced_after_slot(&self) -> u64 {
        self.synced_after_slot
    }

    /// Whether this record has not been released.
    pub fn keeps(&self, place: Place) -> bool {
        place.number >= self.keep_from
    }

    pub fn is_synced(&self, place: Place) -> bool {
        place.number < self.synced.number
    }

    pub fn bytes_since(&self, place: Place) -> u64 {
        self.end.offset - place.offset
    }

    pub fn unsynced_bytes(&self) -> u64 {
        self.bytes_since(self.synced)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_an_urgent_record_calls_for_a_write_and_a_sync_covers_no_later_write() {
        let mut wal = Wal::default();
        let [first, second] = [(); 2].map(|()| {
            wal.add(Bytes::new());
            assert!(!wal.wants_write());
            (wal.add_urgent(&Record::VoteCounts(Vec::new())), wal.take_write(0).end)
        });
        wal.handle_synced(first.1);
        assert!(wal.is_synced(first.0) && !wal.is_synced(second.0));
    }
}
