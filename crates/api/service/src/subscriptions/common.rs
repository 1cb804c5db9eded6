//! What all of a node's subscriptions use.

use std::sync::Arc;

use quorumline_api::Error;
use quorumline_follower::Prefixes;
use quorumline_port::{Caller, errors};
use quorumline_replica::Lag;
use tokio_util::sync::CancellationToken;
use tokio_util::task::AbortOnDropHandle;

use super::freshness::Freshness;
use super::memory_pool::{MemoryPool, Receipt};
use super::packs::Packs;
use super::page_cache::{Loan, PageCache, Wanted};
use super::source::Source;
use super::watch::Watch;
use crate::access::Access;
use crate::position::Position;
use crate::role::Role;
use crate::store_reader::StoreReader;

pub type Borrowing = AbortOnDropHandle<(Result<Loan, Error>, Receipt)>;

pub struct Common {
    pub role: Arc<dyn Role>,
    pub position: Position,
    pub freshness: Freshness,
    pub access: Access,
    pub reader: StoreReader,
    pub memory_pool: Arc<MemoryPool>,
    pub page_cache: PageCache,
    /// Only a proxy asks it.
    pub source: Source,
    pub packs: Packs,
    pub shutdown: CancellationToken,
}

impl Common {
    pub fn check_can_feed(&self) -> Result<(), Error> {
        match self.role.heartbeat().lag.refuses_subscriptions() {
            true => Err(errors::unavailable(Lag::REASON)),
            false => Ok(()),
        }
    }

    /// For a proxy's waits that no heartbeat can show.
    pub fn check_hears_source(&self) -> Result<(), Error> {
        match self.role.has_serving_source() || self.role.has_transferring_source() {
            true => Ok(()),
            false => Err(errors::unavailable("a proxy whose source does not answer")),
        }
    }

    /// A subscriber is polled only while its client reads, and others may wait for this page or for its memory. So a task reads
    /// it, and it counts as an unsent response until it is taken.
    pub fn borrow_apart(
        self: &Arc<Self>,
        caller: &Caller,
        (prefixes, watch): (Prefixes, Watch),
        wanted: Wanted,
        position_min: u64,
    ) -> Borrowing {
        let (all, caller) = (self.clone(), caller.clone());
        AbortOnDropHandle::new(tokio::spawn(async move {
            let loan = all.page_cache.borrow(&caller, &prefixes, watch, wanted, position_min).await;
            let mut receipt = all.memory_pool.for_response(&caller, 0, 0).await;
            receipt.list(&all.memory_pool, 0, loan.is_ok());
            (loan, receipt)
        }))
    }

    /// For waits that only the subscriber can end.
    pub async fn unless_shutting_down<T>(
        &self,
        wait: impl Future<Output = Result<T, Error>>,
    ) -> Result<T, Error> {
        // Most waits end at once, and then do not contend for the token's lock.
        tokio::select! {
            biased;
            ended = wait => ended,
            () = async { Box::pin(self.shutdown.cancelled()).await } => Err(errors::unavailable("shutting down")),
        }
    }
}
