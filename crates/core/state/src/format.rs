//! The versions of the command format, and the error for bytes that cannot be decoded.

use quorumline_version::TooOld;

/// Bytes that this version did not write.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Malformed {
    #[error("a command or the state has format version {0}, which this build does not know: upgrade it")]
    Version(u64),
    #[error("a command has {what} {number}, which this release does not know")]
    Unknown { what: &'static str, number: u64 },
    #[error("a command sets rights or a quota in words that this release does not know")]
    UnknownWords,
    #[error("a command or the state is cut short or garbled")]
    Garbled,
    #[error(transparent)]
    TooOld(#[from] TooOld),
}

/// The rules that a request is judged by, which its version and the cluster version at its position fix for good.
///
/// At an upgrade each replica applies again the slots since its last checkpoint, and others applied those
/// with the old release. If the new rules gave them other outcomes, the log would fork.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Rules {
    /// No quotas and no charges. A denial is recorded, and an admin need not be able to read what it changes.
    First = 1,
    /// Quotas, but no part of the cluster's quota is kept for each service.
    Quotas = 2,
    /// Only a request's last forwarder is named, and its right to forward was judged on arrival alone.
    Shares = 3,
    /// The rules of release 0.1.0.
    Forwarders = 4,
    /// Fences, guarded locks and cluster versions. Only builds from before release 0.2.0 wrote this.
    V0_2 = 5,
    /// The rules of release 0.2.0: transactions and granted leases. From the first such command on, entries have metadata.
    Revisions = 6,
    /// The rules of release 0.3.0, from cluster version 3 on.
    V0_3 = 7,
    /// The rules of release 0.4.0, from cluster version 4 on.
    V0_4 = 8,
    /// The rules of release 0.5.0, from cluster version 5 on.
    V0_5 = 9,
}
