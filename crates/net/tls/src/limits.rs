//! The bounds and paces of reloading certificates.

use std::time::Duration;

pub const TLS_RELOAD_INTERVAL: Duration = Duration::from_secs(1);
