//! The folder in which a cluster is founded, and from which new members and services get certificates.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use quorumline_replica::consensus::{DiskId, Member, Members};
use quorumline_transport::Authority;

use super::tls::write_file;
use super::{Backup, DataFolder, TlsFolder, random_bytes};
use crate::config::{self, Config, Contact};
use crate::limits::RETAINED_BYTES_DEFAULT;

const AUTHORITY: &str = "authority";
/// The service that has every right from the start.
const ROOT: &str = "root";

pub struct Founding<'a> {
    /// For people. Random digits are added, so that no two clusters can be mistaken for each other.
    pub name: &'a str,
    pub members: &'a [Contact],
    /// See [`config::Access::open`].
    pub open: bool,
    /// The log to begin with.
    pub backup: Option<Backup<'a>>,
}

pub struct ClusterFolder {
    path: PathBuf,
    authority: Authority,
}

impl ClusterFolder {
    /// Founds a cluster in a folder that is new or empty. If that fails, it leaves the folder empty.
    pub fn found(path: &Path, founding: &Founding) -> Result<ClusterFolder> {
        Contact::validate_all(founding.members)?;
        check_empty(path)?;
        let suffix = u64::from_le_bytes(random_bytes());
        let authority = Authority::generate(&format!("{}-{suffix:016x}", founding.name))?;
        let folder = ClusterFolder { path: path.into(), authority };
        folder.write_founders(founding).inspect_err(|_| {
            for name in founding.members.iter().map(|member| member.name.as_str()).chain([AUTHORITY, ROOT]) {
                let _ = fs::remove_dir_all(path.join(name));
            }
        })?;
        Ok(folder)
    }

    fn write_founders(&self, founding: &Founding) -> Result<()> {
        let with_vote = |contact: &Contact| {
            let disk = DiskId(u64::from_le_bytes(random_bytes()));
            Member { disk: Some(disk), ..contact.to_member() }
        };
        let founders = Members { version: 1, list: founding.members.iter().map(with_vote).collect() };
        self.write_service(ROOT, &self.path.join(ROOT))?;
        for member in founding.members {
            self.check_room_for(&member.name)?;
            let config = self.write_member(member, founding.members, founding.open)?;
            DataFolder::found(&config, &founders, founding.backup)?;
        }
        self.write_authority()
    }

    /// Writes a folder with a new authority for the same cluster. What it issues trusts this one too,
    /// until its `new.pem` is put in the place of its `authority.pem`.
    pub fn write_successor(&self, path: &Path) -> Result<()> {
        check_empty(path)?;
        let new = Authority::generate(self.cluster_name())?;
        let both = [new.certificate_pem(), self.authority.certificate_pem()].concat();
        let successor =
            ClusterFolder { path: path.into(), authority: Authority::from_pem(&both, &new.key_pem())? };
        write_file(&path.join(AUTHORITY).join("new.pem"), new.certificate_pem(), 0o644)?;
        successor.write_service(ROOT, &path.join(ROOT))?;
        successor.write_authority()
    }

    /// Call it last, so that a folder with an authority is whole.
    fn write_authority(&self) -> Result<()> {
        write_file(
            &self.path.join(AUTHORITY).join("authority.pem"),
            self.authority.certificate_pem(),
            0o644,
        )?;
        write_file(&self.path.join(AUTHORITY).join("authority.key"), &self.authority.key_pem(), 0o600)
    }

    pub fn open(path: &Path) -> Result<ClusterFolder> {
        let files = TlsFolder(path.join(AUTHORITY));
        let read = |name| files.read_file(name).context("this needs the folder that `quorumline init` wrote");
        let authority = Authority::from_pem(&read("authority.pem")?, &read("authority.key")?)?;
        Ok(ClusterFolder { path: path.into(), authority })
    }

    pub fn cluster_name(&self) -> &str {
        self.authority.cluster()
    }

    pub fn config_path(&self, member: &str) -> PathBuf {
        self.path.join(member).join("config.toml")
    }

    /// Whether a new member's folder can go here under this name.
    pub fn check_room_for(&self, member: &str) -> Result<()> {
        ensure!(![AUTHORITY, ROOT].contains(&member), "a member cannot be named {member:?}");
        let path = self.path.join(member);
        ensure!(!path.exists(), "{} exists: move it away, or choose another name", path.display());
        Ok(())
    }

    /// Writes the folder of a member that the log has just added. It starts empty and without a vote.
    pub fn write_newcomer(&self, member: &Contact, all: &[Contact], open: bool) -> Result<()> {
        DataFolder::rejoin(&self.write_member(member, all, open)?)
    }

    /// Issues a certificate with which a service proves its name to the cluster.
    pub fn write_service(&self, name: &str, out: &Path) -> Result<()> {
        TlsFolder(out.into()).write("service", &self.authority.issue_service(name)?)
    }

    /// Issues the certificate that a follower shows to its own clients, who reach it at these hosts.
    pub fn write_server(&self, hosts: &[String], out: &Path) -> Result<()> {
        TlsFolder(out.into()).write("server", &self.authority.issue_server(hosts)?)
    }

    fn write_member(&self, member: &Contact, all: &[Contact], open: bool) -> Result<Config> {
        let path = self.config_path(&member.name);
        write_file(&path, &config_text(&member.name, all, open), 0o644)?;
        let config = Config::load(&path)?;
        self.write_certificates(&config)?;
        Ok(config)
    }

    /// Gives a member fresh keys and certificates. A running replica takes them up by itself.
    pub fn write_certificates(&self, config: &Config) -> Result<()> {
        if let Ok(holder) = TlsFolder::of(config).membership() {
            let cluster = self.cluster_name();
            ensure!(holder.cluster == cluster, "this is {holder}, but the authority is that of {cluster}");
        }
        let hosts = [config::host(&config.me().client_address)?, "localhost", "127.0.0.1"].map(String::from);
        TlsFolder::of(config).write("peer", &self.authority.issue_peer(config.me().id)?)?;
        TlsFolder::of(config).write("server", &self.authority.issue_server(&hosts)?)
    }
}

fn check_empty(path: &Path) -> Result<()> {
    let is_empty = fs::read_dir(path).map_or(!path.exists(), |mut entries| entries.next().is_none());
    ensure!(is_empty, "{} is not empty, and may hold a cluster: choose another folder", path.display());
    Ok(())
}

fn config_text(name: &str, members: &[Contact], open: bool) -> String {
    let table = |member| format!("\n[[members]]\n{}", toml::to_string(member).expect("a contact is a table"));
    let members: String = members.iter().map(table).collect();
    let version = config::VERSION;
    format!(
        include_str!("config.toml.in"),
        version = version,
        name = name,
        open = open,
        retained_bytes = RETAINED_BYTES_DEFAULT
    ) + &members
}
