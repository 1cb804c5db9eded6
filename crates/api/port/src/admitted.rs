//! The connections that have shown a service's certificate. Each is closed once a new connection would get another verdict.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use parking_lot::Mutex;
use quorumline_state::limits::CERTIFICATE_PRINTS_MAX;
use quorumline_state::{KeyPrint, ServiceName};
use quorumline_transport::{Description, Identity, identity_fingerprint, unix_time};
use rustls::pki_types::{CertificateDer, UnixTime};
use tokio_util::sync::CancellationToken;
use tracing::info;

use super::foreign::{Claimant, Foreign, is_vouched_for};
use super::unidentified::Unidentified;
use super::verifier::Verifier;
use crate::limits::RETIREMENT_SECONDS_MAX;

pub const REVOKED: &str = "the service's certificate has been revoked";
const TOO_MANY_NAMES: Unidentified = Unidentified(
    "the certificate has more than 127 identities, and each would have to travel with every write",
);

/// Says whether services' certificates that name this cluster count.
pub type IsOurCluster = Box<dyn Fn(&str) -> bool + Send + Sync>;

/// Whose certificates count.
#[derive(Clone)]
pub struct Trust {
    pub own: Verifier,
    pub foreign: Arc<Foreign>,
    pub revoked: Arc<BTreeSet<String>>,
}

pub struct Admitted {
    is_our_cluster: IsOurCluster,
    /// By the connection's ID.
    table: Arc<Mutex<BTreeMap<u64, Arc<Shown>>>>,
}

/// On what grounds a certificate is a service's.
#[derive(Clone)]
pub enum Claim {
    Own(ServiceName),
    Foreign(Arc<Claimant>),
}

struct Shown {
    chain: Vec<CertificateDer<'static>>,
    claim: Claim,
    prints: Arc<[KeyPrint]>,
    /// Of the certificate, and then of its intermediates.
    descriptions: Vec<Description>,
    /// The last verification of the chain, which holds until the verifier changes or one of the dates passes.
    verified: Mutex<Option<Verified>>,
    admitted_as: Option<ServiceName>,
    /// When to ask the client to come back with its next certificate, unless it has connected later than that.
    retire_at: Option<i64>,
    retired: CancellationToken,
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
    pub claim: Claim,
    /// What names it in the requests that it makes. Any of them can be revoked.
    pub prints: Arc<[KeyPrint]>,
    /// Its certificate is about to expire, so it should finish its calls and make the next ones on a new connection.
    pub retired: CancellationToken,
    pub withdrawn: CancellationToken,
    id: u64,
    table: Arc<Mutex<BTreeMap<u64, Arc<Shown>>>>,
}

impl Admitted {
    pub fn new(is_our_cluster: IsOurCluster) -> Self {
        Self { is_our_cluster, table: Arc::default() }
    }

