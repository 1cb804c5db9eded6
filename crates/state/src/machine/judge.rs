//! Whether a new request may go ahead. Rights come first, so a refusal reveals nothing hidden.

use std::collections::BTreeMap;

use super::Machine;
use crate::codec::Rules;
use crate::{Batch, Ledger, Level, Operation, Outcome, Request, Rights, ServiceName, Write, quotas, rights};

/// A service that has lost its rights is still charged for its keys, so more services can hold keys than
/// can have rights: this many times more.
const PAYERS_PER_SERVICE_MAX: usize =
    quorumline_version::same_at_every_version!(constants.payers_per_service_max);

impl Machine {
    /// The refusal that the request meets in the present state, if any.
    pub(super) fn judge<L: Ledger>(
        &self,
        request: &Request,
        rules: Rules,
        ledger: &mut L,
    ) -> Result<Option<Outcome>, L::Error> {
        let rights = self.rights(&request.service);
        // Any other refusal is recorded, and a name that nobody has granted anything must leave no trace.
        if rules >= Rules::Quotas && !rights.write_any() {
            return Ok(Some(Outcome::Denied));
        }
        if rules >= Rules::Forwarders && !self.allows_forwarders(request) {
            return Ok(Some(Outcome::Denied));
        }
        let refusal = match &request.operation {
            Operation::Append(batch) => match self.judge_batch(&rights, batch, rules) {
                None => judge_conditions(batch, ledger)?,
                refusal => refusal,
            },
            Operation::Acquire { key, .. } if !rights.allow(Level::Write, key) => Some(Outcome::Denied),
            Operation::Acquire { key, ttl_ms, .. } => self.judge_acquire(key, *ttl_ms, ledger)?,
            Operation::Renew { token } => self.judge_lease(&rights, *token),
            Operation::Release { token, .. } => self.judge_release(&rights, request, *token),
        };
        match refusal {
            None if rules >= Rules::Quotas => self.judge_growth(request, rules, ledger),
            refusal => Ok(refusal),
        }
    }

    /// Whether the request's author lacks a right that it needs, in the present state.
    pub fn denies(&self, request: &Request) -> bool {
        let rights = self.rights(&request.service);
        let refusal = match &request.operation {
            _ if !rights.write_any() => Some(Outcome::Denied),
            Operation::Append(batch) => self.judge_batch(&rights, batch, Rules::Forwarders),
            Operation::Acquire { key, .. } => (!rights.allow(Level::Write, key)).then_some(Outcome::Denied),
            Operation::Renew { token } => self.judge_lease(&rights, *token),
            Operation::Release { token, .. } => self.judge_release(&rights, request, *token),
        };
        refusal == Some(Outcome::Denied)
    }

    fn allows_forwarders(&self, Request { service, forwarders, operation, .. }: &Request) -> bool {
        forwarders.iter().all(|follower| {
            self.may_forward(follower, operation) == Some(true)
                && self.may_speak_for(follower, service, operation)
        })
    }

    fn judge_growth<L: Ledger>(
        &self,
        request: &Request,
        rules: Rules,
        ledger: &mut L,
    ) -> Result<Option<Outcome>, L::Error> {
        let (service, operation) = (request.payer(), &request.operation);
        match operation {
            _ if operation.is_growth() && !self.has_room_for_payer(service) => Ok(Some(Outcome::TableFull)),
            Operation::Append(batch) => self.judge_quotas(service, &batch.writes, rules, ledger),
            Operation::Acquire { key, value, .. } => {
                self.judge_quotas(service, &[self.lease_write(key.clone(), value.clone())], rules, ledger)
            }
            Operation::Renew { .. } | Operation::Release { .. } => Ok(None),
        }
    }

    fn has_room_for_payer(&self, service: &ServiceName) -> bool {
        self.usage.services().len() < PAYERS_PER_SERVICE_MAX * self.limits.services_max
            || service.is_root()
            || self.usage.payer(service).is_some()
    }

    fn judge_batch(&self, rights: &Rights, batch: &Batch, rules: Rules) -> Option<Outcome> {
        let mut fixed = BTreeMap::new();
        let allowed = batch.writes.iter().all(|write| self.allows(rights, write, rules, &mut fixed))
            && batch.conditions.iter().all(|condition| rights.allow(Level::Read, &condition.key));
        if !allowed {
            return Some(Outcome::Denied);
        }
        let ties = batch.writes.iter().filter_map(|write| write.lease);
        let mut tokens = batch.holding.into_iter().chain(ties);
        if let Some(refusal) = tokens.find_map(|token| self.judge_lease(rights, token)) {
            return Some(refusal);
        }
        let grants = batch.writes.iter().filter(|write| write.value.is_some());
        let subjects = grants.filter_map(|write| rights::subject(write.key.as_ref()?));
        let new_services = subjects.filter(|service| !self.rights.contains_key(service)).count();
        // A holder can update its keys even when the table is full.
        let is_new_tie = |write: &&Write| {
            let tied_to = || write.key.as_ref().and_then(|key| self.leases.token_of(key));
            write.lease.is_some() && (rules < Rules::V0_2 || write.lease != tied_to())
        };
        let full = self.leases.size() + batch.writes.iter().filter(is_new_tie).count()
            > self.limits.leased_keys_max
            || self.rights.len() + new_services > self.limits.services_max;
        full.then_some(Outcome::TableFull)
    }

    /// `fixed` remembers, for each service met so far, its rules that `rights` may not change.
    fn allows(
        &self,
        rights: &Rights,
        write: &Write,
        rules: Rules,
        fixed: &mut BTreeMap<ServiceName, Rights>,
    ) -> bool {
        let key = write.key.as_deref().unwrap_or_default();
        match rights::subject(key) {
            Some(subject) if subject.is_root() || !rights.administer_any() => false,
            Some(subject) => {
                let fixed =
                    fixed.entry(subject).or_insert_with_key(|it| rights.not_administered(&self.rights(it)));
                // The new value must repeat the rules that are not this admin's. If it cannot read them,
                // being allowed would tell it that it had guessed them.
                let is_known = rights.allow(Level::Read, key) || fixed.is_empty();
                (is_known || rules == Rules::First)
                    && *fixed == rights.not_administered(&rights_in(write.value.as_deref()))
            }
            None if rules >= Rules::Quotas && quotas::is_quota_key(key) => rights.allow(Level::Admin, b""),
            None if key == crate::REVOKED_KEY.as_bytes() => rights.allow(Level::Admin, b""),
            None => rights.allow(Level::Write, key),
        }
    }
}

fn judge_conditions<L: Ledger>(batch: &Batch, ledger: &mut L) -> Result<Option<Outcome>, L::Error> {
    let positions = batch
        .conditions
        .iter()
        .map(|condition| Ok(ledger.latest(&condition.key)?.map_or(0, |latest| latest.position)));
    let current = positions.collect::<Result<Box<[u64]>, L::Error>>()?;
    let hold =
        batch.conditions.iter().zip(&current).all(|(condition, current)| condition.position == *current);
    Ok((!hold).then_some(Outcome::ConditionFailed { current }))
}

/// The rights that a rights key's new value grants. Text that slipped past validation grants none.
pub(super) fn rights_in(value: Option<&[u8]>) -> Rights {
    Rights::parse(value.unwrap_or_default()).unwrap_or_default()
}
