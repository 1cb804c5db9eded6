//! Inflicting and lifting faults.

use std::collections::BTreeMap;
use std::io::ErrorKind;
use std::process::Command;

use anyhow::{Context, Result, ensure};
use futures::future::{join_all, try_join_all};
use nix::sys::signal::Signal;
use tempfile::TempDir;

use super::Cluster;
use super::process::Process;
use super::replica::Lost;
use crate::disk::{Disk, Snapshot};
use crate::network::Port;
use crate::scenario::{Effect, Fault, Site, Strike};
use crate::system::{Setting, System};

/// What a rollback puts back.
pub type Snapshots = BTreeMap<Site, Past>;

pub enum Past {
    Volume(Snapshot),
    /// Holds a copy of the data folder, as `data`.
    Files(TempDir),
}

impl<S: System> Cluster<S> {
    /// Resolves the fault's names as things stand now.
    pub async fn aim(&self, fault: &Fault) -> Strike {
        let first = if fault.names_first() { self.first().await } else { 0 };
        fault.strike(&self.setting.scenario.network, first)
    }

    /// The running replica that matters most.
    pub async fn first(&self) -> Site {
        let running = self.running();
        let lowest_floor = || {
            let in_force = self.in_force.lock();
            let floor = |site| self.setting.scenario.network.majority_ms(&in_force, &running, site);
            running.iter().copied().min_by(|&a, &b| floor(a).total_cmp(&floor(b)))
        };
        self.system.first(&running).await.or_else(lowest_floor).unwrap_or(0)
    }

    /// Takes a snapshot of every disk that the fault may strike.
    pub async fn snapshot(&self, fault: &Fault) -> Result<Snapshots> {
        let may_strike =
            |&site: &Site| fault.strike(&self.setting.scenario.network, site).sites.contains(&site);
        let mut snapshots = Snapshots::new();
        for site in self.setting.sites().filter(may_strike) {
            let past = match fault.copied_files {
                true => Past::Files(self.copy_files(site).await?),
                false => Past::Volume(faulty_disk(&self.setting, site)?.snapshot()?),
            };
            snapshots.insert(site, past);
        }
        Ok(snapshots)
    }

    /// The replica is stopped meanwhile, so that the copy is of one instant.
    async fn copy_files(&self, site: Site) -> Result<TempDir> {
        let (copy, data) = (tempfile::tempdir_in(self.setting.disks.root())?, self.setting.disks.data(site));
        let mut replica = self.replicas[site].lock().await;
        replica.freeze().await;
        let mut cp = Command::new("cp");
        cp.arg("-a").arg(&data).arg(copy.path());
        // A thread that has yet to stop may remove a file, which `cp` then reports. The rest is an old folder all the same.
        let copied = tokio::task::spawn_blocking(move || cp.output()).await;
        replica.match_pauses();
        let said = copied??.stderr;
        ensure!(
            copy.path().join("data").exists(),
            "cannot copy a folder: {}",
            String::from_utf8_lossy(&said)
        );
        Ok(copy)
    }

    /// Begins a fault, at all of its sites at once. `seed` draws the damage to their disks.
    pub async fn inflict(&self, strike: &Strike, mut snapshots: Snapshots, seed: u64) -> Result<()> {
        self.change_in_force(|in_force| in_force.push(strike.clone()));
        let hold = |&site: &Site| self.hold(site, strike.effect, snapshots.remove(&site), seed ^ site as u64);
        try_join_all(strike.sites.iter().map(hold)).await.map(drop)
    }

    /// Runs a clone's replicas in place of the ones that the fault has killed, until `end`. They may exit before that.
    pub async fn stand_in(&self, strike: &Strike, end: impl Future<Output = ()>) -> Result<()> {
        let mut clones = Vec::new();
        for &site in &strike.sites {
            let log = self.replicas[site].lock().await.log.with_extension("clone.log");
            clones.push(Process::start(&self.system.clone_command(site)?, None, &log)?);
        }
        end.await;
        join_all(clones.into_iter().map(|clone| clone.end(Signal::SIGKILL))).await;
        Ok(())
    }

