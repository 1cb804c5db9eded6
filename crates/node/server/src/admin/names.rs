//! The names of the members that this replica has known.
//!
//! The log forgets a removed member's name, and a repeated `member remove` would then look like a mistyped one. Nothing else
//! depends on these names, so they are saved without a sync, and errors are ignored.

use std::fs::{self, OpenOptions};
use std::io::Write;
use std::os::unix::fs::OpenOptionsExt;
use std::path::PathBuf;
use std::sync::Arc;

use parking_lot::Mutex;
use quorumline_engine::Handle;
use quorumline_replica::consensus::Members;
use quorumline_setup::config::Config;

/// One name a line, oldest first. There is no such file while the configuration has them all.
const FILE: &str = "member-names";
const NAMES_MAX: usize = 256;

pub struct Names {
    path: PathBuf,
    known: Mutex<Vec<String>>,
}

impl Names {
    pub fn load(config: &Config) -> Self {
        let path = config.data_dir.join(FILE);
        let saved = fs::read_to_string(&path).unwrap_or_default();
        let names = Self { path, known: Mutex::default() };
        names.add(saved.lines().chain(config.members.iter().map(|member| member.name.as_str())));
        names
    }

    /// Never returns.
    pub async fn follow(self: Arc<Self>, engine: Handle) {
        let mut members = engine.watch_members();
        loop {
            let latest = members.borrow_and_update().clone();
            self.note(&latest).await;
            members.changed().await.expect("the engine's handle keeps the sender");
        }
    }

    pub async fn note(&self, members: &Members) {
        if self.add(members.list.iter().map(|member| member.name.as_str())) {
            let (path, text) = (self.path.clone(), self.known.lock().join("\n"));
            let save = move || {
                let mut file =
                    OpenOptions::new().write(true).create(true).truncate(true).mode(0o600).open(path)?;
                file.write_all(text.as_bytes())
            };
            _ = tokio::task::spawn_blocking(save).await;
        }
    }

    /// The names that none of these members has.
    pub fn former(&self, members: &Members) -> Vec<String> {
        let is_former = |name: &&String| members.list.iter().all(|member| member.name != **name);
        self.known.lock().iter().filter(is_former).cloned().collect()
    }

    /// Returns whether any was new.
    fn add<'a>(&self, names: impl Iterator<Item = &'a str>) -> bool {
        let (mut known, mut has_added) = (self.known.lock(), false);
        for name in names {
            if !known.iter().any(|it| it == name) {
                known.push(name.into());
                has_added = true;
            }
        }
        let excess = known.len().saturating_sub(NAMES_MAX);
        known.drain(..excess);
        has_added
    }
}
