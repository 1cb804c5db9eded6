//! Signs the roll call's answers with the key of the peer certificate.

use parking_lot::RwLock;
use quorumline_replica::consensus::{MemberId, Notary};
use quorumline_transport::{CertificateError, Credentials, Signatures};

#[derive(Debug)]
pub struct PeerNotary(RwLock<Signatures>);

impl PeerNotary {
    pub fn new(credentials: &Credentials) -> Result<Self, CertificateError> {
        Ok(Self(Signatures::new(credentials)?.into()))
    }

    pub fn reload(&self, credentials: &Credentials) -> Result<(), CertificateError> {
        *self.0.write() = Signatures::new(credentials)?;
        Ok(())
    }
}

impl Notary for PeerNotary {
    fn sign(&self, statement: &[u8]) -> Option<Vec<u8>> {
        self.0.read().sign(statement)
    }

    fn verify(&self, signer: MemberId, statement: &[u8], signature: &[u8]) -> bool {
        self.0.read().verify(signer.0, statement, signature)
    }
}
