//! How fast the lane may grow, once it has been seen to fill the links.
//!
//! A full link loses batches, and every replica then waits for their repair over that same link. So
//! the lane must slow down while the link's queue still holds, and the window learns too late for
//! that. The pace is cut at each sign of [`Congestion`], and creeps up in between.
//!
//! There is no pace until the first sign, and none again once it has held nothing back for a while.
//! A busy processor gives the same sign, so a lane of ordinary speed, or of a speed that the links
//! have already carried, is blamed only if they drop. A replica that is behind while its peers have
//! room ignores the signs, since its clients should leave and not queue.

use std::ops::Range;
use std::time::Duration;

use crate::limits::{PACE_BYTES_PER_S_MIN, PACE_BYTES_PER_S_ORDINARY};

/// The lane's speed is averaged over about this long.
const SPEED_MEMORY_S: f64 = 0.1;
/// The share that a cut takes off: the queue's depth over `DEEP_QUEUE`, within these.
const CUT: Range<f64> = 0.15..0.6;
const DEEP_QUEUE: Duration = Duration::from_millis(300);
/// A queue below this share of its deepest is draining.
const DRAINING: f64 = 0.8;
/// Growth is slow enough for a queue to show before it overflows, until the old limit is clearly gone.
const GROWTH_PER_S: Range<f64> = 0.12..2.0;
const GENTLE_S: f64 = 2.0;
const GROWTH_RISE_PER_S: f64 = 0.2;
const START_GROWTH_PER_S: f64 = 1.1;
/// Held to exactly its usual speed, a lane could never make up for a hiccup.
const PROVEN_HEADROOM: f64 = 1.1;
/// What is left of the pace while a peer catches up. On links that stay full it never would.
const LAGGARD_SHARE: f64 = 0.7;
const BURST_S: f64 = 0.02;
/// What a commit takes beyond its round trips.
const COMMIT_SLACK: Duration = Duration::from_millis(100);
const UNNEEDED_AFTER: Duration = Duration::from_secs(3);

/// The signs that a replica's links are full.
#[derive(Clone, Copy, Debug)]
pub struct Congestion {
    /// How much longer than usual most round trips take.
    pub queue: Duration,
    /// The longest of them.
    pub round_trip: Duration,
    /// Most links have also lost so much that their throttles have capped them.
    pub is_dropping: bool,
}

/// What the consensus sees of the links.
#[derive(Clone, Copy, Default)]
pub struct Signs {
    pub congestion: Option<Congestion>,
    pub has_laggard: bool,
    pub is_left_behind: bool,
}

#[derive(Default)]
pub struct Pace {
    /// With this there is always a limit, which starts here and triples each second until the first sign.
    start_bytes_per_s: Option<f64>,
    limit: Option<Limit>,
    /// Bytes that entered the lane since `measured_at`, and its speed before that.
    entered: usize,
    measured_at: Duration,
    bytes_per_s: f64,
    proven: Proven,
}

/// The highest speed that the links have carried, unpaced, for a whole second without a sign.
#[derive(Default)]
struct Proven {
    bytes_per_s: f64,
    calm_bytes: f64,
    calm_s: f64,
}

impl Proven {
    fn tick(&mut self, entered: f64, elapsed_s: f64, is_calm: bool) {
        (self.calm_bytes, self.calm_s) =
            if is_calm { (self.calm_bytes + entered, self.calm_s + elapsed_s) } else { (0.0, 0.0) };
        if self.calm_s >= 1.0 {
            let bytes_per_s = self.bytes_per_s.max(self.calm_bytes / self.calm_s);
            *self = Self { bytes_per_s, ..Self::default() };
        }
    }
}

struct Limit {
    bytes_per_s: f64,
    /// Any credit admits a command, which may leave a debt: so no size is shut out.
    credit: f64,
    /// A lane that holds more than this long's worth is stuck, and leaves the links to its repairs.
    commit_time: Duration,
    /// The last cut, and the pace before it.
    cut_at: Duration,
    uncut: f64,
    /// The deepest that the present queue has been.
    deepest: Duration,
    /// For how long the credit has been spent, at a pace above the one that was cut.
    spent_s: f64,
    needed_at: Duration,
}

impl Limit {
    fn starting(now: Duration, bytes_per_s: f64) -> Self {
        Self {
            bytes_per_s,
            credit: 0.0,
            commit_time: Duration::MAX,
            cut_at: Duration::ZERO,
            uncut: bytes_per_s,
            deepest: Duration::ZERO,
            spent_s: GENTLE_S + START_GROWTH_PER_S / GROWTH_RISE_PER_S,
            needed_at: now,
        }
    }
}

impl Pace {
    pub fn starting_at(bytes_per_s: f64) -> Self {
        Self { start_bytes_per_s: Some(bytes_per_s), ..Self::default() }
    }

    pub fn limit_bytes_per_s(&self) -> Option<f64> {
        self.limit.as_ref().map(|limit| limit.bytes_per_s)
    }

    /// Whether it holds something back though the links have given no sign.
    pub fn is_starting(&self) -> bool {
        self.limit.as_ref().is_some_and(|limit| limit.cut_at.is_zero() && limit.credit < 0.0)
    }

    pub fn allows(&self, lane_bytes: usize) -> bool {
        self.limit.as_ref().is_none_or(|limit| {
            limit.credit >= 0.0 && lane_bytes as f64 <= limit.bytes_per_s * limit.commit_time.as_secs_f64()
        })
    }

    /// Whether half of the credit is unspent. Asking keeps the pace in force, but does not raise it.
    pub fn offers_spare(&mut self, now: Duration) -> bool {
        let Some(limit) = &mut self.limit else { return true };
        let has_spare = limit.credit >= limit.bytes_per_s * BURST_S / 2.0;
        if !has_spare {
            limit.needed_at = now;
        }
        has_spare
    }

