//! What is left of the keys under `.rights/` at one point of the log, once later removals are taken out.
//!
//! Rules are compared by what they allow, and not by their text or their key. So a rule that is widened, or moves between a
//! service and a role, removes nothing.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;

use crate::rights::{rights_in, subject};
use crate::roles::{self, Roles};
use crate::{
    AUTHORITIES_PREFIX, IDENTITY_RULES_KEY, IdentityRule, REVOKED_KEY, RIGHTS_PREFIX, Rights,
    SERVICE_PLACEHOLDER,
};

/// Every key under `.rights/`, with its value.
pub type RightsKeys = BTreeMap<Bytes, Bytes>;

/// The keys whose values differ, in one pass over both.
pub fn differences<'a>(one: &'a RightsKeys, other: &'a RightsKeys) -> Vec<&'a Bytes> {
    let (mut others, mut keys) = (other.iter().peekable(), Vec::new());
    for (key, value) in one {
        keys.extend(std::iter::from_fn(|| others.next_if(|(it, _)| *it < key)).map(|(key, _)| key));
        if others.next_if(|(it, _)| *it == key).is_none_or(|(_, it)| it != value) {
            keys.push(key);
        }
    }
    keys.extend(others.map(|(key, _)| key));
    keys
}

#[derive(Clone)]
pub struct KeptRights {
    then: RightsKeys,
    kept: RightsKeys,
}

impl KeptRights {
    pub fn new(then: RightsKeys) -> Self {
        Self { kept: then.clone(), then }
    }

    pub fn rights(&self) -> &RightsKeys {
        &self.kept
    }

    /// Takes out what was removed between `before` and `after`. If it `gives_back`, what was granted in between returns, as far
    /// as it was held at first.
    pub fn follow(&mut self, before: &RightsKeys, after: &RightsKeys, gives_back: bool) {
        let mut keys = BTreeSet::from_iter(differences(before, after).into_iter().cloned());
        if keys.is_empty() {
            return;
        }
        let all_roles = [&self.then, &self.kept, before, after].map(roles_in);
        // Every other holder has its rules from one of these, or else the same ones in both states.
        let changed = keys.iter().filter(|key| is_holder(key)).map(|key| {
            let of = |roles, state| held(roles, key, rights_in(Some(value_of(state, key))));
            (key.clone(), [of(&all_roles[2], before), of(&all_roles[3], after)])
        });
        let losses =
            Vec::from_iter(changed.filter(|(_, [before, after])| before.limited_to(after).is_some()));
        let cut_rules = |role: &str, rules: &Rights| {
            let holders = losses.iter().filter(|(key, _)| has_role(key, role));
            let is_cut = |rule: &Rights| {
                holders.clone().any(|(key, [before, after])| {
                    let mut roles = Roles::default();
                    roles.set(role, rule.clone());
                    held(&roles, key, Rights::default()).and(before).limited_to(after).is_some()
                })
            };
            rules.each().into_iter().partition::<Vec<_>, _>(is_cut)
        };
        let cuts_role = all_roles[1].rules.iter().any(|(role, rules)| !cut_rules(role, rules).0.is_empty());
        if cuts_role || keys.iter().any(|key| roles::beginning(key).is_some()) {
            let all = [&self.then, &self.kept, before, after].into_iter().flat_map(BTreeMap::keys);
            keys.extend(all.filter(|key| is_holder(key)).cloned());
        }
        // Each role comes before the narrower roles and the services that have its rules.
        let mut keys = Vec::from_iter(keys);
        keys.sort_by_key(|key| roles::beginning(key).map_or(usize::MAX, str::len));
        let mut kept_roles = all_roles[1].clone();
        for key in keys {
            let values = [&self.then, &self.kept, before, after].map(|it| value_of(it, &key));
            let value = if is_holder(&key) {
                let held: [Rights; 4] =
                    std::array::from_fn(|it| held(&all_roles[it], &key, rights_in(Some(values[it]))));
                let (allowed, mut all) = (held[3].clone(), follow(held, gives_back));
                // Nor can a role say "all but this holder".
                if let Some(role) = roles::beginning(&key) {
                    let (cut, whole) = cut_rules(role, &all);
                    all = Rights::union([vec![Rights::union(cut).and(&allowed)], whole].concat());
                }
                let own = own_part(&all, values[0], &key, &mut kept_roles);
                own.map(|rights| rights.to_string())
            } else if key == REVOKED_KEY {
                follow_revoked(values.map(text), gives_back)
            } else if key == IDENTITY_RULES_KEY {
                let rules = values.map(|it| IdentityRule::parse_all(it).unwrap_or_default());
                let kept = follow(rules.clone(), gives_back);
                rules[0].limited_to(&kept).map(|_| lines(kept.iter().map(IdentityRule::to_string)))
            } else if key.starts_with(AUTHORITIES_PREFIX.as_bytes()) {
                follow_authority(values.map(certificates), gives_back)
            } else {
                continue;
            };
            match value.map_or_else(|| Bytes::copy_from_slice(values[0]), Bytes::from) {
                value if value.is_empty() => self.kept.remove(&key),
                value => self.kept.insert(key, value),
            };
        }
    }

