//! Signs the membership check's answers with the key of the peer certificate.

use std::collections::BTreeSet;
use std::sync::Arc;

use parking_lot::RwLock;
use quorumline_replica::consensus::{Keyring, MemberId};
use quorumline_transport::{CertificateError, Credentials, Signatures, Succession};

#[derive(Debug)]
pub struct PeerKeyring(RwLock<Signatures>);

impl PeerKeyring {
    pub fn new(credentials: &Credentials) -> Result<Self, CertificateError> {
        Ok(Self(Signatures::new(credentials)?.into()))
    }

    pub fn reload(&self, credentials: &Credentials) -> Result<(), CertificateError> {
        let mut signatures = self.0.write();
        let revoked = signatures.revoked.clone();
        *signatures = Signatures::new(credentials)?;
        signatures.revoked = revoked;
        Ok(())
    }

    pub fn believes(&self, succession: &Succession) -> bool {
        succession.is_signed(self.0.read().signers())
    }

    /// A signature can come through any peer, so refusing a revoked key's connections is not enough.
    pub fn set_revoked(&self, fingerprints: Arc<BTreeSet<String>>) {
        self.0.write().revoked = fingerprints;
    }
}

impl Keyring for PeerKeyring {
    fn sign(&self, statement: &[u8]) -> Option<Vec<u8>> {
        self.0.read().sign(statement)
    }

    fn verify(&self, signer: MemberId, statement: &[u8], signature: &[u8]) -> bool {
        self.0.read().verify(signer.0, statement, signature)
    }
}

#[cfg(test)]
mod tests {
    use quorumline_transport::{Authority, Description};

    use super::*;

    #[test]
    fn a_revoked_key_signs_nothing_even_after_our_own_key_is_renewed() {
        let authority = Authority::generate("edge").unwrap();
        let [own, leaked, renewed] = [1, 2, 2].map(|member| authority.issue_peer(member).unwrap());
        let keyring = PeerKeyring::new(&own).unwrap();
        let believes = |signer| {
            keyring.verify(MemberId(2), b"roll", &PeerKeyring::new(signer).unwrap().sign(b"roll").unwrap())
        };
        assert!(believes(&leaked));
        keyring
            .set_revoked(Arc::new([Description::of_first(&leaked.certificate).unwrap().fingerprint].into()));
        keyring.reload(&own).unwrap();
        assert!(!believes(&leaked) && believes(&renewed));
    }
}
