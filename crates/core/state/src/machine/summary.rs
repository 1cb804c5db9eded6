//! The few facts about a machine that every call needs. They are cheap to copy, so callers can have them while it applies.

use std::sync::Arc;

use super::{Machine, Revisions};
use crate::policy::AllRights;
use crate::{
    Epoch, Histories, Keys, Level, Operation, Request, Rights, ServiceName, Versions, Write, is_control_key,
};

/// How a machine stood between two commands.
#[derive(Clone, Debug)]
pub struct Summary {
    pub position: u64,
    pub revisions: Revisions,
    /// The epoch that holds `position`, unless that is forgotten.
    pub epoch: Option<Epoch>,
    pub histories: Histories,
    pub versions: Arc<Versions>,
    pub log_retention: Arc<crate::LogRetention>,
    pub followers: Arc<crate::KnownFollowers>,
    /// The list of revoked certificates, and the rules and authorities of identities, have not changed after this position.
    pub revocations_changed_by: u64,
    /// The position from which [all keys are to stay readable](crate::Uncompacted).
    pub uncompacted_floor: Option<u64>,
    /// The size of the values that were replaced or deleted since then.
    pub uncompacted_bytes: u64,
    rights: AllRights,
}

impl Machine {
    pub fn summary(&self) -> Summary {
        Summary {
            position: self.position,
            revisions: self.revisions(),
            epoch: self.epoch_at(self.position),
            histories: self.histories.clone(),
            versions: self.versions.clone(),
            log_retention: self.log_retention.clone(),
            followers: self.followers.clone(),
            revocations_changed_by: self.revocations_changed_by,
            uncompacted_floor: self.uncompacted.floor().map(|(position, _)| position),
            uncompacted_bytes: self.uncompacted.bytes(),
            rights: self.rights.clone(),
        }
    }
}

impl Summary {
    pub fn rights(&self, service: &ServiceName) -> Rights {
        self.rights.of(service).into_owned()
    }

    /// Whether the request has come directly, and touches only ordinary keys that its author's rights cover. Then the machine
    /// [would not deny it](Machine::denies). Of any other request only the machine can tell.
    pub fn plainly_allows(&self, request: &Request) -> bool {
        let rights = self.rights.of(&request.service);
        let may_write = |key: &[u8]| !is_control_key(key) && rights.allow(Level::Write, key);
        let is_plain = |write: &Write| {
            write.named_lease().is_none() && may_write(write.key.as_deref().unwrap_or_default())
        };
        rights.write_any()
            && request.forwarders.is_empty()
            && match &request.operation {
                Operation::Append(batch) => {
                    batch.holding.is_none()
                        && batch.writes.iter().all(is_plain)
                        && batch.conditions.iter().all(|condition| rights.allow(Level::Read, &condition.key))
                }
                Operation::Txn { txn, holding: None, .. } => {
                    txn.all_puts().all(is_plain)
                        && txn.all_deleted().all(|keys| matches!(keys, Keys::One(key) if may_write(key)))
                        && txn.all_read().all(|keys| rights.allow(Level::Read, keys.common_prefix()))
                }
                _ => false,
            }
    }
}
