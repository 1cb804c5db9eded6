//! Followers, in tiers: each tier's processes are dealt in turn to the sites, and keep the same prefix.

use anyhow::{Result, ensure};

use super::network::Site;
use super::{Scenario, Tier};
use crate::limits::FOLLOWERS_MAX;

/// One process.
#[derive(Clone, Copy)]
pub struct Follower<'a> {
    /// Among all followers.
    pub index: usize,
    pub site: Site,
    pub tier: &'a Tier,
}

impl Follower<'_> {
    pub fn name(&self) -> String {
        format!("{}-{}", self.tier.name, self.index)
    }
}

impl Scenario {
    pub fn followers(&self) -> impl Iterator<Item = Follower<'_>> {
        let sites = self.network.sites.len();
        let places =
            self.tiers.iter().flat_map(move |tier| (0..tier.count).map(move |place| (place % sites, tier)));
        places.enumerate().map(|(index, (site, tier))| Follower { index, site, tier })
    }

    /// Changes the scenario for clients that call as etcd's own library does, at a follower in their site or at the replicas.
    pub fn for_stock_clients(mut self, has_followers: bool, are_proxies: bool) -> Result<Scenario> {
        self.name += " with stock etcd clients";
        // They have no request IDs, so a request that is sent twice is two requests.
        self.load.retry_percent = 0.0;
        self.load.without_sessions = true;
        if has_followers {
            self.tiers.push(Tier {
                name: "beside".into(),
                count: self.network.sites.len(),
                prefix: String::new(),
                source: None,
                subscribers: 0,
                serves_load: true,
                all_sources: true,
                proxy: are_proxies,
                kill_every_s: None,
            });
        }
        self.validate_tiers().map(|()| self)
    }

    pub(super) fn validate_tiers(&self) -> Result<()> {
        let sites = self.network.sites.len();
        ensure!(
            self.followers().nth(FOLLOWERS_MAX).is_none(),
            "`followers.count`: at most {FOLLOWERS_MAX} in all"
        );
        for (index, tier) in self.tiers.iter().enumerate() {
            let earlier = |name: &str| self.tiers[..index].iter().find(|other| other.name == name);
            let is_plain = tier.name.chars().all(|c| c.is_ascii_alphanumeric());
            ensure!(
                is_plain && earlier(&tier.name).is_none(),
                "`followers.name` must be new, of letters and digits"
            );
            ensure!(tier.count > 0, "`followers.count` must be at least 1");
            let can_feed = |name| earlier(name).is_some_and(|source| tier.prefix.starts_with(&source.prefix));
            ensure!(
                tier.source.as_deref().is_none_or(can_feed),
                "`followers.source` must name an earlier tier that keeps this one's prefix"
            );
            let can_serve = tier.prefix.is_empty() && tier.count >= sites;
            ensure!(
                !tier.serves_load || can_serve,
                "`followers.serves_load` needs the whole log at every site"
            );
            let is_sane = |gap_s| (0.1..1e6).contains(&gap_s);
            ensure!(tier.kill_every_s.is_none_or(is_sane), "`followers.kill_every_s` must be 0.1 or more");
        }
        Ok(())
    }
}
