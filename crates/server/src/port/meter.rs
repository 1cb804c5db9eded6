//! The memory of one request.

use std::sync::{Arc, OnceLock};

use axum::http::request::Parts;

use super::connections::{Charge, Connection};
use crate::limits::{ITEM_OVERHEAD_BYTES, REQUEST_OVERHEAD_BYTES};
use crate::traffic::{Open, Tally};

/// A stream's buffers grow to its largest message each way and stay that size, so that is what it is charged
/// until it ends. Whatever else it holds for a while, such as a queue of answers, has a [`Charge`] of its own.
pub struct Meter {
    pub(super) connection: Arc<Connection>,
    head: Charge,
    inbound: Charge,
    outbound: Charge,
    subscription: OnceLock<Open>,
}

impl Meter {
    pub(super) fn new(connection: &Arc<Connection>, head: &Parts) -> Arc<Self> {
        let headers = head.headers.iter().map(|(name, value)| name.as_str().len() + value.len());
        let header_bytes = headers.map(|bytes| bytes + 2 * ITEM_OVERHEAD_BYTES).sum::<usize>();
        let uri_bytes = head.uri.path_and_query().map_or(0, |path| path.as_str().len())
            + head.uri.authority().map_or(0, |authority| authority.as_str().len());
        Arc::new(Self {
            connection: connection.clone(),
            head: connection.charge(REQUEST_OVERHEAD_BYTES + uri_bytes + header_bytes),
            inbound: connection.charge(0),
            outbound: connection.charge(0),
            subscription: OnceLock::new(),
        })
    }

    /// The request is a subscription, which has none of the buffers that a call's overhead allows for.
    pub fn handle_subscription(&self, overhead_bytes: usize, tally: &Arc<Tally>) {
        if self.subscription.set(tally.count_subscription()).is_ok() {
            self.head.lower_by(REQUEST_OVERHEAD_BYTES - overhead_bytes);
            self.connection.count_subscriptions(1);
        }
    }

    /// A message of this size is being received.
    pub(super) fn handle_inbound(&self, bytes: usize) {
        self.inbound.raise_to(bytes);
    }

    /// A message of this size is about to be sent.
    pub fn handle_outbound(&self, bytes: usize) {
        self.outbound.raise_to(bytes);
    }
}

impl Drop for Meter {
    fn drop(&mut self) {
        if self.subscription.get().is_some() {
            self.connection.count_subscriptions(-1);
        }
    }
}
