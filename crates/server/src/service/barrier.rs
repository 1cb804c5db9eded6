//! Linearizable reads without a clock.
//!
//! A barrier is an empty command. Whatever was acknowledged before it was submitted lies in an
//! earlier slot, so once it is applied the local state is recent enough. A read may therefore share
//! any barrier that has not been submitted yet, and never one that has.
//!
//! A follower has its source run the barrier, and waits until its copy has reached that position. Only
//! the barrier travels: the read itself, and the rights that it is judged by, stay here.

use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use quorumline_api::Error;
use quorumline_replica::Reply;
use tokio::sync::{Notify, Semaphore, watch};

use super::{Role, Service, errors};
use crate::engine::Call;
use crate::limits::{BARRIER_SPACING, BARRIERS_MAX, READ_PATIENCE_MIN};

#[derive(Default)]
pub struct Barriers {
    /// The barrier that reads are gathering behind. It turns true once applied.
    next: Mutex<Option<watch::Sender<bool>>>,
    wanted: Notify,
    /// How long the latest to pass had taken.
    last_wait: Arc<Mutex<Duration>>,
}

impl Barriers {
    /// How long to keep a read. A pipeline does not say when its client gives up on one, so a replica that
    /// is cut off would collect them. The barrier itself is never given up: however slow the network, one
    /// passes and raises this, and the client's retry is then answered.
    pub fn patience(&self) -> Duration {
        READ_PATIENCE_MIN + 4 * *self.last_wait.lock()
    }
}

impl Service {
    /// Returns once this replica has applied everything that was acknowledged before the call.
    pub async fn barrier(&self) -> Result<(), Error> {
        self.role.check_open()?;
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
            let (began, last_wait) = (Instant::now(), self.barriers.last_wait.clone());
            let pass = move || {
                *last_wait.lock() = began.elapsed();
                barrier.send_replace(true);
                drop(permit);
            };
            match &self.role {
                Role::Replica(engine) => engine.call(Call::Barrier, |reply| {
                    if reply == Reply::Applied {
                        pass();
                    }
                }),
                Role::Follower(follower) => {
                    let (follower, waiters) = (follower.clone(), self.waiters.clone());
                    tokio::spawn(async move {
                        if let Ok(position) = follower.barrier().await {
                            waiters.reached(position).await;
                            pass();
                        }
                    });
                }
            }
            tokio::time::sleep(BARRIER_SPACING).await;
        }
    }
}
