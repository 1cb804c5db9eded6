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
use tokio::{
    sync::{oneshot, watch},
    time::{Instant, sleep},
};

use crate::{
    Client, Error, Lease, RequestId,
    lease::acquisition,
    limits::{BACKOFF_MAX, LOCK_RENEWALS_PER_TTL, LOCK_TRUSTED_SHARE, backoff},
    moment::Moment,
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
    /// Waits until the key is absent, through any outage, and takes it as a lock. Waiters are not served
    /// in order. If it fails, or the future is dropped, the key may stay taken for `ttl`.
    pub async fn lock(
        &self,
        key: impl Into<String>,
        value: impl Into<Bytes>,
        ttl: Duration,
    ) -> Result<Lock, Error> {
        let mut claim = Claim { client: self, key: key.into(), value: value.into(), ttl, unsettled: None };
        loop {
            match claim.attempt().await {
                Err(taken @ Error::ConditionFailed { .. }) => self.until_vacant(&taken).await?,
                Err(error) if error == Error::LeaseInDoubt || is_transient(&error) => {
                    sleep(BACKOFF_MAX).await
                }
                result => return result,
            }
        }
    }

    /// Like [`Self::lock`], but tries once. If the key is taken the error is [`Error::ConditionFailed`].
    /// If the key was ours, but the answer came too late to rely on that, it is [`Error::LeaseInDoubt`].
    pub async fn try_lock(
        &self,
        key: impl Into<String>,
        value: impl Into<Bytes>,
        ttl: Duration,
    ) -> Result<Lock, Error> {
        Claim { client: self, key: key.into(), value: value.into(), ttl, unsettled: None }.attempt().await
    }

    /// Given the [`Error::ConditionFailed`] of [`Self::try_lock`], waits until another try is worth making.
    pub async fn until_vacant(&self, taken: &Error) -> Result<(), Error> {
        if let Error::ConditionFailed { current } = taken
            && let Some(existing) = current.iter().find(|key| key.position != 0)
        {
            // The error has advanced the session, so no replica will show the key as it was before.
            let mut holders = self.election(&existing.key).observe();
            loop {
                match holders.next().await {
                    Ok(Some(_)) => {}
                    Ok(None) => return Ok(()),
                    // A follower forwards appends to any key, but cannot show one that it does not keep.
                    Err(Error::Invalid(_)) => break,
                    Err(error) => return Err(error),
                }
            }
        }
        // No entry marks the end of a revoked lease or of a hold-back.
        sleep(BACKOFF_MAX).await;
        Ok(())
    }
}

/// One caller's attempts to take a lock.
struct Claim<'a> {
    client: &'a Client,
    key: String,
    value: Bytes,
    ttl: Duration,
    /// The request whose outcome we do not know yet, and when it was first sent. Under a new ID we could
    /// find the key taken by our own lease, and wait for that to run out.
    unsettled: Option<(RequestId, Moment)>,
}

impl Claim<'_> {
    async fn attempt(&mut self) -> Result<Lock, Error> {
        let (client, ttl) = (self.client, self.ttl);
        let (id, mut sent_at) = match self.unsettled {
            Some(request) => request,
            None => (client.request_id().await?, Moment::now()),
        };
        // Not `with_id`: after an outage, a denial would look like an unknown outcome, and be retried for ever.
        let acquired = client
            .submit(acquisition(self.key.clone(), self.value.clone(), ttl, true).with_unsent_id(id))
            .await;
        let is_unsettled = matches!(acquired, Err(Error::OutcomeUnknown { .. } | Error::Unavailable(_)));
        self.unsettled = is_unsettled.then_some((id, sent_at));
        let acquired = acquired?;
        let (lease, fence) = (Lease { token: acquired.position }, acquired.fence);

        // After a slow answer there is little time left, or none, so start the lease's time again first.
        if (sent_at + ttl / LOCK_RENEWALS_PER_TTL).ahead().is_none() {
            let renewed = trusted_until(Moment::now(), ttl).limit(renew(client, lease)).await;
            // The key was written, so no error that says "not written" will do.
            sent_at = renewed.and_then(Result::ok).ok_or(Error::LeaseInDoubt)?;
        }
        let (report, validity) = watch::channel(Ok(trusted_until(sent_at, ttl)));
        let (stop, stopped) = oneshot::channel();
        tokio::spawn(Keeper { client: client.clone(), lease, ttl, report }.run(sent_at, stopped));
        Ok(Lock { client: client.clone(), lease, fence, validity, stop })
    }
}

impl Lock {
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
                renew(&self.client, self.lease).await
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

pub(crate) fn is_transient(error: &Error) -> bool {
    matches!(error, Error::OutcomeUnknown { .. } | Error::Unavailable(_) | Error::IdTooOld)
}
