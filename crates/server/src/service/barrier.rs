//! Linearizable reads without a clock.
//!
//! A barrier is an empty command. Whatever was acknowledged before it was submitted lies in an
//! earlier slot, so once it is applied the local state is recent enough. A read may therefore share
//! any barrier that has not been submitted yet, and never one that has.

use std::sync::Arc;

use parking_lot::Mutex;
use quorumline_api::Error;
use quorumline_state::Command;
use tokio::sync::{Notify, Semaphore, watch};

use super::{Service, errors};
use crate::limits::{BARRIER_SPACING, BARRIERS_MAX};

#[derive(Default)]
pub struct Barriers {
    /// The barrier that reads are gathering behind. It turns true once applied.
    next: Mutex<Option<watch::Sender<bool>>>,
    wanted: Notify,
}

impl Service {
    /// Returns once this replica has applied everything that was acknowledged before the call.
    pub async fn barrier(&self) -> Result<(), Error> {
        self.check_open()?;
        let mut passed = self.barriers.next.lock().get_or_insert_default().subscribe();
        self.barriers.wanted.notify_one();
        match passed.wait_for(|passed| *passed).await {
            Ok(_) => Ok(()),
            Err(_) => Err(errors::unavailable("unable to commit")),
        }
    }

    pub(super) async fn run_barriers(self) {
        let in_lane = Arc::new(Semaphore::new(BARRIERS_MAX));
        loop {
            self.barriers.wanted.notified().await;
            let permit = in_lane.clone().acquire_owned().await;
            let Some(barrier) = self.barriers.next.lock().take() else { continue };
            self.waiters.submit_own(&self.engine, Command::Barrier.encode(), move || {
                barrier.send_replace(true);
                drop(permit);
            });
            tokio::time::sleep(BARRIER_SPACING).await;
        }
    }
}
