//! Installs what the tests need beyond Rust, Go and Python. On a machine that has it all, it does nothing.

use std::process::{Command, Stdio};

use anyhow::{Result, ensure};

use crate::commands::{cargo, run};

/// Each Debian package, with a command that succeeds once it is installed.
const PACKAGES: &[(&str, &[&str])] = &[
    ("build-essential", &["cc", "--version"]),
    ("chromium", &["chromium", "--version"]),
    ("curl", &["curl", "--version"]),
    ("default-jdk-headless", &["javac", "--version"]),
    ("dpkg", &["dpkg-deb", "--version"]),
    ("fuse3", &["fusermount3", "--version"]),
    ("git", &["git", "--version"]),
    ("iproute2", &["ip", "-Version"]),
    ("maven", &["mvn", "--version"]),
    ("openssl", &["openssl", "version"]),
    ("prometheus", &["sh", "-c", "prometheus --version && promtool --version"]),
    ("python3-venv", &["python3", "-c", "import ensurepip"]),
];

/// Each rustup component, likewise.
const COMPONENTS: &[(&str, &[&str])] =
    &[("rustfmt", &["cargo", "fmt", "--version"]), ("clippy", &["cargo", "clippy", "--version"])];

/// The tests of continuous backups run it.
const S3_SERVER: &str = "seaweedfs=4.18";
const NEXTEST: &str = "cargo-nextest@0.9.132";

pub fn install_missing() -> Result<()> {
    let packages = missing(PACKAGES);
    if !packages.is_empty() {
        ensure!(
            succeeds(&["apt-get", "--version"]),
            "install your system's equivalents of {packages:?} first"
        );
        run(apt_get().arg("update"))?;
        run(apt_get().args(["install", "--yes", "--no-install-recommends"]).args(packages))?;
    }
    for component in missing(COMPONENTS) {
        run(Command::new("rustup").args(["component", "add", component]))?;
    }
    if !succeeds(&["cargo", "nextest", "--version"]) {
        // It only starts processes and waits, so it is not worth optimising.
        run(&mut cargo(&format!("install --quiet --locked --debug {NEXTEST}")))?;
    }
    crate::etcd::create_environment(&std::path::absolute("target/seaweedfs")?, &[S3_SERVER], None)?;
    crate::ports::install_missing()
}

fn missing(wanted: &[(&'static str, &[&str])]) -> Vec<&'static str> {
    wanted.iter().filter(|(_, probe)| !succeeds(probe)).map(|(name, _)| *name).collect()
}

fn succeeds(words: &[&str]) -> bool {
    let status =
        Command::new(words[0]).args(&words[1..]).stdout(Stdio::null()).stderr(Stdio::null()).status();
    status.is_ok_and(|status| status.success())
}

fn apt_get() -> Command {
    let is_root = Command::new("id").arg("-u").output().is_ok_and(|id| id.stdout.trim_ascii() == b"0");
    let mut command = Command::new(if is_root { "env" } else { "sudo" });
    command.args(["DEBIAN_FRONTEND=noninteractive", "apt-get", "--quiet"]);
    command
}
