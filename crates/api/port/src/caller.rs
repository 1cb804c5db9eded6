//! What a handler knows about who made its request.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use axum::http::Extensions;
use quorumline_api::{Code, Error};
use quorumline_state::limits::FORWARDED_PRINTS_MAX;
use quorumline_state::{KeyPrint, ServiceName};
use tokio::task::JoinHandle;

use super::account::Account;
use super::connections::Charge;
use super::meter::Meter;
use super::revoked::ShownKey;
use super::turns::Turn;
use super::unidentified::Unidentified;
use crate::limits::{CROWDED_RETRY_MS, UNCHARGED_PRINTS_MAX};
use crate::traffic::{KeyStart, Kind, Tally, Timer};

/// The port adds one to each request, unless the connection has no service's certificate.
#[derive(Clone)]
pub struct Caller {
    pub service: ServiceName,
    pub account: Arc<Account>,
    pub meter: Arc<Meter>,
    pub tally: Arc<Tally>,
    /// From a follower: the keys of those whose call it passes on.
    pub forwarded_keys: Vec<KeyPrint>,
    pub forwarded_keys_charge: Option<Arc<Charge>>,
    pub is_clean_up: bool,
    /// At a proxy: cancelled once nobody waits for the answer.
    pub gone: Option<tokio_util::sync::CancellationToken>,
}

impl Caller {
    pub fn of(extensions: &Extensions) -> Result<Self, Error> {
        let Unidentified(reason) = extensions.get().unwrap_or(&Unidentified::ANONYMOUS);
        extensions.get().cloned().ok_or_else(|| match *reason == Unidentified::CROWDED.0 {
            true => Error { retry_after_ms: CROWDED_RETRY_MS, ..Error::new(Code::Unavailable, *reason) },
            false => Error::new(Code::Denied, *reason),
        })
    }

    /// For a request with which the node itself removes what a call has left half done. It has the service's rights but not the
    /// caller's key, whose revocation may be what ended the call. The caller must neither choose that request nor see its answer.
    pub fn for_clean_up(&self) -> Self {
        Self { is_clean_up: true, ..self.clone() }
    }

    fn key(&self) -> Option<&ShownKey> {
        self.meter.connection.key.get().filter(|_| !self.is_clean_up)
    }

    /// No follower sends more than this keeps.
    pub fn set_forwarded_keys(&mut self, keys: &[u64]) {
        self.forwarded_keys = keys.iter().copied().take(FORWARDED_PRINTS_MAX).map(KeyPrint).collect();
        // The request and the follower's own call have copies.
        let bytes = 3 * size_of_val(&self.forwarded_keys[..]);
        self.forwarded_keys_charge = (keys.len() > UNCHARGED_PRINTS_MAX).then(|| self.charge(bytes).into());
    }

    /// The keys and identities that the call has come with, ending with the caller's own.
    pub fn key_prints(&self) -> Vec<KeyPrint> {
        [&self.forwarded_keys[..], self.key().map_or(&[][..], |key| &key.prints)].concat()
    }

    /// The same, as a follower sends them to its source.
    pub fn keys_to_forward(&self) -> Vec<u64> {
        let prints = self.key_prints();
        let end_of_author = prints.first().filter(|_| self.forwarded_keys.is_empty() && prints.len() > 1);
        prints.iter().chain(end_of_author).map(|print| print.0).collect()
    }

    /// Fails if the store lists one of those as revoked. Call it after fetching what the caller is to be shown.
    pub fn check_key(&self) -> Result<(), Error> {
        self.key().map_or(Ok(()), |key| key.check(&self.forwarded_keys))
    }

    /// What lets this connection's bytes travel over UDP, or 0. Tell it to nobody but the caller.
    pub fn shortcut_token(&self) -> u64 {
        self.meter.connection.shortcut_token.load(Relaxed)
    }

    /// Whether [`Self::check_key`] would pass. It never reads the store, and is false if that would be needed.
    pub fn is_key_known_good(&self) -> bool {
        self.key().is_none_or(|key| key.is_known_good(&self.forwarded_keys))
    }

