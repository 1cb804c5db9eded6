//! One-way links that delay, lose, repeat and reorder.

use std::collections::BTreeMap;
use std::time::Duration;

use quorumline_replica::consensus::MemberId;

#[derive(Default)]
pub struct Network {
    links: BTreeMap<(MemberId, MemberId), Link>,
}

#[derive(Default)]
pub struct Link {
    /// Drawn when the link is first used.
    pub delay: Option<Duration>,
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
