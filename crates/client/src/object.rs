//! Values of up to 256 MiB, which are published and read whole. The replica splits and joins them.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use quorumline_api::object::OBJECT_BYTES_MAX;
use quorumline_api::objects_client::ObjectsClient;
use quorumline_api::{self as api, Code, GetObjectRequest, Meta, ObjectInfo, PutObjectRequest, Txn, Upload};
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, timeout};
use tonic::transport::Channel;

use crate::limits::{STRAY_CLAIMS_MAX, backoff};
use crate::net::driver::View;
use crate::net::input::Input;
use crate::{Append, Client, Consistency, Error, Lease, Past, RequestId};

const MESSAGE_BYTES: usize = 64 << 10;
/// A transfer that makes no progress for this long begins again, and then bears twice as much, since the network may be slow.
const STALL_MIN: Duration = Duration::from_secs(10);

/// Dropping it notes the claim, if there still is one, as stray.
struct Unanswered<'a>(&'a Client, Option<(String, RequestId)>);

impl Drop for Unanswered<'_> {
    fn drop(&mut self) {
        let mut strays = self.0.shared.stray_claims.lock();
        strays.extend(self.1.take());
        if strays.len() > STRAY_CLAIMS_MAX {
            strays.pop_front();
        }
    }
}

/// What an attempt shares with [`Client::transfer`].
struct Attempt {
    progress: Notify,
    source: usize,
    /// The followers that do not keep the key.
    lacking: Vec<usize>,
}

/// The favourite, unless that lacks the key. Then it is the nearest other that serves, if there is any.
fn source_in(view: &View, lacking: &[usize]) -> usize {
    let rank = |&other: &usize| {
        let (is_down, prospect) = (view.for_calls(other).is_none(), view.prospects[other]);
        (other != view.favourite, is_down, prospect.is_failing, prospect.distance)
    };
    (0..view.links.len()).filter(|other| !lacking.contains(other)).min_by_key(rank).unwrap_or(view.favourite)
}

/// One version of an object.
#[derive(Clone, Debug, PartialEq)]
pub struct Object {
    pub position: u64,
    pub meta: Meta,
    pub data: Bytes,
}

/// An upload: `PutObject::new("routes/table", data).if_at(position)`.
#[derive(Clone, Debug)]
#[must_use]
pub struct PutObject {
    upload: Upload,
    holding: Option<Lease>,
    data: Bytes,
}

impl PutObject {
    pub fn new(key: impl Into<String>, data: impl Into<Bytes>) -> Self {
        Self { upload: Upload { key: key.into(), ..Upload::default() }, holding: None, data: data.into() }
    }

    /// Publishes only if the key's latest entry is at `position`, or for 0, if the key is absent.
    pub fn if_at(mut self, position: u64) -> Self {
        self.upload.if_at = Some(position);
        self
    }

    /// Publishes only if the lease is still held then.
    pub fn holding(self, lease: Lease) -> Self {
        Self { holding: Some(lease), ..self }
    }
}

impl Client {
    /// Returns the new version's position. If a replica fails, the upload begins again at another.
    /// [`Error::ConditionFailed`] can also mean that another upload of the key has begun since.
    pub async fn put_object(&self, PutObject { upload, holding, data }: PutObject) -> Result<u64, Error> {
        if data.len() as u64 > OBJECT_BYTES_MAX {
            return Err(Error::Invalid(format!("an object may have up to {OBJECT_BYTES_MAX} bytes")));
        }
        if holding.is_some_and(|lease| lease.token == 0) {
            return Err(Error::Invalid("a lease's token cannot be 0".into()));
        }
        let id = self.request_id().await?;
        let upload = Upload { id: id.to_string(), holding: holding.map_or(0, |lease| lease.token), ..upload };
        self.stop_stray_claims(&upload.key).await?;
        let mut unanswered = Unanswered(self, Some((upload.key.clone(), id)));
        let claimed = self.claim(&upload).await;
        unanswered.1.take_if(|_| !matches!(claimed, Err(Error::Unavailable(_))));
        claimed?;
        // Only an attempt that has sent its last message can have published.
        let has_sent_all = Arc::new(AtomicBool::new(false));
        let attempt = |channel, ours: Arc<Attempt>| {
            let (mut upload, data, count) =
                (Some(upload.clone()), data.clone(), data.len() / MESSAGE_BYTES + 1);
            let has_sent_all = has_sent_all.clone();
            let messages = (0..count).map(move |index| {
                has_sent_all.fetch_or(index + 1 == count, Relaxed);
                ours.progress.notify_one();
                let data = data.slice(index * MESSAGE_BYTES..data.len().min((index + 1) * MESSAGE_BYTES));
                PutObjectRequest { upload: upload.take(), data, last: index + 1 == count }
            });
            async move { Ok(ObjectsClient::new(channel).put(tokio_stream::iter(messages)).await?.into_inner()) }
        };
        match self.transfer(&upload.key, Consistency::Stale, |_| false, attempt).await {
            Ok(ObjectInfo { position, as_of, .. }) => {
                self.shared.seen.raise(as_of);
                Ok(position)
            }
            Err((error, true)) if has_sent_all.load(Relaxed) => {
                Err(Error::OutcomeUnknown { id, reason: error.to_string() })
            }
            Err((error, _)) => Err(error),
        }
    }

