//! A follower's two certificates: as a service towards its sources, and as a server towards its clients.

use anyhow::{Context, Result, bail};
use quorumline_api::Error;
use quorumline_client::Upstream;
use quorumline_host::process::blocking;
use quorumline_port::Tls;
use quorumline_service::denial;
use quorumline_state::ServiceName;
use quorumline_store::Store;
use quorumline_tls::limits::TLS_RELOAD_INTERVAL;
use quorumline_tls::{InUse, Renewal, TlsFolder};
use quorumline_transport::{Credentials, Description, Identity};
use tokio::time::sleep;

pub fn for_sources(files: &Credentials) -> Result<quorumline_client::Credentials> {
    cluster_of(files)?;
    let Credentials { authority, certificate, key } = files.clone();
    Ok(quorumline_client::Credentials { authority, certificate, key, folder: None })
}

pub fn for_clients(folder: TlsFolder, store: Store, in_use: InUse) -> Result<Tls> {
    let cluster = cluster_of(&folder.service()?)?;
    Tls::load(folder, &cluster, store, in_use)
        .context("a follower needs credentials made by `quorumline certify --host`")
}

/// Never returns.
pub async fn run_reload(mut renewal: Renewal, upstream: Upstream) {
    loop {
        sleep(TLS_RELOAD_INTERVAL).await;
        blocking(|| renewal.check(|files| Ok(upstream.renew(for_sources(files)?)?))).await;
    }
}

/// See [`denial::mark_if_about`]. The name is the present certificate's, since a renewal may change it.
pub fn mark_own_denial(upstream: &Upstream, error: Error) -> Error {
    let own_name = || match Description::of_first(&upstream.certificate()?)?.identity? {
        Identity::Service { name, .. } => ServiceName::parse(name.as_bytes()),
        _ => None,
    };
    match own_name() {
        Some(name) => denial::mark_if_about(&name, error),
        None => error,
    }
}

fn cluster_of(files: &Credentials) -> Result<String> {
    let Some(Identity::Service { cluster, .. }) = files.identity() else {
        bail!("service.pem is not a service's certificate");
    };
    Ok(cluster)
}
