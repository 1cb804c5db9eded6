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
use super::link;
use crate::limits::{READ_AHEAD_BYTES, REDATING_DELAY};
use crate::moment::Moment;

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
    piece_at: Arc<Mutex<Option<Instant>>>,
}

impl Feed {
    /// Opens the call after `pause`.
    pub fn open(channel: Channel, is_quic: bool, request: SubscribeRequest, pause: Duration) -> Self {
        let (user, received) = mpsc::channel(1);
        let feed = Self { received, made_at: Moment::now(), piece_at: Arc::default() };
        let piece_at = feed.piece_at.clone();
        tokio::spawn(async move {
            tokio::select! {
                Err(error) = run(channel, is_quic, request, pause, &user, &piece_at) => drop(user.send(Err(error)).await),
                () = user.closed() => {}
            }
        });
        feed
    }

    /// When the latest piece came, while a request is arriving in pieces.
    pub fn piece_at(&self) -> Option<Instant> {
        *self.piece_at.lock()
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
    is_quic: bool,
    request: SubscribeRequest,
    pause: Duration,
    user: &mpsc::Sender<Dated>,
    piece_at: &Mutex<Option<Instant>>,
) -> Result<Infallible, Error> {
    if !pause.is_zero() {
        sleep(pause).await;
    }
    let (acks, unsent_acks) = mpsc::channel(UNSENT_ACKS_MAX);
    let (mut log, mut assembly) = (link::log(channel), Assembly::new(&request));
    let asked_at = Moment::now();
    let opened = if is_quic {
        log.subscribe(request).await
    } else {
        let first = SubscribePacedRequest { subscribe: Some(request) };
        log.subscribe_paced(tokio_stream::once(first).chain(ReceiverStream::new(unsent_acks))).await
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
            received = receive(&mut responses) => received,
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
        *piece_at.lock() = assembly.holds_entries().then(Instant::now);
        if let Some(whole) = whole {
            held_bytes = bytes_of(&whole.entries) + if held.is_some() { held_bytes } else { 0 };
            made_at = date(&whole, asked_at);
            let merged = merge(held, whole);
            // If it was the request that was held up, every response would look that much too old.
            if *began_late.get_or_insert_with(|| made_at.elapsed() > HEARTBEAT_INTERVAL)
                && Duration::from_millis(merged.clock_ms) > REDATING_DELAY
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
/// The node's clock may be a thousandth slower than ours, and release 0.2.0 sends none.
fn date(response: &SubscribeResponse, asked_at: Moment) -> Moment {
    match Duration::from_micros(response.clock_ms.saturating_mul(1001)) {
        Duration::ZERO => Moment::now(),
        after => Moment::now().min(asked_at + after.min(asked_at.elapsed())),
    }
}

async fn receive(responses: &mut Streaming<SubscribeResponse>) -> Received {
    responses.message().await?.ok_or_else(stopping)
}

fn stopping() -> Error {
    Error::new(Code::Unavailable, "the replica is stopping")
}