    pub fn charge(&mut self, bytes: usize) {
        self.entered += bytes;
        if let Some(limit) = &mut self.limit {
            limit.credit -= bytes as f64;
        }
    }

    pub fn tick(&mut self, now: Duration, signs: Signs, has_queue: bool) {
        let Signs { congestion, has_laggard, is_left_behind } = signs;
        let elapsed_s = (now - std::mem::replace(&mut self.measured_at, now)).as_secs_f64();
        let entered = std::mem::take(&mut self.entered) as f64;
        self.bytes_per_s = (self.bytes_per_s * SPEED_MEMORY_S + entered) / (SPEED_MEMORY_S + elapsed_s);

        let is_cut = self.limit.as_ref().is_some_and(|limit| !limit.cut_at.is_zero());
        self.proven.tick(entered, elapsed_s, congestion.is_none() && !has_queue && !is_cut);

        if let Some(limit) = &mut self.limit {
            if has_queue && limit.credit < limit.bytes_per_s * BURST_S {
                limit.needed_at = now;
            }
            if congestion.is_none() {
                limit.deepest = Duration::ZERO;
            }
            let yields = has_laggard && is_cut;
            if limit.credit < 0.0 && congestion.is_none() && !yields {
                limit.spent_s += if limit.bytes_per_s >= limit.uncut { elapsed_s } else { 0.0 };
                let growth_per_s = ((limit.spent_s - GENTLE_S) * GROWTH_RISE_PER_S)
                    .clamp(GROWTH_PER_S.start, GROWTH_PER_S.end);
                limit.bytes_per_s *= 1.0 + growth_per_s * elapsed_s;
            }
            let kept = (self.proven.bytes_per_s * PROVEN_HEADROOM).max(limit.bytes_per_s * LAGGARD_SHARE);
            let bytes_per_s = if yields { limit.bytes_per_s.min(kept) } else { limit.bytes_per_s };
            limit.credit = (limit.credit + bytes_per_s * elapsed_s).min(limit.bytes_per_s * BURST_S);
        }
        // Its clients leave a replica that is left behind, and must not come back to the pace of its worst moment.
        self.limit.take_if(|limit| now > limit.needed_at + UNNEEDED_AFTER || (is_left_behind && is_cut));
        if let (None, Some(start)) = (&self.limit, self.start_bytes_per_s) {
            self.limit = Some(Limit::starting(now, start.max(2.0 * self.proven.bytes_per_s)));
        }
        if let Some(congestion) = congestion.filter(|_| !is_left_behind) {
            self.cut(now, congestion);
        }
    }

    /// A cut takes a round trip to show. Until then it only deepens with the queue, and another
    /// follows only if the queue is not draining by then.
    fn cut(&mut self, now: Duration, Congestion { queue, round_trip, is_dropping }: Congestion) {
        if is_dropping {
            self.proven = Proven::default();
        }
        let (uncut, cut_at) = match &self.limit {
            Some(limit) if now <= limit.cut_at + round_trip && queue > limit.deepest => {
                (limit.uncut, limit.cut_at)
            }
            Some(limit) if now > limit.cut_at + round_trip && queue >= limit.deepest.mul_f64(DRAINING) => {
                (limit.bytes_per_s, now)
            }
            None if is_dropping || self.bytes_per_s > PACE_BYTES_PER_S_ORDINARY => (self.bytes_per_s, now),
            _ => return,
        };
        let share = queue.div_duration_f64(DEEP_QUEUE).clamp(CUT.start, CUT.end);
        let blameless = PACE_BYTES_PER_S_ORDINARY.min(uncut).max(self.proven.bytes_per_s * PROVEN_HEADROOM);
        let least = PACE_BYTES_PER_S_MIN.max(if is_dropping { 0.0 } else { blameless });
        self.limit = Some(Limit {
            bytes_per_s: (uncut * (1.0 - share)).max(least),
            credit: self.limit.as_ref().map_or(0.0, |limit| limit.credit),
            commit_time: round_trip * 3 / 2 + COMMIT_SLACK,
            cut_at,
            uncut,
            deepest: queue,
            spent_s: 0.0,
            needed_at: now,
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_idle_lane_is_never_cut_below_the_least_pace() {
        let (ms, mut pace) = (Duration::from_millis, Pace::default());
        for (now, queue, is_dropping) in [(1000, 100, true), (1010, 200, false)] {
            let congestion = Some(Congestion { queue: ms(queue), round_trip: ms(400), is_dropping });
            pace.tick(ms(now), Signs { congestion, ..Signs::default() }, false);
            assert_eq!(pace.limit_bytes_per_s(), Some(PACE_BYTES_PER_S_MIN));
        }
    }

    #[test]
    fn a_replica_that_is_left_behind_forgets_its_cut_pace_but_keeps_a_starting_one() {
        let ms = Duration::from_millis;
        let congestion = Some(Congestion { queue: ms(300), round_trip: ms(400), is_dropping: true });
        let limits = |mut pace: Pace| {
            [(10, false), (20, false), (30, true), (40, true), (50, false)].map(|(now, is_left_behind)| {
                pace.tick(ms(1000 + now), Signs { congestion, has_laggard: false, is_left_behind }, true);
                pace.limit_bytes_per_s()
            })
        };
        let cut = Some(PACE_BYTES_PER_S_MIN);
        assert_eq!(limits(Pace::default()), [cut, cut, None, None, cut]);
        let [_, cut, dropped, still, _] = limits(Pace::starting_at(1e7));
        assert!(cut < Some(1e7) && [dropped, still] == [Some(1e7); 2], "{cut:?} {dropped:?} {still:?}");
    }
}
