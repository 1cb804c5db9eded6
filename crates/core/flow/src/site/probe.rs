//! Measures new links and their uplink, so that the first overload need not overflow them to find their rates.
//!
//! We send a *train* of padding on every link at once. The narrowest wire on a link's way spaces its packets out,
//! so the receiver sees them arrive at that wire's rate. And whatever order the trains left in, if some of them
//! have got through within a time `t`, the uplink carries at least their bytes in `t`. Jitter blurs short trains,
//! so each round's are as long as the uplink has shown that it can take.

use std::time::Duration;

use crate::link::Train;

/// The first train takes 85 ms at 3 Mbit/s, and so fits an ordinary queue. The last resolves 200 Mbit/s.
const TRAIN_BYTES: [usize; 3] = [32 << 10, 128 << 10, 384 << 10];
/// A round that ends sooner than this is not timed exactly, and the next may be four times as long.
const SPAN_MIN_S: f64 = 0.015;
/// A train that arrives within the first time is too fast to measure, and counts as having taken the second. For the
/// longest train that gives 1 Gbit/s.
const BLURRED_S: [f64; 2] = [0.008, 0.003];

/// A busy processor at either end makes a wire seem slow, so a slow one is measured again, and the best counts.
const MEASUREMENTS: usize = 3;
const MEASUREMENT_SPACING: Duration = Duration::from_secs(1);

/// A link's rate, as trains of one size have shown it. Those of a larger size are more exact, and so compare as better.
#[derive(Clone, Copy, Debug, Default, PartialEq, PartialOrd)]
pub struct Measured {
    size: usize,
    pub bytes_per_s: f64,
}

#[derive(Default)]
pub struct Probe {
    /// The most that the uplink has shown.
    uplink_bytes_per_s: f64,
    /// How many measurements are left, and whether the next should follow the last at once.
    measurements: usize,
    is_urgent: bool,
    is_settled: bool,
    /// The size of train that it takes to time a round.
    size: usize,
    round: Option<Round>,
}

struct Round {
    sent_at: Duration,
    stamp: u32,
    size: usize,
    /// On how many links it was sent, and what those have reported, by the time at which each train ended.
    links: usize,
    trains: Vec<Train>,
    /// We have decided what follows it.
    is_judged: bool,
}

impl Round {
    /// A minority of the links may be dead or thin, so we do not wait for them.
    fn has_ended(&self) -> bool {
        self.trains.len() > self.links / 2
    }

    /// Whether a third of the trains took long enough for jitter not to matter.
    fn is_timed(&self) -> bool {
        self.trains.iter().rev().nth(self.trains.len() / 3).is_some_and(|train| end_s(train) >= SPAN_MIN_S)
    }

    fn is_longest(&self) -> bool {
        self.size + 1 == TRAIN_BYTES.len()
    }

    /// Whether most of this train arrived, in too short a time to measure.
    fn is_blurred(&self, train: &Train, seconds: f64) -> bool {
        seconds < BLURRED_S[0] && train.bytes as usize > TRAIN_BYTES[self.size] / 2
    }

    /// Whether even the longest trains cannot time the uplink.
    fn is_too_fast(&self) -> bool {
        self.is_longest()
            && self.has_ended()
            && self.trains.iter().all(|train| self.is_blurred(train, end_s(train)))
    }

    /// The most that the uplink has carried up to the end of any train.
    fn uplink_bytes_per_s(&self) -> f64 {
        // If most of each train is lost or still on its way, the few packets that came at once say nothing.
        if self.trains.iter().all(|train| self.measure(train).is_none()) {
            return 0.0;
        }
        let seconds_min = if self.is_longest() { BLURRED_S[0] } else { SPAN_MIN_S };
        let mut bytes = 0.0;
        let rates = self.trains.iter().map(|train| {
            bytes += f64::from(train.bytes);
            bytes / if self.is_too_fast() { BLURRED_S[1] } else { end_s(train).max(seconds_min) }
        });
        rates.fold(self.bytes_per_s_before_last(), f64::max)
    }

    /// The rate at which the other trains left while the last waited for them. A train's end understates the uplink's rate
    /// if its own link is slower. Its start overstates it when jitter is kind, so we take a time a quarter of the way between.
    fn bytes_per_s_before_last(&self) -> f64 {
        let Some(last) = self.trains.iter().max_by_key(|train| train.wait_micros) else { return 0.0 };
        let bytes =
            self.trains.iter().map(|train| f64::from(train.bytes)).sum::<f64>() - f64::from(last.bytes);
        let seconds = f64::from(last.wait_micros) / 1e6;
        if seconds < SPAN_MIN_S { 0.0 } else { bytes / (seconds + f64::from(last.micros) / 1e6 / 4.0) }
    }

