//! A folder of certificates: `authority.pem`, and `ROLE.pem` with `ROLE.key` for each role.

use std::fs::{self, DirBuilder, OpenOptions, Permissions};
use std::io::Write;
use std::os::unix::fs::{DirBuilderExt, OpenOptionsExt, PermissionsExt};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail};
use quorumline_replica::consensus::MemberId;
use quorumline_storage::disk::make_durable;
use quorumline_transport::{Credentials, Identity};
use tracing::{info, warn};

use super::Membership;
use crate::config::Config;

/// Notices that the files of one role have changed.
pub struct Renewal {
    role: &'static str,
    folder: PathBuf,
    in_use: Option<Credentials>,
    /// Why the files could not be used at the last check. Each reason is logged once.
    complaint: Option<String>,
}

impl Renewal {
    pub fn new(role: &'static str, folder: &TlsFolder, in_use: Option<Credentials>) -> Self {
        Self { role, folder: folder.0.clone(), in_use, complaint: None }
    }

    /// Hands on files that are new. Bad ones, such as half of a new pair, must change nothing. They are tried again at each
    /// check, since a certificate that is not valid yet will be.
    pub fn check(&mut self, files: Result<Credentials>, take_up: impl FnOnce(&Credentials) -> Result<()>) {
        let renew = |files: Credentials| {
            if Some(&files) != self.in_use.as_ref() {
                take_up(&files)?;
                // The old ones may soon be refused. The folder may lie on a file system that takes no sync.
                _ = make_durable(&self.folder);
                info!("reloaded the {} certificates", self.role);
                self.in_use = Some(files);
            }
            Ok(())
        };
        let complaint = files.and_then(renew).err().map(|error| format!("{error:#}"));
        if let Some(error) = complaint.as_ref().filter(|_| complaint != self.complaint) {
            warn!(%error, "the new {} certificates are unusable: keeping the old", self.role);
        }
        self.complaint = complaint;
    }
}

pub struct TlsFolder(pub PathBuf);

impl TlsFolder {
    pub fn of(config: &Config) -> Self {
        Self(config.tls_dir.clone())
    }

    pub fn peer(&self) -> Result<Credentials> {
        self.read("peer")
    }

    pub fn client_port(&self) -> Result<Credentials> {
        self.read("server")
    }

    pub fn service(&self) -> Result<Credentials> {
        self.read("service")
    }

    /// Who the peer certificate says that this replica is.
    pub fn membership(&self) -> Result<Membership> {
        let Some(Identity::Peer { cluster, member }) = self.peer()?.identity() else {
            bail!("{} is not a replica's certificate", self.0.join("peer.pem").display());
        };
        Ok(Membership { cluster, member: MemberId(member) })
    }

    fn read(&self, role: &str) -> Result<Credentials> {
        Ok(Credentials {
            authority: self.read_file("authority.pem")?,
            certificate: self.read_file(&format!("{role}.pem"))?,
            key: self.read_file(&format!("{role}.key"))?,
        })
    }

    pub(super) fn read_file(&self, name: &str) -> Result<String> {
        let path = self.0.join(name);
        let text = fs::read_to_string(&path)
            .with_context(|| format!("cannot read {} as PEM text", path.display()))?;
        // Some editors begin a file with a byte order mark, and a PEM parser then skips its first block in silence.
        Ok(text.replace('\u{feff}', ""))
    }

    pub fn write(&self, role: &str, credentials: &Credentials) -> Result<()> {
        write_file(&self.0.join("authority.pem"), &credentials.authority, 0o644)?;
        write_file(&self.0.join(format!("{role}.pem")), &credentials.certificate, 0o644)?;
        write_file(&self.0.join(format!("{role}.key")), &credentials.key, 0o600)
    }
}

/// Writes and syncs a file, making its folder if need be. Only its owner can enter a new folder.
pub(super) fn write_file(path: &Path, text: &str, mode: u32) -> Result<()> {
    let write = || {
        let folder = path.parent().expect("a file is in a folder");
        DirBuilder::new().recursive(true).mode(0o700).create(folder)?;
        let mut file = OpenOptions::new().write(true).create(true).truncate(true).mode(mode).open(path)?;
        // The mode above applies only to a new file, and a key may be written over an old one.
        file.set_permissions(Permissions::from_mode(file.metadata()?.permissions().mode() & mode))?;
        file.write_all(text.as_bytes())?;
        file.sync_all()?;
        make_durable(path)
    };
    write().with_context(|| format!("cannot write {}", path.display()))
}
