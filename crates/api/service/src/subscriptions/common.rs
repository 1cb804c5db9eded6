//! What all of a node's subscriptions use.

use std::sync::Arc;

use quorumline_api::Error;
use quorumline_port::errors;
use quorumline_replica::Lag;
use tokio_util::sync::CancellationToken;

use super::freshness::Freshness;
use super::memory_pool::MemoryPool;
use super::packs::Packs;
use super::page_cache::PageCache;
use crate::access::Access;
use crate::position::Position;
use crate::role::Role;
use crate::store_reader::StoreReader;

pub struct Common {
    pub role: Arc<dyn Role>,
    pub position: Position,
    pub freshness: Freshness,
    pub access: Access,
    pub reader: StoreReader,
    pub memory_pool: Arc<MemoryPool>,
    pub page_cache: PageCache,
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
