//! Which of several stores that stand at the same slot may be discarded first.
//!
//! The one that retains the least must, since no other may keep the log of the one that retains most. But a retention can
//! change at a restart, and two stores that ranked each other differently could both go on the other's word. So a peer
//! counts as above us only once it has relayed a report of our present incarnation, and one of each tied store below ours.
//! It then knows those retentions. A replica relays nothing once it has decided to discard its store.

use std::collections::BTreeMap;

use super::reports::Report;
use crate::consensus::MemberId;

#[derive(Default)]
pub struct Ties {
    /// For a peer and a member, the incarnation of the member that the peer last named.
    known: BTreeMap<(MemberId, MemberId), u64>,
}

impl Ties {
    /// A message without its sender's own report may be from after it has discarded its store.
    pub fn hear(&mut self, from: MemberId, reports: &[Report]) {
        if reports.iter().any(|report| report.member == from) {
            self.known.extend(reports.iter().map(|report| ((from, report.member), report.serial.0)));
        }
    }

    pub fn retain(&mut self, is_member: impl Fn(MemberId) -> bool) {
        self.known.retain(|(peer, member), _| is_member(*peer) && is_member(*member));
    }

    /// Whether the store of `peer` ranks above our `own`. `others` are the last reports of all our peers.
    pub fn is_above<'a>(
        &self,
        peer: &Report,
        own: &Report,
        others: impl Iterator<Item = &'a Report>,
    ) -> bool {
        let rank = |report: &Report| (report.log.retained_bytes, report.member);
        let is_tied = |report: &Report| report.log.position == own.log.position;
        let is_known =
            |report: &Report| self.known.get(&(peer.member, report.member)) == Some(&report.serial.0);
        is_tied(peer)
            && rank(peer) > rank(own)
            && is_known(own)
            && others.filter(|report| is_tied(report) && rank(report) < rank(own)).all(is_known)
    }
}