    /// The keys that must change, each with its new value. One whose value is empty is to be deleted. Services come before their
    /// roles, so that nobody is without a right for a moment, which would later pass for a removal and a grant.
    pub fn changes(&self) -> impl Iterator<Item = (&Bytes, Bytes)> {
        let mut keys = differences(&self.then, &self.kept);
        keys.retain(|key| value_of(&self.then, key) != value_of(&self.kept, key));
        keys.sort_by_key(|key| std::cmp::Reverse(roles::beginning(key).map_or(usize::MAX, str::len)));
        keys.into_iter().map(|key| (key, self.kept.get(key).cloned().unwrap_or_default()))
    }
}

/// A set of things that are allowed.
trait Grants: Clone {
    fn each(&self) -> Vec<Self>;
    fn union(parts: Vec<Self>) -> Self;
    /// What both allow, or `None` if `other` allows all of this.
    fn limited_to(&self, other: &Self) -> Option<Self>;

    fn and(&self, other: &Self) -> Self {
        self.limited_to(other).unwrap_or_else(|| self.clone())
    }

    fn beyond(&self, other: &Self) -> Self {
        Self::union(self.each().into_iter().filter(|it| it.limited_to(other).is_some()).collect())
    }
}

/// No rule can say "all but these". So a grant of which any part was removed shrinks to what `after` allows.
fn follow<G: Grants>([then, kept, before, after]: [G; 4], gives_back: bool) -> G {
    let left =
        |grant: G| if grant.and(&before).limited_to(&after).is_some() { grant.and(&after) } else { grant };
    let granted = gives_back.then(|| then.and(&after.beyond(&before)));
    G::union(kept.each().into_iter().map(left).chain(granted).collect())
}

impl Grants for Rights {
    fn each(&self) -> Vec<Self> {
        self.one_by_one().collect()
    }

    fn union(parts: Vec<Self>) -> Self {
        Self::default().with_roles(parts.iter(), SERVICE_PLACEHOLDER)
    }

    fn limited_to(&self, other: &Self) -> Option<Self> {
        Rights::limited_to(self, other)
    }
}

/// One item of a list of grants.
trait Grant: Clone + Ord {
    fn covers(&self, other: &Self) -> bool {
        self == other
    }
}

impl Grant for &str {}

impl Grant for IdentityRule {
    fn covers(&self, other: &Self) -> bool {
        let names_the_same =
            || self.apply(&other.identity).flatten().is_some_and(|it| it.as_str() == other.service);
        self == other || self.authority == other.authority && names_the_same()
    }
}

impl<T: Grant> Grants for Vec<T> {
    fn each(&self) -> Vec<Self> {
        self.iter().map(|it| vec![it.clone()]).collect()
    }

