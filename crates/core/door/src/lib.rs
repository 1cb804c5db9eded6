//! A node's end of a client's pipeline, with no I/O and no clock. The server and the simulator both run it.
//!
//! A [`Session`] counts the calls that are open, queues their answers fairly, and says when the next response is due and what
//! goes into it. It knows nothing of what carries the messages.

pub mod limits;
mod patience;
mod session;
mod unsent;

use quorumline_api::Pulse;
use quorumline_replica::ClientHeartbeat;

pub use self::patience::Patience;
pub use self::session::{Response, Session};
pub use self::unsent::Author;

/// What a node whose store is at `position` tells its clients of itself. The API calls a heartbeat a `Pulse`.
pub fn pulse(cluster: u64, heartbeat: &ClientHeartbeat, position: u64, received: u64) -> Pulse {
    Pulse {
        cluster,
        position: heartbeat.recent_position(position),
        serving: heartbeat.serving,
        expected_wait_us: heartbeat.expected_wait.as_micros().try_into().unwrap_or(u32::MAX),
        received,
        overloaded: heartbeat.overloaded,
        only_forwards: false,
        behind_at: heartbeat.lag.behind_at(position),
        credit_bytes: heartbeat.credit_bytes,
    }
}
