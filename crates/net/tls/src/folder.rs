//! A folder of certificates: `authority.pem`, and `ROLE.pem` with `ROLE.key` for each role.

use std::fs::{self, DirBuilder, OpenOptions, Permissions};
use std::io::Write;
use std::os::unix::fs::{DirBuilderExt, MetadataExt, OpenOptionsExt, PermissionsExt, fchown};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use quorumline_disk::make_durable;
use quorumline_pem::{Files, staged};
use quorumline_transport::{Credentials, Description, Holder};
use tracing::{info, warn};

use super::InUse;

/// Notices that the files of one role have changed, and reports which are in use.
pub struct Renewal {
    role: &'static str,
    folder: TlsFolder,
    in_use: Credentials,
    /// Of the certificate in use, and of its authority.
    descriptions: [Option<Description>; 2],
    report: InUse,
    /// Why the files could not be used at the last check. Each reason is logged once.
    complaint: Option<String>,
}

impl Renewal {
    pub fn new(role: &'static str, folder: TlsFolder, in_use: Credentials, report: InUse) -> Self {
        let renewal = Self { role, folder, descriptions: describe(&in_use), in_use, report, complaint: None };
        renewal.report();
        renewal
    }

    pub fn files(&self) -> &Credentials {
        &self.in_use
    }

    pub fn certificate(&self) -> Option<&Description> {
        self.descriptions[0].as_ref()
    }

    /// A peer's authority is left out, since no peer minds its dates.
    fn report(&self) {
        let [certificate, authority] = self.descriptions.clone();
        self.report.note(self.role, certificate);
        match self.role {
            "server" => self.report.note("server authority", authority),
            "service" => self.report.note("service authority", authority),
            _ => {}
        }
    }

    /// Reloads the certificate files if they have changed. Bad ones, such as half of a new pair, must change nothing.
    /// They are tried again at each check, since a certificate that is not valid yet will be.
    pub fn check(&mut self, take_up: impl FnOnce(&Credentials) -> Result<()>) {
        let files = self.folder.read(self.role);
        let whose = if self.role == "server" { "client port's" } else { self.role };
        let renew = |files: Credentials| {
            if files != self.in_use {
                take_up(&files)?;
                // Sync the new files, since the old ones may soon be refused. Ignore failures, since the file system
                // may not support syncs.
                _ = make_durable(&self.folder.0);
                info!("reloaded the {whose} certificates");
                (self.descriptions, self.in_use) = (describe(&files), files);
            }
            Ok(())
        };
        let complaint = files.and_then(renew).err().map(|error| format!("{error:#}"));
        if let Some(error) = complaint.as_ref().filter(|_| complaint != self.complaint) {
            warn!(%error, "the new {whose} certificates are unusable: keeping the old");
        }
        self.complaint = complaint;
        self.report();
    }
}

fn describe(files: &Credentials) -> [Option<Description>; 2] {
    [Description::of_first(&files.certificate), Description::of_issuer(files)]
}

pub struct TlsFolder(pub PathBuf);

impl TlsFolder {
    pub fn peer(&self) -> Result<Credentials> {
        self.read("peer")
    }

    pub fn client_port(&self) -> Result<Credentials> {
        self.read("server")
    }

    pub fn service(&self) -> Result<Credentials> {
        self.read("service")
    }

    fn read(&self, role: &str) -> Result<Credentials> {
        let [authority, certificate, key] = Files::of(&self.0, role).read()?;
        Ok(Credentials { authority, certificate, key })
    }

    /// At every moment [`Files::read`] finds the old pair or the new one.
    pub fn write(&self, role: &str, credentials: &Credentials) -> Result<()> {
        let [authority, certificate, key] =
            ["authority.pem".into(), format!("{role}.pem"), format!("{role}.key")].map(|it| self.0.join(it));
        let files = Files { authority, certificate, key };
        // An earlier renewal was cut short, and the key's only certificate is about to be written over.
        if files.read_with(&staged(&files.certificate)).is_ok() {
            put_in_place(&files.certificate)?;
        }
        stage(&files.authority, &credentials.authority, 0o644)?;
        stage(&files.key, &credentials.key, 0o600)?;
        stage(&files.certificate, &credentials.certificate, 0o644)?;
        [files.authority, files.key, files.certificate].iter().try_for_each(|path| put_in_place(path))
    }

    /// Writes a new key and a signing request for it, and returns the request's path. It never replaces a key, which may be in use.
    pub fn write_request(&self, holder: &Holder, cluster: &str) -> Result<PathBuf> {
        let (request, key) = holder.request(cluster)?;
        let [request_path, key_path] =
            ["csr", "key"].map(|kind| self.0.join(format!("{}.{kind}", holder.role())));
        ensure!(
            !key_path.exists(),
            "{} exists, and may be in use: choose another folder",
            key_path.display()
        );
        write_file(&key_path, &key, 0o600)?;
        write_file(&request_path, &request, 0o644).map(|()| request_path)
    }
}

/// Writes and syncs a file, whole or not at all, making its folder if need be. Only its owner can enter a new folder.
pub fn write_file(path: &Path, text: &str, mode: u32) -> Result<()> {
    stage(path, text, mode).and_then(|()| put_in_place(path))
}

/// The new file has the owner of the old one, and no permission that the old one lacks.
fn stage(path: &Path, text: &str, mode: u32) -> Result<()> {
    let write = || {
        let (folder, new) = (path.parent().expect("a file is in a folder"), staged(path));
        DirBuilder::new().recursive(true).mode(0o700).create(folder)?;
        _ = fs::remove_file(&new);
        let mut file = OpenOptions::new().write(true).create_new(true).mode(mode).open(&new)?;
        if let Ok(old) = fs::metadata(path) {
            fchown(&file, Some(old.uid()), None)?;
            // An owner need not be in its file's group.
            _ = fchown(&file, None, Some(old.gid()));
            file.set_permissions(Permissions::from_mode(old.mode() & mode))?;
        }
        file.write_all(text.as_bytes())?;
        file.sync_all()?;
        make_durable(&new)
    };
    write().with_context(|| format!("cannot write {}", path.display()))
}

fn put_in_place(path: &Path) -> Result<()> {
    let new = staged(path);
    let renamed = fs::rename(&new, new.with_extension("")).and_then(|()| make_durable(path));
    renamed.with_context(|| format!("cannot write {}", path.display()))
}
