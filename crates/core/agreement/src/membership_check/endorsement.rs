//! Collects a majority's signatures on a new list of voters, before we put that change in our lane.
//!
//! The request is relayed like a membership check's call, so it reaches any connected majority. A member signs or
//! relays it only if it believes the peer that delivered it, which could have put the change in the log anyway.

use std::collections::BTreeSet;
use std::time::Duration;

use bytes::Bytes;

use super::message::Content;
use super::{Endorsement, MembershipCheck};
use crate::checkpoint::Checkpoint;
use crate::limits::{CHAIN_BYTES_MAX, MEMBERS_MAX};
use crate::members::{Change, MemberId, Signatures};
use crate::membership_view::MembershipView;
use crate::signed_views;

impl MembershipCheck {
    /// Returns the change if it needs no signatures. Otherwise it comes from [`Self::poll_signed_change`], unless another takes
    /// its place or the members change first.
    pub fn endorsement(&mut self, now: Duration, change: Change, applied: &Checkpoint) -> Option<Change> {
        let next = applied.members().after(&change, applied.last_id);
        let (base, next) =
            (MembershipView::of(applied), next.map(|next| MembershipView::new(&next, applied.last_id)));
        let (Some(keyring), Some(next)) =
            (&self.keyring, next.ok().filter(|next| next.voters != base.voters))
        else {
            self.endorsement = None;
            return Some(change);
        };
        self.removals.note(self.me, &base, &next);
        match &mut self.endorsement {
            Some(endorsement) if endorsement.next == next => endorsement.change = change,
            endorsement => {
                let own =
                    keyring.sign(&signed_views::text(&next)).map(|signature| (self.me, signature.into()));
                let (signatures, answered) = (own.into_iter().collect(), BTreeSet::new());
                *endorsement = Some(Endorsement {
                    change,
                    base,
                    next,
                    signatures,
                    since: now,
                    asked_at: None,
                    answered,
                });
            }
        }
        None
    }

    /// See [`Removals::has_stale`](crate::removals::Removals::has_stale).
    pub fn has_stale_removal(&mut self, version: u64, is_heard: impl Fn(MemberId) -> bool) -> bool {
        self.removals.has_stale(version, is_heard)
    }

    /// Asks `peers` for their signatures if that is due, and returns the change once it has a majority's.
    pub fn poll_signed_change(
        &mut self,
        now: Duration,
        applied: &Checkpoint,
        peers: impl Iterator<Item = MemberId>,
    ) -> Option<Change> {
        let mut endorsement = self.endorsement.take().filter(|it| it.base == MembershipView::of(applied))?;
        let has_signed = |id| endorsement.signatures.contains_key(&id);
        // A removal waits for a majority of those who stay, which shows that they have lived since its check.
        let is_removal = endorsement.next.voters.len() < endorsement.base.voters.len();
        if endorsement.base.has_majority(has_signed)
            && (!is_removal || endorsement.next.has_majority(has_signed))
        {
            let of_voters =
                endorsement.signatures.into_iter().filter(|(id, _)| endorsement.base.voters.contains(id));
            let signatures: Signatures = of_voters.take(applied.members().quorum()).collect();
            // Very long certificates would make the batch too large to send. The chain then has a gap, which is safe.
            let fits = signed_views::size(&signatures) <= CHAIN_BYTES_MAX;
            return Some(Change {
                signatures: if fits { signatures } else { Vec::new() },
                ..endorsement.change
            });
        }
        if now >= endorsement.next_request() {
            (endorsement.asked_at, endorsement.answered) = (Some(now), BTreeSet::new());
            peers.for_each(|peer| {
                self.send(Vec::new(), vec![peer], Content::Endorsement(endorsement.next.clone()))
            });
        }
        self.endorsement = Some(endorsement);
        None
    }

    /// Counts a signature that came by this `route`, and asks its author to relay the request to the voters that have not answered.
    pub(super) fn handle_signature(&mut self, route: Vec<MemberId>, signature: Bytes) {
        let (Some(endorsement), Some(keyring), author) = (&mut self.endorsement, &self.keyring, route[0])
        else {
            return;
        };
        if endorsement.answered.contains(&author)
            || !keyring.verify(author, &signed_views::text(&endorsement.next), &signature)
        {
            return;
        }
        endorsement.answered.insert(author);
        endorsement.signatures.insert(author, signature);
        let is_missing = |id: &&MemberId| **id != self.me && !endorsement.answered.contains(id);
        let missing: Vec<_> = endorsement.base.voters.iter().filter(is_missing).copied().collect();
        let request = Content::Endorsement(endorsement.next.clone());
        for id in missing.into_iter().filter(|_| route.len() <= MEMBERS_MAX) {
            self.send(Vec::new(), [&[id], &route[..]].concat(), request.clone());
        }
    }
}
