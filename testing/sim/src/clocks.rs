//! The hosts' wall clocks. They are close to each other, but for one that is years ahead.

use std::time::Duration;

use quorumline_replica::consensus::MemberId;

const START: Duration = Duration::from_secs(1_800_000_000);
/// Far longer than any run.
const ERROR: Duration = Duration::from_secs(100_000_000);
const WRONG_HOST: u32 = 2;
/// How far the other clocks are ahead at most.
const SKEW_MAX: Duration = Duration::from_millis(15);

/// The time since 1970 that a host believes in, so long after the run began.
pub fn wall(host: MemberId, now: Duration) -> Duration {
    START
        + now
        + if host.0 == WRONG_HOST { ERROR } else { Duration::from_millis(host.0.into()).min(SKEW_MAX) }
}

/// The wrong clock must never reach the log, and no time may be later than its commit.
pub fn check_not_late(time_ms: u64, applied_at: Duration) {
    assert!(
        Duration::from_millis(time_ms) <= START + applied_at + SKEW_MAX,
        "the log's time is in the future"
    );
}

/// A host with a right clock gives no command a time over 20 ms before it took it, however late any message is.
pub fn check_not_early(host: MemberId, time_ms: u64, taken_at: Duration) {
    let early_ms = ((START + taken_at).as_millis() as u64).saturating_sub(time_ms);
    assert!(
        host.0 == WRONG_HOST || early_ms <= 20,
        "a command of replica {host} has a time {early_ms} ms early"
    );
}
