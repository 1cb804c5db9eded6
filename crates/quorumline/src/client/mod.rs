//! The commands that use a cluster. Data goes to stdout, hints to stderr, and the exit code says what happened.

mod exit;
mod granted;
mod history;
mod identity;
mod import;
mod input;
mod keys;
mod lag;
mod lease;
mod lock;
mod mirror;
mod object;
mod output;
mod parse;
mod range;
mod read;
mod rights;
mod settings;
mod stream;
mod target;
mod txn;
mod write;

use std::{io::Write, process::ExitCode};

use clap::Subcommand;

pub use self::{
    exit::{EXIT_CODES, Exited, InDoubt, Unfinished, after_write, conclude, of_read, report},
    history::past,
    output::{Format, entry_json, print_json},
    parse::key as parse_key,
    target::Target,
};
pub use settings::overwrite;

#[derive(Subcommand)]
pub enum Command {
    /// Append an entry, and print its position once it is durable
    Append(write::AppendCommand),
    /// Write a key, and print the entry's position once it is durable
    Put(txn::PutCommand),
    /// Delete keys, a prefix or a range, and print a position at which they are gone
    Delete(txn::DeleteCommand),
    /// Compare keys, and put, delete or read others, all at once
    ///
    /// The transaction and its results are JSON, as for `POST /v1/txn`:
    ///
    /// {"if": [{"key": "k", "value": "on"}], "then": [{"put": {"key": "k", "value": "off"}}], "else": [{"read": {"key": "k"}}]}
    ///
    /// If a comparison fails, the `else` branch is carried out, and the exit code is 12.
    Txn(txn::TxnCommand),
    /// Print the value of a key, or the entries of several as of one position
    Get(range::GetCommand),
    /// Print the entry of every key with a prefix or in a range
    List(range::ListCommand),
    /// Follow the changes to a key, a prefix or a range, each with its revision, time and author
    Watch(read::WatchCommand),
    /// Keep a folder equal to some prefixes, with a file for each key, and run a command after each change
    ///
    /// The files are under DIR/current, a link that is switched atomically from one whole version to the next.
    /// DIR/status.json has the position, and how fresh it is. docs/api.md has the details.
    Mirror(mirror::MirrorCommand),
    /// Give up reading and watching from any revision before this one
    Compact(txn::CompactCommand),
    /// Print a range of the log
    Read(read::ReadCommand),
    /// Print the end of the log, and with -f follow it
    Tail(read::TailCommand),
    /// Print who changed a key, when, and to what, newest first
    History(history::HistoryCommand),
    /// Delete a key, and erase all its earlier values from the files of every replica and follower
    ///
    /// It cannot be undone. Backups that were taken earlier still have the values.
    Purge(history::PurgeCommand),
    /// Keep a prefix's entries for as long as its owner chooses, and consume them
    #[command(subcommand)]
    Stream(stream::StreamCommand),
    /// Publish and fetch values of up to 256 MiB, whole
    #[command(subcommand)]
    Object(object::ObjectCommand),
    /// Run a command only while holding a lock
    ///
    /// Waits for the lock, runs the command, and releases the lock when the command ends. The exit code is the
    /// command's. The command finds its fencing token in QUORUMLINE_LOCK_TOKEN, for `append --holding` and for
    /// any other system that it changes.
    ///
    /// If renewals go unanswered, the command gets SIGTERM once 80% of the time to live has passed, and SIGKILL
    /// at 90%, and the exit code is 9. Whatever the command started is killed with it.
    Lock(lock::LockCommand),
    #[command(hide = true)]
    LockWatchdog(lock::watchdog::WatchdogCommand),
    #[command(hide = true)]
    LockExec(lock::watchdog::ExecCommand),
    /// Grant, acquire, renew, end and list leases
    #[command(subcommand)]
    Lease(lease::LeaseCommand),
    /// Show and change what services may do
    #[command(subcommand)]
    Rights(rights::RightsCommand),
    /// Let services use the certificates of your own authorities
    Identity(identity::IdentityCommand),
    /// Copy a running etcd's keys and leases into a new cluster, with their revisions
    ///
    /// It only reads etcd, and ends by comparing every key. If etcd has changed meanwhile, the exit code is 11, and
    /// another run goes on from where this one ended. docs/etcd.md has the steps.
    ImportEtcd(import::ImportCommand),
    /// Print a fresh ID for `append --id`, so that a script can retry safely even after a crash
    RequestId(Target),
    /// Print a script that completes these commands in a shell
    Completions { shell: clap_complete::Shell },
}

impl Command {
    /// `program` describes the whole command line, for completions.
    pub fn run(self, program: clap::Command) -> ExitCode {
        let ended = crate::runtime::block_on(async {
            let result = self.dispatch(program).await;
            match result.as_ref().err().and_then(|error| error.downcast_ref::<exit::Interrupted>()) {
                Some(interrupted) => Err(*interrupted),
                None => Ok(exit::conclude(result)),
            }
        });
        // The runtime's shutdown has waited for the withdrawal of any request for a lock.
        ended.unwrap_or_else(exit::Interrupted::die)
    }

    async fn dispatch(self, mut program: clap::Command) -> anyhow::Result<()> {
        match self {
            Self::Append(command) => command.run().await,
            Self::Put(command) => command.run().await,
            Self::Txn(command) => command.run().await,
            Self::Compact(command) => command.run().await,
            Self::Watch(command) => of_read(command.run().await),
            Self::Mirror(command) => command.run().await,
            Self::Delete(command) => command.run().await,
            Self::Get(command) => of_read(command.run().await),
            Self::List(command) => of_read(command.run().await),
            Self::Read(command) => of_read(command.run().await),
            Self::Tail(command) => of_read(command.run().await),
            Self::History(command) => of_read(command.run().await),
            Self::Purge(command) => command.run().await,
            Self::Stream(command) => command.run().await,
            Self::Object(command) => command.run().await,
            Self::Lock(command) => command.run().await,
            Self::LockWatchdog(command) => command.run().await,
            Self::LockExec(command) => command.run(),
            Self::Lease(command) => command.run().await,
            Self::Rights(command) => command.run().await,
            Self::Identity(command) => command.run().await,
            Self::ImportEtcd(command) => command.run().await,
            Self::RequestId(target) => {
                let id = target.connect().await?.request_id().await?;
                of_read(writeln!(std::io::stdout(), "{id}").map_err(Into::into))
            }
            Self::Completions { shell } => {
                let mut script = Vec::new();
                clap_complete::generate(shell, &mut program, "quorumline", &mut script);
                of_read(std::io::stdout().write_all(&script).map_err(Into::into))
            }
        }
    }
}
