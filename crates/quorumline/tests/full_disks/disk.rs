//! A small file system under a replica's data folder. It outlives the replica's processes, and needs no privileges.

use std::fs;
use std::io::{BufRead, BufReader};
use std::path::PathBuf;
use std::process::{Child, Command, Stdio};

use crate::harness::{BINARY, Cluster};

/// A tmpfs in a mount namespace of its own, which a waiting process keeps alive.
pub struct SmallDisk {
    holder: Child,
    index: usize,
    /// The data folder, as it can be reached from outside the namespace.
    folder: PathBuf,
}

impl SmallDisk {
    pub fn mount(cluster: &Cluster, index: usize, bytes: u64) -> Self {
        const SCRIPT: &str = r#"set -e; cp -a "$0" "$0.seed"; mount -t tmpfs -o "size=$1" tmpfs "$0"
            cp -a "$0.seed/." "$0"; echo mounted; exec cat"#;
        let data = cluster.data(index).canonicalize().unwrap();
        let mut command = Command::new("unshare");
        command.args(["--user", "--map-root-user", "--mount", "sh", "-c", SCRIPT]);
        command.arg(&data).arg(bytes.to_string()).stdin(Stdio::piped()).stdout(Stdio::piped());
        let mut holder = command.spawn().unwrap();
        let said = BufReader::new(holder.stdout.take().unwrap()).lines().next();
        assert_eq!(said.unwrap().unwrap(), "mounted");
        let folder = format!("/proc/{}/root{}", holder.id(), data.display()).into();
        Self { holder, index, folder }
    }

    /// Starts the replica on this disk.
    pub fn spawn(&self, cluster: &mut Cluster) {
        let mut command = Command::new("nsenter");
        command.args([
            "--user",
            "--mount",
            "--preserve-credentials",
            "--target",
            &self.holder.id().to_string(),
        ]);
        command.args([BINARY, "serve", "--config"]).arg(cluster.config(self.index));
        cluster.spawn_as(self.index, command);
    }

    pub fn free_bytes(&self) -> u64 {
        let stats = nix::sys::statvfs::statvfs(&self.folder).unwrap();
        stats.blocks_available() * stats.fragment_size()
    }

    pub fn damage_store(&self) {
        fs::write(self.folder.join("store/manifest"), "damaged").unwrap();
    }

    /// Writes a file as another program would, in place of the last such file.
    pub fn set_foreign_bytes(&self, bytes: u64) {
        fs::write(self.folder.join("foreign"), vec![1; bytes as usize]).unwrap();
    }
}

impl Drop for SmallDisk {
    fn drop(&mut self) {
        let _ = self.holder.kill().and_then(|()| self.holder.wait());
    }
}
