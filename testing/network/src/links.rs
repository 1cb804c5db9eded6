//! All the links of a network, and the uplinks that they share.

use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

use crate::{Conditions, Dropped, Kind, Link, Queue, Site, Time};

/// What carries packets between sites. [`Links`] is one; the lab has another, which threads can share.
pub trait Carrier {
    /// Sends a packet of `bytes`, headers included, and returns when it will arrive.
    fn send(&mut self, now: Time, from: Site, to: Site, kind: Kind, bytes: usize) -> Result<Time, Dropped>;

    /// Whether a packet that is due at `at` arrives. A cut takes the packets in flight too.
    fn arrives(&mut self, at: Time, from: Site, to: Site) -> bool;
}

/// A directed link between every two sites. A packet that stays within a site arrives at once.
#[derive(Clone, Debug)]
pub struct Links {
    /// By `[from][to]`.
    links: Vec<Vec<Link>>,
    /// By site. Everything that a site sends to the others passes its uplink first.
    uplinks: Vec<Option<Queue>>,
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
        }
    }

    pub fn set_conditions(&mut self, now: Time, conditions: impl Fn(Site, Site) -> Conditions) {
        for (from, links) in self.links.iter_mut().enumerate() {
            for (to, link) in links.iter_mut().enumerate() {
                link.set_conditions(now, conditions(from, to));
            }
        }
    }

    pub fn link(&self, from: Site, to: Site) -> &Link {
        &self.links[from][to]
    }

    pub fn uplink(&self, site: Site) -> Option<&Queue> {
        self.uplinks[site].as_ref()
    }
}

impl Carrier for Links {
    fn send(&mut self, now: Time, from: Site, to: Site, kind: Kind, bytes: usize) -> Result<Time, Dropped> {
        if from == to {
            return Ok(now);
        }
        self.links[from][to].send(now, self.uplinks[from].as_mut(), kind, bytes)
    }

    fn arrives(&mut self, at: Time, from: Site, to: Site) -> bool {
        from == to || self.links[from][to].arrives(at)
    }
}