    /// Judges a connection's chain by `trust`. The handshake has traced it to some authority of `traced_to`, whatever its dates.
    pub fn admit(
        &self,
        id: u64,
        chain: &[CertificateDer<'static>],
        traced_to: &Trust,
        trust: &Trust,
    ) -> Result<Admission, Unidentified> {
        let description =
            chain.first().and_then(|der| Description::of(der)).ok_or(Unidentified::ANONYMOUS)?;
        let is_own = || traced_to.foreign.roots().next().is_none() || is_vouched_for(&traced_to.own, chain);
        let (claim, verified) = match &description.identity {
            Some(Identity::Service { cluster, name }) if is_own() => {
                if !(self.is_our_cluster)(cluster) {
                    return Err(Unidentified("the service's certificate names another cluster"));
                }
                let service = ServiceName::parse(name.as_bytes()).ok_or(Unidentified(ServiceName::RULE))?;
                let verified = Verified {
                    by: traced_to.own.clone(),
                    in_date: vec![true; chain.len()],
                    is_accepted: true,
                };
                (Claim::Own(service), Some(verified))
            }
            _ => (Claim::Foreign(Arc::new(Claimant::new(chain, &description))), None),
        };
        let (holder, margin) =
            (description.holder(), (description.lifetime_seconds() / 10).min(RETIREMENT_SECONDS_MAX));
        let retire_at = Some(description.not_after - margin).filter(|at| *at > unix_time());
        let prints = prints_of(&description, &claim, trust)?;
        let intermediates = chain[1..].iter().filter_map(|der| Description::of(der)).map(|it| {
            let subject = format!("{}, which signed {holder}", it.subject);
            Description { subject, identity: None, names: Vec::new(), ..it }
        });
        let (retired, withdrawn) = (CancellationToken::new(), CancellationToken::new());
        let mut shown = Shown {
            chain: chain.into(),
            claim: claim.clone(),
            prints: prints.clone(),
            descriptions: [description].into_iter().chain(intermediates).collect(),
            verified: verified.into(),
            admitted_as: None,
            retire_at,
            retired: retired.clone(),
            withdrawn: withdrawn.clone(),
        };
        let service = shown.judge(trust);
        shown.admitted_as = service.clone().ok();
        self.table.lock().insert(id, Arc::new(shown));
        Ok(Admission { service, claim, prints, retired, withdrawn, id, table: self.table.clone() })
    }

    /// Withdraws each admission whose certificate is revoked, has expired, or is no longer trusted or mapped as it was, and each
    /// refusal whose reason is gone. Of our own other certificates and their intermediates, it returns the one that most needs
    /// renewing.
    pub fn review(&self, trust: &Trust) -> Option<Description> {
        let (mut open, now) = (Vec::from_iter(self.table.lock().values().cloned()), unix_time());
        open.retain(|shown| {
            let reason = match (shown.judge(trust), &shown.admitted_as) {
                (Err(Unidentified(reason)), Some(_)) => reason,
                (Ok(_), None) => "its certificate would now be accepted",
                (Ok(service), Some(before)) if service != *before => {
                    "its certificate now maps to another service"
                }
                (_, admitted_as) => {
                    if shown.retire_at.is_some_and(|at| now >= at) {
                        shown.retired.cancel();
                    }
                    return admitted_as.is_some() && matches!(shown.claim, Claim::Own(_));
                }
            };
            info!(holder = shown.descriptions[0].holder(), reason, "closing a client's connection");
            shown.withdrawn.cancel();
            false
        });
        let calm = |it: &&Description| {
            (it.trouble(now).is_none(), (it.not_after - now) * 1000 / it.lifetime_seconds().max(1))
        };
        // An intermediate that is out of date is one that the chain does not need.
        let in_use = open.iter().flat_map(|shown| &shown.descriptions).filter(|it| it.is_valid_at(now));
        in_use.min_by_key(calm).cloned()
    }
}

/// Of the certificate's key and of each of its identities. The identity that a rule matches comes first: the key may change
/// every hour, and a source tells a follower's callers apart by their first print.
fn prints_of(
    description: &Description,
    claim: &Claim,
    trust: &Trust,
) -> Result<Arc<[KeyPrint]>, Unidentified> {
    let (identities, matched) = match claim {
        Claim::Own(_) => (Vec::from_iter(description.added_identities()), None),
        Claim::Foreign(claimant) => (
            Vec::from_iter(&description.identities),
            claimant.matched(&trust.foreign).ok().map(|it| it.print),
        ),
    };
    if identities.len() >= CERTIFICATE_PRINTS_MAX {
        return Err(TOO_MANY_NAMES);
    }
    let fingerprints = [description.fingerprint.clone()]
        .into_iter()
        .chain(identities.into_iter().map(|it| identity_fingerprint(it)));
    let prints = fingerprints.map(|it| KeyPrint::of(&it).expect("it is a hash in hexadecimal"));
    Ok(matched.into_iter().chain(prints.filter(|it| Some(*it) != matched)).collect())
}

impl Shown {
    fn judge(&self, trust: &Trust) -> Result<ServiceName, Unidentified> {
        let (service, verifier) = match &self.claim {
            Claim::Own(service) => (service.clone(), trust.own.clone()),
            Claim::Foreign(claimant) => {
                claimant.matched(&trust.foreign).map(|it| (it.service, it.verifier))?
            }
        };
        if self.prints.iter().any(|print| print.is_among(&trust.revoked)) {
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
        verified.take_if(|it| !Arc::ptr_eq(&it.by, &verifier) || it.in_date != in_date);
        let verified = verified.get_or_insert_with(|| {
            let is_accepted = verifier.verify_client_cert(&self.chain[0], &self.chain[1..], now).is_ok();
            Verified { by: verifier, in_date, is_accepted }
        });
        match (verified.is_accepted, verified.in_date.contains(&false)) {
            (true, _) => Ok(service),
            (false, true) => {
                Err(Unidentified("an intermediate certificate has expired, or the server's clock is wrong"))
            }
            (false, false) => Err(Unidentified("its authority is no longer trusted")),
        }
    }
}

impl Drop for Admission {
    fn drop(&mut self) {
        self.table.lock().remove(&self.id);
    }
}
