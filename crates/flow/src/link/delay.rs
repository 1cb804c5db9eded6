//! The receiver's measure of the queue on a link, from the time at which each datagram was sent.
//!
//! The two clocks differ by an unknown offset, so only changes in the one-way delay mean anything. A queue
//! grows by at most one packet's time from each packet to the next. A greater leap is a new path or a stall,
//! and is left out. Each report gives the least delay since the last one, which neither jitter nor a short
//! burst can raise: it is the *standing* queue of CoDel (RFC 8289).

use std::time::Duration;

/// A full packet takes this long at 0.5 Mbit/s.
const LEAP_MICROS: i64 = 25_000;

#[derive(Default)]
pub struct Delay {
    /// The stamp of the newest datagram, and when it arrived.
    newest: Option<(u32, Duration)>,
    micros: i64,
    least_micros: Option<i64>,
}

impl Delay {
    /// Returns false if a later datagram has overtaken this one.
    pub fn handle_datagram(&mut self, arrived_at: Duration, stamp: u32) -> bool {
        if let Some((last_stamp, last_arrived_at)) = self.newest {
            let sent_apart = i64::from(stamp.wrapping_sub(last_stamp) as i32);
            let arrived_apart = arrived_at.saturating_sub(last_arrived_at).as_micros() as i64;
            // Stamps wrap, so after a long silence an earlier one may well be new.
            if sent_apart < 0 && arrived_apart < 10 * LEAP_MICROS {
                return false;
            }
            let step = arrived_apart - sent_apart;
            self.micros = self.micros.wrapping_add(if step > LEAP_MICROS { 0 } else { step });
        }
        self.newest = Some((stamp, arrived_at));
        self.least_micros = Some(self.least_micros.map_or(self.micros, |least| least.min(self.micros)));
        true
    }

    /// The least delay since the last call, from an arbitrary zero.
    pub fn take_least_micros(&mut self) -> i64 {
        self.least_micros.take().unwrap_or(self.micros)
    }
}
