//! The connections that have shown a service's certificate. Each is closed once a new connection would get another verdict.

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
    /// Of the certificate, and then of its intermediates.
    descriptions: Vec<Description>,
    /// The last verification of the chain, which holds until the verifier changes or one of the dates passes.
    verified: Mutex<Verified>,
    is_admitted: bool,
    withdrawn: CancellationToken,
}

struct Verified {
    by: Verifier,
    in_date: Vec<bool>,
    is_accepted: bool,
}

/// One connection's row in the table, until this is dropped.
pub struct Admission {
    /// A refusal here is one that may pass: when a clock is put right, for example.
    pub service: Result<ServiceName, Unidentified>,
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
        let holder = description.holder();
        let intermediates = chain[1..].iter().filter_map(|der| Description::of(der)).map(|it| {
            let subject = format!("{}, which signed {holder}", it.subject);
            Description { subject, identity: None, names: Vec::new(), ..it }
        });
        let descriptions = Vec::from_iter([description].into_iter().chain(intermediates));
        let verified =
            Verified { by: verifier.clone(), in_date: vec![true; descriptions.len()], is_accepted: true };
        let (revoked, withdrawn) = (self.table.lock().revoked.clone(), CancellationToken::new());
        let mut shown = Shown {
            chain: chain.into(),
            descriptions,
            verified: verified.into(),
            is_admitted: false,
            withdrawn: withdrawn.clone(),
        };
        let service = shown.judge(&verifier, &revoked).map(|()| service);
        shown.is_admitted = service.is_ok();
        self.table.lock().open.insert(id, Arc::new(shown));
        Ok(Admission { service, withdrawn, id, table: self.table.clone() })
    }

    pub fn set_revoked(&self, fingerprints: Arc<BTreeSet<String>>) {
        self.table.lock().revoked = fingerprints;
    }

    /// Withdraws each admission whose certificate is revoked, has expired, or is not trusted by `verifier`, and each refusal
    /// whose reason is gone. Of the other certificates and their intermediates, it returns the one that most needs renewing.
    pub fn review(&self, verifier: &Verifier) -> Option<Description> {
        let (revoked, mut open) = {
            let table = self.table.lock();
            (table.revoked.clone(), Vec::from_iter(table.open.values().cloned()))
        };
        open.retain(|shown| {
            let reason = match (shown.judge(verifier, &revoked), shown.is_admitted) {
                (Err(Unidentified(reason)), true) => reason,
                (Ok(()), false) => "its certificate would now be accepted",
                (_, is_admitted) => return is_admitted,
            };
            info!(holder = shown.descriptions[0].holder(), reason, "closing a client's connection");
            shown.withdrawn.cancel();
            false
        });
        let now = unix_time();
        let calm = |it: &&Description| {
            (it.trouble(now).is_none(), (it.not_after - now) * 1000 / it.lifetime_seconds().max(1))
        };
        // An intermediate that is out of date is one that the chain does not need.
        let in_use = open.iter().flat_map(|shown| &shown.descriptions).filter(|it| it.is_valid_at(now));
        in_use.min_by_key(calm).cloned()
    }
}

impl Shown {
    fn judge(&self, verifier: &Verifier, revoked: &BTreeSet<String>) -> Result<(), Unidentified> {
        if revoked.contains(&self.descriptions[0].fingerprint) {
            return Err(Unidentified(REVOKED));
        }
        let now = UnixTime::now();
        let in_date = Vec::from_iter(self.descriptions.iter().map(|it| it.is_valid_at(now.as_secs() as i64)));
        if !in_date[0] {
            return Err(Unidentified(
                "the service's certificate has expired, or the server's clock is wrong",
            ));
        }
        let mut verified = self.verified.lock();
        if !Arc::ptr_eq(&verified.by, verifier) || verified.in_date != in_date {
            let is_accepted = verifier.verify_client_cert(&self.chain[0], &self.chain[1..], now).is_ok();
            *verified = Verified { by: verifier.clone(), in_date, is_accepted };
        }
        match (verified.is_accepted, verified.in_date.contains(&false)) {
            (true, _) => Ok(()),
            (false, true) => {
                Err(Unidentified("an intermediate certificate has expired, or the server's clock is wrong"))
            }
            (false, false) => Err(Unidentified("its authority is no longer trusted")),
        }
    }
}

impl Admission {
    pub fn fingerprint(&self) -> String {
        self.table.lock().open[&self.id].descriptions[0].fingerprint.clone()
    }
}

impl Drop for Admission {
    fn drop(&mut self) {
        self.table.lock().open.remove(&self.id);
    }
}
