//! Starts each kind of client that a scenario's load asks for.

use std::sync::Arc;

use anyhow::Result;
use parking_lot::Mutex;
use tokio_util::sync::CancellationToken;

use super::{Load, leases, saturation, script};
use crate::system::Client;

impl<C: Client> Load<C> {
    /// Sends requests from now to the scenario's end. Returns once each is answered or given up.
    pub async fn play(self: &Arc<Self>) -> Result<()> {
        let stopped = CancellationToken::new();
        let _stop_if_dropped = stopped.clone().drop_guard();
        for (name, script) in script::scripts(&self.scenario, C::IS_LOG) {
            self.clone().pace(name, script, stopped.clone())?;
        }
        for rival in 0..self.clients.rivals.len() {
            self.open.spawn(stopped.clone().run_until_cancelled_owned(leases::contend(self.clone(), rival)));
        }
        for caller in script::callers(&self.scenario, C::IS_LOG) {
            let (window, caller) = (caller.window, Arc::new(Mutex::new(caller)));
            for _ in 0..window {
                let calling = saturation::keep_one_open(self.clone(), caller.clone());
                self.open.spawn(stopped.clone().run_until_cancelled_owned(calling));
            }
        }
        self.open.close();
        self.open.wait().await;
        Ok(())
    }
}
