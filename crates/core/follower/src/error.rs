//! Why a follower cannot go on, or will not take what it was sent.

use quorumline_store as store;

use crate::Prefixes;

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error(transparent)]
    Store(#[from] store::Error),
    #[error("it holds data that is not a follower's, or is a newer release's; choose another folder")]
    Foreign,
    #[error(
        "it holds a copy of {0}, so give all of those; to drop a prefix, empty it or choose another folder"
    )]
    OtherPrefixes(Prefixes),
    #[error(
        "its log differs from the source's at or before position {position}, so one of them is from a copy of the cluster; \
         check the sources, and if they are right, empty the folder"
    )]
    OtherHistory { position: u64 },
    /// Nothing of it was kept. A snapshot must replace the mirror.
    #[error("the source cannot check that the copy's log up to position {position} is a part of its own")]
    Unchecked { position: u64 },
    /// Nothing of it was kept.
    #[error("the source sent {0}")]
    BadFeed(&'static str),
}
