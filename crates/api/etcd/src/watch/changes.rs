//! The entries that watches want, and reading their previous values. One small delete can have gigabytes of those.

use std::collections::HashMap;
use std::sync::Arc;

use quorumline_api::{Entry, Error};

use super::outbox::{Addressee, Outbox};
use crate::keys::{copy_key_value, into_key_value, memory_bytes};
use crate::limits::{EVENTS_BYTES, PREVIOUS_BYTES_AT_ONCE, RESPONSE_BYTES_MAX};
use crate::mvccpb::event::EventType;
use crate::mvccpb::{Event, KeyValue};
use crate::node::{Held, Node, Replacing};

#[derive(Clone)]
pub struct Change {
    pub kv: KeyValue,
    position: u64,
    pub is_delete: bool,
    /// Some watch wants the previous value, and it has not been read yet.
    lacks_previous: bool,
    previous: Option<KeyValue>,
    /// See [`Replacing::replaced_as_of`]. `None` if the previous value is not the node's to read.
    replaced_as_of: Option<u64>,
}

/// The changes of the wanted entries, each of which says whether its previous value is wanted.
///
/// `all` has every entry of their keys from the first of them on. So each previous value is either among those, or is the one
/// from before all of them, and a node that must ask for those can do so as of one position.
pub fn changes_of<'a>(wanted: Vec<(&'a Entry, bool)>, all: impl Iterator<Item = &'a Entry>) -> Vec<Change> {
    let revision_of = |entry: &Entry| entry.meta.as_ref().map_or(0, |meta| meta.revision);
    let first =
        wanted.iter().find(|(_, wants_previous)| *wants_previous).map(|(entry, _)| revision_of(entry));
    let all = first.map(|first| Vec::from_iter(all.skip_while(|entry| revision_of(entry) < first)));
    let all = all.unwrap_or_default();
    // A native batch can write a key again that it has deleted. The first delete alone has the previous value.
    let deletes = all.iter().rev().filter(|entry| entry.deleted);
    let first_deletes: HashMap<_, _> =
        deletes.map(|entry| ((revision_of(entry), entry.key_bytes()), entry.position)).collect();
    let mut all = all.into_iter().peekable();
    let (mut latest, mut as_of) = (HashMap::new(), None);
    let change = |(entry, wants_previous): (&'a Entry, bool)| {
        let (position, is_delete) = (entry.position, entry.deleted);
        let kv = copy_key_value(entry);
        let mut change =
            Change { kv, position, is_delete, lacks_previous: false, previous: None, replaced_as_of: None };
        let is_after_delete =
            || first_deletes.get(&(revision_of(entry), entry.key_bytes())).is_some_and(|at| *at < position);
        if wants_previous && !is_after_delete() {
            while let Some(earlier) = all.next_if(|earlier| revision_of(earlier) < revision_of(entry)) {
                latest.insert(earlier.key_bytes(), earlier);
            }
            let passed = all.peek().map_or(position, |first_of_revision| first_of_revision.position) - 1;
            match latest.get(entry.key_bytes()) {
                Some(earlier) => change.previous = (!earlier.deleted).then(|| copy_key_value(earlier)),
                None => {
                    (change.lacks_previous, change.replaced_as_of) =
                        (true, Some(*as_of.get_or_insert(passed)))
                }
            }
        }
        change
    };
    wanted.into_iter().map(change).collect()
}

impl Change {
    pub fn revision(&self) -> u64 {
        self.kv.mod_revision.cast_unsigned()
    }

    pub fn bytes(&self) -> usize {
        memory_bytes(&self.kv) + self.previous_bytes()
    }

    fn previous_bytes(&self) -> usize {
        self.previous.as_ref().map_or(0, memory_bytes)
    }

    pub fn copy(&self, with_previous: bool) -> Self {
        let previous = self.previous.as_ref().filter(|_| with_previous).cloned();
        Self { kv: self.kv.clone(), lacks_previous: self.lacks_previous && with_previous, previous, ..*self }
    }

