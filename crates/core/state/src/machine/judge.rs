//! Whether a new request may go ahead. Rights come first, so a refusal reveals nothing hidden.

use std::collections::BTreeMap;
use std::sync::Arc;

use super::Machine;
use crate::format::Rules;
use crate::rights::rights_in;
use crate::{
    Batch, Claim, Condition, KeyPrint, LeaseId, Ledger, Level, Operation, Outcome, Request, Rights,
    SETTINGS_KEY, ServiceName, Write, quotas, rights,
};

impl Machine {
    /// The refusal that the request meets in the present state, if any.
    pub(super) fn judge<L: Ledger>(
        &mut self,
        request: &Request,
        rules: Rules,
        ledger: &mut L,
    ) -> Result<Option<Outcome>, L::Error> {
        if self.is_any_revoked(&request.key_prints, ledger)? {
            return Ok(Some(Outcome::Denied));
        }
        let rights = self.rights.of(&request.service);
        // Deny first. Every other refusal is recorded, and a service without rights must not be able to add state.
        if rules >= Rules::Quotas && !rights.write_any() {
            return Ok(Some(Outcome::Denied));
        }
        if rules >= Rules::Forwarders && self.barred_forwarder_under(request, rules).is_some() {
            return Ok(Some(Outcome::Denied));
        }
        let refusal = self.judge_without_keys(&rights, request, rules);
        let refusal =
            match (refusal.or_else(|| self.judge_hold_back(&request.operation, rules)), &request.operation) {
                (None, Operation::Append(batch)) => {
                    self.judge_conditions(&request.operation, &batch.conditions, rules, ledger)?
                }
                (None, operation @ Operation::Retain { seen: Some(seen), .. }) => {
                    let conditions = [Condition { key: SETTINGS_KEY.into(), position: *seen }];
                    self.judge_conditions(operation, &conditions, rules, ledger)?
                }
                (None, Operation::Acquire { key, ttl_ms, guarded, .. }) => {
                    self.judge_acquire(key, (*guarded || rules >= Rules::V0_3).then_some(*ttl_ms), ledger)?
                }
                (None, Operation::Claim(claim)) => self.judge_claim(request, claim, rules, ledger)?,
                (None, Operation::Purge { key }) => self.judge_purge(request.payer(), key, rules, ledger)?,
                (refusal, _) => refusal,
            };
        match refusal {
            None if rules >= Rules::Quotas => self.judge_growth(request, rules, ledger),
            refusal => Ok(refusal),
        }
    }

    /// Whether the request's author lacks a right that it needs, in the present state.
    pub fn denies(&self, request: &Request) -> bool {
        let rights = self.rights(&request.service);
        !rights.write_any()
            || self.judge_without_keys(&rights, request, self.rules()) == Some(Outcome::Denied)
    }

    /// All that can be told without the ledger, which includes every denial.
    fn judge_without_keys(&self, rights: &Rights, request: &Request, rules: Rules) -> Option<Outcome> {
        let (service, unless) =
            (&request.service, |is_allowed: bool| (!is_allowed).then_some(Outcome::Denied));
        match &request.operation {
            Operation::Append(batch) => self.judge_batch(service, rights, batch, rules),
            Operation::Acquire { key, .. }
            | Operation::Claim(Claim { key, .. })
            | Operation::Withdraw { key, .. } => unless(rights.allow(Level::Write, key)),
            Operation::Renew { token } => self.judge_lease(service, rights, LeaseId::Token(*token)),
            Operation::Release { token, .. } => self.judge_release(rights, request, *token),
            Operation::Txn { txn, holding, .. } | Operation::RollBack { txn, holding, .. } => {
                unless(self.allows_txn(service, rights, txn, *holding, rules))
            }
            Operation::Grant { id, .. } => self.judge_grant(*id),
            Operation::KeepAlive { .. } => None,
            Operation::Revoke { id } => self.judge_lease(service, rights, LeaseId::Granted(*id)),
            // Compaction removes history for every reader, so it needs the right to write all keys.
            Operation::Compact { revision } => {
                unless(rights.allow(Level::Write, b"")).or_else(|| self.judge_compaction(*revision))
            }
            Operation::SkipToRevision { .. } => unless(rights.allow(Level::Admin, b"")),
            // A purge removes history for every reader, including a stream's owner, so it needs admin rights.
            Operation::Purge { key } => unless(rights.allow(Level::Admin, key)),
            Operation::Retain { prefix, .. } => unless(self.allows_retaining(service, rights, prefix)),
        }
    }

    pub(super) fn is_any_revoked<L: Ledger>(
        &mut self,
        prints: &[KeyPrint],
        ledger: &mut L,
    ) -> Result<bool, L::Error> {
        if self.revoked.is_none() && !prints.is_empty() {
            let key = crate::REVOKED_KEY.as_bytes();
            let list = ledger.latest(key)?.map(|latest| ledger.value(key, &latest)).transpose()?;
            let fingerprints = crate::revoked_in(list.as_deref().unwrap_or_default()).unwrap_or_default();
            self.revoked = Some(Arc::new(fingerprints.into_iter().filter_map(KeyPrint::of).collect()));
        }
        Ok(self.revoked.as_ref().is_some_and(|revoked| prints.iter().any(|print| revoked.contains(print))))
    }

