//! The failure detector, and what else we believe of each peer. All of it may be stale or wrong.
//!
//! A peer is *suspected* after tens of milliseconds of silence, which is reason enough to route around it.
//! One that is not suspected is *responsive*. After a second or two it is no longer *up*, and what it last
//! said stops counting. Every wait that a peer can influence is bounded by the [`Pace`] of a majority.
//!
//! All of that is about our link to the peer, which is what batches need. Votes and statuses can also come through a
//! tunnel, and a peer that is responsive in either way is *reachable*.

mod link;
mod pace;
#[cfg(test)]
mod tests;
mod tunnel;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

pub(crate) use link::IDLE_HEARTBEAT;
use link::Link;
use pace::Timing;
pub(crate) use pace::{Distance, Pace};
use quorumline_agreement::{Agreement, Incarnation, MemberId, Prefix, Status};
use quorumline_flow::WAIT_NORMAL;
pub use tunnel::Tunnel;
use tunnel::Tunnelled;

use crate::message::{Headroom, Heartbeat, Measurements, Stamp, Strain};

/// What we assume of a peer whose round trip we have not measured.
const DISTANCE_UNKNOWN: Duration = Duration::from_secs(1);

/// One peer. Only [`Peers`] can change it.
#[derive(Debug, Default)]
pub(crate) struct Peer {
    link: Link,
    tunnelled: Tunnelled,
    pace: Pace,
    pub status: Option<Arc<Status>>,
    pub measurements: Measurements,
    /// The headroom that the peer last reported for its link to us. It reports none while it suspects us.
    headroom: Headroom,
    pub is_member: bool,
    /// Its latest heartbeat, and when that arrived.
    heartbeat: Option<(Heartbeat, Duration)>,
    suspected_since: Option<Duration>,
    /// Since when the peer's heartbeats have all said that it does not hear us.
    missing_us_since: Option<Duration>,
    is_up: bool,
    /// It no longer has our next slot, and another peer does.
    lacks_old_slots: bool,
    /// When a majority last suspected it, or it was last behind.
    pub unfit_at: Duration,
    /// When a majority last suspected it, after a silence of over a retry delay.
    pub absent_at: Duration,
}

impl Peer {
    fn new(now: Duration) -> Self {
        Self { suspected_since: Some(now), unfit_at: now, ..Self::default() }
    }

    pub fn incarnation(&self) -> Option<Incarnation> {
        self.status.as_ref().map(|status| status.incarnation)
    }

    pub fn is_suspected(&self) -> bool {
        self.suspected_since.is_some()
    }

    /// Whether we hear it through a tunnel, and not on its link.
    pub fn is_tunnelled(&self) -> bool {
        self.is_suspected() && self.tunnelled.is_responsive()
    }

    pub fn is_reachable(&self) -> bool {
        !self.is_suspected() || self.tunnelled.is_responsive()
    }

    /// Whether what it last said of the log still counts, by whichever way that came.
    pub fn is_alive(&self) -> bool {
        self.is_up || self.tunnelled.heartbeat().is_some()
    }

    fn latest_heartbeat(&self) -> Option<&Heartbeat> {
        let tunnelled = self.tunnelled.heartbeat().filter(|_| self.is_suspected());
        tunnelled.or(self.heartbeat.as_ref().map(|(heartbeat, _)| heartbeat))
    }

    /// How much longer than its heartbeats it says that its lane takes to reach us.
    pub fn detour(&self) -> Duration {
        let heartbeat = self.heartbeat.as_ref().filter(|_| !self.is_suspected());
        heartbeat.map_or(Duration::ZERO, |(heartbeat, _)| self.pace.bound(heartbeat.detour.into()))
    }

    /// The first batch of this lane that the peer says it will send us, and has not sent yet.
    pub fn unsent(&self, incarnation: Incarnation) -> Option<u64> {
        self.heartbeat
            .as_ref()
            .filter(|_| !self.is_suspected() && self.incarnation() == Some(incarnation))?
            .0
            .unsent
    }

