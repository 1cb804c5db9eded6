//! What must be on disk before a replica can start, and how it gets there.
//!
//! ```text
//! CLUSTER/authority/     the key that issues certificates, its settings, and copies of what it has issued; no replica needs it
//! CLUSTER/root/          a client certificate with every right
//! CLUSTER/NAME/          all that one member needs, to be moved to its host
//!     config.toml
//!     tls/
//!     data/identity      whose data this is
//!     data/wal/          votes and recent batches, and the note that ties them to their anchor
//!     data/store/        the applied log and the keyed state
//! ```

mod address;
mod anchors;
mod aside;
mod ballast;
mod cluster;
pub mod config;
mod data;
pub mod failure;
mod guesses;
mod identity;
pub mod limits;
mod links;
mod losses;
mod moves;
mod purge_aside;
mod restore;
mod seal;
mod store_limits;

pub use address::check_new_addresses;
pub use anchors::{NoAnchorPlace, empty_decayed_anchor, find_followers_anchor};
pub use cluster::{ClusterFolder, Founding, Issuer, Issuing, Scratch, parse_duration, parse_lifetime};
pub use data::DataFolder;
pub use guesses::{Guesses, replay};
pub use identity::Membership;
pub use identity::random_bytes;
pub use links::link_store;
pub use losses::LeaseChoice;
pub use moves::{Mark, Vouch, Vouched};
pub use purge_aside::PurgeAside;
pub use restore::Backup;
pub use restore::first_position;
pub use store_limits::store_limits;
