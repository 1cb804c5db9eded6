//! The key at the other end of each open connection. The caller must know whom it reads and writes to, since a member's name
//! may be on several certificates.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use parking_lot::Mutex;
use rustls::pki_types::CertificateDer;

use crate::certificates::fingerprint;
use crate::endpoint::Connection;
use crate::event::{Deliver, KeyId};
use crate::link::path::IsAccepted;
use crate::{Event, PeerId};

/// The key that the other end has shown.
pub fn key_of(connection: &Connection) -> Option<KeyId> {
    let chain = connection.peer_identity()?.downcast::<Vec<CertificateDer>>().ok()?;
    KeyId::from_str_radix(fingerprint(chain.first()?)?.get(..16)?, 16).ok()
}

#[derive(Default)]
pub struct OpenKeys(Mutex<BTreeMap<PeerId, PeerKeys>>);

#[derive(Default)]
struct PeerKeys {
    /// One for each open connection.
    open: Vec<(KeyId, IsAccepted)>,
    /// Any key will do until the caller has named some.
    accepted: Option<Vec<KeyId>>,
}

impl OpenKeys {
    pub fn add(&self, deliver: &Deliver, peer: PeerId, key: KeyId) -> IsAccepted {
        let is_accepted = IsAccepted::default();
        self.change(deliver, peer, |keys| keys.open.push((key, is_accepted.clone())));
        is_accepted
    }

    pub fn remove(&self, deliver: &Deliver, peer: PeerId, connection: &IsAccepted) {
        self.change(deliver, peer, |keys| keys.open.retain(|(_, it)| !Arc::ptr_eq(it, connection)));
    }

    pub fn accept(&self, deliver: &Deliver, peer: PeerId, accepted: &[KeyId]) {
        self.change(deliver, peer, |keys| keys.accepted = Some(accepted.into()));
    }

    /// Holds the lock to the end, so that the news of two threads keeps its order.
    fn change(&self, deliver: &Deliver, peer: PeerId, edit: impl FnOnce(&mut PeerKeys)) {
        let mut peers = self.0.lock();
        let keys = peers.entry(peer).or_default();
        let distinct = |keys: &PeerKeys| BTreeSet::from_iter(keys.open.iter().map(|(key, _)| *key));
        let before = distinct(keys);
        edit(keys);
        for (key, is_accepted) in &keys.open {
            is_accepted.store(keys.accepted.as_ref().is_none_or(|accepted| accepted.contains(key)), Relaxed);
        }
        let after = distinct(keys);
        peers.retain(|_, keys| !keys.open.is_empty() || keys.accepted.is_some());
        if after != before {
            deliver(peer, Event::Keys(after.into_iter().collect()));
        }
    }
}
