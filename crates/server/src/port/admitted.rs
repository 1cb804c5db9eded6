//! The connections that have shown a service's certificate. Each is closed once its certificate would no longer be accepted.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use parking_lot::Mutex;
use quorumline_state::ServiceName;
use quorumline_transport::{Description, Identity, unix_time};
use rustls::pki_types::{CertificateDer, UnixTime};
use rustls::server::danger::ClientCertVerifier;
use tokio_util::sync::CancellationToken;
use tracing::info;

use super::caller::Unidentified;
use super::revoked::REVOKED;

pub type Verifier = Arc<dyn ClientCertVerifier>;

pub struct Admitted {
    /// The cluster that a service's certificate must name.
    cluster: String,
    table: Arc<Mutex<Table>>,
}

#[derive(Default)]
struct Table {
    revoked: Arc<BTreeSet<String>>,
    /// By the connection's ID.
    open: BTreeMap<u64, Arc<Shown>>,
}

struct Shown {
    chain: Vec<CertificateDer<'static>>,
    description: Description,
    /// The verifier that has last accepted the chain.
    verified_by: Mutex<Verifier>,
    withdrawn: CancellationToken,
}

/// One connection's row in the table, until this is dropped.
pub struct Admission {
    pub service: ServiceName,
    pub withdrawn: CancellationToken,
    id: u64,
    table: Arc<Mutex<Table>>,
}

impl Admitted {
    pub fn new(cluster: &str) -> Self {
        Self { cluster: cluster.into(), table: Arc::default() }
    }

    /// Judges a connection's chain, which `verifier` has accepted but for its dates.
    pub fn admit(
        &self,
        id: u64,
        chain: &[CertificateDer<'static>],
        verifier: Verifier,
    ) -> Result<Admission, Unidentified> {
        let description =
            chain.first().and_then(|der| Description::of(der)).ok_or(Unidentified::ANONYMOUS)?;
        let service = match &description.identity {
            Some(Identity::Service { cluster, name }) if *cluster == self.cluster => {
                ServiceName::parse(name.as_bytes()).ok_or(Unidentified(ServiceName::RULE))?
            }
            Some(Identity::Service { .. }) => {
                return Err(Unidentified("the service's certificate names another cluster"));
            }
            _ => return Err(Unidentified::ANONYMOUS),
        };
        if chain.len() > 1 && description.is_valid_at(unix_time()) {
            let verified = verifier.verify_client_cert(&chain[0], &chain[1..], UnixTime::now());
            verified.map_err(|_| {
                Unidentified("an intermediate certificate has expired, or the server's clock is wrong")
            })?;
        }
        let (mut table, withdrawn) = (self.table.lock(), CancellationToken::new());
        check(&description, &table.revoked)?;
        let shown = Shown {
            chain: chain.into(),
            description,
            verified_by: verifier.into(),
            withdrawn: withdrawn.clone(),
        };
        table.open.insert(id, Arc::new(shown));
        Ok(Admission { service, withdrawn, id, table: self.table.clone() })
    }

    pub fn set_revoked(&self, fingerprints: Arc<BTreeSet<String>>) {
        self.table.lock().revoked = fingerprints;
    }

    /// Withdraws each admission whose certificate is revoked, has expired, or is not trusted by `verifier`. Of the other
    /// certificates, it returns the one that most needs renewing.
    pub fn review(&self, verifier: &Verifier) -> Option<Description> {
        let (revoked, mut open) = {
            let table = self.table.lock();
            (table.revoked.clone(), Vec::from_iter(table.open.values().cloned()))
        };
        open.retain(|shown| {
            let is_trusted = || {
                Arc::ptr_eq(&std::mem::replace(&mut *shown.verified_by.lock(), verifier.clone()), verifier)
                    || verifier
                        .verify_client_cert(&shown.chain[0], &shown.chain[1..], UnixTime::now())
                        .is_ok()
            };
            let reason = match check(&shown.description, &revoked) {
                Err(Unidentified(reason)) => reason,
                Ok(()) if is_trusted() => return true,
                Ok(()) => "its authority is no longer trusted",
            };
            info!(holder = shown.description.holder(), reason, "closing a client's connection");
            shown.withdrawn.cancel();
            false
        });
        let now = unix_time();
        let calm = |it: &&Description| {
            (it.trouble(now).is_none(), (it.not_after - now) * 1000 / it.lifetime_seconds().max(1))
        };
        open.iter().map(|shown| &shown.description).min_by_key(calm).cloned()
    }
}

fn check(certificate: &Description, revoked: &BTreeSet<String>) -> Result<(), Unidentified> {
    if revoked.contains(&certificate.fingerprint) {
        Err(Unidentified(REVOKED))
    } else if !certificate.is_valid_at(unix_time()) {
        Err(Unidentified("the service's certificate has expired, or the server's clock is wrong"))
    } else {
        Ok(())
    }
}

impl Admission {
    pub fn fingerprint(&self) -> String {
        self.table.lock().open[&self.id].description.fingerprint.clone()
    }
}

impl Drop for Admission {
    fn drop(&mut self) {
        self.table.lock().open.remove(&self.id);
    }
}
