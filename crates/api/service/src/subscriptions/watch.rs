//! What a subscription adds to the plain entries if it is asked: metadata, previous values and revisions.

use std::ops::RangeInclusive;

use prost::Message;
use quorumline_api::{Code, Entry, Error, PrefixList, SubscribeRequest, keys::Kind};
use quorumline_feed::limits::SUBSCRIPTION_BYTES_MAX;
use quorumline_follower::Prefixes;
use quorumline_follower::limits::PREFIXES_MAX;
use quorumline_port::Caller;
use quorumline_port::errors::{self, invalid};
use quorumline_store::{Keys, ReadError, Store};

use crate::limits::RESPONSE_ENTRIES_MAX;
use crate::pages::{check_length, read_log, to_api_with_meta};
use crate::role::with_summary;
use crate::store_reader::StoreReader;
use crate::txn::translate;

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct Watch {
    pub with_meta: bool,
    pub with_previous: bool,
    from_revision: u64,
    /// A follower takes a snapshot sooner than it could be passed an old log, and must be told where to stand.
    is_followers: bool,
}

impl Watch {
    /// Also returns the keys that the request names in place of a prefix.
    pub fn of(request: &SubscribeRequest) -> Result<(Self, Option<Prefixes>), Error> {
        let SubscribeRequest { with_meta, with_previous, from_revision, .. } = *request;
        if from_revision != 0 && request.snapshot {
            return Err(invalid("give `from_revision` or `snapshot`, not both"));
        }
        if request.from_time_ms != 0 && (from_revision != 0 || request.snapshot) {
            return Err(invalid("`from_time_ms` goes with neither `from_revision` nor `snapshot`"));
        }
        let is_followers = !request.prefixes.is_empty();
        let watch = Self { with_meta: with_meta || is_followers, with_previous, from_revision, is_followers };
        if request.keys.is_none() {
            return Ok((watch, None));
        }
        if !request.prefix.is_empty() || !request.prefixes.is_empty() {
            return Err(invalid("give `keys` or a prefix, not both"));
        }
        if let Some(Kind::Prefixes(PrefixList { prefixes })) =
            request.keys.as_ref().and_then(|it| it.kind.as_ref())
        {
            if !(1..=PREFIXES_MAX).contains(&prefixes.len()) {
                return Err(invalid(format!(
                    "give from 1 to {PREFIXES_MAX} prefixes, not {}",
                    prefixes.len()
                )));
            }
            prefixes.iter().try_for_each(|prefix| check_length(prefix))?;
            return Ok((watch, Some(Prefixes::of_watched(prefixes))));
        }
        let keys = translate::keys(request.keys.as_ref())?;
        keys.validate().map_err(invalid)?;
        Ok((watch, Some(Prefixes::of_watch(keys))))
    }

    /// The revision after which it begins, unless it begins with whatever comes next.
    pub fn past_revision(self, store: &Store) -> Result<Option<u64>, Error> {
        let Some(before) = self.from_revision.checked_sub(1) else { return Ok(None) };
        match with_summary(store, |summary| summary.revisions)? {
            revisions if revisions.refuses_watch_from(self.from_revision) => {
                Err(errors::compacted(revisions.compacted))
            }
            revisions => Ok((before < revisions.current).then_some(before)),
        }
    }

    /// Fails if the log jumps among these positions, and so passes over a revision that the subscriber has seen elsewhere.
    pub async fn check_not_lost(
        self,
        reader: &StoreReader,
        store: &Store,
        caller: &Caller,
        positions: RangeInclusive<u64>,
    ) -> Result<(), Error> {
        let Some(seen) = self.from_revision.checked_sub(1) else { return Ok(()) };
        if let Some((before_jump, compacted)) = compacted_by_jump(store, positions)?
            && self.from_revision < compacted
        {
            let find = move |store: &Store| store.revision_reached_by(before_jump);
            if Box::pin(reader.read_in_turn(caller, find)).await? < seen {
                return Err(errors::compacted(compacted));
            }
        }
        Ok(())
    }

