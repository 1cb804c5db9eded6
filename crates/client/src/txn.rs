//! Transactions, and reading ranges of keys with their metadata.

use quorumline_api::append_request::Operation;
use quorumline_api::{
    DeleteOp, Entry, Keys, OpResult, QueryRequest, QueryResponse, ReadOp, Txn, TxnResult, answer::Response,
    call::Request, keys, op,
};

use crate::{Append, Client, Consistency, Error, read::mismatch};

const TXN_LEVELS_MAX: usize = 32;
const TOO_DEEP: &str = "a transaction can have 32 levels";
const EMPTY_BOUND: &str =
    "a prefix or a bound to delete cannot be empty: give `Keys::all` or `Keys::from_key`";

/// What a transaction did.
#[derive(Clone, Debug, PartialEq)]
pub struct Committed {
    /// Whether every comparison held.
    pub succeeded: bool,
    /// One for each operation of the branch that was taken.
    pub results: Vec<OpResult>,
    /// The log's revision afterwards.
    pub revision: u64,
}

/// So that it can be given a request ID, or a lock to be [`Append::holding`].
impl From<Txn> for Append {
    fn from(txn: Txn) -> Self {
        let is_guarded = check_levels(&txn, TXN_LEVELS_MAX).is_ok() && !deletes_by_empty_bound(&txn);
        Self::with_empty_bounds(txn).require(is_guarded, EMPTY_BOUND)
    }
}

impl Append {
    /// A transaction whose deletes may have an empty prefix or bound, which then stands for no bound.
    pub fn with_empty_bounds(txn: Txn) -> Self {
        let is_shallow = check_levels(&txn, TXN_LEVELS_MAX).is_ok();
        Self::of(Operation::Txn(Box::new(txn))).require(is_shallow, TOO_DEEP)
    }
}

impl Client {
    /// Commits a [`Txn`], or an [`Append`] that was made from one. A comparison that fails is no error.
    ///
    /// Commits a transaction, and fetches every page of its results. The transaction has been committed by then, so a
    /// result whose pages cannot be fetched is marked `expired`.
    pub async fn txn(&self, txn: impl Into<Append>) -> Result<Committed, Error> {
        let append = txn.into();
        let Some(Operation::Txn(txn)) = append.request.operation.clone() else {
            return Err(Error::Invalid("this append is no transaction".into()));
        };
        let response = self.submit(append).await?;
        let (mut outcome, mut has_failed) = (*response.txn.unwrap_or_default(), false);
        for (read, result) in
            reads_of(&txn, &mut outcome).into_iter().filter(|(_, it)| !it.next_key.is_empty())
        {
            has_failed = has_failed || self.complete(read, result).await.is_err();
            result.expired |= has_failed;
        }
        let TxnResult { succeeded, results } = outcome;
        Ok(Committed { succeeded, results, revision: response.revision })
    }

    /// Runs a transaction that only compares and reads, as of `at_position` or else the latest. It costs what a read does.
    /// A position within a request, such as the one that a batch returns, stands for that request's last.
    /// The results hold about 2 MiB: see `next_key`, or use [`Self::query_whole`].
    pub async fn query(
        &self,
        txn: Txn,
        at_position: Option<u64>,
        consistency: Consistency,
    ) -> Result<QueryResponse, Error> {
        check_levels(&txn, TXN_LEVELS_MAX)?;
        self.ask_query(
            QueryRequest { txn: Some(txn), at_position, is_next_page: Some(false), ..Default::default() },
            consistency,
        )
        .await
    }

    async fn ask_query(
        &self,
        request: QueryRequest,
        consistency: Consistency,
    ) -> Result<QueryResponse, Error> {
        let request = QueryRequest { consistency: self.demand(consistency), ..request };
        let Response::Query(response) = self.ask(Request::Query(request)).await? else {
            return Err(mismatch());
        };
        Ok(response)
    }

    /// Makes some reads as of one position, and fetches all their pages: up to each one's `limit`, if it has one.
    pub async fn ranges(&self, reads: Vec<ReadOp>, consistency: Consistency) -> Result<QueryResponse, Error> {
        self.query_whole(reads.into_iter().fold(Txn::new(), Txn::then), None, consistency).await
    }

    /// [`Self::query`], and then every page that the response's size has left out.
    pub async fn query_whole(
        &self,
        txn: Txn,
        at_position: Option<u64>,
        consistency: Consistency,
    ) -> Result<QueryResponse, Error> {
        let mut response = self.query(txn.clone(), at_position, consistency).await?;
        for (read, result) in reads_of(&txn, response.txn.get_or_insert_default()) {
            self.complete(read, result).await?;
        }
        Ok(response)
    }

    async fn complete(&self, read: ReadOp, result: &mut OpResult) -> Result<(), Error> {
        let wanted = if read.limit == 0 { usize::MAX } else { read.limit as usize };
        while !result.next_key.is_empty() && result.entries.len() < wanted {
            let rest = ReadOp {
                keys: read.keys.as_ref().map(|keys| keys.from_next(&result.next_key)),
                limit: read.limit.saturating_sub(result.entries.len() as u32),
                keys_only: read.keys_only,
                ..ReadOp::default()
            };
            let (txn, at_position) = (Some(Txn::new().then(rest)), Some(result.position));
            let request =
                QueryRequest { txn, at_position, is_next_page: Some(true), ..QueryRequest::default() };
            let page = only_result(self.ask_query(request, Consistency::Stale).await?)?;
            result.entries.extend(page.entries);
            result.next_key = page.next_key;
        }
        Ok(())
    }

