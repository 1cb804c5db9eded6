//! The state that all clones of a client share with its background tasks.

use std::collections::VecDeque;
use std::sync::atomic::AtomicU64;
use std::sync::{Arc, OnceLock};

use parking_lot::Mutex;
use tokio::sync::Semaphore;

use crate::id::Drawn;
use crate::net::driver;
use crate::routing::Seen;
use crate::{Config, RequestId};

pub(crate) struct Shared {
    pub config: Config,
    /// With the addresses and credentials that are in use now.
    pub current: Mutex<Config>,
    pub driver: driver::Handle,
    pub seen: Seen,
    pub calls: AtomicU64,
    pub room: Arc<Semaphore>,
    pub last_id: Mutex<Option<Drawn>>,
    /// The keys and IDs of uploads that ended while their claims were unanswered.
    pub stray_claims: Mutex<VecDeque<(String, RequestId)>>,
    /// The one that runs the driver.
    pub runtime: tokio::runtime::Handle,
    /// Until when withdrawals may delay that runtime's shutdown.
    pub shutdown_deadline: OnceLock<std::time::Instant>,
}
