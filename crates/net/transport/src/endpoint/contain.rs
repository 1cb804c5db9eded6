//! Keeps a panic in QUIC's state machines from ending the process.
//!
//! They assert much about the order of what a peer sends, and strangers choose that order. A connection's machine
//! shares no state with anything else, so it is safe to throw it away and carry on. To both ends that is a broken
//! connection, which they must survive anyway.

use std::cell::Cell;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::time::{Duration, Instant};

use tracing::warn;

const WARNING_SPACING: Duration = Duration::from_secs(5);

thread_local! {
    static IS_CONTAINED: Cell<bool> = const { Cell::new(false) };
    static WARNED_AT: Cell<Option<Instant>> = const { Cell::new(None) };
}

/// For a panic hook: whether the transport will catch and log this thread's panic, at the cost of one connection.
pub fn is_panic_contained() -> bool {
    IS_CONTAINED.get()
}

/// Returns `None` if `work` panics.
pub fn contain<T>(work: impl FnOnce() -> T) -> Option<T> {
    let outer = IS_CONTAINED.replace(true);
    let outcome = catch_unwind(AssertUnwindSafe(work));
    IS_CONTAINED.set(outer);
    if let Err(panic) = &outcome
        && WARNED_AT.get().is_none_or(|at| at.elapsed() >= WARNING_SPACING)
    {
        WARNED_AT.set(Some(Instant::now()));
        let message = panic.downcast_ref::<String>().map(String::as_str).or(panic.downcast_ref().copied());
        warn!("dropped a QUIC connection whose packets caused a panic: {}", message.unwrap_or("no message"));
    }
    outcome.ok()
}
