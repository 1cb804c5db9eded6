//! What the links are given in each tick: control messages, and whatever they pull.

use std::collections::BTreeMap;
use std::time::Duration;

use quorumline_flow::{Class, Control};

use super::Replica;
use super::transfer::Peers;
use crate::consensus::MemberId;
use crate::interface::Transmit;

impl<T> Replica<T> {
    pub(super) fn transmit(
        &mut self,
        now: Duration,
        mut control: BTreeMap<MemberId, Control>,
    ) -> Vec<Transmit> {
        let agreement = self.consensus.agreement();
        let version = agreement.cluster_version();
        self.forwarding.tick(now, version, agreement.peers(), &mut self.links, &mut control);
        self.bulk.tick(now, version, &Peers { now, links: &self.links, agreement }, &mut control);
        self.links.set_needed_from(|to| self.consensus.needed_from(to));
        let ahead = &mut self.waiters.ahead;
        self.links.transmit(now, control, |to, class| {
            if class == Class::CatchUp && !self.consensus.may_send_values_to(now, to) {
                return None;
            }
            let mut batch = || self.consensus.poll_batch(now, to, class);
            match class {
                Class::Lane => Some(ahead.shorten(to, batch()?)),
                Class::CatchUp => ahead.poll_piece(to).or_else(batch),
                Class::Repair | Class::Relay => batch(),
                Class::Forwarded => self.forwarding.poll_forwarded(to),
                Class::Bulk => self.bulk.source.poll_piece(now, version, to),
            }
        })
    }
}
