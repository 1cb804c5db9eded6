//! A follower's two certificates: as a service towards its sources, and as a server towards its clients.

use anyhow::{Context, Result};
use quorumline_api::Error;
use quorumline_client::Upstream;
use quorumline_host::process::blocking;
use quorumline_port::{IsOurCluster, Tls, mapped_service};
use quorumline_service::{denial, with_summary};
use quorumline_setup::Membership;
use quorumline_state::ServiceName;
use quorumline_store::Store;
use quorumline_tls::limits::TLS_RELOAD_INTERVAL;
use quorumline_tls::{InUse, Renewal, TlsFolder};
use quorumline_transport::{Credentials, Description, Identity};
use tokio::time::sleep;

use super::handle::Handle;

pub fn for_sources(files: &Credentials) -> quorumline_client::Credentials {
    let Credentials { authority, certificate, key } = files.clone();
    quorumline_client::Credentials { authority, certificate, key, folder: None }
}

pub fn for_clients(folder: TlsFolder, handle: &Handle, in_use: InUse) -> Result<Tls> {
    let upstream = handle.upstream.clone();
    let cluster: IsOurCluster = match folder.service()?.identity() {
        Some(Identity::Service { cluster, .. }) => Box::new(move |named| named == cluster),
        // The organisation's certificate names no cluster, but the ID of the one that we follow is a hash of its name.
        _ => Box::new(move |named| Membership::id_of_cluster(named) == upstream.cluster()),
    };
    Tls::load(folder, cluster, handle.store.clone(), in_use)
        .context("a follower needs credentials made by `quorumline certify --host`")
}

/// Never returns.
pub async fn run_reload(mut renewal: Renewal, handle: Handle) {
    let renew = |files: &Credentials| {
        handle.upstream.renew(for_sources(files))?;
        handle.successions.renew(files)?;
        handle.own_name.lock().take();
        Ok(())
    };
    loop {
        sleep(TLS_RELOAD_INTERVAL).await;
        blocking(|| renewal.check(renew)).await;
    }
}

impl Handle {
    /// The service that its sources take it for. A renewal may change it, and so may the rules that map its certificate.
    pub(super) fn own_name(&self) -> Option<ServiceName> {
        let changed_by = with_summary(&self.store, |summary| summary.revocations_changed_by).ok()?;
        let mut known = self.own_name.lock();
        known.take_if(|(as_of, _)| *as_of != changed_by);
        known.get_or_insert_with(|| (changed_by, find_name(&self.upstream, &self.store))).1.clone()
    }
}

/// At an open port everyone is `root`.
fn find_name(upstream: &Upstream, store: &Store) -> Option<ServiceName> {
    let Some(certificate) = upstream.certificate() else { return Some(ServiceName::root()) };
    match Description::of_first(&certificate)?.identity {
        Some(Identity::Service { name, .. }) => ServiceName::parse(name.as_bytes()),
        _ => mapped_service(store, &certificate),
    }
}

/// See [`denial::mark_if_about`].
pub fn mark_own_denial(handle: &Handle, error: Error) -> Error {
    match handle.own_name() {
        Some(name) => denial::mark_if_about(&name, error),
        None => error,
    }
}
