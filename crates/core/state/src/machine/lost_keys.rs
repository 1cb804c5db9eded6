//! A service that has lost the right to a key which it wrote cannot keep that key, or delete it, through the key's lease.
//!
//! It can then neither renew nor end the lease, which runs out. A key that another service has tied to the lease is no obstacle.

use std::collections::BTreeSet;

use bytes::Bytes;

use super::Machine;
use crate::LeaseId::{self, Granted, Token};
use crate::{Claim, Ledger, Level, Operation, Request, ServiceName, Write};

impl Machine {
    /// The keys of a lease that the service may not write.
    pub fn keys_beyond_rights(&self, service: &ServiceName, id: LeaseId) -> impl Iterator<Item = &Bytes> {
        let rights = self.rights(service);
        let keys = (!rights.allow(Level::Write, b"")).then(|| self.leases.keys_of(id, Bytes::new()));
        keys.into_iter().flatten().filter(move |key| !rights.allow(Level::Write, key))
    }

    pub(super) fn has_lost_key<L: Ledger>(
        &self,
        service: &ServiceName,
        id: LeaseId,
        ledger: &mut L,
    ) -> Result<bool, L::Error> {
        let Some(payer) = self.usage.payer(service) else { return Ok(false) };
        for key in self.keys_beyond_rights(service, id) {
            if ledger
                .latest(key)?
                .and_then(|latest| latest.charge)
                .is_some_and(|charge| charge.payer == payer)
            {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Whether the request would renew or end a lease that has such a key. A keep-alive is judged for each of its leases.
    pub(super) fn reaches_lost_key<L: Ledger>(
        &self,
        request: &Request,
        ledger: &mut L,
    ) -> Result<bool, L::Error> {
        let begun_by =
            |key: &Bytes| self.leases.lease_of(key).filter(|id| self.leases.held_on(*id, key).is_some());
        let mut reaches =
            |id: Option<LeaseId>| id.map_or(Ok(false), |id| self.has_lost_key(&request.service, id, ledger));
        match &request.operation {
            Operation::Renew { token } | Operation::Release { token, .. } => reaches(Some(Token(*token))),
            Operation::Revoke { id } => reaches(Some(Granted(*id))),
            Operation::Claim(Claim { key, .. })
            | Operation::Withdraw { key, .. }
            | Operation::Purge { key } => reaches(begun_by(key)),
            Operation::Append(batch) => {
                let ended = |write: &Write| {
                    begun_by(write.key.as_ref()?).filter(|id| write.named_lease() != Some(*id))
                };
                if self.leases.key_count() == 0 {
                    return Ok(false);
                }
                let ended = BTreeSet::from_iter(batch.writes.iter().filter_map(ended));
                ended.into_iter().try_fold(false, |has_reached, id| Ok(has_reached || reaches(Some(id))?))
            }
            _ => Ok(false),
        }
    }
}
