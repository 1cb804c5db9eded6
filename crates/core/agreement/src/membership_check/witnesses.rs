//! The answers to our calls, and what they show about a peer.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::limits::PEERS_MAX;
use crate::members::MemberId;
use crate::membership_view::MembershipView;
use crate::revoked_keys::{KeyId, RevokedKeys};

/// On [`Evidence::Bare`], the members that have not answered get this long to object.
pub(super) const OBJECTION_TIME: Duration = Duration::from_secs(2);

/// A check that is under way.
#[derive(Clone, Copy, Debug)]
pub(super) struct Wait {
    /// The first call that is made after the process was heard.
    pub first_call: u64,
    pub since: Duration,
}

/// What a check is about: a member, and the keys that it has shown.
#[derive(Clone, Copy, Debug)]
pub(super) struct Subject<'a> {
    pub id: MemberId,
    pub keys: &'a [KeyId],
}

/// One member's answer to the latest call of ours that it has answered.
#[derive(Debug)]
pub(super) struct Witness {
    pub call: u64,
    pub view: MembershipView,
    pub revoked: RevokedKeys,
    /// The latest view that this member's chain of signatures proves, and the version of our own view at which the
    /// chain starts.
    pub proven: Option<(MembershipView, Option<u64>)>,
    pub heard_at: Duration,
}

impl Witness {
    /// Whether its log has removed this peer or revoked one of its keys. An operator can take a revocation back, so a
    /// log that is behind our `own` does not count for those.
    fn shuts_out(&self, peer: Subject, own: &MembershipView) -> bool {
        self.view.has_removed(peer.id)
            || (self.view.version >= own.version && self.revoked.has_any(peer.keys))
    }
}

/// How well the answers show that a peer was still a member, with good keys, when we called.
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

    pub fn insert(&mut self, id: MemberId, mut witness: Witness) {
        witness.proven = witness.proven.or_else(|| self.0.remove(&id)?.proven);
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
        own: &'a MembershipView,
    ) -> impl Iterator<Item = (MemberId, &'a Witness)> + Clone {
        let all = self.0.iter().map(|(id, witness)| (*id, witness));
        all.filter(move |(id, witness)| witness.call >= first_call && !own.has_removed(*id))
    }

    /// Who says that `peer` is shut out, and when each last did. A member that admits its own removal is left out: it may be
    /// alone in holding that slot, and the others may need `peer` to decide it again.
    pub fn objections(
        &self,
        peer: Subject,
        own: &MembershipView,
    ) -> impl Iterator<Item = (MemberId, Duration)> {
        self.0
            .iter()
            .filter(move |(id, witness)| witness.shuts_out(peer, own) && !witness.view.has_removed(**id))
            .map(|(id, it)| (*id, it.heard_at))
    }

    /// Whether the answers have ended this `wait`.
    pub fn clear(
        &self,
        now: Duration,
        peer: Subject,
        wait: Wait,
        me: MemberId,
        own: &MembershipView,
    ) -> bool {
        let objected_at = self.objections(peer, own).map(|(_, at)| at).fold(wait.since, Duration::max);
        match self.evidence(peer, wait.first_call, me, own) {
            Evidence::Lacking => false,
            Evidence::Bare => now >= objected_at + OBJECTION_TIME,
            Evidence::Ample => true,
        }
    }

    pub fn evidence(
        &self,
        subject: Subject,
        first_call: u64,
        me: MemberId,
        own: &MembershipView,
    ) -> Evidence {
        let (peer, answers) = (subject.id, self.since(first_call, own));
        let is_witness = |voter| {
            voter == me
                || answers.clone().any(|(id, witness)| id == voter && !witness.shuts_out(subject, own))
        };
        // Counts the voters other than us and the peer, and how many of them still list the peer.
        let third_parties = |view: &MembershipView| {
            let others = view.voters.iter().filter(|id| ![me, peer].contains(id));
            (others.clone().count(), others.filter(|id| is_witness(**id)).count())
        };
        // With three voters our own view would suffice, but we may be the one that has missed several changes.
        let by_own = match third_parties(own) {
            _ if !own.rules_out_removal(peer, is_witness) => Evidence::Lacking,
            (1.., 0) => Evidence::Bare,
            _ => Evidence::Ample,
        };
        // Most of the voters that we know may be gone. A later membership view then counts, if a chain of signatures leads to it.
        let proven = answers.clone().filter_map(|(_, witness)| witness.proven.as_ref());
        let proven = proven.filter(|(_, from)| *from == own.version).map(|(view, _)| view);
        // An empty store's contacts may be older than any chain. It then accepts any view, once the members that have
        // answered are as many as a majority of the contacts.
        let keys = 2 + answers.clone().filter(|(id, _)| *id != peer && is_witness(*id)).count();
        let takes_any_list = own.version.is_none() && 2 * keys > own.voters.len();
        let told = answers.clone().filter(|(id, _)| takes_any_list && *id != peer).map(|(_, it)| &it.view);
        proven
            .chain(told)
            .filter(|view| view.version > own.version)
            .filter(|view| !view.has_removed(peer) && view.rules_out_removal(peer, is_witness))
            .map(|view| if third_parties(view).1 >= 2 { Evidence::Ample } else { Evidence::Bare })
            .fold(by_own, Evidence::max)
    }
}
