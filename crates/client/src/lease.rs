//! Leases. Each operation is an append, so it is retried and hedged like any other.
//!
//! Most programs want a [`crate::Lock`], which renews its lease and says when to stop relying on it.
//! These calls are for those that must hand a token from one process to another.

use std::time::Duration;

use bytes::Bytes;
use quorumline_api::{Acquire, append_request};

use crate::{Append, Client, Error};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Lease {
    /// The fencing token: the position at which it was acquired, so a later holder always has a higher one.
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
        Ok(Lease { token: self.append(acquisition(key.into(), value.into(), ttl)).await? })
    }

    /// Starts the lease's time again.
    pub async fn renew(&self, lease: Lease) -> Result<(), Error> {
        self.append(operation(append_request::Lease::Renew(lease.token))).await.map(drop)
    }

    /// Ends the lease, and deletes its key and the keys tied to it.
    pub async fn release(&self, lease: Lease) -> Result<(), Error> {
        self.append(operation(append_request::Lease::Release(lease.token))).await.map(drop)
    }
}

pub(crate) fn acquisition(key: String, value: Bytes, ttl: Duration) -> Append {
    let ttl_ms = ttl.as_millis().try_into().unwrap_or(u64::MAX);
    operation(append_request::Lease::Acquire(Acquire { key, value, ttl_ms }))
}

fn operation(operation: append_request::Lease) -> Append {
    let mut append = Append::new();
    append.request.lease = Some(operation);
    append
}
