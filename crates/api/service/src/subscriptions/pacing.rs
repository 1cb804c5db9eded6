//! Drives a [`FeedWindow`] for a subscriber that sends acknowledgements.
//!
//! A task of its own reads the acknowledgements, so that each is timed when it arrives.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use quorumline_api::{Error, SubscribePacedRequest};
use quorumline_feed::FeedWindow;
use quorumline_port::{Caller, errors};
use quorumline_transport::window_time;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep};
use tokio_util::task::AbortOnDropHandle;
use tonic::Streaming;

pub struct Pacing {
    shared: Arc<Shared>,
    _reading_acks: AbortOnDropHandle<Option<()>>,
}

struct Shared {
    /// Replaced by an error once no more acknowledgements can come.
    window: Mutex<Result<FeedWindow, Error>>,
    changed: Notify,
}

impl Pacing {
    pub fn start(caller: &Caller, acks: Streaming<SubscribePacedRequest>) -> Self {
        let window = Mutex::new(Ok(FeedWindow::default()));
        let shared = Arc::new(Shared { window, changed: Notify::new() });
        Self { _reading_acks: AbortOnDropHandle::new(caller.spawn(shared.clone().read_acks(acks))), shared }
    }

    pub async fn wait_for_room(&self, caller: &Caller) -> Result<(), Error> {
        loop {
            let next_send = {
                let mut window = self.shared.window.lock();
                let window = window.as_mut().map_err(|error| error.clone())?;
                window.set_local(caller.is_local());
                window.next_send()
            };
            match next_send.map(|at| at.saturating_sub(now())) {
                Some(Duration::ZERO) => return Ok(()),
                Some(wait) => sleep(wait).await,
                None => self.shared.changed.notified().await,
            }
        }
    }

    /// How many bytes of entries the next response may hold.
    pub fn response_bytes(&self) -> usize {
        self.shared.window.lock().as_ref().map_or(0, FeedWindow::response_bytes)
    }

    /// Returns whether the response must ask for an acknowledgement.
    pub fn handle_sent(&self, bytes: usize) -> bool {
        self.shared.window.lock().as_mut().is_ok_and(|window| window.handle_sent(now(), bytes))
    }
}

fn now() -> Duration {
    window_time(Instant::now().into_std())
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
