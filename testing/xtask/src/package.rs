//! Builds what `docs/install.md` installs.

use std::fs;
use std::process::Command;

use anyhow::Result;

use crate::commands::{cargo, run};

const OUT: &str = "target/dist";

pub fn build() -> Result<()> {
    // Static glibc, not musl: see journal/packages.md. Naming the target keeps the flag away from procedural macros.
    let target = format!("{}-unknown-linux-gnu", std::env::consts::ARCH);
    let mut build = cargo(&format!("build --release --locked --package quorumline --target {target}"));
    // By default `getrandom` looks for its system call with `dlsym`, which fails here, and then needs `/dev/urandom`.
    run(build.env("RUSTFLAGS", r#"-C target-feature=+crt-static --cfg getrandom_backend="linux_getrandom""#))?;

    let binary = format!("{OUT}/quorumline");
    _ = fs::remove_dir_all(OUT);
    fs::create_dir_all(OUT)?;
    // This program is `debug/xtask` in the same target folder.
    fs::copy(std::env::current_exe()?.with_file_name(format!("../{target}/release/quorumline")), &binary)?;

    // Each is tried, so that a machine without `dpkg-deb` still gets the wheel.
    let debian = run(Command::new("deploy/debian/build").args([&binary, OUT]));
    let wheel = ["-m", "pip", "wheel", "--quiet", "--no-deps", "--wheel-dir", OUT, "./clients/python"];
    debian.and(run(Command::new("python3").args(wheel)))
}