    pub fn into_event(self) -> Event {
        let kind = if self.is_delete { EventType::Delete } else { EventType::Put };
        Event { r#type: kind.into(), kv: Some(self.kv), prev_kv: self.previous }
    }
}

/// Reads the previous values of the first few changes, and returns the number and the size of those changes.
async fn complete_few(node: &dyn Node, changes: &mut [Change]) -> Result<(usize, usize), Error> {
    let mut count = changes.len().min(node.previous_count());
    let lacking = Vec::from_iter((0..count).filter(|index| changes[*index].lacks_previous));
    if !lacking.is_empty() {
        let wanted = lacking.iter().map(|index| &changes[*index]).map(|it| Replacing {
            key: it.kv.key.clone(),
            position: it.position,
            revision: it.revision(),
            replaced_as_of: it.replaced_as_of.expect("the node is to read it"),
        });
        let found = node.previous(wanted.collect()).await?;
        count = lacking.get(found.len()).copied().unwrap_or(count);
        for (previous, index) in found.into_iter().zip(lacking) {
            (changes[index].previous, changes[index].lacks_previous) =
                (previous.and_then(into_key_value), false);
        }
    }
    tokio::task::consume_budget().await;
    Ok((count, changes[..count].iter().map(Change::bytes).sum()))
}

/// Reads previous values for enough whole revisions to fill a response. Returns how many changes those have, and what counts their
/// memory. That is `None` if the first revision is for [`send_large`].
pub async fn complete_revisions(
    node: &dyn Node,
    changes: &mut [Change],
) -> Result<(usize, Option<Vec<Held>>), Error> {
    let (mut count, mut bytes, mut held) = (0, 0, Vec::new());
    while count < changes.len() && bytes < EVENTS_BYTES {
        let (revision, mut previous_bytes) = (changes[count].revision(), 0);
        let end = count + changes[count..].iter().take_while(|change| change.revision() == revision).count();
        for index in count..end {
            if changes[index].lacks_previous {
                if previous_bytes > PREVIOUS_BYTES_AT_ONCE {
                    changes[count..end]
                        .iter_mut()
                        .filter(|it| it.replaced_as_of.is_some())
                        .for_each(|it| it.lacks_previous |= it.previous.take().is_some());
                    return Ok(if count == 0 { (end, None) } else { (count, Some(vec![node.hold(bytes)])) });
                }
                held.push(node.hold(complete_few(node, &mut changes[index..]).await?.1));
            }
            bytes += changes[index].bytes();
            previous_bytes += changes[index].previous_bytes();
        }
        count = end;
    }
    if held.is_empty() {
        held.push(node.hold(bytes));
    }
    Ok((count, Some(held)))
}

/// The next few changes with their previous values, and their size. Those that were taken and not completed wait in `few`.
async fn next_few(
    node: &dyn Node,
    few: &mut Vec<Change>,
    rest: &mut impl Iterator<Item = Change>,
) -> Result<Option<(Vec<Change>, usize)>, Error> {
    few.extend(rest.take(node.previous_count().saturating_sub(few.len())));
    let (count, bytes) = complete_few(node, few).await?;
    Ok((count > 0).then(|| (few.drain(..count).collect(), bytes)))
}

/// Sends one watch its changes of one revision, in fragments as they are read. If the watch takes no fragments, the response is
/// measured first, and waits for its memory. Returns false, having sent nothing, if it is too large.
pub async fn send_large(to: Addressee, changes: Vec<Change>, outbox: &mut Outbox) -> Result<bool, Error> {
    let node = outbox.node.clone();
    if !to.takes_fragments {
        let (mut bytes, mut rest, mut few) = (0, changes.iter().cloned(), Vec::new());
        while let Some((_, more)) = next_few(&*node, &mut few, &mut rest).await? {
            bytes += more;
            if bytes > RESPONSE_BYTES_MAX {
                return Ok(false);
            }
        }
        // This lets the responses before it leave, so that the reservation goes with this one.
        tokio::task::yield_now().await;
        node.reserve_next(bytes).await;
    }
    let (mut changes, mut bytes, mut events, mut held) = (changes.into_iter(), 0, Vec::new(), Vec::new());
    let mut few = Vec::new();
    while let Some((completed, more)) = next_few(&*node, &mut few, &mut changes).await? {
        bytes += more;
        held.push(node.hold(more));
        events.extend(completed.into_iter().map(Change::into_event));
        let are_last = changes.len() == 0 && few.is_empty();
        if are_last || to.takes_fragments && bytes >= EVENTS_BYTES {
            let held = Arc::new(std::mem::take(&mut held));
            outbox.events(to, std::mem::take(&mut events), are_last, &held).await;
            bytes = 0;
        }
    }
    Ok(true)
}
