//! `quorumline restore --succeed`: the state that a successor begins with. journal/succession.md has the rules.
//!
//! That is whichever reaches further, the backup or a survivor's store, followed by the requests that any survivor holds undecided.

use std::collections::BTreeSet;
use std::fs::File;
use std::io::{self, Read};
use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use clap::Args;
use quorumline_archive::Target;
use quorumline_setup::{Backup, ClusterFolder, Guesses, Membership, replay};
use quorumline_state::Cause;
use quorumline_store::{BackupContents, Trailer, backup_head};

use super::archive::{Opened, Restored, TrustArguments, is_archive};
use super::backup::{Recorded, report};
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
    /// Accept a successor without some of the older log, if the data that reaches furthest lacks it. It has all the keys.
    #[arg(long, requires = "survivors")]
    partial: bool,
    /// Go on although writes are missing, or the last values of some keys are open. Without this the command names them, saves
    /// the values in question, and stops no survivor.
    #[arg(long, requires = "survivors")]
    accept_doubts: bool,
}

/// The decided state of the old cluster, in a scratch store.
pub struct Start {
    pub restored: Restored,
    /// Those that a single backup has come with.
    pub guesses: Guesses,
    /// The last slot that it has applied, unless it is the furthest survivor's.
    pub slot: Option<u64>,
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

    /// Call it if the guesses leave something open.
    pub fn check_accepted(&self, contents: BackupContents, guesses: &Guesses, out: &Path) -> Result<()> {
        if self.accept_doubts {
            return Ok(());
        }
        report_and_save(contents, guesses, out)?;
        bail!(
            "nothing was founded, and the survivors still run, because writes are missing or in doubt. Name any other survivor or \
             newer backup that you have. To go on with the outcomes above, repeat the command with --accept-doubts"
        )
    }
}

pub fn report_and_save(contents: BackupContents, guesses: &Guesses, out: &Path) -> Result<()> {
    report(contents, guesses);
    if let Some(path) = guesses.save(out)? {
        eprintln!(
            "The values in question are in {}. Write again what you need, and then delete it.",
            path.display()
        );
    }
    Ok(())
}

impl<'a> Saved<'a> {
    pub fn open(path: &'a Path, keys: Option<Keys>, trust: &TrustArguments, old: &Path) -> Result<Self> {
        if !is_archive(path) {
            return Ok(Self::File(path, keys));
        }
        let cluster = Membership::id_of_cluster(ClusterFolder::open(old)?.cluster_name());
        Ok(Self::Archive(Opened::new(path, trust.load(keys, Some(old))?, Some(cluster))?.into()))
    }

    /// The decided state of `cluster`, in a scratch store within `out`.
    pub fn restore(&self, cluster: &str, survivors: &Survivors, target: Target, out: &Path) -> Result<Start> {
        match (self, survivors.furthest()) {
            (Self::Nowhere, None) => bail!("give a backup, or --survivors"),
            (Self::Nowhere, Some(_)) => take_furthest(survivors, None, out),
            (Self::File(path, keys), _) => restore_file(path, keys.as_ref(), cluster, survivors, out),
            (Self::Archive(archive), _) if target != Target::Latest => Ok(Start {
                restored: Restored::replay(archive, target, out)?,
                guesses: Guesses::default(),
                slot: None,
            }),
            (Self::Archive(archive), _) => restore_archive(archive, survivors, out),
        }
    }
}

fn restore_archive(archive: &Opened, survivors: &Survivors, out: &Path) -> Result<Start> {
    let (position, slot) =
        archive.end().context("it has no snapshot. If there is no backup, leave it out")?;
    if let Some(furthest) =
        survivors.furthest().filter(|it| (it.end.position, it.stored.slot()) >= (position, slot))
    {
        let taken = take_furthest(survivors, Some(archive), out)?;
        survivors.check_furthest_lacks_nothing_of("the archive", true)?;
        let end = End { whose: "the archive".into(), position, epoch: archive.last_epoch()?, history: 0 };
        return check_unused(&taken.restored, furthest, &end).map(|_| taken);
    }
    let restored = Restored::replay(archive, Target::Latest, out)?;
    let end = restored.store.with_machine(|machine| End::of("the archive".into(), machine))?;
    check_survivors(&restored, &end, survivors)?;
    survivors.check_backup_lacks_nothing(restored.contents)?;
    Ok(Start { restored, guesses: Guesses::default(), slot: Some(slot) })
}

