//! The etcd that is imported. It is only read.

use std::{path::PathBuf, time::Duration};

use anyhow::{Context, Result, anyhow, bail, ensure};
use bytes::Bytes;
use clap::Args;
use futures::{StreamExt, stream};
use quorumline_client::Error;
use quorumline_etcd::mvccpb::{Event, KeyValue, event::EventType};
use quorumline_etcd::pb::{
    self, auth_client::AuthClient, kv_client::KvClient, lease_client::LeaseClient, watch_client::WatchClient,
    watch_request::RequestUnion,
};
use tokio::time::{Instant, sleep, timeout, timeout_at};
use tokio_rustls::TlsConnector;
use tonic::metadata::AsciiMetadataValue;
use tonic::transport::{Channel, Endpoint};
use tonic::{Code, Request, Response, Status, Streaming};

/// In etcd's API this is the first possible key, and as the end of a range it means "no end".
pub const NUL: Bytes = Bytes::from_static(b"\0");
const PAGE_BYTES: usize = 16 << 20;
const PAGE_KEYS_MIN: usize = 100;
/// etcd counts all the remaining keys for each page, so small pages would take quadratic time.
const PAGE_KEYS_MAX: usize = 10_000;
/// etcd's tokens last five minutes by default.
const TOKEN_AGE_MAX: Duration = Duration::from_secs(30);
/// etcd sends a new watch its past events within a tenth of a second.
const EVENTS_WAIT: Duration = Duration::from_secs(5);
const RETRY_PAUSE: Duration = Duration::from_millis(200);

#[derive(Args)]
#[group(id = "etcd")]
#[command(next_help_heading = "etcd")]
pub struct Options {
    /// One member of the etcd cluster, such as https://10.0.0.1:2379
    #[arg(long, value_name = "URL")]
    from: String,
    /// The authority of etcd's certificate
    #[arg(long, value_name = "FILE", env = "ETCDCTL_CACERT")]
    cacert: Option<PathBuf>,
    /// A client certificate for etcd
    #[arg(long, value_name = "FILE", env = "ETCDCTL_CERT", requires_all = ["key", "cacert"])]
    cert: Option<PathBuf>,
    /// That certificate's key
    #[arg(long, value_name = "FILE", env = "ETCDCTL_KEY", requires = "cert")]
    key: Option<PathBuf>,
    /// A user of etcd who may read every key
    #[arg(long, value_name = "NAME:PASSWORD", env = "ETCDCTL_USER", hide_env_values = true)]
    user: Option<String>,
}

impl Options {
    pub async fn connect(&self, patience: Duration) -> Result<Source> {
        let invalid = |error: anyhow::Error| Error::Invalid(format!("{error:#}"));
        let ((endpoint, tls), user) = (self.endpoint().map_err(invalid)?, self.user().map_err(invalid)?);
        let endpoint = endpoint.connect_timeout(patience).http2_keep_alive_interval(Duration::from_secs(10));
        let channel = match tls {
            Some(tls) => super::tls::connect(endpoint, tls).await,
            None => endpoint.connect().await,
        };
        let channel = channel.map_err(|error| {
            anyhow!("cannot reach etcd at {}: {}", self.from, anyhow::Error::new(error).root_cause())
        })?;
        Ok(Source { channel, patience, user, token: tokio::sync::Mutex::default() })
    }

    fn endpoint(&self) -> Result<(Endpoint, Option<TlsConnector>)> {
        let usual = if self.cacert.is_some() { "https" } else { "http" };
        let (scheme, address) = self.from.split_once("://").unwrap_or((usual, &self.from));
        let endpoint = Endpoint::from_shared(format!("http://{address}")).ok();
        let endpoint = endpoint
            .filter(|_| matches!(scheme, "http" | "https") && !address.contains(','))
            .context("--from takes the URL of one member, such as https://10.0.0.1:2379")?;
        if scheme == "http" {
            return Ok((endpoint, None));
        }
        let authority = self.cacert.as_ref().context("https needs --cacert")?;
        let tls = super::tls::connector(authority, self.cert.as_deref().zip(self.key.as_deref()))?;
        Ok((endpoint.origin(format!("https://{address}").parse()?), Some(tls)))
    }

    fn user(&self) -> Result<Option<pb::AuthenticateRequest>> {
        let Some(user) = &self.user else { return Ok(None) };
        let (name, password) = user.split_once(':').context("--user takes NAME:PASSWORD")?;
        Ok(Some(pb::AuthenticateRequest { name: name.into(), password: password.into() }))
    }
}

