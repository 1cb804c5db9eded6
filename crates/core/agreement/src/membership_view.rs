//! The members of the cluster by ID alone, in the form that replicas sign and compare.

use serde::{Deserialize, Serialize};

use crate::limits::MEMBERS_MAX;
use crate::members::{MemberId, Members};

/// Who the members are, by one replica's log.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct MembershipView {
    /// The version of the members. An empty store has none, and its contacts stand in for the voters.
    pub version: Option<u64>,
    pub voters: Vec<MemberId>,
    /// The members that have no vote yet.
    pub joining: Vec<MemberId>,
    /// The highest ID that the log has used.
    pub last_id: MemberId,
}

impl MembershipView {
    /// The membership view of these `members`, in a log that has used IDs up to `last_id` before them.
    pub fn new(members: &Members, last_id: MemberId) -> Self {
        let ids = |votes| members.list.iter().filter(move |it| it.disk.is_some() == votes).map(|it| it.id);
        let last_id = members.list.iter().fold(last_id, |last, member| last.max(member.id));
        let (voters, joining) = (ids(true).collect(), ids(false).collect());
        Self { version: Some(members.version), voters, joining, last_id }
    }

    pub fn has_majority(&self, counts: impl Fn(MemberId) -> bool) -> bool {
        2 * self.voters.iter().filter(|id| counts(**id)).count() > self.voters.len()
    }

    pub fn has_removed(&self, id: MemberId) -> bool {
        self.version.is_some()
            && id <= self.last_id
            && !self.voters.contains(&id)
            && !self.joining.contains(&id)
    }

    /// Whether every majority of the voters that would stay if `peer` were removed includes one who `is_witness`.
    pub fn rules_out_removal(&self, peer: MemberId, is_witness: impl Fn(MemberId) -> bool) -> bool {
        let others = self.voters.iter().filter(|id| **id != peer);
        2 * others.clone().filter(|id| is_witness(**id)).count() >= others.count()
    }

    pub fn is_in_range(&self) -> bool {
        self.voters.len() + self.joining.len() <= MEMBERS_MAX
    }
}
