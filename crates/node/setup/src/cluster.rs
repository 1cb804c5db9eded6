//! The folder in which a cluster is founded, and from which new members and services get certificates.

use std::fs;
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use quorumline_disk::RealDisk;
use quorumline_pem::{read_certificates, read_key, trusting_both};
use quorumline_replica::consensus::{DiskId, Member, Members};
use quorumline_tls::{TlsFolder, write_file};
use quorumline_transport::{
    Authority, Credentials, Description, Holder, LIFETIME_DEFAULT, Lineage, Signatures, Succession,
};
use serde::{Deserialize, Serialize};

use super::{Backup, DataFolder, Membership, random_bytes};
use crate::config::{self, Config, Contact};
use crate::limits::RETAINED_BYTES_DEFAULT;

const AUTHORITY: &str = "authority";
/// The authority's certificate and those above it. Servers show that chain, and nobody is told to trust it.
const CHAIN: &str = "chain.pem";
const SCRATCH: &str = ".replay";
const SETTINGS: &str = "cluster.toml";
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
    pub issuing: Issuing<'a>,
}

/// How a new cluster gets its certificates.
#[derive(Default)]
pub struct Issuing<'a> {
    pub issuer: Issuer<'a>,
    /// Names that every member's client port has besides its own, such as a load balancer's.
    pub hosts: &'a [String],
    pub lifetime: Option<Duration>,
}

