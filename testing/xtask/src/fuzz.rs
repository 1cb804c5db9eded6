//! Coverage-guided fuzzing, with `cargo-fuzz` on the stable toolchain. The targets are in `testing/fuzz`.

use std::path::Path;
use std::process::{Command, Stdio};
use std::{env, fs};

use anyhow::{Context, Result, ensure};
use clap::Args;

use crate::commands::{cargo, run};

const FOLDER: &str = "target/fuzz";

#[derive(Args)]
pub struct Arguments {
    /// Which to run, one after another [default: all]
    targets: Vec<String>,
    /// For each target. A later run goes on from the inputs that this one has found.
    #[arg(long, default_value_t = 60)]
    seconds: u32,
    /// Run one saved input again, and nothing else.
    #[arg(long, value_name = "FILE", requires = "targets")]
    replay: Option<String>,
}

pub fn fuzz(Arguments { targets, seconds, replay }: Arguments) -> Result<()> {
    let program = build()?;
    // Given no target, it names them all and exits, which libFuzzer records as a crash in the working folder.
    let mut listing = Command::new(fs::canonicalize(&program)?);
    let names = String::from_utf8(listing.current_dir(FOLDER).stderr(Stdio::null()).output()?.stdout)?;
    let all: Vec<_> = names.lines().map(String::from).collect();
    ensure!(targets.iter().all(|target| all.contains(target)), "the targets are: {}", all.join(" "));
    for target in if targets.is_empty() { all } else { targets } {
        let corpus = format!("{FOLDER}/corpus/{target}");
        fs::create_dir_all(&corpus)?;
        let mut fuzzer = Command::new(&program);
        fuzzer.env("FUZZ_TARGET", &target).arg(replay.as_ref().unwrap_or(&corpus));
        fuzzer.args(["-timeout=10", "-len_control=0", "-max_len=2048", "-print_funcs=0"]);
        fuzzer.args([format!("-max_total_time={seconds}"), format!("-artifact_prefix={FOLDER}/{target}-")]);
        run(&mut fuzzer)
            .with_context(|| format!("to see it again: cargo xtask fuzz {target} --replay FILE"))?;
    }
    Ok(())
}

fn build() -> Result<String> {
    let tool = format!("{FOLDER}/bin/cargo-fuzz");
    if !Path::new(&tool).exists() {
        run(&mut cargo(&format!("install cargo-fuzz@0.13.2 --locked --root {FOLDER}")))?;
    }
    let host = String::from_utf8(Command::new("rustc").args(["--print", "host-tuple"]).output()?.stdout)?;
    let host = host.trim();
    // Our code has no `unsafe` for a sanitizer to watch, and doing without one needs no nightly compiler.
    let options = "--features libfuzzer-sys --sanitizer none --no-cfg-fuzzing --codegen-units 16";
    let arguments =
        format!("fuzz build guided --fuzz-dir testing/fuzz --target-dir {FOLDER} --target {host} {options}");
    let path = format!("{}/{FOLDER}/bin:{}", env::current_dir()?.display(), env::var("PATH")?);
    run(cargo(&arguments).env("PATH", path))?;
    Ok(format!("{FOLDER}/{host}/release/guided"))
}
