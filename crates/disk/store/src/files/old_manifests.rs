//! The manifests of formats 1 to 5, which are encoded with postcard.
//!
//! | format | what it added |
//! |---|---|
//! | 2 | payers, in frames and index items |
//! | 3 | the flag that says that a frame's request goes on |
//! | 4 | the flag that says that it began earlier, and [`Rests`] |
//! | 5 | how far the log is undelimited |
//!
//! Postcard is positional, so the layouts are spelled out here. They must not follow changes of today's types.

use std::collections::BTreeMap;
use std::ops::Range;

use bytes::Bytes;
use serde::Deserialize;

use super::{Bounds, Manifest};
use crate::blocks::{Extent, Rest, Unreadable};
use crate::head::Head;
use crate::index::{Layout, Run};
use crate::retention::{Floors, Superseded};

/// The first position, the compaction point, and where deletes are kept from.
type OldBounds = (u64, u64, u64);
/// The name, the positions, and the bytes of its entries, deletes and marks.
type OldSegment = (String, Range<u64>, u64, u64, u64);
type OldRun = (String, Range<u64>);
type OldStage = (u64, Range<u64>, OldBounds, Option<u64>, Vec<OldSegment>, Vec<OldRun>);
/// The end and the bytes of each [`Rest`], by where its segment starts.
type Rests = BTreeMap<u64, (u64, u64)>;
type StagedHistory = Option<(u64, u64)>;

/// What all five formats begin with.
#[derive(Deserialize)]
struct Common {
    head: (u64, u64, Bytes),
    bounds: OldBounds,
    log: Vec<OldSegment>,
    compacted: Vec<OldSegment>,
    runs: Vec<OldRun>,
    rows: (String, u64),
    /// A catch-up that was under way begins again, so this is dropped.
    _staged: Option<OldStage>,
}

pub(crate) fn decode_old_manifest(format: u32, bytes: &[u8]) -> Result<Manifest, Unreadable> {
    let decoded: postcard::Result<(Common, Rests, Option<u64>)> = match format {
        1..=3 => postcard::from_bytes(bytes).map(|common| (common, Rests::new(), None)),
        4 => {
            postcard::from_bytes(bytes).map(|(common, rests, _): (_, _, StagedHistory)| (common, rests, None))
        }
        5 => postcard::from_bytes(bytes)
            .map(|(common, rests, _, to): (_, _, StagedHistory, _)| (common, rests, Some(to))),
        _ => return Err(Unreadable::Version(format)),
    };
    let (common, rests, claimed_undelimited_to) = decoded.map_err(|_| Unreadable::Garbled)?;
    let segments = |old: Vec<OldSegment>, rests: &Rests| {
        let convert = |(name, positions, entry_bytes, delete_bytes, seek_table_bytes): OldSegment| {
            let (end, bytes) = rests.get(&positions.start).copied().unwrap_or((positions.start, 0));
            (name, Extent { positions, entry_bytes, delete_bytes, seek_table_bytes }, Rest { end, bytes })
        };
        old.into_iter().map(convert).collect()
    };
    let run = |(name, root)| Run::of((name, Layout { root, filter_start: None, end: None }));
    let ((slot, position, checkpoint), (first, compaction_point, deletes_from)) =
        (common.head, common.bounds);
    Ok(Manifest {
        cluster_version: quorumline_version::ClusterVersion::FIRST,
        head: Head { slot, position, checkpoint },
        bounds: Bounds { first, compaction_point, deletes_from },
        floors: Floors::flat(compaction_point),
        superseded: Superseded::unknown_to(position),
        log: segments(common.log, &rests),
        compacted: segments(common.compacted, &Rests::new()),
        runs: common.runs.into_iter().map(run).collect(),
        rows: common.rows,
        staged: None,
        history: None,
        // Formats 3 and 4 marked their own requests, but did not note which entries they had inherited from formats 1 and 2.
        // Format 5 took all that it inherited from 3 and 4 for marked.
        undelimited_to: position,
        claimed_undelimited_to,
        is_migrating: true,
        copied_at: None,
        fingerprints: Default::default(),
    })
}
