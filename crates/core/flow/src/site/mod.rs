//! All of one replica's links, and the uplink and the downlink that they share.
//!
//! A real site has one wire. Links that each sent at their own rate would overflow it whenever several had a
//! backlog, and would each take the others' queue for their own. So the links take turns at the uplink, and the
//! peers are told how much room the downlink has.
//!
//! | module | holds |
//! |---|---|
//! | `probe` | the first measurement of the links and of the uplink |
//! | `common` | which part of the links' queues and losses is the uplink's |
//! | `uplink` | how much each link may send in its turn |
//! | `losses` | whether our own sending causes what the links lose without a queue |
//! | `overhead` | how much overhead all links together may add |
//! | `downlink` | how much each peer may send us beyond its own lane |

mod common;
mod downlink;
mod losses;
mod overhead;
mod probe;
mod uplink;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
pub(crate) use downlink::Downlink;
use overhead::Overhead;
use probe::{Measured, Probe};
use uplink::Uplink;

use crate::capacity::Capacity;
use crate::ledger::Ledger;
use crate::limits::{KEPT_BYTES_MAX, TURN_BYTES};
use crate::link::{self, Class, Control, Feedback, Link, LinkStats, Malformed, Outgoing, packet_bytes};

/// Datagrams for one peer, which should leave together. Any of them may be lost.
#[derive(Debug)]
pub struct Transmit<P> {
    pub to: P,
    pub datagrams: Vec<Outgoing>,
}

impl<P> Transmit<P> {
    /// Each datagram in a buffer of its own.
    pub fn into_bytes(self) -> impl Iterator<Item = Bytes> {
        self.datagrams.into_iter().map(Bytes::from)
    }
}

/// The links to the peers, which `P` names.
///
/// Call [`Self::transmit`] whenever there may be something new to send, and at [`Self::next_transmit`].
pub struct Links<P> {
    /// Each with the best that the probe has shown of it.
    links: BTreeMap<P, (Link, Measured)>,
    /// Only their links are probed. Until we are told, every peer counts as one.
    members: Option<BTreeSet<P>>,
    /// In the order of their next turns, each with how much more it has lately sent than the link that has sent least.
    turns: Vec<(P, usize)>,
    /// Starts at a random number, so that no link reuses an ID from before a restart.
    next_id: u32,
    probe: Probe,
    uplink: Uplink<P>,
    downlink: Downlink<P>,
    overhead: Overhead<P>,
    ledger: Ledger,
    /// The links keep no more than this, so a datagram need not add them all up.
    kept_bytes_at_most: usize,
}

impl<P: Copy + Ord> Links<P> {
    /// `random` must be fresh at each start.
    pub fn new(random: u32) -> Self {
        Self {
            links: BTreeMap::new(),
            members: None,
            turns: Vec::new(),
            next_id: random,
            probe: Probe::default(),
            uplink: Uplink::default(),
            downlink: Downlink::default(),
            overhead: Overhead::default(),
            ledger: Ledger::default(),
            kept_bytes_at_most: 0,
        }
    }

    /// There is a connection to this peer. Say so again whenever the size of datagram that it takes changes.
    pub fn handle_connected(&mut self, now: Duration, peer: P, datagram_bytes: usize) {
        let link = self.link_to(now, peer);
        let is_smaller = link.datagram_bytes().is_some_and(|bytes| datagram_bytes < bytes);
        link.handle_connection(Some(datagram_bytes));
        if is_smaller {
            link.handle_smaller_mtu(now);
            self.uplink.handle_smaller_mtu();
        }
    }

    /// The number by which this peer knows our process: see [`Self::process_of`].
    pub fn id_for(&mut self, now: Duration, peer: P) -> u32 {
        self.link_to(now, peer).id()
    }

    fn link_to(&mut self, now: Duration, peer: P) -> &mut Link {
        let (link, _) = self.links.entry(peer).or_insert_with(|| {
            self.next_id = self.next_id.wrapping_add(1);
            self.turns.push((peer, 0));
            (Link::new(now, self.next_id), Measured::default())
        });
        link
    }

    pub fn handle_disconnected(&mut self, peer: P) {
        if let Some((link, _)) = self.links.get_mut(&peer) {
            link.handle_connection(None);
        }
    }

    /// Somebody else may now get this peer's datagrams, so none may hold any of a message that the link has already taken.
    /// This can lose such messages, as packet loss can.
    pub fn forget_sent(&mut self, peer: P) {
        if let Some((link, _)) = self.links.get_mut(&peer) {
            link.forget_sent();
        }
    }

    pub fn is_connected(&self, peer: P) -> bool {
        self.links.get(&peer).is_some_and(|(link, _)| link.is_connected())
    }