    /// The first batch of this lane that the peer says it will deliver without being asked.
    pub fn owed_from(&self, incarnation: Incarnation) -> Option<u64> {
        self.heartbeat
            .as_ref()?
            .0
            .owed
            .iter()
            .find(|first| first.incarnation == incarnation)
            .map(|first| first.count)
    }

    /// Whether it says that another peer supplies it with our lane.
    pub fn declines_our_lane(&self) -> bool {
        !self.is_suspected() && self.heartbeat.as_ref().is_some_and(|(heartbeat, _)| heartbeat.declines_lane)
    }

    /// How many batches of this lane it says that it has applied.
    pub fn applied_of(&self, incarnation: Incarnation) -> u64 {
        self.status.as_ref().map_or(0, |status| status.applied_of(incarnation))
    }

    /// Whether we hear it, and it has not heard us for longer than the end of a cut or a spike explains. It then gets
    /// neither our requests nor our reports of lost packets.
    pub fn cannot_hear_us(&self, now: Duration) -> bool {
        self.missing_us_since.is_some_and(|since| now > since + self.pace.retry_delay + self.round_trip())
    }

    pub fn is_up(&self) -> bool {
        self.is_up
    }

    /// Whether it says that batches wait for its link to `other`.
    pub fn is_full_towards(&self, other: MemberId) -> bool {
        self.measurements.link_to(other).is_some_and(|link| link.wait > WAIT_NORMAL)
    }

    pub fn suspected_since(&self) -> Option<Duration> {
        self.suspected_since
    }

    pub fn is_current(&self) -> bool {
        self.latest_heartbeat().is_some_and(|heartbeat| heartbeat.current)
    }

    pub fn welcomes_hedges(&self) -> bool {
        self.heartbeat.as_ref().is_some_and(|(heartbeat, _)| heartbeat.welcomes_hedges)
    }

    pub fn is_voting(&self) -> bool {
        self.status.as_ref().is_some_and(|status| status.voting)
    }

    pub fn applied(&self) -> u64 {
        self.status.as_ref().map_or(0, |status| status.applied)
    }

    /// Whether it says that it suspects `other`.
    pub fn suspects(&self, other: MemberId) -> bool {
        self.latest_heartbeat().is_none_or(|heartbeat| heartbeat.suspects.contains(&other))
    }

    /// Whether it hears us, whose ID is `me`. A tunnel's links work both ways.
    pub fn hears(&self, me: MemberId) -> bool {
        self.tunnelled.is_responsive() || !self.suspects(me)
    }

    /// Whether it says that it hears no other voter. Just after a cut has healed, this tells a peer that cannot
    /// answer us from one that has merely not heard us yet.
    pub fn is_deaf(&self, id: MemberId, agreement: &Agreement) -> bool {
        agreement.members().voters().all(|(voter, _)| voter == id || self.suspects(voter))
    }

    /// How many batches of this lane it says that it holds.
    pub fn held(&self, incarnation: Incarnation) -> u64 {
        self.status.as_ref().map_or(0, |status| status.held(incarnation))
    }

    /// Whether it says that it has this batch itself. One that lags may vote for batches that it lacks.
    pub fn surely_has(&self, incarnation: Incarnation, index: u64) -> bool {
        let count = |status: &Status| {
            if self.is_current() { status.held(incarnation) } else { status.applied_of(incarnation) }
        };
        self.status.as_deref().is_some_and(|status| count(status) > index)
    }

    /// Whether we should ask another peer for this batch, since this one may have dropped it. A restart drops all that
    /// the store had applied.
    pub fn may_have_dropped(&self, incarnation: Incarnation, index: u64) -> bool {
        self.lacks_old_slots && self.applied_of(incarnation) > index
    }

    /// Whether it says that it has applied this slot, and still keeps it.
    pub fn has_slot(&self, number: u64) -> bool {
        self.status.as_ref().is_some_and(|status| (status.history_from..=status.applied).contains(&number))
    }