    /// What a train says of its own link. One that was short and mostly lost says nothing.
    fn measure(&self, train: &Train) -> Option<Measured> {
        let seconds = f64::from(train.micros) / 1e6;
        let timed = (seconds >= BLURRED_S[0]).then_some(seconds);
        let seconds = timed.or(self.is_blurred(train, seconds).then_some(BLURRED_S[1]))?;
        Some(Measured { size: self.size, bytes_per_s: f64::from(train.bytes) / seconds })
    }
}

impl Probe {
    /// A link has been heard from for the first time.
    pub fn handle_new_link(&mut self) {
        (self.measurements, self.is_urgent, self.is_settled) = (MEASUREMENTS, true, false);
    }

    /// Whether the uplink has been measured with all the links that we know, and with trains that were long enough.
    pub fn is_settled(&self) -> bool {
        self.is_settled
    }

    /// Ends the probing once real traffic fills most of the uplink. Traffic measures the uplink better than padding,
    /// and padding would delay it.
    pub fn handle_busy(&mut self) {
        if self.is_settled {
            self.measurements = 0;
        }
    }

    /// How much padding to send now on each of so many links, in datagrams with this stamp.
    pub fn poll_train(&mut self, now: Duration, stamp: u32, links: usize) -> Option<usize> {
        let is_due =
            |last: &Round| (self.is_urgent && last.has_ended()) || now >= last.sent_at + MEASUREMENT_SPACING;
        if self.measurements == 0 || links == 0 || !self.round.as_ref().is_none_or(is_due) {
            return None;
        }
        let size = self.size.min(fitting_size(links, self.uplink_bytes_per_s));
        (self.round, self.is_urgent) =
            (Some(Round { sent_at: now, stamp, size, links, trains: Vec::new(), is_judged: false }), false);
        self.measurements -= 1;
        Some(TRAIN_BYTES[size])
    }

    /// Takes what a link has made of its train. Returns that link's rate, and the uplink's if it is higher than before.
    pub fn handle_train(&mut self, train: Train) -> (Option<Measured>, Option<f64>) {
        let Some(round) = self.round.as_mut().filter(|round| round.stamp == train.stamp) else {
            return (None, None);
        };
        round.trains.push(train);
        round.trains.sort_by(|a, b| end_s(a).total_cmp(&end_s(b)));
        let before = self.uplink_bytes_per_s;
        self.uplink_bytes_per_s = before.max(round.uplink_bytes_per_s());
        if round.has_ended() && !round.is_judged {
            // Trains that are too short to time show only their own bytes, so it may take all to make longer ones fit.
            let may_grow = !round.is_timed() && !round.is_longest() && round.trains.len() < round.links;
            round.is_judged = true;
            if !round.is_timed() && fitting_size(round.links, self.uplink_bytes_per_s) > round.size {
                (self.size, self.is_urgent, self.is_settled) = (round.size + 1, true, false);
                self.measurements += 1;
            } else if may_grow && self.measurements > 0 {
                round.is_judged = false;
            } else if !self.is_urgent {
                self.is_settled = true;
                self.measurements *= usize::from(!round.is_too_fast());
            }
        }
        (round.measure(&train), Some(self.uplink_bytes_per_s).filter(|rate| *rate > before))
    }
}

/// The largest size whose trains would pass the uplink in about 60 ms, and so fit an ordinary queue.
fn fitting_size(links: usize, uplink_bytes_per_s: f64) -> usize {
    let fits = |bytes: &usize| (bytes * links) as f64 <= 4.5 * SPAN_MIN_S * uplink_bytes_per_s;
    TRAIN_BYTES.iter().rposition(fits).unwrap_or(0)
}

/// How long after it was sent the train's last packet got through.
fn end_s(train: &Train) -> f64 {
    (f64::from(train.wait_micros) + f64::from(train.micros)) / 1e6
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn trains_that_are_mostly_still_on_their_way_do_not_make_the_uplink_seem_thin() {
        let mut probe = Probe::default();
        probe.handle_new_link();
        let bytes = probe.poll_train(Duration::ZERO, 1, 2).unwrap() as u32;
        let train = Train { stamp: 1, bytes: bytes / 10, micros: 1000, wait_micros: 0 };
        assert_eq!([train; 2].map(|train| probe.handle_train(train)), [(None, None); 2]);
    }
}
