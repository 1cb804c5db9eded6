//! Sends packets through the [network](crate::network), by scheduling their arrival.

use std::time::Duration;

use bytes::Bytes;
use quorumline_replica::consensus::{MemberId, Transmit};
use rand::RngExt;

use crate::env::Env;
use crate::event::{Event, Progress};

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
