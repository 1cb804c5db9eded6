//! Takes a stopped cluster from before [`ClusterVersion::OLDEST`] to that version.
//!
//! After a crash, no single folder shows which of the last commands were acknowledged: that takes the votes of a majority.
//! The version must also rise at the same slot for every replica. So a migration has two steps:
//!
//! 1. [`Folder::migrate`] runs on each stopped node. It records the operator's consent, and converts the store's files. It
//!    leaves the WAL alone.
//! 2. The replicas start. Each applies its WAL by the rules of the release that wrote it, and a majority decides the open
//!    slots, as after any crash. A migrated replica then submits the [`raise`]. Until that is applied, it
//!    [takes no append](awaits_raise), so no client's command is ever judged by the old rules.
//!
//! The decoders of old store files stay in the store's crate, because they fill its private types and `restore` needs them too.
//! `journal/dropping-cluster-version-2.md` has the other designs.
//!
//! [`ClusterVersion::OLDEST`]: quorumline_version::ClusterVersion::OLDEST

mod folder;
mod raise;

pub use folder::{Error, Folder, Outcome, trusts_format_5};
pub use raise::{awaits_raise, raise};
