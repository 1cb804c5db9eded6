//! The threads on which the clients run. Each client stays on one, with all its tasks.
//!
//! A call passes through five tasks of the client library. On a shared runtime each step may wake another thread, and move
//! the call's memory to another core. On one thread each step is a push onto a queue.

use std::sync::Arc;

use anyhow::Result;
use parking_lot::Mutex;
use tokio::runtime::{Builder, Handle};
use tokio_util::sync::{CancellationToken, DropGuard};

use crate::host;
use crate::nap::Nap;
use crate::scenario::Scenario;

/// What keeps one thread about half busy.
const REQUESTS_A_SECOND_A_THREAD: f64 = 10_000.0;
const CLIENTS_A_THREAD: f64 = 300.0;

/// The threads, and every task on them, end when this is dropped.
pub struct Shards {
    runtimes: Vec<Handle>,
    _running: DropGuard,
}

impl Shards {
    pub fn start(scenario: &Scenario, clients: usize) -> Result<Shards> {
        let wanted = scenario.load.peak_requests_per_s() / REQUESTS_A_SECOND_A_THREAD
            + clients as f64 / CLIENTS_A_THREAD
            + scenario.load.subscribers as f64 / 2.0;
        let count = (wanted.ceil() as usize).clamp(1, (host::parallelism() / 4).max(2));
        let stopped = CancellationToken::new();
        let mut shards = Shards { runtimes: Vec::new(), _running: stopped.clone().drop_guard() };
        for number in 0..count {
            let nap = Arc::new(Mutex::new(Nap::for_scenario(scenario)));
            let (before_wait, stopped) = (nap.clone(), stopped.clone());
            let runtime = Builder::new_current_thread()
                .enable_all()
                .on_thread_park(move || before_wait.lock().take())
                .on_thread_unpark(move || nap.lock().handle_woken())
                .build()?;
            shards.runtimes.push(runtime.handle().clone());
            host::spawn_punctual(&format!("clients {number}"), move || {
                runtime.block_on(stopped.cancelled())
            })?;
        }
        Ok(shards)
    }

    pub fn count(&self) -> usize {
        self.runtimes.len()
    }

    /// The runtime of the client with this number among those of its kind.
    pub fn of(&self, client: usize) -> &Handle {
        &self.runtimes[client % self.count()]
    }
}
