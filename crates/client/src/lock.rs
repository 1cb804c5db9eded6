//! A lock: a lease that renews itself, and that tells its holder when to stop.
//!
//! A replica proposes a lease's expiry only once a whole time to live (TTL) has passed since it applied the
//! last renewal, and it cannot apply a request before that was first sent. So the holder may act until
//!
//! ```text
//! valid_until = (when the last acknowledged acquire or renewal was first sent) + 0.9 × TTL
//! ```
//!
//! by its own clock, which counts suspensions too. The time of the acknowledgement is of no use: it may have been delayed, or be
//! the answer to a retry, which repeats the first outcome and renews nothing. See `docs/guarantees.md`.

use std::{convert::Infallible, time::Duration};

use bytes::Bytes;
use quorumline_api::{AppendResponse, Claim, Condition, TurnRequest, append_request};
use tokio::{
    sync::{oneshot, watch},
    time::{Instant, sleep, timeout},
};

use crate::error::is_transient;
use crate::{
    Append, Client, Error, Lease, RequestId,
    lease::{acquisition, millis, operation},
    limits::{
        BACKOFF_MAX, LOCK_RENEWALS_PER_TTL, LOCK_TRUSTED_SHARE, LOCK_WARNING_SHARE, PLACE_TTL,
        PLACE_TTL_COMMITS, backoff,
    },
    moment::Moment,
    withdrawal::Withdrawal,
};

/// Until when the lock may be relied on, or why it was lost. A loss is final.
type Validity = Result<Moment, Error>;

/// After a suspension, two readings of a lock's deadline may differ a little. That is no renewal.
const READING_ERROR: Duration = Duration::from_millis(1);

/// A held lock. A background task renews it. Dropping it releases it in the background.
///
/// A process can be paused between checking the lock and acting. So fence each append with
/// [`crate::Append::holding`], and give [`Lease::token`] to any other system that the work changes.
#[must_use = "dropping a lock releases it"]
pub struct Lock {
    client: Client,
    lease: Lease,
    fence: String,
    validity: watch::Receiver<Validity>,
    /// A message stops the renewals. Dropping this releases the lease as well.
    stop: oneshot::Sender<()>,
}

impl Client {
    /// Waits for the key, through any outage, and takes it as a lock. Waiters are served in order of arrival.
    /// Dropping the future gives the place up in the background. A runtime that shuts down waits 5 s at most for that.
    pub async fn lock(
        &self,
        key: impl Into<String>,
        value: impl Into<Bytes>,
        ttl: Duration,
    ) -> Result<Lock, Error> {
        self.lock_within(key, value, ttl, Duration::MAX).await
    }

    /// Like [`Self::lock`], but if it is not our turn within `wait` the error is [`Error::ConditionFailed`].
    /// A request that is under way is not cut short, since it might still take the key.
    pub async fn lock_within(
        &self,
        key: impl Into<String>,
        value: impl Into<Bytes>,
        ttl: Duration,
        wait: Duration,
    ) -> Result<Lock, Error> {
        let deadline = Instant::now().checked_add(wait);
        let left = || deadline.map_or(Duration::MAX, |end| end.saturating_duration_since(Instant::now()));
        let mut waiter = Waiter::new(self, key.into(), value.into(), ttl);
        loop {
            let (error, pause) = match self.unless_refused(waiter.attempt(&left)).await {
                Ok(Some(lock)) => return Ok(lock),
                Ok(None) => (waiter.not_our_turn(), Duration::ZERO),
                Err(error @ (Error::ConditionFailed { .. } | Error::LeaseInDoubt)) => (error, BACKOFF_MAX),
                Err(error) if is_transient(&error) => (error, BACKOFF_MAX),
                Err(error) => return Err(error),
            };
            if !pause.is_zero() {
                sleep(pause.min(left())).await;
            }
            if left().is_zero() {
                if waiter.must_withdraw {
                    waiter.withdrawal().attempt(self).await?;
                    waiter.must_withdraw = false;
                }
                return Err(error);
            }
        }
    }

    /// Like [`Self::lock`], but tries once. If the key is taken, or others wait for it, the error is [`Error::ConditionFailed`].
    /// If the key was ours, but the answer came too late to rely on that, it is [`Error::LeaseInDoubt`].
    pub async fn try_lock(
        &self,
        key: impl Into<String>,
        value: impl Into<Bytes>,
        ttl: Duration,
    ) -> Result<Lock, Error> {
        Waiter::new(self, key.into(), value.into(), ttl).try_once().await
    }
}

/// One caller that wants a lock.
struct Waiter<'a> {
    client: &'a Client,
    claim: Claim,
    ttl: Duration,
    /// The claim whose outcome we do not know yet, and when it was first sent. If we went on under a new ID,
    /// this one might be applied after we have unlocked, and take the key again.
    unsettled: Option<(RequestId, Moment)>,
    /// What a caller that tries once has sent instead of a claim.
    acquisition: Option<Append>,
    /// We may have a place or the lock, and no [`Lock`] looks after that.
    must_withdraw: bool,
}

