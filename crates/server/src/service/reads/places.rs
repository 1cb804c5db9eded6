//! A bound on open reads, under which linearizable ones cannot crowd out stale ones. The first pile up
//! just when the second matter most: while the replica is cut off.

use std::sync::Arc;

use quorumline_api::{Consistency, Error};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::limits::RETRY_AFTER_MIN;
use crate::service::errors;

pub struct ReadPlaces {
    stale: Arc<Semaphore>,
    linearizable: Arc<Semaphore>,
}

impl ReadPlaces {
    pub fn new(of_each: usize) -> Self {
        Self { stale: Arc::new(Semaphore::new(of_each)), linearizable: Arc::new(Semaphore::new(of_each)) }
    }

    pub fn take(&self, consistency: Option<Consistency>) -> Result<OwnedSemaphorePermit, Error> {
        let places = if consistency.unwrap_or_default().stale { &self.stale } else { &self.linearizable };
        places.clone().try_acquire_owned().map_err(|_| errors::busy(RETRY_AFTER_MIN))
    }
}
