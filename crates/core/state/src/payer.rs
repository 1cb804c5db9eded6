//! Whom usage is charged to, and whom a quota limits.

use std::num::NonZeroU32;

use serde::{Deserialize, Serialize};

use crate::ServiceName;

/// A service's number, which is shorter to store than its name. Once no key is charged to a number,
/// another service may get it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Payer(pub NonZeroU32);

pub const QUOTAS_PREFIX: &str = ".quotas/";

/// Whom a quota limits.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Scope {
    Cluster,
    /// Each service other than root, unless it has a quota of its own.
    Default,
    Service(ServiceName),
}

impl Scope {
    pub(crate) const RULE: &str = "the keys under .quotas/ are .quotas/cluster, .quotas/default, .quotas/services/NAME and .quotas/request_ids";

    /// The key that holds this scope's quota.
    pub fn key(&self) -> String {
        match self {
            Self::Cluster => format!("{QUOTAS_PREFIX}cluster"),
            Self::Default => format!("{QUOTAS_PREFIX}default"),
            Self::Service(service) => format!("{QUOTAS_PREFIX}services/{service}"),
        }
    }

    pub(crate) fn of_key(key: &[u8]) -> Option<Self> {
        match key.strip_prefix(QUOTAS_PREFIX.as_bytes())? {
            b"cluster" => Some(Self::Cluster),
            b"default" => Some(Self::Default),
            rest => ServiceName::parse(rest.strip_prefix(b"services/")?).map(Self::Service),
        }
    }
}
