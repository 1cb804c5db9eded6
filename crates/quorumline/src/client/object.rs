//! `object`: values of up to 256 MiB.

use std::fs::{self, File};
use std::io::{self, IsTerminal, Read, Write};
use std::path::{Path, PathBuf};

use anyhow::Context;
use clap::Subcommand;
use quorumline_api::object::OBJECT_BYTES_MAX;
use quorumline_client::{Consistency, Error, Lease, Past, PutObject};

use super::exit::{Absent, InDoubt};
use super::history::past;
use super::output::Format;
use super::{Target, of_read, parse};
use crate::text;

#[derive(Subcommand)]
pub enum ObjectCommand {
    /// Publish a file, and print the new version's position. Readers see the old version until the new one is whole
    Put {
        #[arg(value_parser = parse::key)]
        key: String,
        /// Without it, stdin is read
        file: Option<PathBuf>,
        /// Publish only if the key's latest entry is at this position, or for 0, if the key is absent
        #[arg(long, value_name = "POSITION")]
        if_at: Option<u64>,
        /// Publish only while the lease with this token is held
        #[arg(long, value_name = "TOKEN", value_parser = parse::lease)]
        holding: Option<Lease>,
        #[command(flatten)]
        format: Format,
        #[command(flatten)]
        target: Target,
    },
    /// Print an object, once all of it has arrived
    Get {
        #[arg(value_parser = parse::key)]
        key: String,
        /// The version of then: a position, a time like 2030-01-31T12:00:00Z, or how long ago, like 90m
        #[arg(long, value_name = "WHEN", value_parser = past)]
        at: Option<Past>,
        /// Take what one replica has, without asking a majority
        #[arg(long, conflicts_with = "at")]
        stale: bool,
        #[command(flatten)]
        target: Target,
    },
    /// Keep a file equal to an object, and print each version's position
    ///
    /// The file is replaced by a rename, so its readers see only whole versions. If the object is deleted, the file stays.
    Watch {
        #[arg(value_parser = parse::key)]
        key: String,
        file: PathBuf,
        #[command(flatten)]
        format: Format,
        #[command(flatten)]
        target: Target,
    },
    /// Delete an object with its chunks
    Delete {
        #[arg(value_parser = parse::key)]
        key: String,
        #[command(flatten)]
        target: Target,
    },
}

impl ObjectCommand {
    pub async fn run(self) -> anyhow::Result<()> {
        match self {
            Self::Put { key, file, if_at, holding, format, target } => {
                let put =
                    if_at.into_iter().fold(PutObject::new(key, read(file.as_deref())?), PutObject::if_at);
                match target
                    .connect()
                    .await?
                    .put_object(holding.into_iter().fold(put, PutObject::holding))
                    .await
                {
                    Err(Error::OutcomeUnknown { reason, .. }) => {
                        Err(InDoubt(format!("the object may have been published: {reason}")).into())
                    }
                    position => format.written("position", position?),
                }
            }
            Self::Get { key, at, stale, target } => {
                let client = target.connect().await?;
                let object = match at {
                    Some(past) => client.get_object_at(&key, past).await?,
                    None if stale => client.get_object(&key, Consistency::Stale).await?,
                    None => client.get_object(&key, Consistency::Linearizable).await?,
                };
                let data = object.ok_or(Absent { key, position: client.session().position })?.data;
                let mut stdout = io::stdout();
                let written = match stdout.is_terminal() {
                    true => writeln!(stdout, "{}", text::lines(&data)),
                    false => stdout.write_all(&data),
                };
                of_read(written.and_then(|()| stdout.flush()).map_err(Into::into))
            }
            Self::Watch { key, file, format, target } => {
                let (client, mut position) = (target.connect().await?, 0);
                loop {
                    match client.next_object(&key, position).await {
                        Ok(Some(object)) => {
                            replace(&file, &object.data)
                                .with_context(|| format!("cannot write {}", file.display()))?;
                            position = object.position;
                            format.number("position", position)?;
                        }
                        Ok(None) => position = 0,
                        Err(Error::Unavailable(reason)) => {
                            eprintln!("waiting, because {}", text::line(&reason))
                        }
                        Err(error) => return Err(error.into()),
                    }
                }
            }
            Self::Delete { key, target } => Ok(target.connect().await?.delete_object(&key).await?),
        }
    }
}

/// Reads up to one byte more than the limit, so that the client refuses an object that is too large.
fn read(file: Option<&Path>) -> anyhow::Result<Vec<u8>> {
    let mut data = Vec::new();
    let mut take = |input: &mut dyn Read| input.take(OBJECT_BYTES_MAX + 1).read_to_end(&mut data);
    match file {
        None => take(&mut io::stdin())?,
        Some(path) => File::open(path)
            .and_then(|mut file| take(&mut file))
            .with_context(|| format!("cannot read {}", path.display()))?,
    };
    Ok(data)
}

fn replace(path: &Path, data: &[u8]) -> io::Result<()> {
    let draft = path.with_added_extension("part");
    let mut file = File::create(&draft)?;
    if let Ok(old) = fs::metadata(path) {
        file.set_permissions(old.permissions())?;
    }
    file.write_all(data)?;
    file.sync_all()?;
    fs::rename(draft, path)
}
