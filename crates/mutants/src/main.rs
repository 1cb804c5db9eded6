//! Plants mutants in the given source files, in place, and prints one line for each. Run it in a copy
//! of the tree; `journal/mutation.md` has the whole recipe.
//!
//! A build of the simulator costs far more than the seeds that kill most mutants. So all mutants go
//! into one build, and each run brings one of them to life.

mod plant;

use std::collections::BTreeSet;
use std::fs;
use std::path::PathBuf;

use anyhow::{Context, Result};

fn main() -> Result<()> {
    let (mut count, mut roots) = (0, BTreeSet::new());
    for path in std::env::args_os().skip(1).map(PathBuf::from) {
        let source = fs::read_to_string(&path).with_context(|| format!("reading {}", path.display()))?;
        let (mutated, mutants) = plant::plant(&source, count)?;
        for mutant in mutants {
            println!("{count} {}:{mutant}", path.display());
            count += 1;
        }
        fs::write(&path, mutated)?;
        let root = path.ancestors().find(|folder| folder.ends_with("src"));
        roots.insert(root.context("name only files under a crate's src/")?.to_owned());
    }
    for root in roots {
        fs::write(root.join("switch.rs"), include_str!("switch.rs"))?;
        let lib = fs::read_to_string(root.join("lib.rs"))?;
        fs::write(root.join("lib.rs"), lib + "#[allow(dead_code)]\nmod switch;\n")?;
    }
    Ok(())
}
