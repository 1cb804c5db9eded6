//! Drives a [`FeedWindow`] for a subscriber that sends acknowledgements.
//!
//! The log is read in whole pages however thin the link is, and each page leaves in the pieces that the window allows.
//! A task of its own reads the acknowledgements, so that each is timed when it arrives.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use prost::Message;
use quorumline_api::subscribe_response::Part;
use quorumline_api::{Entry, Error, SubscribePacedRequest, SubscribeResponse};
use quorumline_feed::FeedWindow;
use quorumline_transport::window_time;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep};
use tokio_util::sync::{CancellationToken, DropGuard};
use tonic::Streaming;

use crate::errors;
use crate::port::{Caller, Charge};
use crate::service::pages::sendable;

pub struct Pacing {
    shared: Arc<Shared>,
    page: Option<Page>,
    _reading_acks: DropGuard,
}

struct Shared {
    /// Replaced by an error once no more acknowledgements can come.
    window: Mutex<Result<FeedWindow, Error>>,
    changed: Notify,
}

/// What has been read and not yet sent.
struct Page {
    part: Part,
    entries: VecDeque<Entry>,
    position: u64,
    _charge: Charge,
}

impl Pacing {
    pub fn start(caller: &Caller, acks: Streaming<SubscribePacedRequest>) -> Self {
        let window = Mutex::new(Ok(FeedWindow::default()));
        let shared = Arc::new(Shared { window, changed: Notify::new() });
        let closed = CancellationToken::new();
        caller.spawn(closed.clone().run_until_cancelled_owned(shared.clone().read_acks(acks)));
        Self { shared, page: None, _reading_acks: closed.drop_guard() }
    }

    pub fn is_drained(&self) -> bool {
        self.page.is_none()
    }

    pub fn fill(&mut self, page: SubscribeResponse, caller: &Caller) {
        let _charge = caller.charge(page.encoded_len() + page.entries.capacity() * size_of::<Entry>());
        self.page =
            Some(Page { part: page.part(), entries: page.entries.into(), position: page.position, _charge });
    }

    pub async fn wait_for_room(&self) -> Result<(), Error> {
        loop {
            let next_send = self.shared.window.lock().as_ref().map_err(Error::clone)?.next_send();
            match next_send.map(|at| at.saturating_sub(now())) {
                Some(Duration::ZERO) => return Ok(()),
                Some(wait) => sleep(wait).await,
                None => self.shared.changed.notified().await,
            }
        }
    }

    /// Takes as much of the page as one response may hold now. The page must not be drained.
    pub fn take_piece(&mut self) -> SubscribeResponse {
        let mut window = self.shared.window.lock();
        let page = self.page.as_mut().expect("the caller has filled it");
        let mut piece = page.take_front(window.as_ref().map_or(0, FeedWindow::response_bytes));
        self.page.take_if(|page| page.entries.is_empty());
        if let Ok(window) = &mut *window {
            piece.wants_ack = window.handle_sent(now(), piece.encoded_len());
        }
        piece
    }
}

fn now() -> Duration {
    window_time(Instant::now().into_std())
}

impl Page {
    /// The first entry always fits. A request is cut only if it is alone and does not.
    fn take_front(&mut self, bytes_max: usize) -> SubscribeResponse {
        let mut bytes = 0;
        let fitting = self.entries.iter().take_while(|entry| {
            bytes += entry.encoded_len();
            bytes <= bytes_max
        });
        let count = fitting.count().max(1).min(self.entries.len());
        let entries = self.entries.drain(..sendable(self.entries.range(..count))).collect();
        let position = match self.entries.front() {
            Some(unsent) if self.part == Part::Tail => unsent.position - 1,
            _ => self.position,
        };
        SubscribeResponse { part: self.part.into(), entries, position, ..SubscribeResponse::default() }
    }
}

impl Shared {
    async fn read_acks(self: Arc<Self>, mut acks: Streaming<SubscribePacedRequest>) {
        loop {
            let ack = acks.message().await;
            let mut state = self.window.lock();
            let Ok(window) = &mut *state else { return };
            let handled = match ack {
                Ok(Some(SubscribePacedRequest { subscribe: None })) => {
                    window.handle_ack(now()).map_err(|unwanted| errors::invalid(unwanted.to_string()))
                }
                Ok(Some(_)) => Err(errors::invalid("only the first message may have `subscribe`")),
                Ok(None) => {
                    Err(errors::invalid("keep the stream open for acknowledgements, or call `Subscribe`"))
                }
                Err(status) => Err(status.into()),
            };
            self.changed.notify_one();
            if let Err(error) = handled {
                return *state = Err(error);
            }
        }
    }
}