    /// A claim that arrived late would end a later upload. It cannot once another request has taken its ID.
    async fn stop_stray_claims(&self, key: &str) -> Result<(), Error> {
        let next = || self.shared.stray_claims.lock().iter().find(|(of, _)| of == key).map(|(_, id)| *id);
        while let Some(id) = next() {
            match self.append(Append::from(Txn::new()).with_unsent_id(id)).await {
                Err(Error::OutcomeUnknown { reason, .. } | Error::Unavailable(reason)) => {
                    return Err(Error::Unavailable(reason));
                }
                _ => self.shared.stray_claims.lock().retain(|(_, other)| *other != id),
            }
        }
        Ok(())
    }

    /// No data is sent before the key is claimed. So whatever we write to the key later ends every attempt of this upload.
    async fn claim(&self, upload: &Upload) -> Result<(), Error> {
        let attempt = |channel, _| {
            let upload = Some(Upload { claim_only: true, ..upload.clone() });
            let message = tokio_stream::once(PutObjectRequest { upload, ..PutObjectRequest::default() });
            async move { Ok(ObjectsClient::new(channel).put(message).await?.into_inner().as_of) }
        };
        let claimed = self.transfer(&upload.key, Consistency::Stale, |_| false, attempt).await;
        self.shared.seen.raise(claimed.map_err(|(error, _)| error)?);
        Ok(())
    }

    /// `None` if the key is absent.
    pub async fn get_object(&self, key: &str, consistency: Consistency) -> Result<Option<Object>, Error> {
        self.download(GetObjectRequest { key: key.into(), ..Default::default() }, consistency).await
    }

    pub async fn get_object_at(&self, key: &str, past: Past) -> Result<Option<Object>, Error> {
        let at_position = Some(self.position_of(key.into(), past, Consistency::Linearizable).await?);
        let request = GetObjectRequest { key: key.into(), at_position, ..Default::default() };
        self.download(request, Consistency::Linearizable).await
    }

    /// Waits until the object is no longer the version at `position`, or for 0, no longer absent. Returns the latest then.
    /// After a restore it ends with [`Error::WrongCluster`].
    pub async fn next_object(&self, key: &str, position: u64) -> Result<Option<Object>, Error> {
        let request = GetObjectRequest { key: key.into(), unless_at: Some(position), ..Default::default() };
        self.unless_refused(self.download(request, Consistency::Stale)).await
    }

    pub async fn delete_object(&self, key: &str) -> Result<(), Error> {
        self.txn(Txn::delete_object(key)).await.map(drop)
    }

