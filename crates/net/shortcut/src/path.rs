//! How much may be sent over UDP, and when to stop using it.
//!
//! The window ignores random loss, which is the point. These rules keep it from feeding an overload:
//!
//! - While the round trip shows a queue, the window does not grow, no parity is sent, and a loss halves the window.
//! - A circuit breaker (RFC 8084) trips on silence, or when too many losses go unrepaired, as behind a policer. TCP and its
//!   congestion control then carry everything, for a time that doubles with each trip.
//! - The share of parity never depends on the loss.

use std::time::Duration;

use crate::limits::*;

pub struct Path {
    /// A datagram has gone there and back since the breaker's pause ended.
    is_open: bool,
    paused_until: Duration,
    pause: Duration,
    /// The losses that the breaker still allows, times [`PACKETS_PER_LOSS`].
    allowance: u32,
    window_bytes: u64,
    /// The window neither grows nor halves before this time.
    recovering_until: Duration,
    paced_until: Duration,
    round_trip: Duration,
    latest_round_trip: Duration,
    /// Of the period before, and of the present one, which ends at the given time.
    least_round_trips: ([Duration; 2], Duration),
}

const ALLOWANCE_AT_FIRST: u32 = LOSSES_SAVED_MAX / 2 * PACKETS_PER_LOSS;

impl Path {
    pub fn new() -> Self {
        Self {
            is_open: false,
            paused_until: Duration::ZERO,
            pause: Duration::ZERO,
            allowance: ALLOWANCE_AT_FIRST,
            window_bytes: WINDOW_BYTES_AT_FIRST,
            recovering_until: Duration::ZERO,
            paced_until: Duration::ZERO,
            round_trip: ROUND_TRIP_MAX,
            latest_round_trip: ROUND_TRIP_MAX,
            least_round_trips: ([ROUND_TRIP_MAX; 2], Duration::ZERO),
        }
    }

    pub fn is_open(&self) -> bool {
        self.is_open
    }

    pub fn paused_until(&self) -> Duration {
        self.paused_until
    }

    pub fn window_bytes(&self) -> u64 {
        self.window_bytes
    }

    /// When to ask for an acknowledgement that has not come.
    pub fn ping_delay(&self) -> Duration {
        self.round_trip * 5 / 4 + ACK_DELAY
    }

    /// When to give up on one. It leaves time for the answer to a ping.
    pub fn silence_max(&self) -> Duration {
        2 * self.ping_delay() + LOSS_DELAY
    }

    pub fn has_queue(&self) -> bool {
        let least = self.least_round_trips.0[0].min(self.least_round_trips.0[1]);
        self.round_trip.min(self.latest_round_trip) > least + QUEUE_DELAY_MIN.max(least / 4)
    }

    pub fn handle_round_trip(&mut self, now: Duration, sent_at: Duration, sample: Duration) {
        if sample > ROUND_TRIP_MAX {
            return;
        }
        let is_first = !self.is_open;
        self.round_trip =
            if is_first { sample } else { ((3 * self.round_trip + sample) / 4).min(2 * sample) };
        self.latest_round_trip = sample;
        let ([before, present], ends_at) = &mut self.least_round_trips;
        if now >= *ends_at {
            (*before, *present, *ends_at) = (*present, sample, now + LEAST_ROUND_TRIP_MEMORY);
        }
        *present = sample.min(*present);
        self.is_open |= sent_at >= self.paused_until;
    }

    /// The pacing rate is two windows in a round trip.
    fn time_for(&self, bytes: u64) -> Duration {
        self.round_trip.mul_f64(bytes as f64 / (2 * self.window_bytes) as f64)
    }

    pub fn next_send(&self) -> Duration {
        self.paced_until.saturating_sub(self.time_for(BURST_BYTES))
    }

    pub fn handle_sent(&mut self, now: Duration, bytes: u64) {
        if now > self.paced_until + HURRY_TIME {
            self.window_bytes = self.window_bytes.min(WINDOW_BYTES_AT_FIRST);
        }
        self.paced_until = self.paced_until.max(now) + self.time_for(bytes);
        self.allowance = (self.allowance + 1).min(LOSSES_SAVED_MAX * PACKETS_PER_LOSS);
    }

    /// The window doubles in a round trip, until it is three times what is used. The spare lets calls go on while a gap is resent.
    pub fn handle_acknowledged(&mut self, now: Duration, bytes: u64, in_flight_bytes: u64) {
        if self.is_open && now >= self.recovering_until && !self.has_queue() {
            let useful = (3 * in_flight_bytes).clamp(self.window_bytes, WINDOW_BYTES_MAX);
            self.window_bytes = useful.min(self.window_bytes + bytes);
        }
    }

    /// A packet was lost, and parity did not repair it.
    pub fn handle_loss(&mut self, now: Duration, is_repeat: bool) {
        if now >= self.recovering_until {
            self.recovering_until = now + self.ping_delay();
            if self.has_queue() {
                self.halve();
            }
        }
        match self.allowance.checked_sub(PACKETS_PER_LOSS * if is_repeat { REPEATED_LOSS_WEIGHT } else { 1 })
        {
            Some(left) if self.is_open => self.allowance = left,
            _ => self.trip(now),
        }
    }

    pub fn trip(&mut self, now: Duration) {
        if std::mem::take(&mut self.is_open) {
            let has_worked = now > self.paused_until + PAUSE_MAX;
            self.pause = if has_worked { PAUSE_MIN } else { (2 * self.pause).clamp(PAUSE_MIN, PAUSE_MAX) };
            (self.paused_until, self.allowance) = (now + self.pause, ALLOWANCE_AT_FIRST);
            self.halve();
        }
    }

    fn halve(&mut self) {
        self.window_bytes = WINDOW_BYTES_MIN.max(self.window_bytes / 2);
    }
}
