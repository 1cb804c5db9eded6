//! Gets an agreement that starts in the middle of a test through its handshakes.

use std::time::Duration;

use quorumline_agreement::Agreement;

use super::{Scene, start_with};

impl Scene {
    /// Lets a new agreement shake hands with a stand-in for each other member, so that it listens and speaks to them
    /// all. The real members would learn of its new incarnation, and would remember votes that its blank disk lacks.
    pub(super) fn verified(&self, mut agreement: Agreement) -> Agreement {
        let applied = self.replicas[1].applied();
        let others = applied.members().list.iter().map(|member| member.id).filter(|id| *id != agreement.me());
        let mut stand_ins: Vec<_> = others
            .map(|id| start_with(id.0, applied.clone(), !(id.0 as u8), self.settings.history_bytes))
            .collect();
        shake(self.now, &mut Vec::from_iter(stand_ins.iter_mut().chain([&mut agreement])));
        assert!(agreement.is_verified());
        agreement
    }
}

/// These agreements exchange hellos, and nothing else, until their handshakes are complete.
pub(super) fn shake(now: Duration, agreements: &mut [&mut Agreement]) {
    for sender in (0..agreements.len()).cycle().take(6 * agreements.len()) {
        let from = agreements[sender].me();
        agreements[sender].tick(now, |_| {});
        for (to, hello) in agreements[sender].take_hellos() {
            if let Some(receiver) = agreements.iter_mut().find(|agreement| agreement.me() == to) {
                receiver.handle_message(now, from, &hello).unwrap();
            }
        }
    }
}
