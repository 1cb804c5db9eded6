//! Copies the tree, plants every mutant in the copy, and builds the tests and the simulator there.

use std::fs;
use std::path::Path;
use std::process::{Command, Stdio};

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};

use crate::plant::plant;

pub const MUTATED: [&str; 6] = ["agreement", "state", "disk", "budget", "wal", "store"];
/// The crates whose tests judge the mutants, beside the mutated crates' own.
const JUDGING: [&str; 3] = ["replica", "fuzz", "sim"];
/// The tests' own apparatus, which no server runs.
const SPARED: [&str; 4] = ["/tests", "/testing.rs", "disk/src/simulated.rs", "disk/src/contents.rs"];
const TREE: &str = "target/mutants/tree";
const LIST: &str = "mutants.json";

#[derive(Serialize, Deserialize)]
pub struct Mutant {
    pub file: String,
    pub line: usize,
    pub name: String,
}

/// Leaves in `built` all that judging needs, so that it can go on on other machines.
pub fn build(built: &Path) -> Result<()> {
    let mutants = copy_and_plant()?;
    remove_departed(Path::new("crates"))?;
    remove_departed(Path::new("testing"))?;
    if built.exists() {
        fs::remove_dir_all(built)?;
    }
    fs::create_dir_all(built.join("tests"))?;
    fs::write(built.join(LIST), serde_json::to_vec(&mutants)?)?;

    let mut cargo = Command::new(env!("CARGO"));
    cargo.args("test --no-run --profile sim --message-format json-render-diagnostics".split(' '));
    cargo.args(MUTATED.iter().chain(&JUDGING).map(|name| format!("--package=quorumline-{name}")));
    cargo.current_dir(TREE).env("CARGO_TARGET_DIR", "target").env("RUSTFLAGS", "-Awarnings -Cstrip=symbols");
    for line in output(&mut cargo)?.lines() {
        let artifact: serde_json::Value = serde_json::from_str(line)?;
        let (Some(program), Some(name)) =
            (artifact["executable"].as_str(), artifact["target"]["name"].as_str())
        else {
            continue;
        };
        if artifact["profile"]["test"] == false {
            fs::copy(program, built.join(name))?;
        } else {
            fs::copy(program, built.join("tests").join(name))?;
        }
    }
    Ok(())
}

/// In the order of their numbers.
pub fn mutants(built: &Path) -> Result<Vec<Mutant>> {
    let list = fs::read(built.join(LIST)).with_context(|| format!("no build in {}", built.display()))?;
    Ok(serde_json::from_slice(&list)?)
}

fn copy_and_plant() -> Result<Vec<Mutant>> {
    let mut mutants = Vec::new();
    let files = output(Command::new("git").args(["ls-files", "--cached", "--others", "--exclude-standard"]))?;
    let mut files: Vec<_> = files.lines().filter(|file| Path::new(file).is_file()).collect();
    files.sort_unstable();
    for path in files {
        // A mutant's file is named from its crate's folder on: `crates/core/state/src/lib.rs` is `state/src/lib.rs`.
        let file =
            path.strip_prefix("crates/").and_then(|rest| rest.split_once('/')).map_or(path, |(_, file)| file);
        let is_mutated = MUTATED.iter().any(|name| file.starts_with(&format!("{name}/src/")));
        if !is_mutated || SPARED.iter().any(|part| file.contains(part)) {
            write_if_changed(path, &fs::read(path)?)?;
            continue;
        }
        let (mut source, planted) =
            plant(&fs::read_to_string(path)?, mutants.len()).context(path.to_owned())?;
        mutants.extend(planted.into_iter().map(|one| Mutant {
            file: file.into(),
            line: one.line,
            name: one.name,
        }));
        if let Some(root) = path.strip_suffix("/lib.rs") {
            source += "mod switch;\n";
            write_if_changed(&format!("{root}/switch.rs"), include_bytes!("switch.rs"))?;
        }
        write_if_changed(path, source.as_bytes())?;
    }
    Ok(mutants)
}

fn remove_departed(folder: &Path) -> Result<()> {
    for entry in fs::read_dir(Path::new(TREE).join(folder))? {
        let entry = entry?;
        let original = folder.join(entry.file_name());
        match (entry.file_type()?.is_dir(), original.exists() || original.ends_with("switch.rs")) {
            (true, true) => remove_departed(&original)?,
            (true, false) => fs::remove_dir_all(entry.path())?,
            (false, true) => {}
            (false, false) => fs::remove_file(entry.path())?,
        }
    }
    Ok(())
}

/// Cargo builds again whatever was touched.
fn write_if_changed(path: &str, contents: &[u8]) -> Result<()> {
    let path = Path::new(TREE).join(path);
    if !fs::read(&path).is_ok_and(|old| old == contents) {
        fs::create_dir_all(path.parent().expect("it is in the tree"))?;
        fs::write(path, contents)?;
    }
    Ok(())
}

pub fn output(command: &mut Command) -> Result<String> {
    let output =
        command.stderr(Stdio::inherit()).output().with_context(|| format!("cannot start {command:?}"))?;
    ensure!(output.status.success(), "{command:?} failed");
    Ok(String::from_utf8(output.stdout)?)
}
