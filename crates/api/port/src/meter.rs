//! The memory of one request.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};

use axum::http::request::Parts;
use futures::FutureExt;
use parking_lot::Mutex;

use super::connections::{Charge, Connection};
use super::turns::Turn;
use crate::limits::{
    HEADER_OVERHEAD_BYTES, REQUEST_OVERHEAD_BYTES, RESERVED_BYTES_MAX, SHARE_DIVISOR, SHED_REQUEST_BYTES_MIN,
};
use crate::traffic::{Open, Tally};

const SHARE: usize = RESERVED_BYTES_MAX / SHARE_DIVISOR;

/// A stream's buffers grow to its largest message each way and stay that size, so that is what it is charged
/// until it ends. Whatever else it holds for a while, such as a queue of answers, has a [`Charge`] of its own.
pub struct Meter {
    pub(super) connection: Arc<Connection>,
    head: Charge,
    inbound: Charge,
    outbound: Charge,
    subscription: OnceLock<Open>,
    is_unbuffered: AtomicBool,
    /// How many bytes are reserved for its response, and the turns that do that.
    reserved: Mutex<(usize, Vec<[Turn; 3]>)>,
    /// The response's next piece keeps this until the socket has taken it.
    pub next_turn: Mutex<Option<[Turn; 3]>>,
}

impl Meter {
    pub(super) fn new(connection: &Arc<Connection>, head: &Parts) -> Arc<Self> {
        let headers = head.headers.iter().map(|(name, value)| name.as_str().len() + value.len());
        let header_bytes = headers.map(|bytes| bytes + HEADER_OVERHEAD_BYTES).sum::<usize>();
        let uri_bytes = head.uri.path_and_query().map_or(0, |path| path.as_str().len())
            + head.uri.authority().map_or(0, |authority| authority.as_str().len());
        Arc::new(Self {
            connection: connection.clone(),
            head: connection.charge(REQUEST_OVERHEAD_BYTES + uri_bytes + header_bytes),
            inbound: connection.charge(0),
            outbound: connection.charge(0),
            subscription: OnceLock::new(),
            is_unbuffered: false.into(),
            reserved: Mutex::default(),
            next_turn: Mutex::default(),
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

    /// A compressed message has turned out to have this size. A large one is refused if it could cost the connection.
    pub fn admit_inflated(&self, bytes: usize) -> bool {
        let is_admitted = bytes < SHED_REQUEST_BYTES_MIN || !self.connection.is_near_eviction();
        if is_admitted {
            self.handle_inbound(bytes);
        }
        is_admitted
    }

    /// A message of this size is about to be sent.
    pub fn handle_outbound(&self, bytes: usize) {
        if self.has_buffer() {
            self.outbound.raise_to(bytes);
        }
    }

    /// What has been read so far is not going to be sent.
    pub fn forget_outbound(&self) {
        self.outbound.release();
    }

    /// The response keeps no buffer, so each of its pieces is charged only until it is sent.
    pub fn set_unbuffered(&self) {
        self.is_unbuffered.store(true, Relaxed);
    }

    pub(super) fn has_buffer(&self) -> bool {
        !self.is_unbuffered.load(Relaxed)
    }

    /// Makes the reservation for the response at least this large, unless that would have to wait. It lasts until the request ends.
    ///
    /// A handler reserves before it builds a response. Many large calls then wait their turn, rather than getting their
    /// connection closed for its memory.
    pub fn try_reserve(&self, bytes: usize) -> bool {
        let (reserved, turns) = &mut *self.reserved.lock();
        let wanted = bytes * self.connection.scarcity();
        if wanted > *reserved && *reserved <= SHARE {
            let Some(turn) = tokio::task::unconstrained(self.take_turn(*reserved, wanted)).now_or_never()
            else {
                return false;
            };
            turns.push(turn);
            *reserved = wanted;
        }
        true
    }

    /// Waits for a reservation. The caller must have dropped what it had of the response, so that nobody waits while holding memory.
    pub async fn reserve_afresh(&self, bytes: usize) {
        self.outbound.release();
        *self.reserved.lock() = Default::default();
        let wanted = bytes * self.connection.scarcity();
        let turn = self.take_turn(0, wanted).await;
        *self.reserved.lock() = (wanted, vec![turn]);
    }

    /// Waits for a reservation that lasts only until the response's next piece has been sent.
    pub async fn reserve_next(&self, bytes: usize) {
        let turn = self.take_turn(0, bytes * self.connection.scarcity()).await;
        *self.next_turn.lock() = Some(turn);
    }

    /// Raises a reservation. One response at a time may be larger than an owner's share.
    async fn take_turn(&self, reserved: usize, wanted: usize) -> [Turn; 3] {
        let (bytes, [oversized, all]) = (wanted.min(SHARE) - reserved, self.connection.reservations());
        [
            self.connection.account().reservations.take(bytes).await,
            if wanted > SHARE { oversized.take(1).await } else { Turn::default() },
            all.take(bytes).await,
        ]
    }
}

impl Drop for Meter {
    fn drop(&mut self) {
        if self.subscription.get().is_some() {
            self.connection.count_subscriptions(-1);
        }
    }
}
