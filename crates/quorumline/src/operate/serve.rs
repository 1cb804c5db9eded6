//! `quorumline serve`: sets up logging, and hands the process to the server.

use std::io::{IsTerminal, stderr};
use std::path::PathBuf;

use anyhow::Result;
use clap::{Args, ValueEnum};
use tracing_subscriber::EnvFilter;

#[derive(Args)]
pub struct Arguments {
    /// The replica's configuration, which `quorumline init` writes.
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    #[command(flatten)]
    logging: Logging,
}

#[derive(Args)]
pub struct Logging {
    /// How to write logs, which go to standard error. RUST_LOG sets their detail.
    #[arg(long, value_enum, default_value = "text")]
    log_format: LogFormat,
}

#[derive(Clone, Copy, ValueEnum)]
enum LogFormat {
    Text,
    /// One object a line.
    Json,
}

pub fn run(arguments: &Arguments) -> Result<()> {
    as_daemon(&arguments.logging, || quorumline_server::run(&arguments.config))
}

pub fn as_daemon(logging: &Logging, run: impl FnOnce() -> Result<()>) -> Result<()> {
    let filter = EnvFilter::try_from_default_env().unwrap_or_else(|_| "info,quinn=error".into());
    // If the logs' disk is full or their pipe is closed, complaining of that on the same stream would panic.
    let logs =
        tracing_subscriber::fmt().with_env_filter(filter).with_writer(stderr).log_internal_errors(false);
    match logging.log_format {
        LogFormat::Text => logs.with_target(false).with_ansi(stderr().is_terminal()).init(),
        LogFormat::Json => logs.json().flatten_event(true).init(),
    }

    // A replica with a dead thread is worse than a dead replica, whatever the build profile.
    let report = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        report(panic);
        std::process::abort();
    }));
    match (run(), logging.log_format) {
        // The last line is the one that matters most, so it must not be the one that a collector cannot parse.
        (Err(error), LogFormat::Json) => {
            tracing::error!("{error:#}");
            std::process::exit(1)
        }
        (outcome, _) => outcome,
    }
}