    async fn download(
        &self,
        request: GetObjectRequest,
        consistency: Consistency,
    ) -> Result<Option<Object>, Error> {
        let attempt = |channel, ours: Arc<Attempt>| {
            let request = GetObjectRequest { consistency: self.demand(consistency), ..request.clone() };
            let driver = &self.shared.driver;
            let replica = self.pinned.unwrap_or(ours.source);
            let (mut view, connection) = (driver.view.clone(), driver.view.borrow().for_calls(replica));
            async move {
                let is_wait = request.unless_at.is_some();
                let mut responses = ObjectsClient::new(channel).get(request).await?.into_inner();
                let (mut info, mut data) = (None, Vec::new());
                loop {
                    // Our call would keep a connection open that the link has given up.
                    let is_replaced =
                        async { drop(view.wait_for(|view| view.for_calls(replica) != connection).await) };
                    let response = tokio::select! {
                        response = responses.message() => response?,
                        () = is_replaced, if is_wait && info.is_none() => return Ok(None),
                    };
                    let Some(response) = response else { break };
                    ours.progress.notify_one();
                    info = info.or(response.info);
                    // A follower that is cut off sends heartbeats too. Only the router's probes show that another node is better.
                    if info.is_none() {
                        driver.inputs.hint(Input::Doubt(Some(ours.source)));
                        if source_in(&driver.view.borrow(), &ours.lacking) != ours.source {
                            return Ok(None);
                        }
                    }
                    data.extend_from_slice(&response.data);
                }
                let whole = info.filter(|info| info.size == data.len() as u64);
                whole
                    .map(|info| Some((info, data)))
                    .ok_or_else(|| api::Error::new(Code::Unavailable, "the object was cut short"))
            }
        };
        // The version was replaced and given up while we read it.
        let is_outdated = |code| code == Code::Trimmed && request.at_position.is_none();
        let (info, data) = loop {
            let found = self.transfer(&request.key, consistency, is_outdated, attempt).await;
            self.tell_of_loss()?;
            if let Some(found) = found.map_err(|(error, _)| error)? {
                break found;
            }
        };
        self.shared.seen.raise(info.as_of);
        self.tell_of_loss()?;
        let ObjectInfo { position, meta, .. } = info;
        Ok((position > 0).then(|| Object { position, meta: meta.unwrap_or_default(), data: data.into() }))
    }

    /// Repeats a transfer until it succeeds, fails for good, or has been failing for all of the client's patience.
    /// With an error comes whether an attempt may have taken effect.
    async fn transfer<T, F: Future<Output = Result<T, api::Error>>>(
        &self,
        key: &str,
        consistency: Consistency,
        is_passing: impl Fn(Code) -> bool,
        attempt: impl Fn(Channel, Arc<Attempt>) -> F,
    ) -> Result<T, (Error, bool)> {
        let (mut stall, mut failures, mut in_doubt, mut deadline) = (STALL_MIN, 0, false, self.deadline());
        let mut lacking = Vec::new();
        let addresses = self.pinned.map_or(self.shared.config.addresses.len(), |_| 1);
        loop {
            // A call on the pipeline is what moves the client to a replica that answers, and that has its history.
            if let Err(error @ (Error::Unavailable(_) | Error::WrongCluster(_))) =
                self.get(key, consistency).await
            {
                return Err((error, in_doubt));
            }
            let source = source_in(&self.shared.driver.view.borrow(), &lacking);
            let ours = Arc::new(Attempt { progress: Notify::new(), source, lacking: lacking.clone() });
            let channel = match lacking.is_empty() {
                true => Ok(self.channel().await.map_err(|error| (error, in_doubt))?),
                false => self.via(source).channel().await,
            };
            let attempt = async {
                let channel =
                    channel.map_err(|error| api::Error::new(Code::Unavailable, error.to_string()))?;
                attempt(channel, ours.clone()).await
            };
            let (mut attempt, began) = (std::pin::pin!(attempt), Instant::now());
            let error = loop {
                tokio::select! {
                    result = &mut attempt => match result {
                        Ok(done) => return Ok(done),
                        Err(error) => break error,
                    },
                    waited = timeout(stall, ours.progress.notified()) => match waited {
                        // Reset the limits after progress, since a watch may have been healthy for days.
                        Ok(()) if began.elapsed() > STALL_MIN => (failures, deadline) = (0, self.deadline()),
                        Ok(()) => {}
                        Err(_) => {
                            stall *= 2;
                            break api::Error::new(Code::OutcomeUnknown, "the transfer has stalled");
                        }
                    },
                }
            };
            let code = error.code();
            self.shared.seen.raise(error.position_shown());
            if code == Code::IdTooOld {
                self.shared.last_id.lock().take();
            }
            if error.not_kept && lacking.len() + 1 < addresses {
                lacking.push(source);
                continue;
            }
            in_doubt |= code == Code::OutcomeUnknown;
            let is_passing =
                matches!(code, Code::OutcomeUnknown | Code::Unavailable | Code::Busy) || is_passing(code);
            if !is_passing || deadline.is_some_and(|deadline| Instant::now() >= deadline) {
                return Err((error.into(), in_doubt));
            }
            failures += 1;
            sleep(backoff(failures)).await;
        }
    }
}
