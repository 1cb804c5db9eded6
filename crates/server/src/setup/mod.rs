//! What must be on disk before a replica can start, and how it gets there.
//!
//! ```text
//! CLUSTER/authority/     the key that issues certificates; no replica needs it
//! CLUSTER/root/          a client certificate with every right
//! CLUSTER/NAME/          all that one member needs, to be moved to its host
//!     config.toml
//!     tls/
//!     data/identity      whose data this is
//!     data/reached       a slot that the store has synced, which tells it from an old copy
//!     data/wal/          votes and recent batches, and the stamp that tells them from a copy
//!     data/store/        the applied log and the keyed state
//! ```

mod address;
mod cluster;
mod data;
mod identity;
mod restore;
mod tls;

pub use address::check_new_addresses;
pub use cluster::{ClusterFolder, Founding};
pub use data::DataFolder;
pub(crate) use data::NO_BIRTH_TIMES;
pub use identity::Membership;
pub(crate) use identity::random_bytes;
pub use restore::Backup;
pub use tls::{Renewal, TlsFolder};
