//! What the lab needs of a system under test: how to run its replicas, and how to be its client.
//!
//! Both systems get the same network, load and faults. Only what is behind these two traits differs.

pub mod etcd;
pub mod quorumline;

use std::fmt::Write as _;
use std::ops::{Range, RangeInclusive};
use std::process::Command;
use std::sync::Arc;

use anyhow::{Result, bail};
use bytes::Bytes;

use crate::disks::Disks;
use crate::history::{self, Answer, Condition, Excerpt, Key, LeaseUse, Outcome, Position, ReadBack};
use crate::limits::FOLLOWER_SOURCES;
use crate::network::{Network, Port};
use crate::scenario::{Follower, Scenario, Site, Tier};

/// The world in which a system's replicas run.
pub struct Setting {
    pub scenario: Scenario,
    pub network: Network,
    pub disks: Disks,
}

pub trait System: Sized + Send + Sync + 'static {
    type Options: Sync;
    type Client: Client;
    const NAME: history::System;

    /// Prepares a new cluster's configuration and disks. It starts no replica.
    fn found(options: &Self::Options, setting: Arc<Setting>) -> impl Future<Output = Result<Self>> + Send;

    /// Its version and settings, for the report.
    fn detail(&self) -> String;

    fn retained_bytes(&self) -> Option<u64>;

    /// Those that a run may see. Ask before its faults begin.
    fn cluster_versions(&self) -> impl Future<Output = RangeInclusive<u32>> + Send {
        async { history::any_version() }
    }

    /// Caveats for the report.
    fn notes(&self) -> Vec<String>;

    fn command(&self, site: Site) -> Command;

    /// Runs the site's replica of a clone of the cluster, whose log has diverged.
    fn clone_command(&self, _site: Site) -> Result<Command> {
        bail!("`clone_stands_in`: the lab cannot clone {}", Self::NAME)
    }

    fn follower_command(&self, _follower: Follower) -> Result<Command> {
        bail!("`followers`: {} has none", Self::NAME)
    }

    /// Whether the run is to upgrade it. Only then are the next three methods called.
    fn has_next_release(&self) -> bool {
        false
    }

    /// From its next start on, the replica or follower with this name runs that release.
    fn install_release(&self, _name: &str, _release: Release) {}

    /// Whether an operator who has restarted the replica or follower at this address may go on to the next.
    fn is_ready(&self, _address: std::net::SocketAddr) -> impl Future<Output = bool> + Send {
        async { false }
    }

    /// The last step of an upgrade.
    fn raise_version(&self) -> impl Future<Output = Result<()>> + Send {
        async { bail!("the lab cannot upgrade {}", Self::NAME) }
    }

    /// Does whatever an operator would once a new cluster serves.
    fn take_places(&self) -> impl Future<Output = Result<()>> + Send;

    /// Has the stopped replica's next start see another boot of its machine, if the system looks at that.
    fn reboot(&self, _site: Site) {}

    /// Takes away what the stopped replica keeps on its machine, outside its data folder.
    fn move_volume(&self, _site: Site) -> Result<()> {
        Ok(())
    }

    /// Does what the system's guide says for a lost disk, short of starting the replica.
    fn replace_disk(&self, site: Site) -> impl Future<Output = Result<()>> + Send;

    /// The same for a lost host. The new member takes the old one's name and addresses.
    fn replace_host(&self, site: Site) -> impl Future<Output = Result<()>> + Send;

    /// Which of the running replicas the others lean on, if the system has such a thing.
    fn first(&self, running: &[Site]) -> impl Future<Output = Option<Site>> + Send;

    /// What the replica has received from its peers since it started, if it answers and keeps such an account.
    fn replication(&self, _site: Site) -> impl Future<Output = Option<history::Replication>> + Send {
        async { None }
    }

    /// Likewise, what it has received of its peers' stores.
    fn copied_bytes(&self, _site: Site) -> impl Future<Output = Option<u64>> + Send {
        async { None }
    }

    /// Whether the replica holds the whole retained log.
    fn is_whole(&self, site: Site) -> impl Future<Output = bool> + Send;

    /// A new client at `home`, which knows the replicas in the order of [`Setting::endpoints`].
    fn client(&self, home: Site) -> Self::Client;

    /// A new client that knows one replica alone, and reaches it without delay.
    fn probe(&self, site: Site) -> Self::Client;
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Release {
    This,
    Next,
}