impl<'a> Waiter<'a> {
    fn new(client: &'a Client, key: String, value: Bytes, ttl: Duration) -> Self {
        let (waiter, place_ttl_ms) = (rand::random_range(1..=u64::MAX), millis(PLACE_TTL.min(ttl)));
        let claim = Claim { key, value, ttl_ms: millis(ttl), waiter, place_ttl_ms };
        Self { client, claim, ttl, unsettled: None, acquisition: None, must_withdraw: false }
    }

    async fn try_once(&mut self) -> Result<Lock, Error> {
        let (id, sent_at) = (self.client.request_id().await?, Moment::now());
        let request = acquisition(self.claim.key.clone(), self.claim.value.clone(), self.ttl, true);
        (self.unsettled, self.acquisition) = (Some((id, sent_at)), Some(request.clone()));
        self.must_withdraw = true;
        let answer = self.client.submit(request.with_unsent_id(id)).await;
        self.must_withdraw = matches!(answer, Ok(_) | Err(Error::OutcomeUnknown { .. }));
        let AppendResponse { position, fence, .. } = answer?;
        let lock = Lock::begin(self.client, position, fence, self.ttl, sent_at).await?;
        self.must_withdraw = false;
        Ok(lock)
    }

    /// Claims the lock once, and then sleeps until it is handed to us or the next claim is due.
    async fn attempt(&mut self, left: impl Fn() -> Duration) -> Result<Option<Lock>, Error> {
        let (AppendResponse { position: mut token, mut fence, ticket, .. }, sent_at) = self.claim().await?;
        if ticket != 0 {
            let turn = self.client.await_turn(TurnRequest { waiter: self.claim.waiter, ticket });
            match timeout(left().min(PLACE_TTL.min(self.ttl) / LOCK_RENEWALS_PER_TTL), turn).await {
                Ok((turn, _)) if turn.token != 0 => (token, fence) = (turn.token, turn.fence),
                _ => return Ok(None),
            }
            self.client.shared.seen.raise(token);
        }
        let lock = Lock::begin(self.client, token, fence, self.ttl, sent_at).await?;
        self.must_withdraw = false;
        Ok(Some(lock))
    }

    async fn claim(&mut self) -> Result<(AppendResponse, Moment), Error> {
        let (id, sent_at) = match self.unsettled {
            Some(request) => request,
            None => (self.client.request_id().await?, Moment::now()),
        };
        let (began, had_place) = (Instant::now(), std::mem::replace(&mut self.must_withdraw, true));
        // Not `with_id`: after an outage, a denial would look like an unknown outcome, and be retried for ever.
        let claim = operation(append_request::Lease::Claim(self.claim.clone())).with_unsent_id(id);
        let answer = self.client.submit(claim).await;
        self.must_withdraw =
            had_place || matches!(answer, Ok(_) | Err(Error::OutcomeUnknown { .. } | Error::IdTooOld));
        let is_unsettled = matches!(answer, Err(Error::OutcomeUnknown { .. } | Error::Unavailable(_)));
        self.unsettled = is_unsettled.then_some((id, sent_at));
        if !is_unsettled {
            self.claim.place_ttl_ms =
                millis((began.elapsed() * PLACE_TTL_COMMITS).max(PLACE_TTL).min(self.ttl));
        }
        Ok((answer?, sent_at))
    }

    fn not_our_turn(&self) -> Error {
        Error::ConditionFailed { current: vec![Condition { key: self.claim.key.clone(), position: 0 }] }
    }

    fn withdrawal(&self) -> Withdrawal {
        Withdrawal {
            key: self.claim.key.clone(),
            waiter: self.claim.waiter,
            ttl: self.ttl,
            unsettled: self.unsettled.map(|(id, _)| id),
            acquisition: self.acquisition.clone(),
        }
    }
}

impl Drop for Waiter<'_> {
    fn drop(&mut self) {
        if self.must_withdraw {
            self.withdrawal().begin(self.client);
        }
    }
}

impl Lock {
    /// The lease with this token began, or was last renewed, after `sent_at`.
    async fn begin(
        client: &Client,
        token: u64,
        fence: String,
        ttl: Duration,
        mut sent_at: Moment,
    ) -> Result<Self, Error> {
        let lease = Lease { token };
        // After a slow answer there is little time left, or none, so start the lease's time again first.
        if (sent_at + ttl / LOCK_RENEWALS_PER_TTL).ahead().is_none() {
            let renewed = trusted_until(Moment::now(), ttl).limit(renew(client, lease)).await;
            // The key was written, so no error that says "not written" will do.
            sent_at = renewed.and_then(Result::ok).ok_or(Error::LeaseInDoubt)?;
        }
        let (report, validity) = watch::channel(Ok(trusted_until(sent_at, ttl)));
        let (stop, stopped) = oneshot::channel();
        tokio::spawn(Keeper { client: client.clone(), lease, ttl, report }.run(sent_at, stopped));
        Ok(Self { client: client.clone(), lease, fence, validity, stop })
    }

