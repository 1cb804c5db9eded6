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
//! | A majority of the voters agree with each other and differ from us | We are the one that forked: [`crate::Agreement::fork`] tells the caller to stop |

use std::collections::BTreeMap;

use crate::checksum::Comparison;
use crate::history::History;
use crate::members::{MemberId, Members};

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
struct Divergence {
    /// The last slot that the peer has applied, and the slot at which we compared.
    applied: u64,
    slot: u64,
    /// Its checksum minus ours.
    difference: u64,
    /// The peer has noticed too. We wait for that before we stop, since it is the peer that raises the alert.
    is_mutual: bool,
}

/// The peers whose logs differ from ours.
#[derive(Debug, Default)]
pub(crate) struct Divergences(BTreeMap<MemberId, Divergence>);

impl Divergences {
    pub fn peers(&self) -> impl Iterator<Item = MemberId> + '_ {
        self.0.keys().copied()
    }

    pub fn contains(&self, id: MemberId) -> bool {
        self.0.contains_key(&id)
    }

    pub fn retain(&mut self, keep: impl Fn(MemberId) -> bool) {
        self.0.retain(|id, _| keep(*id));
    }

    pub fn fork(&self, members: &Members) -> Option<Fork> {
        let voters = members.voters().filter_map(|(id, _)| Some((id, self.0.get(&id)?)));
        let mutual: Vec<_> = voters.filter(|(_, peer)| peer.is_mutual).collect();
        mutual.iter().find_map(|(_, one)| {
            let alike = mutual.iter().filter(|(_, other)| other.difference == one.difference);
            let majority: Vec<_> = alike.map(|(id, _)| *id).collect();
            (majority.len() >= members.quorum()).then_some(Fork { slot: one.slot, majority })
        })
    }

    /// What to tell a peer of our log, given the last slot that we know it to have `applied`.
    pub fn comparison_for(&self, to: MemberId, applied: u64, history: &History) -> Option<Comparison> {
        let divergence = self.0.get(&to);
        let slot = divergence.map_or(applied, |peer| peer.applied).min(history.applied().slot);
        Some(Comparison { slot, checksum: history.checksum_at(slot)?, differs: divergence.is_some() })
    }

    /// Compares our log with that of a peer that has `applied` so far.
    pub fn compare(
        &mut self,
        from: MemberId,
        applied: u64,
        comparison: Option<Comparison>,
        history: &mut History,
    ) {
        self.0.remove(&from);
        let Some(Comparison { slot, checksum: theirs, differs }) = comparison else { return };
        let Some(ours) = history.checksum_at(slot) else { return };
        let difference = theirs.sum.wrapping_sub(ours.sum);
        if theirs.since < ours.since {
            // After an upgrade each replica starts its sum at another slot. All adopt the earliest.
            history.rebase_checksums(theirs.since, difference);
        } else if theirs.since == ours.since && difference != 0 {
            self.0.insert(from, Divergence { applied, slot, difference, is_mutual: differs });
        }
    }
}
