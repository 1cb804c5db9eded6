//! `history` and `purge`.

use std::io::{self, Write};
use std::time::SystemTime;

use clap::Args;
use quorumline_client::{Consistency, Entry, Error, Past};

use super::exit::InDoubt;
use super::output::{Format, entry_json, format_time, print_json, value_text};
use super::{Target, parse};
use crate::text;

#[derive(Args)]
pub struct HistoryCommand {
    #[arg(value_parser = parse::key)]
    key: String,
    /// The most entries to print [default: all that are kept]
    #[arg(short = 'n', long, value_parser = clap::value_parser!(u32).range(1..))]
    limit: Option<u32>,
    /// Take what one replica has, without asking a majority
    #[arg(long)]
    stale: bool,
    #[command(flatten)]
    format: Format,
    #[command(flatten)]
    target: Target,
}

#[derive(Args)]
pub struct PurgeCommand {
    #[arg(value_parser = parse::key)]
    key: String,
    #[command(flatten)]
    format: Format,
    #[command(flatten)]
    target: Target,
}

const TIME_SYNTAX: &str = "give a time in UTC like 2030-01-31T12:00:00Z, or how long ago, like 90m";

pub fn time(text: &str) -> Result<SystemTime, &'static str> {
    let ago = || SystemTime::now().checked_sub(humantime::parse_duration(text).ok()?);
    humantime::parse_rfc3339(text).ok().or_else(ago).ok_or(TIME_SYNTAX)
}

pub fn past(text: &str) -> Result<Past, String> {
    let as_time = |_| time(text).map(Past::Time).map_err(|syntax| format!("{syntax}, or a position"));
    text.parse().map(Past::Position).or_else(as_time)
}

impl HistoryCommand {
    pub async fn run(self) -> anyhow::Result<()> {
        let client = self.target.connect().await?;
        let mut consistency = if self.stale { Consistency::Stale } else { Consistency::Linearizable };
        let (mut at, mut left) = (None, self.limit.unwrap_or(u32::MAX));
        loop {
            let page = client.history(&self.key, at, left, consistency).await?;
            page.entries.iter().try_for_each(|entry| self.print(entry))?;
            (at, left, consistency) = (page.next_at, left - page.entries.len() as u32, Consistency::Stale);
            let begins_with_creation =
                page.entries.last().and_then(|it| it.meta.as_ref()).is_some_and(|it| it.version == 1);
            if at.is_none() && page.kept_from > 0 && !begins_with_creation {
                eprintln!(
                    "the history before position {} is no longer kept; `quorumline stream set` keeps more",
                    page.kept_from
                );
            }
            if at.is_none() || left == 0 {
                return Ok(());
            }
        }
    }

    fn print(&self, entry: &Entry) -> io::Result<()> {
        let meta = entry.meta.as_deref().cloned().unwrap_or_default();
        if self.format.json {
            return print_json(&entry_json(entry));
        }
        let author = if meta.author.is_empty() { "-".into() } else { text::field(&meta.author) };
        let value = value_text(entry);
        writeln!(io::stdout(), "{}\t{}\t{author}\t{value}", entry.position, format_time(meta.time_ms))
    }
}

impl PurgeCommand {
    pub async fn run(self) -> anyhow::Result<()> {
        match self.target.connect().await?.purge(&self.key).await {
            Err(Error::OutcomeUnknown { reason, .. }) => {
                Err(InDoubt(format!("the key may not be purged; repeat the command: {reason}")).into())
            }
            position => self.format.written("position", position?),
        }
    }
}
