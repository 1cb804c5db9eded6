//! The proof that a cluster has a successor.
//!
//! Only the authority can put a successor's [name](Lineage) into a peer certificate, so each member's certificate is the proof.
//! journal/succession.md has the rules.

use std::sync::{Arc, OnceLock};

use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::{DigitallySignedStruct, Error, SignatureScheme};

use crate::certificates::peer_name;
use crate::{Identity, Lineage, Signers};

/// A successor's name, signed by one of its members. It is no secret, and anyone may pass it on.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Succession {
    pub cluster: String,
    signature: Vec<u8>,
}

impl Succession {
    /// `sign` uses a member's peer key. `None` unless the cluster is a successor.
    pub fn new(cluster: &str, sign: impl FnOnce(&[u8]) -> Option<Vec<u8>>) -> Option<Self> {
        let signature = (Lineage::of(cluster).first_position > 0).then(|| sign(&statement(cluster)))??;
        Some(Self { cluster: cluster.into(), signature })
    }

    pub fn lineage(&self) -> Lineage<'_> {
        Lineage::of(&self.cluster)
    }

    pub fn is_signed(&self, signers: &Signers) -> bool {
        let signer = signers.certificate_of(&statement(&self.cluster), &self.signature);
        matches!(signer.and_then(|it| Identity::of(&it)), Some(Identity::Peer { cluster, .. }) if cluster == self.cluster)
    }

    pub fn encode(&self) -> Vec<u8> {
        postcard::to_stdvec(&(&self.cluster, &self.signature)).expect("a vector has room")
    }

    pub fn decode(bytes: &[u8]) -> Option<Self> {
        let (cluster, signature): (String, _) = postcard::from_bytes(bytes).ok()?;
        crate::certificates::check_cluster_name(&cluster).ok()?;
        Some(Self { cluster, signature })
    }
}

fn statement(cluster: &str) -> Vec<u8> {
    format!("quorumline succession {cluster}").into()
}

/// Judges a dialled peer as the verifier inside does, and notes it if that peer is a member of our successor.
#[derive(Debug)]
pub struct NotesSuccessor {
    pub verifier: Arc<dyn ServerCertVerifier>,
    pub cluster: String,
    pub successor: OnceLock<String>,
}

impl ServerCertVerifier for NotesSuccessor {
    fn verify_server_cert(
        &self,
        certificate: &CertificateDer<'_>,
        intermediates: &[CertificateDer<'_>],
        name: &ServerName<'_>,
        ocsp: &[u8],
        now: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        let verify =
            |name: &ServerName| self.verifier.verify_server_cert(certificate, intermediates, name, ocsp, now);
        verify(name).inspect_err(|_| {
            if let Some(Identity::Peer { cluster, member }) = Identity::of(certificate)
                && Lineage::of(&cluster).succeeds(Lineage::of(&self.cluster))
                && peer_name(&cluster, member).try_into().is_ok_and(|own| verify(&own).is_ok())
            {
                _ = self.successor.set(cluster);
            }
        })
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        self.verifier.verify_tls12_signature(message, certificate, signature)
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        self.verifier.verify_tls13_signature(message, certificate, signature)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.verifier.supported_verify_schemes()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::quic::Tls;
    use crate::{Authority, Credentials, Signatures};

    fn member_of(authority: &Authority, cluster: &str) -> Credentials {
        let renamed = Authority::new(authority.certificate_pem(), &authority.key_pem(), cluster, "edge");
        renamed.unwrap().issue_peer(1).unwrap()
    }

    #[test]
    fn only_a_member_that_the_authority_has_given_that_name_can_sign_a_succession() {
        let (authority, other) = (Authority::generate("edge").unwrap(), Authority::generate("edge").unwrap());
        let signers = Signers::new(authority.certificate_pem()).unwrap();
        let is_signed = |signer: Credentials| {
            let succession = Succession::new("edge.from-9", |it| Signatures::new(&signer).unwrap().sign(it));
            Succession::decode(&succession.unwrap().encode()).unwrap().is_signed(&signers)
        };
        assert!(is_signed(member_of(&authority, "edge.from-9")));
        assert!(
            !is_signed(member_of(&other, "edge.from-9"))
                && !is_signed(authority.issue_service("root").unwrap())
        );
        assert!(["edge", "edge.from-8"].iter().all(|name| !is_signed(member_of(&authority, name))));
    }

    #[test]
    fn a_dialled_peer_counts_as_a_successor_only_with_our_authority_our_founder_and_a_later_position() {
        let (authority, other) = (Authority::generate("edge").unwrap(), Authority::generate("edge").unwrap());
        for (issuer, cluster, is_successor) in [
            (&authority, "edge.from-10", true),
            (&authority, "edge.from-8", false),
            (&authority, "edge", false),
            (&authority, "staging.from-10", false),
            (&other, "edge.from-10", false),
        ] {
            let ours = Tls::new(&member_of(&authority, "edge.from-9")).unwrap().of_servers;
            let theirs = quorumline_pem::certificates(&member_of(issuer, cluster).certificate).unwrap();
            let expected = peer_name("edge.from-9", 1).try_into().unwrap();
            assert!(ours.verify_server_cert(&theirs[0], &[], &expected, &[], UnixTime::now()).is_err());
            assert_eq!(ours.successor.get().is_some(), is_successor, "{cluster}");
        }
    }

    #[test]
    fn a_name_has_one_spelling() {
        let is_valid = |name| crate::certificates::check_cluster_name(name).is_ok();
        assert!(is_valid("edge.from-9"));
        for name in
            ["edge.from-09", "edge.from-+9", "edge.from-0", "edge.from-", "edge.from-9.from-10", ".from-9"]
        {
            assert!(!is_valid(name), "{name}");
        }
    }
}
