//! The Watch service. A stream has two cursors at most, however many watches it carries.
//!
//! | its watches are | while | and then |
//! |---|---|---|
//! | waiting | they begin before both cursors, and a replay is under way or finds no place | make up the next replay |
//! | in the replay | its cursor is behind the live one | become live |
//! | live | they last | |
//!
//! So a watch from an old revision never holds up those that are current, and a new one never sets a replay back.

mod changes;
mod group;
mod outbox;
mod watchers;

use std::collections::VecDeque;
use std::sync::Arc;

use bytes::Bytes;
use futures::future::{Fuse, FusedFuture};
use futures::{FutureExt, StreamExt, stream};
use quorumline_api::{Code, Error};
use quorumline_state::{KeyRange, Keys, Revisions};
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep};

use self::group::Group;
use self::outbox::{NO_WATCH, Outbox};
use self::watchers::{Watcher, Watchers};
use crate::errors::{self, Failure, Result};
use crate::limits::*;
use crate::node::Node;
use crate::pb::watch_create_request::FilterType;
use crate::pb::watch_request::RequestUnion;
use crate::pb::{WatchCreateRequest, WatchRequest, WatchResponse};
use crate::wire::Messages;

/// Serves a stream of watches. It goes on after the client's last request, and only an error ends it.
pub fn watch(node: Arc<dyn Node>, requests: Messages<WatchRequest>) -> Messages<WatchResponse> {
    let (queue, mut responses) = mpsc::channel(QUEUED_RESPONSES_MAX);
    let mut session = Session {
        node: node.clone(),
        outbox: Outbox { node, queue, sent_revision: 0 },
        live: None,
        replay: None,
        replay_goal: 0,
        waiting: Watchers::default(),
        next_id: 0,
        progress_requests: VecDeque::new(),
    };
    let mut running: Fuse<_> = Box::pin(async move {
        let Err(failure) = session.run(requests).await;
        // After "too many requests" etcd's client would give all the stream's watches up, where it should resume them.
        let is_busy = failure.message == errors::TOO_MANY_REQUESTS.message;
        let failure = if is_busy { errors::UNHEALTHY.because(&failure.reason) } else { failure };
        _ = session.outbox.queue.send((Err(failure), None)).await;
    })
    .fuse();
    // The session runs only while the client has taken all that it sent before.
    let responses = stream::poll_fn(move |context| {
        if responses.is_empty() && !running.is_terminated() {
            _ = running.poll_unpin(context);
        }
        responses.poll_recv(context)
    });
    responses.map(|(response, _held)| response).boxed()
}

struct Session {
    node: Arc<dyn Node>,
    outbox: Outbox,
    live: Option<Group>,
    replay: Option<Group>,
    /// The log's revision when the replay began. There it becomes the live group, if there is none.
    replay_goal: u64,
    waiting: Watchers,
    next_id: i64,
    /// For each pending progress request, the log's revision when it came. The answer must not name an earlier one.
    progress_requests: VecDeque<u64>,
}

async fn wait(group: &mut Option<Group>, for_any_key: bool) {
    match group {
        Some(group) => group.wait(for_any_key).await,
        None => std::future::pending().await,
    }
}

impl Session {
    async fn run(&mut self, requests: Messages<WatchRequest>) -> Result<std::convert::Infallible> {
        let (mut requests, mut notifications) = (requests.fuse(), std::pin::pin!(sleep(PROGRESS_INTERVAL)));
        loop {
            tokio::select! {
                Some(request) = requests.next() => self.handle_request(request?).await?,
                () = wait(&mut self.live, !self.progress_requests.is_empty()) => self.advance(|it| &mut it.live).await?,
                () = wait(&mut self.replay, true) => self.advance(|it| &mut it.replay).await?,
                () = &mut notifications => {
                    for group in self.live.iter_mut().chain(&mut self.replay) {
                        group.cancel_denied(&self.outbox).await?;
                    }
                    let interval = PROGRESS_INTERVAL_PER_WATCH * self.notify_quiet_watches().await;
                    notifications.as_mut().reset(Instant::now() + interval.max(PROGRESS_INTERVAL));
                }
            }
            self.regroup().await?;
            self.answer_progress_requests().await?;
            tokio::task::consume_budget().await;
        }
    }

