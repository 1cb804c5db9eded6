//! The commands that use a cluster. Data goes to stdout, hints to stderr, and the exit code says what happened.

mod exit;
mod input;
mod lag;
mod lease;
mod lock;
mod output;
mod parse;
mod read;
mod rights;
mod target;
mod write;

use std::{io::Write, process::ExitCode};

use clap::Subcommand;

pub use self::{
    exit::{EXIT_CODES, Exited, InDoubt, after_write, conclude, of_read, report},
    target::Target,
};

#[derive(Subcommand)]
pub enum Command {
    /// Append an entry, and print its position once it is durable
    Append(write::AppendCommand),
    /// Delete keys, all at once
    Delete(write::DeleteCommand),
    /// Print the latest value of a key
    Get(read::GetCommand),
    /// Print the latest entry of every key with a prefix
    List(read::ListCommand),
    /// Print a range of the log
    Read(read::ReadCommand),
    /// Print the end of the log, and with -f follow it
    Tail(read::TailCommand),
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
    /// Acquire, renew and release leases
    #[command(subcommand)]
    Lease(lease::LeaseCommand),
    /// Show and change what services may do
    #[command(subcommand)]
    Rights(rights::RightsCommand),
    /// Print a fresh ID for `append --id`, so that a script can retry safely even after a crash
    RequestId(Target),
    /// Print a script that completes these commands in a shell
    Completions { shell: clap_complete::Shell },
}

impl Command {
    /// `program` describes the whole command line, for completions.
    pub async fn run(self, program: clap::Command) -> ExitCode {
        exit::conclude(self.dispatch(program).await)
    }

    async fn dispatch(self, mut program: clap::Command) -> anyhow::Result<()> {
        match self {
            Self::Append(command) => command.run().await,
            Self::Delete(command) => command.run().await,
            Self::Get(command) => of_read(command.run().await),
            Self::List(command) => of_read(command.run().await),
            Self::Read(command) => of_read(command.run().await),
            Self::Tail(command) => of_read(command.run().await),
            Self::Lock(command) => command.run().await,
            Self::LockWatchdog(command) => command.run().await,
            Self::LockExec(command) => command.run(),
            Self::Lease(command) => command.run().await,
            Self::Rights(command) => command.run().await,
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
