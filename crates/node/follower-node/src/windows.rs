//! Sends each call that the follower passes on once its service's [`Window`] has room.

use std::collections::HashMap;
use std::sync::Arc;

use parking_lot::Mutex;
use prost::Message;
use quorumline_api::append_request::{Lease, Operation};
use quorumline_api::{AppendRequest, Error};
use quorumline_client::{ConnectionId, Upstream};
use quorumline_flow::limits::RETRY_AFTER_MIN;
use quorumline_follower::delay::Delay;
use quorumline_follower::limits::{ROLLBACK_WINDOW_BYTES, WINDOW_WAIT_MAX};
use quorumline_follower::window::{Call, Pass, Place, Window};
use quorumline_port::errors;
use quorumline_service::has_reads;
use quorumline_state::ServiceName;
use tokio::sync::oneshot;
use tokio::time::{Instant, timeout};

/// Whose window a call takes.
#[derive(Clone, PartialEq, Eq, Hash)]
pub struct Sender {
    pub caller: ServiceName,
    /// If the caller is a follower.
    pub author: Option<ServiceName>,
    /// Reads have their own, so that slow ones hold up no renewal.
    pub is_read: bool,
}

/// What its window needs to know of an append.
pub fn call_of(connection: u64, append: &AppendRequest) -> Call {
    let reads = matches!(&append.operation, Some(Operation::Txn(txn)) if has_reads(txn));
    let place = append.id.map(|id| Place { client: id.client, sequence: id.sequence, after: append.after });
    let renews = append.after == 0
        && append.writes.is_empty()
        && matches!(
            (&append.operation, &append.lease),
            (Some(Operation::KeepAlive(_)), None) | (None, Some(Lease::Renew(_)))
        );
    let work = if let Some(Operation::RollBack(_)) = append.operation { ROLLBACK_WINDOW_BYTES } else { 0 };
    Call { connection, bytes: append.encoded_len() + work, reads, renews, place }
}

/// With the connections that gave it.
type Answer<T> = (Result<T, Error>, Vec<ConnectionId>);
type Start = Box<dyn FnOnce(&Windows, Pass) + Send>;

pub struct Windows {
    upstream: Upstream,
    began: Instant,
    all: Mutex<HashMap<Sender, Window<Start>>>,
    /// Locked after `all`.
    delay: Mutex<Delay>,
}

impl Windows {
    pub fn new(upstream: Upstream) -> Arc<Self> {
        Arc::new(Self { upstream, began: Instant::now(), all: Mutex::default(), delay: Mutex::default() })
    }

    /// The call takes its place in the order at once. The future must be run to its end, which gives its part of the window back.
    pub fn send<T, F, S>(
        self: &Arc<Self>,
        sender: Sender,
        call: Call,
        size_of: fn(&T) -> usize,
        start: S,
    ) -> impl Future<Output = Answer<T>> + use<T, F, S>
    where
        F: Future<Output = Answer<T>> + Send + 'static,
        S: FnOnce(&Upstream) -> F + Send + 'static,
    {
        let (started, mut turn) = oneshot::channel();
        let start: Start = Box::new(move |windows, pass| {
            let sent = windows.delay.lock().handle_sent(windows.began.elapsed(), call.bytes);
            drop(started.send((start(&windows.upstream), pass, sent)));
        });
        self.update(&sender, |window| {
            if let Some((start, pass)) = window.handle_call(call, start) {
                start(self, pass);
            }
        });
        let windows = self.clone();
        async move {
            let (answer, pass, sent) = loop {
                match timeout(WINDOW_WAIT_MAX, &mut turn).await {
                    Ok(Ok(started)) => break started,
                    Ok(Err(_)) => return (Err(errors::busy(RETRY_AFTER_MIN)), Vec::new()),
                    Err(_) => windows.update(&sender, |_| {}),
                }
            };
            let answer = answer.await;
            let bytes = answer.0.as_ref().ok().map(size_of);
            windows.delay.lock().handle_end(windows.began.elapsed(), sent, bytes);
            windows.update(&sender, |window| window.handle_end(pass, bytes));
            answer
        }
    }

    /// Calls are started under the lock, which keeps them in order.
    fn update(&self, sender: &Sender, change: impl FnOnce(&mut Window<Start>)) {
        let least_wait = self.upstream.source().map(|source| source.least_wait).unwrap_or_default();
        let mut all = self.all.lock();
        let now = self.began.elapsed();
        if !all.contains_key(sender) && all.len() == all.capacity() {
            all.retain(|_, window| !window.is_unused(now));
        }
        let window = all.entry(sender.clone()).or_default();
        if window.is_unused(now) {
            *window = Window::default();
        }
        window.advance(now, least_wait.max(self.delay.lock().least_wait()));
        change(window);
        while let Some((start, pass)) = window.poll() {
            if let Some(pass) = pass {
                start(self, pass);
            }
        }
    }
}

#[test]
fn a_service_has_only_a_few_rollbacks_at_the_source_until_some_are_answered() {
    let under_way = |operation| {
        let (append, mut window) = (AppendRequest { operation, ..Default::default() }, Window::default());
        let overtaking =
            (0..1000).filter_map(|connection| window.handle_call(call_of(connection, &append), ()));
        overtaking.count() + std::iter::from_fn(|| window.poll()).count()
    };
    assert_eq!(under_way(Some(Operation::Compact(1))), 1000);
    assert_eq!(under_way(Some(Operation::RollBack(Default::default()))), 8);
}
