//! How things stand: for our own choices, and for people and clients.

use std::collections::BTreeMap;
use std::time::Duration;

use super::Replica;
use crate::limits::OPEN_SLOTS_MAX;
use crate::members::{DiskId, MemberId};
use crate::peer::{Congestion, Peer};
use crate::slot::Step;

/// A replica that trails by more slots than this is not current.
const LAG_SLOTS_MAX: u64 = 64;

/// For how many times the patience a peer's claim to be ahead may keep us from helping ourselves.
const CLAIM_PATIENCE_FACTOR: u32 = 2;

/// Clients are not sent away for a hiccup shorter than this: moving would cost them more.
const HICCUP: Duration = Duration::from_millis(120);

/// A replica's account of itself.
#[derive(Clone, Debug, Default)]
pub struct Status {
    /// Its votes count.
    pub voting: bool,
    /// How many votes its disk has synced, as it tells its peers; `None` just after a start.
    pub votes: Option<u64>,
    /// It hears a majority, or a peer that does.
    pub connected: bool,
    /// It is not catching up.
    pub current: bool,
    /// It is no longer a member: the log says so, or a peer does and it hears no majority.
    pub removed: bool,
    /// The peers whose applied logs differ from its own. It ignores them.
    pub diverged: Vec<MemberId>,
    /// The last slot applied.
    pub applied_slot: u64,
    /// The log up to this position would outlast the loss of any minority of the stores.
    pub replicated_to: u64,
    /// The hedging order, which is empty in a symmetric era.
    pub order: Vec<MemberId>,
    /// How long an append here should take; `None` if it would not complete at present.
    pub expected_wait: Option<Duration>,
    /// The round trip to a majority.
    pub floor: Option<Duration>,
    /// How much of its own lane is waiting.
    pub unapplied_bytes: usize,
    /// Its links to most peers look full, so its lane should grow more slowly.
    pub congestion: Option<Congestion>,
    /// A peer that we hear is behind, and needs room on the links to catch up.
    pub has_laggard: bool,
    /// It has fallen behind peers that have room to spare, so its clients are better off with them.
    pub is_left_behind: bool,
    /// The other members.
    pub peers: Vec<PeerStatus>,
}

/// What a replica knows of one peer.
#[derive(Clone, Debug)]
pub struct PeerStatus {
    /// The peer.
    pub id: MemberId,
    /// The last round trip measured.
    pub round_trip: Option<Duration>,
    /// Its heartbeat is overdue.
    pub late: bool,
    /// The last slot that it said it had applied.
    pub applied_slot: u64,
    /// Its own round trips to the peers that it hears.
    pub round_trips: Vec<(MemberId, Duration)>,
}

/// What a replica's peers may have heard of its disk, and a restart must not take back.
#[derive(Clone, Debug)]
pub struct Votes {
    /// The ID under which it makes them, which is synced once [`Status::votes`] is known.
    pub disk: DiskId,
    /// Slots up to here need no register any more.
    pub retired_slot: u64,
    /// The step of each synced register, by slot and era.
    pub steps: BTreeMap<(u64, u64), Step>,
}

/// Judgements that many duties share, made once a tick.
#[derive(Debug, Default)]
pub(super) struct View {
    pub connected: bool,
    pub connected_at: Option<Duration>,
    pub behind: bool,
    pub current: bool,
    /// The last slot that any present peer has applied.
    pub furthest_applied: u64,
    /// Our last applied slot, and when we first heard that a peer had applied the next.
    trailing: Option<(u64, Duration)>,
    /// Peers have claimed to be ahead for a while, and we have applied nothing since. They may be unable to
    /// hear us, so until we apply a slot we also try every way forward that does not depend on them.
    pub is_stalled: bool,
    /// How many present peers have applied our next slot and can no longer hand it over.
    pub outrun_by: usize,
    /// The round trip to a majority, or to as many voters as we hear.
    pub floor: Duration,
    /// How long a slot or a batch may wait before we suppose that something was lost.
    pub patience: Duration,
    pub spacing: Duration,
}

