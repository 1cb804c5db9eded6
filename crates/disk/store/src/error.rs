//! What can go wrong, and what to do about it.

use std::io::{self, ErrorKind};
use std::sync::Arc;

use quorumline_disk as disk;
use quorumline_state::Malformed;
use quorumline_version::TooOld;

const UNREADABLE: &str = "the disk cannot read it";
pub(super) const PUT_BACK: &str = "it was deleted or replaced, and has been put back";

pub(super) type Result<T, E = Error> = std::result::Result<T, E>;

/// The store cannot go on. Once one call has failed, all do, until it is opened or created again. The exceptions are
/// [`Error::OutOfSpace`], and a catch-up's two verdicts on the log.
#[derive(Clone, Debug, thiserror::Error)]
pub enum Error {
    #[error("there is no store in this folder")]
    Missing,
    /// Synced data does not read back as it was written. Peers have what is needed to replace it.
    #[error("`{file}` is damaged: {detail}")]
    Damaged { file: String, detail: &'static str },
    #[error("`{file}` has format version {found}, which this release does not know; run a newer release")]
    UnknownVersion { file: String, found: u32 },
    #[error("`{file}` needs the feature {feature:?}, which this release does not have; run a newer release")]
    UnknownFeature { file: String, feature: String },
    /// Skipping a command that other replicas apply would fork the log.
    #[error(
        "this release cannot read a decided command, or the saved state: {0}. It stops here and loses nothing, since going \
         on without it could fork the log. Run the release that the other members run"
    )]
    Malformed(Malformed),
    #[error(transparent)]
    TooOld(#[from] TooOld),
    /// The replica must stop and keep its data, since only an operator can say which history is the true one.
    #[error("its log up to position {position} is no part of the log that a majority of its peers has")]
    OtherHistory { position: u64 },
    /// The store must be replaced like a damaged one.
    #[error(
        "its log ends at position {position}, which is too long ago for the peers to check that it is theirs"
    )]
    TooOldToCheck { position: u64 },
    /// The budget or the file system refused a write. The store is as it was before the work that needed it.
    #[error("the disk has no room for this; delete keys, or enlarge the file system")]
    OutOfSpace,
    #[error(transparent)]
    Io(Arc<io::Error>),
}

impl Error {
    pub(super) fn damaged(file: &str, detail: &'static str) -> Self {
        Self::Damaged { file: file.to_owned(), detail }
    }

    /// What it means that opening or reading a file of the store has failed so.
    pub(super) fn of_reading(file: &str, error: io::Error) -> Self {
        match error.kind() {
            ErrorKind::NotFound => Self::damaged(file, "it is missing"),
            ErrorKind::UnexpectedEof => Self::damaged(file, "it has been cut short"),
            _ if disk::is_decay(&error) => Self::damaged(file, UNREADABLE),
            _ => error.into(),
        }
    }

    /// The file, if this damage may pass: the store need only be opened again if the file can be read now.
    pub fn unreadable_file(&self) -> Option<&str> {
        match self {
            Self::Damaged { file, detail: UNREADABLE | PUT_BACK } => Some(file),
            _ => None,
        }
    }
}

impl From<Malformed> for Error {
    fn from(error: Malformed) -> Self {
        match error {
            Malformed::TooOld(too_old) => Self::TooOld(too_old),
            other => Self::Malformed(other),
        }
    }
}

impl From<io::Error> for Error {
    fn from(error: io::Error) -> Self {
        Self::Io(Arc::new(error))
    }
}

/// Why a read has no answer here.
#[derive(Clone, Debug, thiserror::Error)]
pub enum ReadError {
    #[error("that position has been trimmed; the first one kept is {first}")]
    Trimmed { first: u64 },
    #[error(
        "the log has been trimmed, and may begin in the middle of a batch, because the release that wrote its oldest \
         entries did not record where batches end. Read from position {whole} to get whole batches only, or from \
         position {first} to get every entry that is kept"
    )]
    TrimmedWhereUndelimited { first: u64, whole: u64 },
    #[error(
        "nothing shows where that time lies in the log, because the release that wrote its oldest entries recorded no \
         times. Those are known from position {first} on. Give a position, or a later time"
    )]
    Untimed { first: u64 },
    #[error(
        "a subscription cannot begin at position {from}: the release that wrote the entries there did not record where \
         batches end, and they are too many to deliver as one. They are kept: `read` gives them by position. Or subscribe \
         from position {whole}"
    )]
    TooManyUndelimited { from: u64, whole: u64 },
    #[error(
        "nothing shows where a request ends near that point, because the entries there were trimmed or were written by \
         an earlier release. `read` gives the entries that are kept, by position"
    )]
    NoKnownBoundary,
    #[error("this replica is still fetching that part of the log; ask another, or try again soon")]
    NotBackfilled,
    #[error("the keys as of that position are no longer kept; start again from the first page")]
    Expired,
    #[error("that position is in the future; the log here has reached {position}")]
    Future { position: u64 },
    #[error(transparent)]
    Failed(#[from] Error),
}
