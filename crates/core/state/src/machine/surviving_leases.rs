//! The rules for leases that outlive a move before cluster version 4, where no move ends any. They also apply to the rest of a wait
//! that began then. From version 4 on no such lease exists, since a loss [ends them all](super::losses).
//!
//! The old cluster may have ended such a lease, and given its lock to another. So during [the wait](super::holding_back) this cluster
//! neither confirms its renewal nor takes a write that names it. A renewal that is refused so still restarts the lease's time, or no
//! lease would outlast the wait. After a move that lost nothing, two kinds of renewal are confirmed:
//!
//! - That of a guarded lock. Its holder never renews it after its own deadline, so it has had no successor.
//! - One within a time to live of the last confirmed one, since the lease has then run out nowhere.

use super::Machine;
use crate::LeaseId::{self, Granted, Token};
use crate::format::Rules;
use crate::limits::{LEASE_HOLD_BACK_MS_MIN, LEASE_TTL_MS_MAX, LEASE_TTL_MS_MIN};
use crate::{ClusterVersion, HOLD_BACK_TOKEN, Operation, Write};

impl Machine {
    pub(super) fn hold_back_surviving_leases(&mut self, is_lossy: bool) {
        let is_version_3 = self.cluster_version() >= ClusterVersion::V3;
        // A move does not lift the wait of a restore.
        let stops_guarded =
            is_lossy || self.leases.get(Token(HOLD_BACK_TOKEN)).is_some_and(|stage| stage.guarded);
        let ms = self.leases.longest_ttl_ms(is_version_3).max(LEASE_HOLD_BACK_MS_MIN);
        self.leases.hold_back(ms, true, stops_guarded, self.position, &mut self.dirty);
        self.cover_earlier_grants();
        // A time that is ahead of the clocks stands still, and so measures nothing.
        let stands_still =
            self.revisions().time_ms > self.history().began_at_micros / 1000 + LEASE_TTL_MS_MIN;
        if is_version_3 && (stands_still || stops_guarded) {
            self.leases.doubt(&mut self.dirty);
        }
    }

    /// Call it when the cluster version has risen to 3. Until then the log has not known which renewals were confirmed.
    pub(super) fn doubt_earlier_renewals(&mut self) {
        if self.grant_held_back_ms(0).is_some() {
            self.leases.doubt(&mut self.dirty);
        }
    }

    /// Whether less than its time to live has passed since a renewal of it was confirmed.
    fn is_unbroken(&self, id: LeaseId) -> bool {
        self.cluster_version() >= ClusterVersion::V3
            && self.leases.held(id).filter(|lease| !lease.guarded).is_some_and(|lease| {
                lease.renewal.time_ms != 0
                    && self.revisions().time_ms < lease.renewal.time_ms.saturating_add(lease.ttl_ms)
            })
    }

    fn renewal_held_back_ms(&self, id: LeaseId) -> Option<u64> {
        self.use_held_back_ms(id).filter(|_| !self.is_unbroken(id))
    }

    /// Starts a lease's time again, even if its holder is not told so.
    pub(super) fn restart_lease(&mut self, id: LeaseId) {
        let mut renewal = self.renewal();
        if self.cluster_version() >= ClusterVersion::V3 && self.renewal_held_back_ms(id).is_some() {
            renewal.time_ms = 0;
        }
        self.leases.renew(id, renewal, &mut self.dirty);
    }

    /// Grants from before cluster version 3 have left no mark. Call this when a wait begins, and when the version may have risen.
    pub(super) fn cover_earlier_grants(&mut self) {
        if self.cluster_version() >= ClusterVersion::V3 && self.leases.get(Token(HOLD_BACK_TOKEN)).is_some() {
            let granted = self.leases.from(Granted(0)).filter(|(_, lease)| lease.is_held());
            let longest_ms = granted.map(|(_, lease)| Rules::V0_3.counted_ttl_ms(lease.ttl_ms)).max();
            self.leases.remember_granted_ttl(longest_ms.unwrap_or(0), &mut self.dirty);
        }
    }

    /// For how long after the history began this operation is refused for the leases that it names.
    pub(super) fn survivor_held_back_ms(&self, operation: &Operation) -> Option<u64> {
        match operation {
            Operation::KeepAlive { ids } => ids.iter().find_map(|id| self.renewal_held_back_ms(Granted(*id))),
            Operation::Renew { token } => self.use_held_back_ms(Token(*token)),
            Operation::Append(batch) => {
                let named = batch.writes.iter().filter_map(Write::named_lease);
                named.chain(batch.holding.map(Token)).find_map(|id| self.use_held_back_ms(id))
            }
            // Both branches count: etcd's mutex holds its lock as well if it finds that its key is there already.
            Operation::Txn { txn, .. } => {
                txn.all_puts().filter_map(Write::named_lease).find_map(|id| self.use_held_back_ms(id))
            }
            _ => None,
        }
    }

    /// For how long after the history began this lease cannot be renewed or named, unless it can now. No lease of its kind
    /// is granted for that long, so one that must wait is from before.
    fn use_held_back_ms(&self, id: LeaseId) -> Option<u64> {
        let (stage, lease) = (self.leases.get(Token(HOLD_BACK_TOKEN))?, self.leases.held(id)?);
        match id {
            // A write that names it may take a lock that another holds in the old cluster.
            Granted(_) => self.grant_held_back_ms(0),
            Token(_) if !lease.is_lock() || lease.guarded && !stage.guarded || self.is_unbroken(id) => None,
            Token(_) => self.leases.held_back_ms(LEASE_TTL_MS_MIN),
        }
    }
}

impl Operation {
    pub fn is_renewal(&self) -> bool {
        matches!(self, Self::Renew { .. } | Self::KeepAlive { .. })
    }
}

impl Rules {
    /// How long a granted lease makes new ones wait after a loss. Before cluster version 4, one that outlasted every lock did not count.
    pub(super) fn counted_ttl_ms(self, ttl_ms: u64) -> u64 {
        if self >= Self::V0_4 || ttl_ms <= LEASE_TTL_MS_MAX { ttl_ms } else { 0 }
    }
}
