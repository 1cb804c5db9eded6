//! A rolling upgrade amid a scenario's load and faults, done as `docs/operations.md` says.
//!
//! Every replica and follower is rolled to the next release, back to this one, and to the next again. Then the cluster
//! version is raised. All of that must be over while the load still runs.
//!
//! The history does not list these restarts as faults, because the checks would then make allowances for them.

use anyhow::{Result, ensure};
use tokio::time::sleep;

use super::{Run, SAMPLE_PERIOD};
use crate::system::{Release, System};

/// How long the load must go on after the raise, so that the new formats are tried too.
const LOAD_AFTER_RAISE_S: f64 = 5.0;

impl<S: System> Run<S> {
    /// Returns a note for the report, if the run has an upgrade.
    pub(super) async fn upgrade(&self) -> Result<Option<String>> {
        if !self.cluster.system.has_next_release() {
            return Ok(None);
        }
        let scenario = &self.cluster.setting.scenario;
        let (mut ended_at_s, mut restarts) = (Vec::new(), Vec::new());
        let steps = async {
            self.sleep_until(0.0).await;
            for release in [Release::Next, Release::This, Release::Next] {
                tokio::try_join!(
                    self.roll_replicas(release, &mut restarts),
                    self.cluster.roll_followers(release)
                )?;
                ended_at_s.push(self.clock.now() / 1_000_000);
            }
            self.cluster.system.raise_version().await?;
            ended_at_s.push(self.clock.now() / 1_000_000);
            anyhow::Ok(())
        };
        let end_s = scenario.upgrade_s.map_or(scenario.duration_s, |it| it.min(scenario.duration_s));
        tokio::select! {
            done = steps => done?,
            () = self.sleep_until(end_s - LOAD_AFTER_RAISE_S) => {}
        }
        let done = ended_at_s.len();
        ensure!(done == 4, "only {done} of the upgrade's 4 steps ended in time, at seconds {ended_at_s:?}");
        let (replicas, followers) = (scenario.network.sites.len(), scenario.followers().count());
        Ok(Some(format!(
            "{replicas} replicas and {followers} followers were upgraded by second {}, rolled back by {} and upgraded again \
             by {}. The cluster version was raised at {}. Replicas were restarted at: {}.",
            ended_at_s[0],
            ended_at_s[1],
            ended_at_s[2],
            ended_at_s[3],
            restarts.join(", "),
        )))
    }

    /// One at a time, each once the one before is ready. A replica that a fault holds waits for its turn until that ends.
    async fn roll_replicas(&self, release: Release, restarts: &mut Vec<String>) -> Result<()> {
        let mut left = Vec::from_iter(self.cluster.setting.sites());
        while !left.is_empty() {
            let running = self.cluster.running();
            let Some(index) = left.iter().position(|site| running.contains(site)) else {
                sleep(SAMPLE_PERIOD).await;
                continue;
            };
            let site = left.remove(index);
            restarts.push(format!(
                "{:.1} {}",
                self.clock.now() as f64 / 1e6,
                self.cluster.setting.name(site)
            ));
            self.cluster.restart_as(site, release).await?;
        }
        Ok(())
    }
}
