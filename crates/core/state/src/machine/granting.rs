//! Leases that are granted without a key.
//!
//! Such a lease excludes nobody: it only deletes its keys when it ends. It belongs to the service that was granted it. Only
//! that service, or one that may write every key, can tie keys to it, keep it alive or revoke it.

use std::collections::BTreeMap;

use xxhash_rust::xxh3::xxh3_64;

use super::Machine;
use crate::LeaseId::Granted;
use crate::format::Rules;
use crate::leases::State;
use crate::usage::RESERVATION;
use crate::{Lease, Ledger, Level, Outcome, Request, Rights, ServiceName};

/// The IDs that the machine chooses lie between this and twice as much, so JSON's numbers hold them exactly.
const CHOSEN_ID_MIN: u64 = 1 << 52;

impl Machine {
    pub(super) fn owns(&self, service: &ServiceName, rights: &Rights, lease: &Lease) -> bool {
        lease.owner() == Some(service) || rights.allow(Level::Write, b"")
    }

    pub(super) fn judge_grant(&self, id: Option<u64>) -> Option<Outcome> {
        if id.is_some_and(|id| self.leases.get(Granted(id)).is_some()) {
            return Some(Outcome::LeaseExists);
        }
        (!self.leases.has_room(1, 0, &self.limits)).then_some(Outcome::TableFull)
    }

    pub(super) fn grant(&mut self, request: &Request, id: Option<u64>, ttl_ms: u64, rules: Rules) -> Outcome {
        if rules >= Rules::V0_3 {
            self.leases.remember_granted_ttl(rules.counted_ttl_ms(ttl_ms), &mut self.dirty);
        }
        let (renewal, client) = (self.renewal(), request.id.client);
        // Hash the request's ID too, so that a cluster and its restored clone choose different lease IDs.
        let drawn =
            xxh3_64([client.nonce, request.id.sequence, renewal.serial].map(u64::to_le_bytes).as_flattened());
        let mut chosen = (drawn % CHOSEN_ID_MIN..).map(|number| CHOSEN_ID_MIN + number % CHOSEN_ID_MIN);
        let id =
            id.or_else(|| chosen.find(|id| self.leases.get(Granted(*id)).is_none())).expect("leases are few");
        let state =
            State::Granted { payer: self.usage.charge(request.payer(), RESERVATION, &mut self.dirty) };
        let service = Some(request.service.clone());
        let lease = Lease { ttl_ms, renewals: renewal.serial, service, state, renewal, ..Lease::default() };
        self.leases.start(Granted(id), lease, &mut self.dirty);
        Outcome::Granted { id }
    }

    /// A replica joins many callers' keep-alives in one request, so no lease may spoil it for the others.
    pub(super) fn keep_alive<L: Ledger>(
        &mut self,
        service: &ServiceName,
        ids: &[u64],
        rules: Rules,
        ledger: &mut L,
    ) -> Result<Outcome, L::Error> {
        let rights = self.rights(service);
        let mut ttls_ms = BTreeMap::from_iter(ids.iter().map(|id| (Granted(*id), 0)));
        for (&id, ttl_ms) in &mut ttls_ms {
            if let Some(lease) = self.leases.held(id).filter(|lease| self.owns(service, &rights, lease))
                && !(rules >= Rules::V0_3 && self.has_lost_key(service, id, ledger)?)
            {
                *ttl_ms = lease.ttl_ms;
                self.restart_lease(id);
            } else if rules >= Rules::V0_4 && self.leases.held(id).is_some() {
                *ttl_ms = Outcome::DENIED_TTL_MS;
            }
        }
        Ok(Outcome::KeptAlive { ttls_ms: ids.iter().map(|id| ttls_ms[&Granted(*id)]).collect() })
    }
}