    fn union(parts: Vec<Self>) -> Self {
        BTreeSet::from_iter(parts.concat()).into_iter().collect()
    }

    fn limited_to(&self, other: &Self) -> Option<Self> {
        let within = |these: &Self, those: &Self| {
            Self::from_iter(these.iter().filter(|it| those.iter().any(|wide| wide.covers(it))).cloned())
        };
        let kept = within(self, other);
        (kept.len() < self.len()).then(|| Self::union(vec![kept, within(other, self)]))
    }
}

fn is_holder(key: &[u8]) -> bool {
    subject(key).is_some() || roles::beginning(key).is_some()
}

/// Whether the service of this key, or every holder of this role, has the role of the names that begin so.
fn has_role(key: &[u8], role: &str) -> bool {
    key[RIGHTS_PREFIX.len()..].starts_with(role.as_bytes())
}

fn value_of<'a>(keys: &'a RightsKeys, key: &[u8]) -> &'a [u8] {
    keys.get(key).map_or(&[], |it| it)
}

fn roles_in(keys: &RightsKeys) -> Roles {
    let mut all = Roles::default();
    for (beginning, value) in keys.iter().filter_map(|(key, value)| Some((roles::beginning(key)?, value))) {
        all.set(beginning, rights_in(Some(value)));
    }
    all
}

/// All that the service of this key may do, or every holder of this role.
fn held(roles: &Roles, key: &[u8], own: Rights) -> Rights {
    match subject(key) {
        Some(service) => roles.join(&service, own),
        None => {
            own.with_roles(roles.of_names(roles::beginning(key).unwrap_or_default()), SERVICE_PLACEHOLDER)
        }
    }
}

/// The rules that the key needs for its holders to have `all`, unless those are the ones it had `then`.
fn own_part(all: &Rights, then: &[u8], key: &[u8], kept_roles: &mut Roles) -> Option<Rights> {
    let (then, beginning) = (rights_in(Some(then)), roles::beginning(key));
    beginning.inspect(|it| kept_roles.set(it, Rights::default()));
    let left = then.and(all);
    let own = Rights::union(vec![all.beyond(&held(kept_roles, key, left.clone())), left]);
    beginning.inspect(|it| kept_roles.set(it, own.clone()));
    (own != then).then_some(own)
}

/// An authority whose certificates were all replaced gets the new ones, since its callers have moved to those.
fn follow_authority(lists: [Vec<&str>; 4], gives_back: bool) -> Option<String> {
    let [then, was_kept, before, after] = lists.clone();
    let mut kept = follow(lists, gives_back);
    if !then.is_empty() && then.and(&kept).is_empty() {
        let added = if gives_back { after.beyond(&before) } else { Vec::new() };
        kept = if kept.is_empty() && !was_kept.is_empty() { after } else { Vec::union(vec![kept, added]) };
    }
    then.limited_to(&kept).map(|_| lines(kept))
}

/// A later revocation is forgotten only if it was dropped from the list again.
fn follow_revoked([then, kept, before, after]: [&str; 4], forgets: bool) -> Option<String> {
    fn by_key(list: &str) -> impl Iterator<Item = (&str, &str)> {
        list.lines().filter_map(|line| Some((line.split_ascii_whitespace().next()?, line)))
    }
    let [known, listed] = [then, before].map(|list| BTreeMap::from_iter(by_key(list)));
    let still = by_key(kept).filter(|(key, _)| !forgets || !listed.contains_key(key)).chain(by_key(after));
    let added = BTreeMap::from_iter(still.filter(|(key, _)| !known.contains_key(key)));
    (!added.is_empty()).then(|| lines(then.lines().chain(added.into_values())))
}

fn text(value: &[u8]) -> &str {
    str::from_utf8(value).unwrap_or_default()
}

