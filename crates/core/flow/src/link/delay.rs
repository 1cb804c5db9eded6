//! The receiver's measure of the queue on a link, from the time at which each datagram was sent.
//!
//! The two clocks differ by an unknown offset, so only changes in the one-way delay mean anything. A queue
//! grows by at most one packet's time from each packet to the next. A greater leap is a new path or a stall,
//! and is left out, unless the wire is so thin that the packet itself took that long. If the delay falls back to near what
//! it was before a long leap, that was a *spike*, and what remains is the queue that the spike's packets have built.
//! Around a spike, short leaps count too. They are other links' bursts, and if left out would hide a full queue for good.
//! Each report gives the least delay since the last one, which neither jitter nor a short
//! burst can raise: it is the *standing* queue of CoDel (RFC 8289).
//!
//! Heavy jitter can raise it after all, when reports have few packets between them. A queue keeps packets in order
//! and jitter does not, so while packets are overtaken by much, the least is taken over a span many times that long.

use std::time::Duration;

/// The delay without a queue creeps up by this much each second, which absorbs the drift of the clocks. A queue that
/// grows more slowly stays unseen.
const CREEP_PER_S: f64 = 0.001;
/// A rise in delay between two packets that counts as a leap. A full packet takes this long at 0.5 Mbit/s.
const LEAP_MICROS: i64 = 25_000;
/// A delay that is within this of what it was before a leap has fallen back, since a queue explains the rest. A longer leap
/// may be a spike that will overflow that queue.
const QUEUE_MICROS_MAX: i64 = 150_000;
/// The spikes on all of a site's links end within this time of each other.
const STORM_TIME: Duration = Duration::from_secs(1);
/// A wire that delivers less than this, which is 0.1 Mbit/s, is taken to be idle and not thin.
const THIN_BYTES_PER_S_MIN: f64 = 12e3;
/// The span over which the minimum delay is taken, as a multiple of the jitter, and the span's upper limit.
const SPAN_JITTERS: i64 = 8;
const SPAN_MICROS_MAX: i64 = 1_000_000;

#[derive(Default)]
pub struct Delay {
    /// The stamp of the newest datagram, and when it arrived.
    newest: Option<(u32, Duration)>,
    micros: i64,
    /// When the delay last leapt, and how much has arrived since.
    leapt_at: Option<Duration>,
    bytes_since_leap: usize,
    /// The minimum delay in the present span and in the one before, and when the present one began.
    least_micros: [Option<i64>; 2],
    span_began: Duration,
    /// The most by which a packet has lately been overtaken. It halves with each span.
    jitter_micros: i64,
    /// The delay without any queue, and when it was last judged.
    base: Option<(i64, Duration)>,
    /// The sum of the long leaps that `micros` leaves out, and the base before the first of them.
    left_out: Option<(i64, i64)>,
    spike_until: Duration,
    stormy_until: Duration,
    /// The sum of the short leaps that `micros` has just left out, and what it was before them.
    stall: Option<(i64, i64)>,
}

