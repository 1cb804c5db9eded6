//! The commands that run and look after a cluster. `docs/operations.md` says when to use which.

mod archive;
mod backup;
mod backup_key;
mod certificate;
mod certificate_files;
mod dev;
mod draft;
mod everyone;
mod follow;
mod followers;
mod found;
mod issue;
mod kinship;
mod logs;
mod member;
mod migrate;
mod quota;
mod remote;
mod retention;
mod serve;
mod sources;
mod status;
mod succeed;
mod survivors;
mod table;
mod top;
mod version;
mod wait;
mod wan;

use std::path::PathBuf;

use anyhow::Result;
use clap::Subcommand;
use quorumline_setup::config::Config;
use quorumline_setup::{DataFolder, Mark, Vouch, Vouched};

pub use self::archive::{PastArguments, PastKeys};
use crate::client::of_read;
use crate::runtime::block_on;

#[derive(Subcommand)]
pub enum Command {
    /// Run a whole cluster on this machine, to try things out.
    Dev(dev::Arguments),
    /// Show how a replica and its peers are doing.
    Status(status::Arguments),
    /// Show the busiest services and keys of the last few seconds, and who is behind.
    Top(top::Arguments),
    /// List the followers, and how far each lags.
    Followers(followers::Arguments),
    /// Wait until a share of the followers has applied a position, for up to --timeout.
    ///
    /// It prints those that are behind, which includes any that are silent. If they are too many, the exit code is 13.
    Wait(wait::Arguments),
    /// Write the configuration, certificates and data folders of a new cluster.
    Init(found::Arguments),
    /// Run one replica.
    Serve(serve::Arguments),
    /// Run a follower: a copy of the log, or of some prefixes, that does not vote.
    Follow(follow::Arguments),
    /// Run a proxy beside an application: a follower without data, which fails over for clients that cannot.
    Proxy(follow::Common),
    /// Prepare an empty data folder for a replica that has lost its disk.
    Rejoin {
        /// The replica's configuration.
        #[arg(long, value_name = "FILE")]
        config: PathBuf,
    },
    /// Keep a stopped replica's data folder from starting again, before you copy it to another host.
    ///
    /// Run it if you move a majority of the replicas at once. The copy then starts after `vouch`.
    Retire {
        /// The replica's configuration.
        #[arg(long, value_name = "FILE")]
        config: PathBuf,
    },
    /// Vouch that a data folder which was moved here is its replica's latest, and that no other copy of it will run.
    ///
    /// It is needed only if no majority is left where it was. Run it for a majority of the replicas, or better for all: on the
    /// new host, as the user that runs the replica, and while that is stopped. They then begin a new history, in which
    /// positions go on from the time in microseconds. Once the folder has started, the replica's other folders on this host no longer do. For staging, use
    /// `backup` and `restore`.
    Vouch {
        /// The replica's configuration.
        #[arg(long, value_name = "FILE")]
        config: PathBuf,
        /// Vouch even for a folder that is known to be old. Appends that were acknowledged since may be lost.
        #[arg(long)]
        accept_data_loss: bool,
        /// Vouch for a folder whose source was not retired. Like --accept-data-loss, that counts as a loss, which ends all locks
        /// and granted leases. If one folder of a move needs either flag, give this one for the others.
        #[arg(long)]
        source_lost: bool,
        #[command(flatten)]
        leases: found::LeaseArguments,
        /// Go on from this position, in place of the time in microseconds. It must lie above every position that was ever used.
        #[arg(long, value_name = "POSITION")]
        first_position: Option<u64>,
    },
    /// List, add, remove or replace members.
    Member(member::Arguments),
    /// Finish an upgrade: let the cluster use a new release's formats. After this, the old release cannot come back.
    RaiseVersion(version::Arguments),
    /// Change how much of the log every replica keeps.
    SetRetention(retention::Arguments),
    /// Prepare the data folders of a stopped cluster of release 0.3.0 or earlier for this release.
    ///
    /// Run it for each replica and follower, on its host and as the user that runs it. It is safe to interrupt and to repeat.
    /// A running cluster upgrades through release 0.4.0 and `raise-version 4` instead.
    Migrate(migrate::Arguments),
    /// Show and change how much the cluster and each service may hold.
    Quota(quota::Arguments),
    /// Save an encrypted and verified copy of the log and the keyed state from a live cluster, once or continuously.
    Backup(backup::Arguments),
    /// List the times that an archive of `backup --follow` can restore, and verify it.
    Backups(archive::VerifyArguments),
    /// Print a new secret key for `backup --key`.
    BackupKey(backup_key::Arguments),
    /// Found a new cluster that begins with a backup's contents, or with an archive's at any point.
    Restore(found::Restore),
    /// Issue or renew the certificate with which a service proves its name.
    Certify(issue::Certify),
    /// Give a replica fresh keys and certificates, which it takes up without a restart.
    Recertify(issue::Recertify),
    /// Make a new authority for a cluster, to replace one that is stolen or about to expire.
    NewAuthority(issue::NewAuthority),
    /// Show or revoke certificates, and make or sign signing requests.
    #[command(subcommand)]
    Certificate(certificate::Command),
}

