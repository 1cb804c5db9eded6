//! The handle that everything starts from, and the path that every call takes.

use std::sync::{
    Arc, OnceLock,
    atomic::{AtomicU64, Ordering::Relaxed},
};

use parking_lot::Mutex;
use quorumline_api::{Code, answer::Response, call::Request, limits::CALL_BYTES_MAX};
use tokio::{
    sync::{Semaphore, oneshot},
    time::{Instant, timeout_at},
};
use tonic::transport::Channel;

use crate::id::Drawn;
use crate::limits::{CALL_OVERHEAD_BYTES, OPEN_BYTES_MAX};
use crate::net::driver::{self, LinkState, View};
use crate::net::input::{Input, Reply};
use crate::routing::{CallId, Failure, Order, Origin, Seen, is_settled};
use crate::shared::Shared;
use crate::{Config, Error, RequestId, Session};

/// One session with a cluster. Clones are cheap, and share the session and the connections.
#[derive(Clone)]
pub struct Client {
    pub(crate) shared: Arc<Shared>,
    pub(crate) pinned: Option<usize>,
}

/// A call that the router has.
pub(crate) struct Pending {
    pub call: CallId,
    /// An earlier call may have written it.
    pub is_retry: bool,
    writes: usize,
    reply: oneshot::Receiver<Result<Response, Failure>>,
}

pub(crate) fn lost(position: u64) -> Error {
    Error::WrongCluster(format!(
        "this session has seen position {position}, which the cluster's successor lacks, so its reads may now go back: read again \
         what you have kept, and carry on"
    ))
}

impl Client {
    /// Returns at once and connects in the background. Call it inside a Tokio runtime.
    pub fn new(config: Config) -> Result<Self, Error> {
        Self::of(config, false, None)
    }

    pub(crate) fn of(
        config: Config,
        is_follower: bool,
        gate: crate::net::gate::AnyGate,
    ) -> Result<Self, Error> {
        let driver = driver::spawn(config.endpoints()?, config.session, is_follower, gate);
        let shared = Shared {
            seen: Seen::new(config.session.position)
                .with_losses(driver.history.1.clone().unwrap_or_default()),
            driver,
            calls: AtomicU64::default(),
            room: Arc::new(Semaphore::new(OPEN_BYTES_MAX)),
            last_id: Mutex::default(),
            stray_claims: Mutex::default(),
            runtime: tokio::runtime::Handle::current(),
            shutdown_deadline: OnceLock::new(),
            current: Mutex::new(config.clone()),
            config,
        };
        let shared = Arc::new(shared);
        if let Some(credentials) = shared.config.credentials.clone() {
            tokio::spawn(crate::renewal::watch(Arc::downgrade(&shared), credentials));
        }
        // A follower's status names its sources by their places in its configuration.
        if !is_follower {
            tokio::spawn(crate::members::follow(Arc::downgrade(&shared), shared.driver.members.clone()));
        }
        Ok(Self { shared, pinned: None })
    }

    /// The same session, held to `addresses[replica]`: its calls do not fail over.
    ///
    /// # Panics
    /// If there is no such address.
    pub fn via(&self, replica: usize) -> Self {
        assert!(replica < self.shared.config.addresses.len(), "no address number {replica}");
        Self { shared: self.shared.clone(), pinned: Some(replica) }
    }

    /// Waits until some replica has said that it can commit. Calls need not wait for this.
    pub async fn ready(&self) -> Result<(), Error> {
        self.watch_for(self.deadline(), |view| view.served.then_some(())).await
    }

    /// Waits for a connection, for gRPC services that this library does not wrap. Unlike a call, it fails
    /// as soon as every address has failed once, which suits a program that someone is waiting for.
    /// Calls on this channel are no part of the session.
    pub async fn channel(&self) -> Result<Channel, Error> {
        self.channel_unless(|link| matches!(link, LinkState::Down { .. })).await
    }

    /// Like [`Self::channel`], but it goes on waiting for a node that has answered that it cannot serve yet.
    pub async fn connected(&self) -> Result<(), Error> {
        self.channel_unless(|link| matches!(link, LinkState::Down { is_unready: false, .. })).await.map(drop)
    }