    /// For [`crate::Append::holding`]. Its token is the fencing token.
    pub fn lease(&self) -> Lease {
        self.lease
    }

    /// Like the fencing token, but a later holder's is greater across restores of the cluster too. Compare fences as strings.
    pub fn fence(&self) -> &str {
        &self.fence
    }

    /// The lease cannot run out before this time. The error says why the lock is lost.
    /// This reads the clock, so it is right even just after the process was paused or the machine suspended.
    pub fn valid_until(&self) -> Result<Instant, Error> {
        unexpired(&self.validity.borrow())
    }

    /// Waits for a renewal that moves [`Self::valid_until`] beyond `time`, or for the loss of the lock.
    pub async fn renewed_beyond(&self, time: Instant) -> Result<Instant, Error> {
        let mut validity = self.validity.clone();
        let changed = validity
            .wait_for(|validity| !unexpired(validity).is_ok_and(|until| until <= time + READING_ERROR));
        changed.await.map_or(Err(Error::LeaseInDoubt), |validity| unexpired(&validity))
    }

    /// Waits until the holder must stop. [`Error::LeaseInDoubt`] comes before the lease can have run out.
    /// [`Error::LeaseGone`] says that someone released it or wrote its key, as the next renewal found.
    /// Nobody else gets the lock until it is unlocked or dropped, or its lease would have run out.
    pub async fn lost(&self) -> Error {
        let _ = self.validity.clone().wait_for(Result::is_err).await;
        self.valid_until().err().unwrap_or(Error::LeaseInDoubt)
    }

    /// Runs `work` while the lock is held, and drops it unfinished when the lock is lost.
    pub async fn guard<T>(&self, work: impl Future<Output = T>) -> Result<T, Error> {
        let mut work = std::pin::pin!(work);
        // After a pause, the work could otherwise be woken before the task that reports the loss.
        let checked = std::future::poll_fn(|context| match self.valid_until() {
            Ok(_) => work.as_mut().poll(context).map(Ok),
            Err(error) => Err(error).into(),
        });
        tokio::select! {
            result = checked => result,
            error = self.lost() => Err(error),
        }
    }

    /// Releases the lease, so that the next holder need not wait for it to run out.
    /// It succeeds if the lease has already ended, and never disturbs a later holder.
    pub async fn unlock(self) -> Result<(), Error> {
        let _ = self.stop.send(());
        self.client.force_release(self.lease).await
    }
}

/// The task that renews one lock.
struct Keeper {
    client: Client,
    lease: Lease,
    ttl: Duration,
    report: watch::Sender<Validity>,
}

impl Keeper {
    async fn run(self, sent_at: Moment, mut stopped: oneshot::Receiver<()>) {
        let stopped = tokio::select! {
            Err(error) = self.keep(sent_at) => {
                // A lost lock is not released until it is dropped: the holder needs the rest of the lease's time to stop.
                drop(self.report.send_replace(Err(error.clone())));
                if error != Error::LeaseGone {
                    return;
                }
                stopped.await
            }
            stopped = &mut stopped => stopped,
        };
        if stopped.is_err() {
            let _ = self.client.force_release(self.lease).await;
        }
    }

    async fn keep(&self, mut sent_at: Moment) -> Result<Infallible, Error> {
        loop {
            let renewal = async {
                (sent_at + self.ttl / LOCK_RENEWALS_PER_TTL).reached().await;
                let end = trusted_until(sent_at, self.ttl).ahead().ok_or(Error::LeaseInDoubt)?;
                let deadlines = [end.checked_sub(self.ttl.mul_f64(LOCK_WARNING_SHARE)).unwrap_or(end), end];
                self.client.hurrying(&deadlines, renew(&self.client, self.lease)).await
            };
            let renewed = trusted_until(sent_at, self.ttl).limit(renewal).await;
            sent_at = renewed.ok_or(Error::LeaseInDoubt)??;
            // The holder may have seen the time run out a moment ago, and must not get the lock back.
            self.report.send_modify(|validity| {
                *validity = unexpired(validity).map(|_| trusted_until(sent_at, self.ttl));
            });
            self.report.borrow().clone()?;
        }
    }
}

/// Tries until a renewal has a definite outcome. Returns when the successful one was first sent.
async fn renew(client: &Client, lease: Lease) -> Result<Moment, Error> {
    let mut failures = 0;
    loop {
        let sent_at = Moment::now();
        match client.renew(lease).await {
            Err(error) if is_transient(&error) => sleep(backoff(failures)).await,
            result => return result.map(|()| sent_at),
        }
        failures += 1;
    }
}

fn trusted_until(sent_at: Moment, ttl: Duration) -> Moment {
    sent_at + ttl.mul_f64(LOCK_TRUSTED_SHARE)
}

fn unexpired(validity: &Validity) -> Result<Instant, Error> {
    validity.clone().and_then(|until| until.ahead().ok_or(Error::LeaseInDoubt))
}
