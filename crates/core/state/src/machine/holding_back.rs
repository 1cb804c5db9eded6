//! The wait for leases after a restore or a move.
//!
//! The cluster that this one was copied from may have gone on. It may have granted leases that this one knows nothing of, and
//! ended the ones that this one has. Those holders act until their leases would run out. So until then this cluster tells
//! nobody that they hold a lease: it grants none, and it neither confirms a renewal of one from before nor takes a write that names
//! one. A renewal that is refused so still restarts the lease's time, or no lease would outlast the wait.
//!
//! | lease | waits for |
//! |---|---|
//! | With a token | The first stage, which covers every such lease that this log has seen. A new one also waits for its own time to live. |
//! | Granted | The first stage, and the longest time to live of any granted lease. A new one waits for its own too. |
//! | A guarded lock, after a move that lost nothing | Nothing. Its holder never renews it after its own deadline, so it has had no successor. |
//! | A renewal within one time to live of the last confirmed one | Nothing, after such a move, since the lease has run out nowhere. After a loss it waits, since the lease may have gained or lost keys. |
//! | A key's time to live | Nothing. It excludes nobody. |
//!
//! A granted lease names no key, but etcd's locks are keys on such leases. One that outlasts the longest lock lengthens no wait.

use super::Machine;
use crate::LeaseId::{self, Granted, Token};
use crate::format::Rules;
use crate::limits::{LEASE_HOLD_BACK_MS_MIN, LEASE_TTL_MS_MAX, LEASE_TTL_MS_MIN};
use crate::{ClusterVersion, HOLD_BACK_TOKEN, Operation, Outcome, Write};

impl Machine {
    /// Begins the wait after a restore. By default it lasts for the longest time to live that this log has granted, and at least
    /// [`LEASE_HOLD_BACK_MS_MIN`]. A longer lease then waits for its own, since its program may have come into use after the backup.
    pub fn hold_back_leases(&mut self, chosen_ms: Option<u64>) {
        self.begin_hold_back(chosen_ms, self.cluster_version() >= ClusterVersion::V3, true);
    }

    pub(super) fn begin_hold_back(
        &mut self,
        chosen_ms: Option<u64>,
        stops_guarded: bool,
        has_new_rules: bool,
    ) {
        // A move does not lift the wait of a restore.
        let stops_guarded =
            stops_guarded || self.leases.get(Token(HOLD_BACK_TOKEN)).is_some_and(|stage| stage.guarded);
        let ms = chosen_ms
            .unwrap_or_else(|| self.leases.longest_ttl_ms(has_new_rules).max(LEASE_HOLD_BACK_MS_MIN));
        self.leases.hold_back(ms, chosen_ms.is_none(), stops_guarded, self.position, &mut self.dirty);
        self.cover_earlier_grants();
        if self.cluster_version() >= ClusterVersion::V3 {
            // A time that is ahead of the clocks stands still, and so measures nothing.
            let stands_still =
                self.revisions().time_ms > self.history().began_at_micros / 1000 + LEASE_TTL_MS_MIN;
            if stands_still || stops_guarded {
                self.leases.doubt(&mut self.dirty);
            }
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
            let longest_ms = granted.map(|(_, lease)| as_lock(lease.ttl_ms)).max();
            self.remember_grant(longest_ms.unwrap_or(0));
        }
    }

    pub(super) fn remember_grant(&mut self, ttl_ms: u64) {
        self.leases.remember_granted_ttl(as_lock(ttl_ms), &mut self.dirty);
    }

    /// At cluster version 2, applying a command holds back only a new lease with a token. This gives the refusal that a replica
    /// makes by itself there. It is not recorded, so it is only for an operation that [adds time](Operation::only_adds_lease_time).
    /// It does not depend on the present version, since a command keeps its rules across a raise.
    pub fn unrecorded_hold_back(&self, operation: &Operation) -> Option<Outcome> {
        operation.only_adds_lease_time().then(|| self.judge_hold_back(operation, Rules::V0_3))?
    }

    /// A transaction is judged again once it has become a batch, and an acquisition or a claim once its key is known to be free.
    pub(super) fn judge_hold_back(&self, operation: &Operation, rules: Rules) -> Option<Outcome> {
        self.leases.get(Token(HOLD_BACK_TOKEN)).filter(|_| rules >= Rules::V0_3)?;
        let total_ms = match operation {
            Operation::Grant { ttl_ms, .. } => self.grant_held_back_ms(as_lock(*ttl_ms)),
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
        };
        total_ms.map(|total_ms| Outcome::HeldBack { total_ms })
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

    pub(super) fn grant_held_back_ms(&self, ttl_ms: u64) -> Option<u64> {
        self.leases.held_back_ms(ttl_ms.max(self.leases.clock.longest_granted_ttl_ms).max(LEASE_TTL_MS_MIN))
    }
}

impl Operation {
    /// Whether it can add nothing but time to a lease. It then does no harm if it takes effect although its caller is refused.
    pub fn only_adds_lease_time(&self) -> bool {
        self.is_renewal() || matches!(self, Self::Grant { .. })
    }

    pub fn is_renewal(&self) -> bool {
        matches!(self, Self::Renew { .. } | Self::KeepAlive { .. })
    }
}

/// How long a lock on a granted lease is worth waiting for. Users of etcd ask for a longer time when they mean for ever.
fn as_lock(ttl_ms: u64) -> u64 {
    if ttl_ms <= LEASE_TTL_MS_MAX { ttl_ms } else { 0 }
}
