//! What clients were told, and so what a restore must give. It knows nothing of pieces of restrictions, or of how rules compare.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use quorumline_state::{Level, REVOKED_KEY, RIGHTS_PREFIX, ServiceName};
use quorumline_store::Store;

pub const KEYS: [&str; 4] = ["k0", "k1", "k2", "k3"];
pub const HOLDERS: [&str; 4] = ["web", "pop-a", "pop-*", "*"];
const SERVICES: [&str; 4] = ["web", "pop-a", "pop-b", "db"];
const PROBES: [&str; 7] = ["a/1", "a/x/1", "b/1", "c/web/1", "c/pop-a/1", "c/pop-b/1", "c/db/1"];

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

/// Whether this line of this holder's rights gives the permit.
fn gives((holder, line): &(&str, String), (service, key, level): &Permit) -> bool {
    let (word, prefix) = line.split_once(' ').unwrap();
    holds(holder, service)
        && (word == "write" || *level == Level::Read)
        && key.starts_with(&prefix.replace("{service}", service))
}

fn holds(holder: &str, service: &str) -> bool {
    holder.strip_suffix('*').map_or(holder == service, |names| service.starts_with(names))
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
    /// A listing has shown it as restorable.
    pub was_listed: bool,
}

/// Checks a restore to the moment `at`. The archive was listed when it had the moments that are marked as archived in `listed`.
///
/// If release 0.4.0 has founded the successors, nothing shows what they began with, and the restore may call some keys `open`.
pub fn check(restored: &State, open: &[Bytes], at: usize, listed: &[Moment], all: &[Moment]) {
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
    // A successor's start counts too, for what its restore has removed.
    let changes = || (at + 1..all.len()).map(|it| (it, &all[all[it].origin].state, &all[it]));
    for permit in &then.permits {
        let has = |state: &State| state.permits.contains(permit);
        let is_holders = |key: &Bytes| holds(str::from_utf8(&key[RIGHTS_PREFIX.len()..]).unwrap(), permit.0);
        let is_open = all[at].history < all[all.len() - 1].history && open.iter().any(is_holders);
        let removed =
            later().rfind(|(index, before, it)| has(before) && !has(&it.state) && is_archived(*index));
        if let Some((index, _, moment)) =
            removed.filter(|(_, _, it)| has(restored) && (!is_open || it.history == all[at].history))
        {
            let grants = |before: &State, it: &Moment| {
                !has(before) && has(&it.state)
                    || it.history != moment.history
                        && it.state.rules.difference(&before.rules).any(|it| gives(it, permit))
            };
            let is_granted_again = later().any(|(later, before, it)| later > index && grants(before, it));
            assert!(is_granted_again, "the revoked right {permit:?} is back at {position}");
        }
        if is_open {
            continue;
        }

        // No rule can say "all but this", so one that another history has cut into can go whole.
        let shares_rule = |other: &Permit| then.rules.iter().any(|it| gives(it, permit) && gives(it, other));
        let takes = |before: &State, it: &Moment| match it.history == all[at].history {
            true => has(before) && !has(&it.state),
            false => before.permits.difference(&it.state.permits).any(shares_rule),
        };
        let is_due = changes().rfind(|(_, before, it)| takes(before, it)).is_none_or(|(index, ..)| {
            later().any(|(later, before, it)| {
                later > index && !has(before) && has(&it.state) && is_archived(later)
            })
        });
        assert!(
            !is_due || has(restored),
            "the right {permit:?}, which nobody revoked, is gone at {position}"
        );
    }
}
