//! What a receiver asks and a source replies. Each message is one versioned block, in which an [`Ask`] is followed by
//! [`Held`](super::history::Held), and a [`Reply`] by [`Shown`](super::history::Shown). A reply that lacks some of the keys' history
//! has a second block, [`Compacted`], which release 0.3.0 neither sends nor reads.

use std::ops::Range;

use bytes::Bytes;
use quorumline_pack::{pack, unpack};
use quorumline_state::{Change, ClusterVersion};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::blocks::{Block, Frame, Unreadable};
use crate::files::{Bounds, LogName};
use crate::head::Head;
use crate::limits::BLOCK_BYTES_MAX;
use crate::retention::Floors;

const VERSION: u32 = ClusterVersion::FIRST.formats().transfer;
/// The same, but [`Entries::frames`] is a [pack](quorumline_pack). Only replies that gain by that have this version.
const PACKED_VERSION: u32 = ClusterVersion::V4.formats().transfer;
/// No log comes near this many slots or positions.
const COUNT_MAX: u64 = 1 << 56;

#[derive(Debug, Serialize, Deserialize)]
pub(super) enum Ask {
    /// A page of the rows that changed after slot `since`, or of all rows, from a store that has
    /// reached `slot_min`.
    Rows { since: Option<u64>, after: Option<Bytes>, slot_min: u64 },
    /// The entries at these positions: all, or only those that are their key's latest at `latest_at` or are pinned.
    Entries { positions: Range<u64>, latest_at: Option<u64> },
    /// An offer of the files of an index that covers this position.
    Index { position_min: u64 },
    /// Some bytes of a file of that offer. The files are counted from 0, in the order of the runs.
    File { offer: u64, file: u32, bytes: Range<u64> },
    /// The first page of [`Self::Rows`], as of the earliest slot from `slot_min` on that the source can still serve.
    EarliestRows { since: u64, slot_min: u64 },
}

#[derive(Debug, Serialize, Deserialize)]
pub(super) enum Reply {
    Rows(Rows),
    /// The source cannot tell what has changed since that slot. Ask for all rows.
    RowsForgotten,
    Entries(Entries),
    Trimmed {
        first: u64,
        /// How much of the log the source holds from there on.
        log_bytes: u64,
    },
    /// The first position that was asked for lies in this hole of the source's log.
    NotBackfilled {
        hole: Range<u64>,
    },
    /// The source is behind, has failed, or did not understand.
    Unavailable,
    Index(Index),
    /// The bytes that were asked for, or the first of them.
    File(Bytes),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Index {
    /// Names these files, for as long as the source keeps them.
    pub offer: u64,
    /// They index the log up to this position, and no further.
    pub position: u64,
    /// How far back they have each key's history.
    pub floors: Floors,
    /// What a manifest says of them.
    pub runs: Bytes,
    /// The source's history as far as that position, or the request's if that is longer.
    pub history: LogName,
}

#[derive(Debug, Serialize, Deserialize)]
pub(super) struct Rows {
    /// The rows are as of this.
    pub head: Head,
    /// The source has every entry from here to the head, and too few other stores may.
    pub tail_from: u64,
    pub changes: Vec<Change>,
    pub more: bool,
    /// On the last page, the [digest](crate::rows::digest) of all live rows.
    pub digest: Option<u64>,
    /// The source's history as far as the head, or the request's if that is longer.
    pub history: LogName,
}

#[derive(Debug, Serialize, Deserialize)]
pub(super) struct Entries {
    /// The reply covers the positions asked for below this, which is at least one.
    pub end: u64,
    pub frames: Bytes,
    /// How near the reply came to its limit, in bytes sent or their equal in bytes scanned.
    pub cost: u64,
    /// The source's bounds once it had finished, which say what it may have left out.
    pub bounds: Bounds,
    /// How far back it has sent each key's history, if it was asked for the latest entries.
    pub floors: Floors,
    /// For each entry that was sent only as history: its position, and where it was superseded. In order.
    pub superseded: Vec<(u64, u64)>,
    /// How much of the log the source holds from `bounds.first` on.
    pub log_bytes: u64,
    /// As [`Rows::tail_from`], but as of this reply: enough stores now hold the log up to this position.
    pub replicated_to: u64,
    /// How far the source's log is undelimited, if that reaches these positions.
    pub undelimited_to: u64,
    /// As much of the source's history as has decided what it sent and left out, or the request's if that is longer.
    pub history: LogName,
}

/// As of the source's head, the cluster keeps no history from before this position. So no other source need be asked for it.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(super) struct Compacted(pub u64);

impl Compacted {
    pub fn add_to(self, response: Bytes) -> Bytes {
        let mut response = Vec::from(response);
        response.extend_from_slice(Block::encode(&self).bytes());
        response.into()
    }

