//! Leases. Each operation is an append, so it is retried and hedged like any other.
//!
//! No clock can tell a holder that it still holds a lease. Only the log can: fence each write with
//! [`Append::holding`], and show the token to other systems, which should refuse any but the highest.

use std::time::Duration;

use bytes::Bytes;
use quorumline_api::{Acquire, append_request};
use tokio::time::{MissedTickBehavior, interval};

use crate::{Append, Client, Error};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Lease {
    /// The position at which it was acquired, so a later holder always has a higher one.
    pub token: u64,
}

impl Client {
    /// Writes an absent key and holds it until it is released or goes `ttl` without a renewal.
    /// If the key is taken the error is [`Error::ConditionFailed`].
    pub async fn acquire(
        &self,
        key: impl Into<String>,
        value: impl Into<Bytes>,
        ttl: Duration,
    ) -> Result<Lease, Error> {
        let ttl_ms = ttl.as_millis().try_into().unwrap_or(u64::MAX);
        let acquire = Acquire { key: key.into(), value: value.into(), ttl_ms };
        Ok(Lease { token: self.append(operation(append_request::Lease::Acquire(acquire))).await? })
    }

    /// Starts the lease's time again.
    pub async fn renew(&self, lease: Lease) -> Result<(), Error> {
        self.append(operation(append_request::Lease::Renew(lease.token))).await.map(drop)
    }

    /// Ends the lease, and deletes its key and the keys tied to it.
    pub async fn release(&self, lease: Lease) -> Result<(), Error> {
        self.append(operation(append_request::Lease::Release(lease.token))).await.map(drop)
    }

    /// Renews the lease three times each `ttl`, through any outage, and returns only with the reason why
    /// it no longer can. Race it against the work that needs the lease.
    pub async fn keep(&self, lease: Lease, ttl: Duration) -> Error {
        let mut renewals = interval((ttl / 3).max(Duration::from_millis(1)));
        renewals.set_missed_tick_behavior(MissedTickBehavior::Delay);
        loop {
            renewals.tick().await;
            match self.renew(lease).await {
                Ok(()) | Err(Error::OutcomeUnknown { .. } | Error::Unavailable(_) | Error::IdTooOld) => {}
                Err(error) => return error,
            }
        }
    }
}

fn operation(operation: append_request::Lease) -> Append {
    let mut append = Append::new();
    append.request.lease = Some(operation);
    append
}
