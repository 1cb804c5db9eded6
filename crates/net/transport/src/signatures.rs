//! Signatures by a peer's key, for statements that reach their reader through other replicas.
//!
//! A signature carries its signer's certificates, so checking one needs only the authorities that TLS trusts too.

use std::collections::BTreeSet;
use std::fmt;
use std::sync::Arc;

use rustls::crypto::{CryptoProvider, WebPkiSupportedAlgorithms};
use rustls::pki_types::{CertificateDer, UnixTime};
use rustls::server::WebPkiClientVerifier;
use rustls::server::danger::ClientCertVerifier;
use rustls::sign::CertifiedKey;
use rustls::{RootCertStore, SignatureScheme};
use webpki::EndEntityCert;

use crate::certificates::{Undated, fingerprint};
use crate::{CertificateError, Identity, PeerId, ShortChains};

/// As it is sent: the scheme's number in TLS, the signature, and the certificates with the signer's first.
type Encoded<'a> = (u16, &'a [u8], Vec<&'a [u8]>);

/// Checks signatures against some authorities, whatever the certificates' dates. It needs no key.
pub struct Signers {
    pub(crate) verifier: Arc<dyn ClientCertVerifier>,
    algorithms: WebPkiSupportedAlgorithms,
    pub(crate) roots: Arc<RootCertStore>,
    pub(crate) provider: Arc<CryptoProvider>,
}

impl Signers {
    /// `authority` is the text of an `authority.pem`.
    pub fn new(authority: &str) -> Result<Self, CertificateError> {
        let mut roots = RootCertStore::empty();
        for root in quorumline_pem::trusted(authority)? {
            roots.add(root)?;
        }
        let roots = Arc::new(roots);
        #[allow(deprecated, reason = "ring lacks post-quantum key exchange, but builds with no extra tools")]
        let provider = Arc::new(rustls::crypto::ring::default_provider());
        let verifier = WebPkiClientVerifier::builder_with_provider(roots.clone(), provider.clone())
            .build()
            .map_err(|_| CertificateError::Pem("authority"))?;
        let verifier = Arc::new(ShortChains(Arc::new(Undated(verifier))));
        Ok(Self { verifier, algorithms: provider.signature_verification_algorithms, roots, provider })
    }

    /// The certificate of whoever has signed `statement`, if one of the authorities has issued it.
    pub fn certificate_of<'a>(&self, statement: &[u8], encoded: &'a [u8]) -> Option<CertificateDer<'a>> {
        let (scheme, signature, chain): Encoded = postcard::from_bytes(encoded).ok()?;
        let chain: Vec<_> = chain.into_iter().map(CertificateDer::from).collect();
        let (certificate, intermediates) = chain.split_first()?;
        self.verifier.verify_client_cert(certificate, intermediates, UnixTime::now()).ok()?;
        let (_, algorithms) =
            self.algorithms.mapping.iter().find(|(it, _)| *it == SignatureScheme::from(scheme))?;
        let parsed = EndEntityCert::try_from(certificate).ok()?;
        let is_valid = algorithms.iter().any(|it| parsed.verify_signature(*it, statement, signature).is_ok());
        is_valid.then(|| certificate.clone())
    }
}

/// One set of credentials, ready to sign and to check signatures.
pub struct Signatures {
    pub(crate) key: CertifiedKey,
    pub(crate) signers: Signers,
    /// The fingerprints of keys that are not trusted, whoever has certified them.
    pub revoked: Arc<BTreeSet<String>>,
}

impl Signatures {
    /// Signs a statement. The same key signs TLS 1.3 handshakes, so a statement must not begin with spaces, as those
    /// do.
    pub fn sign(&self, statement: &[u8]) -> Option<Vec<u8>> {
        let signer = self.key.key.choose_scheme(&self.signers.algorithms.supported_schemes())?;
        let (signature, chain) = (signer.sign(statement).ok()?, self.key.cert.iter().map(|it| &it[..]));
        postcard::to_stdvec::<Encoded>(&(signer.scheme().into(), &signature, chain.collect())).ok()
    }

    /// Whether this member of our cluster has signed `statement`, with a certificate that we would accept for a link.
    pub fn verify(&self, member: PeerId, statement: &[u8], signature: &[u8]) -> bool {
        let Some(Identity::Peer { cluster, .. }) = Identity::of(&self.key.cert[0]) else { return false };
        self.signers.certificate_of(statement, signature).and_then(|it| self.unless_revoked(&it))
            == Some(Identity::Peer { cluster, member })
    }

    pub fn signers(&self) -> &Signers {
        &self.signers
    }

    /// Whom a verified certificate names.
    pub(crate) fn unless_revoked(&self, certificate: &CertificateDer) -> Option<Identity> {
        fingerprint(certificate).filter(|key| !self.revoked.contains(key)).and(Identity::of(certificate))
    }
}

impl fmt::Debug for Signatures {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Signatures")
            .field("identity", &Identity::of(&self.key.cert[0]))
            .finish_non_exhaustive()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Authority;
    use crate::Credentials;

    #[test]
    fn a_signature_holds_only_for_its_member_its_statement_and_its_authority() {
        let (authority, other) = (Authority::generate("edge").unwrap(), Authority::generate("edge").unwrap());
        let of = |credentials: Credentials| Signatures::new(&credentials).unwrap();
        let reader = of(authority.issue_peer(1).unwrap());
        let signature = of(authority.issue_peer(2).unwrap()).sign(b"roll").unwrap();
        assert!(reader.verify(2, b"roll", &signature));
        assert!(!reader.verify(3, b"roll", &signature) && !reader.verify(2, b"other", &signature));
        for impostor in [other.issue_peer(2), authority.issue_service("2")] {
            assert!(!reader.verify(2, b"roll", &of(impostor.unwrap()).sign(b"roll").unwrap()));
        }
        for index in 0..signature.len() {
            let mut changed = signature.clone();
            changed[index] ^= 0x10;
            assert!(!reader.verify(2, b"roll", &changed) && !reader.verify(2, b"roll", &signature[..index]));
        }
    }
}
