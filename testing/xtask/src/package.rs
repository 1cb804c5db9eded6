//! Builds what `docs/install.md` installs.

use std::fs;
use std::path::{Path, PathBuf, absolute};
use std::process::Command;

use anyhow::{Context, Result, ensure};

use crate::commands::{cargo, run};

const OUT: &str = "target/dist";
const TRAINING: &str = "target/training";

/// The lab's runs whose counts guide the compiler. Code that none of them reaches is optimised for size.
const RUNS: &[&str] = &[
    "scenarios/training.toml --set storage.retained_bytes=40000000",
    "scenarios/one-room.toml --duration 6 --load 0.3 --stock-client",
    "scenarios/ci/followers.toml",
];

pub fn build(is_plain: bool) -> Result<()> {
    let guidance = if is_plain {
        None
    } else {
        let counts = train().context("cannot train the compiler; `--plain` packages without that")?;
        Some(format!("-Cprofile-use={}", counts.display()))
    };
    let (built, binary) = (compile(guidance.as_deref())?, format!("{OUT}/quorumline"));
    _ = fs::remove_dir_all(OUT);
    fs::create_dir_all(OUT)?;
    fs::copy(built, &binary)?;

    // Each is tried, so that a machine without `dpkg-deb` still gets the wheel.
    let debian = run(Command::new("deploy/debian/build").args([&binary, OUT]));
    let wheel = ["-m", "pip", "wheel", "--quiet", "--no-deps", "--wheel-dir", OUT, "./clients/python"];
    debian.and(run(Command::new("python3").args(wheel)))
}

/// Returns the static binary.
fn compile(flag: Option<&str>) -> Result<PathBuf> {
    // Static glibc, not musl: see journal/packages.md. Naming the target keeps the flags away from procedural macros.
    let mut build = cargo(&format!("build --release --locked --package quorumline --target {}", target()));
    // By default `getrandom` looks for its system call with `dlsym`, which fails here, and then needs `/dev/urandom`.
    let flags = ["-Ctarget-feature=+crt-static", r#"--cfg=getrandom_backend="linux_getrandom""#];
    run(build.env("CARGO_ENCODED_RUSTFLAGS", Vec::from_iter(flags.into_iter().chain(flag)).join("\x1f")))?;
    // This program is `debug/xtask` in the same target folder.
    Ok(std::env::current_exe()?.with_file_name(format!("../{}/release/quorumline", target())))
}

fn target() -> String {
    format!("{}-unknown-linux-gnu", std::env::consts::ARCH)
}

/// Runs an instrumented binary in the lab, and returns the file of its counts. See `journal/less-processor.md`.
fn train() -> Result<PathBuf> {
    let (merger, folder) = (llvm_profdata()?, absolute(TRAINING)?);
    _ = fs::remove_dir_all(&folder);
    let (instrumented, raw) = (compile(Some("-Cprofile-generate"))?, folder.join("raw"));
    for arguments in RUNS {
        let mut lab = cargo(&format!(
            "run --locked --profile sim --package quorumline-lab -- run {arguments} --graceful-end"
        ));
        lab.arg("--binary").arg(&instrumented).arg("--out").arg(folder.join("run"));
        run(lab.env("LLVM_PROFILE_FILE", raw.join("%m.profraw")))?;
    }
    let counts = folder.join("counts.profdata");
    run(Command::new(merger).arg("merge").arg("--output").args([&counts, &raw]))?;
    Ok(counts)
}

/// The one that matches the compiler.
fn llvm_profdata() -> Result<PathBuf> {
    let root = Command::new("rustc").args(["--print", "sysroot"]).output()?;
    ensure!(root.status.success(), "rustc does not say where it is installed");
    let tool = format!("lib/rustlib/{}/bin/llvm-profdata", target());
    let tool = Path::new(str::from_utf8(&root.stdout)?.trim_end()).join(tool);
    if !tool.exists() {
        run(Command::new("rustup").args(["component", "add", "llvm-tools"]))?;
    }
    Ok(tool)
}
