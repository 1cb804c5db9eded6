//! What the links are given in each tick: control messages, and whatever they pull.

use std::collections::BTreeMap;
use std::time::Duration;

use quorumline_flow::{Class, Control};

use super::Replica;
use super::transfer::Peers;
use crate::consensus::MemberId;
use crate::interface::Transmit;
use crate::limits::AHEAD_PATIENCE;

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
        // A link resends the pieces that it loses for as long as their origin waits for them.
        let pieces_from = now.saturating_sub(2 * AHEAD_PATIENCE);
        self.piece_sent_at.retain(|_, at| *at >= pieces_from);
        self.links.set_needed_from(|to| {
            let pieces = self.piece_sent_at.contains_key(&to).then_some(pieces_from);
            self.consensus.needed_from(to).into_iter().chain(pieces).min()
        });
        let (ahead, us) = (&mut self.waiters.ahead, (self.status.me, version));
        self.links.transmit(now, control, |to, class| {
            if class == Class::CatchUp && !self.consensus.may_send_values_to(to) {
                return None;
            }
            let piece = match class {
                Class::Lane => self.incoming.poll_receipt(version, to),
                Class::CatchUp => self.incoming.poll_piece(version, to).or_else(|| {
                    ahead.poll_piece(now, us, to, |onward| self.consensus.round_trip_through(to, onward))
                }),
                _ => None,
            };
            if piece.is_some() {
                self.piece_sent_at.insert(to, now);
                return piece;
            }
            let mut batch = || self.consensus.poll_batch(now, to, class);
            match class {
                Class::Lane => Some(ahead.shorten(to, batch()?)),
                Class::Repair | Class::Relay | Class::CatchUp => batch(),
                Class::Forwarded => self.forwarding.poll_forwarded(to),
                Class::Bulk => self.bulk.source.poll_piece(now, version, to),
            }
        })
    }
}
