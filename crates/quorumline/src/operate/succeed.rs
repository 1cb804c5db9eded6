//! `quorumline restore --succeed`: the state that a successor begins with. journal/succession.md has the rules.
//!
//! That is whichever reaches further, the backup or a survivor's store, followed by the requests that any survivor holds undecided.

use std::fs::File;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use clap::Args;
use quorumline_archive::{Target, apply};
use quorumline_setup::{Backup, ClusterFolder, Guesses, Membership};
use quorumline_state::Cause;
use quorumline_store::{BackupContents, Store};

use super::archive::{Opened, Restored, TrustArguments, is_archive};
use super::backup_key::{self, Keys};
use super::survivors::Survivors;

/// Revisions go on from the time in ticks of 10 µs, and a restore wants the clock to have gained twice their lead.
const MICROS_PER_GUESSED_ENTRY: u64 = 30;

#[derive(Args)]
#[command(next_help_heading = "Succession")]
#[group(id = "succession")]
pub struct Options {
    /// Found the old cluster's successor. Followers and clients whose addresses lead to it go over without a restart, and old
    /// replicas that learn of it stop for good. Never for a rehearsal or a staging copy.
    #[arg(long, requires_all = ["keep_authority", "old_cluster_stopped"], conflicts_with = "name")]
    pub succeed: bool,
    /// States that no majority of the old cluster runs, or ever will again.
    #[arg(long, requires = "succeed")]
    old_cluster_stopped: bool,
    /// The client addresses of all old replicas that still run. Their appends are taken over, unless --to is given, and they
    /// are stopped.
    #[arg(long, value_name = "HOST:PORT,...", value_delimiter = ',', requires = "succeed")]
    survivors: Vec<String>,
    /// States that no old replica has anything beyond the backup.
    #[arg(long, requires = "succeed", conflicts_with = "survivors")]
    no_survivors: bool,
    /// Accept a survivor whose data no majority has confirmed since it started. Nothing then shows whether its disk is old, or
    /// from a clone of the cluster.
    #[arg(long, requires = "survivors")]
    unverified: bool,
}

/// Where the old cluster's data is kept, besides at the survivors.
pub enum Saved<'a> {
    Nowhere,
    File(&'a Path, Option<Keys>),
    Archive(Box<Opened>),
}

impl Options {
    pub fn ask_survivors(&self, old: &ClusterFolder, is_open: bool, target: Target) -> Result<Survivors> {
        ensure!(
            !self.survivors.is_empty() || self.no_survivors || target != Target::Latest,
            "replicas that are left may have acknowledged appends that the backup lacks: name them all with --survivors, or \
             give --no-survivors"
        );
        let quorumline_transport::Credentials { authority, certificate, key } = old.issue_root()?;
        let credentials = quorumline_client::Credentials { authority, certificate, key, folder: None };
        Survivors::ask(
            &self.survivors,
            old.cluster_name(),
            (!is_open).then_some(credentials),
            self.unverified,
        )
    }
}

impl<'a> Saved<'a> {
    pub fn open(path: &'a Path, keys: Option<Keys>, trust: &TrustArguments, old: &Path) -> Result<Self> {
        if !is_archive(path) {
            return Ok(Self::File(path, keys));
        }
        let cluster = Membership::id_of_cluster(ClusterFolder::open(old)?.cluster_name());
        Ok(Self::Archive(Opened::new(path, trust.load(keys, Some(old))?, Some(cluster))?.into()))
    }

    fn end(&self) -> Result<u64> {
        Ok(match self {
            Self::Nowhere => 0,
            Self::File(path, keys) => {
                BackupContents::read(backup_key::open(File::open(path)?, keys.as_ref())?)?.position
            }
            Self::Archive(archive) => archive.end(),
        })
    }

    /// The decided state, in a scratch store within `out`, and the guesses that a single backup has come with.
    pub fn restore(
        &self,
        survivors: &Survivors,
        target: Target,
        out: &Path,
    ) -> Result<(Restored, Vec<String>)> {
        let end = self.end()?;
        let furthest = survivors.furthest().filter(|it| it.position >= end && target == Target::Latest);
        match (furthest, self) {
            (Some(survivor), _) => {
                eprintln!(
                    "Taking the data of {}, which reaches position {}.",
                    survivor.name, survivor.position
                );
                let archive = if let Self::Archive(archive) = self { Some(&**archive) } else { None };
                survivors.read_backup(|backup| Restored::import(backup, survivor.disk_bytes, archive, out))
            }
            (None, Self::Archive(archive)) => Ok((Restored::replay(archive, target, out)?, Vec::new())),
            (None, Self::File(path, keys)) => {
                let plain = backup_key::open(File::open(path)?, keys.as_ref())?;
                Restored::import(plain, path.metadata()?.len(), None, out)
            }
            (None, Self::Nowhere) => anyhow::bail!("give a backup, or --survivors"),
        }
    }
}

/// Applies the requests that the store lacks, and returns a line for each. The lost majority may have given the next positions to
/// other entries, so they get those that `plan` begins with, and it moves on past them.
pub fn add_guesses(store: &Store, survivors: &Survivors, plan: &mut Backup) -> Result<Vec<String>> {
    let requests = store.with_machine(|machine| survivors.undecided(machine))??;
    if requests.is_empty() {
        return Ok(Vec::new());
    }
    let (history, first_position) =
        (quorumline_state::History { id: rand::random(), ..plan.history }, plan.first_position);
    store.with_machine(|machine| machine.check_revision_jump(history.began_at_micros, first_position))??;
    store.begin_history(history, Cause::Guess { first_position }, None)?;
    let mut guesses = Guesses::default();
    for command in requests {
        let command = [command];
        guesses.add(&command, apply(store, None, &command).context("cannot apply a survivor's append")?);
    }
    plan.first_position += MICROS_PER_GUESSED_ENTRY * (store.head().position + 2 - first_position);
    Ok(guesses.lines)
}