    /// A random number that identifies the process which sent this peer's last datagram. It outlasts a connection. The
    /// membership check uses it to tell a peer from someone who has stolen the peer's key, so it must never be stored.
    pub fn process_of(&self, peer: P) -> Option<u32> {
        self.links.get(&peer)?.0.peer_id()
    }

    /// Says who the members are. Any other peer's link is not probed, and is dropped if it has no connection.
    pub fn set_members(&mut self, members: BTreeSet<P>) {
        let has_joined = |peer: &P| members.contains(peer) && !is_member(&self.members, *peer);
        if self.links.iter().any(|(peer, (link, _))| has_joined(peer) && link.has_answered()) {
            self.probe.handle_new_link();
        }
        self.members = Some(members);
        let is_gone =
            |peer: &P, (link, _): &mut (Link, _)| !link.is_connected() && !is_member(&self.members, *peer);
        for (peer, _) in self.links.extract_if(.., is_gone) {
            self.turns.retain(|(other, _)| *other != peer);
            self.uplink.forget(peer);
            self.downlink.forget(peer);
            self.overhead.losses.forget(peer);
        }
    }

    /// Adds to `messages` those that this datagram completes. It came off the socket at `arrived_at`.
    pub fn handle_datagram(
        &mut self,
        now: Duration,
        from: P,
        arrived_at: Duration,
        datagram: Bytes,
        messages: &mut Vec<Bytes>,
    ) -> Result<(), Malformed> {
        let Some((link, _)) = self.links.get_mut(&from) else { return Ok(()) };
        let (_, stamp) = link::prefix(&datagram)?;
        self.downlink.handle_datagram(arrived_at, from, stamp, packet_bytes(&datagram));
        let kept_before = link.kept_bytes();
        let feedback = link.handle_datagram(now, arrived_at, datagram, messages);
        self.ledger += link.take_ledger();
        self.kept_bytes_at_most = self.kept_bytes_at_most + link.kept_bytes() - kept_before;
        if self.kept_bytes_at_most > KEPT_BYTES_MAX {
            self.bound_memory();
        }
        if let Some(feedback) = feedback? {
            self.handle_feedback(now, from, feedback);
        }
        Ok(())
    }

    fn handle_feedback(&mut self, now: Duration, from: P, feedback: Feedback) {
        if feedback.is_afresh {
            self.uplink.forget(from);
        }
        if feedback.is_first && is_member(&self.members, from) {
            self.probe.handle_new_link();
        }
        let (own, uplink) = feedback.train.map_or((None, None), |train| self.probe.handle_train(train));
        uplink.into_iter().for_each(|bytes_per_s| self.uplink.handle_probed(bytes_per_s));
        if let Some((own, (link, best))) =
            own.zip(self.links.get_mut(&from)).filter(|(own, (_, best))| own > best)
        {
            *best = own;
            link.handle_probed(own.bytes_per_s);
        }
        let Some(sample) = feedback.sample else { return };
        let cut = self.links.values().filter(|(link, _)| link.is_heard(now) && link.has_cut_deeply());
        self.overhead.losses.have_links_cut = 2 * cut.count() > self.heard(now);
        if let Some(bytes_per_s) = self.overhead.handle_sample(now, from, sample, self.heard(now)) {
            self.uplink.handle_policed(now, bytes_per_s);
            // The links' turns are spread evenly, since a policer allows only short bursts.
            let apart = self.overhead.economy(now).turn / self.links.len() as u32;
            (0..)
                .zip(self.links.values_mut())
                .for_each(|(index, (link, _))| link.handle_saving(now, now + index * apart));
        }
        self.uplink.handle_sample(now, from, sample, self.heard(now));
        for (peer, (link, _)) in &mut self.links {
            while let Some(sample) = self.uplink.poll_sample(*peer) {
                link.handle_sample(now, sample);
            }
        }
    }

    /// Says when each link pulled the oldest message that its peer still needs. The link resends whatever it loses of those
    /// from then on, without limit. Earlier ones, or all with `None`, are resent only if that costs little.
    pub fn set_needed_from(&mut self, time: impl Fn(P) -> Option<Duration>) {
        self.links.iter_mut().for_each(|(peer, (link, _))| link.set_needed_from(time(*peer)));
    }

    /// While the process is short of processor time, it does without hedges and needless repairs.
    pub fn set_starved(&mut self, is_starved: bool) {
        self.overhead.is_starved = is_starved;
    }

