//! A cluster as a follower uses it. Other programs want [`Client`].
//!
//! It is the same router underneath, so a follower changes its source just as a client changes its
//! replica. But it passes on others' calls as they are, and leaves it to them to retry one that is refused as busy.

use std::{
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use parking_lot::Mutex;
use quorumline_api::{
    self as api, AppendRequest, AppendResponse, Code, GetRequest, GetResponse, answer::Response,
    call::Request,
};
use tokio::{sync::oneshot, time::Instant};

use crate::limits::{BACKOFF_MAX, CALL_OVERHEAD_BYTES, FORWARD_PATIENCE};
use crate::net::input::{Input, Reply};
use crate::read::mismatch;
use crate::routing::Source;
use crate::routing::{ConnectionId, Failure, Order, Origin, is_settled};
use crate::{Client, Config, Credentials, Error, Gate, Subscription};

#[derive(Clone)]
pub struct Upstream(Client);

impl Upstream {
    /// Calls go as a client's do. The log comes over QUIC while UDP gets through, and otherwise over TCP too.
    pub fn new(config: Config) -> Result<Self, Error> {
        Client::of(Config { patience: None, ..config }, true, None).map(Self)
    }

    /// Likewise, with only the sources that the gate admits.
    pub fn behind(gate: Arc<dyn Gate>, config: Config) -> Result<Self, Error> {
        Client::of(Config { patience: None, ..config }, true, Some(gate)).map(Self)
    }

    /// Moves to other credentials. Each connection lasts until one with the new ones has been opened.
    pub fn renew(&self, credentials: Credentials) -> Result<(), Error> {
        crate::renewal::renew(&self.0.shared, credentials)
    }

    /// The certificate for new connections, in PEM.
    pub fn certificate(&self) -> Option<String> {
        self.0.shared.current.lock().credentials.as_ref().map(|it| it.certificate.clone())
    }

    /// 0 until most sources have named one cluster, unless the configuration's session named one.
    pub fn cluster(&self) -> u64 {
        self.0.session().cluster
    }

    /// `None` while no source is connected.
    pub fn source(&self) -> Option<Source> {
        *self.0.shared.driver.source.lock()
    }

    /// For people: why there is no source.
    pub fn trouble(&self) -> String {
        self.0.trouble()
    }

    /// The entries after `position`, or a snapshot if they are trimmed. It reports progress without entries too.
    pub fn follow(&self, prefixes: Vec<String>, position: u64) -> Subscription {
        Subscription::of_follower(&self.0, prefixes, position)
    }

    /// For a proxy's own subscriptions.
    pub fn client(&self) -> &Client {
        &self.0
    }

    /// A position that includes every append acknowledged before the call, and the epochs from `position` to there.
    /// `key` is any that we may read. The call can be held to one `source`.
    pub async fn barrier(
        &self,
        key: &str,
        position: u64,
        source: Option<usize>,
        deadline: Option<Instant>,
    ) -> Result<GetResponse, Error> {
        self.get_epochs(key, api::Consistency { stale: false, min_position: position }, source, deadline)
            .await
    }

    /// Like [`Self::barrier`], but the source answers from its own store, as soon as that has reached `position`.
    pub async fn epochs_from(
        &self,
        key: &str,
        position: u64,
        source: usize,
        deadline: Instant,
    ) -> Result<GetResponse, Error> {
        self.get_epochs(
            key,
            api::Consistency { stale: true, min_position: position },
            Some(source),
            Some(deadline),
        )
        .await
    }

    /// Sends a source an encoded `FollowersResponse`. `key` is any that we may read.
    pub async fn report(&self, key: &str, report: bytes::Bytes, deadline: Instant) -> Result<(), Error> {
        let consistency = Some(api::Consistency { stale: true, min_position: 0 });
        let request = Request::Get(GetRequest { key: key.into(), consistency, report, ..Default::default() });
        let pending = self.0.start(request, None, Some(deadline)).await?;
        self.0.finish(pending, None).await.map(drop)
    }

    async fn get_epochs(
        &self,
        key: &str,
        consistency: api::Consistency,
        source: Option<usize>,
        deadline: Option<Instant>,
    ) -> Result<GetResponse, Error> {
        let request = Request::Get(GetRequest {
            key: key.into(),
            consistency: Some(consistency),
            with_epochs: true,
            ..Default::default()
        });
        let client = source.map_or_else(|| self.0.clone(), |source| self.0.via(source));
        let pending = client.start(request, None, deadline).await?;
        match client.finish(pending, None).await? {
            Response::Get(response) => Ok(response),
            _ => Err(mismatch()),
        }
    }

    /// The connection that carries calls to a source.
    pub fn connection(&self, source: usize) -> Option<ConnectionId> {
        self.0.shared.driver.view.borrow().for_calls(source)
    }

    /// Waits until the connection to a source is another than `known`. `None` stands for no connection.
    pub async fn connection_after(&self, source: usize, known: Option<ConnectionId>) -> Option<ConnectionId> {
        let mut view = self.0.shared.driver.view.clone();
        view.wait_for(|view| view.for_calls(source) != known).await.ok()?.for_calls(source)
    }

    /// Lets [`Self::forward`] use a connection, if that is still open.
    pub async fn trust(&self, connection: ConnectionId) {
        self.0.shared.driver.inputs.send(Input::Checked(connection, true));
    }

    /// Undoes [`Self::trust`].
    pub async fn withdraw_trust(&self, connection: ConnectionId) {
        self.0.shared.driver.inputs.send(Input::Checked(connection, false));
    }

    /// Hangs up on a source, and sends it nothing for this long. Returns how many sources are not shunned.
    pub async fn shun(&self, source: usize, time: Duration) -> usize {
        let (left, count) = oneshot::channel();
        self.0.shared.driver.inputs.send(Input::Shun { replica: source, time, left });
        count.await.unwrap_or(usize::MAX)
    }

    /// Passes on a valid append that has an ID. Appends leave in the order of these calls, over [trusted](Self::trust)
    /// connections only.
    /// `backlog` is the mark that its author gave it, and `keys` are the prints of the keys that it came with. With the answer
    /// come the connections that gave an outcome. Once `abandoned` completes, the append is not sent again.
    pub fn forward<A: Future<Output = ()>>(
        &self,
        append: AppendRequest,
        backlog: bool,
        keys: Vec<u64>,
        abandoned: A,
    ) -> impl Future<Output = (Result<AppendResponse, api::Error>, Vec<ConnectionId>)> + use<A> {
        self.pass_on(Request::Append(append), backlog, keys, abandoned, |response| match response {
            Response::Append(response) => Some(response),
            _ => None,
        })
    }

    /// Forwards a read of something that the follower lacks.
    pub fn read(
        &self,
        request: Request,
        keys: Vec<u64>,
    ) -> impl Future<Output = (Result<Response, api::Error>, Vec<ConnectionId>)> + use<> {
        self.pass_on(request, false, keys, std::future::pending(), Some)
    }

    /// Waits for news for a waiter in a lock's queue. With it comes the connection that brought it.
    pub async fn await_turn(&self, request: api::TurnRequest) -> (api::TurnResponse, ConnectionId) {
        self.0.await_turn(request).await
    }

    fn pass_on<T, A: Future<Output = ()>>(
        &self,
        request: Request,
        backlog: bool,
        keys: Vec<u64>,
        abandoned: A,
        unwrap: fn(Response) -> Option<T>,
    ) -> impl Future<Output = (Result<T, api::Error>, Vec<ConnectionId>)> + use<T, A> {
        let (shared, is_append) = (&self.0.shared, matches!(request, Request::Append(_)));
        let ((to, mut reply), connections) = (oneshot::channel(), Arc::new(Mutex::default()));
        let (id, inputs) = (shared.calls.fetch_add(1, Relaxed), shared.driver.inputs.clone());
        let room =
            shared.room.clone().try_acquire_many_owned((request.encoded_len() + CALL_OVERHEAD_BYTES) as u32);
        let is_sent = room.is_ok_and(|_room| {
            let origin = Origin::Forwarded { backlog };
            let give_up_at = Some(shared.driver.began.elapsed() + FORWARD_PATIENCE);
            let order =
                Order { request, pinned: None, follows: None, give_up_at, origin, forwarded_keys: keys };
            let reply = Reply { to, _room, answered_over: Some(connections.clone()) };
            let input = Input::Order { id, order, reply };
            shared.driver.inputs.send(input)
        });
        let answer = async move {
            if !is_sent {
                let error =
                    api::Error::new(Code::Busy, "not done: this follower has too many appends under way");
                return Err(api::Error { retry_after_ms: (BACKOFF_MAX / 5).as_millis() as u32, ..error });
            }
            let reply = tokio::select! {
                biased;
                reply = &mut reply => reply,
                () = abandoned => {
                    inputs.send(Input::GiveUp(id));
                    reply.await
                }
            };
            match reply.map(|reply| reply.map(unwrap)) {
                Ok(Ok(Some(response))) => Ok(response),
                // The caller sees all our attempts as one, so "too old" would wrongly tell it that nothing was written.
                // A read has no such doubt.
                Ok(Err(Failure::Refused { error, may_have_happened }))
                    if !is_append
                        || !may_have_happened
                        || is_settled(&error) && error.code() != Code::IdTooOld =>
                {
                    Err(error)
                }
                Ok(Err(Failure::GaveUp { last_refusal: Some(refusal), may_have_happened: false })) => {
                    Err(refusal)
                }
                Ok(Err(Failure::GaveUp { last_refusal: None, may_have_happened: false })) => {
                    Err(api::Error::new(
                        Code::Unavailable,
                        "not done: this follower has no source that is known to have its history; try another",
                    ))
                }
                _ => Err(api::Error::new(
                    Code::OutcomeUnknown,
                    "the append may be written: retry with the same ID",
                )),
            }
        };
        async move { (answer.await, std::mem::take(&mut *connections.lock())) }
    }
}
