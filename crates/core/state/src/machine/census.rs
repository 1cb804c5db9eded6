//! Counts the services among which a shared resource is divided.
//!
//! A role names none of its holders, so they count from their first write, which opens their account of request IDs.

use super::Machine;
use crate::format::Rules;
use crate::request_id::RequestKey;
use crate::{Outcome, Rights, ServiceName};

/// However few have written, the roles count for so many holders each, so that the first leaves something to the rest.
const HOLDERS_PER_ROLE_MIN: usize = 2;

impl Machine {
    /// How many services have rights, without `root`.
    pub(super) fn service_count(&self, rules: Rules) -> usize {
        let (named, roles) = (self.rights.granted.len(), self.rights.roles.rules.len());
        if rules < Rules::V0_5 || roles == 0 {
            return named;
        }
        let count = || self.requests.services().filter(|service| self.has_only_roles(service)).count();
        named + (*self.role_holders.get_or_init(count)).max(HOLDERS_PER_ROLE_MIN * roles)
    }

    /// How many of those are admins.
    pub(super) fn admin_count(&self, rules: Rules) -> usize {
        let (granted, roles) = (&self.rights.granted, &self.rights.roles);
        let named = granted.values().filter(|rights| rights.administer_any()).count();
        let admin_roles = roles.rules.values().filter(|rights| rights.administer_any()).count();
        if rules < Rules::V0_5 || admin_roles == 0 {
            return named;
        }
        let known = granted.keys().chain(self.requests.services().filter(|it| !granted.contains_key(*it)));
        let holders = known.filter(|it| {
            !it.is_root()
                && !self.rights.own_of(it).administer_any()
                && roles.of(it).any(Rights::administer_any)
        });
        named + holders.count().max(HOLDERS_PER_ROLE_MIN * admin_roles)
    }

    fn has_only_roles(&self, service: &ServiceName) -> bool {
        !service.is_root()
            && !self.rights.granted.contains_key(service)
            && self.rights.roles.has_holder(service)
    }

    /// Records a request's outcome, which may open its service's account and close others.
    #[inline]
    pub(super) fn record(
        &mut self,
        key: &RequestKey,
        forwarder: &Option<ServiceName>,
        outcome: Outcome,
        rules: Rules,
    ) {
        let before = self.requests.services().len();
        self.requests.record(key, forwarder, outcome, &mut self.dirty);
        let has_opened = self.requests.services().len() > before;
        if has_opened
            && self.has_only_roles(&key.service)
            && let Some(count) = self.role_holders.get_mut()
        {
            *count += 1;
        }
        let at = (self.position, has_opened);
        if rules >= Rules::Quotas
            && self.requests.close_accounts(&self.rights, (&self.limits, rules), at, &mut self.dirty)
        {
            self.role_holders.take();
        }
    }
}
