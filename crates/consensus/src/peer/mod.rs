//! What we know of the other replicas. All of it may be stale; only [`Marks`] and [`Backers`] bear on safety.
//!
//! A peer is *late* after tens of milliseconds of silence, which is reason to route around it. It
//! is *absent* after a second or two, when what it last said stops counting. Otherwise it is
//! *prompt*.

mod backers;
mod congestion;
mod link;
mod marks;
mod ranking;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::time::Duration;

pub(crate) use backers::Backers;
use bytes::Bytes;
pub use congestion::Congestion;
pub(crate) use link::{IDLE_HEARTBEAT, Link};
pub(crate) use marks::{Mark, Marks};
pub(crate) use ranking::{Map, Site};

use crate::cut::Run;
use crate::lane::Supply;
use crate::limits::{OUTBOX_MESSAGES_MAX, PEERS_MAX};
use crate::members::{MemberId, Members};
use crate::message::{Report, Status};

/// What we assume of a peer whose round trip we have not measured.
const DISTANCE_UNKNOWN: Duration = Duration::from_secs(1);

#[derive(Debug)]
pub(crate) struct Peer {
    pub link: Link,
    /// Its newest status, and when that arrived.
    pub status: Option<Status>,
    pub status_at: Duration,
    pub report: Report,
    pub supply: Supply,
    pub outbox: Vec<Bytes>,
    pub is_member: bool,
    late_since: Option<Duration>,
    absent: bool,
    /// When a majority last missed it, or it was last behind.
    pub unfit_at: Duration,
}

impl Peer {
    fn new(now: Duration) -> Self {
        Self {
            link: Link::default(),
            status: None,
            status_at: now,
            report: Report::default(),
            supply: Supply::default(),
            outbox: Vec::new(),
            is_member: false,
            late_since: Some(now),
            absent: true,
            unfit_at: now,
        }
    }

    pub fn run(&self) -> Option<Run> {
        self.status.as_ref().map(|status| status.run)
    }

    pub fn is_late(&self) -> bool {
        self.late_since.is_some()
    }

    pub fn late_since(&self) -> Option<Duration> {
        self.late_since
    }

    pub fn is_current(&self) -> bool {
        self.status.as_ref().is_some_and(|status| status.current)
    }

    pub fn applied(&self) -> u64 {
        self.status.as_ref().map_or(0, |status| status.applied)
    }

    /// Whether it says that `other` is late.
    pub fn misses(&self, other: MemberId) -> bool {
        self.status.as_ref().is_none_or(|status| status.late.contains(&other))
    }

    /// How far it says it holds this lane.
    pub fn reach(&self, run: Run) -> u64 {
        let holding =
            self.status.iter().flat_map(|status| &status.lanes).find(|holding| holding.applied.run == run);
        holding.map_or(0, |holding| holding.applied.count + holding.more)
    }

    /// Its round trip, for choosing whom to ask.
    pub fn distance(&self) -> Duration {
        self.link.round_trip().unwrap_or(DISTANCE_UNKNOWN)
    }
}

#[derive(Debug, Default)]
pub(crate) struct Peers {
    peers: BTreeMap<MemberId, Peer>,
    slack: Duration,
    watch: congestion::Watch,
}

impl Peers {
    pub fn get(&self, id: MemberId) -> Option<&Peer> {
        self.peers.get(&id)
    }

    /// The peer that sent us something. It may be a member that we have not yet heard of.
    pub fn sender(&mut self, now: Duration, id: MemberId) -> Option<&mut Peer> {
        let has_room = self.peers.len() < PEERS_MAX || self.peers.contains_key(&id);
        has_room.then(|| self.peers.entry(id).or_insert_with(|| Peer::new(now)))
    }

    /// Drops these peers, with all that was waiting to be sent to them.
    pub fn forget(&mut self, is_removed: impl Fn(MemberId) -> bool) {
        self.peers.retain(|id, _| !is_removed(*id));
    }

    pub fn all(&self) -> impl Iterator<Item = (MemberId, &Peer)> + Clone {
        self.peers.iter().map(|(id, peer)| (*id, peer))
    }

    pub fn all_mut(&mut self) -> impl Iterator<Item = (MemberId, &mut Peer)> {
        self.peers.iter_mut().map(|(id, peer)| (*id, peer))
    }

    pub fn present(&self) -> impl Iterator<Item = (MemberId, &Peer)> + Clone {
        self.all().filter(|(_, peer)| !peer.absent)
    }

    pub fn prompt(&self) -> impl Iterator<Item = (MemberId, &Peer)> + Clone {
        self.all().filter(|(_, peer)| !peer.is_late())
    }

    /// The slack of a typical link.
    pub fn slack(&self) -> Duration {
        self.slack
    }

    /// We were not running for `stall`, so what the links seemed to do meanwhile was our own doing.
    pub fn forgive(&mut self, now: Duration, stall: Duration) {
        self.peers.values_mut().for_each(|peer| peer.link.forgive(now, stall));
        self.watch.forgive(now, stall);
    }

    pub fn handle_overload(&mut self, now: Duration) {
        self.watch.handle_overload(now);
    }

    pub fn congestion(&self) -> Option<Congestion> {
        self.watch.congestion()
    }

    pub fn is_crowded(&self, now: Duration) -> bool {
        self.watch.is_crowded(now)
    }

    /// Whether full links are the cluster's trouble, and not ours alone.
    pub fn are_crowded(&self) -> bool {
        2 * self.present().filter(|(_, peer)| peer.report.is_crowded).count() >= self.present().count().max(1)
    }

    /// Judges each peer's silence, and keeps the table in step with the members.
    pub fn tick(&mut self, now: Duration, me: MemberId, members: &Members) {
        for member in members.list.iter().filter(|member| member.id != me) {
            self.peers.entry(member.id).or_insert_with(|| Peer::new(now));
        }
        self.peers.retain(|id, peer| {
            peer.is_member = members.get(*id).is_some();
            peer.late_since = peer.link.is_late(now).then(|| peer.late_since.unwrap_or(now));
            peer.absent = peer.link.is_absent(now);
            peer.is_member || !peer.absent
        });
        self.watch.tick(now, self.peers.values().filter(|peer| !peer.absent).map(|peer| &peer.link));
        self.peers.values_mut().for_each(|peer| peer.link.is_crowded = self.watch.is_crowded(now));
        let mut slacks: Vec<_> = self.present().map(|(_, peer)| peer.link.slack()).collect();
        slacks.sort();
        self.slack = slacks.get(slacks.len() / 2).copied().unwrap_or_else(|| Link::default().slack());
    }

    /// Queues a message for the peer's next transmit, or drops it if too many are waiting.
    pub fn send(&mut self, to: MemberId, message: Bytes) {
        if let Some(peer) = self.peers.get_mut(&to).filter(|peer| peer.outbox.len() < OUTBOX_MESSAGES_MAX) {
            peer.outbox.push(message);
        }
    }

    pub fn broadcast(&mut self, message: &Bytes) {
        let has_room = |peer: &&mut Peer| peer.is_member && peer.outbox.len() < OUTBOX_MESSAGES_MAX;
        self.peers.values_mut().filter(has_room).for_each(|peer| peer.outbox.push(message.clone()));
    }
}
