//! Holding a request's writes against the quotas, and showing how much of them is in use.
//!
//! A request is refused only if it would *raise* the use of a resource above its limit. So a service
//! that is over its quota can still delete keys, and overwrite its values with ones that are no longer.
//!
//! The default quotas add up to far more than the cluster's, because most services use little. So half of the
//! cluster's live bytes and leased keys is divided into equal *shares*, one for each [service with rights](super::census):
//!
//! ```text
//! share = the cluster's quota / (2 × services)
//! ```
//!
//! A service with the default quota may grow beyond its share only while that leaves `(services − 1) × share`
//! free. So whatever such services do, each of the others can still get its share.

use std::collections::{BTreeMap, BTreeSet};

use super::Machine;
use crate::format::Rules;
use crate::limits::LONGEST_LEASED_KEYS_MAX;
use crate::usage::{RESERVATION, cost, cost_of};
use crate::{Amounts, Ledger, Level, Outcome, Resource, Scope, ServiceName, Write, is_control_key};

/// What writes would give back, as the keys that they replace go.
#[derive(Default)]
struct Refunds {
    to_writer: Amounts,
    to_cluster: Amounts,
}

impl Machine {
    /// The limits in force for a scope, with the defaults filled in. `u64::MAX` is no limit.
    pub fn quota(&self, scope: &Scope) -> Amounts {
        self.quotas.limits(scope, &self.limits)
    }

    pub fn usage(&self, scope: &Scope) -> Amounts {
        match scope {
            Scope::Cluster => {
                let mut total = self.usage.total();
                total[Resource::UncompactedBytes] = self.uncompacted.charged_bytes();
                total
            }
            Scope::Default => Amounts::default(),
            Scope::Service(service) => self.usage.of(service),
        }
    }

    /// The services that hold something, or have a quota of their own.
    pub fn metered_services(&self) -> BTreeSet<ServiceName> {
        let with_quota = self.quotas.0.keys().filter_map(|scope| match scope {
            Scope::Service(service) => Some(service),
            Scope::Cluster | Scope::Default => None,
        });
        self.usage.services().chain(with_quota).cloned().collect()
    }

    pub(super) fn judge_quotas<L: Ledger>(
        &self,
        writer: &ServiceName,
        writes: &[Write],
        rules: Rules,
        ledger: &mut L,
    ) -> Result<Option<Outcome>, L::Error> {
        if let Some(refusal) = self.judge_sponsored(writer, writes, rules, ledger)? {
            return Ok(Some(refusal));
        }
        // Far from every limit, which is nearly always, there is no need to know what the writes replace.
        let mut at_most = Amounts::default();
        writes.iter().for_each(|write| at_most.add(cost_of(write)));
        if self.excess(writer, at_most, &Refunds::default(), rules).is_none() {
            return Ok(None);
        }
        // Those who run the cluster must be able to revoke rights and raise quotas when it is full.
        let is_control = |write: &Write| write.key.as_deref().is_some_and(is_control_key);
        if writes.iter().all(is_control) && self.rights(writer).allow(Level::Admin, b"") {
            return Ok(None);
        }

        let last_writes: BTreeMap<&[u8], &Write> =
            writes.iter().filter_map(|write| Some((write.key.as_deref()?, write))).collect();
        let ties = BTreeSet::from_iter(
            writes.iter().filter_map(|write| Some((write.key.as_deref()?, write.named_lease()?))),
        );
        let (mut added, mut refunds) = (Amounts::default(), Refunds::default());
        for (key, write) in last_writes {
            added.add(cost_of(write));
            // A write that revokes a lease leaves its key reserved, which still counts as a leased key. The last service
            // to update the lease pays for that, and it may be this writer, earlier in the batch.
            let tied_to = self.leases.lease_of(key);
            let revoked = tied_to.filter(|token| {
                rules >= Rules::V0_2 && write.named_lease() != tied_to && self.leases.is_lock_on(*token, key)
            });
            let takes_reservation = revoked.is_some_and(|token| ties.contains(&(key, token)));
            if takes_reservation {
                added.add(RESERVATION);
            }
            let Some(charge) = ledger.latest(key)?.and_then(|latest| latest.charge) else { continue };
            let refund =
                cost(key, charge.bytes, tied_to.is_some() && (revoked.is_none() || takes_reservation));
            refunds.to_cluster.add(refund);
            if Some(charge.payer) == self.usage.payer(writer) {
                refunds.to_writer.add(refund);
            }
        }
        Ok(self.excess(writer, added, &refunds, rules))
    }

