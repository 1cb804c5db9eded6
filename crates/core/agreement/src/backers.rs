//! Relays votes around slow links. Each status lists the voters that its sender knows to have backed the first
//! proposer, so a vote reaches everyone by the quickest path without any request.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::era::{EraId, SlotId};
use crate::members::MemberId;

/// For each voter of one era, the latest run of slots in which its synced register backed the first.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Backers {
    era: EraId,
    spans: Vec<(MemberId, Range<u64>)>,
}

impl Backers {
    pub fn len(&self) -> usize {
        self.spans.len()
    }

    pub fn contains(&self, member: MemberId, slot: SlotId) -> bool {
        self.era == slot.era
            && self.spans.iter().any(|(id, span)| *id == member && span.contains(&slot.number))
    }

    /// The number after the last slot that this member is known to have backed.
    pub fn end(&self, member: MemberId) -> u64 {
        self.spans.iter().find(|(id, _)| *id == member).map_or(0, |(_, span)| span.end)
    }

    /// Keeps only what bears on `next` and the slots after it in its era.
    pub fn advance(&mut self, next: SlotId) {
        self.spans.retain(|(_, span)| self.era == next.era && span.end > next.number);
        self.era = next.era;
    }

    /// Adds a member's votes. The caller must have checked that they are from the disk that `era` lists for `member`.
    pub fn add(&mut self, era: EraId, member: MemberId, span: Range<u64>) {
        if era != self.era {
            return;
        }
        match self.spans.iter_mut().find(|(id, _)| *id == member) {
            Some((_, known)) if span.end > known.end => *known = span,
            Some(_) => {}
            None => self.spans.push((member, span)),
        }
    }

    pub fn merge(&mut self, other: &Self, is_voter: impl Fn(MemberId) -> bool) {
        for (member, span) in other.spans.iter().filter(|(member, _)| is_voter(*member)) {
            self.add(other.era, *member, span.clone());
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_backer_counts_only_as_a_voter_in_its_own_era_and_latest_span() {
        let slot = |number, era| SlotId { number, era: EraId(era) };
        let (mut ours, mut theirs) = (Backers::default(), Backers::default());
        ours.advance(slot(1, 7));
        theirs.advance(slot(1, 7));
        for (member, span) in [(1, 1..3), (1, 4..6), (1, 1..3), (1, 5..6), (2, 1..5), (9, 1..9)] {
            theirs.add(EraId(7), MemberId(member), span);
        }
        ours.merge(&theirs, |member| member != MemberId(9));
        assert!((1..9).filter(|number| ours.contains(MemberId(1), slot(*number, 7))).eq(4..6));
        assert!(!ours.contains(MemberId(1), slot(4, 8)) && !ours.contains(MemberId(9), slot(4, 7)));
        ours.advance(slot(5, 7));
        assert_eq!(ours.len(), 1);
        ours.advance(slot(5, 8));
        ours.merge(&theirs, |_| true);
        assert_eq!(ours.len(), 0);
    }
}
