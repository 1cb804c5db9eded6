//! `quorumline serve`: sets up logging, and hands the process to the server.

use std::io::{self, IsTerminal, Write, stderr};
use std::path::PathBuf;

use anyhow::Result;
use clap::{Args, ValueEnum};
use tracing_subscriber::EnvFilter;
use tracing_subscriber::field::MakeExt;
use tracing_subscriber::fmt::format::debug_fn;

use super::logs::{LAST_LINES_WAIT_MAX, Logs};
use crate::client::{Exited, report};
use crate::text;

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
    let format = tracing_subscriber::fmt().with_env_filter(filter);
    // The library's own formatter escapes only some sequences, and only in the message.
    let fields = debug_fn(|out, field, value| match (field.name(), text::line(&format!("{value:?}"))) {
        ("message", message) => out.write_str(&message),
        (name, value) => write!(out, "{name}={value}"),
    });
    match logging.log_format {
        LogFormat::Text => {
            let format = format.with_writer(move || writer.clone()).fmt_fields(fields.delimited(" "));
            format.with_target(false).with_ansi(stderr().is_terminal()).init()
        }
        LogFormat::Json => {
            format.with_writer(move || JsonLines(writer.clone())).json().flatten_event(true).init()
        }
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

/// Each `write` is one line of JSON.
struct JsonLines(Logs);

impl Write for JsonLines {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        self.0.write_all(text::escape_json(&String::from_utf8_lossy(line)).as_bytes()).map(|()| line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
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
