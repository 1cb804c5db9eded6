//! The one binary: a replica, the commands that operate a cluster, and the commands that use one.

mod client;
mod operate;
mod runtime;

use std::process::ExitCode;

use clap::{CommandFactory, Parser, Subcommand};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// A strongly consistent shared log that any replica can write to.
#[derive(Parser)]
#[command(version, after_long_help = client::EXIT_CODES)]
struct Arguments {
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    #[command(flatten)]
    Client(client::Command),
    #[command(flatten)]
    Operate(operate::Command),
}

fn main() -> ExitCode {
    match Arguments::parse().command {
        Command::Client(command) => runtime::block_on(command.run(Arguments::command())),
        Command::Operate(command) => client::conclude(operate::run(command)),
    }
}