/// One session. The caller sets the time limits.
pub trait Client: Clone + Send + Sync + 'static {
    type RequestId: Copy + Send + Sync;
    fn trace_key(_: Self::RequestId) -> u64 { 0 }
    /// Whether it can append several entries at once, read ranges of the log, and fence with a position.
    const IS_LOG: bool;

    /// The same session, held to its `index`th endpoint.
    fn via(&self, index: usize) -> Self;

    fn request_id(&self) -> impl Future<Output = Result<Self::RequestId>> + Send;

    fn append(&self, id: Self::RequestId, write: &Write) -> impl Future<Output = Outcome> + Send;

    fn read(&self, query: Query, consistency: Consistency) -> impl Future<Output = Option<Answer>> + Send;

    /// Delivers the log from `from` on. It returns only if that is trimmed, with the first position kept.
    fn follow(
        &self,
        from: Position,
        deliver: impl FnMut(Excerpt) + Send,
    ) -> impl Future<Output = Position> + Send;

    /// Reads all that a probe's replica holds, which is at `site`.
    fn read_back(&self, site: Site) -> impl Future<Output = Result<ReadBack>> + Send;

    fn is_current(&self) -> impl Future<Output = bool> + Send {
        async { self.read(Query::Key(0), Consistency::Linearizable).await.is_some() }
    }
}

pub struct Write {
    pub entries: smallvec::SmallVec<[(Option<Key>, Bytes); 1]>,
    pub condition: Option<Condition>,
    pub lease: Option<LeaseUse>,
}

#[derive(Clone, Copy, Debug)]
pub enum Query {
    Key(Key),
    Range { from: Position, limit: u32 },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Consistency {
    Linearizable,
    Stale,
}

impl Setting {
    pub fn sites(&self) -> Range<Site> {
        0..self.scenario.network.sites.len()
    }

    pub fn name(&self, site: Site) -> &str {
        &self.scenario.network.sites[site]
    }

    /// The addresses at which a client at `home` reaches the replicas, nearest first.
    pub fn endpoints(&self, home: Site) -> Vec<String> {
        self.scenario
            .network
            .nearest(home)
            .into_iter()
            .map(|to| self.network.route(home, to, Port::Client).to_string())
            .collect()
    }

    /// The same for one follower of a tier at each site that has any. `turn` picks among a site's several.
    pub fn tier_endpoints(&self, home: Site, tier: &Tier, turn: usize) -> Result<Vec<String>> {
        let at_site = |site| {
            let there =
                self.scenario.followers().filter(|follower| follower.site == site && follower.tier == tier);
            let there: Vec<_> = there.collect();
            there.get(turn % there.len().max(1)).copied()
        };
        let route = |follower| Ok(self.network.follower_route(home, follower)?.to_string());
        self.scenario.network.nearest(home).into_iter().filter_map(at_site).map(route).collect()
    }

    /// A point of presence is never next to its source, so it is given none at its own site if there are others.
    pub fn sources(&self, follower: Follower) -> Result<Vec<String>> {
        let tier = self.scenario.tiers.iter().find(|tier| Some(&tier.name) == follower.tier.source.as_ref());
        let mut sources = match tier {
            None => self.endpoints(follower.site),
            Some(tier) => self.tier_endpoints(follower.site, tier, follower.index / self.sites().len())?,
        };
        if follower.tier.all_sources {
            return Ok(sources);
        }
        if sources.len() > 1 && tier.is_none_or(|tier| follower.site < tier.count) {
            sources.remove(0);
        }
        sources.truncate(FOLLOWER_SOURCES);
        Ok(sources)
    }
}

pub const KEY_PREFIX: &str = "key/";

/// What a key is called in the system. An entry without one has an empty name.
pub fn key_name(key: Option<Key>) -> String {
    // `format!` would allocate twice.
    let mut name = String::with_capacity(key.map_or(0, |_| 16));
    key.inspect(|key| _ = write!(name, "{KEY_PREFIX}{key}"));
    name
}

const LEASE_PREFIX: &str = "lease/";

/// The key that a lease writes. It is outside the scenario's key space.
pub fn lease_name(lease: usize) -> String {
    format!("{LEASE_PREFIX}{lease}")
}

pub fn key_number(name: &str) -> Option<Key> {
    name.strip_prefix(KEY_PREFIX)?.parse().ok()
}
