//! Where the replicas' data lives. In life each has a disk of its own; here they share the machine's.

use std::fs::{self, File};
use std::io::Write;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::Instant;

use anyhow::{Context, Result, ensure};
use nix::sys::statfs::{TMPFS_MAGIC, statfs};
use tempfile::TempDir;

use crate::disk::{Disk, Gate, NO_GATE};
use crate::scenario::FaultKind::{Corrupt, PowerLoss, Rollback, SlowDisk};
use crate::scenario::{Fault, Scenario, Site};

const MEMORY: &str = "/dev/shm";
/// A replica writes each byte twice: ahead of time, and in its log.
const WRITES_A_BYTE: f64 = 2.0;
/// A disk that is more than half busy makes one replica's sync wait for another's.
const BUSY_SHARE_MAX: f64 = 0.5;
/// Any disk carries this much, so none is measured for it.
const EASY_BYTES_PER_S: f64 = 10e6;

/// Unmounted and deleted when dropped.
pub struct Disks {
    /// For each site whose data a fault may change.
    faulty: Vec<Option<Disk>>,
    /// For each other site whose syncs a fault may slow. That needs no FUSE.
    gates: Vec<Option<Gate>>,
    root: TempDir,
    /// What backs the disks, for the report.
    pub note: String,
}

impl Disks {
    pub fn create(scenario: &Scenario, place: Option<&Path>) -> Result<Disks> {
        let (place, reason) = match place {
            Some(place) => (std::path::absolute(place)?, String::new()),
            None => choose_place(scenario)?,
        };
        fs::create_dir_all(&place).with_context(|| format!("cannot create {}", place.display()))?;
        let root = tempfile::Builder::new().prefix("quorumline-lab-").tempdir_in(&place)?;
        let in_memory = statfs(&place)?.filesystem_type() == TMPFS_MAGIC;
        let backing = if in_memory { "memory, where a sync costs nothing" } else { "one shared disk" };
        let note = format!("The replicas' data was on {backing}{reason}.");
        let mut disks = Disks { faulty: Vec::new(), gates: Vec::new(), root, note };

        let (mut mounted, mut gated) = (Vec::new(), Vec::new());
        for (site, name) in scenario.network.sites.iter().enumerate() {
            fs::create_dir_all(disks.mountpoint(site))?;
            let mount = || Disk::mount(&disks.root().join("backing"), &disks.mountpoint(site));
            let needs_fuse = may_strike(scenario, site, |it| {
                matches!(it.kind, PowerLoss | Rollback | Corrupt) && !it.copied_files
            });
            ensure!(
                !(needs_fuse && may_strike(scenario, site, |fault| fault.copied_files)),
                "`copied_files` may strike {name}, which another fault puts behind FUSE"
            );
            let needs_gate = !needs_fuse && may_strike(scenario, site, |fault| fault.kind == SlowDisk);
            let gate = needs_gate.then(Gate::new).transpose().context(NO_GATE)?;
            // A slow disk's syncs must take the fault's delay, and not queue behind other replicas' as well.
            if let Some(gate) = gate.as_ref().filter(|_| !in_memory) {
                gate.skip_syncs(disks.mountpoint(site).canonicalize()?);
                gated.push(name.as_str());
            }
            let disk = needs_fuse.then(mount).transpose()?;
            mounted.extend(disk.as_ref().map(|_| name.as_str()));
            disks.faulty.push(disk);
            disks.gates.push(gate);
        }
        if !gated.is_empty() {
            disks.note +=
                &format!(" At {} the lab answered the syncs itself, in no device time.", gated.join(", "));
        }
        if !mounted.is_empty() {
            let sites = mounted.join(", ");
            disks.note += &format!(" At {sites} it was behind FUSE, where a sync takes no device time.");
        }
        Ok(disks)
    }

    /// A folder for whatever else the run needs, which no fault touches.
    pub fn root(&self) -> &Path {
        self.root.path()
    }

    /// The replica's data folder. It does not exist at first.
    pub fn data(&self, site: Site) -> PathBuf {
        self.mountpoint(site).join("data")
    }

