//! What became of a request.

use serde::{Deserialize, Serialize};

use crate::{Fence, RequestKey, Resource, Trace};

/// The result of applying one attempt of a request. The order of the variants is part of the format.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Outcome {
    /// The entries are at consecutive positions from `first`.
    Written { first: u64 },
    /// Release 0.1.0 answered a renewal with this, and an acquisition with `Written`.
    Renewed,
    /// Not written. `current` has the position of each condition's key, 0 for an absent one.
    ConditionFailed { current: Box<[u64]> },
    /// Not written: a lease that the request names has ended, or never was.
    LeaseGone,
    /// This attempt was not written: the service lacks a right that the request needs. A denial is not recorded, so
    /// another attempt may still apply if the right is granted first.
    Denied,
    /// Not written: the table of leased keys, or of rights, is full.
    TableFull,
    /// Not written: the ID belongs to a request with other content.
    IdReused,
    /// This attempt was not written: its ID, or its predecessor's, is too old to check. An earlier attempt may have
    /// been written, and so may a later one that names no such predecessor.
    TooOld,
    /// This attempt came too soon: before its predecessor, or before the log reached its identity's position. Another
    /// attempt may still apply.
    Early,
    /// Not written: it would raise the use of a resource above the service's quota, or the cluster's.
    OverQuota { of_cluster: bool, resource: Resource, limit: u64 },
    /// Not written: the service would hold more than its share of a resource, and what the cluster has left
    /// is kept for the shares of the other services.
    OverShare { resource: Resource, share: u64 },
    /// The lease was acquired or renewed, and its time starts now.
    Held { fence: Fence },
    /// Not written: the log has begun a new history, and grants no lease for the first `total_ms` of it.
    HeldBack { total_ms: u64 },
    /// A transaction was carried out. A revoke, a compaction and a skip of revisions get this too, without steps.
    Transacted(Box<Trace>),
    /// This attempt was not written: the transaction needs a higher allowance, or the rollback a new plan.
    /// Another attempt may still apply.
    OverAllowance,
    /// Not written: it needs more than the highest allowance.
    TooManyKeys,
    /// Not written: a put was to keep the value or the lease of a key that does not exist.
    KeyAbsent,
    /// Not written: it reads before the compaction point, which is `revision`, or compacts no further than that.
    Compacted { revision: u64 },
    /// Not written: it names a later revision than the log's, which is `revision`.
    FutureRevision { revision: u64 },
    /// The lease was granted, and its time starts now.
    Granted { id: u64 },
    /// Not granted: a lease has that ID.
    LeaseExists,
    /// The time to live of each lease that was kept alive, 0 for each that has ended, and [`Outcome::DENIED_TTL_MS`] for each
    /// that the caller may not renew. Before cluster version 4 those have 0 too.
    KeptAlive { ttls_ms: Box<[u64]> },
    /// Not retained: another stream has some of the prefix's keys.
    StreamsOverlap,
    /// Not retained: the cluster, or the owner, has as many streams as it can.
    TooManyStreams,
    /// Not purged: too many keys have been purged lately.
    TooManyPurges,
    /// The claim has a place in its key's queue, and the place's time starts now. No other claim has the same `ticket`.
    Waiting { ticket: u64 },
}

impl Outcome {
    /// No lease can have this time to live.
    pub const DENIED_TTL_MS: u64 = u64::MAX;

    /// Whether this outcome holds for every attempt of the request, and not only for the one that got it.
    pub fn answers_every_attempt(&self) -> bool {
        self.is_final() && *self != Self::TooOld
    }

    /// Whether sending the request again is certain to write nothing.
    pub fn is_final(&self) -> bool {
        !matches!(self, Self::Early | Self::Denied | Self::OverAllowance)
    }

    /// What it holds beyond its own size, in words of eight bytes.
    pub fn words(&self) -> usize {
        match self {
            Self::ConditionFailed { current: list } | Self::KeptAlive { ttls_ms: list } => list.len(),
            Self::Transacted(trace) => 6 + trace.steps.len(),
            _ => 0,
        }
    }
}

/// An outcome, and whose it is.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Answer {
    pub request: RequestKey,
    pub outcome: Outcome,
}