    /// The entries may all be kept, where nothing is left to tell the revision's position.
    pub fn explain(self, error: Error) -> Error {
        match self.from_revision != 0 && error.code() == Code::Trimmed {
            true => errors::with_hint_to_read_by_position(error),
            false => error,
        }
    }

    pub fn of_tail(with_meta: bool) -> Self {
        Self { with_meta, with_previous: false, from_revision: 0, is_followers: false }
    }

    /// Whether the shared tail can only tell that there are entries, which must then be read from the store.
    pub fn needs_store(self) -> bool {
        self.with_previous || self.from_revision != 0
    }

    /// Whether a follower may serve it with pages that it reads at its source.
    pub fn takes_pages_of_source(self) -> bool {
        !self.needs_store() && !self.is_followers
    }

    pub fn has_begun_at(self, entry: &Entry) -> bool {
        entry.meta.as_ref().is_none_or(|meta| meta.revision >= self.from_revision)
    }

    /// Revisions never fall, so no later entry is too early.
    pub fn handle_entries_sent(&mut self) {
        self.from_revision = 0;
    }

    /// One page of the log, and the position to go on from. This may wait for the disk.
    pub fn read_log(
        self,
        store: &Store,
        from: u64,
        prefixes: &Prefixes,
    ) -> Result<(Vec<Entry>, u64), ReadError> {
        let with_meta = self.with_meta || self.needs_store();
        let read = read_log(store, from, prefixes, RESPONSE_ENTRIES_MAX, SUBSCRIPTION_BYTES_MAX, with_meta)?;
        let (mut entries, mut next) = (read.entries, read.next);
        entries.retain(|entry| self.has_begun_at(entry));
        if self.with_previous {
            let completed = add_previous(store, &mut entries)?;
            if completed < entries.len() {
                // The first that is left out may be from the middle of a request.
                entries.truncate(completed);
                next = entries[completed - 1].position + 1;
            }
        }
        if !self.with_meta {
            entries.iter_mut().for_each(|entry| entry.meta = None);
        }
        Ok((entries, next))
    }
}

/// If the log jumps to one of these positions: the position before the first such jump, and the compaction point.
pub fn compacted_by_jump(store: &Store, positions: RangeInclusive<u64>) -> Result<Option<(u64, u64)>, Error> {
    with_summary(store, |summary| {
        let jump = summary.histories.jumps().iter().find(|jump| positions.contains(&(jump.gap.end - 1)))?;
        Some((jump.gap.start - 1, summary.revisions.compacted))
    })
}

pub fn may_have_previous(entry: &Entry) -> bool {
    let is_new = entry.meta.as_ref().is_some_and(|meta| meta.version == 1 && !meta.author.is_empty());
    !is_new && !entry.key_bytes().is_empty()
}

/// Stops once the previous values fill a page, and returns how many entries have theirs.
fn add_previous(store: &Store, entries: &mut [Entry]) -> Result<usize, ReadError> {
    let (mut bytes, mut completed) = (0, 0);
    while let Some(entry) = entries.get_mut(completed).filter(|_| bytes < SUBSCRIPTION_BYTES_MAX) {
        if may_have_previous(entry) {
            let previous = store.replaced_at(entry.key_bytes(), entry.position)?;
            entry.previous = previous.map(|previous| Box::new(to_api_with_meta(&previous)));
        }
        (bytes, completed) = (bytes + entry.previous.as_ref().map_or(0, Message::encoded_len), completed + 1);
    }
    Ok(completed)
}

/// To a subscriber this is the same thing as falling behind the log.
pub fn previous_gone(store: &Store, error: Error) -> Error {
    if error.code() != Code::PageExpired {
        return error;
    }
    previous_trimmed(store.history_start(Keys { start: b"", end: None }) + 1)
}

pub fn previous_trimmed(first_position: u64) -> Error {
    let message =
        format!("the previous values are no longer kept; they are from position {first_position} on");
    Error { first_position, ..Error::new(Code::Trimmed, message) }
}

/// The subscriber must read afresh, as if the previous values were gone.
pub fn previous_too_large(store: &Store) -> Error {
    let message =
        "the previous values of one request are too large for an event; go on without `with_previous`";
    Error { first_position: store.head().position + 1, ..Error::new(Code::Trimmed, message) }
}
