//! Finds a *policer*: a very thin link that has no queue, and drops whatever exceeds its rate.
//!
//! Reports cannot tell it from heavy random loss, for which the estimate keeps a floor under its rate. An experiment
//! can. When little arrives and most is lost, we send for a moment only what has been arriving. Random loss goes on, and
//! then we leave the link alone for a while. A policer's loss ends. So does a spell of random loss sooner or later,
//! so the limit is always lifted again, and is kept for longer each time that the loss comes straight back.

use std::time::Duration;

use crate::rate::IDLE_BYTES_PER_S;

/// Loss is judged over at least this long, and this much that was sent.
const WINDOW: Duration = Duration::from_secs(1);
const WINDOW_BYTES_MIN: u64 = 16 << 10;
/// So many windows in a row that lose more than this share begin an experiment. An outage spoils two at most.
const LOSSY_WINDOWS: u32 = 3;
const LOSS_HEAVY: f64 = 0.55;
/// The limit is this share of what has been arriving. It has not helped if more than the other share is still lost.
const LIMIT_SHARE: f64 = 0.85;
const LOSS_UNHELPED: f64 = 0.4;
/// How long a limit lasts after the first, and after each later one. After one that did not help we wait for the longest.
/// Random loss that comes and goes can earn the first ones by chance, so those are short.
const HOLDS_S: [u64; 5] = [2, 4, 8, 16, 24];
/// If this many times the last limit arrives, there is no policer at that rate.
const DISPROOF_GAIN: f64 = 2.0;
/// Loss that returns within this time of lifting a limit was caused by lifting it.
const RELAPSE_TIME: Duration = Duration::from_secs(8);

/// The bytes that we had sent by some time, and how many of them arrived.
#[derive(Clone, Copy)]
pub struct Totals {
    pub sent_at: Duration,
    pub sent: u64,
    pub arrived: u64,
}

#[derive(Default)]
pub struct Policer {
    window: Option<Totals>,
    lossy_windows: u32,
    /// The rate, and until when it holds.
    limit: Option<(f64, Duration)>,
    changed_at: Duration,
    /// How many limits in a row have helped.
    proofs: usize,
    proved_bytes_per_s: f64,
    left_alone_until: Duration,
}

impl Policer {
    /// The rate to keep to, in bytes a second.
    pub fn limit(&self) -> Option<f64> {
        self.limit.map(|(bytes_per_s, _)| bytes_per_s)
    }

    /// The link has a queue, by which the estimate finds its rate.
    pub fn handle_queue(&mut self) {
        if self.limit.is_none() {
            (self.window, self.lossy_windows) = (None, 0);
        }
    }

    pub fn handle_totals(&mut self, now: Duration, totals: Totals) {
        let window = self.end_window(totals);
        match (self.limit, window) {
            (Some(_), Some((loss, _))) if loss > LOSS_UNHELPED => {
                // A policer that was proved may have become thinner.
                let pause = if self.proofs == 0 { HOLDS_S[HOLDS_S.len() - 1] } else { 0 };
                (self.proofs, self.left_alone_until) = (0, now + Duration::from_secs(pause));
                self.set_limit(now, None);
            }
            (Some((bytes_per_s, until)), _)
                if now >= until && (window.is_some() || now >= until + 2 * WINDOW) =>
            {
                (self.proofs, self.proved_bytes_per_s) = (self.proofs + 1, bytes_per_s);
                self.set_limit(now, None);
            }
            (None, Some((loss, bytes_per_s))) => {
                let is_lossy = loss > LOSS_HEAVY && bytes_per_s < IDLE_BYTES_PER_S;
                self.lossy_windows = if is_lossy { self.lossy_windows + 1 } else { 0 };
                let is_disproved = bytes_per_s > DISPROOF_GAIN * self.proved_bytes_per_s;
                self.proofs *= usize::from(now < self.changed_at + RELAPSE_TIME && !is_disproved);
                let needed = if self.proofs == 0 { LOSSY_WINDOWS } else { 1 };
                if self.lossy_windows >= needed && now >= self.left_alone_until {
                    let hold = HOLDS_S[..self.proofs.min(HOLDS_S.len())].last();
                    let hold = hold.map_or(WINDOW, |seconds| Duration::from_secs(*seconds));
                    let proved = if self.proofs == 0 { 0.0 } else { self.proved_bytes_per_s };
                    self.set_limit(now, Some((proved.max(LIMIT_SHARE * bytes_per_s), now + hold)));
                }
            }
            _ => {}
        }
    }

    fn set_limit(&mut self, now: Duration, limit: Option<(f64, Duration)>) {
        (self.limit, self.changed_at, self.window, self.lossy_windows) = (limit, now, None, 0);
    }

    /// The share that was lost and the rate at which the rest arrived, if these totals end a window.
    fn end_window(&mut self, totals: Totals) -> Option<(f64, f64)> {
        let start = *self.window.get_or_insert(totals);
        let (time, sent) = (totals.sent_at.saturating_sub(start.sent_at), totals.sent - start.sent);
        let is_stale = start.sent_at < self.changed_at;
        let has_ended = time >= WINDOW && sent >= WINDOW_BYTES_MIN;
        if is_stale || has_ended {
            self.window = Some(totals);
        }
        let arrived = totals.arrived.saturating_sub(start.arrived) as f64;
        (has_ended && !is_stale).then(|| (1.0 - arrived / sent as f64, arrived / time.as_secs_f64()))
    }
}
