//! What a replica whose store is behind still does for its clients.
//!
//! It takes their appends, since its peers send it the outcomes. It refuses at once whatever would have to wait for
//! its store, so that a client takes just that to another replica and keeps its appends at home.

/// A downlink of this many times the lanes' rate has room for the lanes, a catch-up, and a subscriber that another site feeds.
const DOWNLINK_LANES_MIN: f64 = 4.0;

/// How far the store is behind the peers' stores, by their last statuses.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Lag {
    /// The store keeps up, or no peer's does, so a client would gain nothing by leaving.
    #[default]
    None,
    /// The store is applying slots that the peers applied a while ago.
    Behind,
    /// The same, and our site's downlink is what limits the catch-up. Subscribers that left would fetch the same entries
    /// over that downlink a second time, so that neither they nor we would catch up.
    BehindOnThinDownlink,
    /// The store fell behind less than one commit's time ago, and may be current again before a barrier commits. So a
    /// linearizable read still waits here. A client that knows a better replica hedges by itself.
    Brief,
    /// The store makes no progress: it is catching up from a peer, or has applied nothing for seconds although slots
    /// wait, or has yet to recover from a lost disk.
    Stopped,
}

impl Lag {
    /// Completes "this replica is ..." in a refusal.
    pub const REASON: &str = "catching up";

    /// Takes into account the rate of our site's downlink, if that is known, and the rate at which the other lanes arrive.
    pub(crate) fn on_downlink(self, bytes_per_s: Option<f64>, lanes_bytes_per_s: f64) -> Self {
        let is_thin = bytes_per_s.is_some_and(|rate| rate < DOWNLINK_LANES_MIN * lanes_bytes_per_s);
        if self == Lag::Behind && is_thin { Lag::BehindOnThinDownlink } else { self }
    }

    /// Whether to refuse a read, when the store is at `position`.
    pub fn refuses_read(self, is_stale: bool, min_position: u64, position: u64) -> bool {
        match is_stale {
            true => self != Lag::None && min_position > position,
            false => matches!(self, Lag::Behind | Lag::BehindOnThinDownlink | Lag::Stopped),
        }
    }

    /// Whether to refuse new subscriptions and end the open ones. A store that is merely behind still feeds them.
    pub fn refuses_subscriptions(self) -> bool {
        self == Lag::Stopped
    }

    /// A heartbeat's `behind_at`, when the store is at `position`. Subscribers that have reached that position move to
    /// another replica.
    pub fn behind_at(self, position: u64) -> Option<u64> {
        match self {
            Lag::None | Lag::Brief | Lag::BehindOnThinDownlink => None,
            Lag::Behind => Some(position),
            Lag::Stopped => Some(0),
        }
    }

    /// Whether the store is too stale to check a caller's rights and leases against.
    pub fn refuses_to_judge(self) -> bool {
        self != Lag::None
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn subscribers_are_sent_away_only_if_the_downlink_has_room_for_them() {
        let lags = [None, Some(4e6), Some(3e6)].map(|downlink| Lag::Behind.on_downlink(downlink, 1e6));
        assert_eq!(lags.map(|lag| lag.behind_at(7)), [Some(7), Some(7), None]);
        assert!(lags.iter().all(|lag| lag.refuses_read(false, 0, 7) && lag.refuses_to_judge()));
        assert_eq!(Lag::Stopped.on_downlink(Some(3e6), 1e6), Lag::Stopped);
    }

    #[test]
    fn only_what_would_wait_for_the_store_is_refused() {
        let refusals = |lag: Lag| {
            let reads =
                [(false, 0), (true, 8), (true, 7)].map(|(stale, least)| lag.refuses_read(stale, least, 7));
            (reads, lag.refuses_subscriptions())
        };
        assert_eq!(refusals(Lag::None), ([false; 3], false));
        assert_eq!(refusals(Lag::Brief), ([false, true, false], false));
        assert_eq!(refusals(Lag::Behind), ([true, true, false], false));
        assert_eq!(refusals(Lag::Stopped), ([true, true, false], true));
    }
}
