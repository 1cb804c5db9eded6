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
    /// When the first packet of its second half arrived.
    rear_at: Option<Duration>,
    /// By how much its second half has overtaken its first.
    overtaken: Duration,
    /// The stamp of the last train that we timed while the link kept its packets in order.
    timed_in_order: Option<u32>,
}

impl Trains {
    pub fn handle_padding(
        &mut self,
        arrived_at: Duration,
        stamp: u32,
        bytes: usize,
        wait_micros: u32,
        is_rear: bool,
    ) {
        let earlier_by = Duration::from_micros(self.latest.stamp.wrapping_sub(stamp).into());
        if self.times.is_some() && !earlier_by.is_zero() && earlier_by < LATENESS_MAX {
            return;
        }
        let Some([first, last, gap]) = self.times.as_mut().filter(|_| stamp == self.latest.stamp) else {
            self.latest = Train { stamp, bytes: 0, micros: 0, wait_micros };
            self.times = Some([arrived_at, arrived_at, Duration::ZERO]);
            (self.rear_at, self.overtaken) = (is_rear.then_some(arrived_at), Duration::ZERO);
            return;
        };
        if is_rear {
            self.rear_at.get_or_insert(arrived_at);
        } else if let Some(rear_at) = self.rear_at {
            self.overtaken = arrived_at.saturating_sub(rear_at);
        }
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
        let span = self.times.map_or(Duration::ZERO, |[first, last, _]| last.saturating_sub(first));
        // A quiet link has too few other packets to show its reordering, so the train must show its own.
        let is_shuffled = self.overtaken >= REORDERING_DEEP.max(span / 2);
        if is_shuffled && self.timed_in_order.is_none_or(|stamp| stamp == self.latest.stamp) {
            self.timed_in_order = None;
            return Train { micros: 0, wait_micros: 0, ..self.latest };
        }
        if reordering < REORDERING_DEEP {
            self.timed_in_order = self.times.map(|_| self.latest.stamp);
        } else if self.timed_in_order.is_some_and(|stamp| stamp != self.latest.stamp) {
            return Train { stamp: self.latest.stamp, ..Train::default() };
        }
        Train {
            micros: self.latest.micros.min(span.saturating_sub(reordering).as_micros() as u32),
            wait_micros: self.latest.wait_micros.saturating_sub(reordering.as_micros() as u32),
            ..self.latest
        }
    }
}
