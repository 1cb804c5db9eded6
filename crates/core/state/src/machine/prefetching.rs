//! What is fetched ahead of a command.

use bytes::Bytes;

use crate::{Command, Keys, Op, Operation, Request};

/// About how many keys the ledger is told of at once.
pub const PREFETCHED_KEYS: usize = 32;
/// How much of a command is fetched into the processor's cache ahead. The processor follows a longer one by itself.
pub const PREFETCHED_BYTES: usize = 4096;
pub const CACHE_LINE_BYTES: usize = 64;

/// Adds the single keys that a command is likely to look up, and at most [`PREFETCHED_KEYS`] of a transaction.
pub fn add_keys_of<'a>(command: &'a Command, add: impl FnMut(&'a Bytes)) {
    let Command::Request(request) = command else { return };
    match &request.operation {
        Operation::Append(batch) => batch.writes.iter().filter_map(|write| write.key.as_ref()).for_each(add),
        Operation::Txn { txn, .. } => {
            let keys = txn.then.iter().take(PREFETCHED_KEYS).filter_map(|op| match op {
                Op::Put { write, .. } => write.key.as_ref(),
                Op::Delete { keys: Keys::One(key), .. } => Some(key),
                _ => None,
            });
            keys.for_each(add);
        }
        _ => {}
    }
}

pub fn write_count(command: &Command) -> usize {
    match command {
        Command::Request(Request { operation: Operation::Append(batch), .. }) => batch.writes.len(),
        Command::Request(Request { operation: Operation::Txn { txn, .. }, .. }) => txn.then.len(),
        _ => 0,
    }
}
