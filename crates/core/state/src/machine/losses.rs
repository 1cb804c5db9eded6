//! What a restore or a lossy move does to leases: it ends every lock and every granted lease, and deletes their keys.
//!
//! In the appends that were lost, any of them may have ended, passed on, or gained or lost keys. "Ended" is the one answer that is right
//! in each case, and every client understands it. A key's own time to live stays, since it excludes nobody.

use bytes::Bytes;

use super::{Machine, Terms};
use crate::LeaseId::{self, Granted, Token};
use crate::leases::State;
use crate::limits::{LEASE_HOLD_BACK_MS_MIN, SESSION_TTL_MS_MAX};
use crate::{
    Claim, ClusterVersion, Command, HOLD_BACK_TOKEN, Lease, LeaseEnd, Ledger, OldLeases, Operation, Write,
};

/// The leases of over [`SESSION_TTL_MS_MAX`] whose keys a loss would delete.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct LongLeases {
    pub count: usize,
    pub keys: usize,
    pub longest_ttl_ms: u64,
    /// A key of the longest.
    pub example: Bytes,
}

impl Machine {
    pub(super) fn handle_loss<L: Ledger>(
        &mut self,
        leases: OldLeases,
        ledger: &mut L,
    ) -> Result<(), L::Error> {
        // Grants from before cluster version 4 may have left no mark.
        let granted = self.leases.from(Granted(0)).filter(|(_, lease)| lease.is_held());
        let longest_granted_ms = granted.map(|(_, lease)| lease.ttl_ms).max().unwrap_or(0);
        self.leases.remember_granted_ttl(longest_granted_ms, &mut self.dirty);
        let OldLeases::Ended { wait_ms } = leases else {
            self.leases.hold_back(0, false, false, self.position, &mut self.dirty);
            return Ok(());
        };
        let ms = wait_ms.unwrap_or_else(|| self.leases.longest_ttl_ms(true).max(LEASE_HOLD_BACK_MS_MIN));
        self.leases.hold_back(ms, wait_ms.is_none(), false, self.position, &mut self.dirty);

        let (ending, rules) =
            (Vec::from_iter(self.leases_that_a_loss_ends().map(|(id, _)| id)), self.rules());
        let end_all = |machine: &mut Self, ledger: &mut super::results::Hashing<L>| {
            for id in ending {
                let terms =
                    Terms { frees: Some(id), lease_end: Some(LeaseEnd::Expired), ..Terms::of_nobody(rules) };
                machine.end_lease(id, terms, ledger)?;
            }
            Ok(None)
        };
        self.with_results_hashed(rules, ledger, end_all).map(drop)
    }

    /// The longest time to live that any lock has had, and that any granted lease has.
    pub fn longest_ttls_ms(&self) -> (u64, u64) {
        (self.leases.clock.longest_ttl_ms, self.leases.clock.longest_granted_ttl_ms)
    }

    /// Has the next loss wait for leases of these lengths too, which the log had at a later point.
    pub fn remember_ttls(&mut self, (lock_ms, granted_ms): (u64, u64)) {
        self.leases.remember_ttl(lock_ms, &mut self.dirty);
        self.leases.remember_granted_ttl(granted_ms, &mut self.dirty);
    }

    /// The revoked locks and the waiters' places are among these.
    fn leases_that_a_loss_ends(&self) -> impl Iterator<Item = (LeaseId, &Lease)> {
        self.leases.from(Token(HOLD_BACK_TOKEN + 1)).filter(|(_, lease)| lease.state != State::Expiring)
    }

    /// Those that have keys, each with its first.
    pub(super) fn leases_that_a_loss_deletes(&self) -> impl Iterator<Item = (LeaseId, &Lease, &Bytes)> {
        let first_key = |id| self.leases.keys_of(id, Bytes::new()).next();
        self.leases_that_a_loss_ends().filter_map(move |(id, lease)| Some((id, lease, first_key(id)?)))
    }

    /// What an operator must agree to lose before the leases are ended.
    pub fn long_leases(&self) -> Option<LongLeases> {
        let long =
            || self.leases_that_a_loss_deletes().filter(|(_, lease, _)| lease.ttl_ms > SESSION_TTL_MS_MAX);
        let (_, longest, example) = long().max_by_key(|(_, lease, _)| lease.ttl_ms)?;
        Some(LongLeases {
            count: long().count(),
            keys: long().map(|(id, ..)| self.leases.keys_of(id, Bytes::new()).count()).sum(),
            longest_ttl_ms: longest.ttl_ms,
            example: example.clone(),
        })
    }

    /// Whether there may be [long leases](Self::long_leases) once this command, and others like it, have been applied.
    pub fn may_add_long_lease(&self, command: &Bytes) -> bool {
        let Ok(Command::Request(request)) = Command::decode(command) else { return false };
        let is_long = |id| self.leases.held(id).is_some_and(|lease| lease.ttl_ms > SESSION_TTL_MS_MAX);
        match request.operation {
            Operation::Grant { ttl_ms, .. }
            | Operation::Acquire { ttl_ms, .. }
            | Operation::Claim(Claim { ttl_ms, .. }) => ttl_ms > SESSION_TTL_MS_MAX,
            operation => operation.writes().filter_map(Write::named_lease).any(is_long),
        }
    }

    /// Whether the log has had leases whose times to live it did not record, as before cluster version 3. The replicas tick
    /// only while a lease exists.
    pub fn has_unrecorded_leases(&self) -> bool {
        self.cluster_version() < ClusterVersion::V3 && (self.ticks() > 0 || self.lease_count() > 0)
    }
}
