//! What a proxy does in place of reading a store. A proxy is a follower whose mirror has only the rights.
//!
//! | call | where its data comes from | see |
//! |---|---|---|
//! | a read | the source | `pass_on` |
//! | a watch that is current | the follower's own feed, which also carries the watched prefixes | `watched` |
//! | a watch that is behind | a subscription of its own at the source | `subscriptions::catch_up` |
//! | a snapshot, and previous values | queries at the source | `subscriptions::source` |
//!
//! The proxy asks in its own name, and judges the caller itself. Nothing is shown until the mirror has reached its position,
//! so the rights are never older than what they guard.

pub mod limits;
mod watched;

use futures::stream::BoxStream;
use quorumline_api::{Error, SubscribeRequest, SubscribeResponse};

pub use self::watched::Watched;
pub(crate) use self::watched::{Wish, widen};

/// Says whether the proxy itself may read a prefix at its sources.
pub type Readable = Box<dyn Fn(&str) -> bool + Send + Sync>;

pub trait Proxy: Send + Sync {
    fn watched(&self) -> &Watched;

    fn readable(&self) -> Readable;

    /// Follows the log at a source, without snapshot or previous values. Each response has whole requests. If the stream ends
    /// without an error, another may go on from there.
    fn subscribe(&self, request: SubscribeRequest) -> BoxStream<'static, Result<SubscribeResponse, Error>>;
}
