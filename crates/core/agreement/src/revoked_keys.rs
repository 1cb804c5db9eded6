//! The peer keys that the log has revoked. A change of members sets them, so agreement knows them without a store.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::limits::REVOKED_KEYS_MAX;

/// The first 64 bits of the fingerprint of a peer's key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct KeyId(#[serde(with = "postcard::fixint::le")] pub u64);

/// The peer keys that were revoked last, oldest first.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RevokedKeys(Arc<Vec<KeyId>>);

impl RevokedKeys {
    /// Keeps the last [`REVOKED_KEYS_MAX`] of these keys.
    pub fn latest(keys: &[KeyId]) -> Self {
        Self(Arc::new(keys[keys.len().saturating_sub(REVOKED_KEYS_MAX)..].to_vec()))
    }

    /// Whether no key is revoked. Only a list that has keys needs the formats of cluster version 4.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub(crate) fn has_any(&self, keys: &[KeyId]) -> bool {
        keys.iter().any(|key| self.0.contains(key))
    }

    pub(crate) fn is_in_range(&self) -> bool {
        self.0.len() <= REVOKED_KEYS_MAX
    }
}
