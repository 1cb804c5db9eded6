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
use quorumline_state::KeyPrint;
use quorumline_store::Store;
use quorumline_tls::Revocations;

use crate::errors;

pub const REVOKED: &str = "the service's certificate has been revoked";
const FOLLOWER_REVOKED: &str = "not done: the certificate of a follower on the way has been revoked";

pub struct RevokedKeys {
    store: Store,
    /// The list as it was last read. No lock is held while the store is read.
    known: RwLock<(Revocations, Arc<BTreeSet<String>>)>,
}

/// The key that a connection has shown.
pub struct ShownKey {
    pub print: KeyPrint,
    revoked: Arc<RevokedKeys>,
    pub(super) is_renewable: AtomicBool,
}

impl RevokedKeys {
    pub fn new(store: Store) -> Arc<Self> {
        Arc::new(Self { store, known: RwLock::default() })
    }

    /// Reads the store, and returns the fingerprints.
    pub fn refresh(&self) -> Arc<BTreeSet<String>> {
        let (mut revocations, before) = self.known.read().clone();
        let fingerprints = revocations.refresh(&self.store).unwrap_or(before);
        let mut known = self.known.write();
        if revocations.as_of() > known.0.as_of() {
            *known = (revocations, fingerprints);
        }
        known.1.clone()
    }
}

impl ShownKey {
    pub fn new(print: KeyPrint, revoked: Arc<RevokedKeys>) -> Self {
        Self { print, revoked, is_renewable: false.into() }
    }

    /// Judges this key and those that it forwards for, by the list that the store holds now. It reads the store only just
    /// after a revocation or a catch-up.
    pub fn check(&self, forwarded: &[KeyPrint]) -> Result<(), Error> {
        // A store that has failed or hangs shows no entry either.
        let Some(Ok(changed_by)) = self.revoked.store.with_summary(|it| it.revocations_changed_by) else {
            return Ok(());
        };
        let first_revoked = || {
            let (revocations, fingerprints) = &*self.revoked.known.read();
            (revocations.as_of() >= changed_by)
                .then(|| forwarded.iter().chain([&self.print]).position(|print| print.is_among(fingerprints)))
        };
        let after_refresh = || {
            self.revoked.refresh();
            first_revoked()
        };
        match first_revoked().or_else(after_refresh) {
            Some(None) => Ok(()),
            Some(Some(0)) if forwarded.is_empty() && self.is_renewable.load(Relaxed) => {
                Err(Error::new(Code::Unavailable, format!("not done: {REVOKED}")))
            }
            Some(Some(0)) => Err(Error { as_of: changed_by, ..errors::denied(REVOKED) }),
            Some(Some(_)) => Err(Error::new(Code::Unavailable, FOLLOWER_REVOKED)),
            None => Err(errors::unavailable("unable to read the list of revoked certificates")),
        }
    }
}
