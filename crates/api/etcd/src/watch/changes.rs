//! The entries that watches want, and reading their previous values. One small delete can have gigabytes of those.

use std::sync::Arc;

use quorumline_api::{Entry, Error};

use super::outbox::{Addressee, Outbox};
use crate::keys::{copy_key_value, into_key_value, memory_bytes};
use crate::limits::{EVENTS_BYTES, PREVIOUS_BYTES_AT_ONCE, PREVIOUS_VALUES_AT_ONCE, RESPONSE_BYTES_MAX};
use crate::mvccpb::event::EventType;
use crate::mvccpb::{Event, KeyValue};
use crate::node::{Held, Node};

#[derive(Clone)]
pub struct Change {
    pub kv: KeyValue,
    position: u64,
    pub is_delete: bool,
    /// Some watch wants the previous value, and it has not been read yet.
    lacks_previous: bool,
    previous: Option<KeyValue>,
}

impl Change {
    pub fn new((entry, lacks_previous): (&Entry, bool)) -> Self {
        let (position, is_delete) = (entry.position, entry.deleted);
        Self { kv: copy_key_value(entry), position, is_delete, lacks_previous, previous: None }
    }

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

/// Reads the previous values of the first few changes, and returns the size of those changes.
async fn complete_few(node: &dyn Node, changes: &mut [Change]) -> Result<usize, Error> {
    let count = changes.len().min(PREVIOUS_VALUES_AT_ONCE);
    let lacking = Vec::from_iter(changes[..count].iter_mut().filter(|change| change.lacks_previous));
    if !lacking.is_empty() {
        let wanted = lacking.iter().map(|it| (it.kv.key.clone(), it.position, it.revision())).collect();
        for (previous, change) in node.previous(wanted).await?.into_iter().zip(lacking) {
            (change.previous, change.lacks_previous) = (previous.and_then(into_key_value), false);
        }
    }
    tokio::task::consume_budget().await;
    Ok(changes[..count].iter().map(Change::bytes).sum())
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
                        .for_each(|it| it.lacks_previous |= it.previous.take().is_some());
                    return Ok(if count == 0 { (end, None) } else { (count, Some(vec![node.hold(bytes)])) });
                }
                held.push(node.hold(complete_few(node, &mut changes[index..]).await?));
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

/// Sends one watch its changes of one revision, in fragments as they are read. If the watch takes no fragments, the response is
/// measured first, and waits for its memory. Returns false, having sent nothing, if it is too large.
pub async fn send_large(to: Addressee, changes: Vec<Change>, outbox: &mut Outbox) -> Result<bool, Error> {
    let node = outbox.node.clone();
    if !to.takes_fragments {
        let mut bytes = 0;
        for few in changes.chunks(PREVIOUS_VALUES_AT_ONCE) {
            bytes += complete_few(&*node, &mut few.to_vec()).await?;
            if bytes > RESPONSE_BYTES_MAX {
                return Ok(false);
            }
        }
        // This lets the responses before it leave, so that the reservation goes with this one.
        tokio::task::yield_now().await;
        node.reserve_next(bytes).await;
    }
    let (mut changes, mut bytes, mut events, mut held) = (changes.into_iter(), 0, Vec::new(), Vec::new());
    while changes.len() > 0 {
        let mut few = Vec::from_iter(changes.by_ref().take(PREVIOUS_VALUES_AT_ONCE));
        let more = complete_few(&*node, &mut few).await?;
        bytes += more;
        held.push(node.hold(more));
        events.extend(few.into_iter().map(Change::into_event));
        if changes.len() == 0 || to.takes_fragments && bytes >= EVENTS_BYTES {
            let held = Arc::new(std::mem::take(&mut held));
            outbox.events(to, std::mem::take(&mut events), changes.len() == 0, &held).await;
            bytes = 0;
        }
    }
    Ok(true)
}
