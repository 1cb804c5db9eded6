//! The settings with which replicas, followers and `restore` open a store.

use quorumline_store::Limits;

pub fn store_limits(retained_bytes: u64) -> Limits {
    Limits { trusts_format_5: quorumline_migrate::trusts_format_5(), ..Limits::new(retained_bytes) }
}
