//! Who is in the cluster, and whose votes count.

use std::fmt;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::codec::counter;
use crate::limits::MEMBERS_MAX;
use crate::revoked_keys::RevokedKeys;

/// Names a member for good: an ID is never given out twice.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct MemberId(pub u32);

impl fmt::Display for MemberId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

/// Identifies a disk that remembers all its votes. Votes belong to the disk, not the member: a replica that may have
/// forgotten a vote takes a new ID, which no earlier era counts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct DiskId(pub u64);

/// One replica of the cluster.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Member {
    /// Its ID.
    pub id: MemberId,
    /// What people call it.
    pub name: String,
    /// Where peers reach it.
    pub peer_address: String,
    /// Where clients reach it.
    pub client_address: String,
    /// The disk whose votes count, or `None` while the member is still joining.
    pub disk: Option<DiskId>,
}

/// The cluster, as of some slot.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Members {
    /// Grows by one with each change.
    #[serde(deserialize_with = "counter::deserialize")]
    pub version: u64,
    /// The members.
    pub list: Vec<Member>,
}

impl Members {
    /// The member with this ID.
    pub fn get(&self, id: MemberId) -> Option<&Member> {
        self.list.iter().find(|member| member.id == id)
    }

    /// The members that vote, each with its disk.
    pub fn voters(&self) -> impl Iterator<Item = (MemberId, DiskId)> + '_ {
        self.list.iter().filter_map(|member| Some((member.id, member.disk?)))
    }

    /// How many voters make a majority.
    pub fn quorum(&self) -> usize {
        self.voters().count() / 2 + 1
    }

    /// The members after `change`, given the highest ID that the cluster has ever used.
    pub(crate) fn after(&self, change: &Change, last_id: MemberId) -> Result<Self, ChangeRefused> {
        if change.base_version != self.version {
            return Err(ChangeRefused::Stale { version: self.version });
        }
        if change.list.len() > MEMBERS_MAX || change.revoked.as_ref().is_some_and(|it| !it.is_in_range()) {
            return Err(ChangeRefused::TooMany);
        }
        for (index, member) in change.list.iter().enumerate() {
            let twin = |other: &Member| {
                other.id == member.id
                    || other.name == member.name
                    || (other.disk, true) == (member.disk, member.disk.is_some())
            };
            if change.list[..index].iter().any(twin)
                || (member.id <= last_id && self.get(member.id).is_none())
            {
                return Err(ChangeRefused::Reused { id: member.id });
            }
        }
        let members = Self { version: self.version + 1, list: change.list.clone() };
        if members.voters().next().is_none() {
            return Err(ChangeRefused::NoLiveMajority { live: 0, needed: 1 });
        }
        Ok(members)
    }
}

/// A proposed membership. It travels in a lane, and the slot that applies it ends the era.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Change {
    pub base_version: u64,
    pub list: Vec<Member>,
    /// A batch's header encodes this, in a way that leaves other changes as release 0.1.0 wrote them.
    #[serde(skip)]
    pub moved: Option<Move>,
    /// A majority's signatures on the new members, if the voters change. They are encoded in the same way.
    #[serde(skip)]
    pub signatures: Signatures,
    /// Replaces the revoked keys. Such a change is neither a move nor signed, since it keeps the voters.
    #[serde(skip)]
    pub revoked: Option<RevokedKeys>,
}

impl Change {
    pub fn new(base_version: u64, list: Vec<Member>) -> Self {
        Self { base_version, list, moved: None, signatures: Vec::new(), revoked: None }
    }

    /// Whether it is an operator's command, and would follow these members. Replicas by themselves change only disks and keys.
    pub fn is_commanded(&self, members: &Members, revoked: &RevokedKeys) -> bool {
        let keeps_ids = self.list.iter().map(|it| it.id).eq(members.list.iter().map(|it| it.id));
        self.base_version == members.version && (!keeps_ids || self.revoked.as_ref() == Some(revoked))
    }

    pub fn asks_the_same_as(&self, other: &Self) -> bool {
        (self.base_version, &self.list, self.moved) == (other.base_version, &other.list, other.moved)
    }
}

