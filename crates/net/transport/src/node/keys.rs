//! The key at the other end of each open connection. The caller must know whom it reads and writes to, since a member's name
//! may be on several certificates.

use std::collections::{BTreeMap, BTreeSet};

use parking_lot::Mutex;
use rustls::pki_types::CertificateDer;

use crate::certificates::fingerprint;
use crate::endpoint::Connection;
use crate::event::{Deliver, KeyId};
use crate::{Event, PeerId};

/// The key that the other end has shown.
pub fn key_of(connection: &Connection) -> Option<KeyId> {
    let chain = connection.peer_identity()?.downcast::<Vec<CertificateDer>>().ok()?;
    KeyId::from_str_radix(fingerprint(chain.first()?)?.get(..16)?, 16).ok()
}

/// For each peer, one key for each open connection.
#[derive(Default)]
pub struct OpenKeys(Mutex<BTreeMap<PeerId, Vec<KeyId>>>);

impl OpenKeys {
    pub fn add(&self, deliver: &Deliver, peer: PeerId, key: KeyId) {
        self.change(deliver, peer, |keys| keys.push(key));
    }

    pub fn remove(&self, deliver: &Deliver, peer: PeerId, key: KeyId) {
        self.change(deliver, peer, |keys| {
            _ = keys.iter().position(|it| *it == key).map(|at| keys.remove(at))
        });
    }

    /// Holds the lock to the end, so that the news of two threads keeps its order.
    fn change(&self, deliver: &Deliver, peer: PeerId, edit: impl FnOnce(&mut Vec<KeyId>)) {
        let mut open = self.0.lock();
        let keys = open.entry(peer).or_default();
        let before = BTreeSet::from_iter(keys.iter().copied());
        edit(keys);
        let after = BTreeSet::from_iter(keys.iter().copied());
        open.retain(|_, keys| !keys.is_empty());
        if after != before {
            deliver(peer, Event::Keys(after.into_iter().collect()));
        }
    }
}
