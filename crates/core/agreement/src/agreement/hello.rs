//! Our side of the [handshake](crate::handshake): the hellos that we send, and those that we check.

use bytes::Bytes;

use super::{Agreement, Proof};
use crate::codec::encode_at;
use crate::forks::Knowledge;
use crate::limits::{PEERS_MAX, VOTE_COUNTS_MAX};
use crate::members::{DiskId, MemberId};
use crate::message::{Hello, LogEnd, Message, Status};
use crate::vote_counts::VoteCount;

impl Agreement {
    /// Whether our store may be read: we are verified, and so is what we have since replayed from our WAL.
    pub fn is_readable(&self) -> bool {
        self.is_verified() && !self.has_unchecked_replay()
    }

    pub fn has_unchecked_replay(&self) -> bool {
        !self.handshakes.is_replay_checked(self.applied().slot)
    }

    /// Whether peers have confirmed that our history is the cluster's.
    pub fn is_verified(&self) -> bool {
        self.handshakes.is_verified() && self.doubt().is_none()
    }

    /// Whether our disk is in doubt, unknown or from before a move, and no peer can check its log. The caller must then stop,
    /// give up the WAL and the store, in that order, and start again.
    pub fn is_unprovable(&self) -> bool {
        self.handshakes.is_unprovable(self.recorder.votes() > self.void_votes, self.members())
            && !self.has_majority()
    }

    /// Whether we refuse to help a peer start, because an operator has vouched for its cluster while we were away.
    pub fn has_missed_a_move(&self) -> bool {
        self.handshakes.hears_of_missed_move()
    }

    /// Handles a new connection to this peer.
    pub fn handle_connected(&mut self, id: MemberId) {
        self.handshakes.handle_connected(id);
    }

    /// Whether we believe what this peer sends. The caller must drop the messages of its own that come from any other.
    pub fn listens_to(&self, id: MemberId) -> bool {
        self.handshakes.listens_to(id) && self.is_confirmed(id)
    }

    /// Whether this peer may be sent more than hellos. The caller must send no batch or message of its own to any other.
    pub fn speaks_to(&self, id: MemberId) -> bool {
        self.handshakes.speaks_to(id)
    }

    /// The hellos that are due. Each should go before the peer's [other messages](Self::take_messages).
    pub fn take_hellos(&mut self) -> Vec<(MemberId, Bytes)> {
        let due = self.handshakes.due(self.now);
        let Some(hello) = (!due.is_empty()).then(|| self.hello()) else { return Vec::new() };
        let version = self.wal.cluster_version;
        let address = |to| {
            (
                to,
                encode_at(
                    version,
                    &Message::Hello(self.handshakes.address(self.now, to, hello.clone()).into()),
                ),
            )
        };
        due.into_iter().map(address).collect()
    }

    pub(super) fn handle_hello(&mut self, from: MemberId, hello: &Hello) {
        let count =
            |status: &Status| Some((status.disk, VoteCount::new(status.incarnation, status.votes.clone()?)));
        let own =
            self.own_vote_count().filter(|_| self.identity.has_waited()).map(|count| (self.disk(), count));
        let is_accused = !hello.is_in_doubt
            && self.side().fits(hello.side)
            && hello.count_of(self.disk()).is_some_and(|count| {
                self.identity.is_outdated_by(self.incarnation(), count, &self.vote_counts)
            })
            && self.hears_accusation_from(from);
        // The sender says that our disk is old, but the sender may itself be a clone. So trust our anchor instead,
        // unless we are still starting and the sender's disk is proven too.
        let is_slandered =
            is_accused && self.proof() == Proof::Given && (self.may_vote() || !hello.is_proven);
        let knowledge = Knowledge {
            history: &self.history,
            side: self.side(),
            counts: &self.vote_counts,
            voting: self.claims().filter(|status| status.is_counted()).filter_map(count).chain(own).collect(),
            is_informed: self.applied().known && self.identity.has_waited(),
            is_slandered: is_slandered && (!hello.is_proven || self.has_majority_without(from)),
            knows_other_life: !is_accused
                && self.doubt().is_none()
                && !(hello.is_verified && self.is_verified())
                && hello
                    .count_of(self.disk())
                    .is_some_and(|count| self.vote_counts.is_of_another_life(count, 0)),
            has_majority_without_sender: self.has_majority_among(|id| {
                id != from && (id == self.me() || self.handshakes.has_run_beside(id, from, hello.process))
            }),
            // Either our disk is old or the sender is a clone, so it must not have our support while we find out which.
            is_in_doubt: self.doubt().is_some() || (is_accused && !is_slandered),
            is_sender_member: self.applied().is_member(from),
        };
        let judgement = knowledge.judge(hello);
        self.handshakes.handle_hello(self.now, from, hello.clone(), judgement);
        self.note_vouch(from, hello);
        // A rebooted disk has no other guard, and its only witness may never be confirmed.
        let is_credible = self.is_confirmed(from) || self.proof() != Proof::Given;
        match is_accused && !is_slandered {
            true if is_credible && self.handshakes.has_same_log(from) => self.note_accusation(from),
            // Either disk may be from a clone of the cluster, or the peer may have a removed member's key. Do not record the
            // accusation: only hold back for as long as the peer repeats it.
            true => self.identity.restart_grace(self.now),
            false => {}
        }
    }

    /// This member and the peers that it currently hears and believes, sorted.
    fn allies(&self) -> Vec<MemberId> {
        let heard = self.claims().map(|status| status.incarnation.member).filter(|id| self.listens_to(*id));
        let mut allies: Vec<_> = heard.chain([self.me()]).collect();
        allies.sort();
        allies
    }

    fn has_majority(&self) -> bool {
        let allies = self.allies();
        let allied_voters = self.members().voters().filter(|(id, _)| allies.contains(id)).count();
        self.is_verified() && allied_voters >= self.members().quorum()
    }

    /// The part of a hello that is the same for every peer.
    pub(super) fn hello(&self) -> Hello {
        let applied = self.applied();
        let is_voter =
            |disk: DiskId| !applied.known || self.members().voters().any(|(_, voter)| voter == disk);
        let mut vote_counts = self.vote_counts.to_list(|_| false);
        vote_counts.retain(|(disk, _)| is_voter(*disk));
        vote_counts.truncate(VOTE_COUNTS_MAX);
        let mut supporters = Vec::from_iter(self.handshakes.supporters(self.disk()));
        supporters.sort_by_key(|disk| !is_voter(*disk));
        supporters.truncate(PEERS_MAX);
        let log = applied.known.then(|| LogEnd {
            point: applied.point(),
            checksum: applied.checksum,
            version: applied.members().version,
            timeline: applied.timeline.end(),
        });
        Hello {
            process: 0,
            number: 0,
            disk: self.disk(),
            log,
            side: self.side(),
            is_in_doubt: self.doubt().is_some(),
            is_proven: self.proof() == Proof::Given,
            vote_counts,
            is_verified: false,
            supporters,
            allies: self.allies(),
            // This claim can make a peer stop. Only a proven disk makes it, or a restored machine could stop the peer
            // that knows it to be old.
            has_majority: self.has_majority() && self.proof() == Proof::Given,
            answer: None,
            answered: 0,
            wants_answer: false,
            voters: self.members().voters().map(|(_, disk)| disk).collect(),
        }
    }
}
