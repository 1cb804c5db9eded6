//! Watches that share one cursor, and how a batch of the log becomes their events.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use quorumline_api::{Entry, Error};
use quorumline_state::is_control_key;

use super::changes::{Change, changes_of, complete_revisions, send_large};
use super::outbox::{Addressee, Outbox};
use super::watchers::Watchers;
use crate::errors::Failure;
use crate::limits::LARGE_RESPONSE_BYTES;
use crate::node::{Batch, Cursor, Held, Node};

pub struct Group {
    pub watchers: Watchers,
    cursor: Box<dyn Cursor>,
    /// The revision up to which the group's watches have been sent everything.
    pub revision: u64,
    /// A watch may join only if it wants nothing up to this revision. The cursor may have left that out.
    pub joinable_after: u64,
}

impl Group {
    /// Begins after `revision`, which the log has reached.
    pub async fn open(node: &dyn Node, revision: u64) -> Result<Self, Error> {
        Ok(Self {
            watchers: Watchers::default(),
            cursor: node.follow(revision).await?,
            revision,
            joinable_after: revision,
        })
    }

    /// May be cancelled. With `for_any_key` it also ends at entries that nobody watches.
    pub async fn wait(&mut self, for_any_key: bool) {
        self.watchers.report_prefixes(&mut *self.cursor);
        self.cursor.wait(if for_any_key { "" } else { self.watchers.common_prefix() }).await;
    }

    /// Sends what [`Self::wait`] has found.
    pub async fn advance(&mut self, outbox: &mut Outbox) -> Result<(), Error> {
        let (Batch { pages, revision, revision_max }, node) =
            (self.cursor.read().await?, outbox.node.clone());
        let entries = pages.iter().flat_map(|page| (**page).as_ref());
        let wanted =
            Vec::from_iter(entries.clone().filter_map(|entry| Some((entry, self.wants_previous(entry)?))));
        let bytes = wanted.iter().map(|(entry, twice)| entry.value.len() << u8::from(*twice)).sum();
        if bytes >= LARGE_RESPONSE_BYTES {
            node.take_turn(bytes).await;
        }
        let mut changes = changes_of(wanted, entries);
        drop(pages);
        let _unsent = (!changes.is_empty()).then(|| node.hold(changes.iter().map(Change::bytes).sum()));
        while !changes.is_empty() {
            let (count, held) = complete_revisions(&*node, &mut changes).await?;
            let rest = changes.split_off(count);
            let reached =
                rest.first().map_or(revision, |next| next.revision() - 1).max(changes[count - 1].revision());
            self.deliver(&changes, reached, held.map(Arc::new), outbox).await?;
            (changes, self.revision) = (rest, reached);
        }
        self.revision = self.revision.max(revision);
        self.joinable_after = self.revision.max(revision_max);
        Ok(())
    }

    /// Cancels the watches whose keys the caller may no longer read.
    pub async fn cancel_denied(&mut self, outbox: &Outbox) -> Result<(), Error> {
        for prefix in Vec::from_iter(self.watchers.prefixes().cloned()) {
            self.cancel_denied_under(&prefix, outbox).await?;
            tokio::task::consume_budget().await;
        }
        Ok(())
    }

    /// Call it after reading what is to be sent, so that the rights are never older than that.
    async fn cancel_denied_under(&mut self, prefix: &[u8], outbox: &Outbox) -> Result<(), Error> {
        let any = self.watchers.under(prefix).find_map(|id| self.watchers.get(id));
        let Some(watcher) = any else { return Ok(()) };
        match outbox.node.check_may_read(watcher.keys.text_prefix()).await {
            Err(denial) if denial.code() == quorumline_api::Code::Denied => {
                let reason = Failure::from(denial).as_cancel_reason();
                for id in Vec::from_iter(self.watchers.under(prefix)) {
                    self.watchers.remove(id);
                    outbox.canceled(id, self.revision, reason.clone()).await;
                }
                Ok(())
            }
            verdict => verdict,
        }
    }

    /// `None` if no watch wants the entry at all.
    fn wants_previous(&self, entry: &Entry) -> Option<bool> {
        let (key, meta) = (entry.key_bytes(), entry.meta.as_ref()?);
        if meta.revision <= self.revision || key.is_empty() || is_control_key(key) {
            return None;
        }
        let mut takers =
            self.watchers.near(key).filter(|it| it.wants(key, meta.revision, entry.deleted)).peekable();
        takers.peek()?;
        let is_new = !entry.deleted && meta.create_revision == meta.revision;
        Some(!is_new && takers.any(|watcher| watcher.wants_previous(meta.revision)))
    }

    /// Builds one watch's response at a time, since thousands of them may want the same changes. Without `held` they are one
    /// large revision, whose previous values have not been read.
    async fn deliver(
        &mut self,
        changes: &[Change],
        revision: u64,
        held: Option<Arc<Vec<Held>>>,
        outbox: &mut Outbox,
    ) -> Result<(), Error> {
        let mut by_prefix = BTreeMap::<Bytes, Vec<&Change>>::new();
        for change in changes {
            for prefix in self.watchers.prefixes_of(&change.kv.key) {
                by_prefix.entry(prefix.clone()).or_default().push(change);
            }
        }
        for (prefix, changes) in by_prefix {
            self.cancel_denied_under(&prefix, outbox).await?;
            for id in Vec::from_iter(self.watchers.under(&prefix)) {
                let watcher = self.watchers.get_mut(id).expect("it is in the index");
                let wanted =
                    changes.iter().filter(|it| watcher.wants(&it.kv.key, it.revision(), it.is_delete));
                let for_watcher = |change: &&Change| change.copy(watcher.wants_previous(change.revision()));
                let wanted = Vec::from_iter(wanted.map(for_watcher));
                let Some(first) = wanted.first().map(Change::revision) else { continue };
                watcher.is_quiet = false;
                let to = Addressee { id, revision, takes_fragments: watcher.takes_fragments };
                if let Some(held) = &held {
                    outbox.events(to, wanted.into_iter().map(Change::into_event).collect(), true, held).await;
                } else if !Box::pin(send_large(to, wanted, outbox)).await? {
                    self.watchers.remove(id);
                    outbox.too_large(id, first).await;
                }
            }
        }
        Ok(())
    }
}
