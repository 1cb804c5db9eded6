//! The certificates and keys that an operator names on the command line.

use std::path::Path;

use anyhow::{Context, Result, ensure};
use quorumline_state::revoked_in;
use quorumline_transport::{Description, Identity};

/// There is at least one.
pub fn describe(file: &Path) -> Result<Vec<Description>> {
    let all: Option<_> =
        quorumline_pem::read_certificates(file)?.1.iter().map(|der| Description::of(der)).collect();
    all.with_context(|| format!("a certificate in {} is damaged", file.display()))
}

/// A key to revoke, and its holder if that is known.
pub fn parse_key(argument: &str) -> Result<(String, Option<Identity>)> {
    let digits = argument.to_ascii_lowercase();
    if revoked_in(digits.as_bytes()).is_ok_and(|found| found.contains(&digits[..])) {
        return Ok((digits, None));
    }
    let Description { fingerprint, identity, .. } = describe(Path::new(argument))?.swap_remove(0);
    ensure!(
        identity.is_some(),
        "{argument} is neither a service's certificate nor a peer's. Clients do not read the list of revoked keys, so only a \
         new authority shuts out a client port's key or an authority's: see docs/security.md"
    );
    Ok((fingerprint, identity))
}
