//! A small file system under a replica's data folder. It outlives the replica's processes, and needs no privileges.

use std::fs;
use std::io::{BufRead, BufReader, Write};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};

use crate::harness::Cluster;

/// A tmpfs in a mount namespace of its own, which a waiting process keeps alive.
pub struct SmallDisk {
    holder: Child,
    index: usize,
    /// The data folder, as it can be reached from outside the namespace.
    folder: PathBuf,
}

impl SmallDisk {
    pub fn mount(cluster: &Cluster, index: usize, bytes: u64) -> Self {
        Self::mount_at(&cluster.data(index), index, bytes)
    }

    pub fn mount_at(data: &Path, index: usize, bytes: u64) -> Self {
        const SCRIPT: &str = r#"set -e; cp -a "$0" "$0.seed"; mount -t tmpfs -o "size=$1,nr_inodes=4096" tmpfs "$0"
            cp -a "$0.seed/." "$0"; echo mounted; exec cat"#;
        let data = data.canonicalize().unwrap();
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
        cluster.spawn_as(self.index, self.enter(&cluster.command_for("serve", self.index)));
    }

    /// The same command, run where this disk is mounted.
    pub fn enter(&self, inner: &Command) -> Command {
        let mut command = Command::new("nsenter");
        command.args([
            "--user",
            "--mount",
            "--preserve-credentials",
            "--target",
            &self.holder.id().to_string(),
        ]);
        command.arg(inner.get_program()).args(inner.get_args()).envs(crate::harness::variables(inner));
        command
    }

    pub fn free_bytes(&self) -> u64 {
        let stats = nix::sys::statvfs::statvfs(&self.folder).unwrap();
        stats.blocks_available() * stats.fragment_size()
    }

    /// Changes the size that the file system reports, as other users of a shared pool do on ZFS.
    pub fn resize(&self, cluster: &Cluster, bytes: u64) {
        let mut mount = Command::new("mount");
        mount.args(["--options-mode", "ignore", "-o", &format!("remount,size={bytes}")]);
        mount.arg(cluster.data(self.index).canonicalize().unwrap());
        assert!(self.enter(&mount).status().unwrap().success());
    }

    pub fn damage_store(&self) {
        fs::write(self.folder.join("store/manifest"), "damaged").unwrap();
    }

    /// The same for a follower.
    pub fn damage_copy(&self) {
        fs::write(self.folder.join("manifest"), "damaged").unwrap();
    }

    /// A start cuts the filler off the WAL, which makes room on a full disk. This leaves it none to gain.
    pub fn cut_filler(&self) {
        for entry in fs::read_dir(self.folder.join("wal")).unwrap().map(Result::unwrap) {
            let bytes = fs::read(entry.path()).unwrap();
            let filler = bytes.iter().rev().take_while(|byte| **byte == 0xff).count();
            // A record may end in such bytes too.
            let length = bytes.len() - filler.saturating_sub(16);
            fs::File::options().write(true).open(entry.path()).unwrap().set_len(length as u64).unwrap();
        }
    }

    pub fn path(&self, name: &str) -> PathBuf {
        self.folder.join(name)
    }

    pub fn has(&self, name: &str) -> bool {
        self.path(name).exists()
    }

    pub fn remove_file(&self, name: &str) {
        fs::remove_file(self.folder.join(name)).unwrap();
    }

    pub fn remove_ballast(&self) {
        fs::remove_dir_all(self.folder.join("ballast")).unwrap();
    }

    /// The store's files and their contents, in order.
    pub fn store_files(&self) -> Vec<(PathBuf, Vec<u8>)> {
        let paths = fs::read_dir(self.folder.join("store")).unwrap().map(|entry| entry.unwrap().path());
        let mut files = Vec::from_iter(paths.map(|path| (path.clone(), fs::read(path).unwrap())));
        files.sort();
        files
    }

    pub fn remove_store(&self) {
        fs::remove_dir_all(self.folder.join("store")).unwrap();
    }

    /// Writes a file as another program would, in place of the last such file.
    pub fn set_foreign_bytes(&self, bytes: u64) {
        fs::write(self.folder.join("foreign"), vec![1; bytes as usize]).unwrap();
    }

    /// Another program writes until the file system refuses.
    pub fn take_every_byte(&self) {
        let mut file =
            fs::File::options().create(true).append(true).open(self.folder.join("foreign")).unwrap();
        while file.write_all(&[1; 1 << 16]).is_ok() {}
    }

    /// Another program grows or shrinks its file until so much is free.
    pub fn take_all_but(&self, bytes: u64) {
        let mut file =
            fs::File::options().create(true).append(true).open(self.folder.join("foreign")).unwrap();
        let (held, free) = (file.metadata().unwrap().len(), self.free_bytes());
        match free.checked_sub(bytes) {
            Some(excess) => _ = file.write_all(&vec![1; excess as usize]),
            None => file.set_len((held + free).saturating_sub(bytes)).unwrap(),
        }
    }

    pub fn take_every_inode(&self) {
        let names = (0..).map(|number| self.folder.join(format!("foreign-{number}")));
        names.take_while(|name| fs::write(name, "").is_ok()).for_each(drop);
    }

    pub fn remove_foreign_files(&self) {
        for entry in fs::read_dir(&self.folder).unwrap().map(Result::unwrap) {
            if entry.file_name().to_string_lossy().starts_with("foreign") {
                fs::remove_file(entry.path()).unwrap();
            }
        }
    }
}

impl Drop for SmallDisk {
    fn drop(&mut self) {
        let _ = self.holder.kill().and_then(|()| self.holder.wait());
    }
}
