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

use crate::limits::backoff;
use crate::net::input::Input;
use crate::{Client, Consistency, Error, Lease, Past};

const MESSAGE_BYTES: usize = 64 << 10;
/// A transfer that makes no progress for this long begins again, and then bears twice as much, since the network may be slow.
const STALL_MIN: Duration = Duration::from_secs(10);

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
        self.claim(&upload).await?;
        // Only an attempt that has sent its last message can have published.
        let has_sent_all = Arc::new(AtomicBool::new(false));
        let attempt = |channel, progress: Arc<Notify>| {
            let (mut upload, data, count) =
                (Some(upload.clone()), data.clone(), data.len() / MESSAGE_BYTES + 1);
            let has_sent_all = has_sent_all.clone();
            let messages = (0..count).map(move |index| {
                has_sent_all.fetch_or(index + 1 == count, Relaxed);
                progress.notify_one();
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

    /// No data is sent before the key is claimed. So whatever we write to the key later ends every attempt of this upload.
    async fn claim(&self, upload: &Upload) -> Result<(), Error> {
        let attempt = |channel, _| {
            let upload = Some(Upload { claim_only: true, ..upload.clone() });
            let message = tokio_stream::once(PutObjectRequest { upload, ..PutObjectRequest::default() });
            async move { Ok(ObjectsClient::new(channel).put(message).await?.into_inner().as_of) }
        };
        match self.transfer(&upload.key, Consistency::Stale, |_| false, attempt).await {
            Ok(as_of) => self.shared.seen.raise(as_of),
            // Release 0.2.0 takes the call for an upload that was cut short. Any other cause will show again.
            Err((Error::Invalid(_), _)) => {}
            Err((error, _)) => return Err(error),
        }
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
    pub async fn next_object(&self, key: &str, position: u64) -> Result<Option<Object>, Error> {
        let request = GetObjectRequest { key: key.into(), unless_at: Some(position), ..Default::default() };
        self.download(request, Consistency::Stale).await
    }

    pub async fn delete_object(&self, key: &str) -> Result<(), Error> {
        self.txn(Txn::delete_object(key)).await.map(drop)
    }

    async fn download(
        &self,
        request: GetObjectRequest,
        consistency: Consistency,
    ) -> Result<Option<Object>, Error> {
        let attempt = |channel, progress: Arc<Notify>| {
            let request = GetObjectRequest { consistency: self.demand(consistency), ..request.clone() };
            let driver = &self.shared.driver;
            let source = driver.view.borrow().favourite;
            async move {
                let mut responses = ObjectsClient::new(channel).get(request).await?.into_inner();
                let (mut info, mut data) = (None, Vec::new());
                while let Some(response) = responses.message().await? {
                    progress.notify_one();
                    info = info.or(response.info);
                    // A follower that is cut off sends heartbeats too. Only the router's probes show that another node is better.
                    if info.is_none() {
                        _ = driver.inputs.try_send(Input::Doubt(None));
                        if driver.view.borrow().favourite != source {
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
            if let Some(found) = found.map_err(|(error, _)| error)? {
                break found;
            }
        };
        self.shared.seen.raise(info.as_of);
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
        attempt: impl Fn(Channel, Arc<Notify>) -> F,
    ) -> Result<T, (Error, bool)> {
        let (mut stall, mut failures, mut in_doubt, mut deadline) = (STALL_MIN, 0, false, self.deadline());
        loop {
            // A call on the pipeline is what moves the client to a replica that answers, and that has its history.
            if let Err(error @ Error::Unavailable(_)) = self.get(key, consistency).await {
                return Err((error, in_doubt));
            }
            let (channel, progress) =
                (self.channel().await.map_err(|error| (error, in_doubt))?, Arc::new(Notify::new()));
            let (mut attempt, began) = (std::pin::pin!(attempt(channel, progress.clone())), Instant::now());
            let error = loop {
                tokio::select! {
                    result = &mut attempt => match result {
                        Ok(done) => return Ok(done),
                        Err(error) => break error,
                    },
                    waited = timeout(stall, progress.notified()) => match waited {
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
