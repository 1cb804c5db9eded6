//! Threads that each run their own tasks, and [nap](crate::nap) when they are busy.
//!
//! A call passes through three tasks. On a shared runtime each step may wake another thread, and move
//! the call's memory to another core. On one thread each step is a push onto a queue.

use std::sync::Arc;

use anyhow::Result;
use parking_lot::Mutex;
use tokio::runtime::{Builder, Handle};
use tokio_util::sync::{CancellationToken, DropGuard};

use crate::host;
use crate::nap::Nap;

/// The threads, and every task on them, end when this is dropped.
pub struct Pool {
    runtimes: Vec<Handle>,
    _running: DropGuard,
}

impl Pool {
    pub fn start(name: &str, threads: usize, nap: Nap) -> Result<Pool> {
        let stopped = CancellationToken::new();
        let mut pool = Pool { runtimes: Vec::new(), _running: stopped.clone().drop_guard() };
        for number in 0..threads {
            let nap = Arc::new(Mutex::new(nap));
            let (before_wait, stopped) = (nap.clone(), stopped.clone());
            let runtime = Builder::new_current_thread()
                .enable_all()
                .on_thread_park(move || before_wait.lock().take())
                .on_thread_unpark(move || nap.lock().handle_woken())
                .build()?;
            pool.runtimes.push(runtime.handle().clone());
            host::spawn_punctual(&format!("{name} {number}"), move || runtime.block_on(stopped.cancelled()))?;
        }
        Ok(pool)
    }

    pub fn threads(&self) -> usize {
        self.runtimes.len()
    }

    /// Numbers are dealt to the threads in turn.
    pub fn of(&self, number: usize) -> &Handle {
        &self.runtimes[number % self.threads()]
    }
}
