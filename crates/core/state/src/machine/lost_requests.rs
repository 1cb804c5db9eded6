//! Requests from before a loss: those that a survivor held, and [late copies](crate::late_copies) of those that none did.

use super::{ApplyError, Machine};
use crate::format::Rules;
use crate::{Answer, ClientId, Ledger, Operation, Request, RequestKey};

impl Machine {
    /// Applies a survivor's request, whose positions, revisions and leases may have been changed to those of this log. `key` is that
    /// of the original, so that its client's retry gets the outcome.
    pub fn apply_guess<L: Ledger>(
        &mut self,
        key: RequestKey,
        request: Request,
        ledger: &mut L,
    ) -> Result<Option<Answer>, ApplyError<L::Error>> {
        let rules = self.rules();
        self.with_results_hashed(rules, ledger, |machine, ledger| {
            let outcome = machine.apply_request(&key, request, (rules, true), ledger);
            Ok(Some(Answer { outcome: outcome.map_err(ApplyError::Ledger)?, request: key }))
        })
    }

    /// Whether this client was born before the last jump that may have lost a request.
    pub(super) fn may_be_lost(&self, client: ClientId, rules: Rules) -> bool {
        let (born, dense_from) = (client.issued_at, self.histories.dense_from());
        rules >= Rules::V0_5 && born < dense_from - 1 && born < self.late_deletes.loss_end(dense_from) - 1
    }

    /// Whether it would write a key that has been written since a later request of its client. A transaction has become a batch.
    /// A guess was sent before the last jump, and so is judged only by the earlier ones.
    pub(super) fn is_overtaken<L: Ledger>(
        &self,
        request: &Request,
        is_guess: bool,
        ledger: &mut L,
    ) -> Result<bool, L::Error> {
        let mut gaps = self.histories.jumps().iter().map(|jump| jump.gap.end);
        let jump = gaps.find(|end| request.id.client.issued_at < end - 1).unwrap_or(0);
        if is_guess && jump == self.histories.dense_from() {
            return Ok(false);
        }
        let Some(since) = self.requests.first_written_by_later(&request.service, request.id, jump) else {
            return Ok(false);
        };
        for key in written_keys(&request.operation).map(|(key, _)| key) {
            if ledger.latest(key)?.map_or(self.late_deletes.last(request.id.client, key), |it| it.position)
                >= since
            {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Call it just before the request is carried out.
    pub(super) fn note_late_deletes(&mut self, request: &Request) {
        for (key, _) in written_keys(&request.operation).filter(|(_, is_delete)| *is_delete) {
            self.late_deletes.note(request.id.client, key, self.position + 1, &mut self.dirty);
        }
    }
}

/// Each with whether it is deleted.
fn written_keys(operation: &Operation) -> impl Iterator<Item = (&[u8], bool)> {
    let purged = if let Operation::Purge { key } = operation { Some((&key[..], true)) } else { None };
    operation.writes().filter_map(|write| Some((write.key.as_deref()?, write.value.is_none()))).chain(purged)
}
