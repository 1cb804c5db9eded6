//! Requests from before a loss: those that a survivor held, and [late copies](crate::late_copies) of those that none did.

use super::{ApplyError, Machine};
use crate::format::Rules;
use crate::{Answer, ClientId, Keys, Ledger, Operation, Outcome, Request, RequestKey};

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
        rules >= Rules::V0_5
            && client.issued_at < self.histories.dense_from() - 1
            && self.late_deletes.first_loss(client, &self.histories).is_some()
    }

    /// Whether it would write a key that has been written since a later request of its client. A transaction has become a batch.
    /// A guess was sent before the last jump, and so is judged only by the earlier ones.
    fn is_overtaken<L: Ledger>(
        &self,
        request: &Request,
        is_guess: bool,
        ledger: &mut L,
    ) -> Result<bool, L::Error> {
        let jump = self.late_deletes.first_loss(request.id.client, &self.histories).unwrap_or(0);
        if is_guess && jump == self.histories.dense_from() {
            return Ok(false);
        }
        let Some(since) = self.requests.first_written_by_later(&request.service, request.id, jump) else {
            return Ok(false);
        };
        for key in written_keys(&request.operation) {
            if ledger.latest(key)?.map_or(self.late_deletes.last(request.id.client, key), |it| it.position)
                >= since
            {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Refuses a late copy, and notes what any other request is about to write. `deletes` are those [of its transaction](Self::deleted_keys).
    ///
    /// The refusal is recorded like any other, since what shows the later write may be gone when a retry comes.
    pub(super) fn judge_old_client<L: Ledger>(
        &mut self,
        request: &Request,
        deletes: Vec<Keys>,
        is_guess: bool,
        ledger: &mut L,
    ) -> Result<Option<Outcome>, L::Error> {
        if self.is_overtaken(request, is_guess, ledger)? {
            return Ok(Some(Outcome::TooOld));
        }
        let (client, position) = (request.id.client, self.position + 1);
        let Self { late_deletes, dirty, .. } = self;
        written_keys(&request.operation)
            .for_each(|key| late_deletes.note_write(client, key, position, dirty));
        for keys in deletes {
            match keys {
                Keys::One(key) => {
                    late_deletes.note_write(client, &key, position, dirty);
                    late_deletes.note_delete(&key, dirty);
                }
                Keys::Range(_) => late_deletes.note_range(client, position, dirty),
            }
        }
        Ok(None)
    }

    /// What a transaction or a rollback may delete. Once it has become a batch, it no longer shows the keys that were absent.
    pub(super) fn deleted_keys(request: &Request) -> Vec<Keys> {
        match &request.operation {
            Operation::Txn { txn, .. } => txn.all_deleted().cloned().collect(),
            Operation::RollBack { roll_back, .. } => vec![roll_back.keys.clone()],
            _ => Vec::new(),
        }
    }
}

fn written_keys(operation: &Operation) -> impl Iterator<Item = &[u8]> {
    let purged = if let Operation::Purge { key } = operation { Some(&key[..]) } else { None };
    operation.writes().filter_map(|write| write.key.as_deref()).chain(purged)
}
