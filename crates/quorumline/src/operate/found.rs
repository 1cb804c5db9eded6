//! `quorumline init` and `quorumline restore`, which differ only in what the log begins with.

use std::fs::File;
use std::io::{self, Read};
use std::path::{Path, PathBuf};
use std::sync::OnceLock;
use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Context, Result};
use clap::Args;
use quorumline_client::Past;
use quorumline_setup::config::Contact;
use quorumline_setup::{
    Backup, ClusterFolder, Founding, Guesses, Issuer, Issuing, LeaseChoice, check_new_addresses,
    parse_lifetime,
};
use quorumline_state::OldLeases;
use quorumline_state::limits::GRANTED_TTL_MS_MAX;
use quorumline_store::BackupContents;

use super::archive::{Opened, Restored, TrustArguments, is_archive, target_of};
use super::backup::Recorded;
use super::backup_key::{self, KeyArgument, Keys};
use super::succeed::{self, Saved, Start, report_and_save};

pub const MEMBER_SYNTAX: &str = "NAME=PEER_ADDRESS,CLIENT_ADDRESS";

#[derive(Args)]
pub struct Arguments {
    /// A new or empty folder, which gets one folder for each member.
    #[arg(long, value_name = "DIR")]
    out: PathBuf,
    /// A member, and the HOST:PORT at which peers (UDP) and clients (TCP) reach it. Repeat it for each.
    #[arg(long = "member", value_name = MEMBER_SYNTAX, value_parser = parse_member, required = true)]
    members: Vec<Contact>,
    /// What to call the cluster.
    #[arg(long, default_value = "quorumline")]
    name: String,
    /// Serve clients without TLS, and give them every right.
    #[arg(long)]
    open: bool,
    /// A further name by which clients reach every member, such as a load balancer's. Repeat it for each.
    #[arg(long = "host", value_name = "HOST")]
    hosts: Vec<String>,
    /// How long certificates are valid, such as 90d or 12h [default: 365d]
    #[arg(long, value_name = "DURATION", value_parser = parse_lifetime)]
    lifetime: Option<Duration>,
    /// Issue them with your organisation's authority: a folder with authority.pem and authority.key, or tls.crt and tls.key.
    #[arg(long, value_name = "DIR")]
    authority: Option<PathBuf>,
}

impl Arguments {
    fn contacts(&self) -> Vec<Contact> {
        self.members.iter().zip(1..).map(|(member, id)| Contact { id, ..member.clone() }).collect()
    }
}

#[derive(Args)]
pub struct Restore {
    /// What `quorumline backup` wrote: a file, or the folder or s3://BUCKET/PREFIX of an archive.
    #[arg(value_name = "BACKUP", required_unless_present = "survivors")]
    file: Option<PathBuf>,
    /// For an archive: a position, a time like 2030-01-31T12:00:00Z, or how long ago, like 90m [default: the latest]
    #[arg(long, value_name = "WHEN", value_parser = crate::client::past, requires = "file")]
    to: Option<Past>,
    #[command(flatten)]
    key: KeyArgument,
    /// The position of the first new entry, for when the clock cannot be trusted. It must lie above every
    /// position that the old cluster, or any restore of it, has used [default: the microseconds since 1970]
    #[arg(long, value_name = "POSITION")]
    first_position: Option<u64>,
    /// For how long the new cluster grants no lease, so that the old cluster's holders stop first. Alone, 0s means --keep-leases
    /// [default: the longest time to live that was granted before the backup, and at least 30s]
    #[arg(long, value_name = "DURATION", value_parser = humantime::parse_duration)]
    hold_leases: Option<Duration>,
    #[command(flatten)]
    leases: LeaseArguments,
    /// The old cluster's folder, with its `authority`. Services and followers then keep their certificates. Not for a staging
    /// copy, whose certificates would be good in production.
    #[arg(long, value_name = "DIR", conflicts_with = "authority")]
    keep_authority: Option<PathBuf>,
    #[command(flatten)]
    cluster: Arguments,
    #[command(flatten)]
    succession: succeed::Options,
    #[command(flatten)]
    trust: TrustArguments,
}

/// What `restore` and `vouch` do with locks and granted leases after a loss.
#[derive(Args)]
pub struct LeaseArguments {
    /// End all locks and granted leases, and delete their keys, even if leases of over five minutes have keys.
    #[arg(long, conflicts_with = "keep_leases")]
    end_leases: bool,
    /// Keep all leases and their keys, and grant new ones at once. This says that all of the old cluster's holders have stopped.
    #[arg(long)]
    keep_leases: bool,
}

impl LeaseArguments {
    pub fn choice(&self) -> Option<LeaseChoice> {
        self.end_leases.then_some(LeaseChoice::End).or(self.keep_leases.then_some(LeaseChoice::Keep))
    }
}

