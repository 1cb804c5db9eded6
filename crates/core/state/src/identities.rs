//! Which service the holder of an organisation's own certificate is.
//!
//! The rules and the authorities are keys among the rights, so every follower has them. The machine only checks their form. Each
//! node's client port applies them.

use crate::invalid::{at_most, require};
use crate::limits::{AUTHORITY_BYTES_MAX, IDENTITY_AUTHORITIES_MAX, IDENTITY_RULES_BYTES_MAX};
use crate::{Invalid, ServiceName};

/// One [`IdentityRule`] on each line.
pub const IDENTITY_RULES_KEY: &str = ".rights/identities/rules";
/// The key with an authority's name after this has its certificates, in PEM.
pub const AUTHORITIES_PREFIX: &str = ".rights/identities/authorities/";
const PLACEHOLDER: &str = "{name}";
const KINDS: [&str; 3] = ["spiffe://", "dns:", "cn:"];

/// `SERVICE AUTHORITY IDENTITY`. An identity is `spiffe://…`, `dns:NAME` or `cn:NAME`. It may have one `{name}`, which the service
/// may repeat.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct IdentityRule {
    pub service: String,
    pub authority: String,
    pub identity: String,
}

impl IdentityRule {
    pub fn parse_all(text: &[u8]) -> Result<Vec<Self>, Invalid> {
        const SYNTAX: Invalid =
            Invalid::Malformed("each line of identity rules is `SERVICE AUTHORITY IDENTITY`");
        at_most("the size of the identity rules in bytes", text.len(), IDENTITY_RULES_BYTES_MAX)?;
        let lines =
            str::from_utf8(text).map_err(|_| SYNTAX)?.lines().map(str::trim).filter(|line| !line.is_empty());
        let parse = |line: &str| {
            let [service, authority, identity] = line.splitn(3, ' ').collect::<Vec<_>>()[..] else {
                return Err(SYNTAX);
            };
            let rule =
                Self { service: service.into(), authority: authority.into(), identity: identity.into() };
            rule.validate().map(|()| rule)
        };
        let mut rules = lines.map(parse).collect::<Result<Vec<_>, _>>()?;
        rules.sort_by(|one, other| (&one.authority, one).cmp(&(&other.authority, other)));
        rules.dedup();
        let authorities = rules.chunk_by(|one, other| one.authority == other.authority).count();
        at_most("the number of authorities that the rules name", authorities, IDENTITY_AUTHORITIES_MAX)?;
        Ok(rules)
    }

    pub fn validate(&self) -> Result<(), Invalid> {
        let Self { service, authority, identity } = self;
        let is_name = |name: &str| ServiceName::parse(name.as_bytes()).is_some();
        require(is_name(&service.replacen(PLACEHOLDER, "x", 1)), ServiceName::RULE)?;
        require(is_name(authority), "an authority's name is 1 to 64 letters, digits, '.', '_' or '-'")?;
        let plain = identity.replacen(PLACEHOLDER, "x", 1);
        require(!plain.contains(['{', '}', '*']), "an identity has no wildcard but one `{name}`")?;
        require(
            identity.contains(PLACEHOLDER) || !service.contains(PLACEHOLDER),
            "the service can have `{name}` only if the identity has it",
        )?;
        validate_identity(&plain)
    }

    /// `None` if the rule is for other identities. It names no service if the holder's part makes no valid name, or makes `root`.
    pub fn apply(&self, identity: &str) -> Option<Option<ServiceName>> {
        let name = match self.identity.split_once(PLACEHOLDER) {
            None => (identity == self.identity).then_some("")?,
            Some((before, after)) => {
                let name = identity.strip_prefix(before)?.strip_suffix(after)?;
                // It stands for one part of a path or of a host's name.
                let is_in_host = before.starts_with("dns:")
                    || before.starts_with(KINDS[0]) && !before[KINDS[0].len()..].contains('/');
                (ServiceName::parse(name.as_bytes()).is_some() && !(is_in_host && name.contains('.')))
                    .then_some(name)?
            }
        };
        let service = ServiceName::parse(self.service.replace(PLACEHOLDER, name).as_bytes());
        Some(service.filter(|service| !service.is_root() || self.service == service.as_str()))
    }
}

