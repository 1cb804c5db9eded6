//! Who may do what.
//!
//! A service's rights are the value of the key `.rights/SERVICE`, one rule a line, such as
//! `write routes/`. So they are granted, revoked, listed and audited like any other entry, and a
//! write is judged by the rights in force at its own position. An entry without a key counts as
//! having the empty key: only a rule without a prefix covers it.

use std::fmt;
use std::sync::Arc;

use indexmap::IndexMap;
use serde::{Deserialize, Serialize};
use smol_str::SmolStr;

use crate::Invalid;
use crate::invalid::at_most;
use crate::limits::{RIGHTS_BYTES_MAX, SERVICE_NAME_BYTES_MAX};

pub const RIGHTS_PREFIX: &str = ".rights/";
const FEW_RULES: usize = 4;
/// In the prefixes of a role, this stands for its holder's name.
pub const SERVICE_PLACEHOLDER: &str = "{service}";

/// An authenticated identity. A name of up to 23 bytes is stored inline, so making or cloning it allocates nothing.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ServiceName(SmolStr);

/// A table that every request looks its service up in. Insert with `insert_sorted`, so that it iterates in order of name.
pub(crate) type ByService<T> = IndexMap<ServiceName, T, foldhash::fast::RandomState>;

impl ServiceName {
    pub const RULE: &str = "a service's name is 1 to 64 letters, digits, '.', '_' or '-'";
    const ROOT: &str = "root";

    /// The identity that always has every right, so that a cluster cannot lock itself out.
    pub fn root() -> Self {
        Self(const { SmolStr::new_inline(Self::ROOT) })
    }

    /// Pays for the purges that a restore repeats. No certificate can have this name.
    pub(crate) fn of_restore() -> Self {
        Self(const { SmolStr::new_inline("(restore)") })
    }

    pub fn parse(name: &[u8]) -> Option<Self> {
        let allowed = |byte: &u8| byte.is_ascii_alphanumeric() || matches!(byte, b'.' | b'_' | b'-');
        let valid = (1..=SERVICE_NAME_BYTES_MAX).contains(&name.len()) && name.iter().all(allowed);
        str::from_utf8(name).ok().filter(|_| valid).map(|name| Self(name.into()))
    }

    #[inline]
    pub fn is_root(&self) -> bool {
        self.as_str() == Self::ROOT
    }

    #[inline]
    pub fn as_str(&self) -> &str {
        &self.0
    }
}

impl fmt::Display for ServiceName {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.0)
    }
}

/// Each level up to `Admin` includes those before it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Level {
    Read,
    Write,
    /// May pass on appends in other services' names, as a follower does. That is a trust over the whole
    /// cluster's identities, so an admin of a mere prefix neither has it nor grants it.
    Forward,
    /// May grant and revoke rights under the prefix. Without a prefix, may also run the cluster.
    Admin,
    /// May take backups, and nothing else. It has no prefix, and an admin of the whole log has it too. From cluster version 4 on.
    Backup,
}

impl Level {
    const WORDS: [(Self, &str); 5] = [
        (Self::Read, "read"),
        (Self::Write, "write"),
        (Self::Forward, "forward"),
        (Self::Admin, "admin"),
        (Self::Backup, "backup"),
    ];
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct Rule {
    level: Level,
    prefix: String,
}

impl Rule {
    fn covers(&self, level: Level, key: &[u8]) -> bool {
        self.level == level && (self.prefix.is_empty() || key.starts_with(self.prefix.as_bytes()))
    }
}

/// One service's rules. Cheap to clone; the default allows nothing.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "Vec<Rule>", into = "Vec<Rule>")]
pub struct Rights {
    /// Sorted, and each once.
    rules: Arc<[Rule]>,
    /// The indexes of the rules that no other of their level covers. Of these, only the last that sorts before a key can
    /// be a prefix of it. So one search decides, however an admin has nested the rules.
    widest: Arc<[u32]>,
}

impl From<Vec<Rule>> for Rights {
    fn from(mut rules: Vec<Rule>) -> Self {
        rules.sort();
        rules.dedup();
        let mut widest = Vec::<u32>::new();
        for (index, rule) in (0..).zip(&rules) {
            if !widest
                .last()
                .is_some_and(|last| rules[*last as usize].covers(rule.level, rule.prefix.as_bytes()))
            {
                widest.push(index);
            }
        }
        Self { rules: rules.into(), widest: widest.into() }
    }
}

impl From<Rights> for Vec<Rule> {
    fn from(rights: Rights) -> Self {
        rights.rules.to_vec()
    }
}

impl Rights {
    pub fn all() -> Self {
        vec![Rule { level: Level::Admin, prefix: String::new() }].into()
    }

