//! A lane that reaches its peers badly must not hold up the others.
//!
//! A proposer names every batch that it has, trusting that the recorders get it at about the same
//! time. If the owner's links are thin or lossy they don't, and every slot would wait for their
//! repairs. So once several peers trail in a lane, or an owner that is behind leaves a gap in it, we
//! name only what all of them say that they hold. That costs the lane a round trip, and the others nothing.

use std::collections::BTreeMap;
use std::time::Duration;

use quorumline_agreement::{Cut, Lanes, Prefix, Run};

use crate::peers::{Peer, Peers};

/// One peer that trails has a bad link of its own, and only its own clients wait for that.
const TRAILING_PEERS_MIN: usize = 2;
/// An owner this far behind returns with a backlog, and could not answer its own clients soon anyway.
/// Its lane gets no trust: by the time that peers were seen to trail, the backlog would have been named.
const AWAY_SLOTS_MIN: u64 = 1024;
/// Less will do if most of us have lately missed it. Otherwise our news of it may only be crossing a slow link.
const AWAY_SLOTS_MIN_UNFIT: u64 = 128;
const UNFIT_MEMORY: Duration = Duration::from_millis(500);
const DISTRUST: Duration = Duration::from_secs(2);

#[derive(Debug, Default)]
pub(crate) struct Spread {
    distrusted_until: BTreeMap<Run, Duration>,
    /// When many lanes seem bad at once, it is the receivers that are slow.
    is_general: bool,
}

impl Spread {
    pub fn tick(&mut self, now: Duration, lanes: &Lanes, peers: &Peers) {
        self.distrusted_until.retain(|_, until| now < *until);
        // Peers also trail by chance, after two losses at once. Then the owner looks well.
        let is_ailing =
            |run: Run| peers.get(run.member).is_some_and(|owner| !owner.is_current() || owner.link.is_full());
        for (run, lane) in lanes.iter().filter(|(run, _)| is_ailing(*run)) {
            let trails = |peer: &&Peer| {
                let next = lane.get(peer.held(run)).filter(|_| peer.held(run) < lane.held());
                next.is_some_and(|held| now > held.arrived_at() + peer.distance() + 3 * peer.link.slack())
            };
            // While we all wait at the same gap nobody trails, but whoever gets past it first leaps ahead.
            let is_torn = lane.has_gap()
                && peers.get(run.member).is_some_and(|owner| !owner.is_current() && !owner.is_suspected());
            if is_torn || receivers(run, peers).filter(trails).count() >= TRAILING_PEERS_MIN {
                self.distrusted_until.insert(run, now + DISTRUST);
            }
        }
        let furthest = peers.up().map(|(_, peer)| peer.applied()).max().unwrap_or(0);
        let was_away = |run: Run| {
            peers.get(run.member).is_some_and(|owner| {
                let slots_min =
                    if now < owner.unfit_at + UNFIT_MEMORY { AWAY_SLOTS_MIN_UNFIT } else { AWAY_SLOTS_MIN };
                owner.applied() + slots_min < furthest
            })
        };
        for (run, lane) in lanes.iter().filter(|(run, _)| was_away(*run)) {
            if receivers(run, peers).filter(|peer| peer.held(run) < lane.held()).count() >= TRAILING_PEERS_MIN
            {
                self.distrusted_until.entry(run).or_insert(now + peers.slack());
            }
        }
        let was_general = self.is_general;
        self.is_general = self.distrusted_until.len() > 1
            && self.distrusted_until.len() > lanes.held().prefixes().count().div_ceil(3);
        // Otherwise the last few to be cleared would pay for what befell all.
        if was_general && !self.is_general {
            self.distrusted_until.clear();
        }
    }

    /// The part of `cut` that we can expect the recorders to hold.
    pub fn limit(&self, cut: Cut, peers: &Peers) -> Cut {
        if self.distrusted_until.is_empty() || self.is_general {
            return cut;
        }
        let mut limited = Cut::default();
        for Prefix { run, count } in cut.prefixes() {
            let doubters = receivers(run, peers).filter(|_| self.distrusted_until.contains_key(&run));
            limited.extend(Prefix { run, count: doubters.map(|peer| peer.held(run)).fold(count, u64::min) });
        }
        limited
    }
}

fn receivers(run: Run, peers: &Peers) -> impl Iterator<Item = &Peer> {
    let others = peers.responsive().filter(move |(id, _)| *id != run.member).map(|(_, peer)| peer);
    others.filter(|peer| peer.is_member && peer.is_current())
}
