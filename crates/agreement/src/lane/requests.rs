//! The batches that one peer has asked us for, and that we have not sent yet.

use std::collections::VecDeque;
use std::ops::Range;

use bytes::Bytes;

use super::held::Lanes;
use crate::cut::Run;
use crate::limits::LANES_MAX;

/// Which part of a peer has asked.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Asker {
    Strategy,
    Backstop,
}

#[derive(Debug, Default)]
pub(crate) struct Requests(VecDeque<(Asker, Run, VecDeque<Range<u64>>)>);

impl Requests {
    /// Takes a request, which replaces that asker's last one for that lane.
    pub fn replace(&mut self, asker: Asker, run: Run, gaps: Vec<Range<u64>>) {
        self.0.retain(|(other, lane, _)| (*other, *lane) != (asker, run));
        if self.0.iter().filter(|(other, ..)| *other == asker).count() < LANES_MAX {
            self.0.push_back((asker, run, gaps.into()));
        }
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// The next batch to send. The lanes take turns, so that one long request does not hold up short ones.
    pub fn poll(&mut self, lanes: &Lanes) -> Option<Bytes> {
        while let Some((asker, run, mut gaps)) = self.0.pop_front() {
            while let Some(gap) = gaps.pop_front() {
                let next = lanes.get(run).and_then(|lane| lane.from(gap.start).next());
                let Some((index, held)) = next.filter(|(index, _)| *index < gap.end) else { continue };
                if index + 1 < gap.end {
                    gaps.push_front(index + 1..gap.end);
                }
                if !gaps.is_empty() {
                    self.0.push_back((asker, run, gaps));
                }
                return Some(held.message().clone());
            }
        }
        None
    }
}
