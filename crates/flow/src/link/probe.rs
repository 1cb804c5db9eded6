//! Measures a new link once, so that the first overload need not overflow it to find its rate.
//!
//! The sender sends a *train* of padding all at once. The narrowest wire on the way spaces its packets out, so the
//! receiver sees them arrive at that wire's rate. Jitter blurs a short train, so each is longer than the one before, until one takes long enough to arrive.

use std::time::Duration;

/// The first train takes 85 ms at 3 Mbit/s, and so fits an ordinary queue. The last resolves 200 Mbit/s.
const TRAIN_BYTES: [usize; 3] = [32 << 10, 128 << 10, 384 << 10];
const SPAN_MICROS_MIN: u32 = 15_000;
/// A train that arrives within the first of these shows only jitter, and counts as having taken the second.
const BLURRED_MICROS: [u32; 2] = [8_000, 1_500];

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
    began: Option<Duration>,
}

impl Trains {
    pub fn handle_padding(&mut self, arrived_at: Duration, stamp: u32, bytes: usize) {
        match self.began.filter(|_| stamp == self.latest.stamp) {
            None => (self.latest, self.began) = (Train { stamp, bytes: 0, micros: 0 }, Some(arrived_at)),
            Some(began) => {
                self.latest.bytes = self.latest.bytes.saturating_add(bytes as u32);
                self.latest.micros = arrived_at.saturating_sub(began).as_micros() as u32;
            }
        }
    }

    pub fn latest(&self) -> Train {
        self.latest
    }
}

/// The sender's end.
#[derive(Default)]
pub struct Probe {
    trains_sent: usize,
    state: State,
}

#[derive(Clone, Copy, Default, PartialEq)]
enum State {
    /// Nobody has reported yet.
    #[default]
    Unheard,
    Due,
    Sent {
        stamp: u32,
    },
    Done,
}

impl Probe {
    /// How much padding to send now, in datagrams with this stamp.
    pub fn poll_train(&mut self, stamp: u32) -> usize {
        if self.state != State::Due {
            return 0;
        }
        (self.state, self.trains_sent) = (State::Sent { stamp }, self.trains_sent + 1);
        TRAIN_BYTES[self.trains_sent - 1]
    }

    /// Takes a report that goes up to the packet with the stamp `newest`. Returns the link's rate, once it is known.
    pub fn handle_report(&mut self, newest: u32, train: Train) -> Option<f64> {
        match self.state {
            State::Unheard => self.state = State::Due,
            State::Sent { stamp } if newest.wrapping_sub(stamp) as i32 > 0 => {
                let has_arrived = train.stamp == stamp && train.bytes > 0;
                let is_last =
                    self.trains_sent == TRAIN_BYTES.len() || (has_arrived && train.micros >= SPAN_MICROS_MIN);
                self.state = if is_last { State::Done } else { State::Due };
                let seconds = f64::from(if train.micros < BLURRED_MICROS[0] {
                    BLURRED_MICROS[1]
                } else {
                    train.micros
                }) / 1e6;
                return (is_last && has_arrived).then(|| f64::from(train.bytes) / seconds);
            }
            State::Due | State::Sent { .. } | State::Done => {}
        }
        None
    }
}
