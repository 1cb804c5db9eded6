//! Writing: one atomic batch at a time, or a pipelined stream of them that keeps its order.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use quorumline_api::{
    AppendRequest, AppendResponse, Condition, Write, answer::Response, append_request, call::Request,
};

use crate::{Client, Error, Lease, LeaseId, RequestId, client::Pending, id::Drawn, routing::CallId};

const NO_TOKEN: &str = "a lease's token cannot be 0";

/// Writes that take consecutive positions, all of them or none.
#[derive(Clone, Debug, Default)]
#[must_use]
pub struct Append {
    id: Option<RequestId>,
    /// An earlier call may have sent it under that ID.
    is_retry: bool,
    pub(crate) request: AppendRequest,
    /// The first mistake made in building it. On the wire an empty key or a token of 0 means "none", so
    /// the cluster could not tell an unset variable from a choice.
    mistake: Option<&'static str>,
}

impl Append {
    pub fn new() -> Self {
        Self::default()
    }

    /// Adds an entry with a key, which must not be empty.
    pub fn put(self, key: impl Into<String>, value: impl Into<Bytes>) -> Self {
        self.keyed(Write { key: key.into(), value: value.into(), ..Write::default() })
    }

    /// Adds an entry without a key, which lives only until the log is trimmed.
    pub fn value(self, value: impl Into<Bytes>) -> Self {
        self.with(Write { value: value.into(), ..Write::default() })
    }

    /// Adds an entry that deletes a key.
    pub fn delete(self, key: impl Into<String>) -> Self {
        self.keyed(Write { key: key.into(), delete: true, ..Write::default() })
    }

    /// Writes only if the key's latest entry is at `position`, or for 0, if the key is absent.
    pub fn if_at(mut self, key: impl Into<String>, position: u64) -> Self {
        self.request.conditions.push(Condition { key: key.into(), position });
        self
    }

    pub fn if_absent(self, key: impl Into<String>) -> Self {
        self.if_at(key, 0)
    }

    /// Writes only if the lease is still held at the append's own position. This is the fence.
    pub fn holding(mut self, lease: Lease) -> Self {
        self.request.holding = lease.token;
        self.require(lease.token != 0, NO_TOKEN)
    }

    /// Adds an entry whose key is deleted when the lease ends, unless it has been written again.
    pub fn put_leased(self, key: impl Into<String>, value: impl Into<Bytes>, lease: Lease) -> Self {
        self.keyed(Write { key: key.into(), value: value.into(), lease: lease.token, ..Write::default() })
            .require(lease.token != 0, NO_TOKEN)
    }

    /// Puts a key that is deleted when this lease from [`Client::grant`] ends.
    pub fn put_granted(
        self,
        key: impl Into<String>,
        value: impl Into<Bytes>,
        LeaseId(lease_id): LeaseId,
    ) -> Self {
        self.keyed(Write { key: key.into(), value: value.into(), lease_id, ..Write::default() })
            .require(lease_id != 0, "a lease's ID cannot be 0")
    }

    /// Adds an entry whose key is deleted after `ttl`, from one second to 366 days, unless it has been written again.
    pub fn put_expiring(self, key: impl Into<String>, value: impl Into<Bytes>, ttl: Duration) -> Self {
        let ttl_ms = ttl.as_millis().clamp(1, u64::MAX.into()) as u64;
        self.keyed(Write { key: key.into(), value: value.into(), ttl_ms, ..Write::default() })
    }

    /// Uses an ID from [`Client::request_id`] or [`Error::OutcomeUnknown`]. However often the same
    /// append is sent under one ID, it is written once at most and gets the same outcome.
    ///
    /// Sets the request ID, to retry an earlier call safely. The client cannot know what became of that call. So unless
    /// the cluster gives the ID's outcome, a failure is [`Error::OutcomeUnknown`], even if this call sent nothing.
    pub fn with_id(self, id: RequestId) -> Self {
        Self { id: Some(id), is_retry: true, ..self }
    }

    /// Like [`Self::with_id`], but the caller vouches that nothing was ever sent under this ID. A failure then
    /// speaks only of this call.
    pub fn with_unsent_id(self, id: RequestId) -> Self {
        Self { id: Some(id), is_retry: false, ..self }
    }

    pub(crate) fn without_id(self) -> Self {
        Self { id: None, is_retry: false, ..self }
    }

    pub(crate) fn of(operation: append_request::Operation) -> Self {
        Self {
            request: AppendRequest { operation: Some(operation), ..AppendRequest::default() },
            ..Self::default()
        }
    }

    fn keyed(mut self, write: Write) -> Self {
        self = self.require(!write.key.is_empty(), "a key cannot be empty");
        self.with(write)
    }

