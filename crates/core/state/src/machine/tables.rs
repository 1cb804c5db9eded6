//! Room in the tables that all services share. No one service can use a table up, even through services that it adds.
//!
//! | table | one service | the services that admins of prefixes have added |
//! |---|---|---|
//! | Purges of the last hour | The first half, and then its share. The last eighth is for admins of the whole log. | Three quarters |
//! | Streams | [`STREAMS_PER_OWNER_MAX`] | Three quarters |
//! | Services that hold something | One | Three quarters |
//! | Leased keys, and services with rights | [Its quota](super::meter) | |

use std::collections::BTreeMap;

use super::Machine;
use crate::format::Rules;
use crate::limits::{PURGES_MAX, STREAMS_MAX, STREAMS_PER_OWNER_MAX};
use crate::rights::rights_in;
use crate::{Ledger, Level, Outcome, RIGHTS_PREFIX, ServiceName, Tie, Write, rights};

/// A service that has lost its rights is still charged for its keys, so more services can hold keys than
/// can have rights: this many times more.
const PAYERS_PER_SERVICE_MAX: usize =
    quorumline_version::same_at_every_version!(constants.payers_per_service_max);

impl Machine {
    pub(super) fn runs_cluster(&self, service: &ServiceName) -> bool {
        self.rights.of(service).allow(Level::Admin, b"")
    }

    /// Whether a table that has `used` of its `size` places has one for this service.
    fn has_place_for<L: Ledger>(
        &self,
        service: &ServiceName,
        (used, size): (usize, usize),
        rules: Rules,
        ledger: &mut L,
    ) -> Result<bool, L::Error> {
        if rules < Rules::V0_3 || used < size - size / 4 || self.runs_cluster(service) {
            return Ok(used < size);
        }
        let grant = ledger.latest([RIGHTS_PREFIX, service.as_str()].concat().as_bytes())?;
        let grantor = grant.and_then(|latest| self.usage.service(latest.charge?.payer));
        Ok(used < size && grantor.is_none_or(|grantor| self.runs_cluster(grantor)))
    }

    pub(super) fn has_room_for_payer<L: Ledger>(
        &self,
        service: &ServiceName,
        rules: Rules,
        ledger: &mut L,
    ) -> Result<bool, L::Error> {
        let table = (self.usage.services().len(), PAYERS_PER_SERVICE_MAX * self.limits.services_max);
        Ok(self.has_place_for(service, table, rules, ledger)?
            || service.is_root()
            || self.usage.payer(service).is_some())
    }

    pub(super) fn has_room_for_stream<L: Ledger>(
        &self,
        owner: &ServiceName,
        is_new: bool,
        rules: Rules,
        ledger: &mut L,
    ) -> Result<bool, L::Error> {
        let owned = self.streams.iter().filter(|(_, stream)| stream.owner() == owner).count();
        let table = (self.streams.iter().len(), STREAMS_MAX);
        Ok((owned < STREAMS_PER_OWNER_MAX || owner.is_root())
            && (!is_new || self.has_place_for(owner, table, rules, ledger)?))
    }

    pub(super) fn judge_purge<L: Ledger>(
        &self,
        payer: &ServiceName,
        key: &[u8],
        rules: Rules,
        ledger: &mut L,
    ) -> Result<Option<Outcome>, L::Error> {
        if crate::purges::deletes(key, rules, ledger)?.is_none() {
            return Ok(Some(Outcome::TooManyKeys));
        }
        let now_ms = self.revisions().time_ms;
        let mut has_room = self.purges.has_room(key, now_ms);
        if rules >= Rules::V0_3 && !self.runs_cluster(payer) {
            let share = (PURGES_MAX / 8).div_ceil(self.admin_count(rules).max(1));
            let own = self.purges.recent_payers(now_ms).filter(|other| *other == Some(payer)).count();
            let used = self.purges.recent_payers(now_ms).count();
            has_room &= (used < PURGES_MAX / 2 || own < share && used < PURGES_MAX - PURGES_MAX / 8)
                && self.has_place_for(payer, (used, PURGES_MAX), rules, ledger)?;
        }
        Ok((!has_room).then_some(Outcome::TooManyPurges))
    }

    /// Refuses the writes if they would, as a whole, make the table of leases or of rights grow beyond its size.
    pub(super) fn judge_tables(&self, writes: &[Write], rules: Rules) -> Option<Outcome> {
        let fit =
            if rules >= Rules::V0_3 { self.growth_fits(writes) } else { self.additions_fit(writes, rules) };
        (!fit).then_some(Outcome::TableFull)
    }

    fn growth_fits(&self, writes: &[Write]) -> bool {
        let may_add =
            |write: &Write| write.lease.is_some() || write.key.as_deref().and_then(rights::subject).is_some();
        if !writes.iter().any(may_add) {
            return true;
        }
        let (mut services, mut keys, mut key_bytes) = (0, 0, 0);
        for (key, write) in
            BTreeMap::from_iter(writes.iter().filter_map(|write| Some((write.key.as_deref()?, write))))
        {
            if let Some(service) = rights::subject(key) {
                services += isize::from(!rights_in(write.value.as_deref()).is_empty())
                    - isize::from(self.rights.granted.contains_key(&service));
            }
            // A lock that the write revokes stays in the table, to reserve its key.
            let leaves = |id| write.named_lease() == Some(id) || !self.leases.is_lock_on(id, key);
            let growth = isize::from(write.lease.is_some())
                - isize::from(self.leases.lease_of(key).is_some_and(leaves));
            (keys, key_bytes) = (keys + growth, key_bytes + growth * key.len() as isize);
        }
        self.leases.may_grow(keys, key_bytes, &self.limits)
            && (services <= 0 || self.rights.granted.len() + services as usize <= self.limits.services_max)
    }

    /// The earlier rule, which refuses every write once a table is too full.
    fn additions_fit(&self, writes: &[Write], rules: Rules) -> bool {
        let grants = writes.iter().filter(|write| write.value.is_some());
        let subjects = grants.filter_map(|write| rights::subject(write.key.as_ref()?));
        let new_services = subjects.filter(|service| !self.rights.granted.contains_key(service)).count();
        // A holder can update its keys even when the table is full.
        let is_new_tie = |write: &&Write| {
            let tied_to = || write.key.as_ref().and_then(|key| self.leases.lease_of(key));
            match write.lease.map(Tie::lease) {
                None => false,
                Some(None) => tied_to().is_none(),
                Some(named) => rules < Rules::V0_2 || named != tied_to(),
            }
        };
        let new_ties = writes.iter().filter(is_new_tie).filter_map(|write| write.key.as_ref());
        let (count, bytes) = new_ties.fold((0, 0), |(count, bytes), key| (count + 1, bytes + key.len()));
        self.leases.has_room(count, bytes, &self.limits)
            && self.rights.granted.len() + new_services <= self.limits.services_max
    }
}