pub struct Source {
    channel: Channel,
    patience: Duration,
    user: Option<pb::AuthenticateRequest>,
    token: tokio::sync::Mutex<Option<(Instant, AsciiMetadataValue)>>,
}

impl Source {
    pub async fn revision(&self) -> Result<u64> {
        let response =
            self.range(pb::RangeRequest { key: NUL, count_only: true, ..Default::default() }).await?;
        Ok(response.header.context("etcd's answer has no header")?.revision.try_into()?)
    }

    pub fn keys_at(&self, revision: u64) -> Pages<'_> {
        Pages { source: self, revision, next_key: NUL, limit: PAGE_KEYS_MIN }
    }

    pub fn changes_after(&self, revision: u64) -> Changes<'_> {
        Changes {
            source: self,
            next_revision: revision.cast_signed() + 1,
            with_previous: false,
            stream: None,
        }
    }

    /// The keys that this revision has deleted, each as it was before if etcd has not compacted that.
    pub async fn deletes_at(&self, revision: u64) -> Result<Vec<Event>> {
        if revision == 1 {
            return Ok(Vec::new());
        }
        let mut changes = Changes { with_previous: true, ..self.changes_after(revision - 1) };
        changes.stream = Some(changes.open().await?);
        let (revision, deadline) = (revision.cast_signed(), Instant::now() + self.patience);
        loop {
            if let Ok(events) = timeout(EVENTS_WAIT, changes.next()).await {
                let is_wanted = |event: &Event| {
                    event.r#type() == EventType::Delete
                        && event.kv.as_ref().is_some_and(|kv| kv.mod_revision == revision)
                };
                return Ok(events?.into_iter().filter(is_wanted).collect());
            }
            // A revision has no events only if it is the compaction point: a restore has made it, or an older etcd has
            // dropped its deletes.
            if self.value_at(&NUL, revision - 1).await?.is_none() {
                return Ok(Vec::new());
            }
            ensure!(
                Instant::now() < deadline,
                "etcd's watch shows nothing of revision {revision}. Write any key in etcd, and run this again"
            );
        }
    }

    /// `None` if the revision is compacted. An absent key's value is empty.
    async fn value_at(&self, key: &Bytes, revision: i64) -> Result<Option<Bytes>> {
        match self.range(pb::RangeRequest { key: key.clone(), revision, ..Default::default() }).await {
            Err(error) if error.to_string().ends_with("revision has been compacted") => Ok(None),
            found => Ok(Some(found?.kvs.pop().unwrap_or_default().value)),
        }
    }

    pub async fn lease_ids(&self) -> Result<Vec<i64>> {
        let send = async |channel, request| {
            LeaseClient::new(channel).max_decoding_message_size(usize::MAX).lease_leases(request).await
        };
        Ok(self.call(|| pb::LeaseLeasesRequest {}, send).await?.leases.iter().map(|lease| lease.id).collect())
    }

    /// The time to live that a lease was granted, unless it has ended.
    pub async fn lease_ttl(&self, id: i64) -> Result<Option<Duration>> {
        let send = async |channel, request| LeaseClient::new(channel).lease_time_to_live(request).await;
        let seconds = self.call(|| pb::LeaseTimeToLiveRequest { id, keys: false }, send).await?.granted_ttl;
        Ok((seconds > 0).then(|| Duration::from_secs(seconds.cast_unsigned())))
    }

    async fn range(&self, range: pb::RangeRequest) -> Result<pb::RangeResponse> {
        let send = async |channel, request| {
            KvClient::new(channel).max_decoding_message_size(usize::MAX).range(request).await
        };
        self.call(|| range.clone(), send).await
    }

    /// Repeats a call while etcd is unavailable, as during an election or a restart.
    async fn call<Q, A>(
        &self,
        message: impl Fn() -> Q,
        send: impl AsyncFn(Channel, Request<Q>) -> Result<Response<A>, Status>,
    ) -> Result<A> {
        let (deadline, mut reason) = (Instant::now() + self.patience, "it does not answer".to_owned());
        loop {
            let attempt = async { send(self.channel.clone(), self.authenticated(message()).await?).await };
            match timeout_at(deadline, attempt).await {
                Ok(Ok(response)) => return Ok(response.into_inner()),
                Ok(Err(status)) if !is_transient(&status) => bail!("etcd refuses: {}", status.message()),
                Ok(Err(status)) => reason = status.message().into(),
                Err(_) => {}
            }
            ensure!(Instant::now() < deadline, "etcd is unavailable, or needs other certificates: {reason}");
            sleep(RETRY_PAUSE).await;
        }
    }

    async fn authenticated<Q>(&self, message: Q) -> Result<Request<Q>, Status> {
        let mut request = Request::new(message);
        // A member that is cut off then ends our watch, and does not just fall silent.
        request.metadata_mut().insert("hasleader", AsciiMetadataValue::from_static("true"));
        let Some(user) = &self.user else { return Ok(request) };
        let mut cached = self.token.lock().await;
        let fresh = match cached.take().filter(|(issued, _)| issued.elapsed() < TOKEN_AGE_MAX) {
            Some(fresh) => fresh,
            None => {
                let token = AuthClient::new(self.channel.clone())
                    .authenticate(user.clone())
                    .await?
                    .into_inner()
                    .token;
                (Instant::now(), token.parse().map_err(|_| Status::unauthenticated("its token is not text"))?)
            }
        };
        request.metadata_mut().insert("token", cached.insert(fresh).1.clone());
        Ok(request)
    }
}

