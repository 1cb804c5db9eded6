//! Whether a new request may go ahead. Rights come first, so a refusal reveals nothing hidden.

use super::Machine;
use crate::{Batch, Ledger, Level, Operation, Outcome, Request, Rights, Write, rights};

impl Machine {
    /// The refusal that the request meets in the present state, if any.
    pub(super) fn judge<L: Ledger>(
        &self,
        request: &Request,
        ledger: &mut L,
    ) -> Result<Option<Outcome>, L::Error> {
        let rights = self.rights(&request.service);
        match &request.operation {
            Operation::Append(batch) => match self.judge_batch(&rights, batch) {
                None => judge_conditions(batch, ledger),
                refusal => Ok(refusal),
            },
            Operation::Acquire { key, .. } if !rights.allow(Level::Write, key) => Ok(Some(Outcome::Denied)),
            Operation::Acquire { key, .. } => Ok(match ledger.key_position(key)? {
                Some(position) => Some(Outcome::ConditionFailed { current: [position].into() }),
                None => {
                    (self.leases.key_count() >= self.limits.leased_keys_max).then_some(Outcome::TableFull)
                }
            }),
            Operation::Renew { token } | Operation::Release { token } => {
                Ok(self.judge_lease(&rights, *token))
            }
        }
    }

    fn judge_batch(&self, rights: &Rights, batch: &Batch) -> Option<Outcome> {
        let allowed = batch.writes.iter().all(|write| self.allows(rights, write))
            && batch.conditions.iter().all(|condition| rights.allow(Level::Read, &condition.key));
        if !allowed {
            return Some(Outcome::Denied);
        }
        let ties = batch.writes.iter().filter_map(|write| write.lease);
        let mut tokens = batch.holding.into_iter().chain(ties.clone());
        if let Some(refusal) = tokens.find_map(|token| self.judge_lease(rights, token)) {
            return Some(refusal);
        }
        let grants = batch.writes.iter().filter(|write| write.value.is_some());
        let subjects = grants.filter_map(|write| rights::subject(write.key.as_ref()?));
        let new_services = subjects.filter(|service| !self.rights.contains_key(service)).count();
        let full = self.leases.key_count() + ties.count() > self.limits.leased_keys_max
            || self.rights.len() + new_services > self.limits.services_max;
        full.then_some(Outcome::TableFull)
    }

    fn allows(&self, rights: &Rights, write: &Write) -> bool {
        let key = write.key.as_deref().unwrap_or_default();
        match rights::subject(key) {
            Some(subject) => {
                !subject.is_root()
                    && rights.allow_change(&self.rights(&subject), &rights_in(write.value.as_deref()))
            }
            None => rights.allow(Level::Write, key),
        }
    }

    /// Using a lease in any way takes the right to write its key.
    fn judge_lease(&self, rights: &Rights, token: u64) -> Option<Outcome> {
        match self.leases.get(token) {
            Some(lease) => (!rights.allow(Level::Write, &lease.key)).then_some(Outcome::Denied),
            None => Some(Outcome::LeaseGone),
        }
    }
}

fn judge_conditions<L: Ledger>(batch: &Batch, ledger: &mut L) -> Result<Option<Outcome>, L::Error> {
    let positions =
        batch.conditions.iter().map(|condition| Ok(ledger.key_position(&condition.key)?.unwrap_or(0)));
    let current = positions.collect::<Result<Box<[u64]>, L::Error>>()?;
    let hold =
        batch.conditions.iter().zip(&current).all(|(condition, current)| condition.position == *current);
    Ok((!hold).then_some(Outcome::ConditionFailed { current }))
}

/// The rights that a rights key's new value grants. Text that slipped past validation grants none.
pub(super) fn rights_in(value: Option<&[u8]>) -> Rights {
    Rights::parse(value.unwrap_or_default()).unwrap_or_default()
}
