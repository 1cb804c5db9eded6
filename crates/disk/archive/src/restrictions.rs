//! What must stay forbidden or erased, even in a restore to a point before that was decided.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, Read, Write};
use std::ops::Range;

use bytes::Bytes;
use quorumline_state::limits::PURGES_MAX;
use quorumline_state::{
    AUTHORITIES_PREFIX, ClientId, Command, Machine, Operation, Outcome, REVOKED_KEY, RIGHTS_PREFIX, Request,
    RequestId, Rights, ServiceName,
};
use quorumline_store::Store;
use serde::{Deserialize, Serialize};

use crate::catalog::Target;
use crate::error::{Error, Result};
use crate::name::show_time;
use crate::piece::{decode, encode, read_record, write_record};
use crate::replay::{apply, tidy};

const RECORD_BYTES_MAX: usize = 1 << 30;
const PAGE_BYTES: usize = 4 << 20;

/// The body of a piece of restrictions. Its fields are part of the format.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Restrictions {
    /// The rights are those at this position, and the purges include all up to it.
    pub position: u64,
    /// Every key under `.rights/`.
    rights: BTreeMap<Bytes, Bytes>,
    /// The position and time of each key's latest purge, as far as the log remembers.
    purges: BTreeMap<Bytes, (u64, u64)>,
    /// The spans of time during which the log's time stood still.
    standstills: Vec<Range<u64>>,
    /// See [`Machine::longest_ttls_ms`]. It is a second record, which may be absent.
    #[serde(skip)]
    pub longest_ttls_ms: (u64, u64),
}

/// What a restore has changed after its target, to keep later restrictions.
#[derive(Debug, Default, PartialEq, Eq)]
pub struct Enforced {
    pub purges: usize,
    /// The keys under `.rights/` that were changed or deleted.
    pub rights: Vec<Bytes>,
}

impl Restrictions {
    pub fn of(store: &Store) -> Result<Self> {
        let (mut rights, mut after, mut at) = (BTreeMap::new(), None::<Bytes>, None);
        let position = loop {
            let page = store.list(RIGHTS_PREFIX.as_bytes(), after.as_deref(), at, usize::MAX, PAGE_BYTES)?;
            // Copy them, since a value that is kept would otherwise keep its whole block in memory.
            let copy = |bytes: Option<Bytes>| Bytes::copy_from_slice(&bytes.unwrap_or_default());
            rights.extend(page.entries.into_iter().map(|it| (copy(it.key), copy(it.value))));
            if !page.more {
                break page.position;
            }
            (after, at) = (page.last_key, Some(page.position));
        };
        let (purges, standstills, longest_ttls_ms) = store.with_machine(|machine| {
            let purges =
                machine.purges().with_times().map(|(key, position, ms)| (key.clone(), (position, ms)));
            (purges.collect(), machine.standstills().to_vec(), machine.longest_ttls_ms())
        })?;
        Ok(Self { position, rights, purges, standstills, longest_ttls_ms })
    }

    /// Whether the archive needs these, given that it has `earlier`. A restore reads the piece with the highest position, so
    /// a purge that `earlier` has from beyond its position is recorded again.
    pub fn supersede(&self, earlier: &Self) -> bool {
        (&self.rights, &self.purges, &self.standstills)
            != (&earlier.rights, &earlier.purges, &earlier.standstills)
            || self.longest_ttls_ms != earlier.longest_ttls_ms
            || earlier.purges.values().any(|(position, _)| *position > earlier.position)
    }

    pub fn write(&self, out: &mut impl Write) -> io::Result<()> {
        write_record(out, &encode(self))?;
        write_record(out, &encode(&self.longest_ttls_ms))
    }

    pub fn read(mut body: impl Read) -> Result<Self> {
        let first = decode(&read_record(&mut body, RECORD_BYTES_MAX)?.unwrap_or_default())?;
        let ttls_ms = read_record(&mut body, RECORD_BYTES_MAX)?.map(|it| decode(&it)).transpose()?;
        Ok(Self { longest_ttls_ms: ttls_ms.unwrap_or_default(), ..first })
    }

    /// Whether the log's table of purges may have forgotten one from after this position. An earlier piece then has it.
    pub fn may_lack_purges_after(&self, position: u64) -> bool {
        self.purges.len() >= PURGES_MAX && self.purges.values().all(|(at, _)| *at > position)
    }

    /// The last rights, and the position and time of each key's last purge.
    pub fn rights_and_purges(&self) -> (BTreeMap<Bytes, Bytes>, BTreeMap<Bytes, (u64, u64)>) {
        (self.rights.clone(), self.purges.clone())
    }

    /// The position of the latest purge of the key, or of the object that it is a part of, or 0.
    pub fn purge_of(&self, key: &[u8]) -> u64 {
        let of = |key| self.purges.get(key).map_or(0, |(position, _)| *position);
        of(key).max(of(quorumline_state::ObjectPart::owner_of(key)))
    }

    pub fn add_purges_of(&mut self, earlier: Self) {
        earlier.purges.into_iter().for_each(|(key, purge)| _ = self.purges.entry(key).or_insert(purge));
    }

    /// Refuses a time at which the log cannot tell what had been written.
    pub fn check(&self, target: Target) -> Result<()> {
        let Target::TimeMs(ms) = target else { return Ok(()) };
        let Some(span) = self.standstills.iter().find(|span| span.contains(&ms)) else { return Ok(()) };
        Err(Error::Unrestorable(format!(
            "the log's time stood still from {} to {}, because a clock had been ahead. Give --to a position",
            show_time(span.start),
            show_time(span.end)
        )))
    }

