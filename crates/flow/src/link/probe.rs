//! Measures a new link once, so that the first overload need not overflow it to find its rate.
//!
//! The sender sends a *train* of padding all at once. The narrowest wire on the way spaces its packets out, so the
//! receiver sees them arrive at that wire's rate. Jitter blurs a short train, so each is longer than the one before, until one takes long enough to arrive.

use std::time::Duration;

/// The first train takes 85 ms at 3 Mbit/s, and so fits an ordinary queue. The last resolves 200 Mbit/s.
const TRAIN_BYTES: [usize; 3] = [32 << 10, 128 << 10, 384 << 10];
const SPAN_MICROS_MIN: u32 = 15_000;
/// A train that arrives within the first of these shows only jitter, and counts as having taken the second,
/// which for the longest train is 1 Gbit/s.
const BLURRED_MICROS: [u32; 2] = [8_000, 3_000];

/// A busy processor at either end makes a link seem slow, so a slow link is measured again, and the best counts.
const MEASUREMENTS: usize = 3;
const MEASUREMENT_SPACING: Duration = Duration::from_secs(1);

/// What arrived of the latest train, after its first packet.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Train {
    pub stamp: u32,
    pub bytes: u32,
    pub micros: u32,
}

/// The receiver's end.
#[derive(Default)]
pub struct Trains {
    latest: Train,
    /// When its first packet arrived and its last, and the longest time between two.
    times: Option<[Duration; 3]>,
}

impl Trains {
    pub fn handle_padding(&mut self, arrived_at: Duration, stamp: u32, bytes: usize) {
        let Some([first, last, gap]) = self.times.as_mut().filter(|_| stamp == self.latest.stamp) else {
            (self.latest, self.times) =
                (Train { stamp, bytes: 0, micros: 0 }, Some([arrived_at, arrived_at, Duration::ZERO]));
            return;
        };
        (*gap, *last) = (arrived_at.saturating_sub(*last).max(*gap), arrived_at);
        // A wire spaces packets evenly, so a gap that makes up most of the time is a stall of ours.
        let span = last.saturating_sub(*first);
        let is_stall = *gap > span / 2 && self.latest.bytes as usize > 4 * bytes;
        self.latest.micros = (if is_stall { span.saturating_sub(*gap) } else { span }).as_micros() as u32;
        self.latest.bytes = self.latest.bytes.saturating_add(bytes as u32);
    }

    pub fn latest(&self) -> Train {
        self.latest
    }
}

/// The sender's end.
#[derive(Default)]
pub struct Probe {
    /// Which of the sizes the next train has.
    size: usize,
    measurements: usize,
    best_bytes_per_s: f64,
    state: State,
}

#[derive(Clone, Copy, Default, PartialEq)]
enum State {
    /// Nobody has reported yet.
    #[default]
    Unheard,
    Due {
        from: Duration,
    },
    Sent {
        stamp: u32,
    },
    Done,
}

impl Probe {
    /// How much padding to send now, in datagrams with this stamp.
    pub fn poll_train(&mut self, now: Duration, stamp: u32) -> usize {
        if !matches!(self.state, State::Due { from } if from <= now) {
            return 0;
        }
        self.state = State::Sent { stamp };
        TRAIN_BYTES[self.size]
    }

    /// Takes a report that goes up to the packet with the stamp `newest`. Returns the link's rate, if it has just
    /// been measured as higher than before.
    pub fn handle_report(&mut self, now: Duration, newest: u32, train: Train) -> Option<f64> {
        let stamp = match self.state {
            State::Sent { stamp } if newest.wrapping_sub(stamp) as i32 > 0 => stamp,
            State::Unheard => {
                self.state = State::Due { from: now };
                return None;
            }
            State::Due { .. } | State::Sent { .. } | State::Done => return None,
        };
        let train = if train.stamp == stamp { train } else { Train::default() };
        if train.bytes > 0 && train.micros < SPAN_MICROS_MIN && self.size + 1 < TRAIN_BYTES.len() {
            (self.size, self.state) = (self.size + 1, State::Due { from: now });
            return None;
        }
        let is_blurred = train.bytes > 0 && train.micros < BLURRED_MICROS[0];
        self.measurements += 1;
        let is_last = is_blurred || self.measurements == MEASUREMENTS;
        self.state = if is_last { State::Done } else { State::Due { from: now + MEASUREMENT_SPACING } };
        let micros = if is_blurred { BLURRED_MICROS[1] } else { train.micros.max(1) };
        let bytes_per_s = f64::from(train.bytes) / f64::from(micros) * 1e6;
        (bytes_per_s > self.best_bytes_per_s).then(|| {
            self.best_bytes_per_s = bytes_per_s;
            bytes_per_s
        })
    }
}
