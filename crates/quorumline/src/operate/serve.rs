//! `quorumline serve`: sets up logging, and hands the process to the server.

use std::io::{IsTerminal, Write, stderr};
use std::path::PathBuf;

use anyhow::Result;
use clap::{Args, ValueEnum};
use tracing_subscriber::EnvFilter;

use super::logs::{LAST_LINES_WAIT_MAX, Logs};
use crate::client::{Exited, report};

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
    let mut logs = Logs::start(stderr())?;
    let writer = logs.clone();
    let format = tracing_subscriber::fmt().with_env_filter(filter).with_writer(move || writer.clone());
    match logging.log_format {
        LogFormat::Text => format.with_target(false).with_ansi(stderr().is_terminal()).init(),
        LogFormat::Json => format.json().flatten_event(true).init(),
    }
    abort_on_panic(logs.clone());

    let outcome = run().map_err(|error| {
        let mut last_words = Vec::new();
        let code = report(&error, &mut last_words);
        match logging.log_format {
            LogFormat::Text => drop(logs.write_all(&last_words)),
            // The last line is the one that matters most, so it must not be the one that a collector cannot parse.
            LogFormat::Json => tracing::error!("{error:#}"),
        }
        Exited(code).into()
    });
    logs.wait_for_last_lines();
    outcome
}

/// A replica with a dead thread is worse than a dead replica, whatever the build profile.
fn abort_on_panic(logs: Logs) {
    let print = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        if quorumline_transport::is_panic_contained() {
            return;
        }
        // Printing blocks if nobody reads standard error.
        let _ = std::thread::Builder::new().spawn(|| {
            std::thread::sleep(2 * LAST_LINES_WAIT_MAX);
            std::process::abort();
        });
        logs.wait_for_last_lines();
        print(panic);
        std::process::abort();
    }));
}
