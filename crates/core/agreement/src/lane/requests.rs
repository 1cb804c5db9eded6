//! The batches that one peer has asked us for, and that we have not sent yet.

use std::collections::VecDeque;
use std::ops::Range;

use super::held::Lanes;
use crate::cut::{Cut, Incarnation};
use crate::limits::LANES_MAX;

/// Which part of the peer made a request.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Asker {
    Strategy,
    Backstop,
}

#[derive(Debug, Default)]
pub(crate) struct Requests(VecDeque<(Asker, Incarnation, VecDeque<Range<u64>>)>);

impl Requests {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Takes a request, which replaces that asker's last one for that lane.
    pub fn replace(&mut self, asker: Asker, incarnation: Incarnation, gaps: Vec<Range<u64>>) {
        self.0.retain(|(other, lane, _)| (*other, *lane) != (asker, incarnation));
        if self.0.iter().filter(|(other, ..)| *other == asker).count() < LANES_MAX {
            self.0.push_back((asker, incarnation, gaps.into()));
        }
    }

    /// Takes these batches, which are in order, out of the strategy's request for this lane.
    pub fn strike(&mut self, incarnation: Incarnation, indexes: impl Iterator<Item = u64> + Clone) {
        self.strike_from(Asker::Strategy, incarnation, indexes);
    }

    fn strike_from(
        &mut self,
        asker: Asker,
        incarnation: Incarnation,
        indexes: impl Iterator<Item = u64> + Clone,
    ) {
        let request = self.0.iter_mut().find(|(other, lane, _)| (*other, *lane) == (asker, incarnation));
        let Some((.., gaps)) = request else { return };
        for Range { mut start, end } in std::mem::take(gaps) {
            for index in indexes.clone().take_while(|index| *index < end) {
                gaps.extend((start < index).then_some(start..index));
                start = start.max(index + 1);
            }
            gaps.extend((start < end).then_some(start..end));
        }
    }

    /// The next batch to send, from within the `applied` cut or from beyond it. The lanes take turns, so that one
    /// long request does not hold up short ones.
    pub fn poll(&mut self, lanes: &Lanes, applied: &Cut, is_applied: bool) -> Option<(Incarnation, u64)> {
        self.poll_within(lanes, |incarnation| {
            if is_applied { 0..applied.count(incarnation) } else { applied.count(incarnation)..u64::MAX }
        })
    }

    /// The next batch to send that is within the range which `wanted` gives for its lane.
    pub fn poll_within(
        &mut self,
        lanes: &Lanes,
        wanted: impl Fn(Incarnation) -> Range<u64>,
    ) -> Option<(Incarnation, u64)> {
        (0..self.0.len()).find_map(|_| {
            let (asker, incarnation, mut gaps) = self.0.pop_front()?;
            let (lane, wanted) = (lanes.get(incarnation)?, wanted(incarnation));
            let mut found = None;
            while found.is_none()
                && let Some(at) = gaps.iter().position(|gap| gap.start < wanted.end && wanted.start < gap.end)
            {
                let gap = gaps.remove(at)?;
                let (start, end) = (gap.start.max(wanted.start), gap.end.min(wanted.end));
                found = lane.from(start).next().filter(|(index, _)| *index < end);
                let rest = [found.map_or(end, |(index, _)| index + 1)..gap.end, gap.start..start];
                rest.into_iter().filter(|rest| !rest.is_empty()).for_each(|rest| gaps.insert(at, rest));
            }
            self.0.extend((!gaps.is_empty()).then_some((asker, incarnation, gaps)));
            let (index, _) = found?;
            // One copy answers both askers. The backstop asks just when the link is too full for two.
            let other = if asker == Asker::Strategy { Asker::Backstop } else { Asker::Strategy };
            self.strike_from(other, incarnation, [index].into_iter());
            Some((incarnation, index))
        })
    }
}
