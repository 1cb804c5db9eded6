//! Whether a subscriber may be told that its lag is 0.
//!
//! Only a barrier shows that the store lacks no acknowledged entry. Hearing a majority does not: after a power loss, the
//! newest entries may be in no store at all, but only in votes. So a replica passes a barrier every second while it has
//! subscribers. A follower passes barriers anyway, to measure its staleness.

use std::sync::Arc;
use std::time::Duration;

use quorumline_api::limits::HEARTBEAT_INTERVAL;
use tokio::sync::{Notify, watch};
use tokio::time::{sleep, timeout};

use crate::barrier::Barriers;
use crate::role::Role;
use crate::subscriptions::limits::CURRENT_STALENESS_MAX;

pub struct Freshness {
    role: Arc<dyn Role>,
    barriers: Arc<Barriers>,
    /// It has a receiver for each subscriber, and tells those when a barrier has ended.
    checked: watch::Sender<()>,
    joined: Notify,
}

/// Barriers are passed for as long as one of these exists.
pub struct Interest(watch::Receiver<()>);

impl Freshness {
    pub fn new(role: Arc<dyn Role>, barriers: Arc<Barriers>) -> Self {
        Self { role, barriers, checked: watch::Sender::new(()), joined: Notify::new() }
    }

    /// Whether the store is known to hold all that was acknowledged more than [`CURRENT_STALENESS_MAX`] ago.
    pub fn is_confirmed(&self) -> bool {
        self.staleness().is_some_and(|staleness| staleness <= CURRENT_STALENESS_MAX)
    }

    pub fn staleness(&self) -> Option<Duration> {
        self.role.staleness().or_else(|| self.barriers.staleness())
    }

    /// A healthy replica's first subscriber waits for one barrier, so that it is not told of a lag that it does not have.
    pub async fn join(&self, head: u64) -> Option<Interest> {
        if self.role.staleness().is_some() {
            return None;
        }
        let mut interest = Interest(self.checked.subscribe());
        self.joined.notify_one();
        if !self.is_confirmed() && self.role.is_serving() && self.role.peers_position() <= head {
            _ = timeout(CURRENT_STALENESS_MAX, interest.0.changed()).await;
        }
        Some(interest)
    }

    /// Never returns.
    pub async fn run(&self) {
        loop {
            self.joined.notified().await;
            while self.checked.receiver_count() > 0 {
                let pause = sleep(HEARTBEAT_INTERVAL);
                // The barriers of linearizable reads do as well.
                if self.barriers.staleness().is_none_or(|staleness| staleness >= HEARTBEAT_INTERVAL / 2) {
                    _ = self.barriers.pass().await;
                }
                self.checked.send_replace(());
                pause.await;
            }
        }
    }
}
