//! Transactions and queries: from the API's messages to the state's, and the reads that fill in their results.
//!
//! ```text
//!  translate ─▶ the log, or `query` ─▶ a trace ─▶ `outline` places each operation ─▶ `fetch` reads there
//! ```

mod fetch;
mod limits;
mod outline;
mod query;
pub mod translate;

pub use self::fetch::{any_expired, fetch, withhold_unreadable};
pub use self::outline::Outline;
pub use self::query::evaluate;
