//! Reads that give up rather than wait for the disk, for threads that serve many callers.
//!
//! A read reaches the disk, or the lock that applying holds, many calls deep. So the choice is a thread-local flag
//! rather than a parameter.

use std::cell::Cell;
use std::io;

use super::error::{Error, ReadError};

thread_local!(static IS_CACHED_ONLY: Cell<bool> = const { Cell::new(false) });

/// Runs a read of the store, and returns `None` as soon as it needs more than memory and the page cache. It may then be run again in the ordinary way.
pub fn if_cached<T>(read: impl FnOnce() -> Result<T, ReadError>) -> Option<Result<T, ReadError>> {
    let outer = IS_CACHED_ONLY.replace(true);
    let result = read();
    let has_missed = matches!(&result, Err(ReadError::Failed(error)) if is_miss(error));
    IS_CACHED_ONLY.set(outer);
    (!has_missed).then_some(result)
}

pub(super) fn is_cached_only() -> bool {
    IS_CACHED_ONLY.get()
}

pub(super) fn miss() -> Error {
    io::Error::from(io::ErrorKind::WouldBlock).into()
}

/// Whether this error says only that a read has given up. The store is then as good as before.
pub(super) fn is_miss(error: &Error) -> bool {
    is_cached_only() && matches!(error, Error::Io(error) if error.kind() == io::ErrorKind::WouldBlock)
}
