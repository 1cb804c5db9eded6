//! Judging a transaction. It becomes the batch of the writes that it makes now, which is then carried out like any other.

use std::collections::BTreeMap;

use quorumline_version::ClusterVersion;

use super::Machine;
use crate::format::Rules;
use crate::limits::{DELETE_OVERHEAD_BYTES, TXN_ENTRIES_BYTES_MAX, TXN_OP_OVERHEAD_BYTES};
use crate::txn::plan;
use crate::{
    Allowance, Batch, Halt, Keys, LeaseId, Ledger, Level, Op, Operation, Outcome, Request, Rights,
    ServiceName, Step, Txn, Write,
};

impl Machine {
    /// Replaces the request's transaction, which its author has the rights for, with its batch.
    pub(super) fn resolve<L: Ledger>(
        &self,
        request: &mut Request,
        rules: Rules,
        ledger: &mut L,
    ) -> Result<Result<Vec<Step>, Outcome>, L::Error> {
        let Operation::Txn { ref txn, holding, allowance, keeps_history } = request.operation else {
            unreachable!("only a transaction is resolved")
        };
        let is_gone = |lease: Option<LeaseId>| lease.is_some_and(|lease| self.leases.held(lease).is_none());
        if is_gone(holding.map(LeaseId::Token)) {
            return Ok(Err(Outcome::LeaseGone));
        }
        let revision = self.revisions().current;
        let judge = |op: &Op| match op {
            Op::Put { write: Write { origin: Some(origin), .. }, .. }
                if origin.create_revision > revision + 1 =>
            {
                Some(Outcome::FutureRevision { revision })
            }
            Op::Put { write, .. } => is_gone(write.named_lease()).then_some(Outcome::LeaseGone),
            Op::Read { revision, .. } => self.refusal_of_revision((*revision)?),
            Op::Delete { .. } | Op::Txn(_) => None,
        };
        let version = if rules >= Rules::V0_3 { ClusterVersion::V3 } else { ClusterVersion::FIRST };
        let plan = match plan(txn, ledger, &self.leases, Allowance(allowance), rules, judge) {
            Ok(plan) => plan,
            Err(Halt::OverAllowance) if allowance < txn.allowance_max(version) => {
                return Ok(Err(Outcome::OverAllowance));
            }
            Err(Halt::OverAllowance) => return Ok(Err(Outcome::TooManyKeys)),
            Err(Halt::Refused(refusal)) => return Ok(Err(refusal)),
            Err(Halt::View(error)) => return Err(error),
        };
        if keeps_history
            && plan.writes.iter().any(|write| write.value.is_some())
            && let Some(refusal) = self.judge_more_history(request.payer(), rules)
        {
            return Ok(Err(refusal));
        }
        if rules >= Rules::V0_3 && entries_bytes(&plan.writes, &request.service) > TXN_ENTRIES_BYTES_MAX {
            return Ok(Err(Outcome::TooManyKeys));
        }
        let mut batch = Batch { writes: plan.writes, conditions: Vec::new(), holding };
        self.tie_own_key(&mut batch);
        if let Some(refusal) = self.judge_tables(&batch.writes, rules) {
            return Ok(Err(refusal));
        }
        request.operation = Operation::Append(batch);
        if let Some(refusal) = self.judge_hold_back(&request.operation, rules) {
            return Ok(Err(refusal));
        }
        Ok(self.judge_growth(request, rules, ledger)?.map_or(Ok(plan.steps), Err))
    }

    /// Both branches count, so whether it is denied does not depend on any key.
    pub(super) fn allows_txn(
        &self,
        service: &ServiceName,
        rights: &Rights,
        txn: &Txn,
        holding: Option<u64>,
        rules: Rules,
    ) -> bool {
        let mut fixed = BTreeMap::new();
        let mut allows = |write: &Write| self.allows(rights, write, rules, &mut fixed);
        let mut leases = txn.all_puts().filter_map(Write::named_lease).chain(holding.map(LeaseId::Token));
        txn.all_read().all(|keys| rights.allow(Level::Read, keys.common_prefix()))
            && txn.all_puts().all(&mut allows)
            && (txn.all_puts().all(|put| put.origin.is_none()) || rights.allow(Level::Admin, b""))
            && txn.all_deleted().all(|keys| match keys {
                Keys::One(key) => allows(&Write::delete(key.clone())),
                Keys::Range(_) => rights.allow(Level::Write, keys.common_prefix()),
            })
            && leases.all(|lease| self.judge_lease(service, rights, lease) != Some(Outcome::Denied))
    }
}

/// At least the size of their entries in a subscriber's response, with metadata.
fn entries_bytes(writes: &[Write], author: &ServiceName) -> usize {
    let bytes = |write: &Write| {
        let rest =
            write.value.as_ref().map_or(DELETE_OVERHEAD_BYTES, |value| value.len() + TXN_OP_OVERHEAD_BYTES);
        write.key.as_ref().map_or(0, |key| key.len()) + author.as_str().len() + rest
    };
    writes.iter().map(bytes).sum()
}
