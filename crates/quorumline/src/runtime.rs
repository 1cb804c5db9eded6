//! The asynchronous runtime of a command.

/// Each command starts its own runtime, since a replica's must end and start again for a repair.
pub fn block_on<T>(work: impl Future<Output = T>) -> T {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build();
    runtime.expect("the system can start a runtime").block_on(work)
}
