//! The Rust client for Quorumline.
//!
//! ```no_run
//! use quorumline_client::{Append, Client, Config, Consistency};
//!
//! # async fn example() -> Result<(), quorumline_client::Error> {
//! let client = Client::new(Config::new(["127.0.0.1:7401", "127.0.0.1:7402", "127.0.0.1:7403"]))?;
//! let position = client.append(Append::new().put("flags/http3", "on")).await?;
//! let flag = client.get("flags/http3", Consistency::Linearizable).await?;
//! assert!(flag.position >= position);
//! # Ok(())
//! # }
//! ```
//!
//! The client connects to every address and uses the one that answers soonest. When that
//! replica falls silent, which shows within about 50 ms, open calls are sent to the next best under the
//! same request IDs, so each append is written once. `docs/api.md` describes how.
//!
//! For a local copy of some prefixes, see [`Mirror`]. For one worker at a time, see [`Client::lock`] and [`Client::election`].

mod append;
mod client;
mod config;
mod consumer;
mod election;
mod error;
mod event;
mod granted;
mod history;
mod hurry;
mod id;
mod lease;
mod lock;
mod members;
mod mirror;
mod moment;
mod net;
mod object;
mod pauses;
mod read;
mod renewal;
mod shared;
mod subscription;
mod turn;
mod txn;
mod upstream;
mod withdrawal;

// The simulator drives these without I/O. They are no part of the supported interface.
#[doc(hidden)]
pub mod limits;
#[doc(hidden)]
pub mod routing;

pub use quorumline_api::compare::{Operand, Relation};
pub use quorumline_api::meta::LeaseEnd;
pub use quorumline_api::{
    Bookmark, Compare, Condition, DeleteOp, Entry, GetResponse, HistoryResponse, Keys, LeaseInfo,
    ListResponse, Mark, Meta, Op, OpResult, PutOp, QueryResponse, ReadOp, ReadResponse, StreamInfo, Txn,
    TxnResult,
};

pub use self::append::{Append, OrderedStream};
pub use self::client::Client;
pub use self::config::{Config, Credentials, DEV_ADDRESSES, Session};
pub use self::consumer::Consumer;
pub use self::election::{Election, Leader, Observer};
pub use self::error::Error;
pub use self::event::{Event, Start};
pub use self::history::{Past, Retention, RolledBack};
pub use self::id::{Lease, LeaseId, RequestId};
pub use self::lock::Lock;
pub use self::mirror::{Change, Contents, Mirror, MirrorReader};
pub use self::net::gate::Gate;
pub use self::object::{Object, PutObject};
#[doc(hidden)]
pub use self::pauses::clock_with_pauses;
pub use self::read::{Consistency, Range};
pub use self::routing::{ConnectionId, Source};
pub use self::subscription::{FedBy, Subscription, Watch};
pub use self::txn::Committed;
pub use self::upstream::Upstream;