impl Replica {
    /// How this replica stands, as of the last tick.
    pub fn status(&self, _now: Duration) -> Status {
        let era = &self.history.applied.era;
        let first = self.ordering.first().unwrap_or(self.me);
        let modelled = self.ordering.map.wait_s(self.me, first).map(Duration::from_secs_f64);
        let peer = |(id, peer): (MemberId, &Peer)| PeerStatus {
            id,
            round_trip: peer.link.round_trip(),
            late: peer.is_late(),
            applied_slot: peer.applied(),
            round_trips: peer
                .report
                .round_trips_us
                .iter()
                .map(|(id, us)| (*id, Duration::from_micros((*us).into())))
                .collect(),
        };
        let removed = self.history.applied.was_removed(self.me)
            || (self.senders.is_told_removed && !self.view.connected);
        let connected = self.view.connected_at.is_some_and(|at| self.now <= at + HICCUP);
        Status {
            voting: self.is_voter(),
            votes: self.own_mark().map(|mark| mark.votes.end),
            connected,
            current: self.view.current,
            removed,
            diverged: self.divergences.keys().copied().collect(),
            applied_slot: self.history.applied.slot,
            replicated_to: self.replicated_to(),
            order: era.order.iter().map(|run| run.member).collect(),
            expected_wait: (connected && self.view.current && !removed)
                .then(|| modelled.unwrap_or(2 * self.view.floor)),
            floor: connected.then_some(self.view.floor),
            unapplied_bytes: self.own.unapplied_bytes,
            congestion: self.peers.congestion(),
            has_laggard: self.peers.present().any(|(_, peer)| peer.is_member && !peer.is_current()),
            is_left_behind: !self.view.current && !self.peers.are_crowded(),
            peers: self.peers.all().filter(|(_, peer)| peer.is_member).map(peer).collect(),
        }
    }

    /// Its synced votes, for a checker.
    pub fn votes(&self) -> Votes {
        let steps = self.recorder.synced_steps().map(|(slot, step)| ((slot.number, slot.era.0), step));
        Votes { disk: self.identity.disk, retired_slot: self.retired.slot, steps: steps.collect() }
    }

    pub(super) fn update_view(&mut self) {
        let members = self.members();
        let connected = self.hears_majority_without(None);

        let voters = self
            .peers
            .present()
            .filter(|(id, _)| members.get(*id).is_some_and(|member| member.disk.is_some()));
        let mut trips: Vec<Duration> =
            voters.filter_map(|(_, peer)| peer.link.round_trip()).chain([Duration::ZERO]).collect();
        trips.sort();
        let floor = trips[members.quorum().min(trips.len()) - 1];

        let furthest_applied = self.peers.present().map(|(_, peer)| peer.applied()).max().unwrap_or(0);
        let patience = 2 * floor + 8 * self.peers.slack() + self.settings.hedging_delay;
        let applied = self.history.applied.slot;
        let trailing = self.view.trailing.filter(|(slot, _)| *slot == applied);
        let trailing = trailing.or((furthest_applied > applied).then_some((applied, self.now)));
        let is_stalled =
            trailing.is_some_and(|(_, since)| self.now > since + patience * CLAIM_PATIENCE_FACTOR);
        let statuses = self.peers.present().filter_map(|(_, peer)| peer.status.as_ref());
        let outrun_by = statuses.filter(|status| status.history_from > applied + 1).count();
        self.view.is_stalled = is_stalled;
        let behind = self.is_behind();
        self.view = View {
            connected,
            connected_at: if connected { Some(self.now) } else { self.view.connected_at },
            behind,
            current: !behind
                && furthest_applied <= self.history.applied.slot + LAG_SLOTS_MAX
                && self.history.applied.slot <= self.delivered + OPEN_SLOTS_MAX,
            furthest_applied,
            trailing,
            is_stalled,
            outrun_by,
            floor,
            patience,
            // On a very slow network the window of open slots must still span a few round trips.
            spacing: self.settings.slot_spacing.max(floor / (OPEN_SLOTS_MAX as u32 / 4)),
        };
    }

    /// Whether we hear a majority of voters that leaves out `absent`, or hear a peer that does.
    pub(super) fn hears_majority_without(&self, absent: Option<MemberId>) -> bool {
        let members = self.members();
        let voters = || members.voters().map(|(id, _)| id).filter(|id| Some(*id) != absent);
        let is_prompt = |id: &MemberId| self.peers.get(*id).map_or(*id == self.me, |peer| !peer.is_late());
        voters().filter(is_prompt).count() >= members.quorum()
            || self
                .peers
                .prompt()
                .any(|(_, peer)| voters().filter(|id| !peer.misses(*id)).count() >= members.quorum())
    }

    /// Whether most of the replicas that we hear, and we ourselves, find `id` late.
    pub(super) fn majority_misses(&self, id: MemberId) -> bool {
        let others = self.peers.prompt().filter(|(other, peer)| *other != id && peer.is_member);
        let missing = others.clone().filter(|(_, peer)| peer.misses(id)).count();
        self.peers.get(id).is_some_and(|peer| peer.is_late()) && 2 * missing >= others.count()
    }
}
