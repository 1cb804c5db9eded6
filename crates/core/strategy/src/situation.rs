//! The judgements that every part of the strategy shares. They are made once in each tick.

use std::time::Duration;

use quorumline_agreement::limits::{ASKED_SLOTS_MAX, LAG_SLOTS_MAX, OPEN_SLOTS_MAX};
use quorumline_agreement::{Agreement, MemberId};

use crate::peers::{Pace, Peer, Peers};
use crate::settings::Settings;

/// Each batch has a header, and each opening names every lane. At the usual spacing, those take 3% of the first proposer's uplink
/// at peak load. On full wires that is half of the room that is left, and every append waits in that proposer's queue.
const SPACING_WHEN_FULL: Duration = Duration::from_millis(8);
/// In a storm, we wait so many retry delays before we blame a first proposer.
const STORM_RETRY_DELAYS: u32 = 3;

#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Situation {
    pub now: Duration,
    /// We hear a majority, or a peer that does.
    pub connected: bool,
    /// A majority says that it hears us, or we are heard by a peer that hears a majority.
    pub is_heard: bool,
    /// We are keeping up with the log.
    pub current: bool,
    /// We are over a second of the log at peak load behind, which no loss or slow link explains.
    pub is_catching_up: bool,
    /// The last slot that any peer that is alive has applied.
    pub furthest_applied: u64,
    /// The times that a majority has measured.
    pub pace: Pace,
    /// The least time between two transmissions that carry news.
    pub spacing: Duration,
    /// How much more the median link to us would carry, which takes the uplinks and our downlink into account.
    pub idle_bytes_per_s: f64,
    /// At least half of the links to us are not busy, so second copies of batches delay nothing.
    pub has_idle_links: bool,
    /// We have lately lost the majority, as in a spike of delay. Every lane is then late everywhere, so a new first proposer
    /// would do no better. On busy links, which drop what a spike held, each handover costs seconds.
    pub is_stormy: bool,
    /// The rate at which our WAL is given records. It is much the same at every replica that keeps up.
    pub wal_bytes_per_s: f64,
}

impl Situation {
    /// Whether one replica could pass the whole log on to all of its peers, within the idle capacity of the median link to us.
    pub fn is_roomy(&self, peers: &Peers) -> bool {
        self.idle_bytes_per_s > self.wal_bytes_per_s * peers.all().count() as f64
    }

    /// How long a proposal or a batch may wait for a first proposer that seems to be working.
    pub fn patience(&self) -> Duration {
        self.pace.retry_delay * if self.is_stormy { STORM_RETRY_DELAYS } else { 1 }
    }

    pub fn assess(now: Duration, agreement: &Agreement, peers: &Peers, settings: &Settings) -> Self {
        let pace = *peers.pace();
        let furthest_applied = peers.alive().map(|(_, peer)| peer.applied()).max().unwrap_or(0);
        let applied = agreement.applied().slot();
        let headroom = peers.inbound_headroom();
        let is_full = peers.are_most_links_full();
        let least_spacing =
            settings.slot_spacing.max(if is_full { SPACING_WHEN_FULL } else { Duration::ZERO });
        Self {
            now,
            connected: hears_majority_without(None, agreement, peers),
            is_heard: is_heard(agreement, peers),
            current: !agreement.is_behind()
                && furthest_applied <= applied + LAG_SLOTS_MAX
                && applied <= agreement.delivered().unwrap_or(0) + OPEN_SLOTS_MAX,
            is_catching_up: furthest_applied > applied + ASKED_SLOTS_MAX as u64,
            furthest_applied,
            pace,
            has_idle_links: !headroom.is_busy,
            is_stormy: false,
            wal_bytes_per_s: 0.0,
            idle_bytes_per_s: 1e3 * f64::from(headroom.idle_kb_per_s),
            // On a very slow network the window of open slots must still span a few round trips.
            spacing: least_spacing.max(pace.floor / (OPEN_SLOTS_MAX as u32 / 4)),
        }
    }
}

fn is_heard(agreement: &Agreement, peers: &Peers) -> bool {
    let members = agreement.members();
    let hears_majority =
        |peer: &Peer| members.voters().filter(|(id, _)| !peer.suspects(*id)).count() >= members.quorum();
    let hearing = peers.reachable().filter(|(_, peer)| peer.is_voting() && peer.hears(agreement.me()));
    hearing.count() + 1 >= members.quorum()
        || peers.responsive().any(|(_, peer)| !peer.suspects(agreement.me()) && hears_majority(peer))
}

/// Whether we hear a majority of the voters that leaves out `absent`, or hear a peer that does.
pub(crate) fn hears_majority_without(absent: Option<MemberId>, agreement: &Agreement, peers: &Peers) -> bool {
    hears_majority_of(|id| Some(id) != absent, agreement, peers)
}

/// The same, among the voters that `count`.
pub(crate) fn hears_majority_of(
    count: impl Fn(MemberId) -> bool,
    agreement: &Agreement,
    peers: &Peers,
) -> bool {
    let members = agreement.members();
    let voters = || members.voters().map(|(id, _)| id).filter(|id| count(*id));
    let is_reachable = |id: &MemberId| peers.get(*id).map_or(*id == agreement.me(), Peer::is_reachable);
    voters().filter(is_reachable).count() >= members.quorum()
        || peers
            .responsive()
            .any(|(_, peer)| voters().filter(|id| !peer.suspects(*id)).count() >= members.quorum())
}
