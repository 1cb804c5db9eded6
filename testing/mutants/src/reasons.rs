//! `survivors/` has a file for each crate with survivors: under a `[source file]`, a reason, and then, indented, the mutants
//! that it explains.

use std::collections::BTreeMap;
use std::fs;

use anyhow::{Context, Result, ensure};

use crate::build::Mutant;

pub const FOLDER: &str = "testing/mutants/survivors";
/// A reason starts with one of these. The folder's README says what each means.
const KINDS: [&str; 5] = ["same", "spare", "limit", "cost", "unseen"];

/// The kind of reason for each explained mutant, by its number. Refuses a reason for no mutant.
pub fn read(mutants: &[Mutant]) -> Result<BTreeMap<usize, &'static str>> {
    let mut explained = BTreeMap::new();
    let mut problems = Vec::new();
    for name in crate::build::MUTATED {
        let path = format!("{FOLDER}/{name}.txt");
        if !fs::exists(&path)? {
            continue;
        }
        let (mut file, mut kind) = (String::new(), None);
        for line in fs::read_to_string(&path).context(path.clone())?.lines().filter(|line| !line.is_empty()) {
            if let Some(source) = line.strip_prefix('[').and_then(|line| line.strip_suffix(']')) {
                (file, kind) = (format!("{name}/src/{source}"), None);
            } else if let Some(mutant) = line.strip_prefix("    ") {
                match (mutants.iter().position(|one| one.file == file && one.name == mutant), kind) {
                    (Some(number), Some(kind)) => drop(explained.insert(number, kind)),
                    (Some(_), None) => problems.push(format!("{file}: no reason is given for `{mutant}`")),
                    (None, _) => problems.push(format!("{file} has no mutant `{mutant}`")),
                }
            } else {
                kind = KINDS.into_iter().find(|kind| line.starts_with(&format!("{kind}: ")));
                ensure!(kind.is_some(), "{path}: `{line}` starts with none of {KINDS:?}");
            }
        }
    }
    ensure!(problems.is_empty(), "{FOLDER} is out of date:\n{}", problems.join("\n"));
    Ok(explained)
}
