//! Keeps a subscription from building a queue, in the network or in its socket.
//!
//! A subscriber shares its link with appends, their answers and the replicas' datagrams. Left to TCP, it would fill
//! the link's queue and then the socket's buffer, and they would all wait behind it. So the subscriber acknowledges
//! the responses that ask it to, and the server keeps the unacknowledged bytes within a [`DelayWindow`]. What does
//! not fit stays in the log, and the subscriber lags. Over QUIC, a [`DelayWindow`] is the connection's congestion window.
//!
//! This crate does no I/O and reads no clock: `now` is on the clock that all windows share. The server and the simulator
//! drive a [`FeedWindow`] alike:
//!
//! 1. Wait until [`FeedWindow::next_send`].
//! 2. Send a response with up to [`FeedWindow::response_bytes`] of entries, or with one entry if that is larger.
//!    [`FeedWindow::handle_sent`] says whether it asks for an acknowledgement.
//! 3. Call [`FeedWindow::handle_ack`] as soon as an acknowledgement arrives.

pub mod limits;
mod window;

use std::collections::VecDeque;
use std::time::Duration;

use crate::limits::*;
pub use crate::window::DelayWindow;

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("acknowledge only the responses that have `wants_ack` set, and each of them once")]
pub struct UnwantedAck;

/// The server's flow control for one subscription.
pub struct FeedWindow {
    window: DelayWindow,
    is_local: bool,
    /// The responses that asked for an acknowledgement and have had none, oldest first.
    awaited: VecDeque<Awaited>,
    /// Sent and not yet acknowledged.
    in_flight_bytes: u64,
    /// Sent since the last response that asked for an acknowledgement.
    unasked_bytes: u64,
    asked_at: Option<Duration>,
    /// Smoothed. `None` until the first acknowledgement.
    round_trip: Option<Duration>,
    /// When the bytes sent so far would all have left, at the pacing rate.
    paced_until: Duration,
}

struct Awaited {
    sent_at: Duration,
    /// The size of this response, and of the earlier ones that asked for no acknowledgement.
    bytes: u64,
}

impl Default for FeedWindow {
    fn default() -> Self {
        FeedWindow {
            window: DelayWindow::over_tcp(),
            is_local: false,
            awaited: VecDeque::new(),
            in_flight_bytes: 0,
            unasked_bytes: 0,
            asked_at: None,
            round_trip: None,
            paced_until: Duration::ZERO,
        }
    }
}

impl FeedWindow {
    /// Within a site, a late acknowledgement means a busy subscriber and not a queue. The window is then fixed, and only
    /// bounds what a subscriber that has stopped reading is sent.
    pub fn set_local(&mut self, is_local: bool) {
        self.is_local = is_local;
    }

    fn window_bytes(&self) -> u64 {
        if self.is_local { LOCAL_WINDOW_BYTES } else { self.window.bytes() }
    }

    /// The earliest time for the next response, or `None` if it must wait for an acknowledgement.
    pub fn next_send(&self) -> Option<Duration> {
        // If the window has shrunk below what was sent without asking, only another response can ask.
        let has_room = self.in_flight_bytes < self.window_bytes() || self.awaited.is_empty();
        has_room.then(|| self.paced_until.saturating_sub(BURST_TIME))
    }

    /// How many bytes of entries the next response may hold.
    pub fn response_bytes(&self) -> usize {
        let room = self.window_bytes().saturating_sub(self.in_flight_bytes);
        if self.is_local {
            return (room as usize).clamp(RESPONSE_BYTES_MIN, LOCAL_RESPONSE_BYTES);
        }
        let burst = self.bytes_per_s().map_or(0.0, |rate| rate * BURST_TIME.as_secs_f64()) as u64;
        (burst.min(room) as usize).clamp(RESPONSE_BYTES_MIN, SUBSCRIPTION_BYTES_MAX)
    }

    /// A response of this size is being sent. Returns whether it must ask for an acknowledgement.
    pub fn handle_sent(&mut self, now: Duration, bytes: usize) -> bool {
        self.in_flight_bytes += bytes as u64;
        self.unasked_bytes += bytes as u64;
        if let Some(rate) = self.bytes_per_s() {
            // An entry that is larger than the window waits for its acknowledgement, and no longer.
            let seconds = (bytes as u64).min(self.window.bytes()) as f64 / rate;
            self.paced_until = self.paced_until.max(now) + Duration::from_secs_f64(seconds);
        }
        let wants_ack = self.wants_ack(now);
        if wants_ack {
            self.awaited.push_back(Awaited { sent_at: now, bytes: std::mem::take(&mut self.unasked_bytes) });
            self.asked_at = Some(now);
        }
        wants_ack
    }

    /// The subscriber has received the oldest response that asked and was not yet acknowledged.
    pub fn handle_ack(&mut self, now: Duration) -> Result<(), UnwantedAck> {
        let Awaited { sent_at, bytes } = self.awaited.pop_front().ok_or(UnwantedAck)?;
        self.in_flight_bytes -= bytes;
        if self.is_local {
            return Ok(());
        }
        self.window.handle_ack(sent_at, bytes);
        self.window.handle_end_of_acks(now, self.in_flight_bytes);
        let sample = now.saturating_sub(sent_at);
        self.round_trip = Some(self.round_trip.map_or(sample, |smoothed| (smoothed * 3 + sample) / 4));
        Ok(())
    }

    /// The window steers by about eight delays in a round trip. A short round trip makes do with two.
    fn wants_ack(&self, now: Duration) -> bool {
        if self.is_local {
            return self.unasked_bytes >= LOCAL_WINDOW_BYTES / 3;
        }
        let Some(asked_at) = self.asked_at else { return true };
        let share = if now >= asked_at + ACK_SPACING { 16 } else { 2 };
        self.unasked_bytes >= self.window.bytes() / share
    }

    /// The pacing rate. Without one, a slot's entries would leave in a burst as large as the window.
    fn bytes_per_s(&self) -> Option<f64> {
        let round_trip = self.round_trip.filter(|_| !self.is_local)?.max(Duration::from_micros(1));
        Some(PACING_GAIN * self.window.bytes() as f64 / round_trip.as_secs_f64())
    }
}
