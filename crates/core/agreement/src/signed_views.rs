//! The proof that a later list of voters is the cluster's, for a replica that has missed the changes in between.
//!
//! A majority of the voters signs each new list before the change enters the log. The signatures ride in
//! the change and stay in the checkpoint, so whoever has applied it, or has copied a state that has, can show them.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::keyring::Keyring;
use crate::limits::{CHAIN_BYTES_MAX, CHAIN_LISTS_MAX, MEMBERS_MAX};
use crate::members::{MemberId, Signatures};
use crate::membership_view::MembershipView;

/// The prefix of a signed view. It differs from that of a membership check's answers, which anyone can make a member
/// sign.
const DOMAIN: &[u8] = b"quorumline next members 1\0";

/// What the voters sign. It outlives upgrades, so it leaves out the version of the wire's format.
pub fn text(view: &MembershipView) -> Vec<u8> {
    postcard::to_extend(view, DOMAIN.to_vec()).expect("writing to memory")
}

pub fn size(signatures: &Signatures) -> usize {
    signatures.iter().map(|(_, signature)| signature.len()).sum()
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct SignedView {
    view: MembershipView,
    signatures: Signatures,
}

impl SignedView {
    /// Whether a majority of the `trusted` voters has signed it, if `assumed` counts as having done so.
    fn is_signed_by_most(
        &self,
        trusted: &MembershipView,
        assumed: Option<MemberId>,
        keyring: &dyn Keyring,
    ) -> bool {
        let text = text(&self.view);
        trusted.has_majority(|voter| {
            let signature = self.signatures.iter().find(|(signer, _)| *signer == voter);
            Some(voter) == assumed || signature.is_some_and(|(_, it)| keyring.verify(voter, &text, it))
        })
    }
}

/// The latest lists that have changed the voters, oldest first.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Chain(Arc<Vec<SignedView>>);

impl Chain {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Adds the newest list, and drops the oldest that no longer fit.
    pub fn push(&mut self, view: MembershipView, signatures: Signatures) {
        Arc::make_mut(&mut self.0).push(SignedView { view, signatures });
        while !self.is_in_range() {
            Arc::make_mut(&mut self.0).remove(0);
        }
    }

    /// The part that a replica with this `version` of the members has missed.
    pub fn after(&self, version: Option<u64>) -> Self {
        Self(Arc::new(self.0.iter().filter(|it| it.view.version > version).cloned().collect()))
    }

    /// The part that shows the removal of this member, or none if the member had no vote and no signed list has followed.
    pub fn until_removal_of(&self, id: MemberId) -> Option<Self> {
        let last = self.0.iter().position(|it| it.view.has_removed(id))?;
        Some(Self(Arc::new(self.0[..=last].to_vec())))
    }

    /// The last list to which the signatures lead from our `own`. Each step takes a majority of the last list that was accepted.
    ///
    /// This replica counts as a signer of each list, since any keys that form a majority with it could pass the
    /// membership check anyway.
    pub fn follow(
        &self,
        me: MemberId,
        own: &MembershipView,
        keyring: &dyn Keyring,
    ) -> Option<MembershipView> {
        let mut last = None;
        for next in self.0.iter() {
            let trusted = last.unwrap_or(own);
            if next.view.version > trusted.version && next.is_signed_by_most(trusted, Some(me), keyring) {
                last = Some(&next.view);
            }
        }
        last.cloned()
    }

    /// Whether the signatures lead from our `own` list to one that names this `member`, in a log that may have forked from ours.
    ///
    /// Versions mean nothing across a fork. And this replica counts only where it has signed, since the question is
    /// whether it has forgotten that.
    pub fn leads_to_member(&self, own: &MembershipView, member: MemberId, keyring: &dyn Keyring) -> bool {
        let mut trusted = own;
        self.0.iter().any(|next| {
            let is_signed = next.is_signed_by_most(trusted, None, keyring);
            trusted = if is_signed { &next.view } else { trusted };
            is_signed && (trusted.voters.contains(&member) || trusted.joining.contains(&member))
        })
    }

    pub fn views(&self) -> impl Iterator<Item = &MembershipView> {
        self.0.iter().map(|it| &it.view)
    }

    pub fn is_in_range(&self) -> bool {
        self.0.len() <= CHAIN_LISTS_MAX
            && self.0.iter().map(|it| size(&it.signatures)).sum::<usize>() <= CHAIN_BYTES_MAX
            && self.0.iter().all(|it| it.view.is_in_range() && it.signatures.len() <= MEMBERS_MAX)
    }
}
