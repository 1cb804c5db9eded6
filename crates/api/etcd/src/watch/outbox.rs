//! The responses of one stream. Sending waits for the client, so a slow one only falls behind in the log.

use std::sync::Arc;

use prost::Message;
use tokio::sync::mpsc;

use crate::errors::Result;
use crate::limits::MESSAGE_BYTES_MAX;
use crate::mvccpb::Event;
use crate::node::{Held, Node};
use crate::pb::WatchResponse;

/// In place of a watch's ID: all of them, or one that was refused.
pub const NO_WATCH: i64 = -1;

/// A response, and what counts the memory of its events.
pub type Queued = (Result<WatchResponse>, Option<Arc<Vec<Held>>>);

/// The watch that events are for, and the revision that their responses name.
#[derive(Clone, Copy)]
pub struct Addressee {
    pub id: i64,
    pub revision: u64,
    pub takes_fragments: bool,
}

pub struct Outbox {
    pub node: Arc<dyn Node>,
    pub queue: mpsc::Sender<Queued>,
    /// The highest revision in a response with events, or after which a watch from now began. No progress may be reported below it.
    pub sent_revision: u64,
}

impl Outbox {
    pub async fn send(&self, watch_id: i64, revision: u64, response: WatchResponse) {
        let response = WatchResponse { header: self.node.header(revision), watch_id, ..response };
        _ = self.queue.send((Ok(response), None)).await;
    }

    pub async fn progress(&self, watch_id: i64, revision: u64) {
        self.send(watch_id, revision, WatchResponse::default()).await;
    }

    pub async fn canceled(&self, watch_id: i64, revision: u64, cancel_reason: String) {
        let created = watch_id == NO_WATCH;
        self.send(
            watch_id,
            revision,
            WatchResponse { created, canceled: true, cancel_reason, ..Default::default() },
        )
        .await;
    }

    pub async fn compacted(&self, watch_id: i64, revision: u64) {
        let compact_revision = revision.cast_signed();
        self.send(watch_id, 0, WatchResponse { canceled: true, compact_revision, ..Default::default() })
            .await;
    }

    /// Cancels a watch that cannot be sent this revision. Told that it is compacted, a client reads the keys afresh.
    pub async fn too_large(&self, watch_id: i64, revision: u64) {
        let cancel_reason =
            "quorumline: the previous values of one revision exceed 128 MiB; ask for fragments".into();
        let compact_revision = revision.cast_signed() + 1;
        self.send(
            watch_id,
            0,
            WatchResponse { canceled: true, compact_revision, cancel_reason, ..Default::default() },
        )
        .await;
    }

    /// Unless they `are_last`, further fragments must follow.
    pub async fn events(
        &mut self,
        Addressee { id: watch_id, revision, takes_fragments }: Addressee,
        mut events: Vec<Event>,
        are_last: bool,
        held: &Arc<Vec<Held>>,
    ) {
        self.sent_revision = self.sent_revision.max(revision);
        while !events.is_empty() {
            let rest = if takes_fragments { events.split_off(fragment_length(&events)) } else { Vec::new() };
            let (header, fragment) = (self.node.header(revision), !(are_last && rest.is_empty()));
            let response = WatchResponse { header, watch_id, fragment, events, ..Default::default() };
            _ = self.queue.send((Ok(response), Some(held.clone()))).await;
            events = rest;
        }
    }
}

fn fragment_length(events: &[Event]) -> usize {
    /// More than the tag and the length of an event take, and than all other fields of a response.
    const FRAMING_BYTES: [usize; 2] = [5, 64];
    let mut bytes = FRAMING_BYTES[1];
    let fits = |event: &&Event| {
        bytes += event.encoded_len() + FRAMING_BYTES[0];
        bytes < MESSAGE_BYTES_MAX
    };
    events.iter().take_while(fits).count().max(1)
}