/// A member that has no ID yet.
pub fn parse_member(text: &str) -> Result<Contact> {
    let parts = text.split_once('=').and_then(|(name, addresses)| Some((name, addresses.split_once(',')?)));
    let (name, (peer, client)) = parts.context("write it like iad=10.0.0.1:7500,10.0.0.1:7400")?;
    let contact =
        Contact { id: 0, name: name.into(), peer_address: peer.into(), client_address: client.into() };
    check_new_addresses(&contact)?;
    Contact::validate_all(std::slice::from_ref(&contact))?;
    Ok(contact)
}

impl Restore {
    fn hold_leases_ms(&self) -> Option<u64> {
        self.hold_leases.map(|time| time.as_millis().try_into().unwrap_or(u64::MAX))
    }

    fn plan<'a>(&'a self, open: &'a dyn Fn() -> Result<Box<dyn Read>>, position: u64) -> Result<Backup<'a>> {
        let now = UNIX_EPOCH.elapsed().unwrap_or_default();
        let path = self.file.as_deref().unwrap_or("the survivor's data".as_ref());
        let backup = Backup::new(path, open, position, now, self.first_position)?;
        Ok(Backup { hold_leases_ms: self.hold_leases_ms(), leases: self.leases.choice(), ..backup })
    }
}

pub fn restore(arguments: &Restore) -> Result<()> {
    let Restore { file, key, leases, keep_authority, cluster, to, .. } = arguments;
    let hold_leases_ms = arguments.hold_leases_ms();
    anyhow::ensure!(
        hold_leases_ms <= Some(GRANTED_TTL_MS_MAX),
        "--hold-leases is at most 285 years, as every lease is"
    );
    anyhow::ensure!(
        !leases.keep_leases || hold_leases_ms <= Some(0),
        "--keep-leases says that the old holders have stopped, and --hold-leases that they may not have: give one of them"
    );
    let keys = key.load()?;
    if let Some(path) = file.as_ref().filter(|path| to.is_some() && !is_archive(path) && path.exists()) {
        anyhow::bail!(
            "--to needs the archive of a `backup --follow`, and {} is a backup of one instant",
            path.display()
        );
    }
    if let Some(old) = keep_authority.as_deref().filter(|_| arguments.succession.succeed) {
        return found_successor(arguments, keys, old);
    }
    let path = file.as_ref().expect("only survivors stand in for it");
    let cannot_restore = || format!("cannot restore {}", path.display());
    if is_archive(path) {
        return restore_archive(arguments, path, keys).with_context(cannot_restore);
    }
    let open = || backup_key::open(File::open(path)?, keys.as_ref());
    let mut start = Vec::new();
    let contents = open()
        .and_then(|plain| Ok(BackupContents::read(Recorded(plain, &mut start))?))
        .with_context(cannot_restore)?;
    // The file is read again for each member. Its start has the manifest, and its last checksum ties the rest to that.
    let open_same = || {
        let (mut plain, mut again) = (open()?, Vec::new());
        plain.by_ref().take(start.len() as u64).read_to_end(&mut again)?;
        anyhow::ensure!(
            again == start,
            "it is a pipe, or has been replaced since the restore began. It is read once for each member, so restore from a \
             file that does not change"
        );
        Ok(Box::new(io::Cursor::new(again).chain(plain)) as Box<dyn Read>)
    };
    let guesses = OnceLock::new();
    let backup = Backup { guesses: Some(&guesses), ..arguments.plan(&open_same, contents.position)? };
    run(cluster, Some((backup, contents)), keep_authority.as_deref().map(Issuer::KeptFrom)).map(drop)
}

fn restore_archive(arguments: &Restore, path: &Path, keys: Option<Keys>) -> Result<()> {
    let Restore { to, trust, keep_authority, cluster, .. } = arguments;
    let trust = trust.load(keys, keep_authority.as_deref())?;
    // A replay can take long, so find the simple mistakes first.
    ClusterFolder::check_founding(&cluster.out, &cluster.contacts())?;
    let restored = Restored::replay(&Opened::new(path, trust, None)?, target_of(*to), &cluster.out)?;
    let open = || restored.open();
    let backup = arguments.plan(&open, restored.used_to)?;
    restored.begin_history(&backup, &Default::default())?;
    let backup = (Backup { is_begun: true, ..backup }, restored.contents);
    run(cluster, Some(backup), keep_authority.as_deref().map(Issuer::KeptFrom)).map(drop)
}

