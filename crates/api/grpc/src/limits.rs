//! The bounds and paces of the gRPC services.

const KIB: usize = 1 << 10;

/// The largest request to health checks and reflection, which copy it into their responses.
pub const DISCOVERY_REQUEST_BYTES_MAX: usize = 4 * KIB;
