//! TLS on the client port, and the identity that it proves.
//!
//! A certificate is optional, so that probes and metrics work without one. Every call on the log
//! needs a service's: a peer's certificate, or another cluster's, counts as none. So does one of the
//! organisation's own, unless [a rule maps it](super::foreign).

use std::io;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use parking_lot::Mutex;
use quorumline_store::Store;
use quorumline_tls::limits::TLS_RELOAD_INTERVAL;
use quorumline_tls::{InUse, Renewal, TlsFolder, date};
use quorumline_transport::{Credentials, Description, Undated, unix_time};
use rustls::ServerConfig;
use rustls::pki_types::{PrivateKeyDer, pem::PemObject};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio_rustls::TlsAcceptor;
use tokio_rustls::server::TlsStream;

use super::admitted::{Admission, Admitted, IsOurCluster, Trust};
use super::connections::Connection;
use super::foreign::Foreign;
use super::limits::{REFUSAL_TIME, REFUSED_BYTES_MAX};
use super::revoked::{Known, RevokedKeys, ShownKey};
use super::unidentified::Unidentified;
use super::verifier::{Verifier, verifier};

/// What a handshake needs, and what that was made of.
#[derive(Clone)]
struct Acceptor {
    tls: TlsAcceptor,
    files: Arc<Credentials>,
    own: Verifier,
    foreign: Arc<Foreign>,
}

/// In TLS 1.3 a client sends its first request before it learns that its certificate is refused. Closing on those bytes would reset
/// the connection, and the client would never read the alert that says why.
async fn linger(mut socket: impl AsyncRead + AsyncWrite + Unpin) -> io::Result<u64> {
    socket.shutdown().await?;
    tokio::io::copy(&mut socket.take(REFUSED_BYTES_MAX), &mut tokio::io::sink()).await
}

pub struct Tls {
    renewal: Mutex<Renewal>,
    acceptor: Mutex<Acceptor>,
    admitted: Admitted,
    revoked: Arc<RevokedKeys>,
    in_use: InUse,
}

impl Tls {
    /// `store` says which certificates are revoked, and which others are mapped.
    pub fn load(folder: TlsFolder, cluster: IsOurCluster, store: Store, in_use: InUse) -> Result<Self> {
        let files = folder.client_port()?;
        let acceptor = Acceptor::new(&files).with_context(|| {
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
        let (acceptor, traced_to) = self.trust(self.revoked.current());
        let stream = match acceptor.accept(socket).into_fallible().await {
            Ok(stream) => stream,
            Err((error, socket)) => {
                if error.kind() == io::ErrorKind::InvalidData {
                    _ = tokio::time::timeout(REFUSAL_TIME, Box::pin(linger(socket))).await;
                }
                return Err(error);
            }
        };
        let chain = stream.get_ref().1.peer_certificates().unwrap_or_default();
        // The client decides how long a handshake takes.
        let (_, trust) = self.trust(self.revoked.current());
        let admission = self.admitted.admit(connection.id, chain, &traced_to, &trust);
        if let Ok(admission) = &admission {
            _ = connection.key.set(ShownKey::new(admission, self.revoked.clone()));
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
            *self.acceptor.lock() = Acceptor::new(files)?;
            Ok(())
        });
    }

    fn review_callers(&self) {
        let (_, trust) = self.trust(self.revoked.refresh());
        self.in_use.note("caller", self.admitted.review(&trust));
    }

    /// The acceptor takes a chain to any authority of that trust, and to no other.
    fn trust(&self, Known { fingerprints, foreign, .. }: Known) -> (TlsAcceptor, Trust) {
        let mut acceptor = self.acceptor.lock();
        if !Arc::ptr_eq(&acceptor.foreign, &foreign) {
            acceptor.tls = handshaker(&acceptor.files, &foreign).expect("each part has been used before");
            acceptor.foreign = foreign.clone();
        }
        (acceptor.tls.clone(), Trust { own: acceptor.own.clone(), foreign, revoked: fingerprints })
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

impl Acceptor {
    fn new(files: &Credentials) -> Result<Self> {
        let (own, foreign) =
            (verifier(quorumline_pem::trusted(&files.authority)?)?, Arc::<Foreign>::default());
        Ok(Self { tls: handshaker(files, &foreign)?, files: Arc::new(files.clone()), own, foreign })
    }
}

fn handshaker(files: &Credentials, foreign: &Foreign) -> Result<TlsAcceptor> {
    let roots = quorumline_pem::trusted(&files.authority)?.into_iter().chain(foreign.roots().cloned());
    let chain = quorumline_pem::certificates(&files.certificate)?;
    let mut config = ServerConfig::builder_with_provider(quorumline_transport::crypto_provider())
        .with_safe_default_protocol_versions()?
        // `Admitted` checks the dates. A TLS alert would often reach the caller as a mere broken pipe.
        .with_client_cert_verifier(Arc::new(Undated(verifier(roots.collect())?)))
        .with_single_cert(chain, PrivateKeyDer::from_pem_slice(files.key.as_bytes())?)?;
    config.alpn_protocols = vec![b"h2".into(), b"http/1.1".into()];
    Ok(Arc::new(config).into())
}
