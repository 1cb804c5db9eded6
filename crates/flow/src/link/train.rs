//! The receiver's timing of a *train*, which is a burst of padding that measures a link and its sender's uplink.

use std::time::Duration;

use crate::limits::LATENESS_MAX;

/// Reordering by this much is longer than most trains take.
const REORDERING_DEEP: Duration = Duration::from_millis(50);

/// What arrived of the latest train, after its first packet.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Train {
    pub stamp: u32,
    pub bytes: u32,
    /// How long those bytes took to arrive.
    pub micros: u32,
    /// How much longer the first packet took than the one before the train. It waited for the other links' trains.
    pub wait_micros: u32,
}

#[derive(Default)]
pub struct Trains {
    latest: Train,
    /// When its first packet arrived and its last, and the longest time between two.
    times: Option<[Duration; 3]>,
    /// The stamp of the last train that we timed while the link kept its packets in order.
    timed_in_order: Option<u32>,
}

impl Trains {
    pub fn handle_padding(&mut self, arrived_at: Duration, stamp: u32, bytes: usize, wait_micros: u32) {
        let earlier_by = Duration::from_micros(self.latest.stamp.wrapping_sub(stamp).into());
        if self.times.is_some() && !earlier_by.is_zero() && earlier_by < LATENESS_MAX {
            return;
        }
        let Some([first, last, gap]) = self.times.as_mut().filter(|_| stamp == self.latest.stamp) else {
            self.latest = Train { stamp, bytes: 0, micros: 0, wait_micros };
            self.times = Some([arrived_at, arrived_at, Duration::ZERO]);
            return;
        };
        (*gap, *last) = (arrived_at.saturating_sub(*last).max(*gap), arrived_at);
        // A wire spaces packets evenly, so a gap that makes up most of the time means that this process stalled.
        let span = last.saturating_sub(*first);
        let is_stall = *gap > span / 2 && self.latest.bytes as usize > 4 * bytes;
        self.latest.micros = (if is_stall { span.saturating_sub(*gap) } else { span }).as_micros() as u32;
        self.latest.bytes = self.latest.bytes.saturating_add(bytes as u32);
    }

    /// The latest train, less the time that `reordering` explains. This errs towards a rate that is too high, which
    /// queueing or loss soon corrects, whereas one that is too low would hold appends back for seconds. Such an
    /// estimate never replaces a timing taken without reordering.
    pub fn latest(&mut self, reordering: Duration) -> Train {
        if reordering < REORDERING_DEEP {
            self.timed_in_order = self.times.map(|_| self.latest.stamp);
        } else if self.timed_in_order.is_some_and(|stamp| stamp != self.latest.stamp) {
            return Train { stamp: self.latest.stamp, ..Train::default() };
        }
        let span = self.times.map_or(Duration::ZERO, |[first, last, _]| last.saturating_sub(first));
        Train {
            micros: self.latest.micros.min(span.saturating_sub(reordering).as_micros() as u32),
            wait_micros: self.latest.wait_micros.saturating_sub(reordering.as_micros() as u32),
            ..self.latest
        }
    }
}
