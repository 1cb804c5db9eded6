//! The settings with which replicas, followers and `restore` open a store.

use quorumline_store::Limits;

/// It matters only at the first start after release 0.1.0, so it has no place in the configuration.
const TRUST_VARIABLE: &str = "QUORUMLINE_FOUNDED_BY";

pub fn store_limits(retained_bytes: u64) -> Limits {
    let trusts_format_5 = std::env::var_os(TRUST_VARIABLE).is_some_and(|release| release == "0.1.0");
    Limits { trusts_format_5, ..Limits::new(retained_bytes) }
}
