//! When a replica takes its next turn.
//!
//! Waking a thread costs tens of microseconds, and a turn on a cold cache about as much. In one room that is most of an
//! append's wait, so each input gets a turn at once. Across regions it is most of the processor time, so a busy replica rests
//! after each turn, and lets inputs gather. The kernel notes when each datagram arrived, so a rest does not look like a queue.

use std::time::Duration;

use quorumline_replica::limits::NEAR_ROUND_TRIP_MAX;

/// A round lasts this part of the round trip to a majority. An append meets about three, and waits for half of each.
const ROUNDS_IN_ROUND_TRIP: u32 = 128;
const ROUND_MAX: Duration = Duration::from_millis(1);

#[derive(Default)]
pub struct Rounds {
    last_began: Duration,
}

impl Rounds {
    /// Until when to ignore inputs, after a turn that `began` then. The next is `due` even without any. `round_trip` is that to a
    /// majority, while we hear one.
    pub fn rest_until(&mut self, began: Duration, due: Duration, round_trip: Option<Duration>) -> Duration {
        let far = round_trip.filter(|round_trip| *round_trip > NEAR_ROUND_TRIP_MAX).unwrap_or_default();
        let round = (far / ROUNDS_IN_ROUND_TRIP).min(ROUND_MAX);
        // Where inputs are sparse, a rest would only be one more wake-up.
        let is_busy = began < std::mem::replace(&mut self.last_began, began) + 2 * round;
        if is_busy { due.min(began + round) } else { began }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_busy_replica_that_is_far_from_its_majority_rests_and_never_past_a_timer() {
        let ms = Duration::from_millis;
        let rest = |gap, due, round_trip| {
            let mut rounds = Rounds { last_began: ms(100) - gap };
            rounds.rest_until(ms(100), ms(100) + due, round_trip) - ms(100)
        };
        assert_eq!(rest(ms(1), ms(9), Some(ms(200))), ms(1));
        assert_eq!(rest(ms(1), ms(1) / 2, Some(ms(200))), ms(1) / 2);
        assert_eq!(rest(ms(5), ms(9), Some(ms(200))), ms(0));
        assert_eq!(rest(ms(0), ms(9), Some(ms(1))), ms(0));
        assert_eq!(rest(ms(0), ms(9), None), ms(0));
    }
}
