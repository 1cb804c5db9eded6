//! What a link has carried and dropped since the start of the run. Subtract two copies to get an interval.

use std::ops::AddAssign;
use std::time::Duration;

use crate::Kind;

/// The traffic of one kind on one link. Bytes include headers.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Count {
    /// The packets that were offered to the link, dropped or not.
    pub packets: u64,
    pub bytes: u64,
    /// The bytes that were not dropped, and so used the link's capacity.
    pub carried_bytes: u64,
    /// The bytes that were lost or policed, or that a path or a queue had no room for. Those that a downlink drops count as carried too.
    pub dropped_bytes: u64,
    pub lost: u64,
    /// The packets that found no room in the link's queue, the sender's uplink or the receiver's downlink.
    pub queue_full: u64,
    pub too_large: u64,
    pub policed: u64,
    /// The time that the carried packets spent in those queues, added up.
    pub queue_wait: Duration,
}

impl AddAssign for Count {
    fn add_assign(&mut self, other: Count) {
        self.packets += other.packets;
        self.bytes += other.bytes;
        self.carried_bytes += other.carried_bytes;
        self.dropped_bytes += other.dropped_bytes;
        self.lost += other.lost;
        self.queue_full += other.queue_full;
        self.too_large += other.too_large;
        self.policed += other.policed;
        self.queue_wait += other.queue_wait;
    }
}

/// One [`Count`] for each kind of traffic, in the order in which the kinds first appeared.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Counters(Vec<(Kind, Count)>);

impl Counters {
    pub fn by_kind(&self) -> impl Iterator<Item = (Kind, Count)> {
        self.0.iter().copied()
    }

    pub fn of(&self, kind: Kind) -> Count {
        self.by_kind().find(|(other, _)| *other == kind).map(|(_, count)| count).unwrap_or_default()
    }

    pub fn total(&self) -> Count {
        let mut total = Count::default();
        self.by_kind().for_each(|(_, count)| total += count);
        total
    }

    /// Counts what the receiver's downlink did with a packet that the link had carried.
    pub(crate) fn record_downlink(&mut self, kind: Kind, bytes: usize, outcome: Result<Duration, Dropped>) {
        let count = self.count_mut(kind);
        count.dropped_bytes += if outcome.is_err() { bytes as u64 } else { 0 };
        match outcome {
            Ok(queue_wait) => count.queue_wait += queue_wait,
            Err(_) => count.queue_full += 1,
        }
    }

    fn count_mut(&mut self, kind: Kind) -> &mut Count {
        let index = self.0.iter().position(|(other, _)| *other == kind).unwrap_or_else(|| {
            self.0.push((kind, Count::default()));
            self.0.len() - 1
        });
        &mut self.0[index].1
    }

    /// Counts one packet, given how long it was queued or why it was dropped.
    pub(crate) fn record(&mut self, kind: Kind, bytes: usize, outcome: Result<Duration, Dropped>) {
        let count = self.count_mut(kind);
        count.packets += 1;
        count.bytes += bytes as u64;
        count.dropped_bytes += if outcome.is_err() { bytes as u64 } else { 0 };
        match outcome {
            Ok(queue_wait) => {
                count.carried_bytes += bytes as u64;
                count.queue_wait += queue_wait;
            }
            Err(Dropped::Lost) => count.lost += 1,
            Err(Dropped::QueueFull) => count.queue_full += 1,
            Err(Dropped::TooLarge) => count.too_large += 1,
            Err(Dropped::Policed) => count.policed += 1,
        }
    }
}

/// Why a packet will not arrive.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Dropped {
    Lost,
    QueueFull,
    TooLarge,
    Policed,
}