/// A file that does not name its cluster is taken only if a survivor's log is known to be the same.
fn restore_file(
    path: &Path,
    keys: Option<&Keys>,
    cluster: &str,
    survivors: &Survivors,
    out: &Path,
) -> Result<Start> {
    let (mut plain, mut head) = (backup_key::open(File::open(path)?, keys)?, Vec::new());
    let slot = backup_head(Recorded(&mut plain, &mut head))?.slot;
    let (restored, trailer) =
        Restored::import(io::Cursor::new(head).chain(plain), path.metadata()?.len(), None, out)?;
    let Trailer { origin, .. } = &trailer;
    let (origin, guesses) = (origin.clone(), trailer.into());
    let mut end = restored.store.with_machine(|machine| End::of("the backup".into(), machine))?;
    if let Some(origin) = &origin {
        check_name(&origin.cluster, cluster)?;
        end.history = origin.history;
    }
    let (is_confirmed, taken) = match survivors.furthest().filter(|it| it.end.position >= end.position) {
        Some(furthest) => {
            let first = restored.contents.first;
            drop(restored);
            let taken = take_furthest(survivors, None, out)?;
            survivors.check_furthest_lacks_nothing_of("the backup", first < taken.restored.contents.first)?;
            (check_unused(&taken.restored, furthest, &end)?, taken)
        }
        None => {
            survivors.check_backup_lacks_nothing(restored.contents)?;
            (check_survivors(&restored, &end, survivors)?, Start { restored, guesses, slot: Some(slot) })
        }
    };
    ensure!(
        origin.is_some() || is_confirmed,
        "it does not name its cluster, as no backup by a release up to 0.3.0 does, and no survivor shows that it is of {cluster}. Give \
         a later backup, or restore it without --succeed"
    );
    Ok(taken)
}

/// `archive` is one that the furthest survivor reaches beyond.
fn take_furthest(survivors: &Survivors, archive: Option<&Opened>, out: &Path) -> Result<Start> {
    let Survivor { status, end, .. } = survivors.furthest().expect("the caller has seen one");
    eprintln!("Taking the data of {}, which reaches position {}.", status.name, end.position);
    let (restored, trailer) =
        survivors.read_backup(|backup| Restored::import(backup, status.disk_bytes, archive, out))?;
    check_survivors(&restored, end, survivors)?;
    survivors.check_furthest_lacks_nothing()?;
    Ok(Start { restored, guesses: trailer.into(), slot: None })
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

/// Applies the requests that the store lacks, and adds them to the `guesses`. The lost majority may have given the next positions to
/// other entries, so they get those that `plan` begins with, and it moves on past them. Returns the keys that the archive's later
/// restrictions must spare.
///
/// The guesses that the store has come with no longer say in which slots they were. So no others can be put among them.
pub fn add_guesses(
    (restored, slot): (&Restored, Option<u64>),
    guesses: &mut Guesses,
    survivors: &Survivors,
    plan: &mut Backup,
) -> Result<BTreeSet<Bytes>> {
    let (store, first_position) = (&restored.store, plan.first_position);
    let history = quorumline_state::History { id: rand::random(), ..plan.history };
    let jump = || {
        ensure!(
            guesses.lines.is_empty(),
            "it ends with one survivor's guessed writes, and the other survivors hold further ones, which may be older and would \
             overwrite them. Start the replica that it was taken from, add that to --survivors, and leave this file out. If that \
             replica is gone, list the others' writes with `backup --stale`, stop them, and give --no-survivors"
        );
        store
            .with_machine(|machine| machine.check_revision_jump(history.began_at_micros, first_position))??;
        Ok(store.begin_history(history, Cause::Guess { first_position }, None)?)
    };
    let report = replay(store, survivors.salvage(slot), restored.later(), jump)?;
    plan.first_position +=
        MICROS_PER_GUESSED_ENTRY * (store.head().position + 2).saturating_sub(first_position);
    guesses.lines.extend(report.lines);
    guesses.doubts.notes.extend(report.doubts.notes);
    guesses.doubts.values.extend(report.doubts.values);
    Ok(report.spared)
}
