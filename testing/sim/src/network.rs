//! One-way links that delay, lose, repeat and reorder.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use quorumline_replica::consensus::{MemberId, Transmit};
use rand::RngExt;

use crate::env::{Env, Event};
use crate::promise::Progress;

#[derive(Default)]
pub struct Network {
    links: BTreeMap<(MemberId, MemberId), Link>,
}

#[derive(Default)]
pub struct Link {
    /// Drawn when the link is first used.
    delay: Option<Duration>,
    pub cut_until: Duration,
    pub spike: Duration,
    pub spike_until: Duration,
}

impl Network {
    pub fn link(&mut self, from: MemberId, to: MemberId) -> &mut Link {
        self.links.entry((from, to)).or_default()
    }

    /// Cuts or mends a link for good.
    pub fn set(&mut self, from: MemberId, to: MemberId, works: bool) {
        let link = self.link(from, to);
        (link.cut_until, link.spike_until) =
            (if works { Duration::ZERO } else { Duration::MAX }, Duration::ZERO);
    }
}

impl Env {
    /// How long something sent now takes to arrive, unless the link is cut.
    pub fn transit(&mut self, from: MemberId, to: MemberId) -> Option<Duration> {
        let jitter = self.up_to(self.plan.jitter);
        let link = self.network.link(from, to);
        let delay = *link
            .delay
            .get_or_insert_with(|| self.plan.round_trip.mul_f64(self.rng.random_range(1.0 / 30.0..0.5)));
        let spike = if self.now < link.spike_until { link.spike } else { Duration::ZERO };
        (self.now >= link.cut_until).then_some(delay + spike + jitter)
    }

    pub fn send(&mut self, from: MemberId, Transmit { to, messages }: Transmit, progress: Option<Progress>) {
        messages.iter().for_each(|message| self.absorb(message));
        if self.rng.random_bool(self.plan.duplication) {
            // A copy may turn up long afterwards, even in another run of the receiver.
            let late = self.a_while();
            self.send_packet(from, to, messages.clone(), None, late);
        }
        if self.rng.random_bool(self.plan.loss) {
            // The messages of one transmit do not share a fate.
            for message in messages {
                if self.rng.random_ratio(1, 3) {
                    self.send_packet(from, to, vec![message], None, Duration::ZERO);
                }
            }
        } else {
            self.send_packet(from, to, messages, progress, Duration::ZERO);
        }
    }

    fn send_packet(
        &mut self,
        from: MemberId,
        to: MemberId,
        messages: Vec<Bytes>,
        progress: Option<Progress>,
        late: Duration,
    ) {
        if let Some(transit) = self.transit(from, to) {
            self.schedule(transit + late, Event::Packet { from, to, messages, progress });
        }
    }
}
