//! Tells the user of `tail --follow` when it is behind the log, and when it has caught up.

use std::time::{Duration, Instant};

/// A subscriber is behind if it has not reached a head that it was told of this long ago.
const CHECK_INTERVAL: Duration = Duration::from_secs(2);

#[derive(Default)]
pub struct Lag {
    /// The time of the last check, and the replica's head then.
    checked: Option<(Instant, u64)>,
    is_behind: bool,
}

impl Lag {
    pub fn notice(&mut self, now: Instant, position: u64, head: u64) -> Option<String> {
        let (checked_at, earlier_head) = *self.checked.get_or_insert((now, head));
        if self.is_behind && position >= head {
            *self = Lag::default();
            return Some("caught up with the log".into());
        }
        if now < checked_at + CHECK_INTERVAL {
            return None;
        }
        self.checked = Some((now, head));
        let is_behind = position < earlier_head.min(head);
        self.is_behind |= is_behind;
        is_behind.then(|| format!("behind the log by {} positions", head - position))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_lag_that_lasts_is_reported_and_then_so_is_its_end() {
        let (mut lag, start) = (Lag::default(), Instant::now());
        let steps = [(0, 5, 10), (2, 15, 90), (3, 20, 95), (4, 25, 100), (5, 110, 110), (9, 120, 120)];
        let notices = steps
            .map(|(second, position, head)| lag.notice(start + Duration::from_secs(second), position, head));
        let expected =
            [None, None, None, Some("behind the log by 75 positions"), Some("caught up with the log"), None];
        assert_eq!(notices.each_ref().map(Option::as_deref), expected);
    }
}
