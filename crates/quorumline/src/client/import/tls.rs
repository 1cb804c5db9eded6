//! TLS to etcd, with the files that `etcdctl` takes. Go accepts two kinds that rustls by default does not: a client's certificate
//! of X.509 version 1, and a server whose self-signed certificate is itself the authority.

use std::path::Path;
use std::sync::Arc;

use anyhow::Result;
use hyper_util::rt::TokioIo;
use quorumline_transport::{Description, crypto_provider};
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::client::{WebPkiServerVerifier, verify_server_name};
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::server::ParsedCertificate;
use rustls::sign::{CertifiedKey, SingleCertAndKey};
use rustls::{CertificateError, ClientConfig, DigitallySignedStruct, Error, RootCertStore, SignatureScheme};
use tokio::net::TcpStream;
use tokio_rustls::TlsConnector;
use tonic::transport::{Channel, Endpoint, Uri};

/// `identity` is a certificate and its key.
pub fn connector(authority: &Path, identity: Option<(&Path, &Path)>) -> Result<TlsConnector> {
    let (pinned, mut roots) = (quorumline_pem::read_certificates(authority)?.1, RootCertStore::empty());
    roots.add_parsable_certificates(pinned.iter().cloned());
    let chains = WebPkiServerVerifier::builder_with_provider(roots.into(), crypto_provider()).build()?;
    let builder =
        ClientConfig::builder_with_provider(crypto_provider()).with_safe_default_protocol_versions()?;
    let builder = builder.dangerous().with_custom_certificate_verifier(Arc::new(Verifier { pinned, chains }));
    let mut config = match identity {
        None => builder.with_no_client_auth(),
        Some((certificate, key)) => {
            let (chain, key) =
                (quorumline_pem::read_certificates(certificate)?.1, quorumline_pem::read_key(key)?.1);
            builder.with_client_cert_resolver(Arc::new(SingleCertAndKey::from(CertifiedKey::new(chain, key))))
        }
    };
    config.alpn_protocols.push(b"h2".into());
    Ok(Arc::new(config).into())
}

/// The endpoint's own scheme must be `http`, or tonic would add its TLS to ours.
pub async fn connect(endpoint: Endpoint, tls: TlsConnector) -> Result<Channel, tonic::transport::Error> {
    let dial = move |uri: Uri| {
        let (tls, host) = (tls.clone(), uri.host().unwrap_or_default().trim_matches(['[', ']']).to_owned());
        async move {
            let socket = TcpStream::connect((&host[..], uri.port_u16().unwrap_or(443))).await?;
            socket.set_nodelay(true)?;
            anyhow::Ok(TokioIo::new(tls.connect(ServerName::try_from(host)?, socket).await?))
        }
    };
    endpoint.connect_with_connector(tower::service_fn(dial)).await
}

#[derive(Debug)]
struct Verifier {
    pinned: Vec<CertificateDer<'static>>,
    chains: Arc<WebPkiServerVerifier>,
}

impl ServerCertVerifier for Verifier {
    fn verify_server_cert(
        &self,
        certificate: &CertificateDer<'_>,
        intermediates: &[CertificateDer<'_>],
        name: &ServerName<'_>,
        ocsp: &[u8],
        now: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        if !self.pinned.contains(certificate) {
            let verdict = self.chains.verify_server_cert(certificate, intermediates, name, ocsp, now);
            return verdict.map_err(|error| match error {
                Error::InvalidCertificate(
                    CertificateError::UnknownIssuer
                    | CertificateError::BadSignature
                    | CertificateError::Other(_),
                ) => Error::General("--cacert does not vouch for its certificate".into()),
                error => error,
            });
        }
        verify_server_name(&ParsedCertificate::try_from(certificate)?, name)?;
        match Description::of(certificate).is_some_and(|it| it.is_valid_at(now.as_secs().cast_signed())) {
            true => Ok(ServerCertVerified::assertion()),
            false => Err(Error::General("its certificate has expired, or is not valid yet".into())),
        }
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        self.chains.verify_tls12_signature(message, certificate, signature)
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        self.chains.verify_tls13_signature(message, certificate, signature)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.chains.supported_verify_schemes()
    }
}