/// Nothing changes at the survivors until the successor's folders are whole.
fn found_successor(arguments: &Restore, keys: Option<Keys>, old: &Path) -> Result<()> {
    let Restore { file, to, trust, cluster, succession, .. } = arguments;
    let cannot_restore = || {
        file.as_ref()
            .map_or("cannot found a successor".into(), |it| format!("cannot restore {}", it.display()))
    };
    ClusterFolder::check_founding(&cluster.out, &cluster.contacts())?;
    let folder = ClusterFolder::open(old)?;
    let survivors = succession.ask_survivors(&folder, cluster.open, target_of(*to))?;
    let Start { restored, mut guesses, slot } =
        (file.as_ref().map_or(Ok(Saved::Nowhere), |path| Saved::open(path, keys, trust, old)))
            .and_then(|saved| saved.restore(folder.cluster_name(), &survivors, target_of(*to), &cluster.out))
            .with_context(cannot_restore)?;
    let open = || restored.open();
    let mut backup = arguments
        .plan(&open, restored.used_to.max(survivors.furthest().map_or(0, |it| it.status.position)))?;
    let mut spared = Default::default();
    if to.is_none() {
        let added = succeed::add_guesses((&restored, slot), &mut guesses, &survivors, &mut backup);
        spared = added.with_context(cannot_restore)?;
    }
    restored.begin_history(&backup, &spared).with_context(cannot_restore)?;
    // With --to, all that came later is given up on purpose.
    if to.is_none() && survivors.furthest().is_some() && !guesses.doubts.notes.is_empty() {
        succession.check_accepted(restored.contents, &guesses, &cluster.out)?;
    }
    let guesses = OnceLock::from(guesses);
    let backup = (Backup { is_begun: true, guesses: Some(&guesses), ..backup }, restored.contents);
    let folder = run(cluster, Some(backup), Some(Issuer::Succeeding(old)))
        .with_context(|| format!("cannot found a successor in {}", cluster.out.display()))?;
    match &survivors.stop(&folder.succession(&cluster.members[0].name)?)[..] {
        [] if survivors.furthest().is_some() => {
            eprintln!("The survivors have stopped, and will not start again.")
        }
        [] => {}
        running => {
            eprintln!(
                "Warning: stop these survivors, which have not confirmed the succession, and keep them from starting again: {}",
                running.join(", ")
            )
        }
    }
    Ok(())
}

pub fn run(
    arguments: &Arguments,
    backup: Option<(Backup, BackupContents)>,
    kept: Option<Issuer>,
) -> Result<ClusterFolder> {
    let (backup, contents) = backup.unzip();
    let Arguments { out, name, open, hosts, lifetime, authority, .. } = arguments;
    let issuer = kept.or(authority.as_deref().map(Issuer::Supplied)).unwrap_or_default();
    let issuing = Issuing { issuer, hosts, lifetime: *lifetime };
    let members = arguments.contacts();
    let folder =
        ClusterFolder::found(out, &Founding { name, members: &members, open: *open, backup, issuing })?;

    if let Some((backup @ Backup { first_position, hold_leases_ms, .. }, contents)) = backup.zip(contents) {
        report_and_save(
            contents,
            backup.guesses.and_then(OnceLock::get).unwrap_or(&Guesses::default()),
            out,
        )?;
        eprintln!(
            "New entries begin at position {first_position}, so that no old position or token is used again."
        );
        let ends_leases = backup.old_leases() != OldLeases::Kept;
        if ends_leases {
            eprintln!("The backup's locks and granted leases have ended, and their keys are deleted.");
        }
        if ends_leases && hold_leases_ms != Some(0) {
            eprintln!(
                "Stop the old cluster before you start this one, which grants no lease until the old holders must have"
            );
            eprintln!(
                "stopped. Its log says for how long. If you know that they have, run `quorumline lease resume`."
            );
        }
    }
    if let Some(Issuer::Succeeding(_)) = kept {
        eprintln!("Followers and clients go over by themselves, once their addresses lead to this cluster.");
        eprintln!("Revoke again any certificate that was revoked after the backup.");
    } else if kept.is_some() {
        eprintln!(
            "Services and followers keep their certificates. Revoke again any that were revoked after the backup."
        );
        eprintln!(
            "The old members cannot join, but clients still trust them at their own host names, so stop them."
        );
    }
    let (count, out) = (members.len(), out.display());
    eprintln!(
        "Founded {}, which survives the loss of {} of its {count} members.",
        folder.cluster_name(),
        (count - 1) / 2
    );
    eprintln!("Move each member's folder to its host (move: a stale copy is an old disk), and run there:\n");
    for member in &members {
        eprintln!("  quorumline serve --config {}", folder.config_path(&member.name).display());
    }
    eprintln!("\nKeep {out}/authority and {out}/root secret. The first issues certificates; the second is");
    eprintln!("a client's credentials with every right: quorumline status --credentials {out}/root");
    if !open {
        eprintln!("Certificates expire, and `status` says when. docs/security.md says how to renew them.");
    }
    Ok(folder)
}
