//! One replica's configuration file. The replica's member ID and cluster come from its certificate instead.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use quorumline_host::limits::{MEMORY_BYTES_DEFAULT, MEMORY_BYTES_MIN};
use quorumline_host::process::listen_address;
use quorumline_replica::consensus::limits::MEMBERS_MAX;
use quorumline_replica::consensus::{Member, MemberId, Members, Mode, Settings};
use quorumline_tls::TlsFolder;
use serde::{Deserialize, Serialize};

use crate::limits::{RETAINED_BYTES_DEFAULT, RETAINED_BYTES_MIN};

pub const VERSION: i64 = 1;

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Config {
    pub version: i64,
    /// Which of `members` this replica is.
    pub name: String,
    pub data_dir: PathBuf,
    pub tls_dir: PathBuf,
    /// Where the data folder's anchor is kept, if not in the host's default place.
    pub anchor_dir: Option<PathBuf>,
    #[serde(default)]
    pub listen: Listen,
    /// Where this replica sends for a peer, by name, if not to the address that the peer advertises.
    #[serde(default)]
    pub routes: BTreeMap<String, String>,
    #[serde(default)]
    pub access: Access,
    #[serde(default)]
    pub storage: Storage,
    #[serde(default)]
    pub memory: Memory,
    #[serde(default)]
    pub consensus: Consensus,
    /// Whom to ask when the data folder is empty. Otherwise the log says who the members are.
    /// Those that are listed here are dialled at these addresses.
    pub members: Vec<Contact>,
}

