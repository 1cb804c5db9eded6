//! The Go and Python clients: their tools, generated code, lints and own tests.
//! The conformance suite, which runs them against a cluster, is among the Rust tests.

use std::fs;
use std::process::Command;

use anyhow::Result;

use crate::commands::{cargo, go, run};

const GO_CLIENT: &str = "clients/go";
const PROJECT: &str = "clients/python/pyproject.toml";
/// A copy of [`PROJECT`], made once the environment has all that it names.
const INSTALLED: &str = "target/python/installed.toml";
pub const PYTHON: &str = "target/python/bin/python";
const PROTOS: [&str; 8] = ["append", "error", "history", "lease", "log", "object", "read", "txn"];

/// Makes a Python environment under `target/`. Go fetches its modules by itself.
pub fn install_missing() -> Result<()> {
    if fs::read(INSTALLED).ok() != Some(fs::read(PROJECT)?) {
        run(Command::new("python3").args(["-m", "venv", "--clear", "target/python"]))?;
        run(&mut python("pip install --quiet --editable clients/python[dev]"))?;
        fs::copy(PROJECT, INSTALLED)?;
    }
    Ok(())
}

pub fn lint_python() -> Result<()> {
    install_missing()?;
    run(&mut python("ruff format --check --no-cache clients/python"))?;
    run(&mut python("ruff check --no-cache clients/python"))?;
    // Its tables of cities read best unformatted, so only the rules that find mistakes apply.
    run(&mut python("ruff check --no-cache --select B,F,UP scenarios testing/lab/versus"))?;
    run(&mut python(&format!(
        "mypy --config-file {PROJECT} --cache-dir target/python/mypy clients/python/src"
    )))
}

pub fn test() -> Result<()> {
    // Go would reuse an earlier result, since it does not watch the recordings, which are outside its module.
    run(&mut go(GO_CLIENT, "test -count=1 ./..."))?;
    run(&mut python("unittest discover clients/python/tests"))
}

pub fn record_and_replay() -> Result<()> {
    install_missing()?;
    run(cargo("test --package quorumline-client --lib the_recordings").env("QUORUMLINE_RECORD", "1"))?;
    let in_go = run(&mut go(GO_CLIENT, "test -count=1 -run TestRecordings ./internal/routing"));
    in_go.and(run(&mut python("unittest discover clients/python/tests --pattern test_recordings.py")))
}

/// The compiler comes in a Python package and its Go plugin in a Go module, both at pinned versions.
pub fn generate_stubs() -> Result<()> {
    install_missing()?;
    run(&mut go(
        GO_CLIENT,
        "build -o ../../target/protoc-gen-go google.golang.org/protobuf/cmd/protoc-gen-go",
    ))?;
    let mut protoc = python("grpc_tools.protoc --proto_path=proto --plugin=target/protoc-gen-go");
    protoc.args(["--python_out=clients/python/src", "--pyi_out=clients/python/src", "--go_out=clients/go"]);
    for file in PROTOS.map(|name| format!("quorumline/v1/{name}.proto")) {
        protoc.arg(format!("--go_opt=M{file}=internal/pb")).arg(file);
    }
    run(&mut protoc)
}

pub fn python(module_and_arguments: &str) -> Command {
    let mut command = Command::new(PYTHON);
    command.arg("-m").args(module_and_arguments.split(' '));
    command
}