    fn all(&mut self) -> impl Iterator<Item = &mut Watchers> {
        let groups = self.live.iter_mut().chain(&mut self.replay);
        groups.map(|group| &mut group.watchers).chain([&mut self.waiting])
    }

    fn has(&mut self, id: i64) -> bool {
        self.all().any(|watchers| watchers.get(id).is_some())
    }

    async fn handle_request(&mut self, request: WatchRequest) -> Result<()> {
        // A watch that names its revision does not depend on how far the store is.
        if !matches!(&request.request_union, Some(RequestUnion::CreateRequest(it)) if it.start_revision != 0)
        {
            self.node.settle().await;
        }
        self.node.check_is_readable()?;
        let revisions = self.node.revisions()?;
        match request.request_union {
            Some(RequestUnion::CreateRequest(request)) => self.create(request, revisions).await?,
            Some(RequestUnion::CancelRequest(request)) => {
                let removed = self.all().find_map(|watchers| watchers.remove(request.watch_id));
                if removed.is_some() {
                    self.outbox.canceled(request.watch_id, revisions.current, String::new()).await;
                }
            }
            Some(RequestUnion::ProgressRequest(_)) => {
                self.progress_requests.push_back(revisions.current);
                self.progress_requests.truncate(PROGRESS_REQUESTS_MAX);
            }
            None => {}
        }
        Ok(())
    }

    async fn create(
        &mut self,
        request: WatchCreateRequest,
        revisions @ Revisions { current, compacted, .. }: Revisions,
    ) -> Result<()> {
        // Copies, because slices would keep the stream's buffer alive.
        let keys = crate::keys::span(
            Bytes::copy_from_slice(if request.key.is_empty() { &[0] } else { &request.key }),
            Bytes::copy_from_slice(&request.range_end),
        );
        if let Some(reason) = self.refusal(&request, &keys).await? {
            self.outbox.canceled(NO_WATCH, current, reason).await;
            return Ok(());
        }
        let id = if request.watch_id == 0 { self.free_id() } else { request.watch_id };
        self.outbox.send(id, current, WatchResponse { created: true, ..Default::default() }).await;

        let start_revision = request.start_revision.cast_unsigned();
        let next_revision = if start_revision == 0 { current + 1 } else { start_revision };
        if start_revision == 0 {
            self.outbox.sent_revision = self.outbox.sent_revision.max(current);
        }
        if revisions.refuses_watch_from(next_revision) {
            self.outbox.compacted(id, compacted).await;
            return Ok(());
        }
        let lets_pass = |filter: FilterType| !request.filters.contains(&filter.into());
        let watcher = Watcher {
            _held: self.node.hold(2 * keys.bytes() + WATCH_OVERHEAD_BYTES),
            keys,
            next_revision,
            start_revision,
            wants_puts: lets_pass(FilterType::Noput),
            wants_deletes: lets_pass(FilterType::Nodelete),
            previous_after: request.prev_kv.then_some(compacted),
            takes_fragments: request.fragment,
            wants_progress: request.progress_notify,
            is_quiet: true,
        };
        let group =
            self.live.iter_mut().chain(&mut self.replay).find(|group| group.joinable_after < next_revision);
        group.map_or(&mut self.waiting, |group| &mut group.watchers).insert(id, watcher);
        Ok(())
    }

    async fn refusal(&mut self, request: &WatchCreateRequest, keys: &Keys) -> Result<Option<String>> {
        if request.start_revision < 0 {
            return Ok(Some(errors::COMPACTED.message.into_owned()));
        }
        if let Err(invalid) = keys.validate() {
            return Ok(Some(format!("quorumline: {invalid}")));
        }
        match self.node.admit_watch(keys.text_prefix()).await {
            Err(error) if matches!(error.code(), Code::Denied | Code::Invalid) => {
                return Ok(Some(Failure::from(error).as_cancel_reason()));
            }
            admitted => admitted?,
        }
        if matches!(keys, Keys::Range(KeyRange { start, end: Some(end) }) if end <= start) {
            return Ok(Some("mvcc: watcher range is empty".into()));
        }
        let is_taken = request.watch_id == NO_WATCH || request.watch_id != 0 && self.has(request.watch_id);
        Ok(is_taken.then(|| "mvcc: duplicate watch ID provided on the WatchStream".into()))
    }

