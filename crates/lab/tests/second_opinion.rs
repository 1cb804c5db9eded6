//! Porcupine judges the keyed operations of a real run, independently of the lab's own checker.

use std::process::{Command, Output};

const CRATE: &str = env!("CARGO_MANIFEST_DIR");

#[track_caller]
fn succeed(command: &mut Command) -> String {
    let Output { status, stdout, stderr } = command.output().expect("the lab and Go must both be there");
    let printed = String::from_utf8_lossy(&stdout).into_owned();
    assert!(status.success(), "{command:?}: {printed}{}", String::from_utf8_lossy(&stderr));
    printed
}

#[test]
fn a_run_with_pauses_and_kills_is_linearizable() {
    let out = tempfile::tempdir().unwrap();
    let scenario = format!("{CRATE}/../../scenarios/ci/processes.toml");
    succeed(
        Command::new(env!("CARGO_BIN_EXE_quorumline-lab")).args(["run", &scenario, "--out"]).arg(out.path()),
    );

    let history = out.path().join("history.jsonl");
    let opinion =
        succeed(Command::new("go").args(["run", "."]).arg(history).current_dir(format!("{CRATE}/porcupine")));
    let operations: usize = opinion.split(' ').nth(1).unwrap().parse().unwrap();
    assert!(operations > 100, "too few to mean anything: {opinion}");
}
