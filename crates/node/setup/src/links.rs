//! Giving a new folder the files of a damaged Store, without copying them.

use std::path::Path;
use std::{fs, io};

use quorumline_store::{MANIFEST_NAME, is_numbered_file};

/// The manifest comes last, so after a crash the new folder has either no Store or all of the old one.
pub fn link_store(from: &Path, to: &Path) -> io::Result<()> {
    for entry in fs::read_dir(from)? {
        let name = entry?.file_name();
        if name.to_str().is_some_and(is_numbered_file) {
            fs::hard_link(from.join(&name), to.join(&name))?;
        }
    }
    fs::File::open(to)?.sync_all()?;
    fs::hard_link(from.join(MANIFEST_NAME), to.join(MANIFEST_NAME))
}
