//! What an operator must decide about leases before a restore or a lossy move.

use std::time::Duration;

use anyhow::anyhow;
use quorumline_state::LongLeases;
use quorumline_state::limits::SESSION_TTL_MS_MAX;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LeaseChoice {
    /// End them all, although long ones have keys.
    End,
    /// Their old holders have stopped, so keep them.
    Keep,
}

/// Why the leases cannot be ended unasked. `may_be_more` says that the log has changes which `long` does not cover.
pub(super) fn refusal_to_end(long: Option<LongLeases>, may_be_more: bool) -> Option<anyhow::Error> {
    let show = |ms| humantime::format_duration(Duration::from_millis(ms));
    let over = show(SESSION_TTL_MS_MAX);
    let finding = match long {
        Some(LongLeases { count, keys, longest_ttl_ms, example }) => format!(
            "leases of over {over} have keys (leases: {count}, keys: {keys}; the longest has {} and the key \"{}\")",
            show(longest_ttl_ms),
            example.escape_ascii()
        ),
        None if may_be_more => {
            format!("leases of over {over} may have keys that the store does not show yet")
        }
        None => return None,
    };
    Some(anyhow!(
        "a loss ends every lock and granted lease, and deletes their keys. But {finding}, and those may be data. Add \
         --end-leases to delete them, or --keep-leases if you know that all of the old cluster's holders have stopped"
    ))
}
