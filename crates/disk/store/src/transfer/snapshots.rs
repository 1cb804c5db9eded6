//! The rows that a source keeps for a receiver, so that all its pages are of one instant.
//!
//! A request for a later page names the slot of the page before, which is how its snapshot is found. If there is none, it
//! gets a page of the present rows, and the receiver makes another pass.

use bytes::Bytes;
use quorumline_state::Change;

use crate::blocks::Block;
use crate::head::Head;
use crate::rows;

/// Each may cost as much as the rows' bytes.
const SNAPSHOTS_MAX: usize = 2;
/// A snapshot is dropped after this many checkpoints without a request, since its receiver may have died.
const IDLE_CHECKPOINTS_MAX: u32 = 60;

struct Snapshot {
    since: Option<u64>,
    head: Head,
    digest: u64,
    /// The changes, in order of key.
    blocks: Vec<(Bytes, Block)>,
    idle_checkpoints: u32,
}

#[derive(Default)]
pub(crate) struct Snapshots(Vec<Snapshot>);

impl Snapshots {
    /// Keeps `changes`, which are all those between `since` and `head`. No other snapshot is evicted for it, or
    /// receivers could keep spoiling each other's passes.
    pub(super) fn keep(
        &mut self,
        since: Option<u64>,
        head: &Head,
        digest: u64,
        changes: impl Iterator<Item = Change>,
    ) {
        if self.0.len() < SNAPSHOTS_MAX {
            self.0.push(Snapshot {
                since,
                head: head.clone(),
                digest,
                blocks: rows::blocks_of(changes).collect(),
                idle_checkpoints: 0,
            });
        }
    }

    /// The head, the page that follows `after`, whether there are more, and the digest. The last page ends the snapshot.
    pub(super) fn page(
        &mut self,
        since: Option<u64>,
        slot: u64,
        after: &Bytes,
        bytes_max: usize,
    ) -> Option<(Head, Vec<Change>, bool, u64)> {
        let index = self.0.iter().position(|it| (it.since, it.head.slot) == (since, slot))?;
        let Snapshot { head, digest, blocks, idle_checkpoints, .. } = &mut self.0[index];
        *idle_checkpoints = 0;
        let digest = *digest;
        let blocks = &blocks[blocks.partition_point(|(last, _)| last <= after)..];
        let changes =
            blocks.iter().flat_map(|(_, block)| block.decode::<Vec<Change>>().expect("we encoded it"));
        let mut left = changes.skip_while(|(key, _)| key <= after);
        let (head, page, more) = (head.clone(), rows::take_page(&mut left, bytes_max), left.next().is_some());
        if !more {
            self.0.remove(index);
        }
        Some((head, page, more, digest))
    }

    pub(crate) fn handle_checkpoint(&mut self) {
        self.0.iter_mut().for_each(|it| it.idle_checkpoints += 1);
        self.0.retain(|it| it.idle_checkpoints <= IDLE_CHECKPOINTS_MAX);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_few_are_kept_each_until_its_last_page_or_until_nobody_asks() {
        let mut snapshots = Snapshots::default();
        for slot in 1..=3 {
            let changes = (0..3).map(|key| (vec![key].into(), None));
            snapshots.keep(None, &Head { slot, position: 0, checkpoint: Bytes::new() }, 0, changes);
        }
        let page = |snapshots: &mut Snapshots, slot, after: u8| {
            snapshots.page(None, slot, &vec![after].into(), 1).map(|(_, page, more, _)| (page[0].0[0], more))
        };
        assert_eq!(
            [1, 2, 3].map(|slot| page(&mut snapshots, slot, 0)),
            [Some((1, true)), Some((1, true)), None]
        );
        assert!(snapshots.page(Some(0), 1, &Bytes::new(), 1).is_none(), "those are other changes");
        for _ in 0..=IDLE_CHECKPOINTS_MAX {
            snapshots.handle_checkpoint();
            page(&mut snapshots, 1, 0);
        }
        assert_eq!([2, 1, 1].map(|slot| page(&mut snapshots, slot, 1)), [None, Some((2, false)), None]);
    }
}
