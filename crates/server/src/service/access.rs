//! Who is calling, and what they may read.
//!
//! Writes are judged when they are applied. Reads are judged here, *after* the data has been
//! fetched, so the rights are never older than what they guard: a service never sees an entry from
//! beyond its revocation, however stale the replica. A read needs the right to its whole prefix;
//! nothing is filtered out silently.

use std::sync::Arc;

use axum::http::Extensions;
use quorumline_api::{Code, Error};
use quorumline_state::{Level, ServiceName};

use super::appends::Writer;
use super::port::Meter;
use super::{Service, errors};

/// The port adds one to each request, unless the connection has no identity.
#[derive(Clone)]
pub struct Caller {
    pub service: ServiceName,
    pub writer: Writer,
    pub meter: Arc<Meter>,
}

impl Caller {
    pub fn of(extensions: &Extensions) -> Result<Self, Error> {
        const ANONYMOUS: &str =
            "this call needs a service's certificate: `quorumline certify NAME` makes one";
        extensions.get().cloned().ok_or_else(|| Error::new(Code::Denied, ANONYMOUS))
    }
}

impl Service {
    /// Running the cluster takes `admin` without a prefix. Call it after a barrier.
    pub fn authorize_admin<T>(&self, request: &tonic::Request<T>) -> Result<(), Error> {
        let caller = Caller::of(request.extensions())?;
        self.authorize(&caller, Level::Admin, "")
    }

    pub(super) fn authorize(&self, caller: &Caller, level: Level, prefix: &str) -> Result<(), Error> {
        let service = &caller.service;
        if service.is_root()
            || self.with_machine(|machine| machine.rights(service))?.allow(level, prefix.as_bytes())
        {
            return Ok(());
        }
        let verb = if level == Level::Admin { "administer" } else { "read" };
        Err(errors::denied(match prefix {
            "" => format!("{service} may not {verb} the whole log"),
            _ => format!("{service} may not {verb} {prefix:?}"),
        }))
    }
}