    async fn channel_unless(&self, has_failed: fn(&LinkState) -> bool) -> Result<Channel, Error> {
        if self.pinned.is_some() {
            self.shared.driver.inputs.send(Input::Doubt(self.pinned));
        }
        let found = self.watch_for(self.deadline(), |view| {
            let usable = || self.pinned.map_or(&view.links[..], |only| &view.links[only..=only]).iter();
            let preferred = &view.links[self.pinned.unwrap_or(view.favourite)];
            let up = [preferred].into_iter().chain(usable()).find_map(|link| match link {
                LinkState::Up { channel, .. } => Some(channel.clone()),
                _ => None,
            });
            (up.is_some() || usable().all(has_failed)).then_some(up)
        });
        found.await?.ok_or_else(|| Error::Unavailable(self.trouble()))
    }

    /// Give this to another client's [`Config`], and it will see at least what this one has been shown, by any
    /// answer, error or subscription.
    pub fn session(&self) -> Session {
        let mark = self.shared.driver.history.mark().unwrap_or_default();
        Session { cluster: self.shared.driver.view.borrow().cluster, position: self.seen(), mark }
    }

    /// A fresh ID for [`crate::Append::with_id`]. Use it soon: the cluster refuses IDs that are too old to check.
    pub async fn request_id(&self) -> Result<RequestId, Error> {
        self.request_id_by(self.deadline()).await
    }

    pub(crate) async fn request_id_by(&self, deadline: Option<Instant>) -> Result<RequestId, Error> {
        let born = self.recent_position(deadline).await?;
        let mut last = self.shared.last_id.lock();
        let next = Drawn::after(last.filter(|last| !last.may_be_forgotten(born)), born);
        Ok(last.insert(next).id)
    }

    /// A replica that is far behind would give a position from before the identities that are remembered.
    pub(crate) async fn recent_position(&self, deadline: Option<Instant>) -> Result<u64, Error> {
        if !self.shared.driver.view.borrow().served {
            // Rare waits are boxed, since each call's future is as large as its largest case, and is copied whole.
            Box::pin(self.watch_for(deadline, |view| view.served.then_some(()))).await?;
        }
        Ok(self.shared.driver.position.load(Relaxed))
    }

    pub(crate) fn seen(&self) -> u64 {
        self.shared.seen.position()
    }

    /// Fails, once, if the session has seen entries that the cluster's successor lacks. Call it before a read returns.
    pub(crate) fn tell_of_loss(&self) -> Result<(), Error> {
        self.shared.seen.losses().take().map_or(Ok(()), |position| Err(lost(position)))
    }

    pub(crate) fn deadline(&self) -> Option<Instant> {
        Instant::now().checked_add(self.shared.config.patience?)
    }

    /// Hands a call to the router, once there is room for it.
    pub(crate) async fn start(
        &self,
        request: Request,
        follows: Option<CallId>,
        deadline: Option<Instant>,
    ) -> Result<Pending, Error> {
        let bytes = request.encoded_len();
        if bytes > CALL_BYTES_MAX {
            return Err(Error::Invalid(format!(
                "the request has {bytes} bytes; split it into {CALL_BYTES_MAX} or fewer"
            )));
        }
        // An ordered stream may start any number of calls without waiting for one.
        tokio::task::consume_budget().await;
        let (room, permits) = (&self.shared.room, (bytes + CALL_OVERHEAD_BYTES) as u32);
        let room = match room.clone().try_acquire_many_owned(permits) {
            Ok(room) => Some(Ok(room)),
            Err(_) => Box::pin(until(deadline, room.clone().acquire_many_owned(permits))).await,
        };
        let Some(Ok(_room)) = room else {
            return Err(Error::Unavailable("too many of this client's calls are waiting".into()));
        };
        let call = self.shared.calls.fetch_add(1, Relaxed);
        let give_up_at = deadline.map(|deadline| deadline - self.shared.driver.began);
        let writes = if let Request::Append(append) = &request { append.writes.len() } else { 0 };
        let order = Order {
            request,
            pinned: self.pinned,
            follows,
            give_up_at,
            origin: Origin::Own,
            forwarded_keys: Vec::new(),
        };
        let (to, reply) = oneshot::channel();
        let input = Input::Order { id: call, order, reply: Reply { to, _room, answered_over: None } };
        if !self.shared.driver.inputs.send(input) {
            return Err(Error::Unavailable(STOPPED.into()));
        }
        Ok(Pending { call, is_retry: false, writes, reply })
    }

