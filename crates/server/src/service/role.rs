//! What stands behind the service. Everything that is not decided here, or in how appends and barriers
//! are submitted, is the same code for a replica and for a follower.

use quorumline_api::Error;
use quorumline_replica::Pulse;
use quorumline_storage::store::Store;

use super::errors;
use crate::{engine, follower};

pub enum Role {
    Replica(engine::Handle),
    Follower(follower::Handle),
}

impl Role {
    pub fn store(&self) -> &Store {
        match self {
            Self::Replica(engine) => engine.store(),
            Self::Follower(follower) => &follower.store,
        }
    }

    pub fn cluster(&self) -> u64 {
        match self {
            Self::Replica(engine) => engine.cluster(),
            Self::Follower(follower) => follower.upstream.cluster(),
        }
    }

    /// Whether it can commit now.
    pub fn is_serving(&self) -> bool {
        match self {
            Self::Replica(engine) => engine.status().is_serving(),
            Self::Follower(follower) => follower.obstacle().is_none(),
        }
    }

    pub fn pulse(&self) -> Pulse {
        match self {
            Self::Replica(engine) => engine.pulse(),
            Self::Follower(follower) => {
                let expected_wait = follower.upstream.source().map(|source| source.expected_wait);
                Pulse {
                    serving: self.is_serving(),
                    expected_wait: expected_wait.unwrap_or_default(),
                    overloaded: false,
                }
            }
        }
    }

    /// Refuses what it has nowhere to submit. A replica that is only cut off or behind takes it.
    pub fn check_open(&self) -> Result<(), Error> {
        match self {
            Self::Replica(engine) if engine.status().consensus.removed => {
                Err(errors::unavailable("removed from the cluster"))
            }
            Self::Follower(follower) if follower.upstream.source().is_none() => {
                Err(errors::unavailable("a follower that is cut off from its sources"))
            }
            _ => self.check_filled(),
        }
    }

    pub fn check_filled(&self) -> Result<(), Error> {
        match self {
            Self::Follower(follower) if follower.current_at().is_none() => {
                Err(errors::unavailable("a follower that is still making its first copy"))
            }
            _ => Ok(()),
        }
    }

    /// Refuses a key or a prefix of which it has not the whole, rather than call what it lacks absent.
    pub fn check_kept(&self, prefix: &str) -> Result<(), Error> {
        match self {
            Self::Follower(follower) if !follower.prefixes.cover(prefix.as_bytes()) => Err(errors::invalid(
                format!("this follower keeps only {}; ask a replica for {prefix:?}", follower.prefixes),
            )),
            _ => self.check_filled(),
        }
    }

    /// Call it before a read, and what it returns after: the copy may become fresher in between.
    pub fn staleness_ms(&self) -> impl FnOnce() -> Option<u64> {
        let since = match self {
            Self::Replica(_) => None,
            Self::Follower(follower) => follower.current_at().map(|current_at| (follower.clock, current_at)),
        };
        move || since.map(|(clock, then)| clock.now().saturating_sub(then).as_micros().div_ceil(1000) as u64)
    }
}
