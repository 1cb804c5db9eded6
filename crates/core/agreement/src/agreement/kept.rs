//! Voting without batches that a majority of the other members has synced. It is the last resort of a full disk.
//!
//! A voter normally holds the batches that it votes for, so that every decided batch is on a majority of the disks. If
//! a majority already has them without this replica, its copy is not needed. Its vote may still be: a member that has
//! lost its disk stores batches before it may vote again, and it regains its vote only through a slot that the others
//! decide.
//!
//! So while a member waits for its vote, each replica reports which batches it has synced. Like a vote, a report counts
//! in one era only. A later era may have more members, or the reporting disk may have been replaced.

use super::Agreement;
use crate::codec::encode;
use crate::cut::Prefix;
use crate::era::EraId;
use crate::members::MemberId;
use crate::message::{Kept, Message};

impl Agreement {
    /// Reports the synced batches that follow our durable store without a gap. A restart recovers exactly those, so
    /// they are kept until they are retired.
    pub(super) fn send_kept(&mut self) {
        if !self.may_vote() || !(self.lacks_vote() || self.is_peer_waiting_for_vote()) {
            return;
        }
        // Batches are normally written with our next vote, but that vote may be waiting for this report.
        self.wal.hurry();
        let stored = &self.store.durable().cut;
        let kept =
            self.lanes.to_name(|incarnation, _| !stored.seals(incarnation)).filter_map(|(incarnation, _)| {
                let count = (stored.count(incarnation)..)
                    .find(|index| !self.lanes.is_synced(incarnation, *index, &self.wal))?;
                Some(Prefix { incarnation, count })
            });
        let era = self.applied().era().id;
        let kept = Kept { disk: self.disk(), era, voters: self.voter_ids(), prefixes: kept.collect() };
        self.peers.broadcast(&encode(&Message::Kept(kept)));
    }

    /// The batches that we may vote for in each era without holding them, other than those that a peer has applied.
    pub(super) fn kept_by_majority(&self) -> Vec<(EraId, Prefix)> {
        if !self.disk_space.is_last_resort {
            return Vec::new();
        }
        // This replica may be far behind, and a majority of an earlier membership proves nothing. So count only reports
        // that list the same voters.
        let voters = self.voter_ids();
        let word_of = |id: &MemberId| {
            let (peer, status) = (self.peers.get(*id)?, self.peers.status(*id)?);
            let counts = |kept: &&Kept| kept.disk == status.disk && kept.voters == voters;
            peer.kept.as_ref().filter(counts).filter(|_| !self.handshakes.has_diverged(*id))
        };
        let words: Vec<_> = voters.iter().filter_map(word_of).collect();
        let is_kept = |(era, prefix): &(EraId, Prefix)| {
            let keeps =
                |kept: &Kept| kept.era == *era && kept.prefixes.iter().any(|its| its.includes(*prefix));
            words.iter().filter(|kept| keeps(kept)).count() >= self.members().quorum()
        };
        let named = words.iter().flat_map(|kept| kept.prefixes.iter().map(|prefix| (kept.era, *prefix)));
        named.filter(is_kept).collect()
    }

    fn voter_ids(&self) -> Vec<MemberId> {
        self.members().voters().map(|(id, _)| id).collect()
    }
}