    pub fn of(response: &Bytes) -> Option<Self> {
        let length = Block::claimed_length(response).filter(|length| *length < response.len())?;
        Block::split_from(&mut response.slice(length..))?.decode()
    }
}

impl Reply {
    pub fn history(&self) -> Option<LogName> {
        match self {
            Self::Index(Index { history, .. })
            | Self::Rows(Rows { history, .. })
            | Self::Entries(Entries { history, .. }) => Some(*history),
            _ => None,
        }
    }

    /// Whether an honest source could have sent it, and adding to its counts cannot overflow.
    pub fn is_in_range(&self) -> bool {
        let counts = match self {
            Self::Rows(Rows { head, tail_from, .. }) => [head.slot, head.position, *tail_from],
            Self::Entries(Entries { bounds, .. }) => {
                [bounds.first, bounds.compaction_point, bounds.deletes_from]
            }
            Self::Trimmed { first, .. } => [*first, 0, 0],
            Self::NotBackfilled { hole } => [hole.start, hole.end, 0],
            Self::Index(Index { position, floors, .. }) if !floors.are_valid_up_to(*position) => {
                return false;
            }
            Self::Index(Index { position, .. }) => [*position, 0, 0],
            Self::File(_) | Self::RowsForgotten | Self::Unavailable => [0; 3],
        };
        let undelimited_to = if let Self::Entries(entries) = self { entries.undelimited_to } else { 0 };
        let is_history_in_range = |Entries { floors, superseded, bounds, .. }: &Entries| {
            floors.are_valid_up_to(bounds.compaction_point)
                && superseded.iter().all(|(position, end)| position < end && *end <= bounds.compaction_point)
        };
        counts.iter().chain([&undelimited_to]).all(|count| *count <= COUNT_MAX)
            && !matches!(self, Self::Entries(entries) if !is_history_in_range(entries))
    }
}

pub(super) fn encode(message: &impl Serialize) -> Bytes {
    Block::encode_versioned(VERSION, message).bytes().clone()
}

/// Packs the reply's entries, if every member of a cluster at this version can read that.
pub(super) fn encode_reply(mut reply: Reply, shown: impl Serialize, version: ClusterVersion) -> Bytes {
    if let Reply::Entries(Entries { frames, .. }) = &mut reply
        && version.formats().transfer >= PACKED_VERSION
    {
        let mut left = frames.clone();
        let next = || Some(Frame::encoded(left.split_to(Block::claimed_length(&left)?)));
        let each = Vec::from_iter(std::iter::from_fn(next));
        if let Some(packed) = pack(each.iter().map(Frame::item)) {
            *frames = packed.into();
            return Block::encode_versioned(PACKED_VERSION, &(reply, shown)).bytes().clone();
        }
    }
    encode(&(reply, shown))
}

pub(super) fn decode_reply<Shown: DeserializeOwned>(mut bytes: Bytes) -> Option<(Reply, Shown)> {
    let block = Block::split_from(&mut bytes)?;
    match block.decode_versioned(PACKED_VERSION) {
        Ok((Reply::Entries(entries), shown)) => {
            let frames = unpack(&entries.frames, BLOCK_BYTES_MAX).ok()?.into();
            Some((Reply::Entries(Entries { frames, ..entries }), shown))
        }
        Err(Unreadable::Version(_)) => decode_plain(&block),
        _ => None,
    }
}

pub(super) fn decode<T: DeserializeOwned>(mut bytes: Bytes) -> Option<T> {
    decode_plain(&Block::split_from(&mut bytes)?)
}

fn decode_plain<T: DeserializeOwned>(block: &Block) -> Option<T> {
    let decoded = block.decode_versioned(VERSION);
    if let Err(Unreadable::Version(found)) = decoded {
        tracing::warn!(
            found,
            known = VERSION,
            "a peer's catch-up format is unknown; run one release on both"
        );
    }
    decoded.ok()
}

#[cfg(test)]
mod tests {
    use super::super::history::{Held, Shown};
    use super::*;

    #[test]
    fn golden_transfers() {
        quorumline_golden::check("transfers", |page, _| {
            page.add_samples::<(Ask, Held), _>(encode);
            page.add_samples::<(Reply, Shown), _>(encode);
        });
    }
}
