//! What every part of the world shares: the clock, the one source of chance, the events to come, and
//! the record of those that have been.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::time::Duration;

use quorumline_replica::consensus::MemberId;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::event::{Event, ProcessId};
use crate::network::Network;
use crate::pick::Pick;
use crate::plan::{Moment, Plan};

/// A run that needs more work than this fails, so that a sweep always ends. An event, a message and a
/// look at an open slot are one unit each, and this many take about a minute.
const WORK_MAX: u64 = 30_000_000;
/// A bad strategy wastes work on purpose, and keeps hundreds of slots open.
const WORK_MAX_WITH_BAD_STRATEGIES: u64 = 4 * WORK_MAX;

/// How much of a run is printed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Detail {
    Nothing,
    /// Faults, starts, requests and applied slots.
    Events,
    /// Every message and sync too.
    Messages,
}

/// How often each notable thing happened, so that a test can insist that it did.
pub type Tally = BTreeMap<&'static str, u64>;

pub struct Env {
    pub plan: Plan,
    /// As of the last slot that any replica has applied.
    pub cluster_version: quorumline_version::ClusterVersion,
    pub now: Duration,
    pub rng: ChaCha8Rng,
    pub network: Network,
    pub tally: Tally,
    /// The moments at which a fault is waiting.
    pub ambushes: BTreeSet<Moment>,
    /// For each removed member, its latest process and the replicas that must never believe that.
    pub thieves: BTreeMap<MemberId, (ProcessId, BTreeSet<MemberId>)>,
    /// A hash of every message, which two runs of one seed must agree on.
    pub digest: u64,
    detail: Detail,
    events: BTreeMap<(Duration, u64), Event>,
    scheduled: u64,
    work: u64,
}

impl Env {
    pub fn new(plan: Plan, detail: Detail) -> Self {
        Self {
            rng: ChaCha8Rng::seed_from_u64(plan.seed),
            plan,
            now: Duration::ZERO,
            cluster_version: Default::default(),
            network: Network::default(),
            tally: Tally::new(),
            ambushes: BTreeSet::new(),
            thieves: BTreeMap::new(),
            digest: 0,
            detail,
            events: BTreeMap::new(),
            scheduled: 0,
            work: 0,
        }
    }

    pub fn schedule(&mut self, after: Duration, event: Event) {
        self.scheduled += 1;
        self.count_work(1);
        self.events.insert((self.now + after, self.scheduled), event);
    }

    /// The next event before `until`. The clock moves to it, or else to `until`.
    pub fn next_event(&mut self, until: Duration) -> Option<Event> {
        let next = self.events.first_entry().filter(|next| next.key().0 < until);
        self.now = next.as_ref().map_or(until, |next| next.key().0);
        next.map(|next| next.remove())
    }

    pub fn reach(&mut self, host: MemberId, moment: Moment) {
        if self.ambushes.remove(&moment) {
            self.note(host, "is ambushed", format_args!("as it {moment:?}"));
            self.schedule(Duration::ZERO, Event::Ambush(host));
        }
    }

    /// Loses the packets that are on their way from `host` to these others.
    pub fn intercept(&mut self, host: MemberId, others: &[MemberId]) {
        self.events.retain(|_, event| {
            !matches!(event, Event::Packet { from, to, .. } if *from == host && others.contains(to))
        });
    }

    /// A time between zero and `most`.
    pub fn up_to(&mut self, most: Duration) -> Duration {
        most.mul_f64(self.rng.random())
    }

    /// How long a fault lasts: mostly a moment, sometimes most of the run.
    pub fn a_while(&mut self) -> Duration {
        let most = self.plan.pace() * self.rng.pick(&[1, 4, 4, 12, 50]);
        self.up_to(most)
    }

    pub fn count_work(&mut self, units: usize) {
        self.work += units as u64;
        let work_max = if self.plan.has_bad_strategies() { WORK_MAX_WITH_BAD_STRATEGIES } else { WORK_MAX };
        assert!(self.work < work_max, "a storm: {work_max} units of work by {:?}", self.now);
    }

    pub fn absorb(&mut self, bytes: &[u8]) {
        self.count_work(1);
        self.digest = xxh3_64_with_seed(bytes, self.digest ^ self.now.as_nanos() as u64);
    }

    /// Counts and traces something notable.
    pub fn note(&mut self, host: MemberId, what: &'static str, more: fmt::Arguments) {
        *self.tally.entry(what).or_default() += 1;
        self.trace(Detail::Events, host, format_args!("{what} {more}"));
    }

    pub fn may_have_full_disks(&self) -> bool {
        !self.plan.disks.is_empty() || self.tally.contains_key("has a disk that fills up unseen")
    }

    pub fn traces(&self, detail: Detail) -> bool {
        self.detail >= detail
    }

    pub fn trace(&self, detail: Detail, host: MemberId, line: fmt::Arguments) {
        if self.traces(detail) {
            println!("{:11.6} {host:>2}  {line}", self.now.as_secs_f64());
        }
    }
}