    /// Waits for a call's answer. `id` is given for an append, whose failure may leave doubt.
    pub(crate) async fn finish(&self, pending: Pending, id: Option<RequestId>) -> Result<Response, Error> {
        let reply =
            pending.reply.await.inspect(|result| self.shared.seen.handle_result(result, pending.writes));
        let (error, in_doubt) = match reply {
            Ok(Ok(response)) => return Ok(response),
            Ok(Err(Failure::Refused { error, may_have_happened })) => {
                if error.code() == Code::IdTooOld {
                    self.shared.last_id.lock().take();
                }
                // An invalid request was also invalid in any earlier call, so that call wrote nothing either.
                let was_sent = may_have_happened || pending.is_retry && error.code() != Code::Invalid;
                let in_doubt = was_sent && !is_settled(&error);
                (error.into(), in_doubt)
            }
            Ok(Err(Failure::GaveUp { last_refusal, may_have_happened })) => {
                let reason = last_refusal.map_or_else(|| self.trouble(), |refusal| refusal.message);
                (Error::Unavailable(reason), may_have_happened || pending.is_retry)
            }
            Err(_) => (Error::Unavailable(STOPPED.into()), true),
        };
        Err(match id {
            Some(id) if in_doubt => Error::OutcomeUnknown { id, reason: error.to_string() },
            _ => error,
        })
    }

    async fn watch_for<T>(
        &self,
        deadline: Option<Instant>,
        find: impl Fn(&View) -> Option<T>,
    ) -> Result<T, Error> {
        let mut view = self.shared.driver.view.clone();
        let mut found = None;
        let wait = view.wait_for(|view| {
            found = find(view);
            found.is_some()
        });
        until(deadline, wait).await;
        found.ok_or_else(|| Error::Unavailable(self.trouble()))
    }

    /// Ends a wait that would outlast any outage, once the cluster is seen to refuse this session for good.
    pub(crate) async fn unless_refused<T>(
        &self,
        wait: impl Future<Output = Result<T, Error>>,
    ) -> Result<T, Error> {
        let mut view = self.shared.driver.view.clone();
        tokio::select! {
            biased;
            result = wait => result,
            true = async { view.wait_for(|view| view.is_refused).await.is_ok() } => Err(self.refusal()),
        }
    }

    pub(crate) fn refusal(&self) -> Error {
        Error::WrongCluster(format!(
            "most addresses lead to another cluster or history than this session's, as after a restore: start a new session, \
             with new credentials if the authority has changed; {}",
            self.trouble()
        ))
    }

    /// Our best account of why nothing is being answered.
    pub(crate) fn trouble(&self) -> String {
        let addresses = self.shared.current.lock().addresses.clone();
        let view = self.shared.driver.view.borrow();
        let links = addresses.iter().zip(&view.links);
        let down = links.filter_map(|(address, link)| match link {
            LinkState::Up { .. } => None,
            LinkState::Connecting => Some(format!("\n  {address}: no answer yet")),
            LinkState::Down { reason, .. } => Some(format!("\n  {address}: {reason}")),
        });
        let down: Vec<_> = down.collect();
        let summary = match down.len() == view.links.len() {
            true => "no replica could be reached",
            false => "no answer in time; a majority of replicas may be down or cut off",
        };
        summary.to_owned() + &down.concat()
    }
}

const STOPPED: &str = "the client's runtime has stopped";

async fn until<T>(deadline: Option<Instant>, future: impl Future<Output = T>) -> Option<T> {
    match deadline {
        Some(deadline) => timeout_at(deadline, future).await.ok(),
        None => Some(future.await),
    }
}
