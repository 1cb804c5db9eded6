//! One `SubscribePaced` call, which a task reads and acknowledges while its user is busy. Over QUIC it is a plain
//! `Subscribe`, because QUIC's own window does the pacing there. It times packets, where these acknowledgements would take
//! the wait for a resent packet for a queue.
//!
//! The replica takes a late acknowledgement for a queue in the network, and slows down. So the task reads ahead, and
//! only a user that stays slower than the log holds it up. What arrives meanwhile is merged, so that a user who pays
//! for each event, by syncing a disk for example, gets larger events and not more of them.
//!
//! What the [`Assembly`] holds back is lost with the call, so no user sees part of a request.

use std::{convert::Infallible, sync::Arc, time::Duration};

use parking_lot::Mutex;
use quorumline_api::limits::HEARTBEAT_INTERVAL;
use quorumline_api::{
    Code, Error, SubscribePacedRequest, SubscribeRequest, SubscribeResponse, subscribe_response::Part,
};
use tokio::{
    sync::mpsc,
    time::{Instant, sleep},
};
use tokio_stream::{StreamExt, wrappers::ReceiverStream};
use tonic::{Streaming, transport::Channel};

use super::assembly::{Assembly, bytes_of, merge};
use super::driver::Handle;
use super::fragments::Fragments;
use super::inbox::Inbox;
use super::input::Input;
use super::link;
use super::packs::unpack_entries;
use crate::limits::{DATING_SPAN, READ_AHEAD_BYTES, REDATING_DELAY};
use crate::moment::Moment;
use crate::pauses::counted_steps;
use crate::routing::Transit;

/// A replica asks for at most a few dozen before it waits for one.
const UNSENT_ACKS_MAX: usize = 64;

type Received = Result<SubscribeResponse, Error>;
/// With the moment at which the node made it.
type Dated = Result<(SubscribeResponse, Moment), Error>;

/// Dropping it ends the call.
pub struct Feed {
    received: mpsc::Receiver<Dated>,
    /// When the node made the response that was last taken.
    pub made_at: Moment,
    progress: Arc<Mutex<Progress>>,
}

/// Where a subscription's entries come from.
#[derive(Clone, Copy, Debug)]
pub struct FedBy {
    /// An index into [`Config::addresses`].
    pub address: usize,
    pub is_quic: bool,
}

/// What has come of the next response.
#[derive(Clone, Copy, Default)]
pub struct Progress {
    /// When the latest piece came, while a request is arriving in pieces.
    pub piece_at: Option<Duration>,
    pub transit: Transit,
}

/// Reads whole responses, and tells the cursor and the router about their fragments.
struct Reader {
    source: FedBy,
    fragments: Fragments,
    progress: Arc<Mutex<Progress>>,
    driver: Inbox,
    /// The router's times count from here.
    began: Instant,
    report_due: Duration,
}

impl Reader {
    /// Dropping the future loses nothing.
    async fn receive(&mut self, responses: &mut Streaming<SubscribeResponse>) -> Received {
        let whole = loop {
            let response = responses.message().await?.ok_or_else(stopping)?;
            let Some(fragment) = &response.fragment else { break response };
            let now = self.began.elapsed();
            self.progress.lock().transit.handle_fragment(now);
            if !self.source.is_quic && now >= self.report_due {
                self.report_due = now + HEARTBEAT_INTERVAL;
                self.driver.hint(Input::FeedFragment(self.source.address));
            }
            if let Some(whole) = self.fragments.push(fragment, response.is_last_fragment)? {
                break whole;
            }
        };
        self.progress.lock().transit.handle_whole(self.began.elapsed());
        unpack_entries(whole)
    }
}

impl Feed {
    /// Opens the call after `pause`.
    pub fn open(
        driver: &Handle,
        source: FedBy,
        channel: Channel,
        request: SubscribeRequest,
        pause: Duration,
    ) -> Self {
        let (user, received) = mpsc::channel(1);
        let feed = Self { received, made_at: Moment::now(), progress: Arc::default() };
        let reader = Reader {
            source,
            fragments: Fragments::default(),
            progress: feed.progress.clone(),
            driver: driver.inputs.clone(),
            began: driver.began,
            report_due: Duration::ZERO,
        };
        tokio::spawn(async move {
            tokio::select! {
                Err(error) = run(channel, reader, request, pause, &user) => drop(user.send(Err(error)).await),
                () = user.closed() => {}
            }
        });
        feed
    }

