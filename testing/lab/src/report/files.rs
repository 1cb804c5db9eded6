//! Writes a run's report to its folder, and reads it back.

use std::path::Path;

use anyhow::{Context, Result};

use super::{HISTORY_FILE, HTML_FILE, JSON_FILE, Report, html};
use crate::history::History;

/// Checks and measures the history in a run's folder, and writes the reports beside it.
pub fn conclude(folder: &Path) -> Result<Report> {
    let report = Report::of(&History::read(&folder.join(HISTORY_FILE))?);
    report.write(folder)?;
    Ok(report)
}

/// Removes what an earlier run left in the folder, so that it cannot pass for the result of one that fails.
pub fn forget(folder: &Path) {
    for name in [HISTORY_FILE, JSON_FILE, HTML_FILE] {
        let _ = std::fs::remove_file(folder.join(name));
    }
}

impl Report {
    pub fn read(folder: &Path) -> Result<Report> {
        let path = folder.join(JSON_FILE);
        let text = std::fs::read_to_string(&path).with_context(|| {
            format!("cannot read {}: name the --out folder of a finished run", path.display())
        })?;
        serde_json::from_str(&text).with_context(|| {
            format!("{} is not a report of this lab: make it again with `check --out`", path.display())
        })
    }

    pub fn write(&self, folder: &Path) -> Result<()> {
        let files = [(JSON_FILE, serde_json::to_string_pretty(self)? + "\n"), (HTML_FILE, html::page(self))];
        std::fs::create_dir_all(folder)
            .and_then(|()| files.iter().try_for_each(|(name, text)| std::fs::write(folder.join(name), text)))
            .with_context(|| format!("cannot write the reports into {}", folder.display()))
    }
}
