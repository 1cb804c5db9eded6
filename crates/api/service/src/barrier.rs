//! Linearizable reads without a clock.
//!
//! A barrier passes once the store holds everything that was acknowledged before it was submitted. A replica asks a majority
//! for that, as Raft's read index does. A read may share any barrier that has not been submitted yet, and never one that has.
//!
//! A follower has its source run the barrier, and waits until its mirror has reached that position. Only the barrier
//! travels: the read itself, and the check of rights, stay here.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use quorumline_api::Error;
use quorumline_host::clock::since_boot;
use quorumline_port::errors;
use quorumline_replica::limits::{BARRIER_SPACING, BARRIERS_MAX};
use tokio::sync::{Notify, Semaphore, watch};
use tokio::time::timeout;

use super::role::Role;
use crate::limits::{PROMPT_BARRIERS, READ_PATIENCE_MIN, UNHURRIED_BARRIER_DELAY};

pub struct Barriers {
    role: Arc<dyn Role>,
    /// The barrier that reads are gathering behind. It turns true once it has passed.
    next: Mutex<Option<watch::Sender<bool>>>,
    wanted: Notify,
    /// How long the most recent barrier took to pass.
    last_wait: Mutex<Duration>,
    /// When the newest barrier that has passed was submitted, by the clock that counts suspensions.
    current_at: Mutex<Option<Duration>>,
}

impl Barriers {
    pub(super) fn new(role: Arc<dyn Role>) -> Arc<Self> {
        let (next, wanted, last_wait, current_at) = Default::default();
        Arc::new(Self { role, next, wanted, last_wait, current_at })
    }

    /// Once a barrier has passed: the store holds every append that was acknowledged longer ago than this.
    pub fn staleness(&self) -> Option<Duration> {
        let current_at = (*self.current_at.lock())?;
        Some(since_boot().saturating_sub(current_at))
    }

    /// How long a read waits for its barrier: 10 s + 4 × the last barrier's wait. A pipeline does not say when its
    /// client gives up on a read, so without this a replica that is cut off would collect them. The barrier itself
    /// has no timeout. However slow the network is, one passes and raises this, and the client's retry succeeds.
    pub fn read_timeout(&self) -> Duration {
        READ_PATIENCE_MIN + 4 * *self.last_wait.lock()
    }

    /// Returns once the store holds everything that was acknowledged before the call.
    pub async fn pass(&self) -> Result<(), Error> {
        let barrier = self.join()?;
        self.wanted.notify_one();
        passed(barrier).await
    }

    /// Like [`Self::pass`], but it first waits a while for someone else to ask for a barrier. However many such
    /// callers there are, they cause only one barrier in each `UNHURRIED_BARRIER_DELAY`.
    pub async fn pass_unhurried(&self) -> Result<(), Error> {
        let barrier = self.join()?;
        if let Ok(outcome) = timeout(UNHURRIED_BARRIER_DELAY, passed(barrier.clone())).await {
            return outcome;
        }
        if self.next.lock().as_ref().is_some_and(|next| next.subscribe().same_channel(&barrier)) {
            self.wanted.notify_one();
        }
        passed(barrier).await
    }

    /// Fails if a barrier could not pass without an operator, or before the role has been verified.
    pub fn check_can_pass(&self) -> Result<(), Error> {
        self.role.check_can_submit()?;
        self.role.check_has_space()
    }

    fn join(&self) -> Result<watch::Receiver<bool>, Error> {
        self.check_can_pass()?;
        Ok(self.next.lock().get_or_insert_default().subscribe())
    }

    /// Submits barriers as they are wanted. Never returns.
    pub async fn run(self: Arc<Self>) {
        let in_flight = Arc::new(Semaphore::new(BARRIERS_MAX));
        loop {
            self.wanted.notified().await;
            // Across a long link many barriers are in flight, so let reads gather for a moment. On a short link the
            // next leaves as soon as one returns.
            let _ =
                timeout(BARRIER_SPACING, in_flight.acquire_many((BARRIERS_MAX - PROMPT_BARRIERS + 1) as u32))
                    .await;
            let permit = in_flight.clone().acquire_owned().await;
            let Some(barrier) = self.next.lock().take() else { continue };
            let (began, barriers) = (since_boot(), Arc::downgrade(&self));
            self.role.barrier(Box::new(move || {
                if let Some(barriers) = barriers.upgrade() {
                    *barriers.last_wait.lock() = since_boot().saturating_sub(began);
                    let mut current_at = barriers.current_at.lock();
                    *current_at = current_at.max(Some(began));
                }
                barrier.send_replace(true);
                drop(permit);
            }));
        }
    }
}

async fn passed(mut barrier: watch::Receiver<bool>) -> Result<(), Error> {
    barrier.wait_for(|passed| *passed).await.map(drop).map_err(|_| errors::unavailable("unable to commit"))
}
