//! The base times from which the strategy derives all its timeouts. No minority of the replicas can lengthen them.
//!
//! A timeout that adapts to one peer can be stretched to any length if that peer is slow or erratic. So each figure
//! here is an *order statistic*: the value within which a majority of the voters lies, counting ourselves as zero. With
//! seven voters that is the third-lowest of six peers. While four voters are healthy, it is at most the worst of those
//! four, whatever the other three do.
//!
//! What we have measured of one peer is a [`Distance`]. It can rank peers, but it cannot be added to a time
//! except through [`Pace::bound`].

use std::ops::Add;
use std::time::Duration;

/// A heartbeat may always be this late.
pub(crate) const SLACK_MIN: Duration = Duration::from_millis(12);

/// A delay measured for one peer, and therefore unbounded if that peer is faulty.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Distance(Duration);

impl From<Duration> for Distance {
    fn from(delay: Duration) -> Self {
        Self(delay)
    }
}

impl Add for Distance {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self(self.0 + other.0)
    }
}

impl Distance {
    /// The delay itself, if it is no longer than a bound that the [`Pace`] gives.
    pub fn within(self, bound: Duration) -> Option<Duration> {
        (self.0 <= bound).then_some(self.0)
    }

    /// How much longer one way takes over this round trip than over the `other`.
    pub fn one_way_beyond(self, other: Self) -> Self {
        Self(self.0.saturating_sub(other.0) / 2)
    }
}

/// What we have measured of one voter that is up.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Timing {
    pub round_trip: Option<Duration>,
    /// How late its heartbeats have been.
    pub slack: Duration,
    /// How long it says that its lane waits for its link to us.
    pub lane_delay: Duration,
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct Pace {
    /// The round trip to a majority, or to as many voters as we hear.
    pub floor: Duration,
    /// How late a message from that majority may be before we act on its absence.
    pub slack: Duration,
    /// How long its lanes wait for their links.
    pub lane_delay: Duration,
    /// How long a slot or a batch may wait before we suppose that a message was lost:
    /// `2 × (floor + lane delay) + 8 × slack + hedging delay`.
    pub retry_delay: Duration,
}

impl Default for Pace {
    fn default() -> Self {
        Self::of(&[], 1, Duration::ZERO)
    }
}

impl Pace {
    pub fn of(peers: &[Timing], quorum: usize, hedging_delay: Duration) -> Self {
        let of_majority = |figure: fn(&Timing) -> Option<Duration>| {
            let mut figures: Vec<_> = peers.iter().filter_map(figure).chain([Duration::ZERO]).collect();
            figures.sort();
            figures[quorum.clamp(1, figures.len()) - 1]
        };
        let (floor, lane_delay) =
            (of_majority(|peer| peer.round_trip), of_majority(|peer| Some(peer.lane_delay)));
        let slack = of_majority(|peer| Some(peer.slack)).max(SLACK_MIN);
        Self { floor, slack, lane_delay, retry_delay: 2 * (floor + lane_delay) + 8 * slack + hedging_delay }
    }

    /// How much of one peer's delay we are willing to wait for.
    pub fn bound(&self, distance: Distance) -> Duration {
        distance.0.min(self.retry_delay)
    }

    /// The most lateness that we allow any one peer. Going around it costs about one round trip to a majority.
    pub fn slack_max(&self) -> Duration {
        self.slack + self.floor
    }
}
