//! Keeps the accounts few. A role has any number of holders, and services come and go.
//!
//! The IDs of a closed account must still never be applied again, so the shared watermark rises past all of them. That ages the
//! identities of the services without an account. Those with rules of their own get one first, but a role's holders cannot be
//! listed. So only the accounts that have been idle longest are closed.

use super::Requests;
use super::account::Account;
use crate::format::Rules;
use crate::policy::AllRights;
use crate::rows::{Dirty, Row};
use crate::{Limits, ServiceName};

/// This many times `services_max` holders of roles keep their accounts. It is part of the rules.
const HOLDERS_PER_SERVICE_MAX: usize = 4;
/// The accounts are looked through whenever this part of `services_max` has been opened. It is part of the rules.
const SEARCH_AT_ONE_IN: usize = 8;

impl Requests {
    /// Call it after each record, which may have opened an account. Returns whether any may have been closed.
    pub fn close_accounts(
        &mut self,
        rights: &AllRights,
        (limits, rules): (&Limits, Rules),
        (position, has_opened): (u64, bool),
        dirty: &mut Dirty,
    ) -> bool {
        if self.accounts.len() <= 1 + rights.granted.len() + limits.services_max {
            return false;
        }
        let is_named = |service: &ServiceName| service.is_root() || rights.granted.contains_key(service);
        let (mut former_kept_from, mut holders_kept_from) = (u64::MAX, u64::MAX);
        if rules >= Rules::V0_5 {
            if !has_opened
                || !self.accounts.len().is_multiple_of(limits.services_max.div_ceil(SEARCH_AT_ONE_IN))
            {
                return false;
            }
            let kept_from = |has_role: bool, count: usize| {
                self.last_writes_begin_at(count, |it| {
                    !is_named(it) && rights.roles.has_holder(it) == has_role
                })
            };
            former_kept_from = kept_from(false, limits.services_max / 2);
            holders_kept_from = kept_from(true, limits.services_max * HOLDERS_PER_SERVICE_MAX);
            if (former_kept_from, holders_kept_from) == (0, 0) {
                return false;
            }
        }
        for service in rights.granted.keys().chain([&ServiceName::root()]) {
            self.update(service, |_| dirty.insert(Row::Watermark(service.clone())));
        }
        let is_closing = |service: &ServiceName, account: &mut Account| {
            let kept_from =
                if rights.roles.has_holder(service) { holders_kept_from } else { former_kept_from };
            !is_named(service)
                && account.last_written_at() < kept_from
                && account.watermark_if_closed() <= position
        };
        for (service, account) in self.accounts.extract_if(.., is_closing) {
            self.shared_watermark = self.shared_watermark.max(account.watermark_if_closed());
            dirty.extend(account.rows(&service).chain([Row::SharedWatermark]));
        }
        self.recount();
        true
    }

    /// The clock value from which at most `count` of these services have written, or 0 if there are no more than that.
    fn last_writes_begin_at(&self, count: usize, is_meant: impl Fn(&ServiceName) -> bool) -> u64 {
        let meant = self.accounts.iter().filter(|(service, _)| is_meant(service));
        let mut times = Vec::from_iter(meant.map(|(_, account)| account.last_written_at()));
        times.len().checked_sub(count + 1).map_or(0, |index| *times.select_nth_unstable(index).1 + 1)
    }
}
