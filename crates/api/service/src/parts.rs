//! Puts the service's parts together.

use std::sync::Arc;

use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;

use super::access::Access;
use super::appends::{Appends, Lane};
use super::barrier::Barriers;
use super::pipeline::Pipelines;
use super::position::Position;
use super::reads::Reads;
use super::role::Role;
use super::roster::Roster;
use super::store_reader::StoreReader;
use super::subscriptions::Subscriptions;
use super::usage::Usage;
use super::waiters::Waiters;

/// The parts of the service. This struct has no behaviour of its own: each part keeps its state private, and uses only
/// the parts below it.
pub struct Service {
    pub barriers: Arc<Barriers>,
    pub access: Access,
    pub role: Arc<dyn Role>,
    pub usage: Usage,
    pub roster: Arc<Roster>,
    pub position: Position,
    pub appends: Arc<Appends>,
    pub reads: Arc<Reads>,
    pub subscriptions: Arc<Subscriptions>,
    pub pipelines: Arc<Pipelines>,
    pub waiters: Arc<Waiters>,
    /// Cancelled when the port stops accepting connections. Streams then end.
    pub shutdown: CancellationToken,
    /// Work that outlasts its call. A graceful stop waits for it.
    pub detached: TaskTracker,
}

impl Service {
    /// The role must advance `position` whenever its store does.
    pub fn new(role: Arc<dyn Role>, position: Position) -> Arc<Self> {
        Self::with_lane(role, None, position)
    }

    pub fn with_lane(role: Arc<dyn Role>, lane: Option<Arc<dyn Lane>>, position: Position) -> Arc<Self> {
        position.advance(role.store().head().position);
        let shutdown = CancellationToken::new();
        let barriers = Barriers::new(role.clone());
        let access = Access::new(role.clone(), barriers.clone());
        let reader = StoreReader::new(role.store().clone(), role.disk_calls().clone());
        let reads = Arc::new(Reads::new(
            role.clone(),
            position.clone(),
            barriers.clone(),
            access.clone(),
            reader.clone(),
        ));
        let appends =
            Arc::new(Appends::new(role.clone(), lane, position.clone(), barriers.clone(), reads.clone()));
        let subscriptions = Arc::new(Subscriptions::new(
            role.clone(),
            position.clone(),
            barriers.clone(),
            access.clone(),
            reader,
            shutdown.clone(),
        ));
        let pipelines = Arc::new(Pipelines::new(
            role.clone(),
            position.clone(),
            barriers.clone(),
            appends.clone(),
            reads.clone(),
            shutdown.clone(),
        ));
        Arc::new(Self {
            usage: Usage::default(),
            roster: reads.roster.clone(),
            waiters: Arc::new(Waiters::new(role.clone(), position.clone(), shutdown.clone())),
            barriers,
            access,
            role,
            position,
            appends,
            reads,
            subscriptions,
            pipelines,
            shutdown,
            detached: TaskTracker::new(),
        })
    }
}
