//! The sending half of one end: what to send next, and what to do about acknowledgements and their absence.

use std::time::Duration;

use super::congestion::{Cubic, WINDOW_INITIAL};
use super::rtt::{Rtt, TIMEOUT_MIN};
use super::scoreboard::{News, Scoreboard};
use super::{SEGMENT_BYTES_MAX, SEND_BUFFER_BYTES_MAX, Statistics, Transmission, earlier};
use crate::Time;

/// About what a new socket's send buffer holds.
const SEND_BUFFER_BYTES_MIN: usize = 64 << 10;
/// `net.ipv4.tcp_retries2`: a connection ends after this many timeouts in a row, or about 15 minutes.
const RETRIES_MAX: u32 = 15;

/// The repair of the losses of one window.
#[derive(Debug)]
struct Recovery {
    /// It ends when every segment before this one has been acknowledged.
    end: u64,
    is_after_timeout: bool,
    before: Cubic,
    /// The transmissions that were taken for lost and have not turned up since.
    losses: usize,
    /// The segments delivered and sent since it began, for proportional rate reduction.
    delivered: usize,
    sent: usize,
}

#[derive(Debug, Default)]
pub struct Sender {
    written_bytes: u64,
    sent_bytes: u64,
    /// The receiver has room for the stream up to this offset.
    window_end: u64,
    largest_window: f64,
    scoreboard: Scoreboard,
    cubic: Cubic,
    rtt: Rtt,
    recovery: Option<Recovery>,
    /// The reordering window is a quarter of the least round trip, times one more than this.
    reordering_steps: u32,
    next_step_at: Time,
    backoffs: u32,
    timeout_at: Option<Time>,
    probe_at: Option<Time>,
    loss_check_at: Option<Time>,
    /// The tail-loss probe that has not been answered yet.
    probe: Option<Transmission>,
    last_sent_at: Time,
    /// When the congestion window was last full or last decayed, and the most segments outstanding since.
    usage: (Time, usize),
    filled_at: Option<Time>,
    statistics: Statistics,
}

/// What the connection must do when the sender's timer has run out.
pub enum Expiry {
    Nothing,
    Send(Transmission),
    /// Ask whether the receive window is still closed.
    ProbeWindow,
    GiveUp,
}

impl Sender {
    /// Takes the round trip of the handshake as the first sample.
    pub fn start(&mut self, now: Time, rtt: Duration) {
        self.rtt.sample(now, rtt);
        (self.last_sent_at, self.usage) = (now, (now, 0));
    }

    pub fn write(&mut self, bytes: usize) {
        self.written_bytes += bytes as u64;
    }

    /// The free bytes in the send buffer, which grows to twice the largest congestion window so far.
    pub fn room(&self) -> usize {
        let buffer = 2 * self.largest_window as usize * SEGMENT_BYTES_MAX;
        let buffer = buffer.clamp(SEND_BUFFER_BYTES_MIN, SEND_BUFFER_BYTES_MAX);
        buffer.saturating_sub((self.written_bytes - self.scoreboard.acknowledged_bytes()) as usize)
    }

    /// Whether an acknowledgement that reports no gap could make the sender, or its writer, do anything.
    pub fn waits_for_acknowledgements(&self) -> bool {
        self.written_bytes > self.sent_bytes
            || self.recovery.is_some()
            || self.probe.is_some()
            || self.room() == 0
    }

    pub fn statistics(&self) -> Statistics {
        Statistics {
            congestion_window: self.cubic.window as usize,
            smoothed_rtt: self.rtt.smoothed(),
            unacknowledged_bytes: self.written_bytes - self.scoreboard.acknowledged_bytes(),
            ..self.statistics
        }
    }

    /// The next segment that the windows allow: a lost one first, or else a new one.
    pub fn transmit(&mut self, now: Time) -> Option<Transmission> {
        if self.scoreboard.outstanding() == 0 && self.written_bytes > self.sent_bytes {
            self.restart_after_idle(now);
            self.timeout_at.get_or_insert(now + self.rtt.timeout(self.backoffs));
        }
        if self.scoreboard.in_flight() >= self.cubic.window as usize {
            (self.filled_at, self.usage) = (Some(now), (now, 0));
            return None;
        }
        if let Some(number) = self.scoreboard.first_lost() {
            return Some(self.send_again(now, number));
        }
        let transmission = self.send_new(now)?;
        self.decay_unused_window(now);
        self.schedule_probe(now);
        Some(transmission)
    }

