//! Transactions, and reading ranges of keys with their metadata.

use quorumline_api::append_request::Operation;
use quorumline_api::{
    DeleteOp, Entry, Keys, OpResult, QueryRequest, QueryResponse, ReadOp, Txn, TxnResult, answer::Response,
    call::Request,
};

use crate::{Append, Client, Consistency, Error, read::mismatch};

/// How many keys [`Client::delete_all`] deletes in each transaction.
const DELETED_KEYS: u32 = 1000;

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
        Self::of(Operation::Txn(Box::new(txn)))
    }
}

impl Client {
    /// Commits a [`Txn`], or an [`Append`] that was made from one. A comparison that fails is no error.
    pub async fn txn(&self, txn: impl Into<Append>) -> Result<Committed, Error> {
        let append = txn.into();
        if !matches!(append.request.operation, Some(Operation::Txn(_))) {
            return Err(Error::Invalid("this append is no transaction".into()));
        }
        let response = self.submit(append).await?;
        let TxnResult { succeeded, results } = *response.txn.unwrap_or_default();
        Ok(Committed { succeeded, results, revision: response.revision })
    }

    /// Runs a transaction that only compares and reads, as of `at_position` or else the latest. It costs what a read does.
    pub async fn query(
        &self,
        txn: Txn,
        at_position: Option<u64>,
        consistency: Consistency,
    ) -> Result<QueryResponse, Error> {
        let request = QueryRequest { txn: Some(txn), consistency: self.demand(consistency), at_position };
        let Response::Query(response) = self.ask(Request::Query(request)).await? else {
            return Err(mismatch());
        };
        Ok(response)
    }

    /// Makes some reads as of one position, and fetches all their pages: up to each one's `limit`, if it has one.
    pub async fn ranges(&self, reads: Vec<ReadOp>, consistency: Consistency) -> Result<QueryResponse, Error> {
        let txn = reads.iter().cloned().fold(Txn::new(), Txn::then);
        let mut response = self.query(txn, None, consistency).await?;
        for (read, result) in reads.into_iter().zip(&mut response.txn.get_or_insert_default().results) {
            let wanted = if read.limit == 0 { usize::MAX } else { read.limit as usize };
            while !result.next_key.is_empty() && result.entries.len() < wanted {
                let rest = ReadOp {
                    keys: read.keys.as_ref().map(|keys| keys.from_next(&result.next_key)),
                    limit: read.limit.saturating_sub(result.entries.len() as u32),
                    keys_only: read.keys_only,
                    ..ReadOp::default()
                };
                let page =
                    self.query(Txn::new().then(rest), Some(result.position), Consistency::Stale).await?;
                let page = only_result(page)?;
                result.entries.extend(page.entries);
                result.next_key = page.next_key;
            }
        }
        Ok(response)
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
    /// nothing, use a [`DeleteOp`].
    pub async fn delete_all(&self, mut keys: Keys) -> Result<u64, Error> {
        let mut count = 0;
        loop {
            let delete = DeleteOp { limit: DELETED_KEYS, ..DeleteOp::new(keys.clone()) };
            let deleted = self.txn(Txn::new().then(delete)).await?.results.pop().ok_or_else(mismatch)?;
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

fn only_result(response: QueryResponse) -> Result<OpResult, Error> {
    response.txn.and_then(|mut txn| txn.results.pop()).ok_or_else(mismatch)
}