    /// Gives each link one turn. It sends what `source` gives while it has room, and then its `control` messages.
    pub fn transmit(
        &mut self,
        now: Duration,
        mut control: BTreeMap<P, Control>,
        mut source: impl FnMut(P, Class) -> Option<Bytes>,
    ) -> Vec<Transmit<P>> {
        let heard = self.heard(now);
        // A lone link's own pacer is the uplink's too.
        self.uplink.set_sharers((self.probe.is_settled() && self.links.len() > 1).then_some(heard));
        self.downlink
            .handle_queues(self.links.values().filter_map(|(link, _)| link.inbound_queue(now)).collect());
        let probed = self
            .links
            .iter()
            .filter(|(peer, (link, _))| link.is_heard(now) && is_member(&self.members, **peer));
        if self.uplink.load().is_busy {
            self.probe.handle_busy();
        }
        let train_bytes = self.probe.poll_train(now, link::stamp(now), probed.count());
        let (economy, mut lane_bytes) = (self.overhead.economy(now), 0);
        let mut transmits = Vec::new();
        for &mut (to, ref mut sent_bytes) in &mut self.turns {
            let (link, _) = self.links.get_mut(&to).expect("each turn is a link's");
            let (budget, grant) = (self.uplink.budget(now, economy.turn), self.downlink.grant(to));
            let mut control = control.remove(&to).unwrap_or_default();
            link.set_site(self.uplink.load(), economy);
            link.thin_out(now, &mut control, self.uplink.capacity(now, link));
            let datagrams = link.transmit(now, budget, grant, control, |class| {
                source(to, class).inspect(|it| lane_bytes += usize::from(class == Class::Lane) * it.len())
            });
            if !datagrams.is_empty() {
                let bytes = datagrams.iter().map(Outgoing::packet_bytes).sum();
                self.uplink.handle_sent(now, bytes);
                self.overhead.losses.handle_sent(now, bytes);
                *sent_bytes += bytes;
                transmits.push(Transmit { to, datagrams });
            }
        }
        self.overhead.handle_lane(lane_bytes as f64 / heard.max(1) as f64);
        for (&to, (link, _)) in self.links.iter_mut().filter(|(to, _)| is_member(&self.members, **to)) {
            let datagrams = train_bytes.map_or_else(Vec::new, |bytes| link.send_train(now, bytes));
            if !datagrams.is_empty() {
                self.uplink.handle_sent(now, datagrams.iter().map(Outgoing::packet_bytes).sum());
                transmits.push(Transmit { to, datagrams });
            }
        }
        self.bound_memory();
        // The link that has sent least goes first next time. One that was idle has saved up about one batch at most.
        self.turns.sort_by_key(|(_, sent_bytes)| *sent_bytes);
        let forgiven = self.turns.last().map_or(0, |(_, most)| most.saturating_sub(TURN_BYTES / 4));
        self.turns.iter_mut().for_each(|(_, sent_bytes)| *sent_bytes = sent_bytes.saturating_sub(forgiven));
        transmits
    }

    /// When [`Self::transmit`] may have something, even if nothing is new. That time may have passed.
    pub fn next_transmit(&self) -> Option<Duration> {
        self.links.values().filter_map(|(link, _)| link.next_transmit(self.uplink.pacer())).min()
    }

    /// What each link could take now.
    pub fn capacities(&self, now: Duration) -> impl Iterator<Item = (P, Capacity)> {
        self.links.iter().map(move |(peer, (link, _))| (*peer, self.uplink.capacity(now, link)))
    }

    /// What all links have received. The messages in it count only in the total, and are for the caller to sort.
    pub fn ledger(&self) -> Ledger {
        self.ledger
    }

    /// The rate of our site's downlink. It is known only once the downlink has been full.
    pub fn downlink_bytes_per_s(&self) -> Option<f64> {
        self.downlink.bytes_per_s()
    }

    /// Whether a policer has lately limited what our site sends.
    pub fn is_policed(&self) -> bool {
        self.overhead.is_saving()
    }

    pub fn stats(&self) -> Vec<(P, LinkStats)> {
        self.links.iter().map(|(peer, (link, _))| (*peer, link.stats())).collect()
    }

    /// See [`Link::kept_bytes`].
    pub(crate) fn kept_bytes(&self) -> usize {
        self.links.values().map(|(link, _)| link.kept_bytes()).sum()
    }

    /// Drops data from the link that keeps the most, so that no peer can take another's equal share of the memory.
    fn bound_memory(&mut self) {
        self.kept_bytes_at_most = self.kept_bytes();
        while self.kept_bytes_at_most > KEPT_BYTES_MAX
            && let Some((link, _)) = self.links.values_mut().max_by_key(|(link, _)| link.kept_bytes())
        {
            self.kept_bytes_at_most -= link.kept_bytes();
            link.forget_oldest();
            self.kept_bytes_at_most += link.kept_bytes();
        }
    }

    /// How many links have lately reported.
    fn heard(&self, now: Duration) -> usize {
        self.links.values().filter(|(link, _)| link.is_heard(now)).count()
    }
}

fn is_member<P: Ord>(members: &Option<BTreeSet<P>>, peer: P) -> bool {
    members.as_ref().is_none_or(|members| members.contains(&peer))
}