    /// A transaction is judged once it has become a batch.
    pub(super) fn judge_growth<L: Ledger>(
        &self,
        request: &Request,
        rules: Rules,
        ledger: &mut L,
    ) -> Result<Option<Outcome>, L::Error> {
        let (service, operation) = (request.payer(), &request.operation);
        match operation {
            Operation::Txn { .. } => Ok(None),
            _ if rules >= Rules::V0_3 && self.reaches_lost_key(request, ledger)? => Ok(Some(Outcome::Denied)),
            _ if operation.is_growth() && !self.has_room_for_payer(service, rules, ledger)? => {
                Ok(Some(Outcome::TableFull))
            }
            Operation::Append(batch) => self.judge_quotas(service, &batch.writes, rules, ledger),
            Operation::Acquire { key, value, .. } => {
                self.judge_quotas(service, &[self.lease_write(key.clone(), value.clone())], rules, ledger)
            }
            Operation::Grant { .. } => Ok(self.judge_more_leases(service, 1, rules)),
            Operation::Retain { prefix, retention, .. } => {
                self.judge_retention(service, prefix, *retention, rules, ledger)
            }
            _ => Ok(None),
        }
    }

    fn judge_batch(
        &self,
        service: &ServiceName,
        rights: &Rights,
        batch: &Batch,
        rules: Rules,
    ) -> Option<Outcome> {
        let mut fixed = BTreeMap::new();
        let allowed = batch.writes.iter().all(|write| self.allows(rights, write, rules, &mut fixed))
            && batch
                .conditions
                .iter()
                .all(|it| rights.allow(Level::Read, &it.key) || is_on_settings(it, rules));
        if !allowed {
            return Some(Outcome::Denied);
        }
        let ties = batch.writes.iter().filter_map(Write::named_lease);
        let mut leases = batch.holding.map(LeaseId::Token).into_iter().chain(ties);
        let refusal = leases.find_map(|lease| self.judge_lease(service, rights, lease));
        refusal.or_else(|| self.judge_tables(&batch.writes, rules))
    }

    /// `fixed` remembers, for each service met so far, its rules that `rights` may not change.
    pub(super) fn allows(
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
                let fixed = fixed
                    .entry(subject)
                    .or_insert_with_key(|it| rights.not_administered(self.rights.own_of(it)));
                // The new value must repeat the rules that this admin does not control. If it may not read them, refuse
                // in any case, since success would confirm that it had guessed them.
                let is_known = rights.allow(Level::Read, key) || fixed.is_empty();
                (is_known || rules == Rules::First)
                    && *fixed == rights.not_administered(&rights_in(write.value.as_deref()))
            }
            None if rules >= Rules::Quotas && quotas::is_quota_key(key) => rights.allow(Level::Admin, b""),
            None if key == crate::REVOKED_KEY.as_bytes() => rights.allow(Level::Admin, b""),
            None if rules >= Rules::V0_4 && crate::policy::is_policy_key(key) => {
                rights.allow(Level::Admin, b"")
            }
            None => rights.allow(Level::Write, key),
        }
    }

    fn judge_conditions<L: Ledger>(
        &self,
        operation: &Operation,
        conditions: &[Condition],
        rules: Rules,
        ledger: &mut L,
    ) -> Result<Option<Outcome>, L::Error> {
        if conditions.is_empty() {
            return Ok(None);
        }
        let (mut current, mut hold) = (Vec::with_capacity(conditions.len()), true);
        for condition in conditions {
            if is_on_settings(condition, rules) {
                let may_do_the_same =
                    |author: &ServiceName| self.may_change_settings(author, operation, rules);
                hold = hold && self.settings.are_unchanged(operation, condition.position, may_do_the_same);
                current.push(self.settings.count());
            } else {
                let position = ledger.latest(&condition.key)?.map_or(0, |latest| latest.position);
                hold &= position == condition.position;
                current.push(position);
            }
        }
        Ok((!hold).then(|| Outcome::ConditionFailed { current: current.into() }))
    }

    /// Whether that service has the right to this change too. To bound the work, any is taken to have it for several at once.
    fn may_change_settings(&self, service: &ServiceName, operation: &Operation, rules: Rules) -> bool {
        let rights = self.rights.of(service);
        match operation {
            Operation::Retain { prefix, .. } => self.allows_retaining(service, &rights, prefix),
            Operation::Append(Batch { writes, conditions, .. })
                if writes.len() == 1 && conditions.len() <= 2 =>
            {
                self.allows(&rights, &writes[0], rules, &mut BTreeMap::new())
            }
            _ => true,
        }
    }

    /// The count that a condition on [`SETTINGS_KEY`] refers to.
    pub fn changes_of_settings(&self) -> u64 {
        self.settings.count()
    }

    /// A change that is refused counts too, unless it is late itself. Denials do not come here.
    pub(super) fn note_settings(&mut self, request: &Request, refusal: Option<&Outcome>, rules: Rules) {
        if rules >= Rules::V0_5 && !matches!(refusal, Some(Outcome::ConditionFailed { .. } | Outcome::TooOld))
        {
            self.settings.note(&request.service, &request.operation, &mut self.dirty);
        }
    }
}

fn is_on_settings(condition: &Condition, rules: Rules) -> bool {
    rules >= Rules::V0_5 && condition.key == SETTINGS_KEY
}
