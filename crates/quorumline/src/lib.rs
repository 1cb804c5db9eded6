//! The one binary: a replica, the commands that operate a cluster, and the commands that use one.

mod client;
mod operate;
mod rollback;
mod runtime;
#[cfg(all(target_os = "linux", target_env = "gnu"))]
mod static_libc;
mod text;

use std::process::ExitCode;
use std::sync::LazyLock;

use clap::{CommandFactory, Parser, Subcommand};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

static VERSION: LazyLock<String> =
    LazyLock::new(|| format!("{} ({})", quorumline_version::release(), quorumline_version::supported()));

/// A strongly consistent shared log that any replica can write to.
#[derive(Parser)]
#[command(name = "quorumline", version = VERSION.as_str(), after_long_help = client::EXIT_CODES)]
struct Arguments {
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    #[command(flatten)]
    Client(client::Command),
    /// Give a key, or all keys with a prefix, the values that they had earlier
    Rollback(rollback::Arguments),
    #[command(flatten)]
    Operate(operate::Command),
}

/// A command with a dead thread, such as a lock that is no longer renewed, is worse than a dead process.
fn abort_on_panic() {
    let report = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        report(panic);
        std::process::abort();
    }));
}

/// Runs the command that the process's arguments name. It is in a library so that a test's binary can call it too.
pub fn main() -> ExitCode {
    #[cfg(all(target_os = "linux", target_env = "gnu"))]
    static_libc::use_only_built_in_lookups();
    abort_on_panic();
    match Arguments::parse().command {
        Command::Client(command) => command.run(Arguments::command()),
        Command::Rollback(arguments) => client::conclude(runtime::block_on(arguments.run())),
        Command::Operate(command) => client::conclude(operate::run(command)),
    }
}
