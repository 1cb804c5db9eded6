//! A set of slots, as a few ranges.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::era::{EraId, SlotId};
use crate::limits::SPANS_MAX;

/// Up to [`SPANS_MAX`] ranges of consecutive slots. When there are more, the oldest range is forgotten.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Spans(Vec<(EraId, Range<u64>)>);

impl Spans {
    pub fn len(&self) -> usize {
        self.0.len()
    }

    pub fn contains(&self, slot: SlotId) -> bool {
        self.0.iter().any(|(era, numbers)| *era == slot.era && numbers.contains(&slot.number))
    }

    /// The number after the highest slot's.
    pub fn end(&self) -> u64 {
        self.0.iter().map(|(_, numbers)| numbers.end).max().unwrap_or(0)
    }

    pub fn iter(&self) -> impl Iterator<Item = (EraId, Range<u64>)> {
        self.0.iter().cloned()
    }

    pub fn add(&mut self, slot: SlotId) {
        match self.0.iter_mut().find(|(era, numbers)| *era == slot.era && numbers.end == slot.number) {
            Some((_, numbers)) => numbers.end += 1,
            None => self.0.push((slot.era, slot.number..slot.number + 1)),
        }
        if self.0.len() > SPANS_MAX {
            self.0.remove(0);
        }
    }

    /// Drops the ranges that end at or before slot `number`.
    pub fn forget_through(&mut self, number: u64) {
        self.0.retain(|(_, numbers)| numbers.end > number + 1);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn consecutive_slots_share_a_span_and_the_oldest_spans_make_way() {
        let mut spans = Spans::default();
        (0..99)
            .filter(|number| number % 10 != 9)
            .for_each(|number| spans.add(SlotId { number, era: EraId(0) }));
        assert!(spans.iter().map(|(_, numbers)| numbers).eq((2..10).map(|ten| 10 * ten..10 * ten + 9)));
        spans.add(SlotId { number: 99, era: EraId(1) });
        let slots =
            [(98, 0), (99, 0), (98, 1), (99, 1)].map(|(number, era)| SlotId { number, era: EraId(era) });
        assert_eq!(slots.map(|slot| spans.contains(slot)), [true, false, false, true]);
    }
}
