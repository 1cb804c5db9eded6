//! The followers' processes. Faults of links strike them as they do clients; those of sites do not.

use std::path::Path;
use std::time::Duration;

use anyhow::Result;
use futures::future::try_join_all;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tokio::time::{Instant, sleep, sleep_until};

use super::replica::Replica;
use super::{Cluster, Usage};
use crate::limits::FOLLOWER_DOWN_TIME;
use crate::scenario::{Site, Tier};
use crate::system::{Client, System, quorumline};

impl<S: System> Cluster<S> {
    /// Starts them tier by tier, and returns once each says that it is current.
    pub(super) async fn start_followers(&mut self, logs: &Path) -> Result<()> {
        let setting = self.setting.clone();
        for tier in &setting.scenario.tiers {
            let followers = || setting.scenario.followers().filter(|follower| follower.tier == tier);
            for follower in followers() {
                let log = logs.join(format!("{}.log", follower.name()));
                std::fs::write(&log, "")?;
                let mut process = Replica::new(log);
                process.start(&self.system.follower_command(follower)?, None)?;
                self.followers.push(process.into());
            }
            for follower in followers() {
                let client =
                    quorumline::connect(vec![setting.network.follower_address(follower).to_string()]);
                while Client::request_id(&client).await.is_err() {}
            }
        }
        Ok(())
    }

    /// Kills followers at random, as their tiers ask, until `end`. It leaves them all running.
    pub async fn kill_followers(&self, end: Instant) -> Result<()> {
        let scenario = &self.setting.scenario;
        let harass = async |tier: &Tier| {
            let Some(gap) = tier.kill_every_s.map(Duration::from_secs_f64) else { return Ok(()) };
            let followers: Vec<_> = scenario.followers().filter(|follower| follower.tier == tier).collect();
            let mut rng = ChaCha8Rng::seed_from_u64(scenario.seed ^ followers[0].index as u64);
            let mut due = Instant::now() + gap;
            while due < end {
                sleep_until(due).await;
                due += gap;
                let victim = followers[rng.random_range(0..followers.len())];
                let mut process = self.followers[victim.index].lock().await;
                process.kill().await;
                sleep(FOLLOWER_DOWN_TIME).await;
                process.start(&self.system.follower_command(victim)?, None)?;
            }
            anyhow::Ok(())
        };
        try_join_all(scenario.tiers.iter().map(harass)).await.map(drop)
    }

    pub(super) fn poll_follower_crash(&self) -> Option<(Site, String)> {
        self.setting.scenario.followers().zip(&self.followers).find_map(|(follower, process)| {
            let detail = process.try_lock().ok()?.poll_crash()?;
            Some((follower.site, format!("its follower {}, with {detail}", follower.name())))
        })
    }

    /// A caveat for the report, if there are followers.
    pub async fn followers_note(&self) -> Option<String> {
        let mut total = Usage::default();
        for process in &self.followers {
            let usage = process.lock().await.usage();
            total = Usage {
                cpu_s: total.cpu_s + usage.cpu_s,
                peak_rss_mib: total.peak_rss_mib.max(usage.peak_rss_mib),
            };
        }
        let (count, Usage { cpu_s, peak_rss_mib }) = (self.followers.len(), total);
        (count > 0).then(|| {
            format!(
                "{count} followers shared the machine. Warm-up included, they used {cpu_s:.0} s of CPU, and the \
                 largest {peak_rss_mib:.0} MiB. A follower's subscribers were beside it, on one connection."
            )
        })
    }
}
