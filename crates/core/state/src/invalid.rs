//! The error for a malformed request, and the checks that every kind of request shares.

use crate::limits::KEY_BYTES_MAX;

/// Why a request can never be applied.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Invalid {
    #[error("{what} is {found}, and the limit is {limit}")]
    TooLarge { what: &'static str, found: usize, limit: usize },
    #[error("{0}")]
    Malformed(&'static str),
}

pub(crate) fn validate_key(key: &[u8]) -> Result<(), Invalid> {
    require(!key.is_empty(), "a key cannot be empty")?;
    at_most("a key's size in bytes", key.len(), KEY_BYTES_MAX)
}

pub(crate) fn require(holds: bool, rule: &'static str) -> Result<(), Invalid> {
    if holds { Ok(()) } else { Err(Invalid::Malformed(rule)) }
}

pub(crate) fn at_most(what: &'static str, found: usize, limit: usize) -> Result<(), Invalid> {
    if found <= limit { Ok(()) } else { Err(Invalid::TooLarge { what, found, limit }) }
}
