//! Single-threaded runtimes, among which the writers and readers are divided.
//!
//! One request passes through five tasks of its client. On a work-stealing runtime each hand-over can wake another
//! thread, and those wake-ups cost more than the work (see `journal/fifty-thousand.md`).

use anyhow::Result;
use tokio::runtime::{Builder, Handle};
use tokio_util::sync::{CancellationToken, DropGuard};

use crate::host;

pub struct Shards {
    runtimes: Vec<Handle>,
    _stop_if_dropped: DropGuard,
}

impl Shards {
    pub fn start() -> Result<Self> {
        let cores = std::thread::available_parallelism()?.get();
        // The replicas and the network need the rest of a large machine.
        let count = (cores / 4).max(cores.min(3));
        let stopped = CancellationToken::new();
        let start = |_| {
            let (runtime, stopped) = (Builder::new_current_thread().enable_all().build()?, stopped.clone());
            let handle = runtime.handle().clone();
            host::spawn_punctual("clients", move || runtime.block_on(stopped.cancelled())).map(|_| handle)
        };
        let runtimes = (0..count).map(start).collect::<Result<_>>();
        Ok(Self { _stop_if_dropped: stopped.drop_guard(), runtimes: runtimes? })
    }

    pub fn of(&self, client: usize) -> &Handle {
        &self.runtimes[client % self.runtimes.len()]
    }
}
