//! Fetching every entry of a range of positions, into segments for the log.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;

use quorumline_budget::Spender;
use quorumline_state::Histories;

use super::fetch::{Fetch, Piece};
use crate::Store;
use crate::blocks::{Segment, SegmentWriter, kind};
use crate::error::Result;

pub(super) struct Stretch {
    pub fetch: Fetch,
    spender: Spender,
    unsealed: Option<SegmentWriter>,
    /// A segment ends at each of these positions, besides where it is full.
    cuts: BTreeSet<u64>,
    /// What followed a cut in the latest piece.
    after_cut: Option<Box<Piece>>,
}

impl Stretch {
    pub fn new(positions: Range<u64>, histories: Histories, spender: Spender, store: &Store) -> Self {
        let mut fetch = Fetch::new(positions, None, &store.0.limits);
        fetch.histories = histories;
        Self { fetch, spender, unsealed: None, cuts: BTreeSet::new(), after_cut: None }
    }

    pub fn cut_at(self, cuts: BTreeSet<u64>) -> Self {
        Self { cuts, ..self }
    }

    /// Writes what has arrived, and gives the next segment that is full or ends the range.
    pub fn poll_segment(&mut self, store: &Store) -> Result<Option<Arc<Segment>>> {
        let (folder, limits) = (&store.0.folder.paid_by(self.spender), store.fitted_limits());
        while let Some(mut piece) =
            self.after_cut.take().map(|piece| *piece).or_else(|| self.fetch.poll_piece())
        {
            if piece.undelimited_to > store.files()?.undelimited_to {
                store.note_undelimited(piece.undelimited_to)?;
            }
            let cut = self.cuts.range(piece.positions.start + 1..).next().copied();
            self.after_cut =
                cut.filter(|cut| *cut < piece.positions.end).map(|cut| piece.split_off(cut).into());
            let mut segment = match self.unsealed.take() {
                Some(segment) => segment,
                None => SegmentWriter::create(
                    folder,
                    kind::LOG,
                    piece.positions.start,
                    limits.seek_interval_bytes,
                )?,
            };
            piece.frames.iter().try_for_each(|frame| segment.push(frame))?;
            let is_last = cut == Some(piece.positions.end) || self.fetch.left().is_empty();
            if is_last || segment.entry_bytes() >= limits.segment_bytes {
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