impl std::fmt::Display for IdentityRule {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "{} {} {}", self.service, self.authority, self.identity)
    }
}

/// Fails unless a certificate could have this identity.
pub fn validate_identity(identity: &str) -> Result<(), Invalid> {
    let name = KINDS.iter().find_map(|kind| identity.strip_prefix(kind)).unwrap_or_default();
    require(
        !name.is_empty() && name.trim() == name && !name.contains(char::is_control),
        "an identity is `spiffe://DOMAIN/PATH`, `dns:NAME` or `cn:NAME`",
    )?;
    let is_lower_case =
        !identity.starts_with("dns:") || !name.contains(|char: char| char.is_ascii_uppercase());
    require(is_lower_case, "write a DNS name in lower case")
}

pub(crate) fn is_identity_key(key: &[u8]) -> bool {
    key == IDENTITY_RULES_KEY.as_bytes()
        || key.strip_prefix(AUTHORITIES_PREFIX.as_bytes()).and_then(ServiceName::parse).is_some()
}

/// Checks a value of an [identity key](is_identity_key).
pub(crate) fn validate(key: &[u8], value: &[u8]) -> Result<(), Invalid> {
    if key == IDENTITY_RULES_KEY.as_bytes() {
        return IdentityRule::parse_all(value).map(drop);
    }
    at_most("the size of an authority's certificates in bytes", value.len(), AUTHORITY_BYTES_MAX)?;
    let text = str::from_utf8(value).unwrap_or_default();
    require(
        text.contains("-----BEGIN CERTIFICATE-----") && !text.contains("PRIVATE KEY"),
        "an authority is one or more certificates in PEM, without any key",
    )
}

#[cfg(test)]
mod tests {
    use super::*;

    /// "-" if the rule is for other identities, and "" if it names no service.
    fn apply(rule: &str, identity: &str) -> String {
        let verdict = IdentityRule::parse_all(rule.as_bytes()).unwrap()[0].apply(identity);
        verdict.map_or("-".into(), |service| service.map(|it| it.to_string()).unwrap_or_default())
    }

    #[test]
    fn a_placeholder_stands_for_one_part_and_never_makes_root() {
        for (rule, identity, service) in [
            ("pop-{name} a spiffe://corp/pop/{name}", "spiffe://corp/pop/fra", "pop-fra"),
            ("pop-{name} a spiffe://corp/pop/{name}", "spiffe://corp/pop/fra/x", "-"),
            ("pop-{name} a spiffe://corp/pop/{name}", "spiffe://corp/pop/", "-"),
            ("web a spiffe://{name}.corp/web", "spiffe://evil.x.corp/web", "-"),
            ("{name} a dns:{name}.corp", "dns:fra.corp", "fra"),
            ("{name} a dns:{name}.corp", "dns:x.fra.corp", "-"),
            ("{name} a dns:{name}.corp", "dns:*.corp", "-"),
            ("web a cn:Web Server", "cn:Web Server", "web"),
            ("web a cn:web", "dns:web", "-"),
            ("web a cn:web", "cn:web2", "-"),
            ("{name} a cn:{name}", "cn:root", ""),
            ("r{name} a cn:{name}", "cn:oot", ""),
            ("root a cn:ops", "cn:ops", "root"),
        ] {
            assert_eq!(apply(rule, identity), service, "{rule} for {identity}");
        }
    }

    #[test]
    fn a_rule_that_would_not_do_what_it_seems_to_is_refused() {
        for rule in [
            "web a",
            "web  cn:x",
            "a/b a cn:x",
            "web a x",
            "web a cn:",
            "web a dns:*.corp",
            "web a dns:Corp",
            "{name} a cn:x",
            "web a cn:{name}{name}",
            "web a cn:{service}",
        ] {
            assert!(IdentityRule::parse_all(rule.as_bytes()).is_err(), "{rule}");
        }
    }
}
