//! Notices a peer that keeps a catch-up waiting while the others are [shunned](super::keepers).
//!
//! Counting its failures is not enough: a request to a hung store fails only by a timeout, which doubles each time. So the
//! shunned peers are probed with empty requests, and the fastest of them serves as a clock.

use std::collections::BTreeMap;

use super::Request;
use super::peers::Peers;

/// For how many probes a peer may owe entries and send none. Each waits a tenth of a second before it is sent.
const TICKS_MAX: u64 = 128;

#[derive(Default)]
pub(super) struct Silence {
    tick: u64,
    /// The probe that each peer owes, and the tick at which it was made.
    probes: BTreeMap<u32, (u64, u64)>,
    /// For how many ticks each peer has kept us waiting. It outlasts a round, so that the next need not wait again.
    waited: BTreeMap<u32, u64>,
}

impl Silence {
    pub fn is_silent(&self, peer: u32) -> bool {
        self.waited.get(&peer) >= Some(&TICKS_MAX)
    }

    /// A silent peer is probed too, so that it counts again as soon as it is back.
    pub fn poll_probe(&mut self, peers: &mut Peers) -> Option<Request> {
        let is_watched = |peer: &u32| peers.shunned.contains(peer) || self.is_silent(*peer);
        let peer = peers.line().filter(is_watched).find(|peer| !self.probes.contains_key(peer))?;
        let request = peers.probe(peer);
        self.probes.insert(peer, (request.id, self.tick));
        Some(request)
    }

    /// Handles the reply to a probe. Returns false if `id` was no probe.
    pub fn handle_probe(&mut self, id: u64, is_answered: bool, peers: &Peers) -> bool {
        let Some((peer, (_, tick))) = self.probes.extract_if(.., |_, (probe, _)| *probe == id).next() else {
            return false;
        };
        if is_answered {
            if tick == self.tick {
                self.tick += 1;
                for debtor in peers.line().filter(|peer| !peers.is_idle(*peer)) {
                    *self.waited.entry(debtor).or_default() += 1;
                }
            }
            self.handle_heard(peer);
        }
        true
    }

    pub fn handle_heard(&mut self, peer: u32) {
        self.waited.remove(&peer);
    }
}
