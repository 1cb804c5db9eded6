//! `quorumline migrate`: the step that lets this release start on the folders of a stopped cluster of 0.3.0 or earlier.

use std::path::PathBuf;

use anyhow::{Context, Result};
use clap::Args;
use quorumline_migrate::{Folder, Outcome};
use quorumline_version::ClusterVersion;

#[derive(Args)]
pub struct Arguments {
    /// The data folder of a stopped replica or follower.
    #[arg(value_name = "DIR", required = true)]
    folders: Vec<PathBuf>,
}

pub fn run(Arguments { folders }: Arguments) -> Result<()> {
    let failure = |path: &PathBuf| format!("cannot migrate {}", path.display());
    // Check every path first, so that a mistyped one changes nothing.
    let found = folders.iter().map(|path| Folder::find(path).with_context(|| failure(path)));
    let mut is_any_old = false;
    for (path, folder) in folders.iter().zip(found.collect::<Result<Vec<_>>>()?) {
        let (outcome, path) = (folder.migrate().with_context(|| failure(path))?, path.display());
        is_any_old |= !matches!(outcome, Outcome::NotNeeded);
        match outcome {
            Outcome::Migrated => eprintln!("{path} is migrated."),
            Outcome::NotNeeded => eprintln!("{path} needs no migration."),
            Outcome::Damaged(damage) => {
                eprintln!("{path} is migrated, but its store must be repaired from other nodes: {damage}")
            }
        }
    }
    if is_any_old {
        eprintln!(
            "Migrate the other replicas and followers too, and start them. Once a majority of the replicas is up, it finishes \
             the commands that were under way, and raises the cluster version to {}. It takes no appends until then.",
            ClusterVersion::OLDEST
        );
    }
    Ok(())
}
