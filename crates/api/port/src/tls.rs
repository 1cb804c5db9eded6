//! TLS on the client port, and the identity that it proves.
//!
//! A certificate is optional, so that probes and metrics work without one. Every call on the log
//! needs a service's: a peer's certificate, or another cluster's, counts as none.

use std::io;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use parking_lot::Mutex;
use quorumline_store::Store;
use quorumline_tls::limits::TLS_RELOAD_INTERVAL;
use quorumline_tls::{InUse, Renewal, TlsFolder, date};
use quorumline_transport::{Credentials, Description, ShortChains, Undated, unix_time};
use rustls::pki_types::{PrivateKeyDer, pem::PemObject};
use rustls::server::WebPkiClientVerifier;
use rustls::{RootCertStore, ServerConfig};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio_rustls::TlsAcceptor;
use tokio_rustls::server::TlsStream;

use super::admitted::{Admission, Admitted, Verifier};
use super::caller::Unidentified;
use super::connections::Connection;
use super::revoked::{RevokedKeys, ShownKey};

pub struct Tls {
    renewal: Mutex<Renewal>,
    acceptor: Mutex<(TlsAcceptor, Verifier)>,
    admitted: Admitted,
    revoked: Arc<RevokedKeys>,
    in_use: InUse,
}

impl Tls {
    /// Services' certificates must name `cluster`, and `store` says which are revoked.
    pub fn load(folder: TlsFolder, cluster: &str, store: Store, in_use: InUse) -> Result<Self> {
        let files = folder.client_port()?;
        let acceptor = acceptor(&files).with_context(|| {
            format!("cannot use server.pem, server.key and authority.pem in {}", folder.0.display())
        })?;
        // The replica can vote all the same, and will take up a better certificate when one comes.
        if let Err(error) = check_is_acceptable(&files) {
            tracing::error!(%error, "clients will refuse this port");
        }
        let tls = Self {
            renewal: Renewal::new("server", folder, files, in_use.clone()).into(),
            acceptor: acceptor.into(),
            admitted: Admitted::new(cluster),
            revoked: RevokedKeys::new(store),
            in_use,
        };
        tls.review_callers();
        Ok(tls)
    }

    pub(super) async fn accept<S: AsyncRead + AsyncWrite + Unpin>(
        &self,
        connection: &Connection,
        socket: S,
    ) -> io::Result<(TlsStream<S>, Result<Admission, Unidentified>)> {
        let (acceptor, verifier) = self.acceptor.lock().clone();
        let stream = acceptor.accept(socket).await?;
        let chain = stream.get_ref().1.peer_certificates().unwrap_or_default();
        let admission = self.admitted.admit(connection.id, chain, verifier);
        if let Ok(admission) = &admission {
            let print = quorumline_state::KeyPrint::of(&admission.fingerprint())
                .expect("it is a hash in hexadecimal");
            _ = connection.key.set(ShownKey::new(print, self.revoked.clone()));
        }
        Ok((stream, admission))
    }

    /// Takes up new files and new revocations. Never returns.
    pub async fn run_reload(self: Arc<Self>) {
        loop {
            tokio::time::sleep(TLS_RELOAD_INTERVAL).await;
            let tls = self.clone();
            let _ = tokio::task::spawn_blocking(move || (tls.reload(), tls.review_callers())).await;
        }
    }

    fn reload(&self) {
        let mut renewal = self.renewal.lock();
        let shown = renewal.files().certificate.clone();
        renewal.check(|files| {
            // A fault of the certificate in use must not hold up a change of authorities.
            if files.certificate != shown {
                check_is_acceptable(files)?;
            }
            *self.acceptor.lock() = acceptor(files)?;
            Ok(())
        });
    }

    fn review_callers(&self) {
        self.admitted.set_revoked(self.revoked.refresh());
        let verifier = self.acceptor.lock().1.clone();
        self.in_use.note("caller", self.admitted.review(&verifier));
    }
}

/// Fails if every client would refuse the certificate. Its issuer is for them to judge, and may be unknown to us.
fn check_is_acceptable(files: &Credentials) -> Result<()> {
    let it = Description::of_first(&files.certificate).context("server.pem cannot be read")?;
    let (from, until) = (date(it.not_before), date(it.not_after));
    ensure!(
        it.is_valid_at(unix_time()),
        "server.pem is not valid at this time, but from {from} until {until}"
    );
    ensure!(it.is_for_servers, "server.pem is not for servers: its extended key usage lacks serverAuth");
    ensure!(
        !it.names.is_empty(),
        "server.pem names no host: clients read subjectAltName, and not the common name"
    );
    Ok(())
}

fn acceptor(files: &Credentials) -> Result<(TlsAcceptor, Verifier)> {
    let provider = quorumline_transport::crypto_provider();
    let mut authorities = RootCertStore::empty();
    for authority in quorumline_pem::trusted(&files.authority)? {
        authorities.add(authority)?;
    }
    let verifier = WebPkiClientVerifier::builder_with_provider(authorities.into(), provider.clone());
    let verifier: Verifier = Arc::new(ShortChains(verifier.allow_unauthenticated().build()?));
    let chain = quorumline_pem::certificates(&files.certificate)?;
    let mut config = ServerConfig::builder_with_provider(provider)
        .with_safe_default_protocol_versions()?
        // `Admitted` checks the dates. A TLS alert would often reach the caller as a mere broken pipe.
        .with_client_cert_verifier(Arc::new(Undated(verifier.clone())))
        .with_single_cert(chain, PrivateKeyDer::from_pem_slice(files.key.as_bytes())?)?;
    config.alpn_protocols = vec![b"h2".into(), b"http/1.1".into()];
    Ok((Arc::new(config).into(), verifier))
}
