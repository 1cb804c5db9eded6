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
    #[error("it is forged: its signer's key, {key}, was revoked by position {position}, as {shown_by} shows")]
    RevokedSigner { key: String, position: u64, shown_by: String },
    #[error("cannot use the piece {0}")]
    Piece(String, #[source] Box<Error>),
    /// From whatever holds, decrypts or judges the files.
    #[error(transparent)]
    Outside(#[from] Box<dyn std::error::Error + Send + Sync>),
    #[error(transparent)]
    Io(#[from] io::Error),
    #[error(transparent)]
    Store(#[from] quorumline_store::Error),
    #[error(transparent)]
    Read(#[from] quorumline_store::ReadError),
}

pub type Result<T> = std::result::Result<T, Error>;
