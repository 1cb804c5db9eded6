//! Many calls on one stream, with heartbeats. The API calls a heartbeat a `Pulse`.
//!
//! ```text
//!                    ┌─ plain appends, in one chunk ─▶ lane ─▶ numbered replies ─┐
//!  stream ─▶ calls ──┤                                                           ├─▶ session ─▶ responses ─▶ stream
//!                    └─ all else ─▶ a task, in order ─▶ reads, appends ──────────┘
//! ```
//!
//! The connection polls its pipeline itself, perhaps at [the door](quorumline_port::door), so `stream` never waits. Whatever might
//! wait for the store goes to a task on the caller's share of the threads.

mod calls;
mod responses;
mod shared;
mod stream;

pub use self::shared::Pipelines;
