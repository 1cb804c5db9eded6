//! What a handler knows about who made its request.

use std::sync::Arc;

use axum::http::Extensions;
use quorumline_api::{Code, Error};
use quorumline_state::ServiceName;

use super::account::Account;
use super::connections::Charge;
use super::meter::Meter;

/// The port adds one to each request, unless the connection has no service's certificate.
#[derive(Clone)]
pub struct Caller {
    pub service: ServiceName,
    pub account: Arc<Account>,
    pub meter: Arc<Meter>,
}

/// Why a connection has no [`Caller`]. The port adds this to its requests instead.
#[derive(Clone, Copy)]
pub(super) struct Unidentified(pub &'static str);

impl Unidentified {
    pub const ANONYMOUS: Self =
        Self("this call needs a service's certificate: `quorumline certify NAME` makes one");
}

impl Caller {
    pub fn of(extensions: &Extensions) -> Result<Self, Error> {
        let Unidentified(reason) = extensions.get().unwrap_or(&Unidentified::ANONYMOUS);
        extensions.get().cloned().ok_or_else(|| Error::new(Code::Denied, *reason))
    }

    /// Counts memory against the caller for as long as the result is kept.
    pub fn charge(&self, bytes: usize) -> Charge {
        self.meter.connection.charge(bytes)
    }

    /// Starts a task on the caller's share of the threads. It ends with the caller's connection, if not before.
    pub fn spawn(&self, work: impl Future<Output: Send> + Send + 'static) {
        tokio::spawn(self.meter.connection.run(work));
    }
}

#[cfg(test)]
impl Caller {
    /// Root, on a port of its own.
    pub fn alone() -> Self {
        let connection = super::Connections::new(1, usize::MAX, 1).open([127, 0, 0, 1].into());
        let meter = Meter::new(&connection, &axum::http::Request::new(()).into_parts().0);
        Self { service: ServiceName::root(), account: connection.account(), meter }
    }
}
