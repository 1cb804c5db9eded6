//! `stream`: the retention of a prefix, and consuming it.

use std::io::{self, Write};
use std::time::Duration;

use bytesize::ByteSize;
use clap::Subcommand;
use quorumline_client::{Append, Retention, StreamInfo};

use super::output::{Format, format_time, print_json};
use super::{Target, of_read, parse, settings::retain};
use crate::text;

#[derive(Subcommand)]
pub enum StreamCommand {
    /// Keep a prefix's entries from now on, however much others write
    Set {
        #[arg(value_parser = parse::key)]
        prefix: String,
        /// How much to keep, like 50MB. All of it counts against the owner's quota
        #[arg(long)]
        bytes: ByteSize,
        /// Also drop entries once they are this old, like 7d
        #[arg(long, value_parser = humantime::parse_duration)]
        age: Option<Duration>,
        #[command(flatten)]
        target: Target,
    },
    /// Leave a stream's entries to the log's own trimming. Its keys stay
    Unset {
        #[arg(value_parser = parse::key)]
        prefix: String,
        #[command(flatten)]
        target: Target,
    },
    /// Print each stream's prefix, owner, limits, use, first position and the time since when it is whole
    List {
        #[arg(value_parser = parse::prefix)]
        prefix: Option<String>,
        #[command(flatten)]
        format: Format,
        #[command(flatten)]
        target: Target,
    },
    /// Print a prefix's entries as they come, going on from the position that is saved in a key
    ///
    /// The position is saved once the entries are printed, so after a crash some may be printed again.
    Consume {
        #[arg(value_parser = parse::key)]
        prefix: String,
        /// The key that holds the position. If it is absent, begin with the oldest entry
        #[arg(long, value_name = "KEY", value_parser = parse::key)]
        position_key: String,
        #[command(flatten)]
        format: Format,
        #[command(flatten)]
        target: Target,
    },
}

impl StreamCommand {
    pub async fn run(self) -> anyhow::Result<()> {
        match self {
            Self::Set { prefix, bytes, age, target } => {
                Ok(retain(&target.connect().await?, &prefix, Some(Retention { bytes: bytes.0, age })).await?)
            }
            Self::Unset { prefix, target } => Ok(retain(&target.connect().await?, &prefix, None).await?),
            Self::List { prefix, format, target } => {
                let streams = target.connect().await?.streams(&prefix.unwrap_or_default()).await?;
                of_read(streams.iter().try_for_each(|stream| print(stream, format)))
            }
            Self::Consume { prefix, position_key, format, target } => {
                let mut consumer = target.connect().await?.consumer(&prefix, &position_key).await?;
                loop {
                    if let Err(error) = format.entries(&consumer.next().await?) {
                        return of_read(Err(error.into()));
                    }
                    consumer.commit(Append::new()).await?;
                }
            }
        }
    }
}

fn print(stream: &StreamInfo, format: Format) -> anyhow::Result<()> {
    if format.json {
        return Ok(print_json(&serde_json::to_value(stream)?)?);
    }
    let StreamInfo { prefix, owner, bytes, age_ms, first_position, kept_since_ms, entries, used_bytes } =
        stream;
    let age = match age_ms {
        0 => "any age".into(),
        ms => humantime::format_duration(Duration::from_millis(*ms)).to_string(),
    };
    let (prefix, owner, since) = (text::field(prefix), text::field(owner), format_time(*kept_since_ms));
    let (used, bytes) = (ByteSize(*used_bytes), ByteSize(*bytes));
    Ok(writeln!(
        io::stdout(),
        "{prefix}\t{owner}\t{used} of {bytes}\t{age}\t{entries} entries\tfrom position {first_position}\tsince {since}"
    )?)
}