    /// [`Self::ranges`] with one read.
    pub async fn range(&self, read: ReadOp, consistency: Consistency) -> Result<OpResult, Error> {
        only_result(self.ranges(vec![read], consistency).await?)
    }

    /// The latest entry of each key that exists, all as of one position.
    pub async fn get_many(
        &self,
        keys: impl IntoIterator<Item = impl AsRef<[u8]>>,
        consistency: Consistency,
    ) -> Result<Vec<Option<Entry>>, Error> {
        let reads = keys.into_iter().map(|key| ReadOp::new(Keys::one(key))).collect();
        let results = self.ranges(reads, consistency).await?.txn.unwrap_or_default().results;
        Ok(results.into_iter().map(|mut result| result.entries.pop()).collect())
    }

    /// Deletes any number of keys, a thousand in each transaction, and says how many. Readers can see it half done. For all or
    /// nothing, use a [`DeleteOp`]. A failure after the first transaction is [`Error::OutcomeUnknown`]: call it again.
    ///
    /// An empty prefix or bound may be a variable that was never set, and is refused. See [`Keys::all`] and [`Keys::from_key`].
    pub async fn delete_all(&self, mut keys: Keys) -> Result<u64, Error> {
        if has_empty_bound(&keys) {
            return Err(Error::Invalid(EMPTY_BOUND.into()));
        }
        let (mut count, mut last_id) = (0, None);
        loop {
            let delete =
                DeleteOp { limit: quorumline_api::limits::DELETE_STEP_KEYS, ..DeleteOp::new(keys.clone()) };
            let step = async {
                let id = *last_id.insert(self.request_id().await?);
                self.txn(Append::with_empty_bounds(Txn::new().then(delete)).with_unsent_id(id)).await
            };
            let deleted = match (step.await, last_id) {
                (Err(error), Some(id)) if count > 0 => {
                    let reason = format!("{count} keys were deleted, but then: {error}");
                    return Err(Error::OutcomeUnknown { id, reason });
                }
                (committed, _) => committed?.results.pop().ok_or_else(mismatch)?,
            };
            count += deleted.count;
            if !deleted.more {
                return Ok(count);
            }
            if !deleted.last_key.is_empty() {
                keys = keys.from_next(&deleted.last_key);
            }
        }
    }

    /// Gives up reading as of any revision before this one.
    pub async fn compact(&self, revision: u64) -> Result<(), Error> {
        self.submit(Append::of(Operation::Compact(revision))).await.map(drop)
    }

    /// Makes the log's revision at least this, and returns it.
    pub async fn skip_to_revision(&self, revision: u64) -> Result<u64, Error> {
        Ok(self.submit(Append::of(Operation::SkipToRevision(revision))).await?.revision)
    }
}

/// It may come from a variable that was never set.
fn has_empty_bound(keys: &Keys) -> bool {
    match &keys.kind {
        Some(keys::Kind::Range(range)) => {
            range.end.is_empty() || range.start.is_empty() && *keys == Keys::from_key("")
        }
        Some(keys::Kind::Prefix(prefix)) => prefix.is_empty(),
        _ => false,
    }
}

fn deletes_by_empty_bound(txn: &Txn) -> bool {
    txn.then.iter().chain(&txn.otherwise).any(|op| match &op.kind {
        Some(op::Kind::Delete(delete)) => delete.keys.as_ref().is_some_and(has_empty_bound),
        Some(op::Kind::Txn(nested)) => deletes_by_empty_bound(nested),
        _ => false,
    })
}

fn only_result(response: QueryResponse) -> Result<OpResult, Error> {
    response.txn.and_then(|mut txn| txn.results.pop()).ok_or_else(mismatch)
}

/// The results that can have entries, each with the read that gives those.
fn reads_of<'a>(txn: &Txn, result: &'a mut TxnResult) -> Vec<(ReadOp, &'a mut OpResult)> {
    let (ops, mut reads) = (if result.succeeded { &txn.then } else { &txn.otherwise }, Vec::new());
    for (op, result) in ops.iter().zip(&mut result.results) {
        match &op.kind {
            Some(op::Kind::Read(read)) => reads.push((read.clone(), result)),
            Some(op::Kind::Put(put)) => reads.push((ReadOp::new(Keys::one(&put.key)), result)),
            Some(op::Kind::Delete(delete)) => {
                let limit = result.count as u32;
                reads.push((ReadOp { keys: delete.keys.clone(), limit, ..ReadOp::default() }, result));
            }
            Some(op::Kind::Txn(nested)) => reads.extend(reads_of(nested, result.txn.get_or_insert_default())),
            None => {}
        }
    }
    reads
}

/// A replica could not even decode a much deeper transaction, which would break the pipeline for all calls.
fn check_levels(txn: &Txn, levels_left: usize) -> Result<(), Error> {
    let levels_left = levels_left.checked_sub(1).ok_or_else(|| Error::Invalid(TOO_DEEP.into()))?;
    txn.then.iter().chain(&txn.otherwise).try_for_each(|op| match &op.kind {
        Some(op::Kind::Txn(nested)) => check_levels(nested, levels_left),
        _ => Ok(()),
    })
}
