//! Adding what a transaction read to its answer, once our own store has applied it.

use std::sync::Arc;

use quorumline_api::{AppendResponse, Error, Txn, op};
use quorumline_port::{Caller, errors};
use quorumline_state::ServiceName;
use quorumline_store::ReadAt;
use tokio::runtime::Handle;
use tokio::time::timeout;

use super::path::Path;
use crate::appends::limits::RESULTS_WAIT_MAX;
use crate::position::Position;
use crate::role::{Reply, Role, with_summary};
use crate::store_reader::StoreReader;
use crate::txn::{Outline, any_expired, fetch, withhold_unreadable};

const UNREAD: &str = "unable to read the results of a transaction that was applied";

pub fn has_reads(txn: &Txn) -> bool {
    txn.any_op(&|op| match op {
        op::Kind::Put(put) => put.with_previous,
        op::Kind::Delete(delete) => delete.with_previous || delete.limit > 0,
        op::Kind::Read(_) | op::Kind::Txn(_) => true,
    })
}

pub struct Results {
    pub role: Arc<dyn Role>,
    pub position: Position,
    pub reader: StoreReader,
}

impl Results {
    /// A follower's source has made the reads. An invalid transaction is refused before its answer needs any.
    pub fn with_reads(
        self: &Arc<Self>,
        caller: &Caller,
        forwarded_for: &str,
        txn: &Txn,
        reply: Reply,
    ) -> Reply {
        let outline = (has_reads(txn) && !self.role.forwards()).then(|| Outline::of(txn));
        let Some(Ok(outline)) = outline else { return reply };
        let Ok(Path { author, .. }) = Path::of(caller, forwarded_for) else { return reply };
        let (results, caller, runtime) = (self.clone(), caller.clone(), Handle::current());
        let held = caller.charge(outline.memory_bytes());
        Box::new(move |result| match result {
            Err(refusal) => reply(Err(refusal)),
            // This runs on a thread that votes or applies.
            Ok(response) => {
                let _in_runtime = runtime.enter();
                caller.clone().spawn(async move {
                    reply(results.add_reads(&caller, &author, &outline, response).await);
                    drop(held);
                });
            }
        })
    }

    /// If we cannot make the reads, the caller tries another replica under the same ID.
    ///
    /// The log has judged the author's rights, but they are checked again. An admin may write rights that it cannot read. And an
    /// outcome is found by a fingerprint, which a caller could forge for a transaction with other reads.
    async fn add_reads(
        &self,
        caller: &Caller,
        author: &ServiceName,
        outline: &Outline,
        mut response: AppendResponse,
    ) -> Result<AppendResponse, Error> {
        let Some(txn) = &mut response.txn else { return Ok(response) };
        if outline.has_reads(txn) {
            let applied = timeout(RESULTS_WAIT_MAX, self.position.reached(response.as_of)).await;
            applied.map_err(|_| errors::outcome_unknown(UNREAD))?;
            let seen = ReadAt::resuming(txn.results[0].position);
            fetch(&self.reader, caller, outline, txn, seen)
                .await
                .map_err(|_| errors::outcome_unknown(UNREAD))?;
            // A store that has just caught up has yet to fetch the past that its peers have.
            let status = || self.role.store().status();
            if any_expired(txn) && status().missing > status().lost {
                return Err(errors::outcome_unknown(UNREAD));
            }
            let rights =
                caller.check_key().and(with_summary(self.role.store(), |summary| summary.rights(author)));
            withhold_unreadable(outline, txn, &rights.map_err(|_| errors::outcome_unknown(UNREAD))?);
        }
        Ok(response)
    }
}