    pub fn faulty(&self, site: Site) -> Option<&Disk> {
        self.faulty[site].as_ref()
    }

    /// The gate behind which the site's replica must start, if a fault may slow its syncs.
    pub fn gate(&self, site: Site) -> Option<&Gate> {
        self.faulty(site).map(Disk::gate).or(self.gates[site].as_ref())
    }

    pub fn used_bytes(&self, site: Site) -> u64 {
        self.faulty(site).map_or_else(|| used_bytes(&self.data(site)), Disk::used_bytes)
    }

    fn mountpoint(&self, site: Site) -> PathBuf {
        self.root().join(format!("disk-{site}"))
    }
}

fn may_strike(scenario: &Scenario, site: Site, counts: fn(&Fault) -> bool) -> bool {
    // With this site as "@first", since it may turn out to be.
    let strikes = |fault: &Fault| fault.strike(&scenario.network, site).sites.contains(&site);
    scenario.faults.iter().any(|fault| counts(fault) && strikes(fault))
}

/// The temporary folder, unless its disk measures too slow to stand in for one disk a replica.
fn choose_place(scenario: &Scenario) -> Result<(PathBuf, String)> {
    let place = std::env::temp_dir();
    if scenario.load.saturation.is_some() && Path::new(MEMORY).is_dir() {
        return Ok((MEMORY.into(), ": the load would saturate a shared disk".into()));
    }
    let needed = scenario.load.peak_bytes_per_s() * WRITES_A_BYTE * scenario.network.sites.len() as f64;
    if needed < EASY_BYTES_PER_S {
        return Ok((place, String::new()));
    }
    let measured =
        synced_bytes_per_s(&place).with_context(|| format!("cannot write in {}", place.display()))?;
    let (needed_mb, measured_mb) = (needed / 1e6, measured / 1e6);
    let reason =
        format!(": together they write about {needed_mb:.0} MB/s, and the disk synced {measured_mb:.0}");
    let too_slow = needed > measured * BUSY_SHARE_MAX && Path::new(MEMORY).is_dir();
    Ok((if too_slow { MEMORY.into() } else { place }, reason))
}

fn synced_bytes_per_s(place: &Path) -> Result<f64> {
    let mut file: File = tempfile::tempfile_in(place)?;
    let block: Vec<u8> = rand::random_iter().take(4 << 20).collect();
    let (start, blocks) = (Instant::now(), 16);
    for _ in 0..blocks {
        file.write_all(&block)?;
        file.sync_data()?;
    }
    Ok((blocks * block.len()) as f64 / start.elapsed().as_secs_f64())
}

/// Files may come and go meanwhile; those that cannot be read count for nothing.
fn used_bytes(folder: &Path) -> u64 {
    let size = |entry: fs::DirEntry| match entry.metadata() {
        Ok(metadata) if metadata.is_dir() => used_bytes(&entry.path()),
        Ok(metadata) => metadata.blocks() * 512,
        Err(_) => 0,
    };
    fs::read_dir(folder).into_iter().flatten().flatten().map(size).sum()
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[test]
    fn a_slow_disk_that_may_strike_anywhere_puts_no_disk_behind_fuse_and_still_delays_syncs() {
        let scenario = Scenario::parse(include_str!("../../../scenarios/weather.toml")).unwrap();
        let place = tempfile::tempdir().unwrap();
        let disks = Disks::create(&scenario, Some(place.path())).unwrap();
        let mounted = (0..7).filter(|&site| disks.faulty(site).is_some());
        assert_eq!(Vec::from_iter(mounted), [scenario.network.site("sjc").unwrap()], "only it loses power");

        let (gate, delay) = (disks.gate(0).unwrap(), Duration::from_millis(200));
        let (file, start) = (File::create(disks.data(0)).unwrap(), Instant::now());
        gate.set_delay(delay);
        gate.behind(move || file.sync_data()).unwrap();
        assert!(start.elapsed() >= delay);
    }
}
