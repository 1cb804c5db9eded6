//! A running replica: the [service](quorumline_service) in front of an [engine](quorumline_engine).
//!
//! | module | holds |
//! |---|---|
//! | `lifecycle` | start, repair and stop |
//! | `role` | how the service's appends and barriers reach the engine |
//! | `quotas` | showing what services use, and reporting a low disk |
//! | `admin`, `observe` | what operators and their monitoring call |

mod admin;
mod compaction;
mod lifecycle;
mod limits;
#[cfg(test)]
mod memory_sums;
mod observe;
mod quotas;
mod retention;
mod revoked_peers;
mod role;
mod versions;

pub use self::lifecycle::run;
