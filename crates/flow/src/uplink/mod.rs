//! All of one replica's links, and the uplink that they share.
//!
//! A real site has one wire. Links that each sent at their own rate would overflow it whenever several had a
//! backlog, and would each take the others' queue for their own. So the uplink has a [`Pacer`] too, with the same
//! rules as a link's, and the links take turns at it.
//!
//! | module | holds |
//! |---|---|
//! | `probe` | the first measurement of the links and of the uplink |
//! | `downlink` | how much each peer may send us of what can wait |
//! | `common` | what the links' reports say about the uplink |

mod common;
mod downlink;
mod probe;

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use common::Common;
use downlink::Downlink;
use probe::{Measured, Probe};

use crate::link::{self, Class, Control, Link, LinkStats, Malformed, Share, packet_bytes};
use crate::rate::{Budget, LEAD, Pacer, Sample, Tier};
use crate::room::Room;

/// Datagrams for one peer, which should leave together. Any of them may be lost.
#[derive(Debug)]
pub struct Transmit<P> {
    pub to: P,
    pub datagrams: Vec<Bytes>,
}

/// The links to the peers, which `P` names.
///
/// Call [`Self::transmit`] whenever there may be something new to send, and at [`Self::next_transmit`].
pub struct Links<P> {
    /// Each with the best that the probe has shown of it.
    links: BTreeMap<P, (Link, Measured)>,
    /// The order of their next turns.
    turns: VecDeque<P>,
    /// Starts at a random number, so that no link has the ID of one from an earlier run.
    next_id: u32,
    /// How many links had lately reported, at the last turn.
    heard: usize,
    dbg: u128,
    uplink: Pacer,
    probe: Probe,
    common: Common<P>,
    downlink: Downlink<P>,
}

impl<P: Copy + Ord> Links<P> {
    /// `random` must be fresh at each start.
    pub fn new(random: u32) -> Self {
        Self {
            links: BTreeMap::new(),
            turns: VecDeque::new(),
            next_id: random,
            heard: 0,
            dbg: 0,
            uplink: Pacer::of_uplink(),
            probe: Probe::default(),
            common: Common::default(),
            downlink: Downlink::default(),
        }
    }

    /// There is a connection to this peer. Say so again whenever the size of datagram that it takes changes.
    pub fn handle_connected(&mut self, now: Duration, peer: P, datagram_bytes: usize) {
        let (link, _) = self.links.entry(peer).or_insert_with(|| {
            self.next_id = self.next_id.wrapping_add(1);
            self.turns.push_back(peer);
            (Link::new(now, self.next_id), Measured::default())
        });
        link.handle_connection(Some(datagram_bytes));
    }

    pub fn handle_disconnected(&mut self, peer: P) {
        if let Some((link, _)) = self.links.get_mut(&peer) {
            link.handle_connection(None);
        }
    }

