//! An ideal queue, which says when a resource was overloaded.

use std::ops::Range;

use crate::history::{Micros, SECOND};

/// The step in which the queues are followed.
pub const TICK: Micros = SECOND / 10;
/// A queue is overloaded once it holds this much work. Less is an ordinary burst.
const OVERLOAD_S: f64 = 1.0;
/// A system must shed load before it is this far behind, and have recovered this long after an overload.
const RECOVERY_S: f64 = 2.0;

/// An ideal queue, measured in the seconds that its work would take.
#[derive(Default)]
pub struct Queue {
    backlog_s: f64,
    /// Since the queue was last empty: when that was, its largest backlog, and when it last had that.
    busy: Option<(Micros, f64, Micros)>,
    /// The least backlog since that peak, and when it last had that.
    trough: (f64, Micros),
    now: Micros,
    overloads: Vec<Range<Micros>>,
}

impl Queue {
    pub fn step(&mut self, from: Micros, work_s: f64) {
        self.now = from + TICK;
        self.backlog_s = (self.backlog_s + work_s - TICK as f64 / SECOND as f64).clamp(0.0, RECOVERY_S);
        // A queue that had shrunk and has grown by that much again is in a new overload.
        let (trough_s, trough_at) = self.trough;
        let had_shrunk = self.busy.is_some_and(|(_, peak_s, _)| trough_s < peak_s);
        if had_shrunk && self.backlog_s - trough_s >= OVERLOAD_S {
            self.end_busy_period();
            self.busy = Some((trough_at, 0.0, trough_at));
        }
        if self.backlog_s > 0.0 {
            let (_, peak_s, peaked_at) = self.busy.get_or_insert((from, 0.0, from));
            if self.backlog_s >= *peak_s {
                (*peak_s, *peaked_at) = (self.backlog_s, self.now);
            }
            if *peaked_at == self.now || self.backlog_s <= trough_s {
                self.trough = (self.backlog_s, self.now);
            }
        } else {
            self.end_busy_period();
        }
    }

    /// An overload lasts from when the queue began to grow until it is empty, or has had the time to recover.
    fn end_busy_period(&mut self) {
        if let Some((since, _, peaked_at)) = self.busy.take().filter(|(_, peak_s, _)| *peak_s >= OVERLOAD_S) {
            self.overloads.push(since..self.now.min(peaked_at + (RECOVERY_S * SECOND as f64) as Micros));
        }
    }

    pub fn finish(mut self) -> Vec<Range<Micros>> {
        self.end_busy_period();
        self.overloads
    }
}
