//! Reading keys and ranges. Every answer says at which position it was true.

use std::time::SystemTime;

use bytes::Bytes;
use quorumline_api::{
    self as api, GetRequest, GetResponse, ListRequest, ListResponse, ReadRequest, ReadResponse,
    answer::Response, call::Request,
};

use crate::{Client, Error, limits::LIST_RESTARTS_MAX};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Consistency {
    /// Includes every append acknowledged before the read began. Takes a round trip to a majority.
    #[default]
    Linearizable,
    /// Whatever one replica has, but never less than this session has already seen.
    Stale,
}

/// A part of the log: `Range::from(1).limit(100).prefix("flags/")`.
#[derive(Clone, Debug, Default)]
#[must_use]
pub struct Range(ReadRequest);

/// From a position on; from 0 is from the first that is still kept.
impl From<u64> for Range {
    fn from(from: u64) -> Self {
        Self(ReadRequest { from, ..ReadRequest::default() })
    }
}

impl Range {
    /// From the first entry of this time or later.
    pub fn since(time: std::time::SystemTime) -> Self {
        Self(ReadRequest { from_time_ms: crate::read::unix_ms(time), ..ReadRequest::default() })
    }

    pub fn limit(self, limit: u32) -> Self {
        Self(ReadRequest { limit, ..self.0 })
    }

    /// Entries then have their author, time and revision.
    pub fn with_meta(self) -> Self {
        Self(ReadRequest { with_meta: true, ..self.0 })
    }

    /// Only entries whose keys begin with this.
    pub fn prefix(self, prefix: impl Into<String>) -> Self {
        Self(ReadRequest { prefix: prefix.into(), ..self.0 })
    }
}

impl Client {
    /// The latest entry of a key.
    pub async fn get(&self, key: impl Into<String>, consistency: Consistency) -> Result<GetResponse, Error> {
        let request = GetRequest {
            key: key.into(),
            consistency: self.demand(consistency),
            with_epochs: false,
            ..Default::default()
        };
        let Response::Get(response) = self.ask(Request::Get(request)).await? else { return Err(mismatch()) };
        Ok(response)
    }

    /// The start of a range, as much as fits one response. Its `next` says where to go on.
    pub async fn read(&self, range: Range, consistency: Consistency) -> Result<ReadResponse, Error> {
        let request = ReadRequest { consistency: self.demand(consistency), ..range.0 };
        let Response::Read(response) = self.ask(Request::Read(request)).await? else {
            return Err(mismatch());
        };
        Ok(response)
    }

    /// The latest entry of every key with a prefix, all as of one position.
    pub async fn list(&self, prefix: &str, consistency: Consistency) -> Result<ListResponse, Error> {
        for _ in 0..LIST_RESTARTS_MAX {
            match self.list_once(prefix, consistency).await {
                Err(Error::PageExpired) => {}
                result => return result,
            }
        }
        Err(Error::PageExpired)
    }

    async fn list_once(&self, prefix: &str, consistency: Consistency) -> Result<ListResponse, Error> {
        let mut all = self.list_page(prefix, Bytes::new(), consistency).await?;
        while !all.next_page.is_empty() {
            let page = self.list_page(prefix, all.next_page, consistency).await?;
            all.entries.extend(page.entries);
            all.next_page = page.next_page;
        }
        Ok(all)
    }

    /// One page of a listing too large to hold. `page` is empty at first, then the last `next_page`.
    pub async fn list_page(
        &self,
        prefix: &str,
        page: Bytes,
        consistency: Consistency,
    ) -> Result<ListResponse, Error> {
        let request = ListRequest {
            prefix: prefix.into(),
            limit: 0,
            page,
            with_meta: false,
            consistency: self.demand(consistency),
        };
        let Response::List(response) = self.ask(Request::List(request)).await? else {
            return Err(mismatch());
        };
        Ok(response)
    }

    pub(crate) fn demand(&self, consistency: Consistency) -> Option<api::Consistency> {
        Some(api::Consistency { stale: consistency == Consistency::Stale, min_position: self.seen() })
    }

    pub(crate) async fn ask(&self, request: Request) -> Result<Response, Error> {
        let pending = self.start(request, None, self.deadline()).await?;
        let answer = self.finish(pending, None).await;
        self.tell_of_loss().and(answer)
    }
}

pub(crate) fn mismatch() -> Error {
    Error::Unavailable("the answer was of another kind".into())
}

/// Never 0, which on the wire means that there is no time.
pub(crate) fn unix_ms(time: SystemTime) -> u64 {
    let since = time.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default();
    since.as_millis().clamp(1, u64::MAX.into()) as u64
}
