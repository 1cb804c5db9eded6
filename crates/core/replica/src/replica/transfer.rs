//! What the transfers between stores may know of the peers.

use std::time::Duration;

use quorumline_agreement::Agreement;
use quorumline_flow::{Capacity, Links};

use crate::bulk;
use crate::consensus::MemberId;

/// The peers as a transfer sees them.
pub(super) struct Peers<'a> {
    pub now: Duration,
    pub links: &'a Links<MemberId>,
    pub agreement: &'a Agreement,
}

impl bulk::Peers for Peers<'_> {
    fn capacity(&self, peer: MemberId) -> Option<Capacity> {
        self.links.capacities(self.now).find_map(|(id, capacity)| (id == peer).then_some(capacity))
    }

    fn may_catch_up(&self, peer: MemberId) -> bool {
        self.agreement.is_confirmed(peer)
    }

    /// Checks the membership too, because a removed member's certificate is still valid.
    fn may_serve(&self, peer: MemberId) -> bool {
        self.agreement.members().get(peer).is_some()
            && self.agreement.speaks_to(peer)
            && self.may_catch_up(peer)
    }
}