/// A status that has a source comes from a broken connection, not from etcd.
fn is_transient(status: &Status) -> bool {
    status.code() == Code::Unavailable || std::error::Error::source(status).is_some()
}

/// Every key as of one revision, in order.
pub struct Pages<'a> {
    source: &'a Source,
    revision: u64,
    /// Where the next page begins. It is empty after the last.
    pub next_key: Bytes,
    limit: usize,
}

impl Pages<'_> {
    pub async fn next(&mut self) -> Result<Option<Vec<KeyValue>>> {
        if self.next_key.is_empty() {
            return Ok(None);
        }
        let (key, revision, limit) =
            (std::mem::take(&mut self.next_key), self.revision.cast_signed(), self.limit as i64);
        let page = self
            .source
            .range(pb::RangeRequest { key, range_end: NUL, revision, limit, ..Default::default() })
            .await?;
        if let Some(last) = page.kvs.last().filter(|_| page.more) {
            let bytes: usize = page.kvs.iter().map(|kv| kv.key.len() + kv.value.len()).sum();
            self.limit = (self.limit * PAGE_BYTES / bytes.max(1))
                .min(2 * self.limit)
                .clamp(PAGE_KEYS_MIN, PAGE_KEYS_MAX);
            self.next_key = key_after(&last.key);
        }
        Ok(Some(page.kvs))
    }
}

pub fn key_after(key: &[u8]) -> Bytes {
    [key, &NUL].concat().into()
}

/// A watch of every key, which goes on where it was if its connection breaks.
pub struct Changes<'a> {
    source: &'a Source,
    next_revision: i64,
    with_previous: bool,
    stream: Option<Streaming<pb::WatchResponse>>,
}

impl Changes<'_> {
    /// The events of one or more whole revisions. Dropping the future loses none.
    pub async fn next(&mut self) -> Result<Vec<Event>> {
        loop {
            let stream = match &mut self.stream {
                Some(stream) => stream,
                None => self.stream.insert(self.open().await?),
            };
            let Ok(Some(response)) = stream.message().await else {
                self.stream = None;
                sleep(RETRY_PAUSE).await;
                continue;
            };
            ensure!(
                response.compact_revision == 0,
                "etcd has compacted revision {} before it was copied",
                self.next_revision
            );
            ensure!(!response.canceled, "etcd refuses to watch every key: {}", response.cancel_reason);
            if let Some(last) = response.events.last().and_then(|event| event.kv.as_ref()) {
                self.next_revision = last.mod_revision.saturating_add(1);
                return Ok(response.events);
            }
        }
    }

    async fn open(&self) -> Result<Streaming<pb::WatchResponse>> {
        let create = pb::WatchCreateRequest {
            key: NUL,
            range_end: NUL,
            start_revision: self.next_revision,
            prev_kv: self.with_previous,
            ..Default::default()
        };
        let create = pb::WatchRequest { request_union: Some(RequestUnion::CreateRequest(create)) };
        let send = async |channel, request| {
            WatchClient::new(channel).max_decoding_message_size(usize::MAX).watch(request).await
        };
        self.source.call(|| stream::iter([create.clone()]).chain(stream::pending()), send).await
    }
}