    /// Notes that the connection is a library's, which would come back with a renewed key.
    pub fn expect_renewals(&self) {
        if let Some(key) = self.meter.connection.key.get() {
            key.is_renewable.store(true, Relaxed);
        }
    }

    /// Counts and times a read, and its error if it ends with one.
    pub async fn counted<T, F>(&self, kind: Kind, key: KeyStart, read: impl FnOnce() -> F) -> Result<T, Error>
    where
        F: Future<Output = Result<T, Error>>,
    {
        let mut open = OpenRead(&self.tally, Some(self.tally.count_request(kind, key, 0)));
        let result = read().await.inspect_err(|error| self.count_error(error));
        open.end(Some(result.as_ref().map(drop)));
        result
    }

    /// A denial is logged too.
    pub fn count_error(&self, error: &Error) {
        self.tally.count_error(error);
        if error.code() == Code::Denied {
            self.tally.audit.log_denial(self.service.as_str(), "", &error.message);
        }
    }

    /// Counts memory against the caller for as long as the result is kept.
    pub fn charge(&self, bytes: usize) -> Charge {
        self.meter.connection.charge(bytes)
    }

    /// Starts a task on the caller's share of the threads. It ends with the caller's connection, if not before.
    pub fn spawn<T: Send + 'static>(
        &self,
        work: impl Future<Output = T> + Send + 'static,
    ) -> JoinHandle<Option<T>> {
        tokio::spawn(self.meter.connection.run(work))
    }

    /// Waits for the turn to send so many bytes. Keep the result until the socket has taken them.
    pub async fn send_turn(&self, bytes: usize) -> [Turn; 3] {
        let [ours, all] = self.meter.connection.turns();
        [ours.take(bytes).await, self.account.turns.take(bytes).await, all.take(bytes).await]
    }

    pub fn connection_id(&self) -> u64 {
        self.meter.connection.id
    }

    /// Whether the client has said that it is at our own site.
    pub fn is_local(&self) -> bool {
        self.meter.connection.is_local.load(Relaxed)
    }

    pub fn set_local(&self, is_local: bool) {
        self.meter.connection.is_local.store(is_local, Relaxed);
    }

    /// The connection's session, for clients that keep none: raises its position, and returns that.
    pub fn see_position(&self, position: u64) -> u64 {
        self.meter.connection.seen_position.fetch_max(position, Relaxed).max(position)
    }

    /// By what factor the port's memory has been cut, because the process is short of it: 1 to 8.
    pub fn scarcity(&self) -> usize {
        self.meter.connection.scarcity()
    }

    /// Whether more memory could cost the caller its connection.
    pub fn is_near_eviction(&self) -> bool {
        self.meter.connection.is_near_eviction()
    }

    /// Closes the caller's connection.
    pub fn hang_up(&self) {
        self.meter.connection.close();
    }
}

/// The slowest reads are those whose callers give up.
struct OpenRead<'a>(&'a Tally, Option<Timer>);

impl OpenRead<'_> {
    fn end(&mut self, answer: Option<Result<(), &Error>>) {
        self.1.take().inspect(|timer| self.0.handle_ended(timer, "", answer));
    }
}

impl Drop for OpenRead<'_> {
    fn drop(&mut self) {
        self.end(None);
    }
}

impl Caller {
    /// Root, on a port of its own, for the unit tests of the crates above this one.
    pub fn alone() -> Self {
        let connection = super::Connections::new(1, usize::MAX, 1).open([127, 0, 0, 1].into());
        let meter = Meter::new(&connection, &axum::http::Request::new(()).into_parts().0);
        let tally = crate::traffic::Traffic::default().tally(None);
        Self {
            service: ServiceName::root(),
            account: connection.account(),
            meter,
            tally,
            forwarded_keys: Vec::new(),
            forwarded_keys_charge: None,
            is_clean_up: false,
            gone: None,
        }
    }
}
