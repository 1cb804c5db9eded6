//! Gaps: times with no first acknowledgement, while a majority was connected and appends were waiting.

use rayon::prelude::*;

use super::units::milliseconds;
use super::{Figure, Floors};
use crate::history::{Append, History, Micros};
use crate::scenario::Site;

/// What can begin or end a gap. At one instant they take effect in this order.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Turn {
    OutageBegins,
    Due,
    Acknowledged,
    GivenUp,
    OutageEnds,
}

/// Every gap, in order.
pub struct Gaps(Vec<(Micros, Micros)>);

impl Gaps {
    /// Among the appends of one site, or of all. Those of the warm-up count, since their
    /// acknowledgements are what fills the first round trip after second 0.
    pub fn new(history: &History, floors: &Floors, site: Option<Site>) -> Gaps {
        let mut appends: Vec<&Append> = history
            .appends
            .iter()
            .filter(|append| site.is_none_or(|site| site == append.call.site))
            .collect();
        appends.par_sort_by_key(|append| (append.request, append.copy));

        let mut turns = Vec::new();
        for sendings in appends.chunk_by(|a, b| a.request == b.request) {
            let call = sendings[0].call;
            if !sendings[0].is_timed() || floors.of_request_ms(call.site, call.due).is_none() {
                continue;
            }
            let answers = sendings.iter().filter(|append| append.outcome.is_answer());
            let first = answers.map(|append| (append.call.done, Turn::Acknowledged)).min();
            turns.extend([(call.due, Turn::Due), first.unwrap_or((call.done, Turn::GivenUp))]);
        }
        for (from, to) in floors.outages(site) {
            turns.extend([(from, Turn::OutageBegins), (to, Turn::OutageEnds)]);
        }
        turns.par_sort_unstable();

        let mut gaps = Vec::new();
        let (mut waiting, mut outages, mut since) = (0_i64, 0, None);
        for (time, turn) in turns {
            match turn {
                Turn::Due => waiting += 1,
                Turn::Acknowledged | Turn::GivenUp => waiting -= 1,
                Turn::OutageBegins => outages += 1,
                Turn::OutageEnds => outages -= 1,
            }
            let is_owed = waiting > 0 && outages == 0;
            if turn == Turn::Acknowledged || !is_owed {
                gaps.extend(since.take().map(|since| (since, time)));
            }
            if is_owed {
                since.get_or_insert(time);
            }
        }
        Gaps(gaps)
    }

    /// Counts only the part of a gap that lies in the span.
    pub fn longest_ms(&self, from: Micros, to: Micros) -> Figure {
        let gaps = self.0[self.0.partition_point(|gap| gap.1 <= from)..].iter().take_while(|gap| gap.0 < to);
        Figure(milliseconds(gaps.map(|gap| gap.1.min(to) - gap.0.max(from)).max().unwrap_or(0)))
    }
}
