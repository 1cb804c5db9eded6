//! Which services' keys are revoked.
//!
//! Their connections are closed once a second. A read must not wait for that, or a thief would see entries from after the
//! revocation: a second's worth, or a whole store that has just been copied. So each read checks its caller's key too.
//!
//! `DENIED` ends a library's call, lock or subscription for good, while a new key may be on its disk already. So until its
//! connection is closed, it is told `UNAVAILABLE`. So is every caller if the key is that of a follower on the way.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use parking_lot::RwLock;
use quorumline_api::{Code, Error};
use quorumline_state::{KeyPrint, ServiceName};
use quorumline_store::Store;
use quorumline_tls::Revocations;

use crate::admitted::{Admission, Claim, REVOKED};
use crate::errors;
use crate::foreign::{Claimant, Foreign};

const FOLLOWER_REVOKED: &str = "not done: the certificate of a follower on the way has been revoked";

/// The index of the last of the author's prints, which come before the followers'. If the author has several, the first is repeated
/// after them.
fn authors_last(forwarded: &[KeyPrint]) -> usize {
    forwarded.iter().rposition(|print| *print == forwarded[0]).unwrap_or(0)
}

pub struct RevokedKeys {
    store: Store,
    /// No lock is held while the store is read.
    known: RwLock<Known>,
}

/// The list and the rules for identities, as they were last read.
#[derive(Clone, Default)]
pub struct Known {
    revocations: Revocations,
    pub fingerprints: Arc<BTreeSet<String>>,
    pub foreign: Arc<Foreign>,
}

/// The key that a connection has shown.
pub struct ShownKey {
    pub prints: Arc<[KeyPrint]>,
    /// For a certificate that a rule has mapped: the service that it was taken for.
    mapped: Option<(Arc<Claimant>, ServiceName)>,
    revoked: Arc<RevokedKeys>,
    pub(super) is_renewable: AtomicBool,
}

impl RevokedKeys {
    pub fn new(store: Store) -> Arc<Self> {
        Arc::new(Self { store, known: RwLock::default() })
    }

    /// Reads the store, unless it says that nothing has changed.
    pub fn current(&self) -> Known {
        let changed_by = self.store.with_summary(|it| it.revocations_changed_by).and_then(Result::ok);
        let known = self.known.read().clone();
        if changed_by.is_some_and(|it| it > known.revocations.as_of()) { self.refresh() } else { known }
    }

    /// Reads the store.
    pub fn refresh(&self) -> Known {
        let Known { mut revocations, fingerprints, foreign } = self.known.read().clone();
        let (before, fingerprints) =
            (revocations.as_of(), revocations.refresh(&self.store).unwrap_or(fingerprints));
        let foreign = (revocations.as_of() > before).then(|| foreign.refreshed(&self.store)).flatten();
        let mut known = self.known.write();
        if let Some(foreign) = foreign.filter(|_| revocations.as_of() > known.revocations.as_of()) {
            *known = Known { revocations, fingerprints, foreign };
        }
        known.clone()
    }
}

impl ShownKey {
    pub fn new(admission: &Admission, revoked: Arc<RevokedKeys>) -> Self {
        let mapped = match (&admission.claim, &admission.service) {
            (Claim::Foreign(claimant), Ok(service)) => Some((claimant.clone(), service.clone())),
            _ => None,
        };
        Self { prints: admission.prints.clone(), mapped, revoked, is_renewable: false.into() }
    }

    fn is_withdrawn(&self, Known { fingerprints, foreign, .. }: &Known) -> bool {
        self.prints.iter().any(|print| print.is_among(fingerprints))
            || self.mapped.as_ref().is_some_and(|(claimant, service)| {
                !claimant.matched(foreign).is_ok_and(|it| it.service == *service)
            })
    }

    /// The index of the first of those keys and this one that is revoked. `None` if the list has changed since it was read.
    fn first_revoked(&self, forwarded: &[KeyPrint], changed_by: u64) -> Option<Option<usize>> {
        let known = self.revoked.known.read();
        (known.revocations.as_of() >= changed_by).then(|| {
            let others = forwarded.iter().map(|print| print.is_among(&known.fingerprints));
            others.chain([self.is_withdrawn(&known)]).position(|is_revoked| is_revoked)
        })
    }

    /// Whether [`Self::check`] would pass without reading the store.
    pub fn is_known_good(&self, forwarded: &[KeyPrint]) -> bool {
        let changed_by = self.revoked.store.with_summary(|it| it.revocations_changed_by).and_then(Result::ok);
        changed_by.is_some_and(|position| self.first_revoked(forwarded, position) == Some(None))
    }

    /// Judges this key and those that it forwards for, by the list that the store holds now. It reads the store only just
    /// after a revocation or a catch-up.
    pub fn check(&self, forwarded: &[KeyPrint]) -> Result<(), Error> {
        // A store that has failed or hangs shows no entry either.
        let Some(Ok(changed_by)) = self.revoked.store.with_summary(|it| it.revocations_changed_by) else {
            return Ok(());
        };
        let first_revoked = || self.first_revoked(forwarded, changed_by);
        let after_refresh = || {
            self.revoked.refresh();
            first_revoked()
        };
        match first_revoked().or_else(after_refresh) {
            Some(None) => Ok(()),
            Some(Some(0)) if forwarded.is_empty() && self.is_renewable.load(Relaxed) => {
                Err(Error::new(Code::Unavailable, format!("not done: {REVOKED}")))
            }
            Some(Some(index)) if index <= authors_last(forwarded) => {
                Err(Error { as_of: changed_by, ..errors::denied(REVOKED) })
            }
            Some(Some(_)) => Err(Error::new(Code::Unavailable, FOLLOWER_REVOKED)),
            None => Err(errors::unavailable("unable to read the list of revoked certificates")),
        }
    }
}
