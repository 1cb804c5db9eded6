//! Queries: transactions that only compare and read. They wait like any read, and write nothing to the log.

use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;

use bytes::Bytes;
use parking_lot::Mutex;
use quorumline_api::{Code, Error, QueryRequest, QueryResponse, answer::Response, call::Request};
use quorumline_follower::Prefixes;
use quorumline_port::errors::{self, invalid};
use quorumline_port::{Caller, traffic};
use quorumline_state::{KeyRange, Machine, Op, Revisions, Step, Txn};
use quorumline_store::{Keys, Store};

use super::lacking::ask_source;
use super::present::read_present;
use super::reads::Reads;
use super::role::{staleness_ms, with_machine};
use super::txn::{Outline, any_expired, evaluate, fetch, page_start, position_to_read, translate};

impl Reads {
    pub async fn query(&self, caller: &Caller, request: QueryRequest) -> Result<QueryResponse, Error> {
        let with_recent = request.with_recent;
        let response = caller.counted(traffic::Kind::Range, || self.answer_query(caller, request)).await?;
        Ok(QueryResponse {
            recent: if with_recent { self.position.recent() } else { Vec::new() },
            ..response
        })
    }

    async fn answer_query(&self, caller: &Caller, request: QueryRequest) -> Result<QueryResponse, Error> {
        let QueryRequest { txn, consistency, at_position, at_time_ms, forwards, is_next_page, .. } = request;
        if at_position.is_some() && at_time_ms != 0 {
            return Err(invalid("give `at_position` or `at_time_ms`, not both"));
        }
        let txn = txn.ok_or_else(|| invalid("a query needs `txn`"))?;
        let page_start = at_position.filter(|_| is_next_page.is_none()).and_then(|_| page_start(&txn));
        let for_source = self.role.forwards().then(|| txn.clone());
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

        let at_position = match at_position {
            Some(position) if is_next_page != Some(true) => {
                Some(self.resolve(caller, position, page_start).await?)
            }
            at_position => at_position,
        };
        if at_time_ms != 0 && !consistency.unwrap_or_default().stale {
            Box::pin(self.settle(caller, at_time_ms, forwards)).await?;
        }
        let (store, txn) = (self.role.store(), Arc::new(txn));
        let mut response = match (at_position, at_time_ms) {
            (None, 0) => {
                let run = |head, Revisions { current, compacted, .. }| {
                    self.run_query(caller, &outline, &txn, (head, Some(current)), compacted)
                };
                read_present(store, run).await
            }
            (Some(position), _) => Box::pin(self.query_past(caller, &outline, &txn, position)).await,
            (None, _) => match self.find_time(caller, &txn, prefixes.clone(), at_time_ms).await {
                Ok(position) => Box::pin(self.query_past(caller, &outline, &txn, position)).await,
                Err(error) => Err(error),
            },
        };
        // A follower of prefixes does not know the times of the entries that it leaves out.
        let is_exact = at_time_ms == 0 || self.role.check_keeps("").is_ok();
        let source_may_know_more = match &response {
            Ok(found) => found.revision == 0 || !is_exact,
            Err(error) => error.code() == Code::Trimmed,
        };
        if source_may_know_more {
            let head = self.role.store().head().position;
            let at_position = at_position.or((at_time_ms == 0).then_some(head));
            let ask = |forwards, consistency| {
                let when = QueryRequest { at_position, at_time_ms, is_next_page, ..QueryRequest::default() };
                Request::Query(QueryRequest { txn: for_source, consistency, forwards, ..when })
            };
            match ask_source(&*self.role, caller, forwards, ask).await {
                Ok(Some(Response::Query(theirs))) if theirs.position <= head => {
                    response = Ok(Box::pin(self.with_revision(caller, theirs)).await?);
                }
                Ok(_) => {}
                Err(error) => response = response.or(Err(error)),
            }
        }
        let response = response?;
        self.authorize(caller, prefixes.as_slice())?;
        Ok(QueryResponse { staleness_ms: staleness_ms(), ..response })
    }

    /// The source may have the keys and have trimmed the entry, while we have only the entry.
    async fn with_revision(&self, caller: &Caller, theirs: QueryResponse) -> Result<QueryResponse, Error> {
        let QueryResponse { revision: 0, position, .. } = theirs else { return Ok(theirs) };
        let ours = self.reader.read_in_turn(caller, move |store: &Store| store.revision_at(position)).await?;
        Ok(QueryResponse { revision: ours.unwrap_or(0), ..theirs })
    }

    /// Nobody may see a part of a request, and a batch is known by its first position.
    async fn resolve(&self, caller: &Caller, position: u64, page_start: Option<Bytes>) -> Result<u64, Error> {
        self.check_has_position(position)?;
        self.reader
            .read_for(caller, move |store: &Store| position_to_read(store, position, page_start.as_ref()))
            .await
    }

