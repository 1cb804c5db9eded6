//! Certificates of the organisation's own authorities, which [rules in the log](quorumline_state::IdentityRule) map to services.
//!
//! Those authorities are trusted on the client port alone, and each only for the rules that name it. Nothing in such a
//! certificate counts unless a rule asks for it, not even a name that would identify one of our own.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use parking_lot::Mutex;
use quorumline_state::{AUTHORITIES_PREFIX, IDENTITY_RULES_KEY, IdentityRule, KeyPrint, ServiceName};
use quorumline_store::Store;
use quorumline_transport::{Description, Undated, identity_fingerprint};
use rustls::pki_types::{CertificateDer, UnixTime};
use rustls::server::danger::ClientCertVerifier;
use tracing::warn;

use super::unidentified::Unidentified;
use super::verifier::{Verifier, verifier};

const UNMAPPED: Unidentified = Unidentified(
    "no rule maps this certificate to a service: see `quorumline identity list`, or make one with `quorumline certify NAME`",
);
const AMBIGUOUS: Unidentified =
    Unidentified("several identity rules match this certificate, so it counts for none");
const NO_NAME: Unidentified =
    Unidentified("this certificate's rule makes no valid name of it, or makes `root` without naming it");

#[derive(Default)]
pub struct Foreign {
    /// The positions of the entries that it was made of.
    entries: Vec<Option<u64>>,
    rules: Vec<IdentityRule>,
    authorities: BTreeMap<String, (Vec<CertificateDer<'static>>, Verifier)>,
}

impl Foreign {
    /// As the store has it now. That is `self` again if nothing has changed, and `None` if the store cannot be read.
    pub fn refreshed(self: &Arc<Self>, store: &Store) -> Option<Arc<Self>> {
        let mut entries = Vec::new();
        let mut read = |key: &str| {
            let entry = store.get(key.as_bytes()).ok()?.entry;
            entries.push(entry.as_ref().map(|entry| entry.position));
            Some(entry.and_then(|entry| entry.value))
        };
        let rules =
            IdentityRule::parse_all(&read(IDENTITY_RULES_KEY)?.unwrap_or_default()).unwrap_or_default();
        let names = BTreeSet::from_iter(rules.iter().map(|rule| rule.authority.clone()));
        let bundles =
            names.into_iter().map(|name| Some((read(&format!("{AUTHORITIES_PREFIX}{name}"))?, name)));
        let bundles = bundles.collect::<Option<Vec<_>>>()?;
        if entries == self.entries {
            return Some(self.clone());
        }
        let load = |pem: &[u8]| {
            let roots = quorumline_pem::trusted(str::from_utf8(pem)?)?;
            anyhow::Ok((roots.clone(), verifier(roots)?))
        };
        let authorities = bundles.into_iter().filter_map(|(pem, name)| {
            let loaded = load(&pem?)
                .inspect_err(|error| warn!(name, %error, "cannot use this authority of identities"));
            Some((name, loaded.ok()?))
        });
        Some(Arc::new(Self { entries, authorities: authorities.collect(), rules }))
    }

    pub fn roots(&self) -> impl Iterator<Item = &CertificateDer<'static>> {
        self.authorities.values().flat_map(|(roots, _)| roots)
    }
}

/// A certificate that is not one of our own services'.
pub struct Claimant {
    chain: Vec<CertificateDer<'static>>,
    identities: Vec<String>,
    /// The verdict under the latest rules that it was judged by.
    judged: Mutex<Option<(Arc<Foreign>, Verdict)>>,
}

type Verdict = Result<Match, Unidentified>;

#[derive(Clone)]
pub struct Match {
    pub service: ServiceName,
    /// Of the identity.
    pub print: KeyPrint,
    /// Of the rule's authority. It has accepted the chain but for its dates.
    pub verifier: Verifier,
}

impl Claimant {
    pub fn new(chain: &[CertificateDer<'static>], description: &Description) -> Self {
        Self { chain: chain.into(), identities: description.identities.clone(), judged: Mutex::default() }
    }

    pub fn matched(&self, foreign: &Arc<Foreign>) -> Verdict {
        let mut judged = self.judged.lock();
        judged.take_if(|(by, _)| !Arc::ptr_eq(by, foreign));
        judged.get_or_insert_with(|| (foreign.clone(), self.find_match(foreign))).1.clone()
    }

    fn find_match(&self, foreign: &Foreign) -> Verdict {
        let (mut vouchers, mut found) = (BTreeMap::new(), None);
        for rule in &foreign.rules {
            let Some((_, verifier)) = foreign.authorities.get(&rule.authority) else { continue };
            for (service, identity) in self.identities.iter().filter_map(|it| Some((rule.apply(it)?, it))) {
                let vouches =
                    *vouchers.entry(&rule.authority).or_insert_with(|| is_vouched_for(verifier, &self.chain));
                if vouches && found.replace((service, identity, verifier.clone())).is_some() {
                    return Err(AMBIGUOUS);
                }
            }
        }
        let (service, identity, verifier) = found.ok_or(UNMAPPED)?;
        let print = KeyPrint::of(&identity_fingerprint(identity)).expect("it is a hash in hexadecimal");
        Ok(Match { service: service.ok_or(NO_NAME)?, print, verifier })
    }
}

/// Whether the verifier accepts the chain but for its dates.
pub fn is_vouched_for(verifier: &Verifier, chain: &[CertificateDer<'static>]) -> bool {
    Undated(verifier.clone()).verify_client_cert(&chain[0], &chain[1..], UnixTime::now()).is_ok()
}

/// The service that the store's rules make of a node's own certificate.
pub fn mapped_service(store: &Store, certificate: &str) -> Option<ServiceName> {
    let chain = quorumline_pem::certificates(certificate).ok()?;
    let claimant = Claimant::new(&chain, &Description::of(&chain[0])?);
    Some(claimant.matched(&Arc::<Foreign>::default().refreshed(store)?).ok()?.service)
}
