//! An archive of a test's cluster, and the processes that add to it.

use std::fs::{self, File};
use std::path::PathBuf;
use std::process::{Child, Command};

use quorumline_client::Consistency;

use crate::harness::{BACKUP_KEY_FILE, Cluster, eventually, fresh_address, quorumline, succeed, variables};
use crate::s3::{ACCESS_KEY, BUCKET, SECRET_KEY};

pub struct Archive {
    pub location: String,
    pub authority: PathBuf,
    pub endpoint: Option<String>,
}

/// A running `backup --follow`.
pub struct Backup {
    process: Child,
    metrics: String,
    log: PathBuf,
}

impl Archive {
    pub fn in_folder(cluster: &Cluster) -> Self {
        let location = cluster.dir().join("archive").to_str().unwrap().into();
        Self { location, authority: cluster.dir().join("authority/authority.pem"), endpoint: None }
    }

    pub fn in_s3(cluster: &Cluster, address: &str) -> Self {
        let (location, endpoint) = (format!("s3://{BUCKET}/edge/log"), Some(format!("http://{address}")));
        Self { location, endpoint, ..Self::in_folder(cluster) }
    }

    /// Gives the command the S3 server's address and keys, and none that the test has inherited.
    fn aim(&self, mut command: Command) -> Command {
        for (name, _) in
            std::env::vars().filter(|(name, _)| name.starts_with("AWS_") || name.starts_with("QUORUMLINE_S3"))
        {
            command.env_remove(name);
        }
        if let Some(endpoint) = &self.endpoint {
            command.env("AWS_ENDPOINT_URL", endpoint).env("NO_PROXY", "*");
            command.env("AWS_ACCESS_KEY_ID", ACCESS_KEY).env("AWS_SECRET_ACCESS_KEY", SECRET_KEY);
        }
        command.arg(&self.location);
        command
    }

    pub fn roll_back(&self, cluster: &Cluster, to: u64) -> Command {
        self.roll_back_prefix(cluster, "r/", to)
    }

    pub fn roll_back_prefix(&self, cluster: &Cluster, prefix: &str, to: u64) -> Command {
        let mut command =
            self.aim(cluster.command(["rollback", "--prefix", prefix, "--to", &to.to_string(), "--archive"]));
        command.arg("--signed-by").arg(&self.authority);
        command
    }

    /// `backups` or `restore`, with the secret key and the authority.
    pub fn command(&self, arguments: &[&str]) -> Command {
        let mut command = self.aim(quorumline(arguments.iter().copied()));
        command.arg("--signed-by").arg(&self.authority);
        command
    }

    /// `backup --follow`, with only the public key.
    pub fn follow_command(&self, cluster: &Cluster) -> Command {
        let (mut command, public) =
            (self.aim(cluster.command(["backup", "--follow"])), cluster.dir().join("public"));
        let secret = variables(&command).find(|(name, _)| *name == BACKUP_KEY_FILE).unwrap().1.to_owned();
        if !public.exists() {
            fs::write(&public, succeed(quorumline(["backup-key", "--public"]).arg(secret))).unwrap();
        }
        command.env_remove(BACKUP_KEY_FILE).arg("--public-key").arg(public);
        command
    }

    pub fn follow(&self, cluster: &Cluster, options: &[&str]) -> Backup {
        let metrics = fresh_address();
        let log = cluster.dir().join(format!("backup-{metrics}.log"));
        let mut command = self.follow_command(cluster);
        command.args(["--metrics", &metrics]).args(options).stderr(File::create(&log).unwrap());
        Backup { process: command.spawn().unwrap(), metrics, log }
    }

    /// The first and last position of each span. It verifies every piece.
    pub fn spans(&self) -> Vec<(u64, u64)> {
        let span = |line: &str| {
            let span: serde_json::Value = serde_json::from_str(line).unwrap();
            ["first", "last"].map(|end| span[end]["position"].as_u64().unwrap()).into()
        };
        succeed(&mut self.command(&["backups", "--json"])).lines().map(span).collect()
    }

    pub async fn restore(&self, size: usize, options: &[&str]) -> Cluster {
        let mut command = self.command(&["restore", "--first-position", "1000000000"]);
        command.args(options);
        Cluster::found_by(size, command).started().await
    }

    /// A restore into this folder, for one that is to fail.
    pub fn restore_command(&self, out: &std::path::Path, options: &[&str]) -> Command {
        let mut command = self.command(&["restore", "--member", "a=a:1,a:2"]);
        command.arg("--out").arg(out).args(options);
        command
    }

    /// The files of one kind in a folder's archive, in order.
    pub fn files(&self, kind: &str) -> Vec<PathBuf> {
        let mut files = Vec::from_iter(
            fs::read_dir(format!("{}/{kind}", self.location))
                .into_iter()
                .flatten()
                .map(|it| it.unwrap().path()),
        );
        files.retain(|file| !file.to_str().unwrap().contains('#'));
        files.sort();
        files
    }
}

impl Backup {
    pub fn metric(&self, name: &str) -> Option<u64> {
        let url = format!("http://{}/metrics", self.metrics);
        let text = Command::new("curl").args(["--silent", "--noproxy", "*", &url]).output().unwrap().stdout;
        let prefix = format!("quorumline_backup_{name} ");
        String::from_utf8(text).unwrap().lines().find_map(|line| line.strip_prefix(&prefix)?.parse().ok())
    }

    pub async fn until(&self, name: &str, least: u64) {
        eventually(&format!("{name} is {least}"), async || self.metric(name).filter(|it| *it >= least)).await;
    }

    /// Waits until all that the cluster has acknowledged can be restored, and returns its position.
    pub async fn until_complete(&self, cluster: &Cluster) -> u64 {
        let position = cluster.client().list("none", Consistency::Linearizable).await.unwrap().position;
        self.until("position", position).await;
        position
    }

    pub fn log(&self) -> String {
        fs::read_to_string(&self.log).unwrap_or_default()
    }

    pub async fn until_ended(&mut self) -> Option<i32> {
        eventually("the backup has ended", async || self.process.try_wait().unwrap()).await.code()
    }
}

impl Drop for Backup {
    fn drop(&mut self) {
        _ = self.process.kill();
        _ = self.process.wait();
        if std::thread::panicking() {
            eprintln!("---- {} ----\n{}", self.log.display(), self.log());
        }
    }
}