    /// Fails unless the log has stood at this position.
    pub(super) fn check_has_position(&self, position: u64) -> Result<(), Error> {
        let look = |machine: &Machine| (machine.position(), machine.histories().end_of_gap(position));
        match with_machine(self.role.store(), look)? {
            (head, _) if position > head => Err(errors::future_position(position, head)),
            (_, Some(_)) => Err(errors::dropped_position(position)),
            _ => Ok(()),
        }
    }

    async fn find_time(
        &self,
        caller: &Caller,
        txn: &Txn,
        prefixes: Prefixes,
        time_ms: u64,
    ) -> Result<u64, Error> {
        let find =
            move |store: &Store| Ok(store.find_time_of_prefixes(prefixes.as_slice(), time_ms)?.position());
        let before = self.history_gone(txn);
        let (position, after) = (self.reader.read_for(caller, find).await?, self.history_gone(txn));
        // History that was regained meanwhile has not helped the search.
        let gone = std::cmp::max_by_key(before, after, |gone| gone.first_position);
        // A time whose entries are gone resolves to some earlier position. Another reader may have kept that one readable.
        if position < gone.first_position { Err(gone) } else { Ok(position) }
    }

    async fn query_past(
        &self,
        caller: &Caller,
        outline: &Outline,
        txn: &Arc<Txn>,
        position: u64,
    ) -> Result<QueryResponse, Error> {
        self.check_has_position(position)?;
        let compacted = with_machine(self.role.store(), Machine::compacted_revision)?;
        self.run_query(caller, outline, txn, (position, None), compacted).await
    }

    async fn run_query(
        &self,
        caller: &Caller,
        outline: &Outline,
        txn: &Arc<Txn>,
        (position, revision): (u64, Option<u64>),
        compacted_revision: u64,
    ) -> Result<QueryResponse, Error> {
        let (steps, current) = self.choose(caller, txn, position, revision).await?;
        let compacted = compacted_revision.max(self.acknowledged_compaction.load(SeqCst));
        check_revisions(txn, &mut steps.iter(), current, compacted)
            .map_err(|error| Error { as_of: position, ..error })?;
        let mut results = outline.results(position, &steps);
        fetch(&self.reader, caller, outline, &mut results, position).await?;
        if any_expired(&results) {
            return Err(self.history_gone(txn));
        }
        Ok(QueryResponse {
            txn: Some(results),
            position,
            revision: current.unwrap_or(0),
            compacted_revision,
            ..QueryResponse::default()
        })
    }

    /// The steps that the transaction takes at this position, and the revision there if that is known.
    async fn choose(
        &self,
        caller: &Caller,
        txn: &Arc<Txn>,
        position: u64,
        revision: Option<u64>,
    ) -> Result<(Vec<Step>, Option<u64>), Error> {
        let needs_store = revision.is_none() || txn.all_compares().next().is_some();
        let chosen = Arc::new(Mutex::new(None));
        let choose = {
            let (chosen, txn) = (chosen.clone(), txn.clone());
            move |store: &Store| {
                let revision = if revision.is_some() { revision } else { store.revision_at(position)? };
                *chosen.lock() = evaluate(store, &txn, position)?.map(|steps| (steps, revision));
                Ok(())
            }
        };
        let read = match needs_store {
            true => self.reader.read_for(caller, choose).await,
            false => choose(self.role.store()).map_err(errors::unreadable),
        };
        read.map_err(|error| if error.code() == Code::PageExpired { self.history_gone(txn) } else { error })?;
        chosen.lock().take().ok_or_else(errors::too_many_keys)
    }

    /// Another replica may have kept more, and clients look for one when they are told `TRIMMED`.
    fn history_gone(&self, txn: &Txn) -> Error {
        let start_of = |KeyRange { start, end }| {
            self.role.store().history_start(Keys { start: &start, end: end.as_deref() })
        };
        let first_position = txn.all_read().flat_map(|keys| keys.parts()).map(start_of).max().unwrap_or(0);
        let message = format!(
            "the keys as of then are no longer kept; they can be read from position {first_position} on"
        );
        Error { first_position, ..Error::new(Code::Trimmed, message) }
    }
}

/// Only the reads that are reached count.
fn check_revisions(
    txn: &Txn,
    steps: &mut std::slice::Iter<Step>,
    current: Option<u64>,
    compacted: u64,
) -> Result<(), Error> {
    txn.branch(steps.next() == Some(&Step::Chose(true))).iter().try_for_each(|op| match *op {
        Op::Txn(ref nested) => check_revisions(nested, steps, current, compacted),
        Op::Read { revision: Some(wanted), .. } => match current {
            Some(current) if wanted > current => Err(errors::future_revision(current)),
            _ if wanted < compacted => Err(errors::compacted(compacted)),
            None => Err(Error::new(Code::Trimmed, "the revision at that position is no longer known")),
            Some(_) => Ok(()),
        },
        _ => Ok(()),
    })
}
