//! The views that explain a run.
//!
//! | view | answers |
//! |---|---|
//! | [`tail`] | Which seconds and faults make up the p99 stretch? |
//! | [`timeline`] | When and where were appends slow, and what was going on then? |
//! | [`stages`] | In which part of their way did the slow appends wait? |
//! | [`ledger`] | How much of the sites' wires carried first copies, and what took the rest? |
//! | [`busiest_links`], [`link`] | Which links were full, and of what? |
//! | [`costs`] | How many allocations, copies, turns and sends did an append take? |
//! | [`trace_append`](super::trace_append) | What exactly happened to this one append? |
//!
//! Tracing only looks, so it never changes a run. What it knows of the consensus comes from the one-line
//! descriptions of messages, the synced votes and the applied slots.

mod costs;
mod ledger;
mod links;
mod samples;
mod tail;
mod timeline;

pub use self::costs::{Costs, costs};
pub use self::ledger::ledger;
pub use self::links::{busiest_links, link};
pub(super) use self::samples::Sampler;
pub use self::samples::{Samples, Second};
pub use self::tail::tail;
pub use self::timeline::{choose_append, stages, timeline};