    /// Its round trip and its jitter, for choosing whom to ask. A thin or lossy link shows in the jitter first.
    pub fn distance(&self) -> Distance {
        self.link.dependable_round_trip().unwrap_or(DISTANCE_UNKNOWN).into()
    }

    /// As much of its round trip as we are willing to wait for.
    pub fn round_trip(&self) -> Duration {
        self.pace.bound(self.link.round_trip().unwrap_or(DISTANCE_UNKNOWN).into())
    }

    /// How late its messages may be before we act on their absence.
    pub fn slack(&self) -> Duration {
        self.link.slack(&self.pace)
    }

    /// How long we wait for its answer to a question: `round trip + 2 × the majority's slack`. Its own slack
    /// does not count: peers are asked in turn, so the delays that a stuttering minority has taught us would add up.
    pub fn answer_time(&self) -> Duration {
        self.round_trip() + 2 * self.pace.slack
    }

    pub fn pace(&self) -> &Pace {
        &self.pace
    }

    pub fn heard_at(&self) -> Duration {
        self.link.heard_at()
    }

    /// Its round trip as measured, and with its jitter added. These are for reports, and never for a wait.
    pub fn reported_round_trips(&self) -> Option<[Duration; 2]> {
        Some([self.link.round_trip()?, self.link.dependable_round_trip()?])
    }

    /// What to send back so that it can measure the round trip.
    pub fn echo(&self, now: Duration) -> Option<Stamp> {
        let (heartbeat, arrived_at) = self.heartbeat.as_ref()?;
        Some(Stamp { time: heartbeat.sent.time + (now - *arrived_at), ..heartbeat.sent })
    }
}

#[derive(Debug, Default)]
pub(crate) struct Peers {
    peers: BTreeMap<MemberId, Peer>,
    pace: Pace,
}

impl Peers {
    pub fn get(&self, id: MemberId) -> Option<&Peer> {
        self.peers.get(&id)
    }

    pub fn all(&self) -> impl Iterator<Item = (MemberId, &Peer)> + Clone {
        self.peers.iter().map(|(id, peer)| (*id, peer))
    }

    pub fn up(&self) -> impl Iterator<Item = (MemberId, &Peer)> + Clone {
        self.all().filter(|(_, peer)| peer.is_up)
    }

    pub fn responsive(&self) -> impl Iterator<Item = (MemberId, &Peer)> + Clone {
        self.all().filter(|(_, peer)| !peer.is_suspected())
    }

    pub fn reachable(&self) -> impl Iterator<Item = (MemberId, &Peer)> + Clone {
        self.all().filter(|(_, peer)| peer.is_reachable())
    }

    pub fn alive(&self) -> impl Iterator<Item = (MemberId, &Peer)> + Clone {
        self.all().filter(|(_, peer)| peer.is_alive())
    }

    pub fn pace(&self) -> &Pace {
        &self.pace
    }

    /// Whether most suspect `id`, and no tunnel reaches it either.
    pub fn is_lost(&self, id: MemberId) -> bool {
        self.majority_suspects(id) && self.get(id).is_some_and(|peer| !peer.is_reachable())
    }

    /// Whether we suspect `id`, and so do at least half of the members that we hear.
    pub fn majority_suspects(&self, id: MemberId) -> bool {
        let others = self.responsive().filter(|(other, peer)| *other != id && peer.is_member);
        let suspecting = others.clone().filter(|(_, peer)| peer.suspects(id)).count();
        self.get(id).is_some_and(|peer| peer.is_suspected()) && 2 * suspecting >= others.count()
    }

    /// What the members say that their links to us have left. It is the median, which a minority cannot set.
    pub fn inbound_headroom(&self) -> Headroom {
        let mut links: Vec<_> =
            self.up().filter(|(_, peer)| peer.is_member).map(|(_, peer)| peer.headroom).collect();
        links.sort_by_key(|link| (!link.is_busy, link.idle_kb_per_s));
        links.get(links.len() / 2).copied().unwrap_or_default()
    }

