//! Roles: rules for every service whose name begins alike.
//!
//! The key `.rights/pop-*` has the rules of the services `pop-…`, beside their own. In its prefixes `{service}` stands for the
//! service's name. It must have a separator on each side, which no name contains, so no two names get overlapping prefixes.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};

use crate::invalid::require;
use crate::limits::ROLE_HOLDERS_CACHED_MAX;
use crate::rights::SERVICE_PLACEHOLDER;
use crate::{Invalid, RIGHTS_PREFIX, Rights, ServiceName};

/// The beginning of the names, if this key holds a role.
pub(crate) fn beginning(key: &[u8]) -> Option<&str> {
    let names = key.strip_prefix(RIGHTS_PREFIX.as_bytes())?.strip_suffix(b"*")?;
    str::from_utf8(names).ok().filter(|_| names.is_empty() || ServiceName::parse(names).is_some())
}

pub(crate) fn parse(text: &[u8]) -> Result<Rights, Invalid> {
    let rules = Rights::parse(text)?;
    let is_separator = |byte: Option<&u8>| byte.is_some_and(|byte| ServiceName::parse(&[*byte]).is_none());
    let is_fenced = |prefix: &str| {
        let parts = Vec::from_iter(prefix.split(SERVICE_PLACEHOLDER).map(str::as_bytes));
        parts.windows(2).all(|pair| is_separator(pair[0].last()) && is_separator(pair[1].first()))
    };
    require(
        rules.all_prefixes().all(is_fenced),
        "`{service}` needs a separator such as '/' on each side, as in `acks/{service}/`. Otherwise one name could cover \
         another's keys",
    )?;
    Ok(rules)
}

/// Clones share everything until one of them changes it.
#[derive(Clone, Debug, Default)]
pub(crate) struct Roles {
    /// By the beginning of their holders' names.
    pub rules: Arc<BTreeMap<String, Rights>>,
    /// Services' own rules, and those joined with their roles'. It only saves work.
    joined: Arc<Mutex<BTreeMap<ServiceName, (Rights, Rights)>>>,
}

impl Roles {
    pub fn set(&mut self, beginning: &str, rules: Rights) {
        self.joined = Arc::default();
        match rules.is_empty() {
            true => Arc::make_mut(&mut self.rules).remove(beginning),
            false => Arc::make_mut(&mut self.rules).insert(beginning.into(), rules),
        };
    }

    /// The roles that this service holds.
    pub fn of<'a>(&'a self, service: &'a ServiceName) -> impl Iterator<Item = &'a Rights> {
        self.of_names(service.as_str())
    }

    /// The roles of every name that begins like this.
    pub fn of_names<'a>(&'a self, name: &'a str) -> impl Iterator<Item = &'a Rights> {
        // Keys with such a part are the log's own, as an object's chunks are, and to a file system `..` is no name.
        let ends = if name.starts_with('.') { 0..0 } else { 0..name.len() + 1 };
        ends.filter_map(|end| self.rules.get(&name[..end]))
    }

    pub fn has_holder(&self, service: &ServiceName) -> bool {
        self.of(service).next().is_some()
    }

    /// A service's `own` rules, and those of its roles.
    pub fn join(&self, service: &ServiceName, own: Rights) -> Rights {
        let mut joined = self.joined.lock().expect("a panic ends the process");
        if let Some((_, all)) = joined.get(service).filter(|(known, _)| known.is_same_as(&own)) {
            return all.clone();
        }
        let all = own.with_roles(self.of(service), service.as_str());
        if joined.len() >= ROLE_HOLDERS_CACHED_MAX {
            joined.clear();
        }
        joined.insert(service.clone(), (own, all.clone()));
        all
    }
}
