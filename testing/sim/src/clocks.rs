//! The hosts' wall clocks. They are close to each other, but for one that is years ahead.

use std::time::Duration;

use quorumline_replica::consensus::MemberId;
use quorumline_state::Command;

const START: Duration = Duration::from_secs(1_800_000_000);
/// Far longer than any run.
const ERROR: Duration = Duration::from_secs(100_000_000);
const WRONG_HOST: u32 = 2;

/// The time since 1970 that a host believes in, so long after the run began.
pub fn wall(host: MemberId, now: Duration) -> Duration {
    START + now + if host.0 == WRONG_HOST { ERROR } else { Duration::from_millis(host.0.into()) }
}

/// The wrong clock must never reach the log.
pub fn check(command: &Command) {
    let is_right =
        matches!(command, Command::Time { ms } if u128::from(*ms) < (START + ERROR / 2).as_millis());
    assert!(is_right, "one wrong clock has moved the log's time");
}
