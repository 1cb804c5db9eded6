//! The cluster version: one number, agreed through the log, that says which formats and apply rules are in use.
//!
//! Each release [supports a range](supported) of cluster versions, and writes only the formats of the version that its
//! cluster has reached. So a new binary works beside the old one, and can be rolled back, until an operator raises the
//! cluster version. Cluster version N came with release 0.N. `docs/versions.md` says how to change a format.
//!
//! | module | holds |
//! |---|---|
//! | [`rehearsal`] | a made-up next release, for tests |
//! | `number` | a cluster version, and a range of them |
//! | `table` | the formats of each cluster version, and which versions this release supports |
//! | [`codec`] | postcard, with fields that exist only from some cluster version on |

pub mod codec;
mod number;
pub mod rehearsal;
mod table;
pub mod trace;

pub use number::{ClusterVersion, VersionRange};
pub use table::{Constants, Formats, TABLE, TooOld, readable, release, supported};
