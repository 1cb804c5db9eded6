//! One put or delete, as batches and transactions contain it.

use bytes::Bytes;

use crate::invalid::{Invalid, at_most, require, validate_key};
use crate::limits::*;
use crate::payer::Scope;
use crate::quotas::Quota;
use crate::{LeaseId, is_control_key, quotas, rights};

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Write {
    pub key: Option<Bytes>,
    /// `None` deletes the key.
    pub value: Option<Bytes>,
    /// The lease whose end deletes the key, unless it has been written again.
    pub lease: Option<Tie>,
    /// Only in a transaction of an admin of the whole log, from cluster version 4 on.
    pub origin: Option<Box<Origin>>,
}

/// What a key was in the store that it is imported from. A put that creates the key gives it these numbers.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Origin {
    pub create_revision: u64,
    pub version: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Tie {
    Token(u64),
    Granted(u64),
    /// A new lease for this entry alone, which lasts so many milliseconds. Its token is the entry's position.
    Ttl(u64),
}

impl Tie {
    /// The lease that it names, unless it starts one.
    pub fn lease(self) -> Option<LeaseId> {
        match self {
            Self::Token(token) => Some(LeaseId::Token(token)),
            Self::Granted(id) => Some(LeaseId::Granted(id)),
            Self::Ttl(_) => None,
        }
    }
}

impl From<LeaseId> for Tie {
    fn from(lease: LeaseId) -> Self {
        match lease {
            LeaseId::Token(token) => Self::Token(token),
            LeaseId::Granted(id) => Self::Granted(id),
        }
    }
}

impl Write {
    pub fn put(key: Option<Bytes>, value: Bytes) -> Self {
        Self { key, value: Some(value), lease: None, origin: None }
    }

    pub fn delete(key: Bytes) -> Self {
        Self { key: Some(key), value: None, lease: None, origin: None }
    }

    /// The existing lease that it names.
    pub fn named_lease(&self) -> Option<LeaseId> {
        self.lease?.lease()
    }

    pub(crate) fn validate(&self, value_bytes_max: usize) -> Result<(), Invalid> {
        at_most("a value's size in bytes", self.value.as_ref().map_or(0, Bytes::len), value_bytes_max)?;
        if let Some(Tie::Ttl(ttl_ms)) = self.lease {
            validate_long_ttl(ttl_ms)?;
        }
        let leasable = self.key.as_ref().is_some_and(|key| !is_control_key(key)) && self.value.is_some();
        require(
            self.lease.is_none() || leasable,
            "only an ordinary key with a value can be tied to a lease",
        )?;
        // The bound leaves room for every later put.
        let is_valid = |it: &Origin| leasable && it.create_revision > 0 && (1..1 << 62).contains(&it.version);
        require(
            self.origin.as_deref().is_none_or(is_valid),
            "a put's `create_revision` and `version` go together, and only with an ordinary key",
        )?;
        let Some(key) = &self.key else {
            return require(self.value.is_some(), "a delete needs a key");
        };
        if self.lease.is_some() { validate_leased_key(key) } else { validate_key(key) }?;
        if key == crate::COMPACTION_KEY {
            return crate::AutoCompaction::parse(self.value.as_deref().unwrap_or_default()).map(drop);
        }
        if key == crate::REQUEST_IDS_KEY {
            return crate::RequestIdLimits::parse(self.value.as_deref().unwrap_or_default()).map(drop);
        }
        if rights::is_rights_key(key) {
            crate::policy::validate(key, self.value.as_deref())?;
        }
        if let Some(text) = self.value.as_deref().filter(|_| quotas::is_quota_key(key)) {
            let scope = Scope::of_key(key).ok_or(Invalid::Malformed(Scope::RULE))?;
            at_most("the size of a quota in bytes", text.len(), QUOTA_BYTES_MAX)?;
            Quota::parse(text)?.validate(&scope)?;
        }
        Ok(())
    }
}

fn validate_long_ttl(ttl_ms: u64) -> Result<(), Invalid> {
    require(
        (LEASE_TTL_MS_MIN..=LONG_TTL_MS_MAX).contains(&ttl_ms),
        "a time to live must be between one second and 366 days",
    )
}

pub(crate) fn validate_leased_key(key: &[u8]) -> Result<(), Invalid> {
    validate_key(key)?;
    at_most("a leased key's size in bytes", key.len(), LEASED_KEY_BYTES_MAX)
}
