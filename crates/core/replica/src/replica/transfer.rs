//! The requests of our store's transfers, and those of the peers'.

use std::time::Duration;

use bytes::Bytes;
use quorumline_agreement::Agreement;
use quorumline_flow::{Capacity, Links};
use quorumline_store::Request;

use super::Replica;
use crate::bulk::{self, Question, Response};
use crate::consensus::MemberId;

impl<T> Replica<T> {
    /// Call this at the start if the last incarnation has discarded, for its space, a store that answered reads at this slot.
    pub fn handle_store_discarded(&mut self, slot: u64) {
        self.repairs.handle_discarded(slot);
    }

    /// Sends a request of the transfer that is under way. It gets one [`Response`], unless the transfer ends before that.
    pub fn ask(&mut self, now: Duration, request: Request) {
        self.bulk.asker.ask(now, request);
    }

    pub fn has_response(&self) -> bool {
        self.bulk.asker.has_response()
    }

    pub fn poll_response(&mut self) -> Option<Response> {
        self.bulk.asker.poll_response()
    }

    /// A peer's request. Have the store serve it, on any thread, and then call [`Self::handle_answer`].
    pub fn poll_question(&mut self, now: Duration) -> Option<Question> {
        self.bulk.source.poll_question(now)
    }

    pub fn handle_answer(&mut self, ticket: u64, answer: Bytes) {
        self.bulk.source.handle_answer(ticket, answer);
        self.has_room = true;
    }
}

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
