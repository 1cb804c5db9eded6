//! Reads one pipeline's responses, and hands them to the driver.
//!
//! It is a task of its own, so that a response does not poll everything that its link waits for.

use std::convert::Infallible;
use std::future::poll_fn;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::task::{Context, Poll, ready};

use parking_lot::Mutex;
use quorumline_api::PipelineResponse;
use tokio::task::JoinSet;
use tokio_stream::Stream;
use tonic::Streaming;

use super::endpoint::AnyError;
use super::fragments::Fragments;
use super::history::History;
use super::inbox::Inbox;
use super::input::Input;

const RESPONSES_A_TURN_MAX: usize = 256;

/// Once this is dropped nothing more is delivered, or the router would take it for a response of the next connection.
pub struct Listener {
    driver: Arc<Mutex<Option<Inbox>>>,
    task: JoinSet<AnyError>,
}

impl Listener {
    pub fn spawn(mut reader: Reader, driver: Inbox) -> Self {
        let (driver, mut task) = (Arc::new(Mutex::new(Some(driver))), JoinSet::new());
        let (inbox, mut inputs) = (driver.clone(), Vec::new());
        task.spawn(poll_fn(move |context| {
            let ended = reader.poll_all(context, &mut inputs);
            // One turn for all that has come. After a stall of ours, the first response alone would make the replica seem late.
            if let Some(inbox) = inbox.lock().as_ref().filter(|_| !inputs.is_empty()) {
                inbox.deliver_all(inputs.drain(..));
            }
            ended.map(|Err(error)| error)
        }));
        Self { driver, task }
    }

    pub async fn ended(mut self) -> AnyError {
        self.task.join_next().await.expect("it has one task").unwrap_or_else(Into::into)
    }
}

impl Drop for Listener {
    fn drop(&mut self) {
        self.driver.lock().take();
    }
}

pub struct Reader {
    pub replica: usize,
    pub responses: Streaming<PipelineResponse>,
    pub fragments: Fragments,
    pub history: History,
    /// Follows what the replica says of itself.
    pub is_serving: Arc<AtomicBool>,
}

impl Reader {
    fn poll_all(
        &mut self,
        context: &mut Context<'_>,
        inputs: &mut Vec<Input>,
    ) -> Poll<Result<Infallible, AnyError>> {
        for _ in 0..RESPONSES_A_TURN_MAX {
            let response = ready!(Pin::new(&mut self.responses).poll_next(context));
            let mut response = response.ok_or("it closed the connection")??;
            if let Some(fragment) = &response.fragment {
                inputs.push(Input::Fragment(self.replica));
                let Some(whole) = self.fragments.push(fragment, response.is_last_fragment)? else { continue };
                response = whole;
            }
            self.history.admit(response.mark).map_err(tonic::Status::from)?;
            self.history.handle_gaps(&response.lost);
            response.pulse.inspect(|heartbeat| self.is_serving.store(heartbeat.serving, Relaxed));
            inputs.push(Input::Response { replica: self.replica, response });
        }
        context.waker().wake_by_ref();
        Poll::Pending
    }
}
