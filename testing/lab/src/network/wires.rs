//! The model's links on the real clock, locked one by one so that all the relays can share them.

use std::time::Instant;

use anyhow::Result;
use parking_lot::{Mutex, MutexGuard};
use quorumline_network::{Carrier, Dropped, Kind, Link, Queue, Time};
use tokio::sync::watch;
use tokio_util::sync::CancellationToken;

use super::alarm::{Alarm, Timer};
use super::{Lateness, Tally};
use crate::scenario::{self, Site};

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
    /// Whether each site's replica has power.
    pub powered: watch::Sender<Vec<bool>>,
    alarm: Alarm,
    /// By how much each echo took longer than its link's round trip.
    pub echoes: Mutex<Lateness>,
    pub stopped: CancellationToken,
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
    pub fn new(layout: &scenario::Network, seed: u64) -> Result<Wires> {
        let (sites, links) = (0..layout.sites.len(), layout.links(seed));
        let wire =
            |from, to| Mutex::new(Wire { link: links.link(from, to).clone(), tally: Tally::default() });
        Ok(Wires {
            layout: layout.clone(),
            start: Instant::now(),
            wires: sites.clone().map(|from| sites.clone().map(|to| wire(from, to)).collect()).collect(),
            uplinks: sites.clone().map(|site| links.uplink(site).cloned().map(Mutex::new)).collect(),
            downlinks: sites.clone().map(|site| links.downlink(site).cloned().map(Mutex::new)).collect(),
            powered: watch::Sender::new(vec![true; sites.len()]),
            alarm: Alarm::start()?,
            echoes: Mutex::default(),
            stopped: CancellationToken::new(),
        })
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
            Some(due) => timer.wait(&self.alarm, self.start + due).await,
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
