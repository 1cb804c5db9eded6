//! Pages for a watch that a proxy's feed cannot serve, from a subscription of its own at the source.
//!
//! A subscription that nobody reads fills its windows, and nobody pays for those. So a task reads it without pause, in *runs*.
//! A run waits its turn for memory, and queues what comes. It closes the subscription once the queue is full or others wait, and
//! drops the queue once that is old. The next run goes on from wherever the watch has come to.

use std::collections::VecDeque;
use std::sync::Arc;

use bytes::Bytes;
use futures::future::try_join_all;
use futures::{FutureExt, StreamExt};
use quorumline_api::{Entry, Error, Keys, SubscribeRequest, SubscribeResponse};
use quorumline_follower::Prefixes;
use quorumline_follower::limits::PREFIXES_MAX;
use quorumline_port::{Caller, errors};
use tokio::sync::watch;
use tokio::task::unconstrained;
use tokio::time::{Instant, sleep_until, timeout};
use tokio_util::task::AbortOnDropHandle;

use super::common::Common;
use super::limits::PAGE_AGE_MAX;
use super::page::Page;
use crate::pass_on::behind;
use crate::proxy::limits::{QUEUE_BYTES_MAX, TURN_BYTES};

pub struct CatchUp {
    all: Arc<Common>,
    caller: Caller,
    request: SubscribeRequest,
    run: Option<(watch::Sender<Queue>, AbortOnDropHandle<Option<()>>)>,
}

#[derive(Default)]
struct Queue {
    /// Each with the time at which it came. A page stays until the watch has passed it, since it may be sent in parts.
    pages: VecDeque<(Arc<Page>, Instant)>,
    bytes: usize,
    /// No more pages will come of this run.
    end: Option<Result<(), Error>>,
}

impl Queue {
    fn drop_until(&mut self, position: u64) {
        while let Some((page, _)) = self.pages.pop_front_if(|(page, _)| page.position <= position) {
            self.bytes -= page.bytes();
        }
    }
}

impl CatchUp {
    pub fn new(all: &Arc<Common>, caller: &Caller, request: SubscribeRequest) -> Self {
        Self { all: all.clone(), caller: caller.clone(), request, run: None }
    }

    /// The page in which the log goes on after `position`, or else the first, if the request names a revision or a time. The
    /// position must not fall from one call to the next. Nothing is lost if it is cancelled.
    pub async fn log_after(&mut self, position: Option<u64>) -> Result<Arc<Page>, Error> {
        loop {
            let (queue, _) = self.run.get_or_insert_with(|| {
                let from = position.map_or(0, |position| position + 1);
                let (queue, request) =
                    (watch::Sender::default(), SubscribeRequest { from, ..self.request.clone() });
                let task =
                    self.caller.spawn(run(self.all.clone(), self.caller.clone(), request, queue.clone()));
                (queue, AbortOnDropHandle::new(task))
            });
            position.inspect(|position| queue.send_modify(|queue| queue.drop_until(*position)));
            let mut changes = queue.subscribe();
            let (page, end) = {
                let queue = changes.borrow_and_update();
                (queue.pages.front().map(|(page, _)| page.clone()), queue.end.clone())
            };
            match (page, end) {
                (Some(page), _) => {
                    if timeout(PAGE_AGE_MAX, self.all.position.reached(page.position)).await.is_ok() {
                        return Ok(page);
                    }
                }
                (None, Some(end)) => {
                    self.run = None;
                    end?;
                }
                (None, None) => changes.changed().await.map_err(|_| errors::unavailable("shutting down"))?,
            }
        }
    }
}

async fn run(all: Arc<Common>, caller: Caller, request: SubscribeRequest, queue: watch::Sender<Queue>) {
    let mut turns = vec![all.memory_pool.for_page(&caller, TURN_BYTES).await];
    let filling = async {
        let proxy = all.role.as_proxy().expect("only a proxy catches up at a source");
        let (mut responses, began) = (proxy.subscribe(request), Instant::now());
        while let Some(SubscribeResponse { entries, position, revision, .. }) =
            responses.next().await.transpose()?
        {
            let mut page = Page::new(entries, position, Bytes::new());
            page.revision = (revision != 0).then_some(revision);
            page.payment = Some(Box::new(caller.charge(page.bytes())));
            queue.send_modify(|queue| {
                queue.bytes += page.bytes();
                queue.pages.push_back((Arc::new(page), Instant::now()));
            });
            let (bytes, spare_turn) = (queue.borrow().bytes, || {
                unconstrained(all.memory_pool.for_page(&caller, TURN_BYTES)).now_or_never()
            });
            while (turns.len() * TURN_BYTES..QUEUE_BYTES_MAX).contains(&bytes) {
                let Some(turn) = spare_turn() else { break };
                turns.push(turn);
            }
            if bytes >= turns.len() * TURN_BYTES || began.elapsed() > PAGE_AGE_MAX && spare_turn().is_none() {
                break;
            }
        }
        Ok(())
    };
    let expiring = || async {
        let mut changes = queue.subscribe();
        loop {
            let oldest = changes.borrow_and_update().pages.front().map(|(_, at)| *at);
            match oldest.map(|at| at + PAGE_AGE_MAX) {
                Some(due) if due <= Instant::now() => return,
                Some(due) => sleep_until(due).await,
                None => _ = changes.changed().await,
            }
        }
    };
    let end = tokio::select! {
        end = filling => Some(end),
        () = expiring() => None,
    };
    if end.is_some() {
        queue.send_modify(|queue| queue.end = end);
        expiring().await;
    }
    queue.send_replace(Queue { end: Some(Ok(())), ..Queue::default() });
}

/// The log of any number of prefixes in one order, for a stream of etcd's watches. They take more than one subscription only if
/// the proxy has as many separate rights.
pub struct Merged(Vec<CatchUp>);

impl Merged {
    pub fn new(all: &Arc<Common>, caller: &Caller, prefixes: &Prefixes, from_revision: u64) -> Self {
        let open = |prefixes: &[String]| {
            let keys = Some(Keys::prefixes(prefixes));
            CatchUp::new(
                all,
                caller,
                SubscribeRequest { keys, from_revision, with_meta: true, ..Default::default() },
            )
        };
        Self(prefixes.as_slice().chunks(PREFIXES_MAX).map(open).collect())
    }

    /// Whole revisions. The page's position may lie within its last one, so the next page may repeat entries of that.
    pub async fn log_after(&mut self, after: Option<u64>) -> Result<Arc<Page>, Error> {
        let pages = try_join_all(self.0.iter_mut().map(|one| one.log_after(after))).await?;
        let shortest = pages.iter().min_by_key(|page| page.position).ok_or_else(behind)?;
        if pages.len() == 1 {
            return Ok(shortest.clone());
        }
        let all = || pages.iter().flat_map(|page| &page.entries);
        let revision_of = |entry: &Entry| entry.meta.as_ref().map(|meta| meta.revision);
        let reached = all().filter(|entry| entry.position <= shortest.position).filter_map(revision_of).max();
        let reached = reached.max(shortest.revision);
        let is_due = |entry: &&Entry| Some(entry.position) > after && revision_of(entry) <= reached;
        let mut entries = Vec::from_iter(all().filter(is_due).cloned());
        entries.sort_by_key(|entry| entry.position);
        let mut page = Page::new(entries, shortest.position, Bytes::new());
        page.revision = shortest.revision;
        Ok(Arc::new(page))
    }
}
