//! Gets every lane to every replica, when its owner's own link is not enough.

mod arrivals;
mod budget;
mod fetch;
mod lost;
mod outbox;
mod queue;
mod relay;
mod requests;
pub(crate) mod routes;
pub(crate) mod spread;
mod supply;

pub(crate) use arrivals::Arrivals;
pub(crate) use fetch::Fetcher;
pub(crate) use lost::names_lost_batch;
pub use queue::BatchRef;
pub(crate) use supply::Supplies;
