//! Every bound and interval of a replica, beyond those of its consensus and its flow control.

use std::time::Duration;

const MIB: usize = 1 << 20;

/// Admitted commands that the lane has yet to take. More are refused.
pub const SUBMITTED_BYTES_MAX: usize = 32 * MIB;
/// Records waiting for the WAL. Beyond this the replica stops listening until its disk catches up.
pub const UNSYNCED_BYTES_MAX: usize = 96 * MIB;
/// Decided commands waiting for the Store. More stay in the consensus, which has its own bound.
pub const UNAPPLIED_BYTES_MAX: usize = 16 * MIB;
/// What an item in a queue is taken to cost beyond its bytes, so that empty ones are bounded too.
pub const ITEM_OVERHEAD_BYTES: usize = 64;

/// How long after a start a catch-up waits to hear a majority before it chooses its sources.
pub const SOURCES_WAIT_MAX: Duration = Duration::from_secs(2);
/// The status is refreshed no more often than the first, and no less often than the second.
pub const STATUS_AGE_MIN: Duration = Duration::from_millis(10);
pub const STATUS_AGE_MAX: Duration = Duration::from_millis(50);
/// How often appends that have queued for too long are refused.
pub const EXPIRY_INTERVAL: Duration = Duration::from_millis(100);
/// For how long after it last held appends back a replica says that it is overloaded.
pub const OVERLOAD_MEMORY: Duration = Duration::from_millis(500);

/// Outcomes that wait to be sent to one peer, and outcomes that wait to be used. More are dropped.
pub const OUTCOMES_UNSENT_BYTES_MAX: usize = 256 << 10;
pub const OUTCOMES_KEPT_BYTES_MAX: usize = 4 * MIB;
/// What one message of outcomes holds. A failure that names more conditions is left for its owner to apply.
pub const OUTCOMES_PER_MESSAGE_MAX: usize = 256;
pub const OUTCOME_CONDITIONS_MAX: usize = 16;
/// A peer's outcomes wait this long for us to apply their slot ourselves, so that a replica that keeps up answers
/// only what its own store can already show.
pub const OUTCOMES_GRACE: Duration = Duration::from_millis(5);

/// The least time between two links' probes, which may share an uplink.
pub const PROBE_SPACING: Duration = Duration::from_millis(100);

/// The least time between two barriers, and how many may be in the lane.
pub const BARRIER_SPACING: Duration = Duration::from_millis(1);
pub const BARRIERS_MAX: usize = 2048;
/// Callers that wait for the next barrier to enter the lane. More are refused.
pub const GATHERED_MAX: usize = 64 << 10;

// A full window of large appends leaves room for light writers, and they for barriers and expiries.
const _: () = {
    use quorumline_flow::limits::{ADMITTED_BYTES_MAX, WINDOW_BYTES_MAX};
    assert!(WINDOW_BYTES_MAX + quorumline_state::limits::COMMAND_BYTES_MAX < ADMITTED_BYTES_MAX);
    assert!(ADMITTED_BYTES_MAX + MIB < SUBMITTED_BYTES_MAX);
};
