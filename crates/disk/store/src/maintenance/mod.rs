//! The background work that keeps the store durable and bounded: checkpoints, compaction, purging and scrubbing. The
//! caller schedules all of it.
//!
//! A checkpoint is short and must be regular; maintenance can take many seconds. So a server gives
//! each a thread, and they meet only to commit.

mod checkpoint;
mod compaction;
mod purge;
mod purge_damaged;
mod recovery;
mod retention_filter;
mod scrub;
mod state;
mod survey;
mod used_files;

pub use self::purge_damaged::DamagedPurge;
pub(super) use self::retention_filter::RetentionFilter;
pub(super) use self::state::{Committer, Maintainer, Scrubbed};
