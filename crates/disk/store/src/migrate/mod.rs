//! Migrates a store of formats 1 to 5 to the present format. Format 6 needs only `index::old_nodes`.
//!
//! It runs whenever such a store is opened or restored, before anything can use it:
//!
//! 1. `files::old_manifests` decodes the old manifest into today's, in memory. Frames have flags that say which fields
//!    they have, and `index::old_nodes` converts the index as it is read.
//! 2. That manifest is written, with `is_migrating` set. From then on an older release refuses the folder.
//! 3. `requests` marks where old batches end, and replaces one log segment at a time.
//! 4. A last manifest clears `is_migrating`.
//!
//! Every step leaves a store that answers correctly. So a crash loses only the step under way, and a disk without space for a
//! step does not hold up the start. Either way, the next start goes on from there.

mod requests;
#[cfg(test)]
mod tests;

use std::io::ErrorKind;

use quorumline_state::Machine;

use super::blocks::Folder;
use super::error::{Error, Result};
use super::files::Files;

/// Formats 4 and 5 had this empty file in place of `is_migrating`.
const OLD_NOTE: &str = "marking";

/// Does what is left of the migration of `files`, as far as there is space. `machine` is the one that they hold.
pub(super) fn resume(
    folder: &Folder,
    files: &mut Files,
    machine: &Machine,
    seek_interval_bytes: u64,
) -> Result<()> {
    if !files.is_migrating {
        return Ok(());
    }
    tracing::info!("migrating the store of an earlier release");
    let mut migrate = || {
        files.publish(folder)?;
        match folder.disk.remove(OLD_NOTE) {
            Err(error) if error.kind() == ErrorKind::NotFound => {}
            removed => folder.unless_full(0, removed)?,
        }
        let undelimited_to = requests::delimit(folder, files, machine, seek_interval_bytes)?;
        let mut migrated = Files { undelimited_to, is_migrating: false, ..files.clone() };
        migrated.begin_with_a_request()?;
        migrated.publish(folder).map(|()| *files = migrated)
    };
    match migrate() {
        Err(Error::OutOfSpace) => {
            tracing::warn!(
                "no room to finish the migration. The store works meanwhile, and the next start goes on"
            );
            Ok(())
        }
        result => result,
    }
}
