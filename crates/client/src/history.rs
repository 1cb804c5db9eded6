//! The keys' past: reading it, returning to it, and saying how long to keep it.

use std::time::{Duration, SystemTime};

use bytes::Bytes;
use quorumline_api::append_request::Operation;
use quorumline_api::{
    HistoryRequest, HistoryResponse, Keys, QueryRequest, ReadOp, Retain, RollBack, StreamInfo,
    StreamsRequest, Txn, answer::Response, call::Request, roll_back::To,
};

use crate::read::{mismatch, unix_ms};
use crate::{Append, Client, Consistency, Error, Range};

/// A moment of the log.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Past {
    Position(u64),
    Time(SystemTime),
}

/// How much of a prefix's history is kept. Entries go once they are beyond either limit.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Retention {
    /// At least 64 KiB. All of it counts against the owner's quota.
    pub bytes: u64,
    pub age: Option<Duration>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RolledBack {
    /// How many keys were put or deleted.
    pub changed_keys: u64,
    /// A position that includes those changes.
    pub as_of: u64,
}

impl Append {
    /// Gives these keys the values that they had at `to`, unless one has been written since the position `seen`.
    pub fn roll_back(keys: impl Into<Keys>, to: Past, seen: u64) -> Self {
        let to = match to {
            Past::Position(position) => To::ToPosition(position),
            Past::Time(time) => To::ToTimeMs(unix_ms(time)),
        };
        Self::of(Operation::RollBack(Box::new(RollBack {
            keys: Some(keys.into()),
            to: Some(to),
            seen_position: Some(seen),
            plan: None,
        })))
    }

    /// Has a rollback to a position make these puts and deletes, in place of those that the replica would find.
    pub fn with_plan(mut self, changes: impl IntoIterator<Item = quorumline_api::Op>) -> Self {
        if let Some(Operation::RollBack(wish)) = &mut self.request.operation {
            wish.plan = Some(changes.into_iter().fold(Txn::new(), Txn::then));
        }
        self
    }
}

impl Client {
    /// A position at which these keys were as they were at that moment, for [`Self::query`].
    pub async fn position_of(&self, keys: Keys, past: Past, consistency: Consistency) -> Result<u64, Error> {
        self.position_of_all([keys], past, consistency).await
    }

    /// Like [`Self::position_of`], with one position that is right for all of these keys.
    pub async fn position_of_all(
        &self,
        all: impl IntoIterator<Item = Keys>,
        past: Past,
        consistency: Consistency,
    ) -> Result<u64, Error> {
        let at_time_ms = match past {
            Past::Position(position) => return Ok(position),
            Past::Time(time) => unix_ms(time),
        };
        let look = |keys| ReadOp { limit: 1, keys_only: true, ..ReadOp::new(keys) };
        let txn = Some(all.into_iter().map(look).fold(Txn::new(), Txn::then));
        let request =
            QueryRequest { txn, consistency: self.demand(consistency), at_time_ms, ..Default::default() };
        let Response::Query(response) = self.ask(Request::Query(request)).await? else {
            return Err(mismatch());
        };
        Ok(response.position)
    }

    /// Where to read or subscribe from, to get this prefix's entries of that time and later.
    pub async fn position_since(&self, prefix: &str, time: SystemTime) -> Result<u64, Error> {
        self.start_of(Range::since(time), prefix).await
    }

    pub(crate) async fn start_of(&self, range: Range, prefix: &str) -> Result<u64, Error> {
        let page = self.read(range.limit(1).prefix(prefix), Consistency::Linearizable).await?;
        Ok(page.entries.first().map_or(page.next, |entry| entry.position))
    }

    /// A page of a key's puts and deletes, newest first. `at` is `None` at first, and then the last page's `next_at`.
    /// A `limit` of 0 leaves the page's size to the replica.
    pub async fn history(
        &self,
        key: impl AsRef<[u8]>,
        at: Option<u64>,
        limit: u32,
        consistency: Consistency,
    ) -> Result<HistoryResponse, Error> {
        let (key, consistency) = (Bytes::copy_from_slice(key.as_ref()), self.demand(consistency));
        let request = HistoryRequest { key, at_position: at, limit, consistency, forwards: 0 };
        let Response::History(response) = self.ask(Request::History(request)).await? else {
            return Err(mismatch());
        };
        Ok(response)
    }

    /// Commits an [`Append::roll_back`].
    pub async fn roll_back(&self, append: Append) -> Result<RolledBack, Error> {
        if !matches!(append.request.operation, Some(Operation::RollBack(_))) {
            return Err(Error::Invalid("this append is no rollback".into()));
        }
        let response = self.submit(append).await?;
        Ok(RolledBack { changed_keys: response.changed_keys, as_of: response.as_of })
    }

    /// Deletes a key, and has every replica and follower erase its earlier values. It takes an admin of the key.
    /// Returns the position of the delete.
    pub async fn purge(&self, key: impl AsRef<[u8]>) -> Result<u64, Error> {
        self.append(Append::of(Operation::Purge(Bytes::copy_from_slice(key.as_ref())))).await
    }

    /// Makes a prefix a stream, or changes its retention. It keeps what is written from now on.
    pub async fn retain(&self, prefix: &str, retention: Retention) -> Result<(), Error> {
        self.submit(Append::of_retention(prefix, Some(retention))).await.map(drop)
    }

    /// Leaves a stream's entries to the log's own trimming. Its keys stay.
    pub async fn stop_retaining(&self, prefix: &str) -> Result<(), Error> {
        self.submit(Append::of_retention(prefix, None)).await.map(drop)
    }

    /// The streams that have some of the keys with this prefix, and that this service may read.
    pub async fn streams(&self, prefix: &str) -> Result<Vec<StreamInfo>, Error> {
        let request = Request::Streams(StreamsRequest { prefix: prefix.into(), ..Default::default() });
        let Response::Streams(response) = self.ask(request).await? else { return Err(mismatch()) };
        Ok(response.streams)
    }
}

impl Append {
    /// For the command, which adds a condition.
    #[doc(hidden)]
    pub fn of_retention(prefix: &str, retention: Option<Retention>) -> Self {
        // A 0 is refused like any number that is too small, and is not taken for none.
        let age = retention.and_then(|it| it.age);
        let age_ms = age.map_or(0, |age| age.as_millis().clamp(1, u64::MAX.into()) as u64);
        let bytes = retention.map_or(0, |it| it.bytes.max(1));
        Self::of(Operation::Retain(Retain { prefix: prefix.into(), bytes, age_ms }))
    }
}
