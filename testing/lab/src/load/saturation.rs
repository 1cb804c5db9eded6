//! The closed loop: callers that replace each append as soon as it is answered, and so find the system's highest rate.

use std::sync::Arc;

use parking_lot::Mutex;

use super::Load;
use super::script::Caller;
use crate::limits::FAILURE_REST;
use crate::system::Client;

/// Keeps one of the caller's appends open, until the scenario ends.
pub async fn keep_one_open<C: Client>(load: Arc<Load<C>>, caller: Arc<Mutex<Caller>>) {
    loop {
        let Some(plan) = caller.lock().next(load.clock.now()) else { return };
        let (site, Some(client)) = &load.clients.writers[plan.writer] else { return };
        if !load.append(*site, client, plan).await {
            tokio::time::sleep(FAILURE_REST).await;
        }
    }
}
