//! Queries: transactions that only compare and read. They wait like any read, and write nothing to the log.

use std::sync::Arc;

use parking_lot::Mutex;
use quorumline_api::{Code, Error, QueryRequest, QueryResponse};
use quorumline_follower::Prefixes;
use quorumline_state::{Op, Revisions, Step, Txn};

use super::reads::Reads;
use super::role::{staleness_ms, with_machine};
use super::txn::{Outline, any_expired, evaluate, fetch, revision_at, translate};
use crate::errors::{self, invalid};
use crate::port::Caller;

impl Reads {
    pub async fn query(&self, caller: &Caller, request: QueryRequest) -> Result<QueryResponse, Error> {
        let QueryRequest { txn, consistency, at_position } = request;
        let txn = txn.ok_or_else(|| invalid("a query needs `txn`"))?;
        let (outline, txn) = (Outline::of(&txn)?, translate::txn(txn)?);
        txn.validate().map_err(invalid)?;
        if !txn.is_read_only() {
            return Err(invalid("a query cannot put or delete: send it as an append"));
        }
        let prefixes = Prefixes::new(txn.all_read().map(|keys| keys.text_prefix()));
        let _held = caller.charge(2 * outline.memory_bytes() + txn.payload_bytes());
        // A position that was seen elsewhere is worth the same short wait as a session's.
        let consistency = consistency.map(|mut it| {
            it.min_position = it.min_position.max(at_position.filter(|_| it.stale).unwrap_or(0));
            it
        });
        let _place = self.prepare_all(caller, prefixes.as_slice(), consistency).await?;
        let staleness_ms = staleness_ms(&*self.role);
        self.authorize_early(caller, prefixes.as_slice())?;

        let (head, revisions) =
            with_machine(self.role.store(), |machine| (machine.position(), machine.revisions()))?;
        let position = at_position.unwrap_or(head);
        if position > head {
            return Err(errors::future_position(position, head));
        }
        if with_machine(self.role.store(), |machine| machine.histories().end_of_gap(position))?.is_some() {
            return Err(errors::dropped_position(position));
        }
        let txn = Arc::new(txn);
        let (steps, current) =
            self.choose(caller, &txn, position, at_position.is_none().then_some(revisions.current)).await?;
        check_revisions(&txn, &mut steps.iter(), Revisions { current, ..revisions })
            .map_err(|error| Error { as_of: position, ..error })?;
        let mut results = outline.results(position, &steps);
        fetch(&self.reader, caller, &outline, &mut results, position).await?;
        if any_expired(&results) {
            return Err(self.history_gone());
        }
        self.authorize(caller, prefixes.as_slice())?;
        let (compacted_revision, staleness_ms) = (revisions.compacted, staleness_ms());
        Ok(QueryResponse {
            txn: Some(results),
            position,
            revision: current,
            compacted_revision,
            staleness_ms,
        })
    }

    /// The steps that the transaction takes at this position, and the revision there.
    async fn choose(
        &self,
        caller: &Caller,
        txn: &Arc<Txn>,
        position: u64,
        revision: Option<u64>,
    ) -> Result<(Vec<Step>, u64), Error> {
        let (needs_store, txn) = (revision.is_none() || txn.all_compares().next().is_some(), txn.clone());
        let chosen = Arc::new(Mutex::new(None));
        let choose = {
            let chosen = chosen.clone();
            move |store: &_| {
                let revision = revision.map_or_else(|| revision_at(store, position), Ok)?;
                *chosen.lock() = evaluate(store, &txn, position)?.map(|steps| (steps, revision));
                Ok(())
            }
        };
        let read = match needs_store {
            true => self.reader.read_for(caller, choose).await,
            false => choose(self.role.store()).map_err(errors::unreadable),
        };
        read.map_err(|error| if error.code() == Code::PageExpired { self.history_gone() } else { error })?;
        chosen.lock().take().ok_or_else(errors::too_many_keys)
    }

    /// Another replica may have kept more, and clients look for one when they are told `TRIMMED`.
    fn history_gone(&self) -> Error {
        let first_position =
            self.role.store().history_start(quorumline_storage::store::Keys { start: b"", end: None });
        let message = format!(
            "the keys as of then are no longer kept; all can be read from position {first_position} on"
        );
        Error { first_position, ..Error::new(Code::Trimmed, message) }
    }
}

/// Only the reads that are reached count.
fn check_revisions(txn: &Txn, steps: &mut std::slice::Iter<Step>, revisions: Revisions) -> Result<(), Error> {
    txn.branch(steps.next() == Some(&Step::Chose(true))).iter().try_for_each(|op| match *op {
        Op::Txn(ref nested) => check_revisions(nested, steps, revisions),
        Op::Read { revision: Some(wanted), .. } if wanted > revisions.current => {
            Err(errors::future_revision(revisions.current))
        }
        Op::Read { revision: Some(wanted), .. } if wanted < revisions.compacted => {
            Err(errors::compacted(revisions.compacted))
        }
        _ => Ok(()),
    })
}
