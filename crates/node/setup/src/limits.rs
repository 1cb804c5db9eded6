//! The bounds and paces of the configuration.

pub const RETAINED_BYTES_DEFAULT: u64 = 2_000_000_000;
pub const RETAINED_BYTES_MIN: u64 = 1 << 20;
