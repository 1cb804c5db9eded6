//! Our side of the [membership check](crate::membership_check): which peers a majority has confirmed to be members still.

use std::time::Duration;

use bytes::Bytes;

use super::Agreement;
use crate::codec::encode;
use crate::members::{Change, MemberId};
use crate::message::Message;
use crate::revoked_keys::{KeyId, RevokedKeys};

impl Agreement {
    /// Says what time it is. Call it before asking about a peer between ticks, since this process may have been paused.
    pub fn handle_time(&mut self, now: Duration) {
        self.now = now;
    }

    /// Names the peer's process from which the next messages come. Call it before each packet's messages. The name must
    /// be random and never stored, so that someone who has only the peer's key and disk cannot use it.
    pub fn handle_process(&mut self, now: Duration, from: MemberId, name: u64) {
        self.handle_time(now);
        if self.applied().is_member(from) || self.peers.get(from).is_some() {
            self.membership_check.handle_process(now, from, name);
        }
    }

    /// Names the key with which the peer's next packets were sent. Call it before [`Self::handle_process`].
    pub fn handle_sending_key(&mut self, from: MemberId, key: KeyId) {
        self.membership_check.handle_sending_key(from, key);
    }

    /// Names the keys of all open connections to this peer. Call it before anything is sent on a new connection.
    /// If it returns true, one of them is new, and must not get the batches that were given out for the earlier ones.
    pub fn handle_keys(&mut self, now: Duration, id: MemberId, keys: Vec<KeyId>) -> bool {
        self.membership_check.handle_keys(now, id, keys)
    }

    /// Proposes these revoked keys in place of those of the members' `base_version`, and keeps the members. Does nothing
    /// during a move. [`Self::applied`] shows whether the change was made.
    pub fn revoke_keys(&mut self, base_version: u64, keys: RevokedKeys) {
        let members = self.members();
        if base_version == members.version && !self.is_moving() {
            self.request_change(Change {
                revoked: Some(keys),
                ..Change::new(base_version, members.list.clone())
            });
        }
    }

    /// Whether this peer is present, and a membership check has confirmed that it is still a member. The store must neither
    /// copy nor serve any other.
    pub fn is_confirmed(&self, id: MemberId) -> bool {
        self.membership_check.believes(self.now, id)
    }

    /// Whether this peer may be sent batches. A silent peer may still hear us, and would wait in vain for the batches
    /// that our status announces. But someone with a removed member's key can be silent too, so the other voters must
    /// show that the peer is still a member.
    pub fn may_send_batches_to(&self, id: MemberId) -> bool {
        self.speaks_to(id)
            && self.membership_check.is_cleared(id, self.applied())
            && (self.is_confirmed(id)
                || (self.membership_check.was_confirmed(id) && self.have_missed_no_removal_of(id)))
    }

    /// Whether at least half of the voters other than `id`, counting us and at least one peer, currently report a
    /// membership no newer than ours.
    fn have_missed_no_removal_of(&self, id: MemberId) -> bool {
        let agrees = |voter| {
            self.claims()
                .any(|it| it.incarnation.member == voter && it.members_version <= self.members().version)
        };
        let others = || self.members().voters().map(|(voter, _)| voter).filter(|voter| *voter != id);
        let witnesses = others().filter(|voter| *voter == self.me() || agrees(*voter)).count();
        others().any(agrees) && 2 * witnesses >= others().count()
    }

    /// Puts a change in our lane. If it changes who votes, a majority signs it first.
    pub(super) fn request_change(&mut self, change: Change) {
        if let Some(change) = self.membership_check.endorsement(self.now, change, self.history.applied()) {
            self.own.submit_change(change);
        }
    }

    /// Whether a peer says that this member was removed, or its key revoked, in a slot that we have yet to apply.
    pub fn is_said_to_be_removed(&self, id: MemberId) -> bool {
        self.membership_check.is_said_to_be_removed(self.now, id, self.applied())
    }

    /// Whether any peer is [confirmed](Self::is_confirmed).
    pub fn is_in_touch(&self) -> bool {
        self.peers.ids().any(|id| self.is_confirmed(id))
    }

    /// The messages of membership checks, ours and those that we relay. Take and send them after every tick.
    pub fn take_membership_checks(&mut self) -> Vec<(MemberId, Bytes)> {
        let messages =
            self.membership_check.take_messages().into_iter().filter(|(to, _)| self.peers.get(*to).is_some());
        messages.map(|(to, routed)| (to, encode(&Message::MembershipCheck(routed.into())))).collect()
    }

    /// Messages that came before their senders were confirmed. Hand them to [`Self::handle_message`] again.
    pub fn take_held_messages(&mut self) -> Vec<(MemberId, Bytes)> {
        self.membership_check.take_held()
    }

    pub(super) fn review_membership_check(&mut self) {
        self.membership_check.review(self.now, self.history.applied(), self.peers.ids());
        self.review_accusation();
        self.handshakes.follow_membership_check(|id| self.membership_check.believes(self.now, id));
        if let Some(change) =
            self.membership_check.poll_signed_change(self.now, self.history.applied(), self.peers.ids())
        {
            self.own.submit_change(change);
        }
    }
}
