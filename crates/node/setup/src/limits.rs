//! The bounds and paces of the configuration.

pub const RETAINED_BYTES_DEFAULT: u64 = quorumline_state::limits::LOG_RETAINED_BYTES_DEFAULT;
pub const RETAINED_BYTES_MIN: u64 = 1 << 20;