    fn with(mut self, write: Write) -> Self {
        // Most appends have one write, and a vector's first push would make room for four.
        self.request.writes.reserve_exact(usize::from(self.request.writes.is_empty()));
        self.request.writes.push(write);
        self
    }

    pub(crate) fn require(mut self, holds: bool, mistake: &'static str) -> Self {
        self.mistake = self.mistake.or((!holds).then_some(mistake));
        self
    }

    fn check(&self) -> Result<(), Error> {
        self.mistake.map_or(Ok(()), |mistake| Err(Error::Invalid(mistake.into())))
    }

    fn into_request(self, id: RequestId, after: u64) -> Request {
        Request::Append(AppendRequest { id: Some(id.into()), after, ..self.request })
    }
}

impl Client {
    /// Returns the position of the first write, once the batch is on a majority of disks.
    /// Dropping the future does not take the append back.
    pub async fn append(&self, append: Append) -> Result<u64, Error> {
        Ok(self.submit(append).await?.position)
    }

    pub(crate) async fn submit(&self, append: Append) -> Result<AppendResponse, Error> {
        append.check()?;
        let deadline = self.deadline();
        let id = match append.id {
            Some(id) => id,
            None => self.request_id_by(deadline).await?,
        };
        let is_retry = append.is_retry;
        match self.start(append.into_request(id, 0), None, deadline).await {
            Ok(mut pending) => {
                pending.is_retry = is_retry;
                self.response_of(pending, id).await
            }
            Err(error @ Error::Unavailable(_)) if is_retry => {
                Err(Error::OutcomeUnknown { id, reason: error.to_string() })
            }
            Err(error) => Err(error),
        }
    }

    /// A stream whose appends enter the log in the order sent, through any failover.
    pub fn ordered(&self) -> OrderedStream {
        OrderedStream { client: self.clone(), last: None, has_outcome: Arc::default() }
    }

    async fn response_of(&self, pending: Pending, id: RequestId) -> Result<AppendResponse, Error> {
        let Response::Append(appended) = self.finish(pending, Some(id)).await? else {
            return Err(Error::OutcomeUnknown { id, reason: "the answer was of another kind".into() });
        };
        Ok(appended)
    }
}

/// Sends appends without waiting for each other's answers. None is written unless the one before it
/// has its outcome; a failed condition counts as one. After any other error, start a new stream.
pub struct OrderedStream {
    client: Client,
    last: Option<(Drawn, CallId)>,
    /// The last append has its outcome, so the next need not name it.
    has_outcome: Arc<AtomicBool>,
}

impl OrderedStream {
    /// Sends an append, waiting only while too many bytes are in flight. The returned future gives its position.
    pub async fn send(
        &mut self,
        append: Append,
    ) -> Result<impl Future<Output = Result<u64, Error>> + use<>, Error> {
        self.submit(append, |response| response.position).await
    }

    /// Like [`Self::send`], for a transaction. The future gives the log's revision after it.
    pub async fn txn(
        &mut self,
        txn: quorumline_api::Txn,
    ) -> Result<impl Future<Output = Result<u64, Error>> + use<>, Error> {
        self.submit(txn.into(), |response| response.revision).await
    }

    /// Like [`Self::send`], for [`Client::skip_to_revision`].
    pub async fn skip_to_revision(
        &mut self,
        revision: u64,
    ) -> Result<impl Future<Output = Result<u64, Error>> + use<>, Error> {
        let skip = Append::of(append_request::Operation::SkipToRevision(revision));
        self.submit(skip, |response| response.revision).await
    }

    async fn submit(
        &mut self,
        append: Append,
        result: fn(AppendResponse) -> u64,
    ) -> Result<impl Future<Output = Result<u64, Error>> + use<>, Error> {
        if append.id.is_some() {
            return Err(Error::Invalid("an ordered stream makes its own request IDs".into()));
        }
        append.check()?;
        let deadline = self.client.deadline();
        let position = self.client.recent_position(deadline).await?;
        self.last.take_if(|(last, _)| last.may_be_forgotten(position) && self.has_outcome.load(Relaxed));
        let drawn @ Drawn { id, .. } = Drawn::after(self.last.map(|(last, _)| last), position);
        let request = append.into_request(id, id.sequence - 1);
        let pending = self.client.start(request, self.last.map(|(_, call)| call), deadline).await?;
        (self.last, self.has_outcome) = (Some((drawn, pending.call)), Arc::default());
        let (client, has_outcome) = (self.client.clone(), self.has_outcome.clone());
        Ok(async move {
            let response = client.response_of(pending, id).await;
            has_outcome.store(matches!(response, Ok(_) | Err(Error::ConditionFailed { .. })), Relaxed);
            response.map(result)
        })
    }
}
