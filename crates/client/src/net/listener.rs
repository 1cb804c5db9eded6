//! Hands one pipeline's responses to the driver.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use tokio::sync::oneshot;
use tonic::Status;

use super::fragments::Fragments;
use super::history::History;
use super::inbox::Inbox;
use super::input::Input;
use super::splice::{Consumer, Pipe, Received};

/// Once this is dropped nothing more is sent or delivered, or the router would take it for a response of the next connection.
pub struct Listener {
    pipe: Pipe,
    failure: oneshot::Receiver<Status>,
}

impl Listener {
    /// `is_serving` follows what the replica says of itself.
    pub fn start(
        replica: usize,
        pipe: Pipe,
        history: History,
        is_serving: Arc<AtomicBool>,
        driver: Inbox,
    ) -> Self {
        let (to, failure) = oneshot::channel();
        pipe.set_consumer(Box::new(Reader {
            replica,
            fragments: Fragments::default(),
            history,
            is_serving,
            was_serving: None,
            inputs: Vec::new(),
            driver,
            error: None,
            failure: Some(to),
        }));
        Self { pipe, failure }
    }

    /// Waits for a response that cannot be accepted.
    pub async fn failed(mut self) -> Status {
        (&mut self.failure).await.unwrap_or_else(|_| Status::cancelled("its responses are no longer read"))
    }
}

impl Drop for Listener {
    fn drop(&mut self) {
        self.pipe.close();
    }
}

struct Reader {
    replica: usize,
    fragments: Fragments,
    history: History,
    is_serving: Arc<AtomicBool>,
    was_serving: Option<bool>,
    inputs: Vec<Input>,
    driver: Inbox,
    error: Option<Status>,
    failure: Option<oneshot::Sender<Status>>,
}

impl Reader {
    fn take(&mut self, received: Received) -> Result<(), Status> {
        let mut response = received?;
        if let Some(fragment) = &response.fragment {
            self.inputs.push(Input::Fragment(self.replica));
            let Some(whole) = self.fragments.push(fragment, response.is_last_fragment)? else {
                return Ok(());
            };
            response = whole;
        }
        self.history.admit(response.mark)?;
        self.history.handle_gaps(&response.lost);
        if let Some(heartbeat) = response.pulse.filter(|it| Some(it.serving) != self.was_serving) {
            self.was_serving = Some(heartbeat.serving);
            self.is_serving.store(heartbeat.serving, Relaxed);
        }
        self.inputs.push(Input::Response { replica: self.replica, response });
        Ok(())
    }
}

impl Consumer for Reader {
    fn handle(&mut self, received: Received) -> bool {
        self.error = self.take(received).err();
        self.error.is_none()
    }

    fn finish(&mut self) {
        // One turn for all that has come. After a stall of ours, the first response alone would make the replica seem late.
        if !self.inputs.is_empty() {
            self.driver.deliver_all(&mut self.inputs);
        }
        if let Some(error) = self.error.take() {
            self.failure.take().map(|to| to.send(error));
        }
    }
}