/// Local addresses, where they differ from the advertised ones.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Listen {
    pub peer: Option<SocketAddr>,
    pub client: Option<SocketAddr>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Access {
    /// No TLS on the client port, and every right for everyone who can reach it.
    pub open: bool,
    /// Further names by which clients reach this member: in its certificate, or for HTTP on an open port.
    pub hosts: Vec<String>,
    /// The cluster that services' certificates must name, if not this one. `restore --keep-authority` sets it.
    pub services_of: Option<String>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Storage {
    /// This member's [offer](quorumline_state::LogRetention). It has no effect once the cluster has a retention.
    pub retained_bytes: u64,
    /// With less free space than this, the disk counts as nearly full. It can only raise the budget's own reserve.
    pub reserved_bytes: Option<u64>,
}

impl Default for Storage {
    fn default() -> Self {
        Self { retained_bytes: RETAINED_BYTES_DEFAULT, reserved_bytes: None }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Memory {
    /// Below the default this is only a target, since what the replica cannot give up may be more.
    pub limit_bytes: usize,
}

impl Default for Memory {
    fn default() -> Self {
        Self { limit_bytes: MEMORY_BYTES_DEFAULT }
    }
}

/// Departures from the default [`Settings`]. They tune speed, except that a shorter `start_grace_ms` widens
/// the window in which a machine that was restored from an image goes unnoticed.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Consensus {
    pub mode: Option<Mode>,
    pub slot_spacing_ms: Option<Milliseconds>,
    pub hedging_delay_ms: Option<Milliseconds>,
    pub start_grace_ms: Option<Milliseconds>,
    /// Makes that grace endless. No minority of restored machines can then lose an entry. It is off because the cluster then stops
    /// whenever a majority is down or rebooted while one voter stays away. Turn it on where machines are restored from images, and
    /// an outage is better than a loss. See journal/rebooted-voters.md.
    #[serde(default)]
    pub wait_for_all_voters: bool,
    pub history_bytes: Option<usize>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[serde(try_from = "f64", into = "f64")]
pub struct Milliseconds(pub Duration);

impl TryFrom<f64> for Milliseconds {
    type Error = &'static str;

    fn try_from(milliseconds: f64) -> Result<Self, Self::Error> {
        let is_sane = (0.0..=3_600_000.0).contains(&milliseconds);
        is_sane.then(|| Self(Duration::from_secs_f64(milliseconds / 1e3))).ok_or("must be from 0 to 3600000")
    }
}

impl From<Milliseconds> for f64 {
    fn from(milliseconds: Milliseconds) -> f64 {
        milliseconds.0.as_secs_f64() * 1e3
    }
}

impl Consensus {
    pub fn settings(&self) -> Settings {
        let default = Settings::default();
        let or = |chosen: Option<Milliseconds>, default| chosen.map_or(default, |chosen| chosen.0);
        Settings {
            mode: self.mode.unwrap_or(default.mode),
            slot_spacing: or(self.slot_spacing_ms, default.slot_spacing),
            hedging_delay: or(self.hedging_delay_ms, default.hedging_delay),
            start_grace: if self.wait_for_all_voters {
                Duration::MAX
            } else {
                or(self.start_grace_ms, default.start_grace)
            },
            history_bytes: self.history_bytes.unwrap_or(default.history_bytes),
            ..default
        }
    }
}

/// A member and its advertised addresses, each as `host:port`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Contact {
    pub id: u32,
    pub name: String,
    pub peer_address: String,
    pub client_address: String,
}

impl Contact {
    /// As a member that does not vote yet.
    pub fn to_member(&self) -> Member {
        let Contact { id, name, peer_address, client_address } = self.clone();
        Member { id: MemberId(id), name, peer_address, client_address, disk: None }
    }

    /// Checks that these could be the members of one cluster.
    pub fn validate_all(contacts: &[Contact]) -> Result<()> {
        ensure!((1..=MEMBERS_MAX).contains(&contacts.len()), "a cluster has 1 to {MEMBERS_MAX} members");
        let (mut ids, mut names) = (BTreeSet::new(), BTreeSet::new());
        let (mut peer_addresses, mut client_addresses) = (BTreeSet::new(), BTreeSet::new());
        for Contact { id, name, peer_address, client_address } in contacts {
            let is_plain = name.chars().all(|c| c.is_ascii_alphanumeric() || "-_".contains(c));
            ensure!(
                is_plain && (1..=64).contains(&name.len()),
                "{name:?} cannot name a member: use 1 to 64 letters, digits, '-' and '_'"
            );
            ensure!(ids.insert(id), "two members have the ID {id}");
            ensure!(names.insert(name), "two members are named {name}");
            for (address, taken) in
                [(peer_address, &mut peer_addresses), (client_address, &mut client_addresses)]
            {
                host(address)?;
                ensure!(taken.insert(address), "two members have the address {address}");
            }
        }
        Ok(())
    }
}

impl From<&Member> for Contact {
    fn from(member: &Member) -> Self {
        let Member { id, name, peer_address, client_address, .. } = member.clone();
        Contact { id: id.0, name, peer_address, client_address }
    }
}

/// The host in `host:port`, without the brackets of an IPv6 address.
pub fn host(address: &str) -> Result<&str> {
    let is_whole = |(host, port): &(&str, &str)| {
        // Members travel in messages of a bounded size, and a number may have any count of leading zeros.
        (1..=255).contains(&host.len()) && port.len() <= 5 && port.parse::<u16>().is_ok_and(|port| port != 0)
    };
    let (host, _) = (address.rsplit_once(':').filter(is_whole))
        .with_context(|| format!("{address:?} is not an address: write HOST:PORT"))?;
    Ok(host.trim_matches(['[', ']']))
}

impl Config {
    pub fn tls_folder(&self) -> TlsFolder {
        TlsFolder(self.tls_dir.clone())
    }

    /// Reads and checks the file. Relative paths in it start from its own folder.
    pub fn load(path: &Path) -> Result<Config> {
        let text = std::fs::read_to_string(path)
            .with_context(|| format!("cannot read {} (`quorumline init` writes one)", path.display()))?;
        let mut config =
            Self::parse(&text).with_context(|| format!("bad configuration in {}", path.display()))?;
        let folder = path.parent().unwrap_or(Path::new(""));
        config.data_dir = folder.join(&config.data_dir);
        config.anchor_dir = config.anchor_dir.map(|path| folder.join(path));
        config.tls_dir = folder.join(&config.tls_dir);
        Ok(config)
    }

    pub fn parse(text: &str) -> Result<Config> {
        // The version comes first, or a newer file would be blamed for its unknown keys.
        let version = text.parse::<toml::Table>()?.get("version").and_then(toml::Value::as_integer);
        let version = version.context("`version` is missing, or is not a number without quotes")?;
        ensure!(version == VERSION, "it has format version {version}, and this release reads {VERSION}");

        let config: Config = toml::from_str(text)?;
        Contact::validate_all(&config.members)?;
        let name = &config.name;
        ensure!(config.members.iter().any(|member| member.name == *name), "{name:?} is not among `members`");
        for (name, route) in &config.routes {
            host(route).with_context(|| format!("in `routes.{name}`"))?;
        }
        for name in &config.access.hosts {
            let is_bare = !name.contains([':', '/']) || name.parse::<std::net::IpAddr>().is_ok();
            ensure!(is_bare, "`access.hosts` takes bare names, and {name:?} is not one");
        }
        let is_enough = config.storage.retained_bytes >= RETAINED_BYTES_MIN;
        ensure!(is_enough, "`storage.retained_bytes` must be at least {RETAINED_BYTES_MIN}");
        let is_enough = config.memory.limit_bytes >= MEMORY_BYTES_MIN;
        ensure!(is_enough, "`memory.limit_bytes` must be at least {MEMORY_BYTES_MIN}");
        Ok(config)
    }

    pub fn me(&self) -> &Contact {
        self.members.iter().find(|member| member.name == self.name).expect("checked when loading")
    }

    /// `members`, for a replica that knows no better.
    pub fn contacts(&self) -> Members {
        Members { version: 0, list: self.members.iter().map(Contact::to_member).collect() }
    }

    /// Where to send for this member of the log. A member's addresses never change there, so if `members` has another, an
    /// operator has moved that member.
    pub fn route_to<'a>(&'a self, member: &'a Member) -> &'a str {
        let listed = self.members.iter().find(|it| it.id == member.id.0).map(|it| &it.peer_address);
        self.routes.get(&member.name).or(listed).unwrap_or(&member.peer_address)
    }

    pub fn peer_listen_address(&self) -> Result<SocketAddr> {
        self.listen.peer.map_or_else(|| listen_address(&self.me().peer_address, true), Ok)
    }

    /// The names by which clients reach this member.
    pub fn client_hosts(&self) -> Result<Vec<String>> {
        Ok([&self.access.hosts[..], &[host(&self.me().client_address)?.into()]].concat())
    }

    pub fn client_listen_address(&self) -> Result<SocketAddr> {
        self.listen.client.map_or_else(|| listen_address(&self.me().client_address, !self.access.open), Ok)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LEAST: &str = r#"
        version = 1
        name = "a"
        data_dir = "data"
        tls_dir = "tls"
        members = [{ id = 1, name = "a", peer_address = "[::1]:1", client_address = "a.example:2" }]
    "#;

    #[test]
    fn delays_may_be_whole_fractional_or_zero() {
        let text = format!("{LEAST}[consensus]\nslot_spacing_ms = 0.5\nhedging_delay_ms = 0");
        let settings = Config::parse(&text).unwrap().consensus.settings();
        assert_eq!(settings.slot_spacing, Duration::from_micros(500));
        assert_eq!(settings.hedging_delay, Duration::ZERO);
    }

    #[test]
    fn each_mistake_is_named() {
        for (text, named) in [
            (LEAST.replace("version = 1", "version = 2\nnew_key = 1"), "format version 2"),
            (LEAST.replace("version = 1", "version = \"1\""), "without quotes"),
            (LEAST.replacen("\"a\"", "\"b\"", 1), "\"b\" is not among"),
            (LEAST.replace("a.example:2", "a.example"), "HOST:PORT"),
            (LEAST.replace("a.example:2", "a.example:000002"), "HOST:PORT"),
            (format!("{LEAST}[storage]\nretained = 1"), "unknown field `retained`"),
            (format!("{LEAST}[storage]\nretained_bytes = 1"), "at least"),
            (format!("{LEAST}[memory]\nlimit_bytes = 1024"), "`memory.limit_bytes` must be at least"),
            (format!("{LEAST}[consensus]\nslot_spacing_ms = -1"), "slot_spacing_ms"),
            (format!("{LEAST}[routes]\nb = \"nowhere\""), "routes.b"),
        ] {
            let error = format!("{:#}", Config::parse(&text).unwrap_err());
            assert!(error.contains(named), "{error}");
        }
    }
}
