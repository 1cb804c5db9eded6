//! The bytes that the links can accept now, for each link and for the lane as a whole.

use std::time::Duration;

use crate::rate::time_for;

/// A large value makes a batch wait about this long for a link, which is no sign that the link is full.
pub const WAIT_NORMAL: Duration = Duration::from_millis(30);
/// How long a lane may wait for the links to a majority before admission holds appends back.
const LANE_WAIT_MAX: Duration = Duration::from_millis(100);
/// A full link takes one status for each time that it could carry this much, which gives statuses about 2% of it.
const BYTES_PER_STATUS: usize = 16_000;
/// A link that is rationed leaves this long between statuses. Six such links free about 3 Mbit/s of a downlink.
const STATUS_SPACING_RATIONED: Duration = Duration::from_millis(11);

/// What a link could take now.
#[derive(Clone, Copy, Debug)]
pub struct Capacity {
    /// How long a message would wait for the link, or for its turn on the uplink.
    pub wait: Duration,
    /// How long it would wait if the link had the uplink to itself.
    pub own_wait: Duration,
    /// The rate at which it pulls messages while all links are busy.
    pub bytes_per_s: f64,
    /// The rate at which it would with the uplink to itself.
    pub own_bytes_per_s: f64,
    /// The rate at which all links together pull messages. It is infinite until the uplink has been measured.
    pub uplink_bytes_per_s: f64,
    /// How many bytes it would take within the spare rates.
    pub spare_bytes: usize,
    /// The bytes of the lane's next batches that the peer has already been sent. They add no wait.
    pub prepaid_bytes: usize,
    /// The link, the uplink or the peer's downlink is busy, so whatever we save on statuses goes to batches.
    pub is_rationed: bool,
    /// How much more the link, the uplink and the peer's downlink would all carry, with a margin for bursts.
    pub idle_bytes_per_s: f64,
    /// Each message that the link pulled before this time has arrived, or the link has given up on it.
    pub in_flight_from: Duration,
    /// The peer has recently reported on the link. Otherwise the rates are those from the last report.
    pub is_heard: bool,
    /// The round trip of its late packets, while many come far too late. Heartbeats measure only the early ones.
    pub late_round_trip: Duration,
    /// From sending a packet to the report on it, by the latest report. `None` without a connection, or before any report.
    pub round_trip: Option<Duration>,
    /// For how long the oldest message that no report covers has been on its way.
    pub silence: Duration,
    /// How long a message may wait for the link's next turn.
    pub turn: Duration,
}

impl Default for Capacity {
    /// A link that nobody has measured holds nothing back.
    fn default() -> Self {
        let (wait, bytes_per_s) = (Duration::ZERO, 1e9);
        Self {
            wait,
            own_wait: wait,
            bytes_per_s,
            own_bytes_per_s: bytes_per_s,
            uplink_bytes_per_s: f64::INFINITY,
            spare_bytes: 1 << 20,
            prepaid_bytes: 0,
            is_rationed: false,
            idle_bytes_per_s: bytes_per_s,
            in_flight_from: Duration::MAX,
            is_heard: true,
            late_round_trip: Duration::ZERO,
            round_trip: None,
            silence: Duration::ZERO,
            turn: Duration::ZERO,
        }
    }
}

impl Capacity {
    /// The capacity that is left behind a queue of this many bytes.
    pub fn behind(self, bytes: usize) -> Self {
        let (bytes, prepaid_bytes) =
            (bytes.saturating_sub(self.prepaid_bytes), self.prepaid_bytes.saturating_sub(bytes));
        Self {
            prepaid_bytes,
            wait: self.wait + time_for(bytes, self.bytes_per_s),
            own_wait: self.own_wait + time_for(bytes, self.own_bytes_per_s),
            spare_bytes: self.spare_bytes.saturating_sub(bytes),
            ..self
        }
    }

    /// The minimum time between two statuses while the link is full or rationed. A status supersedes all earlier ones,
    /// so skipping is safe.
    pub fn status_spacing(&self) -> Duration {
        let least = if self.is_rationed { STATUS_SPACING_RATIONED } else { Duration::ZERO };
        time_for(BYTES_PER_STATUS, self.bytes_per_s).clamp(least, LANE_WAIT_MAX)
    }

    fn lane_bytes(&self) -> usize {
        let time = LANE_WAIT_MAX.saturating_sub(self.wait);
        if time.is_zero() { 0 } else { (time.as_secs_f64() * self.bytes_per_s) as usize + self.prepaid_bytes }
    }
}

