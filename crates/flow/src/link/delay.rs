//! The receiver's measure of the queue on a link, from the time at which each datagram was sent.
//!
//! The two clocks differ by an unknown offset, so only changes in the one-way delay mean anything. A queue
//! usually grows by at most one packet's time from each packet to the next. A greater leap is a new path or a stall, and is
//! left out. But paths seldom change, so a short leap that soon follows another counts: it is a burst of others' packets, a busy
//! host, or one packet on a very thin wire. Left out, it would hide its queue for good. If the delay falls back to near what
//! it was before a long leap, that was a *spike*, and what remains is the queue that the spike's packets have built.
//! Each report gives the least delay since the last one, which neither jitter nor a short
//! burst can raise: it is the *standing* queue of CoDel (RFC 8289).
//!
//! Heavy jitter can raise it after all, when reports have few packets between them. A queue keeps packets in order
//! and jitter does not, so while packets are overtaken by much, the least is taken over a span many times that long.

use std::time::Duration;

/// The delay without a queue creeps up by this much each second, which absorbs the drift of the clocks. A queue that
/// grows more slowly stays unseen.
const CREEP_PER_S: f64 = 0.001;
/// A full packet takes this long at 0.5 Mbit/s.
const LEAP_MICROS: i64 = 25_000;
/// A delay that is within this of what it was before a leap has fallen back, since a queue explains the rest. A longer leap
/// may be a spike that will overflow that queue.
const QUEUE_MICROS_MAX: i64 = 150_000;
/// A short leap is a new path only if the delay has been steady for this long.
const STEADY_TIME: Duration = Duration::from_secs(1);
/// How many times the jitter that span is, and its longest.
const SPAN_JITTERS: i64 = 8;
const SPAN_MICROS_MAX: i64 = 1_000_000;

#[derive(Default)]
pub struct Delay {
    /// The stamp of the newest datagram, and when it arrived.
    newest: Option<(u32, Duration)>,
    micros: i64,
    /// When the delay last leapt, or fell back after a spike.
    leapt_at: Option<Duration>,
    /// The short leap that `micros` has lately left out, and what `micros` and the base then were.
    short_leap: Option<[i64; 3]>,
    /// The least in the present span and in the one before, and when the present one began.
    least_micros: [Option<i64>; 2],
    span_began: Duration,
    /// The most by which a packet has lately been overtaken. It halves with each span.
    jitter_micros: i64,
    /// The delay without any queue, and when it was last judged.
    base: Option<(i64, Duration)>,
    /// The sum of the long leaps that `micros` leaves out, and the base before the first of them.
    left_out: Option<(i64, i64)>,
    spike_until: Duration,
}

impl Delay {
    /// Returns false if a later datagram has overtaken this one.
    pub fn handle_datagram(&mut self, arrived_at: Duration, stamp: u32) -> bool {
        if let Some((last_stamp, last_arrived_at)) = self.newest {
            let sent_apart = i64::from(stamp.wrapping_sub(last_stamp) as i32);
            let arrived_apart = arrived_at.saturating_sub(last_arrived_at).as_micros() as i64;
            // Stamps wrap, so after a long silence an earlier one may well be new.
            if sent_apart < 0 && arrived_apart < 10 * LEAP_MICROS {
                self.jitter_micros =
                    self.jitter_micros.max(arrived_apart - sent_apart).min(SPAN_MICROS_MAX / SPAN_JITTERS);
                return false;
            }
            let step = arrived_apart - sent_apart;
            let is_steady = self.leapt_at.is_none_or(|at| arrived_at >= at + STEADY_TIME);
            self.short_leap.take_if(|_| is_steady);
            if step <= if is_steady { LEAP_MICROS } else { QUEUE_MICROS_MAX } {
                self.micros = self.micros.wrapping_add(step);
                self.take_back_leaps(arrived_at);
            } else if step <= QUEUE_MICROS_MAX {
                self.short_leap = self.base.map(|(base, _)| [step, self.micros, base]);
            } else if let Some((base, _)) = self.base {
                let (leaps, before) = self.left_out.unwrap_or((0, base));
                self.left_out = Some((leaps.saturating_add(step), before));
                self.spike_until = arrived_at + Duration::from_micros(step.min(SPAN_MICROS_MAX) as u64);
            }
            if step > LEAP_MICROS {
                self.leapt_at = Some(arrived_at);
            }
        }
        self.newest = Some((stamp, arrived_at));
        self.least_micros[0] = Some(self.least_micros[0].map_or(self.micros, |least| least.min(self.micros)));
        true
    }