    /// Whether most of the peers' links are full. Each such link has a wait now and then by chance.
    pub fn are_most_links_full(&self) -> bool {
        let links = self.up().flat_map(|(_, peer)| &peer.measurements.links);
        3 * links.clone().filter(|link| link.headroom.idle_kb_per_s == 0).count() > 2 * links.count()
    }

    /// How long the median peer says that a batch waits for its median link.
    pub fn median_wait(&self) -> Duration {
        let median = |mut waits: Vec<Duration>| {
            waits.sort();
            waits.get(waits.len() / 2).copied().unwrap_or_default()
        };
        let of_peer = |peer: &Peer| median(peer.measurements.links.iter().map(|link| link.wait).collect());
        median(self.responsive().map(|(_, peer)| of_peer(peer)).collect())
    }

    /// The least that a majority of the voters stays within, of a figure that each reports of its disk. So no minority can raise it.
    /// It is zero unless a majority has such a figure.
    pub fn strain_of_majority(
        &self,
        own: Strain,
        agreement: &Agreement,
        figure: fn(Strain) -> Option<u16>,
    ) -> u16 {
        let strain = |(id, _)| match id == agreement.me() {
            true => Some(own),
            false => self.get(id).filter(|peer| peer.is_alive()).map(|peer| peer.measurements.strain.0),
        };
        let figures = || agreement.members().voters().filter_map(strain).filter_map(figure);
        let is_enough =
            |most: &u16| figures().filter(|it| it <= most).count() >= agreement.members().quorum();
        figures().filter(is_enough).min().unwrap_or(0)
    }

    /// How much of a prefix that we hold is held by a majority, going by what the reachable peers say.
    pub fn held_by_majority(&self, Prefix { incarnation, count }: Prefix, agreement: &Agreement) -> u64 {
        let mut held: Vec<_> =
            self.reachable().map(|(_, peer)| peer.held(incarnation)).chain([count]).collect();
        held.sort_by(|a, b| b.cmp(a));
        held.get(agreement.members().quorum() - 1).map_or(0, |held| count.min(*held))
    }

    /// Agreement has taken a message from this peer, and so has a row for it.
    pub fn handle_heard(&mut self, now: Duration, id: MemberId, status: Option<Arc<Status>>) {
        let peer = self.peers.entry(id).or_insert_with(|| Peer::new(now));
        peer.link.handle_message(now, &self.pace);
        peer.status = status.or(peer.status.take());
    }

    /// Returns false if the heartbeat is from a stranger, or was overtaken by a later one.
    pub fn handle_heartbeat(&mut self, now: Stamp, id: MemberId, heartbeat: &Heartbeat) -> bool {
        let Some(peer) = self.peers.get_mut(&id) else { return false };
        peer.link.handle_message(now.time, &self.pace);
        let is_later = |old: &Stamp| old.clock == heartbeat.sent.clock && old.time > heartbeat.sent.time;
        if peer.heartbeat.as_ref().is_some_and(|(old, _)| is_later(&old.sent)) {
            return false;
        }
        if let Some(echo) = heartbeat.echo.filter(|echo| echo.clock == now.clock) {
            peer.link.handle_round_trip(now.time.saturating_sub(echo.time));
        }
        peer.link.handle_promise(heartbeat.next_within);
        peer.heartbeat = Some((heartbeat.clone(), now.time));
        true
    }

    pub fn handle_tunnelled_status(&mut self, now: Duration, id: MemberId, status: Arc<Status>) {
        self.peers.entry(id).or_insert_with(|| Peer::new(now)).status = Some(status);
    }

    pub fn handle_tunnelled_heartbeat(&mut self, now: Duration, id: MemberId, heartbeat: Heartbeat) {
        if let Some(peer) = self.peers.get_mut(&id) {
            peer.tunnelled.handle_heartbeat(now, heartbeat);
        }
    }

