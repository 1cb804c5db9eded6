//! Incarnations, which own lanes, and cuts, which count the batches of each lane.

use serde::{Deserialize, Serialize};

use crate::codec::counter;
use crate::members::MemberId;

/// One process of one member, from its start to its end. Lanes and places in the hedging order belong to an
/// incarnation, so nothing that it sent before syncing can be contradicted after a restart.
///
/// A member's later incarnation compares greater. Applying one of its batches seals the earlier lanes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Incarnation {
    /// Whose process it is.
    pub member: MemberId,
    /// Counts the member's starts.
    #[serde(deserialize_with = "counter::deserialize")]
    pub generation: u64,
    /// Keeps incarnations apart even if a lost or old disk repeats a generation.
    #[serde(with = "postcard::fixint::le")]
    pub nonce: u64,
}

/// The first `count` batches of a lane.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Prefix {
    /// Whose lane it is.
    pub incarnation: Incarnation,
    /// How many batches.
    #[serde(deserialize_with = "counter::deserialize")]
    pub count: u64,
}

impl Prefix {
    /// Whether every batch of `other` is among these.
    pub(crate) fn includes(self, other: Self) -> bool {
        self.incarnation == other.incarnation && self.count >= other.count
    }
}

/// A prefix of one lane for each member, in the members' order.
#[derive(Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(try_from = "Vec<Prefix>")]
pub struct Cut(Vec<Prefix>);

impl Clone for Cut {
    fn clone(&self) -> Self {
        Self(self.0.clone())
    }

    fn clone_from(&mut self, other: &Self) {
        self.0.clone_from(&other.0);
    }
}

/// A cut that named a lane twice would add that lane's batches to the log twice.
impl TryFrom<Vec<Prefix>> for Cut {
    type Error = &'static str;

    fn try_from(prefixes: Vec<Prefix>) -> Result<Self, Self::Error> {
        let is_ordered = prefixes.is_sorted_by(|one, next| one.incarnation.member < next.incarnation.member);
        is_ordered.then_some(Self(prefixes)).ok_or("the members are out of order")
    }
}

impl Cut {
    /// The prefix of each member that has one.
    pub fn prefixes(&self) -> impl Iterator<Item = Prefix> + '_ {
        self.0.iter().copied()
    }

    /// The prefix of this member.
    pub fn of(&self, member: MemberId) -> Option<Prefix> {
        self.prefixes().find(|prefix| prefix.incarnation.member == member)
    }

    /// How many batches of this lane the cut covers: `u64::MAX` if the lane is sealed.
    pub fn count(&self, incarnation: Incarnation) -> u64 {
        match self.of(incarnation.member) {
            Some(prefix) if prefix.incarnation == incarnation => prefix.count,
            Some(prefix) if prefix.incarnation > incarnation => u64::MAX,
            _ => 0,
        }
    }

    /// Whether the cut reaches at least as far as `prefix`.
    pub fn covers(&self, prefix: Prefix) -> bool {
        prefix.count <= self.count(prefix.incarnation)
    }

    /// Whether the cut names a later incarnation of the same member, so that no more of this lane can be applied.
    pub fn seals(&self, incarnation: Incarnation) -> bool {
        self.count(incarnation) == u64::MAX
    }

    /// Makes the cut cover `prefix`.
    pub fn extend(&mut self, prefix: Prefix) {
        if prefix.count == 0 {
            return;
        }
        match self.0.binary_search_by_key(&prefix.incarnation.member, |own| own.incarnation.member) {
            Ok(index) => self.0[index] = self.0[index].max(prefix),
            Err(index) => self.0.insert(index, prefix),
        }
    }

    /// Makes the cut cover `other`.
    pub fn merge(&mut self, other: &Self) {
        for (index, prefix) in other.prefixes().enumerate() {
            match self.0.get_mut(index) {
                // Nearly always both name the same lanes, and each tick merges a cut for every open slot.
                Some(own) if own.incarnation == prefix.incarnation => own.count = own.count.max(prefix.count),
                _ => self.extend(prefix),
            }
        }
    }

    /// Keeps only the prefixes of the members that `keep` accepts.
    pub fn retain(&mut self, keep: impl Fn(MemberId) -> bool) {
        self.0.retain(|prefix| keep(prefix.incarnation.member));
    }
}

impl FromIterator<Prefix> for Cut {
    fn from_iter<I: IntoIterator<Item = Prefix>>(prefixes: I) -> Self {
        let prefixes = prefixes.into_iter();
        let mut cut = Self(Vec::with_capacity(prefixes.size_hint().1.unwrap_or(0)));
        prefixes.for_each(|prefix| cut.extend(prefix));
        cut
    }
}

/// A point of the log: a slot, and the batches that had been applied after it.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct LogPoint {
    #[serde(deserialize_with = "counter::deserialize")]
    pub slot: u64,
    pub cut: Cut,
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::{cut, incarnation};

    #[test]
    fn a_cut_decodes_only_if_it_names_each_member_once_and_in_order() {
        let decodes = |members: [u32; 2]| {
            let prefixes = members.map(|member| Prefix { incarnation: incarnation(member, 1), count: 1 });
            crate::codec::decode::<Cut>(&crate::codec::encode(&prefixes.to_vec())).is_ok()
        };
        assert_eq!([[1, 2], [1, 1], [2, 1]].map(decodes), [true, false, false]);
    }

    #[test]
    fn a_later_incarnation_seals_a_lane_only_with_a_batch_of_its_own() {
        let mut cut = cut(incarnation(1, 1), 3);
        cut.extend(Prefix { incarnation: incarnation(1, 2), count: 0 });
        assert_eq!(
            [3, 4].map(|count| cut.covers(Prefix { incarnation: incarnation(1, 1), count })),
            [true, false]
        );
        assert_eq!(cut.count(incarnation(1, 2)), 0);
        cut.extend(Prefix { incarnation: incarnation(1, 2), count: 1 });
        assert!(cut.seals(incarnation(1, 1)));
    }
}
