//! Fetching every entry of a range of positions, into segments for the log.

use std::ops::Range;
use std::sync::Arc;

use quorumline_state::Gaps;

use super::fetch::Fetch;
use crate::budget::{Purpose, Spender};
use crate::store::Store;
use crate::store::error::Result;
use crate::store::files::{Segment, SegmentWriter, kind};

pub(super) struct Stretch {
    pub fetch: Fetch,
    purpose: Purpose,
    unsealed: Option<SegmentWriter>,
}

impl Stretch {
    pub fn new(positions: Range<u64>, gaps: Gaps, purpose: Purpose, store: &Store) -> Self {
        let mut fetch = Fetch::new(positions, None, &store.0.limits);
        fetch.gaps = gaps;
        Self { fetch, purpose, unsealed: None }
    }

    /// Writes what has arrived, and gives the next segment that is full or ends the range.
    pub fn poll_segment(&mut self, store: &Store) -> Result<Option<Arc<Segment>>> {
        let (folder, limits) =
            (&store.0.folder.paid_by(Spender::Transfer(self.purpose)), store.fitted_limits());
        while let Some(piece) = self.fetch.poll_piece() {
            let mut segment = match self.unsealed.take() {
                Some(segment) => segment,
                None => SegmentWriter::create(folder, kind::LOG, piece.positions.start, limits.mark_bytes)?,
            };
            piece.frames.iter().try_for_each(|frame| segment.push(frame))?;
            if segment.entry_bytes() >= limits.segment_bytes || self.fetch.left().is_empty() {
                return segment.seal(piece.positions.end).map(Some);
            }
            self.unsealed = Some(segment);
        }
        Ok(None)
    }

    /// Gives what has been written since the last segment, for a fetch that goes no further.
    pub fn cut_short(&mut self) -> Result<Option<Arc<Segment>>> {
        self.unsealed.take().map(|segment| segment.seal(self.fetch.left().start)).transpose()
    }
}
