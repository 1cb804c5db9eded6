//! Counts a replica's work, and under a `starve` fault stops the replica whenever that work has used up its quota.

use std::time::Duration;

use quorumline_lab::quota::{PERIOD, Quota};
use quorumline_lab::scenario::Site;
use quorumline_network::Time;
use rand::RngExt;

use crate::memory;
use crate::player::env::Env;

pub struct Processor {
    site: Site,
    /// With its cores.
    limit: Option<(f64, Quota)>,
    /// The cost of the site's work when it was last charged.
    charged: Duration,
    stopped_until: Option<Time>,
}

impl Processor {
    pub fn new(site: Site) -> Processor {
        Processor { site, limit: None, charged: Duration::ZERO, stopped_until: None }
    }

    pub fn limit(&mut self, env: &mut Env, cores: Option<f64>) {
        if self.limit.as_ref().map(|(cores, _)| *cores) != cores {
            // Machines do not share a clock, so their periods begin at different times.
            let phase = PERIOD.mul_f64(env.rng.random());
            self.limit = cores.map(|cores| (cores, Quota::new(env.now.saturating_sub(phase), cores)));
            self.charged = env.work[self.site].cost();
        }
    }

    pub fn is_stopped(&self) -> bool {
        self.stopped_until.is_some()
    }

    /// Whether a stop has just ended.
    pub fn poll_resumed(&mut self, env: &mut Env) -> bool {
        if !self.is_stopped() {
            return false;
        }
        self.charge(env);
        env.work[self.site].resumptions += u64::from(!self.is_stopped());
        !self.is_stopped()
    }

    /// The work itself takes no time. Its cost is paid afterwards.
    pub fn run<T>(&mut self, env: &mut Env, work: impl FnOnce(&mut Env) -> T) -> T {
        let (result, counts) = memory::count(|| work(env));
        env.memory.allocations += counts.allocations;
        env.memory.copied_bytes += counts.copied_bytes;
        self.charge(env);
        result
    }

    fn charge(&mut self, env: &mut Env) {
        self.stopped_until = self.limit.as_mut().and_then(|(_, quota)| {
            let cost = env.work[self.site].cost();
            quota.charge(env.now, cost - std::mem::replace(&mut self.charged, cost))
        });
        self.stopped_until.inspect(|&at| env.wake_replica(self.site, at));
    }
}
