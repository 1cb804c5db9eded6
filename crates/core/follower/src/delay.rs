//! How long a call takes at present for reasons other than the follower's own calls.
//!
//! A connection's least round trip says nothing of a spike, and its latest includes our own queue. So each answer's time is
//! reduced by the most that the bytes in front of it can explain. What is left is delay, which sending less would not shorten.
//! It counts until a call is quicker than that, or for [`DELAY_MEMORY`]: a flood's queue can hide the end of a spike.

use std::time::Duration;

use crate::limits::{DELAY_MEMORY, LINK_BYTES_PER_S_MIN};

/// One for all services.
#[derive(Default)]
pub struct Delay {
    open_bytes: usize,
    answered_bytes: u64,
    least_wait: Duration,
    shown_at: Duration,
}

/// It goes back to [`Delay::handle_end`].
pub struct Sent {
    at: Duration,
    bytes: usize,
    open_bytes: usize,
    answered_bytes: u64,
}

impl Delay {
    pub fn least_wait(&self) -> Duration {
        self.least_wait
    }

    pub fn handle_sent(&mut self, now: Duration, bytes: usize) -> Sent {
        self.open_bytes += bytes;
        Sent { at: now, bytes, open_bytes: self.open_bytes, answered_bytes: self.answered_bytes }
    }

    /// `answer_bytes` is `None` if the call has failed, perhaps without crossing the link.
    pub fn handle_end(&mut self, now: Duration, sent: Sent, answer_bytes: Option<usize>) {
        self.open_bytes -= sent.bytes;
        let Some(bytes) = answer_bytes else { return };
        self.answered_bytes += bytes as u64;
        let in_front = sent.open_bytes as u64 + self.answered_bytes - sent.answered_bytes;
        let queue_max = Duration::from_secs_f64(in_front as f64 / LINK_BYTES_PER_S_MIN);
        let took = now.saturating_sub(sent.at);
        let shown = took.saturating_sub(queue_max);
        if shown >= self.least_wait || now > self.shown_at + DELAY_MEMORY {
            (self.least_wait, self.shown_at) = (shown, now);
        }
        self.least_wait = self.least_wait.min(took);
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use super::*;
    use crate::window::{Call, Window};

    /// Offers calls of 1 kB for 100 s. After 3 s, the round trip goes from 80 ms to `spike_ms`, and after 30 s back.
    /// Returns how many were refused, and the link's longest queue in seconds in the last 10 s.
    fn play(calls_per_s: u64, bytes_per_s: f64, spike_ms: u64) -> (usize, f64) {
        let call = Call { connection: 1, bytes: 1000, reads: false, renews: false, place: None };
        let (mut window, mut delay) = (Window::default(), Delay::default());
        let mut link = VecDeque::<(Duration, _, _)>::new();
        let (mut refused, mut free_at, mut queue) = (0, Duration::ZERO, Duration::ZERO);
        for ms in (0..100_000).step_by(10) {
            let now = Duration::from_millis(ms);
            let round_trip = Duration::from_millis(if (3000..30_000).contains(&ms) { spike_ms } else { 80 });
            window.advance(now, delay.least_wait().max(Duration::from_millis(80)));
            while let Some((_, pass, sent)) = link.pop_front_if(|(due, ..)| *due <= now) {
                delay.handle_end(now, sent, Some(10));
                window.handle_end(pass, Some(10));
            }
            (0..calls_per_s / 100).for_each(|_| _ = window.handle_call(call, ()));
            while let Some(((), pass)) = window.poll() {
                refused += usize::from(pass.is_none());
                link.extend(pass.map(|pass| {
                    free_at = free_at.max(now) + Duration::from_secs_f64(1000.0 / bytes_per_s);
                    (free_at + round_trip, pass, delay.handle_sent(now, call.bytes))
                }));
            }
            if now.as_secs() >= 90 {
                queue = queue.max(free_at.saturating_sub(now));
            }
        }
        (refused, queue.as_secs_f64())
    }

    #[test]
    fn a_spike_of_delay_is_not_taken_for_a_full_link() {
        for spike_ms in [300, 1000, 2000, 3000] {
            assert_eq!(play(1000, 12e6, spike_ms).0, 0, "{spike_ms} ms");
        }
    }

    #[test]
    fn a_spike_of_seconds_gets_some_calls_of_the_heaviest_writer_refused() {
        let (refused, _) = play(5000, 12e6, 3000);
        assert!((1..85_000).contains(&refused), "{refused} were refused");
    }

    #[test]
    fn a_queue_of_our_own_is_not_taken_for_delay() {
        for (bytes_per_s, spike_ms) in [
            (0.07e6, 80),
            (0.125e6, 80),
            (0.19e6, 80),
            (0.25e6, 80),
            (1e6, 80),
            (4e6, 80),
            (1e6, 3000),
            (4e6, 3000),
        ] {
            let (_, queue) = play(5000, bytes_per_s, spike_ms);
            assert!(queue < 0.3 + 0.27e6 / bytes_per_s, "{bytes_per_s} after {spike_ms} ms: {queue} s");
        }
    }
}
