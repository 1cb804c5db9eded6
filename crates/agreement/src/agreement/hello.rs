//! Our side of the [handshake](crate::handshake): the hellos that we send, and those that we check.

use bytes::Bytes;

use super::Agreement;
use crate::codec::encode;
use crate::forks::Knowledge;
use crate::identity::Doubt;
use crate::limits::{HELLO_RUNS_MAX, PEERS_MAX};
use crate::members::{DiskId, MemberId};
use crate::message::{Hello, Message};
use crate::vote_counts::VoteCount;

impl Agreement {
    /// Whether peers have confirmed that our history is the cluster's. Until then, nobody may read our store.
    pub fn is_verified(&self) -> bool {
        self.handshakes.is_verified() && self.doubt().is_none()
    }

    /// Whether our disk is old or unknown, and too far behind for a peer to check its log. The caller must then stop,
    /// give up the WAL and the store, in that order, and start again.
    pub fn is_unprovable(&self) -> bool {
        self.handshakes.is_unprovable(self.recorder.votes() > 0, self.members())
    }

    /// Whether we refuse to help a peer start, because an operator has vouched for its cluster while we were away.
    pub fn has_missed_a_move(&self) -> bool {
        self.handshakes.hears_of_missed_move(self.vouching)
    }

    /// How often an operator has vouched for a move of the cluster, as far as our disk has heard.
    pub fn moves_vouched(&self) -> u64 {
        self.vouching.moves()
    }

    /// There is a connection to this peer, after a time without one.
    pub fn handle_connected(&mut self, id: MemberId) {
        self.handshakes.handle_connected(id);
    }

    /// Whether we believe what this peer sends. The caller must drop the messages of its own that come from any other.
    pub fn listens_to(&self, id: MemberId) -> bool {
        self.handshakes.listens_to(id) && self.is_in_touch() && !self.is_said_to_be_removed(id)
    }

    /// Whether enough peers have lately told us who the members are. Until then, the store must copy nobody.
    pub fn is_in_touch(&self) -> bool {
        self.rolls.is_in_touch(self.now)
    }

    /// Whether a peer says that this member was removed in a slot that we have yet to apply. The store must not copy it.
    pub fn is_said_to_be_removed(&self, id: MemberId) -> bool {
        self.rolls.is_said_to_be_removed(id)
    }

    /// Whether this peer may be sent more than hellos. The caller must send no batch or message of its own to any other.
    pub fn speaks_to(&self, id: MemberId) -> bool {
        self.handshakes.speaks_to(id)
    }

    /// The hellos that are due. Each should go before the peer's [other messages](Self::take_messages).
    pub fn take_hellos(&mut self) -> Vec<(MemberId, Bytes)> {
        let due = self.handshakes.due(self.now);
        let Some(hello) = (!due.is_empty()).then(|| self.hello()) else { return Vec::new() };
        let address =
            |to| (to, encode(&Message::Hello(self.handshakes.address(self.now, to, hello.clone()).into())));
        due.into_iter().map(address).collect()
    }

    pub(super) fn handle_hello(&mut self, from: MemberId, hello: &Hello) {
        let own_disk = self.identity.disk();
        let peers = self.claims().filter(|status| status.voting).map(|status| status.disk);
        let voting = peers.chain(self.may_vote().then_some(own_disk)).collect();
        let own = (own_disk, self.own_runs());
        let has_waited = self.handshakes.has_waited_for(self.now, from, hello.process);
        let knowledge = Knowledge {
            history: &self.history,
            counts: &self.vote_counts,
            own,
            voting,
            has_waited,
            is_copy: self.doubt() == Some(Doubt::Copied),
            vouching: self.vouching,
            has_majority_without_sender: self.has_majority_without(from),
        };
        let judgement = knowledge.judge(from, hello);
        self.handshakes.handle_hello(self.now, from, hello.clone(), judgement);
        // A copy may be from another cluster, and so may a peer whose log differs. Their word holds only while they repeat it.
        if judgement.may_be_old && !hello.is_copy && !self.handshakes.has_other_log(from) {
            self.note_accusation();
        }
        let is_believed =
            hello.is_verified && self.handshakes.listens_to(from) && !self.is_said_to_be_removed(from);
        if is_believed {
            self.set_vouching(self.vouching.after_hearing(hello.vouching));
        }
        // Reports carry only the latest run of each disk, which may not show what this peer holds against ours.
        if is_believed && !judgement.finding.supports {
            self.hear_vote_counts(
                VoteCount::find(own_disk, &hello.vote_counts).map(|count| (own_disk, count)),
            );
        }
    }

    /// The part of a hello that is the same for every peer.
    pub(super) fn hello(&self) -> Hello {
        let (applied, disk, own_runs) = (self.applied(), self.identity.disk(), self.own_runs());
        let is_voter =
            |disk: DiskId| !applied.known || self.members().voters().any(|(_, voter)| voter == disk);
        let theirs = self.vote_counts.by_run(HELLO_RUNS_MAX).filter(|(of, _)| *of != disk && is_voter(*of));
        let heard = self.claims().map(|status| status.run.member).filter(|id| self.listens_to(*id));
        let mut allies: Vec<_> = heard.chain([self.me()]).collect();
        allies.sort();
        let allied_voters = self.members().voters().filter(|(id, _)| allies.contains(id)).count();
        let vouching = self.handshakes.vouching(self.vouching);
        let mut supporters = Vec::from_iter(self.handshakes.supporters(self.now, disk, vouching));
        supporters.sort_by_key(|disk| !is_voter(*disk));
        supporters.truncate(PEERS_MAX);
        Hello {
            process: 0,
            number: 0,
            disk,
            log: applied.known.then(|| (applied.point(), applied.checksum)),
            vote_counts: theirs.chain(own_runs.by_run(HELLO_RUNS_MAX).map(|count| (disk, count))).collect(),
            is_verified: false,
            supporters,
            doubted: self.handshakes.doubted(),
            allies,
            // This can make a peer stop, which must not be the way to silence a witness that our disk is old.
            has_majority: self.is_verified()
                && !self.handshakes.is_accused(self.now, disk)
                && allied_voters >= self.members().quorum(),
            answer: None,
            wants_answer: false,
            is_copy: self.doubt() == Some(Doubt::Copied),
            is_receiver_spare: false,
            voters: self.members().voters().map(|(_, disk)| disk).collect(),
            vouching,
        }
    }

    /// Our disk's count of votes in this run, and in the earlier ones that we remember.
    fn own_runs(&self) -> VoteCount {
        let mut runs = self.identity.unsynced_vote_count(self.run(), self.recorder.synced_votes());
        // A later run is one that this disk has forgotten and a peer has told us of. Its votes are not ours.
        let known =
            self.vote_counts.get(self.identity.disk()).into_iter().flat_map(|it| it.by_run(usize::MAX));
        known.filter(|count| count.run <= self.run()).for_each(|count| runs.merge(count));
        runs
    }
}
