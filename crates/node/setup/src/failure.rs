//! The reasons for which a replica stops, with what the operator should do about each.

use std::io;

use quorumline_disk as disk;
use quorumline_replica::consensus::DiskId;
use quorumline_store as store;

/// What the next Store inherits from one that is deleted for its space. No disk is lost by that.
#[derive(Clone, Copy, Debug)]
pub struct Discarded {
    /// Its note that it was whole.
    pub whole_under: Option<DiskId>,
    /// Its slot, unless it was under repair.
    pub read_at: Option<u64>,
}

/// Why a replica cannot go on as it is.
#[derive(Debug, thiserror::Error)]
pub enum Failure {
    /// Peers can repair this, so the replica sets the Store aside and starts again.
    #[error("the Store is damaged: {0}")]
    StoreDamaged(store::Error),
    /// The replica deletes the Store and starts again. A majority of the others have all that it holds.
    #[error("the disk cannot hold both this replica's old state and the peers' present one")]
    StoreInTheWay(Discarded),
    /// The replica sets the WAL and the Store aside, and starts again from nothing.
    #[error(
        "the data is old, is a copy or has lost its WAL, and is too far behind for the peers to check that it is not \
         from a copy of the cluster"
    )]
    Unprovable,
    /// The replica starts again, as if it had been vouched for.
    #[error("a majority of the voters have been moved and vouched for, and they need this replica's vote")]
    JoinedMove,
    /// The replica starts again, with a Store on its disk in place of the one in memory.
    #[error("the disk now has room for a new Store")]
    RoomForStore,
    /// The replica recovers from its files again, once there is space for that.
    #[error("the disk is full")]
    DiskFull(#[source] io::Error),
    #[error(
        "a file cannot grow ({0}). Nothing acknowledged is lost, and the other replicas carry on. \
         Make room by raising the limit on the size of files, then start this replica again"
    )]
    FileTooLarge(io::Error),
    #[error("{0}")]
    NoAccess(io::Error),
    #[error(
        "the disk failed ({0}), so this replica stopped before promising anything that it may not have \
         saved. The other replicas carry on. Check the disk and start the replica again; if the disk must \
         be replaced, run `quorumline rejoin` first"
    )]
    DiskFailed(io::Error),
    #[error(transparent)]
    Forked(Forked),
    #[error(transparent)]
    Succeeded(Succeeded),
    /// The peers have turned this release away.
    #[error(transparent)]
    TooOld(#[from] quorumline_version::TooOld),
    #[error("{0}")]
    Other(String),
}

/// This replica's log is not the cluster's. It holds the evidence, as a sentence.
#[derive(Clone, Debug, thiserror::Error)]
#[error(
    "this replica's log has forked: {0}. It has stopped, and will not start on this data again. Its clients \
     may have seen entries that the cluster does not have. Move its data folder away and keep it, because \
     it may hold acknowledged appends that the others lack. A fork means a machine that was restored from an image, \
     a folder from another copy of the cluster, a bug, faulty hardware or an attack. \
     Then run `quorumline rejoin` and start it"
)]
pub struct Forked(pub String);

/// This replica has seen the proof that its cluster has a successor. It holds that successor's name.
#[derive(Clone, Debug, thiserror::Error)]
#[error(
    "this replica's cluster has been succeeded by {0}, so it has stopped, and will not start on this data again. Give this \
     host a member's folder from `restore --succeed`, or add it with `member add`. To take a backup of this data, delete \
     the file `succeeded` in the data folder, and start it where neither clients nor other old replicas reach it"
)]
pub struct Succeeded(pub String);

impl From<io::Error> for Failure {
    fn from(error: io::Error) -> Self {
        match error.kind() {
            _ if disk::is_full(&error) => Self::DiskFull(error),
            io::ErrorKind::FileTooLarge => Self::FileTooLarge(error),
            io::ErrorKind::PermissionDenied => Self::NoAccess(error),
            _ => Self::DiskFailed(error),
        }
    }
}

impl From<store::Error> for Failure {
    fn from(error: store::Error) -> Self {
        match error {
            store::Error::Io(error) => io::Error::new(error.kind(), error).into(),
            store::Error::OutOfSpace => Self::DiskFull(io::ErrorKind::StorageFull.into()),
            store::Error::Damaged { .. } | store::Error::TooOldToCheck { .. } => Self::StoreDamaged(error),
            store::Error::OtherHistory { .. } => Self::Forked(Forked(error.to_string())),
            other => Self::Other(other.to_string()),
        }
    }
}

impl Failure {
    /// Whether the replica starts again by itself.
    pub fn is_recoverable(&self) -> bool {
        matches!(
            self,
            Self::StoreDamaged(_)
                | Self::StoreInTheWay(_)
                | Self::Unprovable
                | Self::JoinedMove
                | Self::RoomForStore
                | Self::DiskFull(_)
        )
    }
}
