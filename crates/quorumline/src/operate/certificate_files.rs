//! The certificates and keys that an operator names on the command line.

use std::path::Path;

use anyhow::{Context, Result, ensure};
use quorumline_state::{OUTSIDE_NOTE, revoked_in};
use quorumline_transport::{Description, Identity};

use crate::text;

/// There is at least one.
pub fn describe(file: &Path) -> Result<Vec<Description>> {
    let all: Option<_> =
        quorumline_pem::read_certificates(file)?.1.iter().map(|der| Description::of(der)).collect();
    all.with_context(|| format!("a certificate in {} is damaged", file.display()))
}

/// A key to revoke.
pub struct Key {
    pub fingerprint: String,
    pub identity: Option<Identity>,
    /// Whose it is, for the list. Empty if that is unknown.
    pub note: String,
}

impl Key {
    pub fn may_be_a_peers(&self) -> bool {
        self.note.is_empty() || matches!(self.identity, Some(Identity::Peer { .. }))
    }
}

pub fn parse_key(argument: &str) -> Result<Key> {
    let digits = argument.to_ascii_lowercase();
    if revoked_in(digits.as_bytes()).is_ok_and(|found| found.contains(&digits[..])) {
        return Ok(Key { fingerprint: digits, identity: None, note: String::new() });
    }
    let it = describe(Path::new(argument))?.swap_remove(0);
    let note =
        it.identity.as_ref().map_or_else(|| format!("{OUTSIDE_NOTE} {}", it.holder()), Identity::to_string);
    let Description { fingerprint, identity, is_for_clients, .. } = it;
    ensure!(
        identity.is_some() || is_for_clients,
        "{argument} is neither a service's certificate nor a peer's. Clients do not read the list of revoked keys, so only a \
         new authority shuts out a client port's key or an authority's: see docs/security.md"
    );
    Ok(Key { fingerprint, identity, note: text::line(&note).to_string() })
}
