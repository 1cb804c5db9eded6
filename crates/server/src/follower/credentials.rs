//! A follower's two certificates: as a service towards its sources, and as a server towards its clients.

use anyhow::{Context, Result, bail};
use quorumline_client::Upstream;
use quorumline_transport::{Credentials, Identity};
use tokio::task::block_in_place;
use tokio::time::sleep;

use crate::limits::TLS_RELOAD_INTERVAL;
use crate::port::Tls;
use crate::setup::{Renewal, TlsFolder};

pub fn for_sources(files: &Credentials) -> Result<quorumline_client::Credentials> {
    cluster_of(files)?;
    let Credentials { authority, certificate, key } = files.clone();
    Ok(quorumline_client::Credentials { authority, certificate, key })
}

pub fn for_clients(folder: TlsFolder) -> Result<Tls> {
    let cluster = cluster_of(&folder.service()?)?;
    Tls::load(folder, &cluster).context("a follower needs credentials made by `quorumline certify --host`")
}

/// Never returns.
pub async fn run_reload(folder: TlsFolder, in_use: Credentials, upstream: Upstream) {
    let mut renewal = Renewal::new("service", &folder, Some(in_use));
    loop {
        sleep(TLS_RELOAD_INTERVAL).await;
        block_in_place(|| renewal.check(folder.service(), |files| Ok(upstream.renew(for_sources(files)?)?)));
    }
}

fn cluster_of(files: &Credentials) -> Result<String> {
    let Some(Identity::Service { cluster, .. }) = files.identity() else {
        bail!("service.pem is not a service's certificate");
    };
    Ok(cluster)
}
