//! The key with which backups are encrypted, in age's format.
//!
//! No command makes a key in passing or writes one to a file, so the operator has put the key somewhere. A single backup
//! decrypts what it wrote, which shows that the key is still there. A continuous backup has only the public key, and
//! `quorumline backups` shows it instead. See journal/encrypted-backups.md.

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

#[derive(Args)]
pub struct Arguments {
    /// Make no key, but print the public halves of the secret keys in this file or pipe, for `backup --follow`.
    #[arg(long, value_name = "FILE")]
    public: Option<PathBuf>,
}

/// `quorumline backup-key`.
pub fn run(Arguments { public }: Arguments) -> Result<()> {
    if let Some(keys) = (KeyArgument { key: public }).load()? {
        let printed = io::stdout().write_all(keys.recipients()?.0.as_bytes());
        return printed.or_else(|error| bail!("cannot write the key: {error}"));
    }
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
        let text = read_text(path)?;
        let lines: Vec<_> = text.lines().map(str::trim).collect();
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

    pub fn recipients(&self) -> Result<Recipients> {
        let mut text = Vec::new();
        self.parse()?.write_recipients_file(&mut text)?;
        Ok(Recipients(String::from_utf8(text)?))
    }

    pub fn encryptor(&self) -> Result<Encryptor> {
        self.recipients()?.encryptor()
    }
}

fn read_text(path: &Path) -> Result<String> {
    let mut text = String::new();
    File::open(path)?.take(KEY_FILE_BYTES_MAX).read_to_string(&mut text).context("it is not UTF-8 text")?;
    Ok(text.trim_start_matches('\u{feff}').into())
}

/// Public keys, one to a line.
pub struct Recipients(String);

impl Recipients {
    pub fn load(path: &Path) -> Result<Self> {
        ensure!(
            !["age1", "AGE-SECRET-KEY-"].iter().any(|key| path.to_string_lossy().starts_with(key))
                || path.exists(),
            "--public-key takes the name of a file, and not the key itself"
        );
        let load = || {
            let text = read_text(path)?;
            ensure!(
                !text.contains("AGE-SECRET-KEY-"),
                "it has a secret key: `quorumline backup-key --public` prints the public one"
            );
            let lines = text.lines().map(str::trim).filter(|line| !line.is_empty() && !line.starts_with('#'));
            let recipients = Self(lines.flat_map(|line| [line, "\n"]).collect());
            ensure!(!recipients.0.is_empty(), "it holds no key");
            recipients.encryptor().map(|_| recipients)
        };
        load().with_context(|| format!("cannot use the public key in {}", path.display()))
    }

    /// Differs for other keys.
    pub fn tag(&self) -> u32 {
        xxhash_rust::xxh3::xxh3_64(self.0.as_bytes()) as u32
    }

    pub fn encryptor(&self) -> Result<Encryptor> {
        #[allow(deprecated, reason = "keys from `age-keygen` go on working")]
        let parse = |line: &str| -> Result<Box<dyn age::Recipient>> {
            match (line.parse::<age::pq::Recipient>(), line.parse::<age::x25519::Recipient>()) {
                (Ok(key), _) => Ok(Box::new(key)),
                (_, Ok(key)) => Ok(Box::new(key)),
                _ => bail!("a line of it is no public key of age's"),
            }
        };
        let recipients: Vec<_> = self.0.lines().map(parse).collect::<Result<_>>()?;
        Encryptor::with_recipients(recipients.iter().map(|it| &**it))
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

    pub fn finish(self) -> io::Result<W> {
        let mut out = match self {
            Self::Plain(out) => out,
            Self::Encrypted(out) => out.finish()?,
        };
        out.flush().map(|()| out)
    }
}

/// The plain bytes of a backup, whether it is encrypted or not.
pub fn open<'a>(mut backup: impl Read + 'a, keys: Option<&Keys>) -> Result<Box<dyn Read + 'a>> {
    let mut start = Vec::new();
    backup.by_ref().take(MAGIC.len() as u64).read_to_end(&mut start)?;
    let (is_encrypted, backup) = (start == MAGIC, BufReader::new(io::Cursor::new(start).chain(backup)));
    if is_encrypted { decrypt(backup, keys) } else { Ok(Box::new(backup)) }
}

fn decrypt<'a>(backup: impl BufRead + 'a, keys: Option<&Keys>) -> Result<Box<dyn Read + 'a>> {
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
        Err(DecryptError::Io(error)) if error.kind() == ErrorKind::Other => Err(error.into()),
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
