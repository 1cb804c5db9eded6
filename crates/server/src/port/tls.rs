//! TLS on the client port, and the identity that it proves.
//!
//! A certificate is optional, so that probes and metrics work without one. Every call on the log
//! needs a service's: a peer's certificate, or another cluster's, counts as none.

use std::io;
use std::sync::Arc;

use anyhow::{Context, Result, bail};
use parking_lot::Mutex;
use quorumline_state::ServiceName;
use quorumline_transport::{Credentials, Identity, ShortChains};
use rustls::client::verify_server_cert_signed_by_trust_anchor;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, UnixTime};
use rustls::server::{ParsedCertificate, WebPkiClientVerifier};
use rustls::{CertificateError, RootCertStore, ServerConfig};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio_rustls::TlsAcceptor;
use tokio_rustls::server::TlsStream;

use crate::limits::TLS_RELOAD_INTERVAL;
use crate::setup::{Renewal, TlsFolder};

pub struct Tls {
    folder: TlsFolder,
    cluster: String,
    renewal: Mutex<Renewal>,
    acceptor: Mutex<TlsAcceptor>,
}

impl Tls {
    pub fn load(folder: TlsFolder, cluster: &str) -> Result<Self> {
        let files = folder.client_port()?;
        let acceptor = acceptor(&files).with_context(|| {
            format!("cannot use server.pem, server.key and authority.pem in {}", folder.0.display())
        })?;
        // The replica can vote all the same, and will take up a better certificate when one comes.
        if let Err(error) = check_dates(&files) {
            tracing::error!(%error, "clients will refuse this port");
        }
        let renewal = Mutex::new(Renewal::new("client port's", &folder, Some(files)));
        Ok(Self { folder, cluster: cluster.into(), renewal, acceptor: Mutex::new(acceptor) })
    }

    pub async fn accept<S: AsyncRead + AsyncWrite + Unpin>(
        &self,
        socket: S,
    ) -> io::Result<(TlsStream<S>, Option<ServiceName>)> {
        let acceptor = self.acceptor.lock().clone();
        let stream = acceptor.accept(socket).await?;
        let certificate = stream.get_ref().1.peer_certificates().and_then(<[_]>::first);
        let service = match certificate.and_then(|certificate| Identity::of(certificate)) {
            Some(Identity::Service { cluster, name }) if cluster == self.cluster => {
                ServiceName::parse(name.as_bytes())
            }
            _ => None,
        };
        Ok((stream, service))
    }

    /// New files apply to new connections.
    pub async fn run_reload(self: Arc<Self>) {
        loop {
            tokio::time::sleep(TLS_RELOAD_INTERVAL).await;
            let tls = self.clone();
            let _ = tokio::task::spawn_blocking(move || tls.reload()).await;
        }
    }

    fn reload(&self) {
        self.renewal.lock().check(self.folder.client_port(), |files| {
            check_dates(files)?;
            *self.acceptor.lock() = acceptor(files)?;
            Ok(())
        });
    }
}

/// Fails if the certificate has expired, or is not valid yet. Its issuer is for clients to judge, and may be unknown to us, so
/// we give the verifier none. It checks the dates before it looks for one.
fn check_dates(files: &Credentials) -> Result<()> {
    let certificate = CertificateDer::from_pem_slice(files.certificate.as_bytes())?;
    let (parsed, no_issuers) = (ParsedCertificate::try_from(&certificate)?, RootCertStore::empty());
    match verify_server_cert_signed_by_trust_anchor(&parsed, &no_issuers, &[], UnixTime::now(), &[]) {
        Err(rustls::Error::InvalidCertificate(
            error @ (CertificateError::Expired
            | CertificateError::ExpiredContext { .. }
            | CertificateError::NotValidYet
            | CertificateError::NotValidYetContext { .. }),
        )) => bail!("server.pem is not valid at this time: {error}"),
        _ => Ok(()),
    }
}

fn acceptor(files: &Credentials) -> Result<TlsAcceptor> {
    #[allow(deprecated, reason = "ring lacks post-quantum key exchange, but builds with no extra tools")]
    let provider = Arc::new(rustls::crypto::ring::default_provider());
    let mut authorities = RootCertStore::empty();
    for authority in CertificateDer::pem_slice_iter(files.authority.as_bytes()) {
        authorities.add(authority?)?;
    }
    let verifier = WebPkiClientVerifier::builder_with_provider(authorities.into(), provider.clone());
    let chain = CertificateDer::pem_slice_iter(files.certificate.as_bytes()).collect::<Result<_, _>>()?;
    let mut config = ServerConfig::builder_with_provider(provider)
        .with_safe_default_protocol_versions()?
        .with_client_cert_verifier(Arc::new(ShortChains(verifier.allow_unauthenticated().build()?)))
        .with_single_cert(chain, PrivateKeyDer::from_pem_slice(files.key.as_bytes())?)?;
    config.alpn_protocols = vec![b"h2".into(), b"http/1.1".into()];
    Ok(Arc::new(config).into())
}
