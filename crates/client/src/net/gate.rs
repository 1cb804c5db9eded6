//! Lets a follower use only the sources that know of the same succession as it does. Other clients need no such check, since
//! their positions keep them from going back.

use std::sync::Arc;

/// Successions are opaque here, and empty for none.
pub trait Gate: Send + Sync {
    /// The one to show to each source.
    fn ours(&self) -> Vec<u8>;

    /// Judges a source of our own cluster by the one that it has shown. The error is for people.
    fn admit(&self, cluster: u64, theirs: &[u8]) -> Result<(), String>;
}

pub type AnyGate = Option<Arc<dyn Gate>>;