    pub fn set_tunnels(&mut self, tunnel: impl Fn(MemberId) -> Option<Tunnel>) {
        self.peers.iter_mut().for_each(|(id, peer)| peer.tunnelled.tunnel = tunnel(*id));
    }

    pub fn handle_measurements(&mut self, id: MemberId, measurements: Measurements) {
        if let Some(peer) = self.peers.get_mut(&id) {
            peer.measurements = measurements;
        }
    }

    /// We have sent every peer a heartbeat that says whether we are `working`.
    pub fn handle_sent(&mut self, now: Duration, working: bool) {
        self.peers.values_mut().for_each(|peer| peer.link.handle_sent(now, working));
    }

    /// We were not running for `stall`, so what the links seemed to do meanwhile was our own doing.
    pub fn handle_own_stall(&mut self, now: Duration, stall: Duration) {
        self.peers.values_mut().for_each(|peer| peer.link.handle_own_stall(now, stall));
    }

    /// Judges each peer's silence, and keeps the same rows as agreement does.
    pub fn tick(&mut self, now: Duration, agreement: &Agreement, hedging_delay: Duration) {
        self.peers.retain(|id, _| agreement.peers().any(|known| known == *id));
        self.pace = Pace::of(&self.timings(now, agreement), agreement.members().quorum(), hedging_delay);
        for id in agreement.peers() {
            let peer = self.peers.entry(id).or_insert_with(|| Peer::new(now));
            peer.pace = self.pace;
            let link_to_us = peer.measurements.link_to(agreement.me());
            peer.headroom = link_to_us.map_or(peer.headroom, |link| link.headroom);
            peer.is_member = agreement.applied().is_member(id);
            peer.suspected_since =
                peer.link.is_overdue(now, &self.pace).then(|| peer.suspected_since.unwrap_or(now));
            let misses_us = !peer.is_suspected() && peer.suspects(agreement.me());
            peer.missing_us_since = misses_us.then(|| peer.missing_us_since.unwrap_or(now));
            peer.tunnelled.tick(now, &self.pace);
            peer.is_up = !peer.link.is_down(now, &self.pace);
        }

        let next = agreement.applied().slot() + 1;
        let is_kept = self.responsive().any(|(_, peer)| peer.has_slot(next)) && !agreement.is_behind();
        for peer in self.peers.values_mut() {
            peer.lacks_old_slots = is_kept && peer.applied() >= next && !peer.has_slot(next);
        }

        let is_unfit = |(id, peer): &(MemberId, &Peer)| !peer.is_current() || self.is_lost(*id);
        for id in self.all().filter(is_unfit).map(|(id, _)| id).collect::<Vec<_>>() {
            let is_absent =
                self.majority_suspects(id) && self.responsive().count() + 1 >= agreement.members().quorum();
            let peer = self.peers.get_mut(&id).expect("it was just listed");
            peer.unfit_at = now;
            if is_absent && peer.status.is_some() && now > peer.heard_at() + self.pace.retry_delay {
                peer.absent_at = now;
            }
        }
    }

    fn timings(&self, now: Duration, agreement: &Agreement) -> Vec<Timing> {
        let voters = agreement.members().voters().filter_map(|(id, _)| self.get(id));
        let timing = |peer: &Peer| Timing {
            round_trip: peer.link.round_trip(),
            slack: peer.link.lateness(),
            lane_delay: peer.measurements.link_to(agreement.me()).map_or(Duration::ZERO, |link| link.wait),
        };
        let tunnelled = |peer: &Peer| {
            let tunnel = peer.tunnelled.heartbeat().and(peer.tunnelled.tunnel)?;
            Some(Timing {
                round_trip: Some(tunnel.round_trip),
                slack: Duration::ZERO,
                lane_delay: Duration::ZERO,
            })
        };
        let either = |peer: &Peer| {
            if peer.link.is_down(now, &self.pace) { tunnelled(peer) } else { Some(timing(peer)) }
        };
        voters.filter_map(either).collect()
    }
}
