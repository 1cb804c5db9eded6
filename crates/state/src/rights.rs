//! Who may do what.
//!
//! A service's rights are the value of the key `.rights/SERVICE`, one rule a line, such as
//! `write routes/`. So they are granted, revoked, listed and audited like any other entry, and a
//! write is judged by the rights in force at its own position. An entry without a key counts as
//! having the empty key: only a rule without a prefix covers it.

use std::fmt;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::Invalid;
use crate::command::at_most;
use crate::limits::{RIGHTS_BYTES_MAX, SERVICE_NAME_BYTES_MAX};

pub const RIGHTS_PREFIX: &str = ".rights/";

/// An authenticated identity.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ServiceName(Arc<str>);

impl ServiceName {
    pub const RULE: &str = "a service's name is 1 to 64 letters, digits, '.', '_' or '-'";
    const ROOT: &str = "root";

    /// The identity that always has every right, so that a cluster cannot lock itself out.
    pub fn root() -> Self {
        Self(Self::ROOT.into())
    }

    pub fn parse(name: &[u8]) -> Option<Self> {
        let allowed = |byte: &u8| byte.is_ascii_alphanumeric() || b"._-".contains(byte);
        let valid = (1..=SERVICE_NAME_BYTES_MAX).contains(&name.len()) && name.iter().all(allowed);
        str::from_utf8(name).ok().filter(|_| valid).map(|name| Self(name.into()))
    }

    pub fn is_root(&self) -> bool {
        self.as_str() == Self::ROOT
    }

    pub fn as_str(&self) -> &str {
        &self.0
    }
}

impl fmt::Display for ServiceName {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.0)
    }
}

/// Each level includes those before it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Level {
    Read,
    Write,
    /// May pass on appends in other services' names, as a follower does. That is a trust over the whole
    /// cluster's identities, so an admin of a mere prefix neither has it nor grants it.
    Forward,
    /// May grant and revoke rights under the prefix. Without a prefix, may also run the cluster.
    Admin,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Rule {
    level: Level,
    prefix: String,
}

/// One service's rules. Cheap to clone; the default allows nothing.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Rights(Arc<[Rule]>);

impl Rights {
    pub fn all() -> Self {
        Self(Arc::new([Rule { level: Level::Admin, prefix: String::new() }]))
    }

    pub fn parse(text: &[u8]) -> Result<Self, Invalid> {
        const SYNTAX: Invalid = Invalid::Malformed(
            "each line of rights is `read`, `write`, `forward` or `admin`, then an optional key prefix",
        );
        at_most("the size of a service's rights in bytes", text.len(), RIGHTS_BYTES_MAX)?;
        let lines = str::from_utf8(text).map_err(|_| SYNTAX)?.lines().map(str::trim);
        let rules = lines.filter(|line| !line.is_empty()).map(|line| {
            let (level, prefix) = line.split_once(' ').unwrap_or((line, ""));
            let level = match level {
                "read" => Level::Read,
                "write" => Level::Write,
                "forward" => Level::Forward,
                "admin" => Level::Admin,
                _ => return Err(SYNTAX),
            };
            Ok(Rule { level, prefix: prefix.trim().to_owned() })
        });
        rules.collect::<Result<_, _>>().map(Self)
    }

    /// Whether the service has `level` on this key, and so on every key that it is a prefix of.
    pub fn allow(&self, level: Level, key: &[u8]) -> bool {
        let includes = |rule: &Rule| match (rule.level, level) {
            (Level::Admin, Level::Forward) => rule.prefix.is_empty(),
            _ => rule.level >= level,
        };
        self.0.iter().any(|rule| includes(rule) && key.starts_with(rule.prefix.as_bytes()))
    }

    /// An admin may add and remove rules under its own prefixes, and must leave the rest alone.
    pub(crate) fn allow_change(&self, old: &Self, new: &Self) -> bool {
        let removed = old.0.iter().filter(|rule| !new.0.contains(rule));
        let added = new.0.iter().filter(|rule| !old.0.contains(rule));
        self.0.iter().any(|rule| rule.level == Level::Admin)
            && removed.chain(added).all(|rule| match rule.level {
                Level::Forward => self.allow(Level::Admin, b""),
                _ => self.allow(Level::Admin, rule.prefix.as_bytes()),
            })
    }

    /// Whether every one of these rules is under a prefix that we administer.
    pub(crate) fn administer_all(&self, rules: &Self) -> bool {
        self.allow_change(rules, &Self::default())
    }

    pub(crate) fn write_any(&self) -> bool {
        self.0.iter().any(|rule| rule.level >= Level::Write)
    }

    pub(crate) fn forward_any(&self) -> bool {
        self.0.iter().any(|rule| self.allow(Level::Forward, rule.prefix.as_bytes()))
    }

    /// Whether there is a key that we may forward and `author` may write.
    pub(crate) fn forward_any_write_of(&self, author: &Self) -> bool {
        // If two prefixes have a key in common, the longer of them is one.
        let mut prefixes = self.0.iter().chain(author.0.iter()).map(|rule| rule.prefix.as_bytes());
        prefixes.any(|key| self.allow(Level::Forward, key) && author.allow(Level::Write, key))
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }
}

pub(crate) fn is_rights_key(key: &[u8]) -> bool {
    key.starts_with(RIGHTS_PREFIX.as_bytes())
}

/// The service whose rights this key holds.
pub(crate) fn subject(key: &[u8]) -> Option<ServiceName> {
    ServiceName::parse(key.strip_prefix(RIGHTS_PREFIX.as_bytes())?)
}