    /// Takes in an acknowledgement, which reports `arrivals` for the first time.
    pub fn acknowledge(&mut self, now: Time, arrivals: impl Iterator<Item = Transmission>, window_end: u64) {
        self.window_end = self.window_end.max(window_end);
        let (first, outstanding) = (self.scoreboard.first(), self.scoreboard.outstanding());
        let (mut delivered, mut newest) = (0, None);
        for arrival in arrivals {
            delivered += usize::from(self.deliver(now, &arrival) != News::Duplicate);
            newest = Some(arrival.sent_at);
        }
        if outstanding == 0 {
            self.backoffs = self.backoffs.min(RETRIES_MAX - 1); // A window probe was answered.
        }
        let Some(sent_at) = newest else { return };
        self.rtt.sample(now, now - sent_at);
        self.cubic.observe(now, sent_at, self.rtt.least());
        if let Some(recovery) = self.recovery.take_if(|recovery| self.scoreboard.first() >= recovery.end)
            && !recovery.is_after_timeout
        {
            self.cubic.window = self.cubic.threshold;
        }
        self.detect_losses(now, delivered);
        // The window grows only while it is what limits the sender.
        let was_full = self.filled_at.is_some_and(|filled_at| filled_at >= sent_at);
        let is_in_use =
            was_full || (self.cubic.is_in_slow_start() && self.cubic.window < 2.0 * outstanding as f64);
        if is_in_use && self.recovery.as_ref().is_none_or(|recovery| recovery.is_after_timeout) {
            self.cubic.grow(now, delivered, self.rtt.least());
            self.largest_window = self.largest_window.max(self.cubic.window);
        }
        if self.scoreboard.first() > first {
            self.backoffs = 0;
            self.timeout_at = (self.scoreboard.outstanding() > 0).then(|| now + self.rtt.timeout(0));
            self.schedule_probe(now);
        }
    }

    pub fn next_timer(&self) -> Option<Time> {
        earlier(earlier(self.loss_check_at, self.probe_at), self.timeout_at)
    }

    /// Call this at [`Sender::next_timer`].
    pub fn expire(&mut self, now: Time) -> Expiry {
        if self.loss_check_at.take_if(|at| *at <= now).is_some() {
            self.detect_losses(now, 0);
            return Expiry::Nothing;
        }
        if self.probe_at.take_if(|at| *at <= now).is_some() {
            let probe = self.send_new(now).unwrap_or_else(|| self.send_again(now, self.scoreboard.end() - 1));
            (self.probe, self.timeout_at) = (Some(probe), Some(now + self.rtt.timeout(0)));
            return Expiry::Send(probe);
        }
        self.backoffs += 1;
        self.timeout_at = Some(now + self.rtt.timeout(self.backoffs));
        if self.backoffs > RETRIES_MAX {
            return Expiry::GiveUp;
        }
        if self.scoreboard.outstanding() == 0 {
            return Expiry::ProbeWindow;
        }
        self.statistics.timeouts += 1;
        let recovery = self.begin_recovery();
        (recovery.is_after_timeout, self.probe, self.loss_check_at) = (true, None, None);
        self.recovery.iter_mut().for_each(|recovery| recovery.end = self.scoreboard.end());
        self.cubic.collapse();
        self.scoreboard.lose_all();
        Expiry::Nothing
    }

    fn send_new(&mut self, now: Time) -> Option<Transmission> {
        let bytes = (self.written_bytes - self.sent_bytes).min(SEGMENT_BYTES_MAX as u64);
        if bytes == 0 || self.sent_bytes + bytes > self.window_end {
            return None;
        }
        if self.scoreboard.outstanding() == 0 {
            (self.backoffs, self.timeout_at) = (0, Some(now + self.rtt.timeout(0)));
        }
        self.sent_bytes += bytes;
        self.count_sent(now);
        Some(self.scoreboard.send_new(now, bytes as usize))
    }

    fn send_again(&mut self, now: Time, number: u64) -> Transmission {
        if number == self.scoreboard.first() {
            self.timeout_at = Some(now + self.rtt.timeout(self.backoffs));
        }
        self.statistics.retransmissions += 1;
        self.count_sent(now);
        self.scoreboard.send_again(now, number)
    }

    fn count_sent(&mut self, now: Time) {
        self.statistics.segments += 1;
        self.last_sent_at = now;
        self.recovery.iter_mut().for_each(|recovery| recovery.sent += 1);
    }