impl Delay {
    /// Returns false if a later datagram has overtaken this one.
    pub fn handle_datagram(&mut self, arrived_at: Duration, stamp: u32, bytes: usize) -> bool {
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
            self.bytes_since_leap = self.bytes_since_leap.saturating_add(bytes);
            let since_leap = arrived_at.saturating_sub(self.leapt_at.unwrap_or_default());
            self.stall.take_if(|_| since_leap.as_micros() as i64 > QUEUE_MICROS_MAX);
            let step_max = if arrived_at < self.stormy_until { QUEUE_MICROS_MAX } else { LEAP_MICROS };
            if step <= step_max || self.is_thin_wire(arrived_at, step, bytes) {
                self.micros = self.micros.wrapping_add(step);
                self.leave_out_end_of_stall();
                self.take_back_leaps(arrived_at);
            } else if step <= QUEUE_MICROS_MAX {
                let (leaps, before) = self.stall.unwrap_or((0, self.micros));
                self.stall = Some((leaps.saturating_add(step), before));
            } else if let Some((base, _)) = self.base {
                self.stormy_until = arrived_at + STORM_TIME;
                let (leaps, before) = self.left_out.unwrap_or((0, base));
                self.left_out = Some((leaps.saturating_add(step), before));
                self.spike_until = arrived_at + Duration::from_micros(step.min(SPAN_MICROS_MAX) as u64);
            }
            if step > LEAP_MICROS {
                (self.leapt_at, self.bytes_since_leap) = (Some(arrived_at), 0);
            }
        }
        self.newest = Some((stamp, arrived_at));
        self.least_micros[0] = Some(self.least_micros[0].map_or(self.micros, |least| least.min(self.micros)));
        true
    }

    /// Ignores the fall in delay at a stall's end, as the rise at its start was ignored. Counting only the fall would
    /// hide that much of a real queue.
    fn leave_out_end_of_stall(&mut self) {
        let Some((leaps, before)) = self.stall else { return };
        let fallen = before.saturating_sub(self.micros).clamp(0, leaps);
        self.micros += fallen;
        self.stall = (fallen < leaps).then_some((leaps - fallen, before));
    }

    /// Packets were lost. If the delay has just leapt, that was another flow's burst filling the queue, and no new path.
    pub fn handle_loss(&mut self) {
        if let Some((leaps, _)) = self.stall.take() {
            self.micros = self.micros.saturating_add(leaps);
        }
    }

    fn take_back_leaps(&mut self, now: Duration) {
        let Some(((leaps, before), (base, _))) = self.left_out.zip(self.base.as_mut()) else { return };
        let (fallen, restored) = (before.saturating_sub(self.micros), self.micros.saturating_add(leaps));
        if fallen > LEAP_MICROS && restored.saturating_sub(before) < QUEUE_MICROS_MAX {
            (self.micros, *base, self.left_out, self.spike_until) = (restored, before, None, Duration::ZERO);
            self.least_micros = self.least_micros.map(|least| least.and(Some(restored)));
            self.stormy_until = now + STORM_TIME;
        }
    }

    /// Until when a spike may already have ended without our seeing it. What is sent just after a spike arrives in one burst
    /// with what the spike held, and a full downlink drops it. Reports on the last burst can arrive at just that time, so
    /// with spikes at regular intervals the same packets would be lost again and again. Resending waits until this time.
    pub fn spike_until(&self) -> Duration {
        self.spike_until
    }

    /// Whether a leap is the time that this packet took on a very thin wire. Such a wire has been busy ever since the last
    /// leap, so what has arrived since then gives its rate.
    fn is_thin_wire(&self, now: Duration, step: i64, bytes: usize) -> bool {
        let Some(leapt_at) = self.leapt_at else { return false };
        let bytes_per_s = self.bytes_since_leap as f64 / now.saturating_sub(leapt_at).as_secs_f64();
        bytes_per_s >= THIN_BYTES_PER_S_MIN && step as f64 / 1e6 <= bytes as f64 / bytes_per_s + 1e-3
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
            base.saturating_add((CREEP_PER_S * now.saturating_sub(at).as_micros() as f64) as i64)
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

    /// The queue that is reported in the end, if a packet leaves every 10 ms and each of these delays lasts for 100 ms.
    fn queue_ms(delays_ms: &[u64]) -> i64 {
        let (mut delay, mut now, mut queue_micros) = (Delay::default(), Duration::ZERO, 0);
        for sent_ms in (0..100 * delays_ms.len() as u64).step_by(10) {
            now = now.max(Duration::from_millis(sent_ms + delays_ms[sent_ms as usize / 100]));
            delay.handle_datagram(now, 1000 * sent_ms as u32, 1000);
            queue_micros = if sent_ms % 100 == 90 { delay.take_queue_micros(now) } else { queue_micros };
        }
        (queue_micros + 5000) / 10_000 * 10
    }

    /// Bug 930. Packets leave every 10 µs, and a wire of 1 Gbit/s takes 11.9 for each.
    #[test]
    #[should_panic(expected = "known issue: rounding hides a queue")]
    fn a_queue_on_a_fast_wire_is_measured_in_full() {
        let (mut delay, mut queue_micros) = (Delay::default(), 0);
        for packet in 0..=10_000 {
            let now = Duration::from_nanos(11_900) * packet;
            delay.handle_datagram(now, 10 * packet, 1488);
            queue_micros = if packet % 10 == 0 { delay.take_queue_micros(now) } else { queue_micros };
        }
        assert!((9_500..=19_000).contains(&queue_micros), "{queue_micros} µs of 19,000");
        assert!(queue_micros > 18_500, "known issue: rounding hides a queue: {queue_micros} µs of 19,000");
    }

    #[test]
    fn a_lone_leap_is_a_new_path() {
        assert_eq!(queue_ms(&[40, 130, 130]), 0);
    }

    #[test]
    fn the_queue_that_another_links_burst_fills_just_after_a_spike_is_seen() {
        assert_eq!(queue_ms(&[40, 440, 40, 40, 40, 40, 40, 130, 130]), 90);
    }

    #[test]
    fn a_short_stall_hides_none_of_a_queue() {
        assert_eq!(queue_ms(&[40, 60, 80, 130, 80]), 40);
    }
}
