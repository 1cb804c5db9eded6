//! The TLS that QUIC demands, set up to authenticate nobody. The client port's own TLS runs inside it.

use std::sync::Arc;

use quinn_proto::crypto::rustls::{QuicClientConfig, QuicServerConfig};
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::pki_types::{CertificateDer, PrivatePkcs8KeyDer, ServerName, UnixTime};
use rustls::version::TLS13;
use rustls::{DigitallySignedStruct, Error, SignatureScheme};

use crate::crypto::crypto_provider;

/// The server name that TLS demands.
pub const NAME: &str = "quorumline";
/// The ALPN name. A peer port does not know it, and this port does not know a peer's. The client libraries use it too,
/// so it does not follow the cluster version.
const PROTOCOL: &str = "quorumline-stream/v2";
const IS_SUPPORTED: &str = "ring has TLS 1.3, ECDSA and the cipher that QUIC starts with";

pub fn server() -> quinn_proto::ServerConfig {
    // A stranger can make us sign, so this is a kind of key that signs quickly.
    let key = rcgen::KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256).expect(IS_SUPPORTED);
    let certificate = rcgen::CertificateParams::default().self_signed(&key).expect(IS_SUPPORTED);
    let key = PrivatePkcs8KeyDer::from(key.serialize_der());
    let mut tls = rustls::ServerConfig::builder_with_provider(crypto_provider())
        .with_protocol_versions(&[&TLS13])
        .and_then(|tls| tls.with_no_client_auth().with_single_cert(vec![certificate.into()], key.into()))
        .expect(IS_SUPPORTED);
    tls.alpn_protocols = vec![PROTOCOL.into()];
    tls.send_tls13_tickets = 0;
    quinn_proto::ServerConfig::with_crypto(Arc::new(QuicServerConfig::try_from(tls).expect(IS_SUPPORTED)))
}

pub fn client() -> quinn_proto::ClientConfig {
    let mut tls = rustls::ClientConfig::builder_with_provider(crypto_provider())
        .with_protocol_versions(&[&TLS13])
        .expect(IS_SUPPORTED)
        .dangerous()
        .with_custom_certificate_verifier(Arc::new(AnyServer))
        .with_no_client_auth();
    tls.alpn_protocols = vec![PROTOCOL.into()];
    quinn_proto::ClientConfig::new(Arc::new(QuicClientConfig::try_from(tls).expect(IS_SUPPORTED)))
}

#[derive(Debug)]
struct AnyServer;

impl ServerCertVerifier for AnyServer {
    fn verify_server_cert(
        &self,
        _: &CertificateDer<'_>,
        _: &[CertificateDer<'_>],
        _: &ServerName<'_>,
        _: &[u8],
        _: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        Ok(ServerCertVerified::assertion())
    }

    fn verify_tls12_signature(
        &self,
        _: &[u8],
        _: &CertificateDer<'_>,
        _: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        Ok(HandshakeSignatureValid::assertion())
    }

    fn verify_tls13_signature(
        &self,
        _: &[u8],
        _: &CertificateDer<'_>,
        _: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        Ok(HandshakeSignatureValid::assertion())
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        crypto_provider().signature_verification_algorithms.supported_schemes()
    }
}