    pub fn progress(&self) -> Progress {
        *self.progress.lock()
    }

    /// Dropping the future loses nothing.
    pub async fn next(&mut self) -> Received {
        let response;
        (response, self.made_at) = self.received.recv().await.unwrap_or_else(|| Err(stopping()))?;
        Ok(response)
    }
}

async fn run(
    channel: Channel,
    mut reader: Reader,
    request: SubscribeRequest,
    pause: Duration,
    user: &mpsc::Sender<Dated>,
) -> Result<Infallible, Error> {
    if !pause.is_zero() {
        sleep(pause).await;
    }
    let (acks, unsent_acks) = mpsc::channel(UNSENT_ACKS_MAX);
    let (mut log, mut assembly) = (link::log(channel), Assembly::new(&request));
    let (asked_at, steps) = (Moment::now(), counted_steps());
    let opened = if reader.source.is_quic {
        log.subscribe(Fragments::request(request)).await
    } else {
        let first = SubscribePacedRequest { subscribe: Some(request) };
        let requests = tokio_stream::once(first).chain(ReceiverStream::new(unsent_acks));
        log.subscribe_paced(Fragments::request(requests)).await
    };
    let mut responses = opened?.into_inner();
    let (mut held, mut held_bytes) = (None::<SubscribeResponse>, 0);
    let (mut made_at, mut began_late) = (asked_at, None);
    loop {
        let received = tokio::select! {
            biased;
            Ok(room) = user.reserve(), if held.is_some() => {
                room.send(Ok((held.take().expect("it was just seen"), made_at)));
                continue;
            }
            received = reader.receive(&mut responses) => received,
        };
        let can_merge = |held: &SubscribeResponse| {
            // A follower must see the position at which its snapshot began.
            let continues = |next: &SubscribeResponse| {
                next.part == held.part && (held.part() == Part::Tail || next.position == held.position)
            };
            held_bytes < READ_AHEAD_BYTES && received.as_ref().is_ok_and(continues)
        };
        if let Some(held) = held.take_if(|held| !can_merge(held)) {
            let _ = user.send(Ok((held, made_at))).await;
        }
        let response = received?;
        if response.wants_ack {
            let _ = acks.send(SubscribePacedRequest::default()).await;
        }
        let whole = assembly.push(response)?;
        reader.progress.lock().piece_at = assembly.holds_entries().then(|| reader.began.elapsed());
        if let Some(whole) = whole {
            held_bytes = bytes_of(&whole.entries) + if held.is_some() { held_bytes } else { 0 };
            made_at = date(&whole, asked_at);
            let merged = merge(held, whole);
            // If the request was held up, or our wall clock was merely set forward, every response would look that much too old.
            let has_stepped = counted_steps() > steps + HEARTBEAT_INTERVAL;
            let is_in_doubt =
                *began_late.get_or_insert_with(|| made_at.elapsed() > HEARTBEAT_INTERVAL) || has_stepped;
            if Duration::from_millis(merged.clock_ms) > if is_in_doubt { REDATING_DELAY } else { DATING_SPAN }
                && merged.part() == Part::Tail
                && merged.position >= merged.head
            {
                let _ = user.send(Ok((merged, made_at))).await;
                return Err(Error::new(Code::Unavailable, "the stream's age is in doubt"));
            }
            held = Some(merged);
        }
    }
}

/// The earliest that a response can have been made. Its arrival does not tell, since it may have waited in buffers.
/// The node's clock may be a thousandth faster than ours. A follower's feed carries none.
fn date(response: &SubscribeResponse, asked_at: Moment) -> Moment {
    match Duration::from_micros(response.clock_ms.saturating_mul(999)) {
        Duration::ZERO => Moment::now(),
        after => Moment::now().min(asked_at + after.min(asked_at.elapsed())),
    }
}

fn stopping() -> Error {
    Error::new(Code::Unavailable, "the replica is stopping")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_response_of_an_old_stream_is_not_dated_later_than_it_was_made() {
        let (asked_at, on_its_way) = (Moment::now(), Duration::from_millis(200));
        tokio::time::advance(Duration::from_secs(250) + on_its_way).await;
        // The node's clock is right, or nearly a thousandth fast.
        for clock_ms in [250_000, 250_240] {
            assert!(
                date(&SubscribeResponse { clock_ms, ..Default::default() }, asked_at).elapsed() >= on_its_way
            );
        }
    }
}
