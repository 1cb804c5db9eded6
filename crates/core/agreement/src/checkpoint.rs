//! Agreement's state after a slot, which is enough to continue from there.

use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::checksum::Checksum;
use crate::codec::{self, Malformed, counter};
use crate::cut::{Cut, LogPoint};
use crate::era::{Era, SlotId, Value};
use crate::members::{Change, MemberId, Members, Move};
use crate::membership_view::MembershipView;
use crate::revoked_keys::RevokedKeys;
use crate::signed_views::Chain;
use crate::timeline::{RetiredLineage, Timeline};

/// Where agreement stood after a slot. The store keeps it with the state at that slot.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Checkpoint {
    #[serde(deserialize_with = "counter::deserialize")]
    pub(crate) slot: u64,
    /// The era of the next slot.
    pub(crate) era: Arc<Era>,
    /// The batches applied so far.
    pub(crate) cut: Cut,
    /// The highest member ID ever used.
    pub(crate) last_id: MemberId,
    /// False for an empty store. The checkpoint then only lists the peers from which to catch up.
    pub(crate) known: bool,
    /// Encoded after the other fields, so that older checkpoints without it still decode.
    #[serde(skip)]
    pub(crate) checksum: Checksum,
    /// Encoded after the checksum, for the same reason.
    #[serde(skip)]
    pub(crate) timeline: Timeline,
    /// Encoded after the timeline, and omitted if empty.
    #[serde(skip)]
    pub(crate) chain: Chain,
    /// Encoded after the chain, and omitted if empty.
    #[serde(skip)]
    pub(crate) revoked: RevokedKeys,
}

impl Checkpoint {
    /// The start of a new cluster's log. Every founder must pass the same members.
    pub fn genesis(members: Members) -> Self {
        let last_id = members.list.iter().map(|member| member.id).max().unwrap_or(MemberId(0));
        let era = Era::new(Arc::new(members), 1, Vec::new());
        let (cut, checksum, timeline, chain, revoked) = Default::default();
        Self { slot: 0, era, cut, last_id, known: true, checksum, timeline, chain, revoked }
    }

    /// The checkpoint of an empty store, which must be filled from one of `contacts`.
    pub fn unknown(contacts: Members) -> Self {
        Self { known: false, ..Self::genesis(contacts) }
    }

    /// The last slot applied.
    pub fn slot(&self) -> u64 {
        self.slot
    }

    /// The members in force after that slot.
    pub fn members(&self) -> &Members {
        &self.era.members
    }

    /// The peer keys that are revoked after that slot.
    pub fn revoked_keys(&self) -> &RevokedKeys {
        &self.revoked
    }

    /// Whether this checkpoint is at a slot of the log, rather than [`Self::unknown`].
    pub fn is_known(&self) -> bool {
        self.known
    }

    /// The lowest ID that a new member may take.
    pub fn next_member_id(&self) -> MemberId {
        MemberId(self.last_id.0.saturating_add(1))
    }

    /// The form in which it is stored and sent.
    pub fn encode(&self) -> Bytes {
        let parts = (self, self.checksum, RetiredLineage::default(), &self.timeline);
        match (self.chain.is_empty(), self.revoked.is_empty()) {
            (true, true) => codec::encode(&parts),
            (false, true) => codec::encode(&(parts, &self.chain)),
            (_, false) => codec::encode(&(parts, &self.chain, &self.revoked)),
        }
    }

    /// The inverse of [`Self::encode`]. A checkpoint without a checksum or a timeline starts one at its own slot.
    pub fn decode(bytes: &[u8]) -> Result<Self, Malformed> {
        type Parts = (Checkpoint, Checksum, RetiredLineage, Timeline);
        let without_chain = |_| codec::decode::<Parts>(bytes).map(|parts| (parts, Chain::default()));
        let without_keys =
            |_| codec::decode(bytes).or_else(without_chain).map(|it| (it, RevokedKeys::default()));
        if let Ok((((checkpoint, checksum, _, timeline), chain), revoked)) =
            codec::decode(bytes).or_else(without_keys)
        {
            return Ok(Self { checksum, timeline, chain, revoked, ..checkpoint });
        }
        let with_fresh = |checkpoint: Self| {
            let fresh = Checksum { since: checkpoint.slot, sum: 0 };
            (checkpoint, fresh)
        };
        let (checkpoint, checksum) = codec::decode::<(_, RetiredLineage)>(bytes)
            .map(|(both, _)| both)
            .or_else(|_| codec::decode(bytes))
            .or_else(|_| codec::decode(bytes).map(with_fresh))?;
        Ok(Self { checksum, ..checkpoint })
    }

    /// The batches applied so far.
    pub fn cut(&self) -> &Cut {
        &self.cut
    }

    /// The era of the next slot.
    pub fn era(&self) -> &Era {
        &self.era
    }

    /// A name for the log up to here, which every replica computes alike. Replicas may disagree for a while on a
    /// checksum that does not start at the first slot, so that is left out.
    pub fn name(&self) -> u64 {
        let sum = (self.checksum.since == 0).then_some(self.checksum.sum);
        xxh3_64(&codec::canonical(&(self.next_slot(), &self.cut, sum)))
    }

