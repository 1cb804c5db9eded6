//! What all the pieces of restrictions say together, and keeping it in a restore to an earlier point.
//!
//! An archive can hold several histories of the log, since a successor gives up whatever followed its backup. Positions rise
//! from each history to the next, so they order all of them in time. Each counts for what it has changed itself, and not for
//! what it merely lacks. journal/restrictions-across-histories.md has the reasons.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use bytes::Bytes;
use quorumline_state::{
    ClientId, Command, Machine, ObjectPart, Operation, Outcome, REVOKED_KEY, Request, RequestId, RightsKeys,
    Write, revoked_in,
};
use quorumline_store::Store;

use crate::catalog::Target;
use crate::error::{Error, Result};
use crate::name::show_time;
use crate::past_rights::PastRights;
use crate::replay::{apply, tidy};
use crate::restrictions::{Fork, Restrictions};

#[derive(Default)]
pub struct Later {
    /// One for each piece, in order.
    steps: Vec<Step>,
    /// Those of the last step.
    rights: RightsKeys,
    past_rights: PastRights,
    /// By their first positions.
    forks: BTreeMap<u64, Fork>,
    /// By key, and then by position.
    purges: BTreeMap<Bytes, BTreeMap<u64, Purge>>,
    /// For each key's fingerprint, the position and the path of the first piece that lists it.
    revoked: BTreeMap<String, (u64, String)>,
    standstills: Vec<Range<u64>>,
    longest_ttls_ms: (u64, u64),
    /// The furthest position to which a piece says that the archive had the log.
    pub(crate) archived_to: u64,
}

struct Step {
    position: u64,
    /// Whether it has the latest changes of the rights.
    has_changes: bool,
    /// Only a piece that also names its history has it.
    retained_bytes: Option<u64>,
}

struct Purge {
    time_ms: u64,
    /// Whether a restore has only repeated it, if the piece knows.
    is_repeat: Option<bool>,
}

/// What a restore has changed after its target, to keep later restrictions.
#[derive(Debug, Default, PartialEq, Eq)]
pub struct Enforced {
    pub purges: usize,
    /// The keys under `.rights/` that were changed or deleted.
    pub rights: Vec<Bytes>,
    /// Those of which the archive does not show what another history has revoked or granted.
    pub open_rights: Vec<Bytes>,
}

impl Later {
    /// Takes the pieces in the order of their positions.
    pub fn add(&mut self, path: &str, piece: Restrictions) -> Result<()> {
        let Restrictions { position, rights, purges, standstills, longest_ttls_ms, context, changes } = piece;
        self.past_rights.add(position, &rights, changes.as_ref())?;
        let [known, list] = [&self.rights, &rights].map(|it| it.get(REVOKED_KEY.as_bytes()));
        if let Some(list) = list.filter(|_| list != known) {
            for key in revoked_in(list).unwrap_or_default() {
                self.revoked.entry(key.into()).or_insert_with(|| (position, path.into()));
            }
        }
        let repeated = context.as_ref().and_then(|it| it.repeated.as_ref());
        for (key, (position, time_ms)) in purges {
            let is_repeat = repeated.map(|keys| keys.binary_search(&key).is_ok());
            self.purges.entry(key).or_default().entry(position).or_insert(Purge { time_ms, is_repeat });
        }
        let new = Vec::from_iter(standstills.into_iter().filter(|span| !self.standstills.contains(span)));
        self.standstills.extend(new);
        let (lock_ms, granted_ms) = self.longest_ttls_ms;
        self.longest_ttls_ms = (lock_ms.max(longest_ttls_ms.0), granted_ms.max(longest_ttls_ms.1));
        self.steps.push(Step {
            position,
            has_changes: changes.is_some(),
            retained_bytes: context.as_ref().map(|it| it.retained_bytes),
        });
        self.rights = rights;
        if let Some(context) = context {
            self.archived_to = self.archived_to.max(context.archived_to);
            self.add_forks(context.forks);
        }
        Ok(())
    }

    /// A piece of log ends here, and the rights were then those of the piece of restrictions at `same_as`.
    ///
    /// Before cluster version 5, a right that is granted and removed within one piece of log leads to no new piece of restrictions.
    pub(crate) fn add_end(&mut self, end: u64, same_as: u64) {
        let is_covered = self.steps.iter().any(|it| self.descends(it.position, end));
        let last = self.steps.iter().rfind(|it| it.position <= end);
        if !is_covered && last.is_some_and(|it| !it.has_changes) {
            let is_there = self.steps.iter().any(|it| it.position == same_as);
            self.past_rights.add_unchanged(end, if is_there { same_as } else { end });
        }
    }

    pub(crate) fn add_forks(&mut self, forks: Vec<Fork>) {
        self.forks.extend(forks.into_iter().filter(|it| it.from < it.first).map(|it| (it.first, it)));
    }

    /// The positions have jumped between these two pieces of restrictions. If release 0.4.0 wrote them, and no snapshot has followed,
    /// nothing shows from where.
    pub(crate) fn add_jump(&mut self, last: u64, first: u64) {
        if !self.knows_forks_at(first) && self.fork_of(first).is_none_or(|fork| fork.first <= last) {
            self.past_rights.unrooted.push(first);
        }
    }

    /// The position of the last piece. All purges up to there are known.
    pub fn position(&self) -> u64 {
        self.steps.last().map_or(0, |it| it.position)
    }

    /// See [`Machine::longest_ttls_ms`].
    pub fn longest_ttls_ms(&self) -> (u64, u64) {
        self.longest_ttls_ms
    }

