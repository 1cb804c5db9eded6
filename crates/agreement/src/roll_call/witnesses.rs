//! The answers to our calls, and what they show about a peer.

use std::collections::BTreeMap;
use std::time::Duration;

use super::message::{Reference, Roll};
use crate::limits::PEERS_MAX;
use crate::members::MemberId;

/// One member's answer to the latest call of ours that it has answered.
#[derive(Debug)]
pub(super) struct Witness {
    pub call: u64,
    pub roll: Roll,
    /// Its signature has been checked.
    pub reference: Option<Box<Reference>>,
    pub heard_at: Duration,
}

/// How well the answers show that a peer was still a member when we called.
#[derive(Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Evidence {
    Lacking,
    /// Enough if we have missed one change of members. A member that has yet to answer may know of more.
    Bare,
    Ample,
}

#[derive(Debug, Default)]
pub(super) struct Witnesses(BTreeMap<MemberId, Witness>);

impl Witnesses {
    pub fn has_answered(&self, id: MemberId, call: u64) -> bool {
        self.0.get(&id).is_some_and(|witness| witness.call >= call)
    }

    pub fn insert(&mut self, id: MemberId, witness: Witness) {
        self.0.insert(id, witness);
        if self.0.len() > PEERS_MAX {
            let oldest = self.0.iter().min_by_key(|(_, witness)| witness.call).map(|(id, _)| *id);
            self.0.remove(&oldest.expect("the table is full"));
        }
    }

    /// The answers to calls from `first_call` on, except those of members that our `own` log has removed.
    fn since<'a>(
        &'a self,
        first_call: u64,
        own: &'a Roll,
    ) -> impl Iterator<Item = (MemberId, &'a Witness)> + Clone {
        let all = self.0.iter().map(|(id, witness)| (*id, witness));
        all.filter(move |(id, witness)| witness.call >= first_call && !own.has_removed(*id))
    }

    /// Who says that `peer` is removed, and when each last did. A member that admits its own removal is left out: it may be
    /// alone in holding that slot, and the others may need `peer` to decide it again.
    pub fn objections(&self, peer: MemberId) -> impl Iterator<Item = (MemberId, Duration)> {
        let objects = move |id: MemberId, roll: &Roll| roll.has_removed(peer) && !roll.has_removed(id);
        self.0
            .iter()
            .filter(move |(id, witness)| objects(**id, &witness.roll))
            .map(|(id, it)| (*id, it.heard_at))
    }

    pub fn evidence(&self, peer: MemberId, first_call: u64, me: MemberId, own: &Roll) -> Evidence {
        let answers = self.since(first_call, own);
        let is_witness = |voter| {
            voter == me || answers.clone().any(|(id, witness)| id == voter && !witness.roll.has_removed(peer))
        };
        // How many voters there are besides the two of us, and how many of those have spoken for the peer.
        let third_parties = |roll: &Roll| {
            let others = roll.voters.iter().filter(|id| ![me, peer].contains(id));
            (others.clone().count(), others.filter(|id| is_witness(**id)).count())
        };
        // Among three voters our own word would do, and we may be the one that has missed several changes.
        let by_own = match third_parties(own) {
            _ if !own.rules_out_removal(peer, is_witness) => Evidence::Lacking,
            (1.., 0) => Evidence::Bare,
            _ => Evidence::Ample,
        };
        // Most of the voters that we know may be gone. A later roll then counts, unless we have only the peer's word for it.
        let references = answers.clone().filter_map(|(_, witness)| witness.reference.as_ref());
        let shown = answers.clone().map(|(id, witness)| (id, &witness.roll));
        shown
            .chain(references.map(|reference| (reference.signer, &reference.statement.roll)))
            .filter(|(author, roll)| {
                *author != peer && !own.has_removed(*author) && roll.version > own.version
            })
            .filter(|(_, roll)| !roll.has_removed(peer) && roll.rules_out_removal(peer, is_witness))
            .map(|(_, roll)| if third_parties(roll).1 >= 2 { Evidence::Ample } else { Evidence::Bare })
            .fold(by_own, Evidence::max)
    }
}
