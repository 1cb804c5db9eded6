//! Before cluster version 5 a purge does not reach an object's chunks, so its caller must not be told that all is erased.

use bytes::Bytes;
use quorumline_api::{Code, Error};
use quorumline_port::{Caller, errors};
use quorumline_state::{KeyRange, ObjectPart};
use quorumline_store::{Keys, ReadError, Store};
use quorumline_version::ClusterVersion;
use tokio::runtime::Handle;

use super::Appends;
use crate::role::Reply;

impl Appends {
    /// It looks after the purge, which thus keeps its place among the caller's appends.
    pub(super) fn with_check_of_chunks(&self, caller: &Caller, key: &Bytes, reply: Reply) -> Reply {
        if self.role.forwards() || self.role.store().versions().cluster >= ClusterVersion::V5 {
            return reply;
        }
        let parts = KeyRange::of_prefix(ObjectPart::prefix_of(key).into());
        let (reader, position) = (self.reads.reader.clone(), self.position.clone());
        let (caller, runtime) = (caller.clone(), Handle::current());
        Box::new(move |result| {
            let Ok(purged) = result else { return reply(result) };
            runtime.spawn(async move {
                let message = format!(
                    "the key is purged, but not its chunks under {:?}: that takes cluster version 5. Finish the upgrade, and purge \
                     the key again",
                    String::from_utf8_lossy(&parts.start)
                );
                _ = tokio::time::timeout(super::DENIAL_WAIT_MAX, position.reached(purged.as_of)).await;
                reply(match reader.read_in_turn(&caller, move |store: &Store| knows_of(store, &parts)).await {
                    Ok(false) => Ok(purged),
                    Ok(true) => Err(Error { as_of: purged.as_of, ..Error::new(Code::Invalid, message) }),
                    Err(_) => Err(errors::outcome_unknown("unable to look for the key's chunks")),
                })
            });
        })
    }
}

/// Whether any of these keys exists, or was deleted within the history.
fn knows_of(store: &Store, parts: &KeyRange) -> Result<bool, ReadError> {
    match store.is_written_after(Keys { start: &parts.start, end: parts.end.as_deref() }, 0) {
        Err(ReadError::Trimmed { .. }) => Ok(false),
        found => found.map(|(is_written, _)| is_written),
    }
}
