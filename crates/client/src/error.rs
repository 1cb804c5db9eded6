//! What can go wrong, sorted by what the caller should do about it.

use std::str::FromStr;

use quorumline_api::{self as api, Code, Condition};

use crate::RequestId;

/// The client has already retried whatever is worth retrying. An append that fails was not written and
/// never will be, except with [`Error::OutcomeUnknown`] and [`Error::IdTooOld`].
#[derive(Clone, Debug, PartialEq, thiserror::Error)]
#[non_exhaustive]
pub enum Error {
    /// The append may have been written, or may yet be. Sending it again with [`crate::Append::with_id`] is safe.
    #[error("the outcome of append {id} is unknown: {reason}")]
    OutcomeUnknown { id: RequestId, reason: String },
    /// No replica took the call before the client's patience ran out.
    #[error("the cluster is unavailable: {0}")]
    Unavailable(String),
    /// `current` says where the keys stood.
    #[error("a condition failed, so nothing was written")]
    ConditionFailed { current: Vec<Condition> },
    #[error("the lease has ended, so nothing was written")]
    LeaseGone,
    /// The holder of a [`crate::Lock`] must stop. The lease has not run out yet, but soon may.
    #[error("no renewal was acknowledged in time, so the lease may end at any moment")]
    LeaseInDoubt,
    /// The cluster holds as many leased keys, or services with rights, as it can.
    #[error("{0}")]
    TableFull(String),
    /// The append would take this service, or the cluster, over a quota. Deletes still work.
    #[error("{0}")]
    QuotaExceeded(String),
    /// The replicas' disks are nearly full, and take no more values. Reads and deletes still work.
    #[error("{0}")]
    DiskFull(String),
    #[error("the request ID was already used for other content")]
    IdReused,
    /// This attempt was not written, but the cluster no longer knows whether an earlier one was.
    #[error("the request ID is too old to check; read the log to see whether it was written")]
    IdTooOld,
    #[error("an earlier append of this ordered stream failed")]
    OutOfOrder,
    /// The log, or for a read of the past the old values of those keys, can be read only from `first_position` on.
    #[error("that position is no longer kept for this request; the first that is kept is {first_position}")]
    Trimmed { first_position: u64 },
    #[error("{0}")]
    FuturePosition(String),
    #[error("that revision has been compacted; the keys can be read from revision {revision} on")]
    Compacted { revision: u64 },
    #[error("that revision is in the future; the log is at revision {revision}")]
    FutureRevision { revision: u64 },
    #[error("a put was to keep the value or the lease of a key that does not exist, so nothing was written")]
    KeyAbsent,
    #[error("a lease with that ID exists")]
    LeaseExists,
    /// A transaction would compare or delete too much at once.
    #[error("{0}")]
    TooManyKeys(String),
    #[error("the listing was read too slowly; start again from its first page")]
    PageExpired,
    #[error("{0}")]
    Denied(String),
    #[error("{0}")]
    Invalid(String),
    /// The session has seen a log that is gone, as after a restore. Make a new client, and read again what you have cached.
    #[error("{0}")]
    WrongCluster(String),
    /// A [`crate::Mirror`] cannot use its file.
    #[error("{0}")]
    File(String),
}

impl Error {
    /// For the error of an attempt to take a lease or lock: whether the cause is that the cluster was just restored or
    /// moved, and grants no lease until the old cluster's holders must have stopped.
    pub fn is_lease_held_back(&self) -> bool {
        matches!(self, Self::ConditionFailed { current } if current.is_empty())
    }
}

impl From<api::Error> for Error {
    fn from(error: api::Error) -> Self {
        match error.code() {
            Code::OutcomeUnknown | Code::Busy | Code::Unavailable | Code::Circle => {
                Self::Unavailable(error.message)
            }
            Code::ConditionFailed => Self::ConditionFailed { current: error.current },
            Code::LeaseGone => Self::LeaseGone,
            Code::TableFull => Self::TableFull(error.message),
            Code::QuotaExceeded => Self::QuotaExceeded(error.message),
            Code::DiskFull => Self::DiskFull(error.message),
            Code::IdReused => Self::IdReused,
            Code::IdTooOld => Self::IdTooOld,
            Code::OutOfOrder => Self::OutOfOrder,
            Code::Trimmed => Self::Trimmed { first_position: error.first_position },
            Code::FuturePosition => Self::FuturePosition(error.message),
            Code::Compacted => Self::Compacted { revision: error.revision },
            Code::FutureRevision => Self::FutureRevision { revision: error.revision },
            Code::KeyAbsent => Self::KeyAbsent,
            Code::LeaseExists => Self::LeaseExists,
            Code::TooManyKeys => Self::TooManyKeys(error.message),
            Code::PageExpired => Self::PageExpired,
            Code::Denied => Self::Denied(error.message),
            Code::Invalid => Self::Invalid(error.message),
            Code::WrongCluster => Self::WrongCluster(error.message),
        }
    }
}

pub(crate) fn is_transient(error: &Error) -> bool {
    matches!(error, Error::OutcomeUnknown { .. } | Error::Unavailable(_) | Error::IdTooOld)
}

impl FromStr for RequestId {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self, Error> {
        let parse = || {
            let (client, rest) = text.split_once('-')?;
            let (born, sequence) = rest.split_once('-')?;
            let client = u64::from_str_radix(client, 16).ok()?;
            Some(Self { client, born: born.parse().ok()?, sequence: sequence.parse().ok()? })
        };
        parse().ok_or_else(|| {
            Error::Invalid(format!("{text:?} is not a request ID such as 9f3c61d2a07b44e8-120-1"))
        })
    }
}