    /// Ends a fault that was inflicted. Its replicas go on unless another fault still holds them.
    pub async fn lift(&self, strike: &Strike) -> Result<()> {
        self.change_in_force(|in_force| {
            in_force.remove(in_force.iter().position(|other| other == strike).expect("it was inflicted"));
        });
        try_join_all(strike.sites.iter().map(|&site| self.release(site, strike.effect))).await.map(drop)
    }

    fn change_in_force(&self, change: impl FnOnce(&mut Vec<Strike>)) {
        let mut in_force = self.in_force.lock();
        change(&mut in_force);
        self.setting.network.set_faults(&in_force);
        for site in self.setting.sites() {
            let delay = Strike::sync_delay(&in_force, site);
            self.setting.disks.gate(site).inspect(|gate| gate.set_delay(delay));
        }
    }

    async fn hold(&self, site: Site, effect: Effect, snapshot: Option<Past>, seed: u64) -> Result<()> {
        let mut replica = self.replicas[site].lock().await;
        if effect == Effect::Pause {
            replica.pauses += 1;
            replica.match_pauses();
        } else if let Effect::Starve { .. } = effect {
            replica.limit(Strike::cores(&self.in_force.lock(), site))?;
        } else if effect.kills() {
            replica.kills += 1;
            if effect.cuts_power() {
                replica.cut_power(self.setting.network.address(site, Port::Client)).await?;
            }
            replica.kill().await;
            match effect {
                Effect::PowerLoss => self.system.reboot(site),
                Effect::MoveVolume => self.system.move_volume(site)?,
                _ => {}
            }
            if effect == Effect::Corrupt && replica.lost != Lost::Nothing {
                return Ok(());
            }
            replica.lost = match effect {
                Effect::Wipe => replica.lost.max(Lost::Disk),
                Effect::Replace => Lost::Host,
                Effect::Rollback { .. } => Lost::Nothing,
                _ => replica.lost,
            };
            let setting = self.setting.clone();
            tokio::task::spawn_blocking(move || damage(&setting, site, effect, snapshot, seed)).await??;
        }
        Ok(())
    }

    async fn release(&self, site: Site, effect: Effect) -> Result<()> {
        let mut replica = self.replicas[site].lock().await;
        if effect == Effect::Pause {
            replica.pauses -= 1;
            replica.match_pauses();
        } else if let Effect::Starve { .. } = effect {
            replica.limit(Strike::cores(&self.in_force.lock(), site))?;
        } else if effect.kills() {
            replica.kills -= 1;
            if effect.cuts_power() {
                replica.restore_power();
            }
            if replica.kills == 0 {
                match std::mem::replace(&mut replica.lost, Lost::Nothing) {
                    Lost::Nothing => {}
                    Lost::Disk => self.system.replace_disk(site).await?,
                    Lost::Host => self.system.replace_host(site).await?,
                }
                replica.start(&self.system.command(site), self.setting.disks.gate(site))?;
            }
        }
        Ok(())
    }
}

/// Does to a dead replica's disk what the fault calls for.
fn damage(setting: &Setting, site: Site, effect: Effect, snapshot: Option<Past>, seed: u64) -> Result<()> {
    match effect {
        Effect::PowerLoss => faulty_disk(setting, site)?.power_loss(seed),
        Effect::Corrupt => faulty_disk(setting, site)?.corrupt(seed).map(drop),
        Effect::Rollback { .. } => match snapshot.context("there is no snapshot to roll back to")? {
            Past::Volume(snapshot) => faulty_disk(setting, site)?.roll_back(snapshot),
            Past::Files(copy) => {
                erase(setting, site)?;
                std::fs::rename(copy.path().join("data"), setting.disks.data(site))
                    .context("cannot put a copy back")
            }
        },
        Effect::Wipe | Effect::Replace => {
            erase(setting, site)?;
            setting.disks.faulty(site).inspect(|disk| disk.sync_all());
            Ok(())
        }
        _ => Ok(()),
    }
}

fn erase(setting: &Setting, site: Site) -> Result<()> {
    match std::fs::remove_dir_all(setting.disks.data(site)) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
        removed => removed.context("cannot erase a replica's data"),
    }
}

fn faulty_disk(setting: &Setting, site: Site) -> Result<&Disk> {
    setting.disks.faulty(site).with_context(|| format!("{} has no disk that can fail", setting.name(site)))
}
