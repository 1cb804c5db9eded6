//! The suites in `testing/etcd`, which check the etcd API with software that was written for etcd.

use std::fs;
use std::path::{Path, PathBuf, absolute};
use std::process::Command;

use anyhow::{Context, Result};
use clap::ValueEnum;

use crate::commands::{cargo, go, run};

const MODULE: &str = "testing/etcd";
const KUBERNETES: [&str; 2] = ["kubernetes-server=1.34.3", "kubernetes-client=1.34.3"];
const POSTGRESQL: [&str; 3] = ["postgresql=17.10", "python=3.12.15", "pip"];
const JETCD: &str = "testing/etcd/jetcd/pom.xml";
const MAVEN_COPY: &str = "org.apache.maven.plugins:maven-dependency-plugin:3.8.1:copy-dependencies";
const PATRONI: &str = "testing/etcd/patroni.txt";

#[derive(Clone, Copy, Debug, PartialEq, ValueEnum)]
enum Suite {
    Differential,
    Etcdctl,
    Concurrency,
    Robustness,
    Store,
    Kubernetes,
    Patroni,
    Jetcd,
    Import,
}

#[derive(clap::Args, Default)]
pub struct Arguments {
    /// The suites to run [default: all]
    suites: Vec<Suite>,
    /// Run them against etcd, to see that they ask for nothing that etcd lacks
    #[arg(long)]
    control: bool,
    /// The `quorumline` to test [default: build it]
    #[arg(long, value_name = "FILE")]
    binary: Option<PathBuf>,
    /// Passed on to `go test`, such as -v, -seed=2 or -rounds=10
    #[arg(last = true)]
    flags: Vec<String>,
}

/// Leaves out the few tests of Kubernetes that a busy machine would fail.
pub fn check_short(binary: &Path) -> Result<()> {
    check(Arguments { binary: Some(binary.into()), flags: vec!["-short".into()], ..Arguments::default() })
}

pub fn install_all() -> Result<()> {
    install(Suite::value_variants()).map(drop)
}

pub fn check(Arguments { suites, control, binary, flags }: Arguments) -> Result<()> {
    let suites = if suites.is_empty() { Suite::value_variants() } else { &suites };
    let binary = match binary {
        Some(binary) => binary,
        None => {
            run(&mut cargo("build --quiet --profile checked --package quorumline"))?;
            std::env::current_exe()?.with_file_name("../checked/quorumline")
        }
    };
    let tests: Vec<_> = suites.iter().map(|suite| format!("^Test{suite:?}")).collect();
    let mut command = go(MODULE, "test . -count=1 -timeout=40m -parallel=12 -run");
    command.arg(tests.join("|")).args(flags);
    command.env("SUITES_TOOLS", install(suites)?).env("SUITES_BINARY", absolute(binary)?);
    run(command.envs(control.then_some(("SUITES_CONTROL", "1"))))
}

/// Returns the folder that has the programs.
fn install(suites: &[Suite]) -> Result<PathBuf> {
    let tools = absolute("target/etcd-suites")?;
    for (name, package) in [("etcd", "server"), ("etcdctl", "etcdctl")] {
        run(go(MODULE, "build -buildvcs=false -o")
            .arg(tools.join(name))
            .arg(format!("go.etcd.io/etcd/{package}/v3")))?;
    }
    if suites.contains(&Suite::Store) {
        let mut build = go("testing/etcd/store", "test -c -vet=off -o");
        run(build.arg(tools.join("store.test")).arg("k8s.io/apiserver/pkg/storage/etcd3"))?;
    }
    if suites.contains(&Suite::Kubernetes) {
        create_environment(&tools.join("kubernetes"), &KUBERNETES, None)?;
    }
    if suites.contains(&Suite::Patroni) {
        create_environment(&tools.join("patroni"), &POSTGRESQL, Some(PATRONI))?;
    }
    if suites.contains(&Suite::Jetcd) {
        let mut maven = Command::new("mvn");
        maven.args(["--quiet", "--batch-mode", "--file", JETCD, MAVEN_COPY]);
        run(maven.arg(format!("-DoutputDirectory={}", tools.join("jetcd").display())))?;
    }
    Ok(tools)
}

/// Installs packages from conda-forge, and then a file's requirements from PyPI, unless the folder has just those.
pub fn create_environment(folder: &Path, packages: &[&str], requirements: Option<&str>) -> Result<()> {
    let receipt = folder.join("installed.txt");
    let wanted = format!("{packages:?} {:?}", requirements.map(fs::read_to_string).transpose()?);
    if fs::read_to_string(&receipt).is_ok_and(|installed| installed == wanted) {
        return Ok(());
    }
    if folder.exists() {
        fs::remove_dir_all(folder)?;
    }
    let mut create = Command::new("micromamba");
    create.args(["create", "--quiet", "--yes", "--override-channels", "--channel=conda-forge", "--prefix"]);
    run(create.arg(folder).args(packages)).context("this suite needs `micromamba`, and conda-forge")?;
    if let Some(requirements) = requirements {
        let mut pip = Command::new(folder.join("bin/python"));
        run(pip.args([
            "-m",
            "pip",
            "install",
            "--quiet",
            "--root-user-action=ignore",
            "--no-deps",
            "--requirement",
            requirements,
        ]))?;
    }
    Ok(fs::write(receipt, wanted)?)
}