/// How much more the links would take of our lane.
#[derive(Clone, Copy, Debug, Default)]
pub struct Allowance {
    /// The bytes that can be added before the lane would wait too long for the links.
    pub bytes: usize,
    /// The bytes that can be added within the links' spare rate.
    pub spare_bytes: usize,
    /// The same as `bytes`, for large values that are sent ahead of the lane. With `None`, large values go in the lane.
    pub ahead_bytes: Option<usize>,
    /// The rate at which the links carry the lane.
    pub bytes_per_s: f64,
    /// The lane is already waiting for the links.
    pub has_wait: bool,
    /// The links reach no majority. Appends that are offered now will be a backlog once they do.
    pub is_cut_off: bool,
    /// The round trip to a majority, by way of the first proposer.
    pub round_trip: Duration,
    /// The part of a majority's syncs that fewer bytes would not shorten.
    pub sync_latency: Duration,
    /// What has been decided, and a majority's stores have yet to apply or to sync.
    pub unstored_bytes: usize,
    /// This process has lately spent much of its time waiting for a processor.
    pub is_starved: bool,
}

impl Allowance {
    /// How long a commit takes however little the lane holds. A vote waits for the sync that is under way, and then for its own.
    pub fn least_commit(&self) -> Duration {
        self.round_trip + 2 * self.sync_latency
    }

    /// The allowance of the best `needed` links, which set the lane's pace. Also returns whether even those links are
    /// full.
    pub fn of(mut capacities: Vec<Capacity>, needed: usize) -> (Self, bool) {
        // With too few links for a majority, the lane reaches one only through a neighbour that relays it. Any other
        // link may be to a faulty minority, so only the best counts.
        if capacities.len() < needed {
            capacities = capacities.into_iter().max_by_key(Capacity::lane_bytes).into_iter().collect();
        }
        let Some(last) = capacities.len().min(needed).checked_sub(1) else {
            let Capacity { bytes_per_s, spare_bytes, .. } = Capacity::default();
            return (Self { bytes: usize::MAX, spare_bytes, bytes_per_s, ..Self::default() }, false);
        };
        let mut round_trips: Vec<_> = capacities.iter().map(|capacity| capacity.late_round_trip).collect();
        let round_trip = *round_trips.select_nth_unstable(last).1;
        capacities.sort_by_key(|capacity| std::cmp::Reverse(capacity.spare_bytes));
        let spare_bytes = capacities[last].spare_bytes;
        capacities.sort_by_key(|capacity| std::cmp::Reverse(capacity.lane_bytes()));
        // A slot needs one majority that holds every lane. So once even the best links have a queue, the slowest link
        // sets the pace.
        let is_tight = capacities.iter().filter(|capacity| capacity.wait <= WAIT_NORMAL).count() <= last;
        let capacity = capacities[if is_tight { capacities.len() - 1 } else { last }];
        (
            Self {
                bytes: capacity.lane_bytes(),
                spare_bytes,
                bytes_per_s: capacity.bytes_per_s,
                has_wait: capacity.wait > WAIT_NORMAL / 2,
                round_trip,
                ..Self::default()
            },
            is_tight,
        )
    }

    pub fn at_least(self, bytes: usize) -> Self {
        Self { bytes: self.bytes.max(bytes), spare_bytes: self.spare_bytes.max(bytes), ..self }
    }

    pub fn at_most(self, bytes: usize) -> Self {
        Self { bytes: self.bytes.min(bytes), spare_bytes: self.spare_bytes.min(bytes), ..self }
    }

    /// What is left after this many bytes.
    pub fn after(self, bytes: usize) -> Self {
        Self {
            bytes: self.bytes.saturating_sub(bytes),
            spare_bytes: self.spare_bytes.saturating_sub(bytes),
            ..self
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn late_packets_lengthen_the_round_trip_only_if_no_majority_is_without_them() {
        let round_trip_s = |seconds: [u64; 6]| {
            let capacity =
                |seconds| Capacity { late_round_trip: Duration::from_secs(seconds), ..Capacity::default() };
            Allowance::of(seconds.map(capacity).into(), 3).0.round_trip.as_secs()
        };
        assert_eq!([[4, 0, 4, 0, 4, 0], [4, 0, 2, 0, 4, 3]].map(round_trip_s), [0, 2]);
    }
}
