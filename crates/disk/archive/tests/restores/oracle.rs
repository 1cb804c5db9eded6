//! What clients were told, and so what a restore must give. It knows nothing of pieces of restrictions, or of how rules compare.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use quorumline_state::{Level, REVOKED_KEY, RIGHTS_PREFIX, ServiceName};
use quorumline_store::Store;

pub const KEYS: [&str; 4] = ["k0", "k1", "k2", "k3"];
pub const HOLDERS: [&str; 4] = ["web", "pop-a", "pop-*", "*"];
const SERVICES: [&str; 3] = ["web", "pop-a", "pop-b"];
const PROBES: [&str; 5] = ["a/1", "a/x/1", "b/1", "c/pop-a/1", "c/pop-b/1"];

/// A service, a key, and what it may do there.
type Permit = (&'static str, &'static str, Level);

/// What a cluster answers.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct State {
    values: BTreeMap<&'static str, Bytes>,
    permits: BTreeSet<Permit>,
    /// Each line of the rights, with its holder.
    rules: BTreeSet<(&'static str, String)>,
    revoked: BTreeSet<String>,
}

impl State {
    pub fn of(store: &Store) -> Self {
        let value = |key: &str| store.get(key.as_bytes()).unwrap().entry.and_then(|it| it.value);
        let levels = |service, key| [Level::Read, Level::Write].map(|level| (service, key, level));
        let all = SERVICES
            .into_iter()
            .flat_map(|service| PROBES.into_iter().flat_map(move |key| levels(service, key)));
        let permits = store.with_machine(|machine| {
            let may = |(service, key, level): &Permit| {
                machine.rights(&ServiceName::parse(service.as_bytes()).unwrap()).allow(*level, key.as_bytes())
            };
            all.filter(may).collect()
        });
        let lines = |key: &str| {
            BTreeSet::from_iter(
                str::from_utf8(&value(key).unwrap_or_default()).unwrap().lines().map(String::from),
            )
        };
        Self {
            values: KEYS.into_iter().filter_map(|key| Some((key, value(key)?))).collect(),
            permits: permits.unwrap(),
            rules: HOLDERS
                .into_iter()
                .flat_map(|it| lines(&format!("{RIGHTS_PREFIX}{it}")).into_iter().map(move |rule| (it, rule)))
                .collect(),
            revoked: lines(REVOKED_KEY),
        }
    }
}

/// One acknowledged request, or the start of a cluster.
#[derive(Clone, Debug, Default)]
pub struct Moment {
    pub position: u64,
    pub real_ms: u64,
    pub log_ms: u64,
    /// How many successions came before it.
    pub history: usize,
    pub is_start: bool,
    /// The moment that it goes on from: the one before, or that of a successor's backup.
    pub origin: usize,
    pub purged: Option<&'static str>,
    pub state: State,
    /// A stored snapshot or piece of log has reached it.
    pub is_archived: bool,
    /// The archive has had its rights.
    pub is_recorded: bool,
    /// A listing has shown it as restorable.
    pub was_listed: bool,
}

/// Checks a restore to the moment `at`. The archive was listed when it had the moments that are marked as archived in `listed`.
pub fn check(restored: &State, at: usize, listed: &[Moment], all: &[Moment]) {
    let then = &all[at].state;
    let is_archived = |index: usize| listed.get(index).is_some_and(|it| it.is_archived);
    // Each later request, with the state before it.
    let later =
        || (at + 1..all.len()).filter(|it| !all[*it].is_start).map(|it| (it, &all[it - 1].state, &all[it]));
    let position = all[at].position;

    for key in KEYS {
        let purges =
            Vec::from_iter(later().filter(|(.., it)| it.purged == Some(key)).map(|(index, ..)| index));
        match restored.values.get(key) {
            None if !purges.is_empty() => {}
            _ if purges.iter().copied().any(is_archived) => {
                panic!("a purged value of {key} is back at {position}")
            }
            value => assert_eq!(value, then.values.get(key), "{key} is wrong at {position}"),
        }
    }

    assert!(restored.revoked.is_superset(&then.revoked), "a revocation is undone at {position}");
    for (_, before, moment) in later().filter(|(index, ..)| is_archived(*index)) {
        let mut added = moment.state.revoked.difference(&before.revoked);
        assert!(added.all(|key| restored.revoked.contains(key)), "a revoked key is back at {position}");
    }

    assert!(restored.permits.is_subset(&then.permits), "a right is new at {position}");
    let is_one_history = all[at].history == all[all.len() - 1].history;
    for permit in &then.permits {
        let has = |state: &State| state.permits.contains(permit);
        let last_change = later().rfind(|(_, before, moment)| has(before) != has(&moment.state));
        let is_near =
            |rule: &&(&str, String)| rule.1.split(' ').nth(1).is_some_and(|it| it[..1] == permit.1[..1]);
        if let Some((index, _, moment)) = last_change
            && !has(&moment.state)
            && is_archived(index)
        {
            // Another history revokes only the rules that it has had, and that the archive has seen there.
            let has_rules =
                |it: &Moment| then.rules.iter().filter(is_near).all(|rule| it.state.rules.contains(rule));
            let seen = all[..index].iter().rfind(|it| it.is_recorded && it.history == moment.history);
            let is_meant = moment.history == all[at].history || seen.is_some_and(has_rules);
            let is_granted_again = later().any(|(later, before, it)| {
                later > index && it.state.rules.difference(&before.rules).any(|rule| is_near(&rule))
            });
            assert!(
                !is_meant || is_granted_again || !has(restored),
                "the revoked right {permit:?} is back at {position}"
            );
        }
        let is_due = match is_one_history {
            true => last_change.is_none_or(|(index, _, moment)| has(&moment.state) && is_archived(index)),
            // No rule can say "all but this", so one that another history has cut into can go whole.
            false => all[at + 1..].iter().all(|moment| {
                let mut lost = all[moment.origin].state.permits.difference(&moment.state.permits);
                lost.all(|lost| lost.1[..1] != permit.1[..1])
            }),
        };
        assert!(
            !is_due || has(restored),
            "the right {permit:?}, which nobody revoked, is gone at {position}"
        );
    }
}
