//! What a subscription adds to the plain entries if it is asked: metadata, previous values and revisions.

use std::sync::Arc;

use parking_lot::Mutex;
use prost::Message;
use quorumline_api::{Code, Entry, Error, SubscribeRequest, SubscribeResponse, subscribe_response::Part};
use quorumline_follower::Prefixes;
use quorumline_storage::store::{Keys, Store};

use crate::errors::{self, invalid};
use crate::limits::RESPONSE_BYTES_MAX;
use crate::port::Caller;
use crate::service::pages::to_api_with_meta;
use crate::service::role::with_machine;
use crate::service::store_reader::StoreReader;
use crate::service::txn::{revision_at, translate};

#[derive(Clone, Copy)]
pub struct Watch {
    pub with_meta: bool,
    with_previous: bool,
    from_revision: u64,
}

impl Watch {
    /// Also returns the keys that the request names in place of a prefix.
    pub fn of(request: &SubscribeRequest) -> Result<(Self, Option<Prefixes>), Error> {
        let SubscribeRequest { with_meta, with_previous, from_revision, .. } = *request;
        if from_revision != 0 && request.snapshot {
            return Err(invalid("give `from_revision` or `snapshot`, not both"));
        }
        let watch =
            Self { with_meta: with_meta || !request.prefixes.is_empty(), with_previous, from_revision };
        if request.keys.is_none() {
            return Ok((watch, None));
        }
        if !request.prefix.is_empty() || !request.prefixes.is_empty() {
            return Err(invalid("give `keys` or a prefix, not both"));
        }
        let keys = translate::keys(request.keys.as_ref())?;
        keys.validate().map_err(invalid)?;
        Ok((watch, Some(Prefixes::of_watch(keys))))
    }

    /// The position after which a subscription without a `from` begins. The store is at `head`, or beyond.
    pub async fn start(
        self,
        reader: &StoreReader,
        store: &Store,
        caller: &Caller,
        head: u64,
    ) -> Result<u64, Error> {
        let Some(before) = self.from_revision.checked_sub(1) else { return Ok(head) };
        match with_machine(store, |machine| machine.revisions())? {
            revisions if self.from_revision < revisions.compacted => {
                Err(errors::compacted(revisions.compacted))
            }
            revisions if before >= revisions.current => Ok(head),
            _ => {
                Ok(reader.read_for(caller, move |store| store.position_at_revision(before)).await?.min(head))
            }
        }
    }

    /// Takes the next entries of the tail, which have their metadata. If their previous values would make them too large, it
    /// keeps only the first few, and returns the position of the last of those.
    pub async fn complete(
        self,
        reader: &StoreReader,
        store: &Store,
        caller: &Caller,
        entries: &mut Vec<Entry>,
    ) -> Result<Option<u64>, Error> {
        entries.retain(|entry| entry.meta.as_ref().is_none_or(|meta| meta.revision >= self.from_revision));
        let count = entries.len();
        if self.with_previous && count > 0 {
            let shared = Arc::new(Mutex::new(std::mem::take(entries)));
            let lent = shared.clone();
            let add = move |store: &Store| {
                let (mut entries, mut bytes, mut kept) = (lent.lock(), 0, 0);
                while let Some(entry) = entries.get_mut(kept).filter(|_| bytes < RESPONSE_BYTES_MAX) {
                    let is_new =
                        entry.meta.as_ref().is_some_and(|meta| meta.version == 1 && !meta.author.is_empty());
                    if !is_new && !entry.key_bytes().is_empty() {
                        let previous = store.get_at(entry.key_bytes(), Some(entry.position - 1))?.entry;
                        entry.previous = previous.map(|previous| Box::new(to_api_with_meta(&previous)));
                    }
                    (bytes, kept) =
                        (bytes + entry.previous.as_ref().map_or(0, Message::encoded_len), kept + 1);
                }
                entries.truncate(kept);
                Ok(())
            };
            reader.read_for(caller, add).await.map_err(|error| previous_gone(store, error))?;
            *entries = std::mem::take(&mut *shared.lock());
        }
        if !self.with_meta {
            entries.iter_mut().for_each(|entry| entry.meta = None);
        }
        Ok(entries.last().filter(|_| entries.len() < count).map(|last| last.position))
    }

    pub async fn add_revisions(
        self,
        reader: &StoreReader,
        store: &Store,
        caller: &Caller,
        response: &mut SubscribeResponse,
    ) -> Result<(), Error> {
        if !self.with_meta {
            return Ok(());
        }
        let (head, revisions) = with_machine(store, |machine| (machine.position(), machine.revisions()))?;
        let position = response.position;
        let last =
            response.entries.last().filter(|last| last.position == position && response.part() == Part::Tail);
        response.compacted_revision = revisions.compacted;
        response.revision = match last.and_then(|last| last.meta.as_ref()) {
            _ if position == head => revisions.current,
            Some(meta) => meta.revision,
            None => reader.read_for(caller, move |store| revision_at(store, position)).await?,
        };
        Ok(())
    }
}

/// To a subscriber this is the same thing as falling behind the log.
fn previous_gone(store: &Store, error: Error) -> Error {
    if error.code() != Code::PageExpired {
        return error;
    }
    let first_position = store.history_start(Keys { start: b"", end: None }) + 1;
    let message =
        format!("the previous values are no longer kept; they are from position {first_position} on");
    Error { first_position, ..Error::new(Code::Trimmed, message) }
}
