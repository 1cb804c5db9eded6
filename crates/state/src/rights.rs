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

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct Rule {
    level: Level,
    prefix: String,
}

/// One service's rules, sorted and each once. Cheap to clone; the default allows nothing.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "Vec<Rule>")]
pub struct Rights(Arc<[Rule]>);

impl From<Vec<Rule>> for Rights {
    fn from(mut rules: Vec<Rule>) -> Self {
        rules.sort();
        rules.dedup();
        Self(rules.into())
    }
}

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
        rules.collect::<Result<Vec<_>, _>>().map(Self::from)
    }

    /// Whether the service has `level` on this key, and so on every key that it is a prefix of.
    pub fn allow(&self, level: Level, key: &[u8]) -> bool {
        [Level::Read, Level::Write, Level::Forward, Level::Admin].into_iter().any(|held| {
            match (held, level) {
                (Level::Admin, Level::Forward) => self.has_rule_for(held, b""),
                _ => held >= level && self.has_rule_for(held, key),
            }
        })
    }

    /// Whether a rule of exactly this level has a prefix of `key`.
    fn has_rule_for(&self, level: Level, mut key: &[u8]) -> bool {
        loop {
            let up_to_key =
                self.0.partition_point(|rule| (rule.level, rule.prefix.as_bytes()) <= (level, key));
            let Some(nearest) = self.0[..up_to_key].last().filter(|rule| rule.level == level) else {
                return false;
            };
            let shared = nearest.prefix.bytes().zip(key).take_while(|(ours, theirs)| ours == *theirs).count();
            if shared == nearest.prefix.len() {
                return true;
            }
            // A longer prefix of the key would sort after `nearest`, so no rule has one.
            key = &key[..shared];
        }
    }

    /// Those of `rules` that we may neither add nor remove. An admin must leave them as they are.
    pub(crate) fn not_administered(&self, rules: &Self) -> Self {
        let is_ours = |rule: &Rule| match rule.level {
            Level::Forward => self.allow(Level::Admin, b""),
            _ => self.allow(Level::Admin, rule.prefix.as_bytes()),
        };
        Self(rules.0.iter().filter(|rule| !is_ours(rule)).cloned().collect())
    }

    pub(crate) fn administer_any(&self) -> bool {
        self.0.last().is_some_and(|rule| rule.level == Level::Admin)
    }

    pub(crate) fn write_any(&self) -> bool {
        self.0.last().is_some_and(|rule| rule.level >= Level::Write)
    }

    pub(crate) fn forward_any(&self) -> bool {
        self.0.binary_search_by_key(&Level::Forward, |rule| rule.level).is_ok()
            || self.allow(Level::Admin, b"")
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
