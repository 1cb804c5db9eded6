//! The key with which backups are encrypted, in age's format.
//!
//! No command makes a key in passing or writes one to a file, and none encrypts to a public key alone. So the operator has put
//! the key somewhere, and every backup shows that what is there still decrypts it. See journal/encrypted-backups.md.

use std::fs::File;
use std::io::{self, BufRead, BufReader, ErrorKind, Read, Write};
use std::path::{Path, PathBuf};

use age::secrecy::{ExposeSecret, SecretString};
use age::stream::StreamWriter;
use age::{DecryptError, Decryptor, Encryptor, IdentityFile, NoCallbacks};
use anyhow::{Context, Result, bail, ensure};
use clap::Args;

const MAGIC: &[u8] = b"age-encryption.org/";
const KEY_FILE_BYTES_MAX: u64 = 1 << 20;
const DAMAGED: &str = "the backup is damaged: it has been changed or cut short";

/// `quorumline backup-key`.
pub fn print_new() -> Result<()> {
    let key = age::pq::Identity::generate().to_string();
    let printed = writeln!(io::stdout(), "# Decrypts Quorumline's backups.\n{}", key.expose_secret());
    // Not as an `io::Error`, since other commands take a closed pipe for success.
    printed.or_else(|error| bail!("cannot write the key: {error}"))?;
    eprintln!(
        "This is the only copy, and nothing can restore a backup without it. Put it in your store of secrets, which"
    );
    eprintln!(
        "must outlast the loss of this host and of the cluster. Give `backup --key` what you get back from there."
    );
    Ok(())
}

#[derive(Args)]
pub struct KeyArgument {
    /// A file or a pipe with the secret key that `quorumline backup-key` or `age-keygen` has made. It may hold several.
    #[arg(long, env = "QUORUMLINE_BACKUP_KEY_FILE", hide_env_values = true, value_name = "FILE")]
    key: Option<PathBuf>,
}

impl KeyArgument {
    pub fn load(&self) -> Result<Option<Keys>> {
        let Some(path) = &self.key else { return Ok(None) };
        // Refuse a key that was given in place of a file name, which the error for a missing file would print.
        ensure!(
            !path.to_string_lossy().contains("AGE-SECRET-KEY-"),
            "--key takes the name of a file, and not the key itself"
        );
        Keys::load(path).map(Some).with_context(|| format!("cannot use the key in {}", path.display()))
    }
}

/// A backup is encrypted to all of them, and any one decrypts it.
#[derive(Clone)]
pub struct Keys {
    text: SecretString,
}

impl Keys {
    fn load(path: &Path) -> Result<Self> {
        let mut text = String::new();
        File::open(path)?
            .take(KEY_FILE_BYTES_MAX)
            .read_to_string(&mut text)
            .context("it is not UTF-8 text")?;
        let lines: Vec<_> = text.trim_start_matches('\u{feff}').lines().map(str::trim).collect();
        ensure!(
            !lines.iter().any(|line| line.starts_with("age1")),
            "it has a public key. Only the secret one shows that the backup can be restored"
        );
        let keys = Self { text: lines.join("\n").into() };
        ensure!(!keys.parse()?.into_identities()?.is_empty(), "it holds no key");
        Ok(keys)
    }

    fn parse(&self) -> io::Result<IdentityFile<NoCallbacks>> {
        IdentityFile::from_buffer(self.text.expose_secret().as_bytes())
    }

    pub fn encryptor(&self) -> Result<Encryptor> {
        let recipients = self.parse()?.to_recipients()?;
        Encryptor::with_recipients(recipients.iter().map(|it| &**it as &dyn age::Recipient))
            .context("cannot encrypt to these keys: use one kind, post-quantum or not")
    }
}

/// Where a backup's bytes go.
pub enum Sink<W: Write> {
    Plain(W),
    Encrypted(StreamWriter<W>),
}

impl<W: Write> Sink<W> {
    pub fn start(out: W, encryptor: Option<Encryptor>) -> io::Result<Self> {
        match encryptor {
            None => Ok(Self::Plain(out)),
            Some(encryptor) => encryptor.wrap_output(out).map(Self::Encrypted),
        }
    }

    pub fn write(&mut self, bytes: &[u8]) -> io::Result<()> {
        match self {
            Self::Plain(out) => out.write_all(bytes),
            Self::Encrypted(out) => out.write_all(bytes),
        }
    }

    pub fn finish(self) -> io::Result<()> {
        match self {
            Self::Plain(mut out) => out.flush(),
            Self::Encrypted(out) => out.finish()?.flush(),
        }
    }
}

/// The plain bytes of a backup, whether it is encrypted or not.
pub fn open(mut backup: impl Read + 'static, keys: Option<&Keys>) -> Result<Box<dyn Read>> {
    let mut start = Vec::new();
    backup.by_ref().take(MAGIC.len() as u64).read_to_end(&mut start)?;
    let (is_encrypted, backup) = (start == MAGIC, BufReader::new(io::Cursor::new(start).chain(backup)));
    if is_encrypted { decrypt(backup, keys) } else { Ok(Box::new(backup)) }
}

fn decrypt(backup: impl BufRead + 'static, keys: Option<&Keys>) -> Result<Box<dyn Read>> {
    let keys = keys
        .context("it is encrypted: give --key the key with which it was taken")?
        .parse()?
        .into_identities()?;
    let identities = keys.iter().map(|it| &**it as &dyn age::Identity);
    match Decryptor::new_buffered(backup).and_then(|decryptor| decryptor.decrypt(identities)) {
        Ok(plain) => Ok(Box::new(Decrypted(plain))),
        Err(DecryptError::NoMatchingKeys) => {
            bail!("it was encrypted with another key, or its start is damaged")
        }
        Err(error) => bail!("{DAMAGED} ({error})"),
    }
}

/// Says what a failure to decrypt means.
struct Decrypted<R>(R);

impl<R: Read> Read for Decrypted<R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.0.read(buffer).map_err(|error| match error.kind() {
            ErrorKind::InvalidData | ErrorKind::UnexpectedEof => {
                io::Error::new(ErrorKind::InvalidData, DAMAGED)
            }
            _ => error,
        })
    }
}