pub fn run(command: Command) -> Result<()> {
    match command {
        Command::Dev(arguments) => block_on(dev::run(arguments)),
        Command::Status(arguments) => of_read(block_on(status::run(arguments))),
        Command::Top(arguments) => of_read(block_on(top::run(arguments))),
        Command::Followers(arguments) => of_read(block_on(followers::run(arguments))),
        Command::Wait(arguments) => block_on(wait::run(arguments)),
        Command::Init(arguments) => found::run(&arguments, None, None).map(drop),
        Command::Serve(arguments) => serve::run(&arguments),
        Command::Follow(arguments) => follow::run(arguments),
        Command::Proxy(arguments) => follow::run_proxy(arguments),
        Command::Member(arguments) => block_on(member::run(arguments)),
        Command::RaiseVersion(arguments) => block_on(version::run(arguments)),
        Command::SetRetention(arguments) => block_on(retention::run(arguments)),
        Command::Migrate(arguments) => migrate::run(arguments),
        Command::Quota(arguments) => block_on(quota::run(arguments)),
        Command::Backup(arguments) => backup::run(arguments),
        Command::Backups(arguments) => archive::verify(arguments),
        Command::BackupKey(arguments) => backup_key::run(arguments),
        Command::Restore(arguments) => found::restore(&arguments),
        Command::Rejoin { config } => {
            DataFolder::rejoin(&Config::load(&config)?)?;
            eprintln!("Ready. Start the replica as usual: it catches up, and then votes again by itself.");
            Ok(())
        }
        Command::Retire { config } => {
            eprintln!(
                "{}",
                match DataFolder::retire(&Config::load(&config)?, &config)? {
                    Mark::Latest(_) =>
                        "Retired. Copy the data folder to its new host, and run `quorumline vouch` there.",
                    Mark::Old {} =>
                        "Retired. This folder is old, so a move from it can lose acknowledged appends.",
                    Mark::Unknown =>
                        "Retired. Nothing here shows that this is the replica's latest folder, so a move from it counts as a loss.",
                }
            );
            Ok(())
        }
        Command::Vouch { config, accept_data_loss, source_lost, leases, first_position } => {
            let (accepts_loss, is_source_lost) = (accept_data_loss, source_lost);
            let vouch = Vouch { accepts_loss, is_source_lost, leases: leases.choice(), first_position };
            let leases = match DataFolder::vouch(&Config::load(&config)?, &config, vouch)? {
                Vouched::LeasesGoOn => "Leases go on across this move.",
                Vouched::LeasesEnd => {
                    "This move counts as a loss: it ends all locks and granted leases, deletes their keys, and holds new ones \
                     back. It begins once a majority of the folders has been vouched for as a loss."
                }
                Vouched::LeasesAreHeldBack => {
                    "Before cluster version 4 a move ends no lease, but holds leases back."
                }
            };
            eprintln!("{leases}");
            if source_lost || accept_data_loss {
                eprintln!(
                    "If this folder's source still exists, run `quorumline retire` for it now, or delete it. It could start, \
                     and would serve the log without any later append."
                );
            }
            eprintln!(
                "Ready. Start the replica as usual, and then delete the folder that this one was copied from."
            );
            Ok(())
        }
        Command::Certify(arguments) => arguments.run(),
        Command::Recertify(arguments) => arguments.run(),
        Command::NewAuthority(arguments) => arguments.run(),
        Command::Certificate(command) => command.run(),
    }
}
