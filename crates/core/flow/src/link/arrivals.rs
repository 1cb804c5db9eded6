//! The receiver's counts of arrived packets, up to a send time from which no more packets are expected.
//!
//! The sender compares the counts with what it had sent by the report's stamp, and takes the difference for loss. On a
//! link that reorders, much of that is still on its way, and more whenever the sender speeds up. So each packet is counted
//! with the one that overtook it, and the counts are reported only once the stragglers have had their time.

use std::collections::VecDeque;
use std::time::Duration;

/// At one transmit a millisecond, this many steps cover the longest wait for a late packet.
const STEPS_MAX: usize = 4096;

#[derive(Clone, Copy, Default)]
pub struct Counts {
    /// The stamp of the newest packet, and when the last with that stamp arrived in order.
    pub stamp: u32,
    pub arrived_at: Duration,
    /// One past the highest symbol.
    pub end: u64,
    pub symbols: u64,
    pub bytes: u64,
}

#[derive(Default)]
pub struct Arrivals {
    settled: Counts,
    /// What each later stamp adds to the settled counts, and when the stamp was first seen.
    steps: VecDeque<(Duration, Counts)>,
}

impl Arrivals {
    /// The counts to which a packet with this stamp belongs.
    pub fn of(&mut self, now: Duration, stamp: u32, is_newest: bool) -> &mut Counts {
        if is_newest {
            if self.steps.back().is_none_or(|(_, last)| last.stamp != stamp) {
                self.settle_while(|steps| steps.len() == STEPS_MAX);
                self.steps.push_back((now, Counts { stamp, ..Counts::default() }));
            }
            let (_, counts) = self.steps.back_mut().expect("there is a step with this stamp");
            counts.arrived_at = now;
            return counts;
        }
        let is_before = |counts: &Counts| (counts.stamp.wrapping_sub(stamp) as i32) < 0;
        let index = self.steps.partition_point(|(_, counts)| is_before(counts));
        let step = self.steps.get_mut(index).filter(|_| is_before(&self.settled) || index > 0);
        step.map_or(&mut self.settled, |(_, counts)| counts)
    }

    /// The totals up to the last stamp that was seen by this time.
    pub fn settle(&mut self, seen_by: Duration) -> Counts {
        self.settle_while(|steps| steps[0].0 <= seen_by);
        self.settled
    }

    pub fn has_unsettled_symbols(&self) -> bool {
        self.steps.iter().any(|(_, counts)| counts.symbols > 0)
    }

    fn settle_while(&mut self, is_due: impl Fn(&VecDeque<(Duration, Counts)>) -> bool) {
        while !self.steps.is_empty()
            && is_due(&self.steps)
            && let Some((_, step)) = self.steps.pop_front()
        {
            let Counts { end, symbols, bytes, .. } = self.settled;
            self.settled = Counts {
                end: end.max(step.end),
                symbols: symbols + step.symbols,
                bytes: bytes + step.bytes,
                ..step
            };
        }
    }
}
