//! Judging a [rollback](crate::roll_back).

use std::mem;

use super::Machine;
use crate::format::Rules;
use crate::{Ledger, Operation, Outcome, Request, Stage, Step};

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

    pub fn is_leased(&self, key: &[u8]) -> bool {
        self.leases.lease_of(key).is_some()
    }
}
