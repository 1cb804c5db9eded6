//! Formatting, lints and type checks for every language in the repository.

use std::process::Command;

use anyhow::{Result, ensure};

use crate::commands::{cargo, go, run};
use crate::{audit, ports, tidy};

/// `testing/lab/etcd` is left out: it is a dozen lines, and vetting them would compile all of etcd.
const GO_MODULES: [&str; 5] =
    ["audit", "clients/go", "testing/etcd", "testing/lab/porcupine", "testing/lab/versus"];
const BUF: &str = "github.com/bufbuild/buf/cmd/buf@v1.70.0";

pub fn everything() -> Result<()> {
    rust()?;
    ports::lint_python()?;
    go_modules()?;
    protobuf()
}

pub fn rust() -> Result<()> {
    tidy::check()?;
    run(&mut cargo("fmt --all --check"))?;
    run(&mut cargo("clippy --quiet --workspace --all-targets -- -D warnings"))
}

fn go_modules() -> Result<()> {
    audit::generate_stubs()?;
    let unformatted = Command::new("gofmt").args(["-l", "audit", "clients", "testing"]).output()?.stdout;
    ensure!(unformatted.is_empty(), "run `gofmt -w` on:\n{}", String::from_utf8_lossy(&unformatted));
    GO_MODULES.iter().try_for_each(|module| run(&mut go(module, "vet ./...")))
}

/// Code that was generated from the last release's API must go on compiling and working.
/// A release renews the baseline with `buf build proto --exclude-source-info -o proto/released.binpb`.
fn protobuf() -> Result<()> {
    run(&mut go(".", &format!("run {BUF} breaking proto --against proto/released.binpb")))
}