    /// Drops each link that has no connection, unless its peer is one to `keep`.
    pub fn forget_disconnected(&mut self, keep: impl Fn(P) -> bool) {
        for (peer, _) in self.links.extract_if(.., |peer, (link, _)| !link.is_connected() && !keep(*peer)) {
            self.turns.retain(|other| *other != peer);
            self.common.forget(peer);
            self.downlink.forget(peer);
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
        let Some((link, best)) = self.links.get_mut(&from) else { return Ok(()) };
        let (_, stamp) = link::prefix(&datagram)?;
        self.downlink.handle_datagram(arrived_at, from, stamp, packet_bytes(&datagram));
        let Some(feedback) = link.handle_datagram(now, arrived_at, datagram, messages)? else {
            return Ok(());
        };
        if feedback.is_afresh {
            self.common.forget(from);
        }
        if feedback.is_first {
            self.probe.handle_new_link();
        }
        let (own, uplink) = feedback.train.map_or((None, None), |train| self.probe.handle_train(train));
        if debug() && feedback.train.is_some() {
            eprintln!(
                "DBG {:x} {:.3} probe {:?} own {:.1?} up {:.1?}",
                self.next_id,
                now.as_secs_f64(),
                feedback.train,
                own.map(|o| o.bytes_per_s / 125e3),
                uplink.map(|u| u / 125e3)
            );
        }
        if let Some(own) = own.filter(|own| own > best) {
            *best = own;
            link.handle_probed(own.bytes_per_s);
        }
        uplink.into_iter().for_each(|bytes_per_s| self.uplink.estimate.handle_probed(bytes_per_s));
        feedback.sample.into_iter().for_each(|sample| self.handle_sample(now, from, sample));
        Ok(())
    }

    /// Links that are all thin look like a full uplink too. So the uplink is blamed only while we press against it.
    fn handle_sample(&mut self, now: Duration, from: P, sample: Sample) {
        let heard = self.heard(now);
        let is_blamed = self.sharing(now) > 0 && self.uplink.estimate.is_pressed();
        if let Some(sample) = self.common.handle_sample(from, sample, heard) {
            let is_blamed = is_blamed || crate::knob("BLAME") > 0.0;
            let sample = if is_blamed { sample } else { sample.unhindered() };
            self.uplink.handle_sample(now, sample);
            if debug() && (now.as_millis() / 100 != self.dbg) {
                self.dbg = now.as_millis() / 100;
                eprintln!(
                    "DBG {:x} {:.3} q {:.1} sent {:.1} cap {:.1} spare {:.1} links {:.0?}",
                    self.next_id,
                    now.as_secs_f64(),
                    sample.queue_s * 1e3,
                    self.uplink.estimate.sent_dbg() / 125e3,
                    self.uplink.estimate.capacity_bytes_per_s() / 125e3,
                    self.uplink.estimate.spare_bytes_per_s() / 125e3,
                    self.links
                        .values()
                        .map(|(l, _)| l.stats().capacity_bytes_per_s / 125e3)
                        .collect::<Vec<_>>()
                );
            }
        }
        for (&peer, (link, _)) in &mut self.links {
            while let Some(sample) = if is_blamed && crate::knob("WHOLE") == 0.0 {
                self.common.poll_own(peer)
            } else {
                self.common.poll_whole(peer)
            } {
                link.handle_sample(now, sample);
            }
        }
    }

    /// Gives each link one turn. It sends what `source` gives while it has room, and then its `control` messages.
    pub fn transmit(
        &mut self,
        now: Duration,
        mut control: BTreeMap<P, Control>,
        mut source: impl FnMut(P, Class) -> Option<Bytes>,
    ) -> Vec<Transmit<P>> {
        let (heard, mut transmits, mut served) = (self.sharing(now), Vec::new(), 0);
        self.heard = heard;
        let is_shared = self.links.len() > 1;
        let inbound = self.links.values().filter_map(|(link, _)| {
            link.inbound_queue_micros(now.saturating_sub(Duration::from_millis(100)))
        });
        let queue_micros = self.downlink.queue_micros(inbound.collect());
        let train_bytes = self.probe.poll_train(now, link::stamp(now), self.heard(now));
        let share =
            (self.uplink.estimate.capacity_bytes_per_s() * LEAD.as_secs_f64()) as usize / heard.max(1);
        for to in self.turns.iter().copied() {
            let (link, _) = self.links.get_mut(&to).expect("each turn is a link's");
            // A lone link's own pacer is the uplink's too.
            let budget = match heard {
                ..=1 => Budget::UNLIMITED,
                _ => self.uplink.budget(now, LEAD).at_most(share.max(1)),
            };
            served += usize::from(budget.of(Tier::Needed) > 0);
            // A lone sender sees the whole downlink for itself.
            let grant = if is_shared { self.downlink.grant(to, queue_micros) } else { f64::INFINITY };
            let mut control = control.remove(&to).unwrap_or_default();
            link.thin_out(now, &mut control, Self::room(now, link, &self.uplink, heard));
            let mut datagrams = link.transmit(
                now,
                budget,
                Share { grant_bytes_per_s: grant, queue_micros },
                control,
                |class| source(to, class),
            );
            datagrams.extend(train_bytes.into_iter().flat_map(|bytes| link.send_train(now, bytes)));
            if !datagrams.is_empty() {
                let bytes = datagrams.iter().map(|datagram| packet_bytes(datagram)).sum();
                self.uplink.handle_sent(now, if heard > 0 { bytes } else { 0 });
                self.common.handle_sent(now, bytes);
                transmits.push(Transmit { to, datagrams });
            }
        }
        self.turns.rotate_left(served);
        transmits
    }

    /// When [`Self::transmit`] may have something, even if nothing is new. That time may have passed.
    pub fn next_transmit(&self) -> Option<Duration> {
        let uplink = (self.heard > 1).then_some(&self.uplink);
        self.links.values().filter_map(|(link, _)| link.next_transmit(uplink)).min()
    }

    /// What each link could take now.
    pub fn rooms(&self, now: Duration) -> impl Iterator<Item = (P, Room)> {
        let heard = self.sharing(now);
        self.links.iter().map(move |(peer, (link, _))| (*peer, Self::room(now, link, &self.uplink, heard)))
    }

    pub fn stats(&self) -> Vec<(P, LinkStats)> {
        self.links.iter().map(|(peer, (link, _))| (*peer, link.stats())).collect()
    }

    /// The rate at which we send at most, over all links together.
    pub fn uplink_bytes_per_s(&self) -> f64 {
        self.uplink.estimate.capacity_bytes_per_s()
    }

    fn room(now: Duration, link: &Link, uplink: &Pacer, heard: usize) -> Room {
        let own = link.room(now);
        if heard <= 1 {
            return own;
        }
        let share = link.pulled_share() * uplink.estimate.capacity_bytes_per_s() / heard as f64;
        Room {
            wait: own.wait.max(uplink.busy_for(now)),
            bytes_per_s: own.bytes_per_s.min(share),
            spare_bytes: own.spare_bytes.min(uplink.budget(now, 2 * LEAD).of(Tier::Spare).div_ceil(heard)),
            ..own
        }
    }

    /// How many links take turns at the uplink. None do until it is measured, and a lone link's own pacer will do.
    fn sharing(&self, now: Duration) -> usize {
        Some(self.heard(now)).filter(|heard| *heard > 1 && self.probe.is_settled()).unwrap_or(0)
    }

    /// How many links have lately reported.
    fn heard(&self, now: Duration) -> usize {
        self.links.values().filter(|(link, _)| link.is_heard(now)).count()
    }
}

fn debug() -> bool {
    crate::knob("DBG") > 0.0
}
