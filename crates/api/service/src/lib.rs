//! The API that clients call, the same for a replica and for a follower. Either stands behind it as a [`Role`].
//!
//! ```text
//!  grpc ─┬─ pipeline ─┬─▶ appends ──────────────────────────────────▶ role
//!  http ─┴────────────┼─▶ reads ─────────┬─▶ access ─▶ barrier ─────▶ role
//!                     └─▶ subscriptions ─┴─▶ store_reader ─▶ pages ─▶ the role's store
//! ```
//!
//! The crates `grpc`, `http` and `etcd` only translate: each operation is written once, over the API's messages. No call has a fixed
//! deadline of our making, so a slow network costs only time. What calls can hold is bounded instead, by the
//! [port](quorumline_port) and by the replica's admission control.

mod access;
mod appends;
mod barrier;
mod detach;
pub mod expiry;
mod history;
pub mod id_text;
mod lacking;
mod lease_snapshots;
pub mod leases;
pub mod limits;
mod locating;
mod log_reader;
pub mod marks;
pub mod objects;
pub mod pages;
mod parts;
mod pass_on;
mod pipeline;
mod position;
mod present;
pub mod proxy;
mod queries;
mod reads;
pub mod role;
mod roster;
mod settling;
mod slow;
mod store_reader;
mod streams;
pub mod subscriptions;
mod top;
pub mod txn;
mod usage;
mod waiters;

pub use self::appends::{Again, Lane, Path, Screening, denial, has_reads, translate};
pub use self::barrier::Barriers;
pub use self::pages::from_api;
pub use self::parts::Service;
pub use self::position::Position;
pub use self::role::{Reply, Role, with_machine, with_summary};
pub use self::roster::{Roster, speaks_for};
pub use self::usage::may_see_services;
