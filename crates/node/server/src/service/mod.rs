//! The API that clients call, the same for a replica and for a follower. Either stands behind it as a [`Role`].
//!
//! ```text
//!  grpc ─┬─ pipeline ─┬─▶ appends ──────────────────────────────────▶ role
//!  http ─┴────────────┼─▶ reads ─────────┬─▶ access ─▶ barrier ─────▶ role
//!                     └─▶ subscriptions ─┴─▶ store_reader ─▶ pages ─▶ the role's store
//! ```
//!
//! `grpc`, `http` and `etcd` only translate: each operation is written once, over the API's messages. No call has a fixed
//! deadline of our making, so a slow network costs only time. What calls can hold is bounded instead, by the
//! [port](crate::port) and by the replica's admission control.

mod access;
mod appends;
mod barrier;
mod etcd;
mod grpc;
mod history;
mod http;
mod id_text;
mod lacking;
mod lease_snapshots;
mod leases;
mod log_reader;
mod marks;
mod objects;
mod pages;
mod parts;
mod pipeline;
mod position;
mod present;
mod queries;
mod reads;
mod role;
mod roster;
mod serve;
mod settling;
mod store_reader;
mod streams;
mod subscriptions;
mod txn;
mod unsent;
mod usage;
mod waiters;

/// The JSON of the HTTP API, which the command line reads and prints too.
pub mod json {
    pub use super::http::grants::{describe as lease, with_key};
    pub use super::http::json::entry;
    pub use super::http::txn_json::{parse as parse_txn, results as txn_results};
}

pub use self::appends::{Path, denial, has_reads, translate};
pub use self::barrier::Barriers;
pub use self::http::{NoInput, Refusal, monitoring};
pub use self::pages::from_api;
pub use self::parts::Service;
pub use self::position::Position;
pub use self::role::{Reply, Role, with_machine, with_summary};
pub use self::roster::Roster;
pub use self::serve::{Endpoint, serve};
pub use self::usage::may_see_services;
