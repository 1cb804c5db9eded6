//! Fairness between owners on a port's one thread. The runtime serves tasks in turn, so an owner with many connections
//! would get as many turns. Only one connection of each group waits in the runtime's queue, and the rest wait here.

use std::sync::Arc;

use tokio::sync::{Mutex, OwnedMutexGuard};

/// Connections that share one turn at sending, such as those of one service. They get it in the order in which they ask.
#[derive(Clone, Default)]
pub struct SendGroup(Arc<Mutex<()>>);

/// Names a connection's present group. That changes once its caller has been identified.
pub type GroupOf = Box<dyn Fn() -> SendGroup + Send + Sync>;

impl SendGroup {
    pub(super) async fn turn(self) -> OwnedMutexGuard<()> {
        self.0.lock_owned().await
    }
}
