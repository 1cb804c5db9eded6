//! Why an archive, or one of its pieces, cannot be used.

use std::io;

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("it is damaged: {0}")]
    Damaged(&'static str),
    #[error("{0} has format {1}, which only a later release can read")]
    LaterFormat(String, u32),
    #[error(
        "it holds pieces of two clusters, such as {0} and {1}. Give each cluster a destination of its own"
    )]
    TwoClusters(String, String),
    #[error("{0}")]
    Unrestorable(String),
    #[error("it is from another copy of the cluster than the piece before it. Move that copy's pieces away")]
    OtherLog,
    #[error("its commands gave another result here than at the replica that signed it")]
    OtherResult,
    #[error(transparent)]
    Io(#[from] io::Error),
    #[error(transparent)]
    Store(#[from] quorumline_store::Error),
    #[error(transparent)]
    Read(#[from] quorumline_store::ReadError),
}

pub(crate) type Result<T> = std::result::Result<T, Error>;
