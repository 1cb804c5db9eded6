//! The IDs by which a retried request is recognised.

use serde::{Deserialize, Serialize};

use crate::ServiceName;

/// A client makes up its own identity, without a write.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ClientId {
    /// A position that the log had reached: the more recent, the longer the identity can wait
    /// before its first request.
    pub issued_at: u64,
    pub nonce: u64,
}

/// A client's requests may be applied in any order, and need not use every sequence number.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct RequestId {
    pub client: ClientId,
    pub sequence: u64,
}

/// Equal for two commands exactly when they are attempts of one request.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct RequestKey {
    pub service: ServiceName,
    pub id: RequestId,
    /// A hash of the content.
    pub fingerprint: u64,
}