    pub fn parse(text: &[u8]) -> Result<Self, Invalid> {
        const SYNTAX: Invalid = Invalid::Malformed(
            "each line of rights is `read`, `write`, `forward` or `admin`, then an optional key prefix; or it is `backup`",
        );
        at_most("the size of a service's rights in bytes", text.len(), RIGHTS_BYTES_MAX)?;
        let lines = str::from_utf8(text).map_err(|_| SYNTAX)?.lines().map(str::trim);
        let rules = lines.filter(|line| !line.is_empty()).map(|line| {
            let (level, prefix) = line.split_once(' ').unwrap_or((line, ""));
            let level = Level::WORDS.iter().find(|(_, word)| *word == level).ok_or(SYNTAX)?.0;
            if level == Level::Backup && !prefix.is_empty() {
                return Err(SYNTAX);
            }
            Ok(Rule { level, prefix: prefix.trim().to_owned() })
        });
        rules.collect::<Result<Vec<_>, _>>().map(Self::from)
    }

    /// Whether the service has `level` on this key, and so on every key that it is a prefix of.
    pub fn allow(&self, level: Level, key: &[u8]) -> bool {
        // Most services have a few rules, which are quicker to try than to search for each level.
        if self.rules.len() <= FEW_RULES && matches!(level, Level::Read | Level::Write) {
            let grants = |rule: &Rule| rule.level >= level && rule.level != Level::Backup;
            return self.rules.iter().any(|rule| grants(rule) && rule.covers(rule.level, key));
        }
        Level::WORDS.into_iter().any(|(held, _)| match (held, level) {
            (Level::Admin, Level::Forward | Level::Backup) => self.rule_for(held, b"").is_some(),
            (Level::Backup, _) => level == Level::Backup && self.has_backup_rule(),
            _ => held >= level && self.rule_for(held, key).is_some(),
        })
    }

    /// Whether we may read every key with this prefix that `other` may read.
    pub fn read_as_much_as(&self, other: &Self, prefix: &str) -> bool {
        self.allow(Level::Read, prefix.as_bytes())
            || !other.allow(Level::Read, prefix.as_bytes())
                && other.rules_on_keys().iter().all(|rule| {
                    !rule.prefix.starts_with(prefix) || self.allow(Level::Read, rule.prefix.as_bytes())
                })
    }

    /// What both these rights and `other` allow, or `None` if `other` allows all that these do.
    pub fn limited_to(&self, other: &Self) -> Option<Self> {
        if self.rules.iter().all(|rule| other.allow(rule.level, rule.prefix.as_bytes())) {
            return None;
        }
        let common = |Rule { level, prefix }: &Rule| {
            let is_common =
                |level: &Level| [self, other].iter().all(|it| it.allow(*level, prefix.as_bytes()));
            let level =
                [*level, Level::Write, Level::Read].into_iter().filter(|it| it <= level).find(is_common)?;
            Some(Rule { level, prefix: prefix.clone() })
        };
        Some(Vec::from_iter(self.rules.iter().chain(other.rules.iter()).filter_map(common)).into())
    }

    pub(crate) fn one_by_one(&self) -> impl Iterator<Item = Self> {
        self.rules.iter().map(|rule| vec![rule.clone()].into())
    }

    pub(crate) fn has_backup_rule(&self) -> bool {
        self.rules.last().is_some_and(|rule| rule.level == Level::Backup)
    }

    fn rules_on_keys(&self) -> &[Rule] {
        &self.rules[..self.rules.len() - usize::from(self.has_backup_rule())]
    }

    /// The shortest prefix of `key` that a rule of exactly this level has.
    pub(crate) fn rule_for(&self, level: Level, key: &[u8]) -> Option<&str> {
        let is_up_to_key =
            |index: &u32| (self.rule(index).level, self.rule(index).prefix.as_bytes()) <= (level, key);
        let nearest = self.widest[..self.widest.partition_point(is_up_to_key)].last();
        nearest
            .map(|index| self.rule(index))
            .filter(|rule| rule.covers(level, key))
            .map(|rule| &rule.prefix[..])
    }