/// The beginning of a new history, after an operator has vouched for a majority of the disks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Move {
    /// Names the history. It is random, and never 0.
    pub id: u64,
    /// When the operator vouched, in microseconds since 1970. The top bit, which no time has, says [`Self::is_lossy`]. That is how
    /// cluster version 3 encodes it, here and in the WAL.
    pub(crate) at_micros: u64,
}

impl Move {
    const LOSSY: u64 = 1 << 63;

    pub(crate) fn pack(at_micros: u64, is_lossy: bool) -> u64 {
        if is_lossy { at_micros | Self::LOSSY } else { at_micros }
    }

    pub(crate) fn shows_loss(packed: u64) -> bool {
        packed & Self::LOSSY != 0
    }

    /// When the operator vouched, in microseconds since 1970.
    pub fn at_micros(self) -> u64 {
        self.at_micros & !Self::LOSSY
    }

    /// Whether the folders may lack acknowledged appends, or their sources may still have clients.
    pub fn is_lossy(self) -> bool {
        Self::shows_loss(self.at_micros)
    }
}

/// What the caller adds to the evidence on which a change of members is checked.
#[derive(Clone, Copy, Debug, Default)]
pub struct ChangeTerms {
    /// A voter counts as live only if its store has synced this slot, and its WAL has worked since. Name one that was decided after the
    /// operator asked.
    pub synced_after_slot: u64,
    /// The operator says that the disks of those who leave are lost for good.
    pub is_leaver_lost: bool,
}

/// Why the members were not changed.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ChangeRefused {
    /// Another change came first.
    #[error("the members have changed meanwhile (now version {version}): list them and try again")]
    Stale {
        /// The version in force.
        version: u64,
    },
    /// The list is too long.
    #[error("a cluster has at most {MEMBERS_MAX} members: remove one first")]
    TooMany,
    /// An ID, name or disk appears twice, or an ID belonged to a member that was removed.
    #[error("the ID or name of member {id} is taken, or was once: choose a new one")]
    Reused {
        /// The member at fault.
        id: MemberId,
    },
    /// The cluster would stop.
    #[error(
        "only {live} voters would be live and current, with disks that work, and {needed} are needed: bring others back first"
    )]
    NoLiveMajority {
        /// Voters of the new list that are reachable and caught up.
        live: usize,
        /// A majority of the new list.
        needed: usize,
    },
    /// Too few of those that would stay have the whole retained log.
    #[error("the others may still need the log of member {id}: try again once `status` shows no backfill")]
    StillNeeded {
        /// A member that would leave.
        id: MemberId,
    },
    /// Like `StillNeeded`, but the member is unreachable, and only an operator can know whether it will return.
    #[error(
        "member {id} is silent, and the others may still need its log: bring it back, and try again once `status` shows no \
         backfill. If its disk is lost for good, add `--lost`, which gives up any old entries that only it holds"
    )]
    NeededButSilent {
        /// A member that would leave.
        id: MemberId,
    },
}

/// Signatures on one list, each with its signer.
pub(crate) type Signatures = Vec<(MemberId, Bytes)>;

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::members;

    #[test]
    fn a_change_must_be_fresh_and_name_a_few_distinct_members_and_a_voter() {
        let after = |base_version, list| members(0..1).after(&Change::new(base_version, list), MemberId(0));
        assert_eq!(after(1, members(0..2).list), Err(ChangeRefused::Stale { version: 0 }));
        assert!(after(0, members(0..MEMBERS_MAX as u32).list).is_ok());
        assert_eq!(after(0, members(0..=MEMBERS_MAX as u32).list), Err(ChangeRefused::TooMany));

        let [old, new] = members(0..2).list.try_into().unwrap();
        for twin in [
            Member { id: old.id, ..new.clone() },
            Member { name: old.name.clone(), ..new.clone() },
            Member { disk: old.disk, ..new },
        ] {
            assert!(matches!(after(0, vec![old.clone(), twin]), Err(ChangeRefused::Reused { .. })));
        }
        assert!(after(0, vec![Member { disk: None, ..old }]).is_err());
    }
}
