//! The judgements that every part of the strategy shares. They are made once in each tick.

use std::time::Duration;

use quorumline_agreement::limits::{LAG_SLOTS_MAX, OPEN_SLOTS_MAX};
use quorumline_agreement::{Agreement, MemberId};

use crate::peers::Peers;
use crate::settings::Settings;

/// No peer's claim of a long wait makes us more patient than this.
const LANE_DELAY_MAX: Duration = Duration::from_millis(400);

#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Situation {
    pub now: Duration,
    /// We hear a majority, or a peer that does.
    pub connected: bool,
    /// We are keeping up with the log.
    pub current: bool,
    /// The last slot that any peer that is up has applied.
    pub furthest_applied: u64,
    /// The round trip to a majority, or to as many voters as we hear.
    pub floor: Duration,
    /// How long a typical lane waits for its links.
    pub lane_delay: Duration,
    /// How long a slot or a batch may wait before we suppose that a message was lost:
    /// `2 × (floor + lane delay) + 8 × slack + hedging delay`.
    pub retry_delay: Duration,
    /// The least time between two transmissions that carry news.
    pub spacing: Duration,
}

impl Situation {
    pub fn assess(now: Duration, agreement: &Agreement, peers: &Peers, settings: &Settings) -> Self {
        let members = agreement.members();
        let voters =
            peers.up().filter(|(id, _)| members.get(*id).is_some_and(|member| member.disk.is_some()));
        let mut trips: Vec<Duration> =
            voters.filter_map(|(_, peer)| peer.link.round_trip()).chain([Duration::ZERO]).collect();
        trips.sort();
        let floor = trips[members.quorum().min(trips.len()) - 1];

        let mut lane_delays: Vec<_> = peers
            .up()
            .filter_map(|(_, peer)| Some(peer.measurements.link_to(agreement.me())?.wait.min(LANE_DELAY_MAX)))
            .collect();
        lane_delays.sort();
        let lane_delay = lane_delays.get(lane_delays.len() / 2).copied().unwrap_or_default();

        let furthest_applied = peers.up().map(|(_, peer)| peer.applied()).max().unwrap_or(0);
        let applied = agreement.applied().slot();
        Self {
            now,
            connected: hears_majority_without(None, agreement, peers),
            current: !agreement.is_behind()
                && furthest_applied <= applied + LAG_SLOTS_MAX
                && applied <= agreement.delivered().unwrap_or(0) + OPEN_SLOTS_MAX,
            furthest_applied,
            floor,
            lane_delay,
            retry_delay: 2 * (floor + lane_delay) + 8 * peers.slack() + settings.hedging_delay,
            // On a very slow network the window of open slots must still span a few round trips.
            spacing: settings.slot_spacing.max(floor / (OPEN_SLOTS_MAX as u32 / 4)),
        }
    }
}

/// Whether we hear a majority of the voters that leaves out `absent`, or hear a peer that does.
pub(crate) fn hears_majority_without(absent: Option<MemberId>, agreement: &Agreement, peers: &Peers) -> bool {
    let members = agreement.members();
    let voters = || members.voters().map(|(id, _)| id).filter(|id| Some(*id) != absent);
    let is_responsive =
        |id: &MemberId| peers.get(*id).map_or(*id == agreement.me(), |peer| !peer.is_suspected());
    voters().filter(is_responsive).count() >= members.quorum()
        || peers
            .responsive()
            .any(|(_, peer)| voters().filter(|id| !peer.suspects(*id)).count() >= members.quorum())
}
