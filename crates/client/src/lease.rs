//! Leases. Each operation is an append, so it is retried and hedged like any other.
//!
//! Most programs want a [`crate::Lock`], which renews its lease and says when to stop relying on it.
//! These calls are for those that must hand a token from one process to another.

use std::time::Duration;

use bytes::Bytes;
use quorumline_api::{Acquire, append_request};
use tokio::time::{Instant, sleep};

use crate::id::Lease;
use crate::{Append, Client, Error, limits::BACKOFF_MAX};

impl Client {
    /// Writes an absent key and holds it until it is released or goes `ttl` without a renewal.
    /// If the key is taken, or reserved for a waiter or by a lease that was revoked, the error is [`Error::ConditionFailed`].
    /// While a restored cluster holds back new leases this waits, for as long as the client's patience lasts.
    pub async fn acquire(
        &self,
        key: impl Into<String>,
        value: impl Into<Bytes>,
        ttl: Duration,
    ) -> Result<Lease, Error> {
        let (key, value, deadline) = (key.into(), value.into(), self.deadline());
        loop {
            match self.try_acquire(&key, value.clone(), ttl).await {
                Err(error)
                    if error.is_lease_held_back()
                        && deadline.is_none_or(|end| Instant::now() + BACKOFF_MAX < end) =>
                {
                    sleep(BACKOFF_MAX).await
                }
                result => return result.map(|(lease, _)| lease),
            }
        }
    }

    /// Like [`Self::acquire`], but never waits, and also returns the lease's [fence](crate::Lock::fence).
    pub async fn try_acquire(
        &self,
        key: impl Into<String>,
        value: impl Into<Bytes>,
        ttl: Duration,
    ) -> Result<(Lease, String), Error> {
        let acquired = self.submit(acquisition(key.into(), value.into(), ttl, false)).await?;
        Ok((Lease { token: acquired.position }, acquired.fence))
    }

    /// Starts the lease's time again.
    pub async fn renew(&self, lease: Lease) -> Result<(), Error> {
        self.append(operation(append_request::Lease::Renew(lease.token))).await.map(drop)
    }

    /// Ends the lease, and deletes its key and the keys tied to it. If it is a [`crate::Lock`], or another service
    /// acquired it, the holder may still be acting. The key then stays reserved until the lease would have run out.
    pub async fn release(&self, lease: Lease) -> Result<(), Error> {
        self.append(operation(append_request::Lease::Release(lease.token))).await.map(drop)
    }

    /// Like [`Self::release`], but the caller knows that the holder has stopped, so the key is free at once.
    /// It succeeds if the lease has already ended, and never disturbs a later holder.
    pub async fn force_release(&self, lease: Lease) -> Result<(), Error> {
        let mut release = operation(append_request::Lease::Release(lease.token));
        release.request.force = true;
        match self.append(release).await {
            Ok(_) | Err(Error::LeaseGone) => Ok(()),
            Err(error) => Err(error),
        }
    }
}

pub(crate) fn acquisition(key: String, value: Bytes, ttl: Duration, guarded: bool) -> Append {
    operation(append_request::Lease::Acquire(Acquire { key, value, ttl_ms: millis(ttl), guarded }))
}

pub(crate) fn millis(time: Duration) -> u64 {
    time.as_millis().try_into().unwrap_or(u64::MAX)
}

pub(crate) fn operation(operation: append_request::Lease) -> Append {
    let mut append = Append::new();
    append.request.lease = Some(operation);
    append
}