    /// The most log that any signer kept, if all have said so.
    pub(crate) fn retained_bytes(&self) -> Option<u64> {
        self.steps.iter().try_fold(0, |most, it| Some(most.max(it.retained_bytes?))).filter(|most| *most > 0)
    }

    /// Whether the piece that was in force at this position names its history.
    pub(crate) fn knows_forks_at(&self, position: u64) -> bool {
        self.steps.iter().rfind(|it| it.position <= position).is_some_and(|it| it.retained_bytes.is_some())
    }

    /// Whether the log that reaches `position` has gone through `earlier`.
    fn descends(&self, mut position: u64, earlier: u64) -> bool {
        while let Some(fork) = self.fork_of(position).filter(|fork| fork.first > earlier) {
            position = fork.from;
        }
        position >= earlier
    }

    fn fork_of(&self, position: u64) -> Option<&Fork> {
        self.forks.range(..=position).next_back().map(|(_, fork)| fork)
    }

    /// Fails unless a piece has the restrictions that another's seal has named.
    pub(crate) fn check_reaches(&self, position: u64) -> Result<()> {
        match self.steps.iter().rev().any(|it| self.descends(it.position, position)) {
            true => Ok(()),
            false => Err(Error::Unrestorable(format!("the piece restrictions/{position:020}-* is missing"))),
        }
    }

    /// Fails if the key was revoked by the time of a piece that ends at this position.
    pub(crate) fn check_signer(&self, key: &str, position: u64) -> Result<()> {
        match self.revoked.get(key).filter(|(at, _)| *at <= position).cloned() {
            Some((position, shown_by)) => Err(Error::RevokedSigner { key: key.into(), position, shown_by }),
            None => Ok(()),
        }
    }

    /// Refuses a time at which the log cannot tell what had been written.
    pub(crate) fn check_target(&self, target: Target) -> Result<()> {
        let Target::TimeMs(ms) = target else { return Ok(()) };
        let Some(span) = self.standstills.iter().find(|span| span.contains(&ms)) else { return Ok(()) };
        Err(Error::Unrestorable(format!(
            "the log's time stood still from {} to {}, because a clock had been ahead. Give --to a position",
            show_time(span.start),
            show_time(span.end)
        )))
    }

    /// The position of the latest purge that somebody has asked for, of the key or of the object that it is a part of, or 0.
    pub fn purge_of(&self, key: &[u8]) -> u64 {
        let of = |key| self.last_purge(key).map_or(0, |(position, _)| position);
        of(key).max(of(ObjectPart::owner_of(key)))
    }

    /// A restore repeats the purges of the history that it gives up, at new positions. The value that such a purge was meant for is
    /// older than the first one, and a value in between must stay.
    fn last_purge(&self, key: &[u8]) -> Option<(u64, u64)> {
        let all = self.purges.get(key)?;
        let is_repeat = |position: u64, purge: &Purge| {
            // Where no piece says so, a repeat shows by its time: that of the point which was restored.
            let precedes_fork = self.fork_of(position).is_some_and(|fork| purge.time_ms < fork.began_at_ms);
            let mut given_up = all.range(..position).filter(|(at, _)| !self.descends(position, **at));
            given_up
                .any(|(_, first)| purge.is_repeat.unwrap_or(precedes_fork && purge.time_ms <= first.time_ms))
        };
        all.iter().rfind(|(at, purge)| !is_repeat(**at, purge)).map(|(at, purge)| (*at, purge.time_ms))
    }

    /// The last rights, and the position and time of each key's last purge.
    pub fn rights_and_purges(&self) -> (RightsKeys, BTreeMap<Bytes, (u64, u64)>) {
        let purges = self.purges.keys().filter_map(|key| Some((key.clone(), self.last_purge(key)?)));
        (self.rights.clone(), purges.collect())
    }

    /// Purges, revokes and removes rights in a store that was restored to `restored_to`, and has begun its new history.
    /// The `spared` keys have been written since. When this returns, the store's files no longer hold the purged values.
    pub fn enforce(&self, store: &Store, restored_to: u64, spared: &BTreeSet<Bytes>) -> Result<Enforced> {
        let (issued_at, nonce) = store.with_machine(|it| (it.position(), it.history().id))?;
        let mut root = Root { store, id: RequestId { client: ClientId { issued_at, nonce }, sequence: 0 } };
        let descends = |position, earlier| self.descends(position, earlier);
        let (kept, open_rights) =
            self.past_rights.kept(&Restrictions::of(store, 0)?.rights, restored_to, descends);
        let mut enforced = Enforced { open_rights, ..Enforced::default() };
        for (key, value) in kept.changes().filter(|(key, _)| !spared.contains(*key)) {
            let write = if value.is_empty() {
                Write::delete(key.clone())
            } else {
                Write::put(Some(key.clone()), value)
            };
            require_written(key, root.request(Request::append(root.id, vec![write]).operation)?)?;
            enforced.rights.push(key.clone());
        }
        let (_, purges) = self.rights_and_purges();
        let mut purges = Vec::from_iter(
            purges.iter().filter(|(key, (at, _))| *at > restored_to && !spared.contains(*key)),
        );
        purges.sort_by_key(|(_, purge)| *purge);
        for (key, (_, time_ms)) in &purges {
            root.purge(key, *time_ms)?;
        }
        enforced.purges = purges.len();
        apply(store, None, &[])?;
        tidy(store).map(|()| enforced)
    }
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
        self.store.note_repeated_purge(key);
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