fn certificates(value: &[u8]) -> Vec<&str> {
    let parts = text(value).split_inclusive("-----END CERTIFICATE-----");
    parts.filter_map(|part| Some(part[part.find("-----BEGIN CERTIFICATE-----")?..].trim())).collect()
}

fn lines(lines: impl IntoIterator<Item = impl AsRef<str>>) -> String {
    lines.into_iter().map(|line| format!("{}\n", line.as_ref())).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each state is written as `NAME=VALUE;NAME=VALUE`, and so are the changes.
    fn changes(then: &str, steps: &[(&str, &str)]) -> String {
        let keys = |state: &str| {
            let pairs = state.split(';').filter_map(|it| it.split_once('='));
            RightsKeys::from_iter(
                pairs.map(|(key, it)| (format!(".rights/{key}").into(), it.to_owned().into())),
            )
        };
        let mut kept = KeptRights::new(keys(then));
        steps.iter().for_each(|(before, after)| kept.follow(&keys(before), &keys(after), true));
        let show = |(key, value): (&Bytes, Bytes)| format!("{}={}", text(&key[8..]), text(&value).trim());
        Vec::from_iter(kept.changes().map(show)).join(";")
    }

    #[test]
    fn a_rule_that_is_widened_or_moves_to_another_key_is_not_removed() {
        for (then, later, expected) in [
            ("pop-*=read routes/eu/", "pop-*=write routes/", ""),
            ("pop-*=write routes/", "pop-*=read routes/eu/", "pop-*=read routes/eu/"),
            ("pop-*=write acks/", "pop-*=write acks/{service}/", "pop-*=write acks/{service}/"),
            ("pop-a=write acks/pop-a/", "pop-*=write acks/{service}/", ""),
            ("pop-*=read a/", "*=read", ""),
            ("*=read a/", "pop-*=read;web=read a/b/", "web=read a/b/;pop-*=read a/;*="),
            ("pop-*=read a/;pop-a=read b/", "pop-a=read b/", "pop-*="),
            ("identities/rules=web corp cn:web", "identities/rules={name} corp cn:{name}", ""),
            (
                "identities/rules={name} corp cn:{name}",
                "identities/rules=a corp cn:a",
                "identities/rules=a corp cn:a",
            ),
            ("identities/rules=web corp cn:web", "identities/rules=web other cn:web", "identities/rules="),
        ] {
            assert_eq!(changes(then, &[(then, later)]), expected, "{then}, and then {later}");
        }
    }

    #[test]
    fn only_what_a_step_removes_goes_and_a_later_grant_gives_it_back() {
        let then = "a=write x/;b=read y/";
        assert_eq!(changes(then, &[(then, ""), ("", "a=admin")]), "b=");
        assert_eq!(changes(then, &[("", "a=read z/"), ("a=read z/", "")]), "");
        assert_eq!(changes(then, &[("a=read x/1", "")]), "a=");
        assert_eq!(
            changes("*=read x/\nread y/", &[("a=read x/;b=read x/", "b=read x/")]),
            "b=read x/;*=read y/"
        );
    }

    #[test]
    fn an_authority_loses_withdrawn_certificates_and_keeps_their_replacement() {
        let key = "identities/authorities/corp";
        let [old, new] =
            ["old", "new"].map(|it| format!("-----BEGIN CERTIFICATE-----\n{it}\n-----END CERTIFICATE-----"));
        let [old, new, both] =
            [old.clone(), new.clone(), format!("{old}\n{new}")].map(|it| format!("{key}={it}"));
        assert_eq!(changes(&old, &[(&old, &both)]), "");
        assert_eq!(changes(&both, &[(&both, &new)]), new);
        assert_eq!(changes(&old, &[(&old, &both), (&both, &new)]), new);
        assert_eq!(changes(&old, &[(&old, "")]), format!("{key}="));
        assert_eq!(changes(&old, &[(&old, ""), ("", &new)]), new);
        assert_eq!(changes(&old, &[(&old, ""), (&old, &both)]), new);
    }
}
