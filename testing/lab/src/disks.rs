//! Where the replicas' data lives. In life each has a disk of its own; here they share the machine's.

use std::fs::{self, File};
use std::io::Write;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::Instant;

use anyhow::{Context, Result, ensure};
use nix::sys::statfs::{TMPFS_MAGIC, statfs};
use tempfile::TempDir;

use crate::disk::Disk;
use crate::scenario::{FaultKind, Scenario, Site};

const MEMORY: &str = "/dev/shm";
/// A replica writes each byte twice: ahead of time, and in its log.
const WRITES_A_BYTE: f64 = 2.0;
/// A disk that is more than half busy makes one replica's sync wait for another's.
const BUSY_SHARE_MAX: f64 = 0.5;
/// Any disk carries this much, so none is measured for it.
const EASY_BYTES_PER_S: f64 = 10e6;

/// Unmounted and deleted when dropped.
pub struct Disks {
    /// For each site that a fault of the disk may strike.
    faulty: Vec<Option<Disk>>,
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
        let mut disks = Disks { faulty: Vec::new(), root, note };

        let mut mounted = Vec::new();
        for (site, name) in scenario.network.sites.iter().enumerate() {
            fs::create_dir_all(disks.mountpoint(site))?;
            let mount = || Disk::mount(&disks.root().join("backing"), &disks.mountpoint(site));
            let needs_fuse = may_strike_disk(scenario, site, false);
            ensure!(
                !(needs_fuse && may_strike_disk(scenario, site, true)),
                "`copied_files` may strike {name}, which another fault puts behind FUSE"
            );
            let disk = needs_fuse.then(mount).transpose()?;
            mounted.extend(disk.as_ref().map(|_| name.as_str()));
            disks.faulty.push(disk);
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

    pub fn used_bytes(&self, site: Site) -> u64 {
        self.faulty(site).map_or_else(|| used_bytes(&self.data(site)), Disk::used_bytes)
    }

    fn mountpoint(&self, site: Site) -> PathBuf {
        self.root().join(format!("disk-{site}"))
    }
}

fn may_strike_disk(scenario: &Scenario, site: Site, copied_files: bool) -> bool {
    use FaultKind::*;
    let mut faults =
        scenario.faults.iter().filter(|f| matches!(f.kind, PowerLoss | Rollback | Corrupt | SlowDisk));
    // With this site as "@first", since it may turn out to be.
    faults.any(|fault| {
        fault.copied_files == copied_files && fault.strike(&scenario.network, site).sites.contains(&site)
    })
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
