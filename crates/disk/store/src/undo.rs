//! An undo log of the [rows](super::rows), so that a peer can catch up to a recent slot and not only to the latest.
//!
//! A peer that holds every slot after a gap then copies only what the gap has changed.

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;
use quorumline_state::Change;

use super::Head;

/// What a row or a step takes in memory beyond its bytes.
const OVERHEAD_BYTES: usize = 128;

#[derive(Default)]
pub(super) struct UndoLog {
    /// Oldest first. The last is where the rows stand.
    steps: VecDeque<Step>,
    bytes: usize,
}

struct Step {
    head: Head,
    digest: u64,
    /// The values at `head` of the rows that changed before the next step.
    replaced: Vec<Change>,
}

/// The rows at an earlier head.
pub(super) struct PastRows {
    pub head: Head,
    pub digest: u64,
    /// What each row that has changed since then was.
    pub replaced: BTreeMap<Bytes, Option<Bytes>>,
}

fn weight(changes: &[Change]) -> usize {
    changes.iter().map(|(key, value)| key.len() + value.as_ref().map_or(0, Bytes::len) + OVERHEAD_BYTES).sum()
}

impl UndoLog {
    /// The rows have moved to `head`, which has `replaced` these values.
    pub fn push(&mut self, head: &Head, digest: u64, replaced: Vec<Change>, bytes_max: usize) {
        match self.steps.back_mut() {
            Some(last) if last.head == *head && replaced.is_empty() => return,
            Some(last) if last.head.slot < head.slot => {
                self.bytes += weight(&replaced);
                last.replaced = replaced;
            }
            _ => *self = Self::default(),
        }
        self.bytes += head.checkpoint.len() + OVERHEAD_BYTES;
        self.steps.push_back(Step { head: head.clone(), digest, replaced: Vec::new() });
        while let Some(oldest) = self.steps.pop_front_if(|_| self.bytes > bytes_max) {
            self.bytes -= weight(&oldest.replaced) + oldest.head.checkpoint.len() + OVERHEAD_BYTES;
        }
    }

    /// The rows at the earliest head that `will_do`.
    pub fn earliest(&self, will_do: impl Fn(&Head) -> bool) -> Option<PastRows> {
        let index = self.steps.iter().position(|step| will_do(&step.head))?;
        let mut replaced = BTreeMap::new();
        for (key, value) in self.steps.range(index..).flat_map(|step| &step.replaced) {
            replaced.entry(key.clone()).or_insert_with(|| value.clone());
        }
        let Step { head, digest, .. } = &self.steps[index];
        Some(PastRows { head: head.clone(), digest: *digest, replaced })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_gives_each_rows_oldest_value_and_forgets_the_oldest_heads_to_stay_within_its_size() {
        let (mut log, key) = (UndoLog::default(), Bytes::from("row"));
        for slot in 1..=100 {
            let head = Head { slot: slot.into(), position: 0, checkpoint: Bytes::new() };
            log.push(&head, 0, vec![(key.clone(), Some(vec![slot - 1].into()))], 20 * OVERHEAD_BYTES);
        }
        let past = log.earliest(|_| true).unwrap();
        assert_eq!((past.head.slot, &past.replaced[&key]), (91, &Some(vec![91].into())));
    }
}
