//! Queries: transactions that only compare and read. They wait like any read, and write nothing to the log.

use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;

use quorumline_api::{Code, Error, QueryRequest, QueryResponse, answer::Response, call::Request};
use quorumline_follower::Prefixes;
use quorumline_port::errors::{self, invalid};
use quorumline_port::{Caller, traffic};
use quorumline_state::{Keys, Machine, Op, Step, Txn};
use quorumline_store::{Point, ReadAt, Store};

use super::lacking::{ask_source, mismatch};
use super::present::read_present;
use super::reads::Reads;
use super::role::{staleness_ms, with_machine};
use super::settling::settle;
use super::txn::{Outline, any_expired, evaluate, fetch, translate};

impl Reads {
    pub async fn query(&self, caller: &Caller, request: QueryRequest) -> Result<QueryResponse, Error> {
        let with_recent = request.with_recent;
        let key = traffic::KeyStart::of(request.txn.as_ref().map_or(&[][..], |txn| txn.first_key()));
        let response =
            caller.counted(traffic::Kind::Range, key, || self.answer_query(caller, request)).await?;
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
        let for_source = self.role.forwards().then(|| txn.clone());
        let (outline, txn) = (Outline::of(&txn)?, translate::txn(txn)?);
        txn.validate().map_err(invalid)?;
        if !txn.is_read_only() {
            return Err(invalid("a query cannot put or delete: send it as an append"));
        }
        let prefixes = Prefixes::new(txn.all_read().map(|keys| keys.text_prefix()));
        let _held = caller.charge(2 * outline.memory_bytes() + txn.payload_bytes());
        let (is_past, is_keyless) = ((at_position, at_time_ms) != (None, 0), prefixes.as_slice().is_empty());
        if self.passes_on(prefixes.as_slice()) || is_past && self.role.as_proxy().is_some() {
            let when = QueryRequest { at_position, at_time_ms, is_next_page, ..QueryRequest::default() };
            let query = Request::Query(QueryRequest { txn: for_source, consistency, forwards, ..when });
            return match Box::pin(self.read_at_source(caller, prefixes.as_slice(), query)).await? {
                Response::Query(response) => Ok(response),
                _ => Err(mismatch()),
            };
        }
        // A position that was seen elsewhere is worth the same short wait as a session's.
        let consistency = consistency.map(|mut it| {
            it.min_position = it.min_position.max(at_position.filter(|_| it.stale).unwrap_or(0));
            it
        });
        let _place = self.prepare_all(caller, prefixes.as_slice(), consistency).await?;
        let staleness_ms = staleness_ms(&*self.role);
        self.authorize_early(caller, prefixes.as_slice())?;

        if let Some(position) = at_position {
            self.check_has_position(position)?;
        } else if at_time_ms != 0 {
            Box::pin(settle(&*self.role, &self.barriers, caller, at_time_ms, forwards)).await?;
        }
        let txn = Arc::new(txn);
        let mut response = if is_past {
            let when =
                QueryRequest { at_position, at_time_ms, is_next_page, forwards, ..QueryRequest::default() };
            Box::pin(self.query_past(caller, &outline, &txn, when)).await
        } else {
            self.query_present(caller, &outline, &txn).await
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
            // A source of release 0.3.0 would guess.
            let is_next_page = is_next_page.or(response.is_ok().then_some(false));
            let ask = |forwards, consistency| {
                let when = QueryRequest { at_position, at_time_ms, is_next_page, ..QueryRequest::default() };
                Request::Query(QueryRequest { txn: for_source, consistency, forwards, ..when })
            };
            match ask_source(&*self.role, caller, forwards, ask).await {
                Ok(Some(Response::Query(theirs))) if theirs.position <= head => {
                    response = Ok(Box::pin(self.with_revision(caller, theirs)).await?);
                }
                // Without keys the position is the whole answer, and ours may be too early.
                asked if !is_exact && is_keyless => return asked.and(Err(no_exact_position())),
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

    async fn query_present(
        &self,
        caller: &Caller,
        outline: &Outline,
        txn: &Arc<Txn>,
    ) -> Result<QueryResponse, Error> {
        let run = |head: Point, compacted| {
            self.run_query(caller, outline, txn, (head.into(), head.revision()), compacted)
        };
        read_present(self.role.store(), run).await
    }

    /// `when` is the request without its transaction.
    async fn query_past(
        &self,
        caller: &Caller,
        outline: &Outline,
        txn: &Arc<Txn>,
        when: QueryRequest,
    ) -> Result<QueryResponse, Error> {
        let of_point = |point: Point| (point.into(), point.revision());
        let at = match (when.at_position, when.is_next_page) {
            (None, _) => {
                // A position that is asked for without keys is one at which to read any.
                let keys = Some(keys_of(txn)).filter(|keys| !keys.is_empty());
                let keys = keys.unwrap_or_else(|| vec![Keys::Range(Default::default())]);
                of_point(self.locate_time(caller, &keys, when.at_time_ms).await?)
            }
            (Some(position), Some(true)) => {
                let revision =
                    self.reader.read_in_turn(caller, move |store: &Store| store.revision_at(position));
                (ReadAt::resuming(position), revision.await?)
            }
            (Some(position), is_next_page) => {
                let end = self.locate_position(caller, &keys_of(txn), position, when.forwards).await?;
                if is_next_page.is_none() {
                    self.check_unambiguous(caller, &keys_of(txn), position, end).await?;
                }
                of_point(end)
            }
        };
        let compacted = with_machine(self.role.store(), Machine::compacted_revision)?;
        self.run_query(caller, outline, txn, at, compacted).await
    }

    async fn run_query(
        &self,
        caller: &Caller,
        outline: &Outline,
        txn: &Arc<Txn>,
        (at, current): (ReadAt, Option<u64>),
        compacted_revision: u64,
    ) -> Result<QueryResponse, Error> {
        let (steps, position) = (self.choose(caller, txn, at).await?, at.position());
        let compacted = compacted_revision.max(self.acknowledged_compaction.load(SeqCst));
        check_revisions(txn, &mut steps.iter(), current, compacted)
            .map_err(|error| Error { as_of: position, ..error })?;
        let mut results = outline.results(position, &steps);
        fetch(&self.reader, caller, outline, &mut results, at).await?;
        if any_expired(&results) {
            let gone = self.history_gone(&keys_of(txn));
            let is_by_revision = outline.reads_at_revision(&mut results);
            return Err(if is_by_revision { errors::with_hint_to_read_by_position(gone) } else { gone });
        }
        Ok(QueryResponse {
            txn: Some(results),
            position,
            revision: current.unwrap_or(0),
            compacted_revision,
            ..QueryResponse::default()
        })
    }

    /// The steps that the transaction takes there.
    async fn choose(&self, caller: &Caller, txn: &Arc<Txn>, at: ReadAt) -> Result<Vec<Step>, Error> {
        let gone = || self.history_gone(&keys_of(txn));
        let steps = evaluate(&self.reader, caller, txn, at).await;
        steps.map_err(|error| if error.code() == Code::PageExpired { gone() } else { error })
    }
}

fn no_exact_position() -> Error {
    errors::unavailable(
        "a follower that does not know the log's position at that time, and whose source does not answer",
    )
}

fn keys_of(txn: &Txn) -> Vec<Keys> {
    txn.all_read().cloned().collect()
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