    fn take_back_leaps(&mut self, now: Duration) {
        // It was a stall. If only its end counted, that much of any queue would stay unseen.
        let has_ended = |[leap, before, _]: &mut [i64; 3]| before.saturating_sub(self.micros) > *leap / 2;
        if let Some([leap, _, base]) = self.short_leap.take_if(has_ended) {
            self.micros = self.micros.saturating_add(leap);
            self.base = self.base.map(|(_, at)| (base, at));
            self.least_micros = self.least_micros.map(|least| least.and(Some(self.micros)));
        }
        let Some(((leaps, before), (base, _))) = self.left_out.zip(self.base.as_mut()) else { return };
        let (fallen, restored) = (before.saturating_sub(self.micros), self.micros.saturating_add(leaps));
        if fallen > LEAP_MICROS && restored.saturating_sub(before) < QUEUE_MICROS_MAX {
            (self.micros, *base, self.left_out, self.spike_until) = (restored, before, None, Duration::ZERO);
            self.least_micros = self.least_micros.map(|least| least.and(Some(restored)));
            self.leapt_at = Some(now);
        }
    }

    /// Until when a spike may already have ended without our seeing it. What is sent just after a spike arrives in one burst
    /// with what the spike held, and a full downlink drops it. Reports on the last burst can arrive at just that time, so
    /// with spikes at regular intervals the same packets would be lost again and again. Resending waits until this time.
    pub fn spike_until(&self) -> Duration {
        self.spike_until
    }

    /// The queue that the newest datagram met, if it has arrived since this time.
    pub fn newest_queue_micros(&self, since: Duration) -> Option<i64> {
        self.newest.filter(|(_, arrived_at)| *arrived_at >= since)?;
        Some(self.micros.saturating_sub(self.base?.0))
    }

    /// The least queue since the last call, or for longer under heavy jitter.
    pub fn take_queue_micros(&mut self, now: Duration) -> i64 {
        let least = self.least_micros.into_iter().flatten().min().unwrap_or(self.micros);
        if self.jitter_micros <= LEAP_MICROS {
            (self.least_micros, self.span_began) = ([None; 2], now);
        } else if now >= self.span_began + Duration::from_micros((SPAN_JITTERS * self.jitter_micros) as u64) {
            (self.least_micros, self.span_began) = ([None, self.least_micros[0]], now);
            self.jitter_micros /= 2;
        }
        let crept = |(base, at): (i64, Duration)| {
            base.saturating_add((CREEP_PER_S * (now - at).as_micros() as f64) as i64)
        };
        let base = self.base.map_or(least, crept).min(least);
        if let Some(((leaps, _), (_, at))) = self.left_out.as_mut().zip(self.base) {
            *leaps -= crept((0, at));
        }
        self.left_out.take_if(|(leaps, _)| *leaps <= 0);
        self.base = Some((base, now));
        least.saturating_sub(base)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The queue that is reported in the end, if a packet leaves every 10 ms and each of these delays lasts for 500 ms.
    fn queue_ms(delays_ms: &[u64]) -> i64 {
        let (mut delay, mut now, mut queue_micros) = (Delay::default(), Duration::ZERO, 0);
        for sent_ms in (0..500 * delays_ms.len() as u64).step_by(10) {
            now = now.max(Duration::from_millis(sent_ms + delays_ms[sent_ms as usize / 500]));
            delay.handle_datagram(now, 1000 * sent_ms as u32);
            queue_micros = if sent_ms % 100 == 90 { delay.take_queue_micros(now) } else { queue_micros };
        }
        (queue_micros + 5000) / 10_000 * 10
    }

    #[test]
    fn a_lone_leap_is_a_new_path() {
        assert_eq!(queue_ms(&[40, 130, 130]), 0);
    }

    #[test]
    fn the_queue_that_another_links_burst_fills_just_after_a_spike_is_seen() {
        assert_eq!(queue_ms(&[40, 440, 40, 130]), 90);
    }

    #[test]
    fn a_short_stall_hides_none_of_a_queue() {
        assert_eq!(queue_ms(&[40, 60, 80, 130, 80]), 40);
    }
}