    fn deliver(&mut self, now: Time, arrival: &Transmission) -> News {
        let news = self.scoreboard.deliver(now, arrival);
        self.probe.take_if(|probe| probe.segment == arrival.segment || probe.serial < arrival.serial);
        if news == News::Duplicate && now >= self.next_step_at {
            (self.reordering_steps, self.next_step_at) =
                (self.reordering_steps + 1, now + self.rtt.smoothed());
        }
        // A timeout was needless if anything that it gave up arrives, and a fast recovery if all of it does.
        if let Some(recovery) = &mut self.recovery
            && news == News::NotLostAfterAll
        {
            recovery.losses = recovery.losses.saturating_sub(1);
            if recovery.is_after_timeout || recovery.losses == 0 {
                self.cubic.undo(&recovery.before);
                self.scoreboard.restore_lost();
                self.recovery = None;
            }
        }
        news
    }

    /// Looks for losses, and during a fast recovery sets the window by proportional rate reduction.
    fn detect_losses(&mut self, now: Time, delivered: usize) {
        let is_certain = self.recovery.is_some() || self.scoreboard.delivered_out_of_order() >= 3;
        let reordering_window = if is_certain && !self.scoreboard.has_seen_reordering() {
            Duration::ZERO
        } else {
            (self.rtt.least() / 4 * (self.reordering_steps + 1)).min(self.rtt.smoothed())
        };
        let (losses, check_at) = self.scoreboard.detect_losses(now, reordering_window);
        self.loss_check_at = check_at;
        if losses > 0 {
            self.begin_recovery().losses += losses;
        }
        let Some(recovery) = self.recovery.as_mut().filter(|recovery| !recovery.is_after_timeout) else {
            return;
        };
        recovery.delivered += delivered;
        let (in_flight, threshold) = (self.scoreboard.in_flight() as f64, self.cubic.threshold);
        let (total, sent) = (recovery.delivered as f64, recovery.sent as f64);
        let allowed = if in_flight > threshold {
            (total * threshold / recovery.before.window).ceil() - sent
        } else {
            ((total - sent).max(delivered as f64) + f64::from(losses == 0)).min(threshold - in_flight)
        };
        self.cubic.window = (in_flight + allowed.max(f64::from(recovery.sent == 0))).max(1.0);
    }

    /// Lowers the slow-start threshold, once for each window of data.
    fn begin_recovery(&mut self) -> &mut Recovery {
        self.probe_at = None;
        self.recovery.get_or_insert_with(|| {
            let (before, end) = (self.cubic.clone(), self.scoreboard.end());
            self.cubic.reduce();
            Recovery { end, is_after_timeout: false, before, losses: 0, delivered: 0, sent: 0 }
        })
    }

    /// If the last segments are lost, no later one reveals it. A probe after two round trips does.
    fn schedule_probe(&mut self, now: Time) {
        let outstanding = self.scoreboard.outstanding();
        // The acknowledgement of a single segment may be delayed.
        let slack = if outstanding == 1 { TIMEOUT_MIN } else { Duration::from_millis(2) };
        let is_wanted = outstanding > 0 && self.recovery.is_none() && self.probe.is_none();
        self.probe_at =
            earlier(Some(now + 2 * self.rtt.smoothed() + slack), self.timeout_at).filter(|_| is_wanted);
    }

    /// The window halves for each retransmission timeout's worth of silence, down to the initial window.
    fn restart_after_idle(&mut self, now: Time) {
        let idle = now - std::mem::replace(&mut self.last_sent_at, now);
        let halvings = idle.div_duration_f64(self.rtt.timeout(0)).min(64.0) as i32;
        self.cubic.decay_to((self.cubic.window * 0.5f64.powi(halvings)).max(WINDOW_INITIAL));
        self.cubic.skip_idle_time(now, idle);
    }

    /// A window that has not been full for a retransmission timeout moves halfway to what was used of it.
    fn decay_unused_window(&mut self, now: Time) {
        let (since, used) = (self.usage.0, self.usage.1.max(self.scoreboard.outstanding()));
        self.usage = (since, used);
        if self.recovery.is_none() && now - since >= self.rtt.timeout(0) {
            self.cubic.decay_to((self.cubic.window + (used as f64).max(WINDOW_INITIAL)) / 2.0);
            self.usage = (now, 0);
        }
    }
}