#[derive(Clone, Copy, Default)]
pub enum Issuer<'a> {
    #[default]
    New,
    /// A folder with an organisation's authority and its key.
    Supplied(&'a Path),
    /// The folder of an earlier cluster, whose services' certificates stay good.
    KeptFrom(&'a Path),
    /// Likewise, and the new cluster succeeds that one.
    Succeeding(&'a Path),
}

/// `authority/cluster.toml`. Folders from release 0.1.0 have none.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Settings {
    name: String,
    services_of: String,
    lifetime: String,
    hosts: Vec<String>,
}

/// It is deleted when dropped.
pub struct Scratch {
    pub disk: Arc<RealDisk>,
    path: PathBuf,
}

impl Scratch {
    pub fn path(&self) -> &Path {
        &self.path
    }
}

impl Drop for Scratch {
    fn drop(&mut self) {
        _ = fs::remove_dir_all(&self.path);
    }
}

pub struct ClusterFolder {
    path: PathBuf,
    authority: Authority,
    lifetime: Duration,
    hosts: Vec<String>,
}

impl ClusterFolder {
    /// Founds a cluster in a folder that is new or empty. If that fails, it leaves the folder empty.
    pub fn found(path: &Path, founding: &Founding) -> Result<ClusterFolder> {
        Self::check_founding(path, founding.members)?;
        // The name is new even if the authority is not. Peers' certificates carry it, so no earlier member can join.
        let name = format!("{}-{:016x}", founding.name, u64::from_le_bytes(random_bytes()));
        let Issuing { issuer, hosts, lifetime } = founding.issuing;
        let mut folder = match issuer {
            Issuer::New => Self::new(path, Authority::generate(&name)?),
            Issuer::Supplied(files) => Self::new(path, supplied_authority(files, &name, &name)?),
            Issuer::KeptFrom(earlier) | Issuer::Succeeding(earlier) => {
                let earlier @ Self { authority: old, .. } = &Self::open(earlier)?;
                let name = match (issuer, founding.backup) {
                    (Issuer::Succeeding(_), Some(backup)) => earlier.successor_at(backup.first_position)?,
                    _ => name,
                };
                earlier.with_authority(
                    path,
                    Authority::new(old.certificate_pem(), &old.key_pem(), &name, old.services_of())?
                        .with_issuers(&old.chain_pem())?,
                )
            }
        };
        folder
            .hosts
            .extend(hosts.iter().filter(|host| !folder.hosts.contains(host)).cloned().collect::<Vec<_>>());
        let folder = folder.with_lifetime(lifetime);
        folder.write_founders(founding).inspect_err(|_| {
            for name in founding.members.iter().map(|member| member.name.as_str()).chain([AUTHORITY, ROOT]) {
                let _ = fs::remove_dir_all(path.join(name));
            }
        })?;
        Ok(folder)
    }

    fn successor_at(&self, first_position: u64) -> Result<String> {
        let ours = Lineage::of(self.cluster_name());
        let successor = Lineage { first_position, ..ours };
        ensure!(
            successor.succeeds(ours),
            "a successor of {} must begin at a later position than that, and this one would begin at {first_position}. \
             Set the clock, or give --first-position",
            self.cluster_name()
        );
        Ok(successor.name())
    }

    /// The proof that this cluster succeeds another. `member`'s folder must still be here.
    pub fn succession(&self, member: &str) -> Result<Succession> {
        let signatures = Signatures::new(&Config::load(&self.config_path(member))?.tls_folder().peer()?)?;
        Succession::new(self.cluster_name(), |it| signatures.sign(it)).context("this cluster is no successor")
    }

    /// Credentials with every right, which are written nowhere.
    pub fn issue_root(&self) -> Result<Credentials> {
        Ok(self.authority.issue_service(ROOT)?)
    }

    pub fn check_founding(path: &Path, members: &[Contact]) -> Result<()> {
        Contact::validate_all(members)?;
        check_empty(path)
    }

    /// Makes a folder for a restore to work in, within the one that it is to found. One that a killed restore left is reused.
    pub fn make_scratch(path: &Path) -> Result<Scratch> {
        let scratch = path.join(SCRATCH);
        fs::DirBuilder::new().recursive(true).mode(0o700).create(&scratch)?;
        let disk = RealDisk::lock(&scratch).context("another restore may be using it")?;
        Ok(Scratch { disk: Arc::new(disk), path: scratch })
    }

    fn new(path: &Path, authority: Authority) -> Self {
        Self { path: path.into(), authority, lifetime: LIFETIME_DEFAULT, hosts: Vec::new() }
    }

    /// Another folder with the same settings.
    fn with_authority(&self, path: &Path, authority: Authority) -> Self {
        Self { hosts: self.hosts.clone(), ..Self::new(path, authority) }.with_lifetime(Some(self.lifetime))
    }

    /// Issues certificates with this lifetime, if one is given, in place of the folder's own.
    pub fn with_lifetime(self, lifetime: Option<Duration>) -> Self {
        let lifetime = lifetime.unwrap_or(self.lifetime);
        Self { authority: self.authority.with_lifetime(lifetime), lifetime, ..self }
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
    pub fn write_successor(&self, path: &Path, supplied: Option<&Path>) -> Result<()> {
        check_empty(path)?;
        let (name, services_of) = (self.cluster_name(), self.authority.services_of());
        let new = match supplied {
            Some(files) => supplied_authority(files, name, services_of)?,
            None => Authority::generate(name)?,
        };
        let both = trusting_both(new.certificate_pem(), self.authority.certificate_pem())?;
        let both =
            Authority::new(&both, &new.key_pem(), name, services_of)?.with_issuers(&new.chain_pem())?;
        let successor = self.with_authority(path, both);
        write_file(&path.join(AUTHORITY).join("new.pem"), new.certificate_pem(), 0o644)?;
        successor.write_service(ROOT, &path.join(ROOT))?;
        successor.write_authority()
    }

    /// Call it last, so that a folder with an authority is whole.
    fn write_authority(&self) -> Result<()> {
        let (folder, Self { authority, lifetime, hosts, .. }) = (self.path.join(AUTHORITY), self);
        let lifetime = match lifetime.as_secs() {
            seconds if seconds % 86_400 == 0 => format!("{}d", seconds / 86_400),
            seconds => format!("{seconds}s"),
        };
        let (name, services_of) = (authority.cluster().into(), authority.services_of().into());
        let settings = toml::to_string(&Settings { name, services_of, lifetime, hosts: hosts.clone() })?;
        let text = format!(
            "# How certificates are issued from this folder. You may change `lifetime` and `hosts`.\n{settings}"
        );
        write_file(&folder.join(SETTINGS), &text, 0o644)?;
        write_file(&folder.join("authority.pem"), authority.certificate_pem(), 0o644)?;
        write_file(&folder.join(CHAIN), &authority.chain_pem(), 0o644)?;
        write_file(&folder.join("authority.key"), &authority.key_pem(), 0o600)
    }

    pub fn open(path: &Path) -> Result<ClusterFolder> {
        let (folder, settings) = (path.join(AUTHORITY), path.join(AUTHORITY).join(SETTINGS));
        let (trusted, key) =
            read_authority(&folder).context("this needs the folder that `quorumline init` wrote")?;
        if !settings.exists() {
            return Ok(Self::new(path, Authority::from_pem(&trusted, &key)?));
        }
        let read = || {
            let Settings { name, services_of, lifetime, hosts } =
                toml::from_str(&fs::read_to_string(&settings)?)?;
            let lifetime = parse_lifetime(&lifetime).context("in `lifetime`")?;
            anyhow::Ok((name, services_of, lifetime, hosts))
        };
        let (name, services_of, lifetime, hosts) =
            read().with_context(|| format!("cannot use {}", settings.display()))?;
        let authority = with_chain(Authority::new(&trusted, &key, &name, &services_of)?, &folder)?;
        Ok(Self { hosts, ..Self::new(path, authority) }.with_lifetime(Some(lifetime)))
    }

    pub fn cluster_name(&self) -> &str {
        self.authority.cluster()
    }

    pub fn config_path(&self, member: &str) -> PathBuf {
        self.path.join(member).join("config.toml")
    }

    /// Whether this member's folder is here, and was written to its end.
    pub fn has_whole_member(&self, member: &str) -> bool {
        self.path.join(member).join("data").join(super::data::IDENTITY).exists()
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
    pub fn write_service(&self, name: &str, out: &Path) -> Result<Description> {
        self.write(&Holder::Service(name.into()), &TlsFolder(out.into()))
    }

    /// Issues the certificate that a follower shows to its own clients, who reach it at these hosts.
    pub fn write_server(&self, hosts: &[String], out: &Path) -> Result<Description> {
        self.write(&Holder::Server(hosts.into()), &TlsFolder(out.into()))
    }

    /// The certificate for the key in a signing request.
    pub fn sign(&self, holder: &Holder, request: &Path) -> Result<String> {
        let signed = self.authority.sign(holder, &quorumline_pem::read(request)?);
        let certificate = signed.with_context(|| format!("cannot sign {}", request.display()))?;
        self.record(holder, &certificate).map(|_| certificate)
    }

    fn write(&self, holder: &Holder, out: &TlsFolder) -> Result<Description> {
        let credentials = self.authority.issue(holder)?;
        out.write(holder.role(), &credentials)?;
        self.record(holder, &credentials.certificate)
    }

    /// Saves a copy of an issued certificate, by which it can be revoked once its holder is lost. A read-only folder
    /// saves none.
    fn record(&self, holder: &Holder, certificate: &str) -> Result<Description> {
        let description = Description::of_first(certificate).context("the new certificate cannot be read")?;
        let name = match holder {
            Holder::Service(name) => format!("service-{name}"),
            Holder::Peer(member) => format!("member-{member}"),
            Holder::Server(_) => return Ok(description),
        };
        let file = format!("{name}.{}.pem", &description.fingerprint[..12]);
        _ = write_file(&self.path.join(AUTHORITY).join("issued").join(file), certificate, 0o644);
        Ok(description)
    }

    fn write_member(&self, member: &Contact, all: &[Contact], open: bool) -> Result<Config> {
        let path = self.config_path(&member.name);
        write_file(&path, &self.config_text(&member.name, all, open), 0o644)?;
        let config = Config::load(&path)?;
        self.write_certificates(&config)?;
        Ok(config)
    }

    /// Gives a member fresh keys and certificates. A running replica takes them up by itself.
    pub fn write_certificates(&self, config: &Config) -> Result<Description> {
        if let Ok(holder) = Membership::of(&config.tls_folder()) {
            let cluster = self.cluster_name();
            ensure!(holder.cluster == cluster, "this is {holder}, but the authority is that of {cluster}");
        }
        let mut hosts =
            [&config.client_hosts()?[..], &self.hosts, &["localhost".into(), "127.0.0.1".into()]].concat();
        hosts.sort();
        hosts.dedup();
        // The client port's goes first, so that a bad host changes nothing.
        self.write(&Holder::Server(hosts), &config.tls_folder())?;
        self.write(&Holder::Peer(config.me().id), &config.tls_folder())
    }

    fn config_text(&self, name: &str, members: &[Contact], open: bool) -> String {
        let table =
            |member| format!("\n[[members]]\n{}", toml::to_string(member).expect("a contact is a table"));
        let members: String = members.iter().map(table).collect();
        let mut access = String::new();
        if open && !self.hosts.is_empty() {
            access += &format!("hosts = {}\n", toml::Value::from(self.hosts.clone()));
        }
        if self.authority.services_of() != self.cluster_name() {
            access += "# This cluster was restored with the authority of an earlier one, and services' certificates name that.\n";
            access += &format!("services_of = {:?}\n", self.authority.services_of());
        }
        let (version, retained_bytes) = (config::VERSION, RETAINED_BYTES_DEFAULT);
        format!(
            include_str!("config.toml.in"),
            version = version,
            name = name,
            open = open,
            access = access,
            retained_bytes = retained_bytes
        ) + &members
    }
}

/// The certificates and the key in `authority.pem` and `authority.key`, or else in the files of a Kubernetes secret.
fn read_authority(folder: &Path) -> Result<(String, String)> {
    let is_secret = !folder.join("authority.pem").exists() && folder.join("tls.crt").exists();
    let (certificates, key): (&[_], _) = match is_secret {
        true if folder.join("ca.crt").exists() => (&["tls.crt", "ca.crt"], "tls.key"),
        true => (&["tls.crt"], "tls.key"),
        false => (&["authority.pem"], "authority.key"),
    };
    let read = |name: &&str| anyhow::Ok(format!("{}\n", read_certificates(&folder.join(name))?.0.trim_end()));
    let trusted: String = certificates.iter().map(read).collect::<Result<_>>()?;
    // This text may be handed to every certificate holder, so it must contain no private key.
    ensure!(
        !trusted.contains("PRIVATE KEY"),
        "the certificates in {} have a private key among them: move it to {key}",
        folder.display()
    );
    Ok((trusted, read_key(&folder.join(key))?.0))
}

fn supplied_authority(folder: &Path, cluster: &str, services_of: &str) -> Result<Authority> {
    let (trusted, key) = read_authority(folder)?;
    let authority = Authority::new(&trusted, &key, cluster, services_of);
    with_chain(authority.with_context(|| format!("cannot use {}", folder.display()))?.alone(), folder)
}

/// A folder from before release 0.4.0 has the chain in its `authority.pem`, and so does an organisation's.
fn with_chain(authority: Authority, folder: &Path) -> Result<Authority> {
    match folder.join(CHAIN) {
        path if path.exists() => Ok(authority.with_issuers(&read_certificates(&path)?.0)?),
        _ => Ok(authority),
    }
}

pub fn parse_duration(text: &str) -> Result<Duration> {
    ensure!(!text.trim_end().ends_with('m'), "`m` could be minutes or months: write `min` or `months`");
    Ok(humantime::parse_duration(text)?)
}

pub fn parse_lifetime(text: &str) -> Result<Duration> {
    let lifetime = parse_duration(text)?;
    ensure!(lifetime >= Duration::from_secs(1), "a certificate must be valid for at least a second");
    Ok(lifetime)
}

fn check_empty(path: &Path) -> Result<()> {
    // A succession that was refused has left its doubts, and one that was killed its scratch store.
    let is_scratch = |entry: std::io::Result<fs::DirEntry>| {
        entry.is_ok_and(|it| it.file_name() == SCRATCH || it.file_name() == crate::guesses::DOUBTS_FILE)
    };
    let is_empty = fs::read_dir(path).map_or(!path.exists(), |mut entries| entries.all(is_scratch));
    ensure!(is_empty, "{} is not empty, and may hold a cluster: choose another folder", path.display());
    Ok(())
}