    pub(super) fn judge_more_leases(
        &self,
        writer: &ServiceName,
        count: u64,
        rules: Rules,
    ) -> Option<Outcome> {
        self.excess(writer, Amounts([0, count, 0, 0]), &Refunds::default(), rules)
    }

    pub(super) fn judge_more_bytes(&self, payer: &ServiceName, bytes: u64, rules: Rules) -> Option<Outcome> {
        self.excess(payer, Amounts([bytes, 0, 0, 0]), &Refunds::default(), rules)
    }

    /// A full quota of uncompacted history stops all services. Its last eighth stops the heaviest writer. Its last sixteenth is
    /// divided equally among `root` and the services with rights, and stops each that has replaced more than its share.
    pub(super) fn judge_more_history(&self, writer: &ServiceName, rules: Rules) -> Option<Outcome> {
        let (resource, limit) = (Resource::UncompactedBytes, self.history_quota());
        let charged = self.uncompacted.charged_bytes();
        // No history is kept then, so a put adds none.
        if limit == 0 && rules >= Rules::V0_5 {
            return None;
        }
        if charged >= limit.max(1) {
            return Some(Outcome::OverQuota { of_cluster: true, resource, limit });
        }
        if rules < Rules::V0_4 || charged <= limit - limit / 8 {
            return None;
        }
        let services = self.service_count(rules) as u64 + 1;
        if services == 1 {
            return None;
        }
        let (own, share) = (self.uncompacted.charged_to(writer), limit / 16 / services);
        (own > share && (charged > limit - limit / 16 || own == self.uncompacted.charged_to_heaviest()))
            .then_some(Outcome::OverShare { resource, share })
    }

    /// The first limit that this growth would pass: the writer's own quota, the cluster's, or the writer's share.
    fn excess(
        &self,
        writer: &ServiceName,
        added: Amounts,
        refunds: &Refunds,
        rules: Rules,
    ) -> Option<Outcome> {
        let (own, cluster) = (&Scope::Service(writer.clone()), &Scope::Cluster);
        let (held, total, cluster_limits) = (self.usage(own), self.usage(cluster), self.quota(cluster));
        let passes = |of_cluster: bool, resource: Resource, limit: u64| {
            let (used, refunded) =
                if of_cluster { (&total, &refunds.to_cluster) } else { (&held, &refunds.to_writer) };
            let growth = added[resource].saturating_sub(refunded[resource]);
            growth > 0 && used[resource] + growth > limit
        };
        let over_quota = |of_cluster: bool, limits: Amounts| {
            let resource =
                Resource::ALL.into_iter().find(|&resource| passes(of_cluster, resource, limits[resource]))?;
            Some(Outcome::OverQuota { of_cluster, resource, limit: limits[resource] })
        };
        let over_share = |resource: Resource| {
            if added[resource] == 0 {
                return None;
            }
            let limit = cluster_limits[resource];
            // Beyond `LONGEST_LEASED_KEYS_MAX`, what fits depends on the keys' lengths, so shares are computed from
            // that.
            let is_by_length = resource == Resource::LeasedKeys && !self.quotas.is_set(cluster, resource);
            let limit = if is_by_length { limit.min(LONGEST_LEASED_KEYS_MAX as u64) } else { limit };
            // Overwriting another's keys need not raise the total, but the other may then want its share again.
            let total = total[resource] + added[resource] - refunds.to_cluster[resource];
            if total <= limit / 2 {
                return None;
            }
            let services = self.service_count(rules).max(1) as u64;
            let share = limit / (2 * services);
            let is_over = rules >= Rules::Shares
                && total > limit - (services - 1) * share
                && passes(false, resource, share)
                && self.quotas.is_default(writer, resource);
            is_over.then_some(Outcome::OverShare { resource, share })
        };
        over_quota(false, self.quota(own))
            .or_else(|| over_quota(true, cluster_limits))
            .or_else(|| [Resource::LiveBytes, Resource::LeasedKeys].into_iter().find_map(over_share))
    }
}