    fn free_id(&mut self) -> i64 {
        loop {
            self.next_id += 1;
            if !self.has(self.next_id - 1) {
                return self.next_id - 1;
            }
        }
    }

    async fn advance(&mut self, which: fn(&mut Self) -> &mut Option<Group>) -> Result<()> {
        let mut group = which(self).take().expect("it has ended a wait");
        match group.advance(&mut self.outbox).await {
            Ok(()) => *which(self) = Some(group),
            Err(error) => {
                self.waiting.absorb(group.watchers, group.revision);
                self.cancel_lost(error, group.revision).await?;
            }
        }
        Ok(())
    }

    /// If the error says that the log after `revision` is gone, cancels the waiting watches that needed it.
    async fn cancel_lost(&mut self, error: Error, revision: u64) -> Result<()> {
        if error.code() != Code::Compacted {
            return Err(error.into());
        }
        let first_kept = error.revision.max(revision + 2);
        let lost = self.waiting.iter().filter(|(_, watcher)| watcher.next_revision < first_kept);
        for id in Vec::from_iter(lost.map(|(id, _)| *id)) {
            self.waiting.remove(id);
            self.outbox.compacted(id, first_kept).await;
        }
        Ok(())
    }

    async fn regroup(&mut self) -> Result<()> {
        self.live.take_if(|group| group.watchers.is_empty());
        self.replay.take_if(|group| group.watchers.is_empty());
        loop {
            let goal = self.live.as_ref().map_or(self.replay_goal, |live| live.joinable_after);
            match (self.replay.take_if(|replay| replay.revision >= goal), &mut self.live) {
                (Some(replay), Some(live)) => live.watchers.absorb(replay.watchers, replay.revision),
                (Some(replay), live) => *live = Some(replay),
                (None, _) if self.replay.is_some() => return Ok(()),
                (None, _) => {}
            }
            let Some(first) = self.waiting.iter().map(|(_, watcher)| watcher.next_revision).min() else {
                return Ok(());
            };
            self.replay_goal = self.node.revisions()?.current;
            let after = self.replay_goal.min(first - 1);
            match Group::open(&*self.node, after).await {
                Ok(group) => self.replay.insert(group).watchers = std::mem::take(&mut self.waiting),
                // The node has no place for a second cursor. The live watches go on, and the next round tries again.
                Err(error) if error.code() == Code::Busy && self.live.is_some() => return Ok(()),
                Err(error) => self.cancel_lost(error, after).await?,
            }
        }
    }

    /// An answer speaks for every watch of the stream, so it waits until all are live.
    async fn answer_progress_requests(&mut self) -> Result<()> {
        if self.replay.is_some() || !self.waiting.is_empty() {
            return Ok(());
        }
        let Some(live) = &mut self.live else {
            self.progress_requests.clear();
            return Ok(());
        };
        let (revision, sent) = (live.revision, self.outbox.sent_revision);
        while self.progress_requests.pop_front_if(|asked_at| revision >= sent.max(*asked_at)).is_some() {
            live.cancel_denied(&self.outbox).await?;
            // A client resumes after the revision that it is told, which for such a watch would be too early.
            let have_begun = live.watchers.iter().all(|(_, watcher)| watcher.start_revision <= revision);
            if have_begun && !live.watchers.is_empty() {
                self.outbox.progress(NO_WATCH, revision).await;
            }
        }
        Ok(())
    }

    /// Returns how many watches are live.
    async fn notify_quiet_watches(&mut self) -> u32 {
        let Some(Group { watchers, revision, .. }) = &mut self.live else { return 0 };
        for (id, watcher) in watchers.iter_mut().filter(|(_, watcher)| watcher.wants_progress) {
            let has_begun = watcher.start_revision.max(watcher.next_revision - 1) <= *revision;
            if std::mem::replace(&mut watcher.is_quiet, true) && has_begun {
                self.outbox.progress(*id, *revision).await;
            }
        }
        watchers.len() as u32
    }
}