    pub(crate) fn point(&self) -> LogPoint {
        LogPoint { slot: self.slot, cut: self.cut.clone() }
    }

    pub(crate) fn next_slot(&self) -> SlotId {
        self.era.slot(self.slot + 1)
    }

    /// Whether `id` is a member at this point.
    pub fn is_member(&self, id: MemberId) -> bool {
        self.members().get(id).is_some()
    }

    /// Whether `id` was a member before this point, and is one no longer.
    pub fn was_removed(&self, id: MemberId) -> bool {
        self.known && id <= self.last_id && !self.is_member(id)
    }

    /// Moves past the next slot, which decided `value` and brought these membership changes. Returns the move, if it applies one.
    pub(crate) fn advance<'a>(
        &mut self,
        value: &Value,
        mut changes: impl Iterator<Item = &'a Change>,
    ) -> Option<Move> {
        self.slot += 1;
        self.era = self.era.after(self.slot, value);
        let before = self.cut.clone();
        self.cut.merge(&value.cut);
        let has_grown = before.prefixes().chain(value.cut.prefixes()).all(|prefix| self.cut.covers(prefix));
        assert!(has_grown, "the cut went back in slot {}", self.slot);
        // Apply only the first valid change in a slot, since the others were proposed without knowing of it.
        let change =
            changes.find_map(|change| Some((self.members().after(change, self.last_id).ok()?, change)));
        let moved = change.as_ref().and_then(|(_, change)| change.moved);
        if let Some((members, change)) = change {
            self.timeline.note_change(members.version, self.slot, &self.cut, moved);
            self.last_id = members.list.iter().fold(self.last_id, |last, member| last.max(member.id));
            let order = self
                .era
                .order
                .iter()
                .copied()
                .filter(|incarnation| members.get(incarnation.member).is_some())
                .collect();
            self.era = Era::new(Arc::new(members), self.slot + 1, order);
            if let Some(keys) = &change.revoked {
                self.revoked = keys.clone();
            }
            if !change.signatures.is_empty() {
                let view = MembershipView::of(self);
                self.chain.push(view, change.signatures.clone());
            }
        }
        self.cut.retain(|id| self.era.members.get(id).is_some());
        moved
    }
}

impl MembershipView {
    pub fn of(applied: &Checkpoint) -> Self {
        let view = Self::new(applied.members(), applied.last_id);
        let contacts = || applied.members().list.iter().map(|it| it.id).collect();
        if applied.known {
            view
        } else {
            Self { version: None, voters: contacts(), joining: Vec::new(), ..view }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::{cut, incarnation, members, value};

    #[test]
    fn a_removed_member_loses_its_place_and_lane_and_its_id_is_never_given_again() {
        let mut checkpoint = Checkpoint::genesis(members(0..2));
        let change = |base_version, ids| Change::new(base_version, members(ids).list);
        let order = vec![incarnation(2, 1), incarnation(0, 1)];
        checkpoint.advance(&value(incarnation(0, 1), 1), [change(0, 0..3)].iter());
        checkpoint.advance(&Value { cut: cut(incarnation(2, 1), 1), next: Some(order.clone()) }, [].iter());
        assert_eq!(checkpoint.era.order, order);

        checkpoint.advance(&value(incarnation(2, 1), 2), [change(1, 0..2), change(2, 0..1)].iter());
        assert_eq!(
            checkpoint.era,
            Era::new(Arc::new(Members { version: 2, ..members(0..2) }), 4, vec![incarnation(0, 1)])
        );
        assert_eq!(checkpoint.cut, cut(incarnation(0, 1), 1));
        assert_eq!([1, 2, 3].map(|id| checkpoint.was_removed(MemberId(id))), [false, true, false]);
        checkpoint.advance(&value(incarnation(0, 1), 2), [change(2, 0..3)].iter());
        assert_eq!((checkpoint.members().version, checkpoint.next_member_id()), (2, MemberId(3)));
    }

    #[test]
    fn revoked_keys_outlast_other_changes_and_a_restart_until_a_change_replaces_them() {
        let mut checkpoint = Checkpoint::genesis(members(0..2));
        let keys = RevokedKeys::latest(&[crate::KeyId(7)]);
        let steps =
            [(Some(keys.clone()), &keys), (None, &keys), (Some(Default::default()), &Default::default())];
        for (version, (revoked, expected)) in (0..).zip(steps) {
            let change = Change { revoked, ..Change::new(version, members(0..2).list) };
            checkpoint.advance(&value(incarnation(0, 1), version + 1), [change].iter());
            assert_eq!(Checkpoint::decode(&checkpoint.encode()).unwrap().revoked_keys(), expected);
        }
    }

    #[test]
    fn a_list_of_contacts_removes_nobody() {
        let contacts = Checkpoint::unknown(members([5]));
        assert!(!contacts.is_known() && !contacts.was_removed(MemberId(1)));
    }
}