    /// Purges, revokes and removes rights in a store that was restored to `restored_to`, and has begun its new history.
    /// The `spared` keys have been written since. When this returns, the store's files no longer hold the purged values.
    pub fn enforce(&self, store: &Store, restored_to: u64, spared: &BTreeSet<Bytes>) -> Result<Enforced> {
        let (issued_at, nonce) = store.with_machine(|it| (it.position(), it.history().id))?;
        let mut root = Root { store, id: RequestId { client: ClientId { issued_at, nonce }, sequence: 0 } };
        let mut enforced = Enforced::default();
        if self.position > restored_to {
            let restored = Self::of(store)?.rights;
            let revoked = Bytes::from_static(REVOKED_KEY.as_bytes());
            for key in
                BTreeSet::from_iter(restored.keys().chain([&revoked]).filter(|key| !spared.contains(*key)))
            {
                let [then, later] =
                    [&restored, &self.rights].map(|it| it.get(key).cloned().unwrap_or_default());
                let Some(value) = restricted(key, &then, &later) else { continue };
                let write = match value.is_empty() {
                    true => quorumline_state::Write::delete(key.clone()),
                    false => quorumline_state::Write::put(Some(key.clone()), value.into()),
                };
                let outcome = root.request(Request::append(root.id, vec![write]).operation)?;
                require_written(key, outcome)?;
                enforced.rights.push(key.clone());
            }
        }
        let mut purges = Vec::from_iter(
            self.purges.iter().filter(|(key, (at, _))| *at > restored_to && !spared.contains(*key)),
        );
        purges.sort_by_key(|(_, purge)| *purge);
        for (key, (_, time_ms)) in &purges {
            root.purge(key, *time_ms)?;
        }
        enforced.purges = purges.len();
        tidy(store).map(|()| enforced)
    }
}

/// The value that a key under `.rights/` must get, unless `then` may stay.
fn restricted(key: &[u8], then: &[u8], later: &[u8]) -> Option<String> {
    let [then, later] = [then, later].map(String::from_utf8_lossy);
    if key == REVOKED_KEY.as_bytes() {
        let fingerprint = |line: &str| line.split_ascii_whitespace().next().map(str::to_owned);
        let known = BTreeSet::from_iter(then.lines().map(fingerprint).chain([None]));
        let added = Vec::from_iter(later.lines().filter(|line| !known.contains(&fingerprint(line))));
        return (!added.is_empty()).then(|| join(then.lines().chain(added)));
    }
    if ServiceName::parse(&key[RIGHTS_PREFIX.len()..]).is_some() {
        let [then, later] = [then, later].map(|text| Rights::parse(text.as_bytes()).unwrap_or_default());
        return then.limited_to(&later).map(|rights| rights.to_string());
    }
    // An authority has one grant in each certificate, and any other key there has one in each line.
    let end = if key.starts_with(AUTHORITIES_PREFIX.as_bytes()) { "-----END CERTIFICATE-----" } else { "\n" };
    let [then, still] = [&then, &later]
        .map(|text| Vec::from_iter(text.split_inclusive(end).map(str::trim).filter(|it| !it.is_empty())));
    let still = BTreeSet::from_iter(still);
    let is_removed = |grant: &&str| !still.contains(grant);
    then.iter().any(is_removed).then(|| join(then.into_iter().filter(|grant| !is_removed(grant))))
}

fn join<'a>(lines: impl Iterator<Item = &'a str>) -> String {
    lines.flat_map(|line| [line, "\n"]).collect()
}

/// Makes requests of a store, as the service that has every right.
struct Root<'a> {
    store: &'a Store,
    id: RequestId,
}

impl Root<'_> {
    fn apply(&self, command: Command) -> Result<Option<Outcome>> {
        let encoded = command.encode_at(self.store.with_machine(Machine::cluster_version)?);
        Ok(apply(self.store, None, &[encoded])?.pop().flatten().map(|answer| answer.outcome))
    }

    fn request(&mut self, operation: Operation) -> Result<Option<Outcome>> {
        self.id.sequence += 1;
        self.apply(Command::Request(Request { operation, ..Request::append(self.id, Vec::new()) }))
    }

    /// The table of purges makes room only as the log's time passes. It had room at the time of the first purge of this key.
    fn purge(&mut self, key: &Bytes, time_ms: u64) -> Result<()> {
        let mut outcome = self.request(Operation::Purge { key: key.clone() })?;
        if outcome == Some(Outcome::TooManyPurges) {
            tidy(self.store)?;
            self.apply(Command::MeasuredTime { ms: time_ms, measured_ms: 0, is_behind: false })?;
            outcome = self.request(Operation::Purge { key: key.clone() })?;
        }
        require_written(key, outcome)
    }
}

fn require_written(key: &[u8], outcome: Option<Outcome>) -> Result<()> {
    match outcome {
        Some(Outcome::Written { .. }) => Ok(()),
        outcome => Err(Error::Unrestorable(format!(
            "a later restriction on \"{}\" cannot be kept: {outcome:?}",
            key.escape_ascii()
        ))),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_authority_loses_whole_certificates_and_a_role_whole_rules() {
        let [old, new] = ["old", "new"]
            .map(|it| format!("-----BEGIN CERTIFICATE-----\n{it}\n-----END CERTIFICATE-----\n"));
        let (key, both) = (format!("{AUTHORITIES_PREFIX}corp"), format!("{old}{new}"));
        assert_eq!(restricted(key.as_bytes(), both.as_bytes(), new.as_bytes()), Some(new.clone()));
        assert_eq!(restricted(key.as_bytes(), old.as_bytes(), new.as_bytes()), Some(String::new()));
        assert_eq!(restricted(key.as_bytes(), old.as_bytes(), both.as_bytes()), None);
        assert_eq!(restricted(b".rights/pop-*", b"read a/\nread b/", b"read b/\n"), Some("read b/\n".into()));
    }
}
