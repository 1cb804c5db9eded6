//! The errors that more than one call can give.

use std::fmt::Display;
use std::time::Duration;

use quorumline_api::{Code, Error};
use quorumline_state::Resource;
use quorumline_state::limits::{FIRST_POSITION_MAX, REVISION_EPOCH_MICROS};
use quorumline_store::ReadError;

pub fn invalid(problem: impl Display) -> Error {
    Error::new(Code::Invalid, problem.to_string())
}

pub fn empty_key() -> Error {
    invalid("a key cannot be empty")
}

pub fn busy(retry_after: Duration) -> Error {
    let retry_after_ms = retry_after.as_millis() as u32;
    let message = format!("not done: this replica is overloaded; try again in {retry_after_ms} ms");
    Error { retry_after_ms, ..Error::new(Code::Busy, message) }
}

pub fn unavailable(reason: impl Display) -> Error {
    Error::new(Code::Unavailable, format!("not done: this replica is {reason}; try another"))
}

pub fn outcome_unknown(reason: &str) -> Error {
    let message =
        format!("this replica is {reason}, and the append may yet be written: retry with the same ID");
    Error::new(Code::OutcomeUnknown, message)
}

pub fn denied(what: impl Display) -> Error {
    Error::new(Code::Denied, format!("{what}; ask an admin for the right"))
}

/// Takes the refusal of a position that a client has had from some replica. If only a restore or a move gives such positions, that
/// replica may be of our successor, and the client should try its other addresses.
pub fn unless_successors(error: Error, position: u64) -> Error {
    match error.code() == Code::FuturePosition
        && (REVISION_EPOCH_MICROS..=FIRST_POSITION_MAX).contains(&position)
    {
        true => {
            unavailable(format!("behind the session's position {position}, which may be its successor's"))
        }
        false => error,
    }
}

pub fn future_position(wanted: u64, position: u64) -> Error {
    let message = format!("position {wanted} is in the future: the log ends at {position}");
    Error { as_of: position, ..Error::new(Code::FuturePosition, message) }
}

pub fn dropped_position(position: u64) -> Error {
    let message = format!(
        "position {position} is of another history: this log skipped it at a restore or a move; start afresh"
    );
    Error::new(Code::WrongCluster, message)
}

/// The log goes on at `end`.
pub fn lost_position(position: u64, end: u64) -> Error {
    let message = format!(
        "not done: position {position} is of another history, which the cluster's successor lacks. If this session has seen it, its \
         reads may now go back: read again what you have kept, and carry on"
    );
    Error { as_of: end - 1, ..Error::new(Code::WrongCluster, message) }
}

pub fn compacted(revision: u64) -> Error {
    let message = format!("not done: the log has been compacted up to revision {revision}");
    Error { revision, ..Error::new(Code::Compacted, message) }
}

pub fn future_revision(revision: u64) -> Error {
    let message = format!("not done: that revision is in the future, and the log is at revision {revision}");
    Error { revision, ..Error::new(Code::FutureRevision, message) }
}

pub fn too_many_keys() -> Error {
    const MESSAGE: &str = "not done: the transaction would compare, keep or delete more than 4 MiB at once, counting the stored \
        values that it compares or keeps, and for each key of a range its length and 64 bytes. From cluster version 3 on, \
        one that compares and deletes no range may have 6 MiB, with its own size, and all that one writes must fit \
        8,128 KiB. Compare revisions, use narrower ranges, or give the delete a `limit` and repeat it";
    Error::new(Code::TooManyKeys, MESSAGE)
}

pub fn over_quota(of_cluster: bool, resource: Resource, limit: u64) -> Error {
    let (whose, name) = (if of_cluster { "the cluster" } else { "this service" }, resource.name());
    let remedy = match resource {
        Resource::LiveBytes => "Delete keys",
        Resource::LeasedKeys => "Release leases",
        Resource::Services => "Revoke the rights of services, or of those that they have added",
        Resource::UncompactedBytes => "Compact old revisions",
    };
    let message = format!(
        "not written: it would take {whose} over its quota of {limit} {name}. {remedy}, or ask an admin to raise \
         the quota; `quorumline quota show` says what is in use"
    );
    Error::new(Code::QuotaExceeded, message)
}

pub fn over_share(resource: Resource, share: u64) -> Error {
    let remedy = match resource {
        Resource::UncompactedBytes => "Compact old revisions, or ask an admin to raise the cluster's quota",
        _ => "Free some, or ask an admin for a quota of this service's own",
    };
    let message = format!(
        "not written: it would take this service over its share of {share} {}, and the rest of the cluster's quota \
         is kept for the other services' shares. {remedy}; `quorumline quota show` says what is in use",
        resource.name()
    );
    Error::new(Code::QuotaExceeded, message)
}

pub fn unreadable(error: ReadError) -> Error {
    match error {
        ReadError::Trimmed { first }
        | ReadError::Untimed { first }
        | ReadError::TooManyUndelimited { whole: first, .. }
        | ReadError::TrimmedWhereUndelimited { whole: first, .. } => {
            Error { first_position: first, ..Error::new(Code::Trimmed, error.to_string()) }
        }
        ReadError::NoKnownBoundary => Error::new(Code::Trimmed, error.to_string()),
        ReadError::NotBackfilled => Error::new(Code::Unavailable, error.to_string()),
        ReadError::Expired => Error::new(Code::PageExpired, error.to_string()),
        ReadError::Future { position } => {
            Error { as_of: position, ..Error::new(Code::FuturePosition, error.to_string()) }
        }
        ReadError::Failed(_) => unavailable("unable to read its disk"),
    }
}

/// For a revision that is refused as trimmed.
pub fn with_hint_to_read_by_position(error: Error) -> Error {
    let message = format!(
        "{}. Some later revisions may be refused too, if their positions are no longer known: `read` gives the entries that \
         are kept, by position",
        error.message
    );
    Error { message, ..error }
}

pub fn out_of_space() -> Error {
    unavailable("out of disk space")
}

const DISKS_STALLED: &str = "the replicas' disks have no room left, so nothing commits and only stale reads work. Have an \
    operator remove other programs' files, or enlarge the disks";

pub fn disks_stalled() -> Error {
    Error::new(Code::DiskFull, DISKS_STALLED)
}

pub fn not_written_on_stalled_disks() -> Error {
    Error::new(Code::DiskFull, format!("not written: {DISKS_STALLED}"))
}

pub fn disk_full() -> Error {
    const MESSAGE: &str = "not written: the replicas' disks are too full for this append. Reads still work, and so do \
        deletes in batches that fit. The retained log is kept. Have an operator free space on the disks or enlarge them; \
        or delete keys, which frees the values that are older than the retained log; \
        or lower `retained_bytes` with `quorumline set-retention`, which gives up the oldest entries";
    Error::new(Code::DiskFull, MESSAGE)
}