    fn rule(&self, index: &u32) -> &Rule {
        &self.rules[*index as usize]
    }

    /// In order, the prefixes of the widest rules of exactly this level.
    fn prefixes(&self, level: Level) -> impl Iterator<Item = &str> {
        let from = self.widest.partition_point(|index| self.rule(index).level < level);
        let rules = self.widest[from..].iter().map(|index| self.rule(index));
        rules.take_while(move |rule| rule.level == level).map(|rule| &rule.prefix[..])
    }

    /// The rules among `rules` that the holder of these rights may neither add nor remove.
    pub(crate) fn not_administered(&self, rules: &Self) -> Self {
        let is_ours = |rule: &Rule| match rule.level {
            Level::Forward => self.allow(Level::Admin, b""),
            _ => self.allow(Level::Admin, rule.prefix.as_bytes()),
        };
        Vec::from_iter(rules.rules.iter().filter(|rule| !is_ours(rule)).cloned()).into()
    }

    pub(crate) fn administer_any(&self) -> bool {
        self.rules_on_keys().last().is_some_and(|rule| rule.level == Level::Admin)
    }

    pub fn write_any(&self) -> bool {
        self.rules_on_keys().last().is_some_and(|rule| rule.level >= Level::Write)
    }

    /// Whether there is a rule on keys. The right to take backups is none.
    pub fn read_any(&self) -> bool {
        !self.rules_on_keys().is_empty()
    }

    pub fn forward_any(&self) -> bool {
        self.rules.binary_search_by_key(&Level::Forward, |rule| rule.level).is_ok()
            || self.allow(Level::Admin, b"")
    }

    /// Whether one of our `forward` rules has a key that `author` may write.
    pub(crate) fn forward_any_write_of(&self, author: &Self) -> bool {
        [Level::Write, Level::Forward, Level::Admin].into_iter().any(|level| {
            let (mut ours, mut theirs) =
                (self.prefixes(Level::Forward).peekable(), author.prefixes(level).peekable());
            while let Some((&our, &their)) = ours.peek().zip(theirs.peek()) {
                let (first, second) = if our < their { (our, their) } else { (their, our) };
                if second.starts_with(first) {
                    return true;
                }
                _ = if our < their { ours.next() } else { theirs.next() };
            }
            false
        })
    }

    pub fn is_empty(&self) -> bool {
        self.rules.is_empty()
    }

    pub(crate) fn all_prefixes(&self) -> impl Iterator<Item = &str> {
        self.rules.iter().map(|rule| &rule.prefix[..])
    }

    /// Whether one is a clone of the other, or both are empty. It compares no rules.
    pub(crate) fn is_same_as(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.rules, &other.rules) || self.is_empty() && other.is_empty()
    }

    /// Our rules, and those of these roles for the service of this name.
    pub(crate) fn with_roles<'a>(&self, roles: impl Iterator<Item = &'a Self>, name: &str) -> Self {
        let fill_in = |rule: &Rule| Rule { prefix: rule.prefix.replace(SERVICE_PLACEHOLDER, name), ..*rule };
        Vec::from_iter(
            roles.flat_map(|role| role.rules.iter()).map(fill_in).chain(self.rules.iter().cloned()),
        )
        .into()
    }
}

/// The text that [`Rights::parse`] reads.
impl fmt::Display for Rights {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.rules.iter().try_for_each(|Rule { level, prefix }| {
            writeln!(
                f,
                "{}{}{prefix}",
                Level::WORDS[*level as usize].1,
                if prefix.is_empty() { "" } else { " " }
            )
        })
    }
}

pub(crate) fn is_rights_key(key: &[u8]) -> bool {
    key.starts_with(RIGHTS_PREFIX.as_bytes())
}

/// The service whose rights this key holds.
pub(crate) fn subject(key: &[u8]) -> Option<ServiceName> {
    ServiceName::parse(key.strip_prefix(RIGHTS_PREFIX.as_bytes())?)
}

/// The rights that a rights key's new value grants. Text that slipped past validation grants none.
pub(crate) fn rights_in(value: Option<&[u8]>) -> Rights {
    Rights::parse(value.unwrap_or_default()).unwrap_or_default()
}
