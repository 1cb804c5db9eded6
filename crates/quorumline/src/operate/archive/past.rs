//! The keys as an archive has them at one point, for a rollback.

use std::path::Path;

use anyhow::{Context, Result};
use clap::Args;
use quorumline_client::{Client, Entry, Past};
use quorumline_service::pages::to_api_with_meta;

use super::restore::{Opened, Restored, target_of};
use super::scratch::Place;
use super::trust::TrustArguments;
use crate::client::Target;
use crate::operate::backup_key::KeyArgument;

const PAGE_BYTES: usize = 4 << 20;

#[derive(Args)]
#[command(next_help_heading = "Archive")]
pub struct PastArguments {
    #[command(flatten)]
    key: KeyArgument,
    #[command(flatten)]
    trust: TrustArguments,
}

pub struct PastKeys {
    restored: Restored,
}

impl PastArguments {
    /// Replays the archive into a temporary folder.
    pub async fn replay(&self, path: &Path, to: Past, target: &Target, client: &Client) -> Result<PastKeys> {
        let trust = self.trust.load(self.key.load()?, target.credentials_folder())?;
        client.ready().await?;
        let (archive, cluster) = (path.to_owned(), client.session().cluster);
        let replay = move || {
            let archive = Opened::new(&archive, trust, Some(cluster))?;
            let restored = Restored::replay_in(&archive, target_of(Some(to)), Place::temporary()?)?;
            anyhow::Ok(PastKeys { restored })
        };
        tokio::task::spawn_blocking(replay).await?.with_context(|| format!("cannot use {}", path.display()))
    }
}

impl PastKeys {
    pub fn position(&self) -> u64 {
        self.restored.contents.position
    }

    /// The position up to which the archive knows every purge.
    pub fn purges_known_to(&self) -> u64 {
        self.restored.later.position().max(self.position())
    }

    /// Gives each key's entry. One that the archive knows to be purged later says so.
    pub fn for_each(&self, prefix: &str, mut take: impl FnMut(Entry)) -> Result<()> {
        let (Restored { store, later, .. }, mut after) = (&self.restored, None::<bytes::Bytes>);
        loop {
            let page = store.list(prefix.as_bytes(), after.as_deref(), None, usize::MAX, PAGE_BYTES)?;
            for entry in page.entries.iter().map(to_api_with_meta) {
                let purged_by = Some(later.purge_of(entry.key_bytes())).filter(|at| *at > entry.position);
                take(Entry { purged_by: purged_by.unwrap_or(entry.purged_by), ..entry });
            }
            if !page.more {
                return Ok(());
            }
            after = page.last_key;
        }
    }
}
