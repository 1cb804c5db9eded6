//! `quorumline backup`. The file gets its name only once it is whole, synced and read back. Standard output cannot be
//! taken back, so there only the exit code says that the backup is whole, and no other endpoint is tried once a byte is out.

use std::io::{self, IsTerminal, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use bytesize::ByteSize;
use clap::Args;
use indicatif::{DecimalBytes, ProgressBar, ProgressStyle};
use quorumline_api::BackupRequest;
use quorumline_disk::make_durable;
use quorumline_setup::Guesses;
use quorumline_store::{BackupContents, Trailer};

use super::archive::{self, FollowOptions};
use super::backup_key::{KeyArgument, Keys, Recipients, Sink, open};
use super::draft::Draft;
use super::remote::{Remote, is_denial};
use super::sources::{Source, Sources};
use crate::client::Target;
use crate::runtime::block_on;
use crate::text;

const NOT_SOUND: &str = "the backup is not sound";

/// What a backup holds, and its list of guessed requests.
type Verified = (BackupContents, Guesses);

#[derive(Args)]
pub struct Arguments {
    /// Where to save it, or `-` for standard output. With --follow, the archive.
    #[arg(value_name = "DESTINATION")]
    file: PathBuf,
    #[command(flatten)]
    key: KeyArgument,
    /// Do not encrypt it, whatever key is given. It then shows every value. An open cluster's backup needs no such option.
    #[arg(long)]
    plain: bool,
    /// Take what the replica has, even without a majority. It may lack acknowledged appends.
    #[arg(long)]
    stale: bool,
    /// With --stale, accept a replica whose data no majority has confirmed since it started. Nothing then shows whether
    /// its disk is old, or from a clone of the cluster.
    #[arg(long, requires = "stale")]
    unverified: bool,
    /// Accept a replica that is still fetching the older log. The backup then has the keys, but not that log.
    #[arg(long)]
    partial: bool,
    /// With --stale, leave out the appends that a replica without a majority has only in its write-ahead log. They may have been
    /// acknowledged.
    #[arg(long, requires = "stale")]
    without_guesses: bool,
    /// With --stale, how much of its write-ahead log a replica without a majority may load. That takes several times as much of its
    /// memory [default: 256MiB]
    #[arg(long, value_name = "SIZE", requires = "stale")]
    wal_limit: Option<ByteSize>,
    #[command(flatten)]
    continuous: FollowOptions,
    #[command(flatten)]
    target: Target,
}

pub fn run(arguments: Arguments) -> Result<()> {
    if !arguments.continuous.follow {
        let file = &arguments.file;
        ensure!(
            !archive::is_archive(file),
            "{} is no file: add --follow to keep an archive there",
            file.display()
        );
        return block_on(take_one(arguments));
    }
    let Arguments { file, key, plain, continuous, target, .. } = arguments;
    let recipients = match &continuous.public_key {
        Some(_) if plain => bail!("--plain and --public-key contradict each other: give one of them"),
        Some(path) => Some(Recipients::load(path)?),
        None if plain => None,
        None => key.load()?.map(|keys| keys.recipients()).transpose()?,
    };
    ensure!(
        plain || recipients.is_some() || target.credentials()?.is_none(),
        "backups are encrypted: make a key with `quorumline backup-key`, save it, and give what `backup-key --public` prints \
         for it as --public-key FILE. Or give --plain"
    );
    archive::follow(&file, &continuous, recipients, target)
}

async fn take_one(
    Arguments { file, key, plain, stale, unverified, partial, without_guesses, wal_limit, target, .. }: Arguments,
) -> Result<()> {
    let is_piped = file == Path::new("-");
    let name = if is_piped { "standard output".into() } else { file.display().to_string() };
    ensure!(is_piped || !file.exists(), "{name} exists: choose another name");
    ensure!(!is_piped || !io::stdout().is_terminal(), "a backup is binary: redirect {name}, or name a file");
    let keys = if plain { None } else { key.load()? };
    ensure!(
        plain || keys.is_some() || target.credentials()?.is_none(),
        "backups are encrypted: make a key with `quorumline backup-key`, save it, and give it as --key FILE. In an \
         emergency, or if you encrypt the backup yourself, give --plain"
    );
    let keys = keys.as_ref();
    keys.map(Keys::encryptor).transpose()?;
    let client = target.connect().await?;
    if !stale {
        client.ready().await?;
    }

    let wal_bytes_max = wal_limit.map_or(0, |it| it.as_u64().max(1));
    let request = BackupRequest { stale, partial, unverified, without_guesses, wal_bytes_max };
    let mut sources = Sources::ask(&client, &target);
    while let Some(Source { address, remote, status }) = sources.next().await {
        let mut bytes = 0;
        let saved = match is_piped {
            true => pipe(&remote, request, keys, &mut bytes).await,
            false => save(&remote, request, keys, &mut bytes, &file).await,
        };
        match saved {
            // Not as an `io::Error`, since other commands take a closed pipe for success.
            Err(error) if error.is::<io::Error>() => bail!("cannot write {name}: {error}"),
            Err(error) if is_piped && bytes > 0 => {
                bail!(
                    "the backup from {address} failed after {bytes} bytes, so discard the output: {error:#}"
                )
            }
            Err(error) => sources.failures.push(error.context(address)),
            Ok((contents, guesses)) => {
                eprintln!("Saved and verified {name}: {}, from {}.", DecimalBytes(bytes), status.name);
                match keys {
                    Some(_) => eprintln!(
                        "It is encrypted. `restore` needs the same --key, so keep that off this host too."
                    ),
                    None => eprintln!("It is not encrypted, so guard it as you do the cluster."),
                }
                report(contents, &guesses);
                if !guesses.doubts.values.is_empty() {
                    eprintln!("The backup has the values in question, and `restore` saves them in a file.");
                }
                if without_guesses {
                    eprintln!(
                        "Warning: the backup lacks any appends that {} has only in its write-ahead log.",
                        status.name
                    );
                }
                warn_if_short(contents, &status);
                return Ok(());
            }
        }
    }
    let lines = String::from_iter(sources.failures.iter().map(|error| format!("\n  {error:#}")));
    let message = format!("no replica gave a backup{lines}");
    match sources.failures.iter().any(is_denial) {
        true => bail!(quorumline_client::Error::Denied(message)),
        false => bail!(message),
    }
}

fn warn_if_short(contents: BackupContents, status: &quorumline_api::StatusResponse) {
    if !contents.is_partial() && status.short_log {
        eprintln!(
            "Warning: {} keeps less of the log than the retention asks for, as a replica on a small \
             disk does. If another replica has more, take a backup from that one.",
            status.name
        );
    }
    if status.short_history {
        eprintln!(
            "Warning: {} has dropped old values that were not compacted, as a replica on a low disk does. If \
             another replica has them, take a backup from that one.",
            status.name
        );
    }
}

/// Tells the operator which positions a backup holds, and which of its requests are a guess.
pub fn report(contents: BackupContents, Guesses { lines: guesses, doubts }: &Guesses) {
    let BackupContents { retained_from, first, position } = contents;
    let log = match first <= position {
        true => format!("the log's entries at positions {first} to {position}"),
        false => "no other entry of the log".into(),
    };
    eprintln!("The backup holds the keys as of position {position}, and {log}.");
    if contents.is_partial() {
        eprintln!(
            "Warning: the backup is partial. Its source was still fetching the log, so a restored cluster lacks \
             positions {retained_from} to {}, but for each key's latest entry.",
            first - 1
        );
    }
    if !guesses.is_empty() {
        eprintln!(
            "Warning: no majority has confirmed the backup's last requests ({}). Its source may have acknowledged them, or they \
             may never have committed, or had another outcome. Check each: its ID, service, content and outcome here.",
            guesses.len()
        );
        guesses.iter().for_each(|guess| eprintln!("  {}", text::lines(guess)));
    }
    if !doubts.notes.is_empty() {
        eprintln!("Warning: the survivors' evidence leaves this open:");
        doubts.notes.iter().for_each(|note| eprintln!("  {}", text::lines(note)));
    }
}

/// Here and in [`pipe`], only a failure to write locally is an [`io::Error`].
async fn save(
    remote: &Remote,
    request: BackupRequest,
    keys: Option<&Keys>,
    bytes: &mut u64,
    file: &Path,
) -> Result<Verified> {
    let draft = Draft::of(file)?;
    download(remote, request, keys, bytes, draft.file()).await?;
    draft.file().sync_all()?;
    let contents = verify(draft.reopen()?, keys)?;
    draft.name(file)?;
    make_durable(file)?;
    Ok(contents)
}

/// Writes the backup to standard output, and verifies it on the way.
async fn pipe(
    remote: &Remote,
    request: BackupRequest,
    keys: Option<&Keys>,
    bytes: &mut u64,
) -> Result<Verified> {
    let (reader, copy) = io::pipe()?;
    let for_verifier = keys.cloned();
    let verifier = tokio::task::spawn_blocking(move || verify(reader, for_verifier.as_ref()));
    download(remote, request, keys, bytes, Tee(copy)).await?;
    verifier.await?
}

/// Writes to standard output, and to the verifier.
struct Tee(io::PipeWriter);

impl Write for Tee {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        // This fails only if the verifier has ended, and its result then says why.
        _ = self.0.write_all(bytes);
        io::stdout().write_all(bytes).map(|()| bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        io::stdout().flush()
    }
}

/// Reads the backup as `restore` would.
fn verify(backup: impl io::Read + 'static, keys: Option<&Keys>) -> Result<Verified> {
    let read = |mut plain: Box<dyn io::Read>| {
        Ok((BackupContents::verify(&mut plain)?, Trailer::read(plain)?.into()))
    };
    open(backup, keys).and_then(read).context(NOT_SOUND)
}

/// `bytes` counts what has arrived, also if this fails. Nothing is written while that is 0.
async fn download(
    remote: &Remote,
    request: BackupRequest,
    keys: Option<&Keys>,
    bytes: &mut u64,
    out: impl Write,
) -> Result<()> {
    let mut chunks = remote.answer(remote.cluster().backup(request)).await?.into_inner();
    let style = ProgressStyle::with_template("{spinner} {decimal_bytes} at {decimal_bytes_per_sec}")?;
    let progress = ProgressBar::no_length().with_style(style);
    let mut next = Some(remote.answer(chunks.message()).await?.context("it sent an empty backup")?);
    let mut sink = Sink::start(out, keys.map(Keys::encryptor).transpose()?)?;
    while let Some(response) = next {
        *bytes += response.chunk.len() as u64;
        progress.set_position(*bytes);
        sink.write(&response.chunk)?;
        next = remote.answer(chunks.message()).await?;
    }
    Ok(sink.finish().map(drop)?)
}

/// Keeps a copy of what is read.
pub struct Recorded<'a, R>(pub R, pub &'a mut Vec<u8>);

impl<R: io::Read> io::Read for Recorded<'_, R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.0.read(buffer).inspect(|count| self.1.extend(&buffer[..*count]))
    }
}
