//! Starts each kind of client that a scenario's load asks for.

use std::sync::Arc;

use futures::future::BoxFuture;
use parking_lot::Mutex;
use tokio_util::sync::CancellationToken;

use super::{Load, leases, saturation, script};
use crate::system::Client;

impl<C: Client> Load<C> {
    /// Sends requests from now to the scenario's end. Returns once each is answered or given up.
    pub async fn play(self: &Arc<Self>) {
        let stopped = CancellationToken::new();
        let _stop_if_dropped = stopped.clone().drop_guard();
        let start = |client: usize, work: BoxFuture<'static, ()>| {
            self.open.spawn_on(
                stopped.child_token().run_until_cancelled_owned(work),
                self.clients.pool.of(client),
            );
        };
        // Every thread draws every request, and keeps its own. That is cheaper than to hand them over.
        for thread in 0..self.clients.pool.threads() {
            for script in script::scripts(&self.scenario, C::IS_LOG) {
                start(thread, Box::pin(self.clone().pace(script, thread)));
            }
        }
        for rival in 0..self.clients.rivals.len() {
            start(rival, Box::pin(leases::contend(self.clone(), rival)));
        }
        for caller in script::callers(&self.scenario, C::IS_LOG) {
            let (writer, window, caller) = (caller.writer, caller.window, Arc::new(Mutex::new(caller)));
            (0..window).for_each(|_| {
                start(writer, Box::pin(saturation::keep_one_open(self.clone(), caller.clone())))
            });
        }
        self.open.close();
        self.open.wait().await;
    }
}
