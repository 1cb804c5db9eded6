//! Links between replicas.

mod certificates;

pub use certificates::{Authority, CertificateError, Credentials, Identity};

/// A member's ID, as its certificate states it.
pub type PeerId = u32;
