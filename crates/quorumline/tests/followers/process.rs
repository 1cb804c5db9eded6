//! One follower's process. If a test fails, its log is printed.

use std::fs::{self, File};
use std::path::PathBuf;
use std::process::{Child, Command};

use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use quorumline_client::{Client, Config, Credentials};

use crate::harness::{Cluster, PATIENCE, eventually, fresh_address, quorumline, succeed};

pub struct Follower {
    pub address: String,
    pub folder: PathBuf,
    pub arguments: Vec<String>,
    is_open: bool,
    is_proxy: bool,
    process: Option<Child>,
}

impl Follower {
    /// In a cluster with rights, it is the service `name`.
    pub fn plan(cluster: &Cluster, name: &str, sources: &[String], prefixes: &[&str]) -> Follower {
        let (address, folder) = (fresh_address(), cluster.dir().join(name));
        let host = address.split_once(':').unwrap().0;
        let mut certify = quorumline(["certify", name, "--host", host, "--cluster"]);
        succeed(certify.arg(cluster.dir()).arg("--out").arg(&folder));
        let is_open = cluster.client_config().credentials.is_none();
        let access = if is_open { "--open".into() } else { format!("--credentials={}", folder.display()) };
        let mut arguments = vec![access, format!("--sources={}", sources.join(","))];
        arguments.extend(prefixes.iter().map(|prefix| format!("--prefix={prefix}")));
        Follower { address, folder, arguments, is_open, is_proxy: false, process: None }
    }

    /// Gives it `--cluster-id`, so that it need not wait for most of its sources.
    pub fn bind_to(&mut self, cluster: &Cluster) {
        let identity = fs::read(cluster.data(0).join("identity")).unwrap();
        self.arguments.push(format!(
            "--cluster-id={}",
            quorumline_setup::Membership::decode(&identity).unwrap().cluster
        ));
    }

    #[allow(dead_code)]
    pub fn start_bound(cluster: &Cluster, name: &str, sources: &[String], prefixes: &[&str]) -> Follower {
        let mut follower = Self::plan(cluster, name, sources, prefixes);
        follower.bind_to(cluster);
        follower.spawn();
        follower
    }

    /// Another with the same certificates.
    #[allow(dead_code)]
    pub fn sibling(&self, name: &str, sources: &[String]) -> Follower {
        let folder = self.folder.with_file_name(name);
        fs::create_dir(&folder).unwrap();
        let arguments = vec![self.arguments[0].clone(), format!("--sources={}", sources.join(","))];
        Follower {
            address: fresh_address(),
            folder,
            arguments,
            is_open: self.is_open,
            is_proxy: self.is_proxy,
            process: None,
        }
    }

    pub fn start(cluster: &Cluster, name: &str, sources: &[String], prefixes: &[&str]) -> Follower {
        let mut follower = Self::plan(cluster, name, sources, prefixes);
        follower.spawn();
        follower
    }

    #[allow(dead_code)]
    pub fn start_proxy(cluster: &Cluster, name: &str, sources: &[String], prefixes: &[&str]) -> Follower {
        let mut proxy = Self::plan(cluster, name, sources, prefixes);
        proxy.is_proxy = true;
        proxy.spawn();
        proxy
    }

    pub fn command(&self) -> Command {
        if self.is_proxy {
            let mut command = quorumline(["proxy", "--listen", &self.address]);
            command.args(&self.arguments).current_dir(&self.folder);
            return command;
        }
        let mut command = quorumline(["follow", "--listen", &self.address, "--data"]);
        command.arg(self.folder.join("data")).args(&self.arguments);
        // All followers count as one owner, so in a shared folder this one could adopt the anchor of another test's.
        command.env(crate::harness::ANCHOR_DIR, self.folder.join("anchors"));
        command
    }

    pub fn spawn(&mut self) {
        self.spawn_as(self.command());
    }

    pub fn spawn_as(&mut self, mut command: Command) {
        let log = File::options().create(true).append(true).open(self.folder.join("log")).unwrap();
        assert!(self.process.replace(command.stderr(log).spawn().unwrap()).is_none());
    }

    pub fn process_id(&self) -> u32 {
        self.process.as_ref().unwrap().id()
    }

    pub fn signal(&self, signal: Signal) {
        kill(Pid::from_raw(self.process_id() as i32), signal).unwrap();
    }

    pub fn kill(&mut self) {
        self.signal(Signal::SIGKILL);
        assert_eq!(self.process.take().unwrap().wait().unwrap().code(), None, "it had ended by itself");
    }

    pub fn stop(&mut self) {
        crate::harness::terminate(self.process_id());
        assert!(self.process.take().unwrap().wait().unwrap().success());
    }

    pub async fn until_failed(&mut self) {
        let status =
            eventually("the follower ends", async || self.process.as_mut()?.try_wait().unwrap()).await;
        assert!(!status.success());
        self.process = None;
    }

    pub fn as_source(&self) -> [String; 1] {
        [self.address.clone()]
    }

    /// A client that knows only this follower.
    pub fn client(&self) -> Client {
        self.client_as("root")
    }

    pub fn client_as(&self, service: &str) -> Client {
        let credentials =
            (!self.is_open).then(|| Credentials::load(self.folder.with_file_name(service)).unwrap());
        Client::new(Config { patience: Some(PATIENCE), credentials, ..Config::new(self.as_source()) })
            .unwrap()
    }

    /// The body at this path of an open follower.
    pub fn curl(&self, path: &str) -> String {
        let url = format!("http://{}{path}", self.address);
        let output = Command::new("curl").args(["--silent", "--noproxy", "*", &url]).output().unwrap();
        String::from_utf8(output.stdout).unwrap()
    }

    pub async fn until_status(
        &self,
        what: &str,
        holds: impl Fn(&serde_json::Value) -> bool,
    ) -> serde_json::Value {
        eventually(what, async || serde_json::from_str(&self.curl("/status.json")).ok().filter(&holds)).await
    }

    pub fn log(&self) -> String {
        fs::read_to_string(self.folder.join("log")).unwrap_or_default()
    }
}

impl Drop for Follower {
    fn drop(&mut self) {
        if let Some(mut process) = self.process.take() {
            if let Ok(Some(status)) = process.try_wait() {
                eprintln!("--- the follower had ended by itself: {status}");
            }
            let _ = process.kill().and_then(|()| process.wait());
        }
        if std::thread::panicking() {
            eprintln!("--- {}\n{}", self.folder.display(), self.log());
        }
    }
}
