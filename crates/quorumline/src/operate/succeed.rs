//! `quorumline restore --succeed`: the state that a successor begins with. journal/succession.md has the rules.
//!
//! That is whichever reaches further, the backup or a survivor's store, followed by the requests that any survivor holds undecided.

use std::fs::File;
use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use clap::Args;
use quorumline_archive::Target;
use quorumline_setup::{Backup, ClusterFolder, Guesses, Membership};
use quorumline_state::Cause;
use quorumline_store::{Store, Trailer};

use super::archive::{Opened, Restored, TrustArguments, is_archive};
use super::backup_key::{self, Keys};
use super::kinship::{Base, End, check_name};
use super::survivors::{Survivor, Survivors};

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
    /// Accept a furthest survivor that is still fetching the older log. The successor then has the keys, but not that log.
    #[arg(long, requires = "survivors")]
    partial: bool,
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
            self.partial,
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

    /// The decided state of `cluster`, in a scratch store within `out`, and the guesses that a single backup has come with.
    pub fn restore(
        &self,
        cluster: &str,
        survivors: &Survivors,
        target: Target,
        out: &Path,
    ) -> Result<(Restored, Vec<String>)> {
        match (self, survivors.furthest()) {
            (Self::Nowhere, None) => bail!("give a backup, or --survivors"),
            (Self::Nowhere, Some(_)) => take_furthest(survivors, None, out),
            (Self::File(path, keys), _) => restore_file(path, keys.as_ref(), cluster, survivors, out),
            (Self::Archive(archive), _) if target != Target::Latest => {
                Ok((Restored::replay(archive, target, out)?, Vec::new()))
            }
            (Self::Archive(archive), _) => restore_archive(archive, survivors, out),
        }
    }
}

fn restore_archive(archive: &Opened, survivors: &Survivors, out: &Path) -> Result<(Restored, Vec<String>)> {
    let (position, slot) =
        archive.end().context("it has no snapshot. If there is no backup, leave it out")?;
    if let Some(furthest) =
        survivors.furthest().filter(|it| (it.end.position, it.stored.slot()) >= (position, slot))
    {
        let taken = take_furthest(survivors, Some(archive), out)?;
        let end = End { whose: "the archive".into(), position, epoch: archive.last_epoch()?, history: 0 };
        return check_unused(&taken.0, furthest, &end).map(|_| taken);
    }
    let restored = Restored::replay(archive, Target::Latest, out)?;
    let end = restored.store.with_machine(|machine| End::of("the archive".into(), machine))?;
    check_survivors(&restored, &end, survivors).map(|_| (restored, Vec::new()))
}

/// A file that does not name its cluster is taken only if a survivor's log is known to be the same.
fn restore_file(
    path: &Path,
    keys: Option<&Keys>,
    cluster: &str,
    survivors: &Survivors,
    out: &Path,
) -> Result<(Restored, Vec<String>)> {
    let plain = backup_key::open(File::open(path)?, keys)?;
    let (restored, Trailer { guesses, origin }) = Restored::import(plain, path.metadata()?.len(), None, out)?;
    let mut end = restored.store.with_machine(|machine| End::of("the backup".into(), machine))?;
    if let Some(origin) = &origin {
        check_name(&origin.cluster, cluster)?;
        end.history = origin.history;
    }
    let (is_confirmed, taken) = match survivors.furthest().filter(|it| it.end.position >= end.position) {
        Some(furthest) => {
            drop(restored);
            let taken = take_furthest(survivors, None, out)?;
            (check_unused(&taken.0, furthest, &end)?, taken)
        }
        None => (check_survivors(&restored, &end, survivors)?, (restored, guesses)),
    };
    ensure!(
        origin.is_some() || is_confirmed,
        "it does not name its cluster, as no backup by a release up to 0.3.0 does, and no survivor shows that it is of {cluster}. Give \
         a later backup, or restore it without --succeed"
    );
    Ok(taken)
}

/// `archive` is one that the furthest survivor reaches beyond.
fn take_furthest(
    survivors: &Survivors,
    archive: Option<&Opened>,
    out: &Path,
) -> Result<(Restored, Vec<String>)> {
    let Survivor { status, end, .. } = survivors.furthest().expect("the caller has seen one");
    eprintln!("Taking the data of {}, which reaches position {}.", status.name, end.position);
    let (restored, trailer) =
        survivors.read_backup(|backup| Restored::import(backup, status.disk_bytes, archive, out))?;
    check_survivors(&restored, end, survivors).map(|_| (restored, trailer.guesses))
}

/// Fails unless the state that ends at `end` goes on from each survivor's. Returns whether any is known to have the same log.
fn check_survivors(restored: &Restored, end: &End, survivors: &Survivors) -> Result<bool> {
    restored.store.with_machine(|machine| {
        survivors
            .ends()
            .try_fold(false, |is_same, it| Ok(Base { machine, end }.check_continues(it)? | is_same))
    })?
}

/// Fails if the `backup` has entries that the furthest survivor lacks. Returns whether it is known to have the same log.
fn check_unused(restored: &Restored, furthest: &Survivor, backup: &End) -> Result<bool> {
    restored.store.with_machine(|machine| match (Base { machine, end: &furthest.end }) {
        base if base.has_given_up(&furthest.status.cluster, backup.position) => Ok(false),
        base => base.check_includes(backup),
    })?
}

/// Applies the requests that the store lacks, and returns a line for each. The lost majority may have given the next positions to
/// other entries, so they get those that `plan` begins with, and it moves on past them.
///
/// The `earlier` guesses, which the store has come with, no longer say in which slots they were. So no others can be put among them.
pub fn add_guesses(
    store: &Store,
    earlier: &[String],
    survivors: &Survivors,
    plan: &mut Backup,
) -> Result<Vec<String>> {
    let requests = store.with_machine(|machine| survivors.undecided(machine))??;
    if requests.is_empty() {
        return Ok(Vec::new());
    }
    ensure!(
        earlier.is_empty(),
        "it ends with one survivor's guessed writes, and the other survivors hold further ones, which may be older and would \
         overwrite them. Start the replica that it was taken from, add that to --survivors, and leave this file out. If that \
         replica is gone, list the others' writes with `backup --stale`, stop them, and give --no-survivors"
    );
    let (history, first_position) =
        (quorumline_state::History { id: rand::random(), ..plan.history }, plan.first_position);
    store.with_machine(|machine| machine.check_revision_jump(history.began_at_micros, first_position))??;
    store.begin_history(history, Cause::Guess { first_position }, None)?;
    let guesses = Guesses::apply(store, requests).context("cannot apply a survivor's append")?;
    plan.first_position += MICROS_PER_GUESSED_ENTRY * (store.head().position + 2 - first_position);
    Ok(guesses.lines)
}
