//! A disk that can lose power, turn slow, go back in time and rot, under an unmodified process.
//!
//! It is a FUSE file system. Bytes live in nameless files of the host, names live in memory, and each
//! change stays undoable until a sync covers it. A sync is only that bookkeeping: it costs no device
//! time, because replicas that stand for separate machines must not queue behind one another's syncs.
//!
//! The faults that change data must be played while no process has a file open on the disk.

mod content;
mod fuse;
mod gate;
#[cfg(test)]
mod tests;
mod tree;
mod watcher;

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use fuser::{BackgroundSession, Config, MountOption};
use nix::sys::resource::{Resource, getrlimit, setrlimit};
use parking_lot::Mutex;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use self::content::Frozen;
use self::fuse::Fuse;
pub use self::gate::Gate;
use self::tree::{Entries, Node, Tree};
use self::watcher::Watcher;

/// No request waits for long, so a few are enough to keep a large read from holding up the WAL.
const THREADS: usize = 3;
pub(crate) const NO_GATE: &str =
    "cannot intercept syncs, so the lab cannot slow a disk: it needs seccomp, in Linux 5.19 or later";
const FLIPS: usize = 8;
const FLIP_DRAWS_MAX: usize = 1 << 20;

/// A mounted disk. Dropping it unmounts it and frees its space.
pub struct Disk {
    tree: Arc<Mutex<Tree>>,
    gate: Gate,
    _session: BackgroundSession,
    /// After the session, so that it is dropped only once the disk is unmounted.
    _watcher: Watcher,
}

/// The whole disk at one instant. Taking it copies nothing; later overwrites save what they replace.
pub struct Snapshot {
    folders: Vec<(Arc<Node>, Entries)>,
    files: Vec<(Arc<Node>, Frozen)>,
}

impl Disk {
    /// Mounts an empty disk whose bytes take up room in the folder `backing`.
    pub fn mount(backing: &Path, mountpoint: &Path) -> Result<Disk> {
        for folder in [backing, mountpoint] {
            std::fs::create_dir_all(folder).with_context(|| format!("cannot make {}", folder.display()))?;
        }
        // Every file on every disk holds a descriptor.
        let (_, descriptors_max) = getrlimit(Resource::RLIMIT_NOFILE)?;
        setrlimit(Resource::RLIMIT_NOFILE, descriptors_max, descriptors_max)?;

        let tree = Arc::new(Mutex::new(Tree::new()));
        let gate = Gate::new().context(NO_GATE)?;
        let watcher = Watcher::start(mountpoint).context("cannot start `sh` to watch a disk")?;
        let mut config = Config::default();
        config.mount_options = vec![MountOption::FSName("quorumline-lab".into())];
        config.n_threads = Some(THREADS);
        let fuse = Fuse::new(backing, Arc::clone(&tree));
        let session = fuser::spawn_mount(fuse, mountpoint, &config).with_context(|| {
            format!(
                "cannot mount a FUSE disk at {}, and without one the lab cannot cut the power: \
                 install fuse3, and make sure that this user may open /dev/fuse",
                mountpoint.display()
            )
        })?;
        Ok(Disk { tree, gate, _session: session, _watcher: watcher })
    }

    pub fn gate(&self) -> &Gate {
        &self.gate
    }

    /// Runs `start`, which starts the process that uses this disk. Only such a process feels a sync delay.
    /// The thread that runs it lives as long as the disk.
    pub fn launch<T: Send + 'static>(&self, start: impl FnOnce() -> T + Send + 'static) -> T {
        self.gate.behind(start)
    }

    /// Every sync that a launched process begins from now on takes this long. Nothing else is slowed.
    pub fn set_sync_delay(&self, delay: Duration) {
        self.gate.set_delay(delay);
    }

    /// Every write then fails for lack of room, even in place, as on a full btrfs or ZFS.
    pub fn set_refusing(&self, is_refusing: bool) {
        self.tree.lock().refuses_writes = is_refusing;
    }

    /// Fails each read that the page cache does not answer.
    pub fn set_unreadable(&self, is_unreadable: bool) {
        self.tree.lock().fails_reads = is_unreadable;
    }

    /// Answers no such read until this time has passed.
    pub fn hold_reads(&self, time: Duration) {
        self.tree.lock().holds_reads_until = Some(std::time::Instant::now() + time);
    }

    pub fn used_bytes(&self) -> u64 {
        self.nodes().iter().filter_map(|(_, node)| node.content().ok()).map(|content| content.size()).sum()
    }

    /// Makes everything durable, as `sync(1)` does.
    pub fn sync_all(&self) {
        self.tree.lock().sync_all();
        for (_, node) in self.nodes() {
            node.content().iter_mut().for_each(|content| content.sync());
        }
    }

    /// Drops or tears what was not synced: writes, sizes and names.
    pub fn power_loss(&self, seed: u64) -> Result<()> {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        self.tree.lock().lose_power(&mut rng);
        for (path, node) in self.nodes() {
            if let Ok(mut content) = node.content() {
                content.lose_power(&mut rng).with_context(|| format!("cannot cut the power to {path}"))?;
            }
        }
        Ok(())
    }

    pub fn snapshot(&self) -> Result<Snapshot> {
        // Holding every lock at once is what makes it one instant.
        let tree = self.tree.lock();
        let nodes = tree.walk();
        let mut contents: Vec<_> =
            nodes.iter().filter_map(|(_, node)| Some((node, node.content().ok()?))).collect();
        let files = contents.iter_mut().map(|(node, content)| (Arc::clone(node), content.freeze())).collect();
        let folders = nodes
            .iter()
            .filter_map(|(_, node)| Some((Arc::clone(node), node.entries().ok()?.clone())))
            .collect();
        Ok(Snapshot { folders, files })
    }

    /// Puts back a snapshot of this disk.
    pub fn roll_back(&self, snapshot: Snapshot) -> Result<()> {
        for (node, entries) in snapshot.folders {
            *node.entries().expect("it was a folder") = entries;
        }
        for (node, frozen) in snapshot.files {
            node.content().expect("it was a file").restore(frozen).context("cannot roll the disk back")?;
        }
        self.sync_all();
        Ok(())
    }

    /// Flips a few bits, drawn evenly from all synced data, and says where. A wiped disk has none to flip.
    pub fn corrupt(&self, seed: u64) -> Result<Vec<String>> {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let nodes = self.nodes();
        let mut files: Vec<_> =
            nodes.iter().filter_map(|(path, node)| Some((path, node.content().ok()?))).collect();
        let total: u64 = files.iter().map(|(_, content)| content.size()).sum();
        let mut flipped = Vec::new();
        for _ in 0..if total == 0 { 0 } else { FLIP_DRAWS_MAX } {
            let mut offset = rng.random_range(0..total);
            let mut index = 0;
            while offset >= files[index].1.size() {
                offset -= files[index].1.size();
                index += 1;
            }
            let (path, content) = &mut files[index];
            let place = format!("{path}@{offset}");
            if !flipped.contains(&place) && content.flip_if_synced(offset, rng.random_range(0..8))? {
                flipped.push(place);
            }
            if flipped.len() == FLIPS {
                break;
            }
        }
        Ok(flipped)
    }

    fn nodes(&self) -> Vec<(String, Arc<Node>)> {
        self.tree.lock().walk()
    }
}
