//! The model's links on the real clock, locked one by one so that all the relays can share them.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::{Duration, Instant};

use bytes::Bytes;
use parking_lot::{Mutex, MutexGuard};
use quorumline_network::{Carrier, Dropped, Inbound, Kind, Link, Policer, Queue, Time, UDP_HEADER_BYTES};
use tokio::runtime::Handle;
use tokio::sync::watch;
use tokio_util::sync::CancellationToken;

use super::socket::Burst;
use super::{Lateness, Tally};
use crate::limits::LINK_PACKETS_MAX;
use crate::pool::Pool;
use crate::scenario::{self, Site};
use crate::timer::Timer;

pub struct Wires {
    pub layout: scenario::Network,
    /// Time 0 of the model.
    start: Instant,
    /// By `[from][to]`.
    wires: Vec<Vec<Mutex<Wire>>>,
    /// By site. Whoever needs both locks takes the wire's first.
    uplinks: Vec<Option<Mutex<Queue>>>,
    /// By site, and likewise.
    downlinks: Vec<Option<Mutex<Queue>>>,
    /// By site. Its lock comes after the uplink's.
    pub policers: Vec<Mutex<Policer>>,
    /// Whether each site's replica has power.
    pub powered: watch::Sender<Vec<bool>>,
    /// By how much each echo took longer than its link's round trip.
    pub echoes: Mutex<Lateness>,
    pub stopped: CancellationToken,
    relays: Pool,
    relays_started: AtomicUsize,
    /// Timers ring at multiples of this, so that one interrupt serves many. It is less than the threads' naps add anyway.
    timer_step: Duration,
}

pub struct Packet {
    /// How much sooner it would have been due, had it been read in time.
    pub slip: Duration,
    pub bytes: Bytes,
}

pub struct Wire {
    pub link: Link,
    /// What the relays count themselves, beyond the link's own counters.
    pub tally: Tally,
}

impl Wire {
    /// [`Link::land`], which also counts a packet that a cut took in flight.
    pub fn land(&mut self, at: Time, downlink: Option<&mut Queue>, kind: Kind, bytes: usize) -> Option<Time> {
        self.tally.lost += u64::from(!self.link.arrives(at));
        self.link.land(at, downlink, kind, bytes)
    }
}

impl Wires {
    pub fn new(layout: &scenario::Network, seed: u64, relays: Pool, nap: Duration) -> Wires {
        let (sites, links) = (0..layout.sites.len(), layout.links(seed));
        let wire =
            |from, to| Mutex::new(Wire { link: links.link(from, to).clone(), tally: Tally::default() });
        Wires {
            layout: layout.clone(),
            start: Instant::now(),
            wires: sites.clone().map(|from| sites.clone().map(|to| wire(from, to)).collect()).collect(),
            uplinks: sites.clone().map(|site| links.uplink(site).cloned().map(Mutex::new)).collect(),
            downlinks: sites.clone().map(|site| links.downlink(site).cloned().map(Mutex::new)).collect(),
            policers: sites.clone().map(|_| Mutex::default()).collect(),
            powered: watch::Sender::new(vec![true; sites.len()]),
            echoes: Mutex::default(),
            stopped: CancellationToken::new(),
            relays,
            relays_started: AtomicUsize::new(0),
            timer_step: (nap / 2).max(Duration::from_nanos(1)),
        }
    }

    /// Where the next relay is to run.
    pub fn relay_thread(&self) -> &Handle {
        self.relays.of(self.relays_started.fetch_add(1, Relaxed))
    }

    pub fn now(&self) -> Time {
        self.start.elapsed()
    }

    pub fn time(&self, instant: Instant) -> Time {
        instant.saturating_duration_since(self.start)
    }

    /// Waits until about `due`, or for ever if there is none. See [`Timer::wait`].
    pub async fn wait(&self, timer: &mut Timer, due: Option<Time>) {
        match due {
            Some(due) => {
                let due =
                    Duration::from_nanos_u128(due.as_nanos().next_multiple_of(self.timer_step.as_nanos()));
                timer.wait(self.start + due).await
            }
            None => std::future::pending().await,
        }
    }

    pub fn lock(&self, from: Site, to: Site) -> MutexGuard<'_, Wire> {
        self.wires[from][to].lock()
    }

    pub fn lock_uplink(&self, site: Site) -> Option<MutexGuard<'_, Queue>> {
        self.uplinks[site].as_ref().map(Mutex::lock)
    }

    pub fn lock_downlink(&self, site: Site) -> Option<MutexGuard<'_, Queue>> {
        self.downlinks[site].as_ref().map(Mutex::lock)
    }

    /// Puts a burst of UDP packets on a link. Each that is not dropped joins `in_flight`.
    pub fn send_burst(
        &self,
        from: Site,
        to: Site,
        kind: Kind,
        burst: &Burst,
        in_flight: &mut Inbound<Packet>,
    ) {
        let (mut wire, mut uplink) = (self.lock(from, to), self.lock_uplink(from));
        let (mut policer, sent) = (self.policers[from].lock(), self.time(burst.at));
        let entry = uplink.as_ref().map_or(wire.link.entry(sent), |uplink| uplink.entry(sent));
        for bytes in burst.packets() {
            let size = bytes.len() + UDP_HEADER_BYTES;
            match wire.link.send_udp(entry, &mut policer, uplink.as_deref_mut(), kind, size) {
                Ok(_) if in_flight.len() >= LINK_PACKETS_MAX => wire.tally.overrun += 1,
                Ok(due) => in_flight.push(due, size, Packet { slip: entry - sent, bytes }),
                Err(_) => {} // The link has counted it.
            }
        }
    }

    /// Every directed link.
    pub fn pairs(&self) -> impl Iterator<Item = (Site, Site)> + use<> {
        let sites = self.wires.len();
        (0..sites).flat_map(move |from| (0..sites).filter(move |&to| to != from).map(move |to| (from, to)))
    }
}

impl Carrier for &Wires {
    fn send(&mut self, now: Time, from: Site, to: Site, kind: Kind, bytes: usize) -> Result<Time, Dropped> {
        let mut wire = self.lock(from, to);
        wire.link.send(now, self.lock_uplink(from).as_deref_mut(), kind, bytes)
    }

    fn land(&mut self, at: Time, from: Site, to: Site, kind: Kind, bytes: usize) -> Option<Time> {
        let mut wire = self.lock(from, to);
        wire.land(at, self.lock_downlink(to).as_deref_mut(), kind, bytes)
    }

    fn has_downlinks(&self) -> bool {
        self.layout.downlink_mbit_s.is_some()
    }
}
