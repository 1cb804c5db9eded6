//! All the links of a network, and the uplinks and downlinks that they share.

use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

use crate::{Allowance, Conditions, Dropped, Kind, Link, Policer, Queue, Site, Time};

/// What carries packets between sites. [`Links`] is one; the lab has another, which threads can share.
pub trait Carrier {
    /// Sends a packet of `bytes`, headers included, and returns when it will reach the site `to`.
    fn send(&mut self, now: Time, from: Site, to: Site, kind: Kind, bytes: usize) -> Result<Time, Dropped>;

    /// A packet reaches the site `to` at `at`. Returns when it is delivered, if at all. See [`Link::land`].
    fn land(&mut self, at: Time, from: Site, to: Site, kind: Kind, bytes: usize) -> Option<Time>;

    /// Whether sites have downlinks. If so, call [`Carrier::land`] on time, since the order of the calls matters.
    fn has_downlinks(&self) -> bool;
}

/// A directed link between every two sites. A packet that stays within a site arrives at once.
#[derive(Clone, Debug)]
pub struct Links {
    /// By `[from][to]`.
    links: Vec<Vec<Link>>,
    /// By site. Everything that a site sends to the others passes its uplink first.
    uplinks: Vec<Option<Queue>>,
    /// By site. Everything that a site receives from the others passes its downlink last.
    downlinks: Vec<Option<Queue>>,
    /// By site. The UDP that a site sends to the others passes its policer before its uplink.
    policers: Vec<Policer>,
}

impl Links {
    pub fn new(
        sites: usize,
        seed: u64,
        uplink_bytes_per_s: Option<f64>,
        conditions: impl Fn(Site, Site) -> Conditions,
    ) -> Links {
        let mut seeds = ChaCha8Rng::seed_from_u64(seed);
        let mut link = |from, to| Link::new(conditions(from, to), ChaCha8Rng::from_rng(&mut seeds));
        Links {
            links: (0..sites).map(|from| (0..sites).map(|to| link(from, to)).collect()).collect(),
            uplinks: vec![uplink_bytes_per_s.map(|rate| Queue::new(Some(rate))); sites],
            downlinks: vec![None; sites],
            policers: vec![Policer::default(); sites],
        }
    }

    /// Caps all that each site receives from the others together.
    pub fn with_downlinks(mut self, bytes_per_s: Option<f64>) -> Links {
        self.downlinks.fill(bytes_per_s.map(|rate| Queue::new(Some(rate))));
        self
    }

    pub fn set_conditions(&mut self, now: Time, conditions: impl Fn(Site, Site) -> Conditions) {
        for (from, links) in self.links.iter_mut().enumerate() {
            for (to, link) in links.iter_mut().enumerate() {
                link.set_conditions(now, conditions(from, to));
            }
        }
    }

    pub fn set_allowances(&mut self, allowance: impl Fn(Site) -> Allowance) {
        self.policers.iter_mut().enumerate().for_each(|(site, policer)| policer.set(allowance(site)));
    }

    /// [`Carrier::send`] for a UDP packet. See [`Link::send_udp`].
    pub fn send_udp(
        &mut self,
        now: Time,
        from: Site,
        to: Site,
        kind: Kind,
        bytes: usize,
    ) -> Result<Time, Dropped> {
        if from == to {
            return Ok(now);
        }
        self.links[from][to].send_udp(now, &mut self.policers[from], self.uplinks[from].as_mut(), kind, bytes)
    }

    pub fn link(&self, from: Site, to: Site) -> &Link {
        &self.links[from][to]
    }

    pub fn uplink(&self, site: Site) -> Option<&Queue> {
        self.uplinks[site].as_ref()
    }

    pub fn downlink(&self, site: Site) -> Option<&Queue> {
        self.downlinks[site].as_ref()
    }

    /// See [`Link::arrives`].
    pub fn arrives(&self, at: Time, from: Site, to: Site) -> bool {
        from == to || self.links[from][to].arrives(at)
    }
}

impl Carrier for Links {
    fn send(&mut self, now: Time, from: Site, to: Site, kind: Kind, bytes: usize) -> Result<Time, Dropped> {
        if from == to {
            return Ok(now);
        }
        self.links[from][to].send(now, self.uplinks[from].as_mut(), kind, bytes)
    }

    fn land(&mut self, at: Time, from: Site, to: Site, kind: Kind, bytes: usize) -> Option<Time> {
        if from == to {
            return Some(at);
        }
        self.links[from][to].land(at, self.downlinks[to].as_mut(), kind, bytes)
    }

    fn has_downlinks(&self) -> bool {
        self.downlinks.iter().any(Option::is_some)
    }
}
