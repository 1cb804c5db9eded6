//! Judging a [rollback](crate::roll_back).

use std::mem;

use super::Machine;
use crate::format::Rules;
use crate::{ClusterVersion, Ledger, Operation, Outcome, Request, RequestKey, Stage, Step};

impl Machine {
    /// As [`Self::resolve`], for a rollback too. Its one step says how many keys change, since a retry is answered without a plan.
    pub(super) fn resolve_any<L: Ledger>(
        &mut self,
        request: &mut Request,
        rules: Rules,
        ledger: &mut L,
    ) -> Result<Result<Vec<Step>, Outcome>, L::Error> {
        let Operation::RollBack { roll_back, txn, holding } = &mut request.operation else {
            return self.resolve(request, rules, ledger);
        };
        match roll_back.stage {
            Stage::Guard => {
                let now_ms = self.revisions().time_ms;
                self.guards.set(&request.service, &roll_back.keys, self.position, now_ms, &mut self.dirty);
            }
            Stage::Planned { unwritten_until }
                if !self.guards.vouch_for(&roll_back.keys, unwritten_until) =>
            {
                return Ok(Err(Outcome::OverAllowance));
            }
            Stage::Planned { .. } | Stage::Overtaken => {}
        }
        let is_overtaken = roll_back.stage == Stage::Overtaken;
        request.operation =
            Operation::Txn { txn: mem::take(txn), holding: *holding, allowance: 0, keeps_history: false };
        Ok(self.resolve(request, rules, ledger)?.and_then(|_| match &request.operation {
            Operation::Append(batch) if !is_overtaken => {
                Ok(vec![Step::Deleted { count: batch.writes.len() as u32, more: false }])
            }
            _ => Err(Outcome::ConditionFailed { current: Box::new([]) }),
        }))
    }

    /// Whether this request's ID has the outcome of a transaction that may be a rollback of cluster version 2, which had no
    /// command of its own. The log did not record when it left that version, so all from before version 4 count.
    pub fn may_be_old_rollback(&self, request: &RequestKey) -> bool {
        let Some(Outcome::Transacted(trace)) = self.requests.outcome_of_id(request) else { return false };
        let is_before_raise = self.raised_at.is_some_and(|position| trace.first <= position + 1);
        (self.cluster_version() < ClusterVersion::V4 || is_before_raise)
            && matches!(trace.steps.first(), Some(Step::Chose(_)))
    }

    pub fn is_leased(&self, key: &[u8]) -> bool {
        self.leases.lease_of(key).is_some()
    }
}
