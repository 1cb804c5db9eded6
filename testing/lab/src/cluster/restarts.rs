//! Planned restarts with another release: SIGTERM, a start with the other binary, and a wait for readiness.

use std::net::SocketAddr;
use std::time::Duration;

use anyhow::{Context, Result};
use futures::future::try_join_all;
use tokio::time::sleep;

use super::Cluster;
use crate::network::Port;
use crate::scenario::Site;
use crate::system::{Release, System};

impl<S: System> Cluster<S> {
    /// Returns once the replica is ready. If a fault has just killed it, the end of that fault starts it.
    pub async fn restart_as(&self, site: Site, release: Release) -> Result<()> {
        let name = self.setting.name(site);
        let mut replica = self.replicas[site].lock().await;
        self.system.install_release(name, release);
        if replica.kills == 0 {
            replica.stop().await.with_context(|| format!("cannot stop {name}"))?;
            replica.start(&self.system.command(site), self.setting.disks.gate(site))?;
        }
        drop(replica);
        self.until_ready(self.setting.network.address(site, Port::Client)).await;
        Ok(())
    }

    /// One at a time, each once the one before is ready.
    pub async fn roll_followers(&self, release: Release) -> Result<()> {
        for follower in self.setting.scenario.followers() {
            let (name, mut process) = (follower.name(), self.followers[follower.index].lock().await);
            self.system.install_release(&name, release);
            process.stop().await.with_context(|| format!("cannot stop {name}"))?;
            process.start(&self.system.follower_command(follower)?, None)?;
            drop(process);
            self.until_ready(self.setting.network.follower_address(follower)).await;
        }
        Ok(())
    }

    /// Fails unless each process exits with 0.
    pub async fn stop_all(&self) -> Result<()> {
        for processes in [&self.followers, &self.replicas] {
            try_join_all(processes.iter().map(async |process| process.lock().await.stop().await)).await?;
        }
        Ok(())
    }

    async fn until_ready(&self, address: SocketAddr) {
        while !self.system.is_ready(address).await {
            sleep(Duration::from_millis(50)).await;
        }
    }
}
