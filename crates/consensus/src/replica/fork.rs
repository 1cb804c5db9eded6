//! Detects a fork: two replicas that applied different logs. Only a bug, a hardware fault or a forged
//! message can cause one.
//!
//! A disagreement between two replicas does not show which of them is wrong. If either stopped on that
//! evidence, one faulty replica could stop all the others. So there are three responses:
//!
//! | evidence | response |
//! |---|---|
//! | A message contradicts a decision, an opening or a batch that we hold | Keep ours, and report [`Malformed::Conflict`](crate::Malformed) |
//! | A peer's checksum differs from ours at the same slot | Ignore that peer, so that we commit nothing with it and copy nothing from it |
//! | A majority of the voters agree with each other and differ from us | We are the one that forked: [`Replica::fork`] tells the driver to stop |

use std::collections::BTreeMap;

use super::Replica;
use crate::checksum::Comparison;
use crate::era::{SlotId, Value};
use crate::members::MemberId;
use crate::message::{Message, Status};

/// Proof that this replica's log is not the cluster's.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Fork {
    /// The logs differ at or before this slot.
    pub slot: u64,
    /// The majority of voters that agree with each other, and not with us.
    pub majority: Vec<MemberId>,
}

/// What the latest status of a peer whose log differs from ours showed.
#[derive(Debug)]
pub(super) struct Divergence {
    /// The last slot that the peer has applied, and the slot at which we compared.
    applied: u64,
    slot: u64,
    /// Its checksum minus ours.
    difference: u64,
    /// The peer has noticed too. We wait for that before we stop, since it is the peer that raises the alert.
    is_mutual: bool,
}

pub(super) type Divergences = BTreeMap<MemberId, Divergence>;

impl Replica {
    /// If this gives a fork, the driver must stop the replica and must not start it on the same data again.
    pub fn fork(&self) -> Option<Fork> {
        let voters = self.members().voters().filter_map(|(id, _)| Some((id, self.divergences.get(&id)?)));
        let mutual: Vec<_> = voters.filter(|(_, peer)| peer.is_mutual).collect();
        mutual.iter().find_map(|(_, one)| {
            let alike = mutual.iter().filter(|(_, other)| other.difference == one.difference);
            let majority: Vec<_> = alike.map(|(id, _)| *id).collect();
            (majority.len() >= self.members().quorum()).then_some(Fork { slot: one.slot, majority })
        })
    }

    /// What our next status to this peer says of our log.
    pub(super) fn comparison_for(&self, to: MemberId) -> Option<Comparison> {
        let divergence = self.divergences.get(&to);
        let applied = divergence.map(|peer| peer.applied).or_else(|| Some(self.peers.get(to)?.applied()))?;
        let slot = applied.min(self.history.applied.slot);
        Some(Comparison { slot, checksum: self.history.checksum_at(slot)?, differs: divergence.is_some() })
    }

    pub(super) fn compare_logs(&mut self, from: MemberId, status: &Status) {
        self.divergences.remove(&from);
        let Some(Comparison { slot, checksum: theirs, differs }) = status.comparison else { return };
        let Some(ours) = self.history.checksum_at(slot) else { return };
        let difference = theirs.sum.wrapping_sub(ours.sum);
        if theirs.since < ours.since {
            // After an upgrade each replica starts its sum at another slot. All adopt the earliest.
            self.history.rebase_checksums(theirs.since, difference);
        } else if theirs.since == ours.since && difference != 0 {
            let divergence = Divergence { applied: status.applied, slot, difference, is_mutual: differs };
            self.divergences.insert(from, divergence);
        }
    }

    /// Whether a message gives a second, different content to something that can have only one.
    pub(super) fn is_contradicted_by(&self, message: &Message, encoded: &[u8]) -> bool {
        let is_other_opening = |slot: SlotId, value: &Value| {
            self.recorder.get(slot).and_then(|slot| slot.opening.as_deref()).is_some_and(|own| own != value)
        };
        match message {
            Message::Batch(batch) => {
                let held = self.lanes.get(batch.header.run).and_then(|lane| lane.get(batch.header.index));
                held.is_some_and(|held| held.batch.encoded != encoded)
                    || batch.header.opens.as_ref().is_some_and(|(slot, value)| is_other_opening(*slot, value))
            }
            Message::Register { slot, register, .. } => {
                register.backed().is_some_and(|value| is_other_opening(*slot, value))
            }
            Message::Decided { slot, value } => self.is_other_decision(*slot, value),
            _ => false,
        }
    }

    pub(super) fn is_other_decision(&self, slot: SlotId, value: &Value) -> bool {
        let applied = self.history.get(slot.number).filter(|applied| applied.id == slot);
        let decided =
            applied.map(|applied| &applied.value).or_else(|| self.recorder.get(slot)?.decided.as_ref());
        decided.is_some_and(|own| **own != *value)
    }
}
