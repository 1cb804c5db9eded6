//! The rules of cluster version 4 leave some work of a purge or a revocation undone, and cannot change. So a replica holds its
//! answer back until that is done, or says that it is not.
//!
//! It looks after the append, which thus keeps its place among its caller's others.

use bytes::Bytes;
use quorumline_api::append_request::Operation;
use quorumline_api::{AppendRequest, Code, Error};
use quorumline_port::{Caller, errors};
use quorumline_state::{KeyRange, Machine, ObjectPart, judges_certificates};
use quorumline_store::{Keys, ReadError, Store};
use quorumline_version::ClusterVersion;
use tokio::runtime::Handle;
use tokio::time::{sleep, timeout};

use super::Appends;
use super::limits::{CLAIMS_LOOK_INTERVAL, CLAIMS_WAIT_MAX};
use crate::reads::Reads;
use crate::role::{Reply, with_machine};

impl Appends {
    pub(super) fn with_checks_of_version_4(
        &self,
        caller: &Caller,
        append: &AppendRequest,
        reply: Reply,
    ) -> Reply {
        let purged = match &append.operation {
            Some(Operation::Purge(key)) => Some(Bytes::copy_from_slice(key)),
            None if append.writes.iter().any(|write| judges_certificates(write.key.as_bytes())) => None,
            _ => return reply,
        };
        if self.role.forwards() || self.role.store().versions().cluster >= ClusterVersion::V5 {
            return reply;
        }
        let (reads, caller, runtime) = (self.reads.clone(), caller.clone(), Handle::current());
        Box::new(move |result| {
            let Ok(written) = result else { return reply(result) };
            runtime.spawn(async move {
                _ = timeout(CLAIMS_WAIT_MAX, reads.position.reached(written.as_of)).await;
                let checked = match purged {
                    Some(key) => check_purge(&reads, &caller, key).await,
                    // A release would hand a lock to a waiter whose key is revoked. That ends by itself within three seconds.
                    None => outlast(&reads, Machine::oldest_claim_to_hand_over).await.map(drop),
                };
                let as_of = written.as_of;
                reply(checked.map(|()| written).map_err(|error| Error { as_of, ..error }));
            });
        })
    }
}

/// Waits until the `oldest` claim is none of those that the machine has now, and returns whether that was in time.
async fn outlast(reads: &Reads, oldest: impl Fn(&Machine) -> Option<u64>) -> Result<bool, Error> {
    let store = reads.role.store();
    let lapse = async {
        let later = with_machine(store, Machine::renewal_cursor)?;
        while with_machine(store, &oldest)?.is_some_and(|ticket| ticket < later) {
            sleep(CLAIMS_LOOK_INTERVAL).await;
        }
        Ok::<_, Error>(true)
    };
    let has_lapsed = timeout(CLAIMS_WAIT_MAX, lapse).await.unwrap_or(Ok(false));
    has_lapsed.map_err(|_| errors::outcome_unknown("unable to look for the waiters of locks"))
}

/// A purge reaches neither an object's chunks, nor the values of those who wait for the key.
async fn check_purge(reads: &Reads, caller: &Caller, key: Bytes) -> Result<(), Error> {
    let parts = KeyRange::of_prefix(ObjectPart::prefix_of(&key).into());
    let chunks = format!("its chunks under {:?}", String::from_utf8_lossy(&parts.start));
    let left = match reads.reader.read_in_turn(caller, move |store: &Store| knows_of(store, &parts)).await {
        Err(_) => return Err(errors::outcome_unknown("unable to look for the key's chunks")),
        Ok(true) => &chunks,
        Ok(false) if outlast(reads, |machine| machine.oldest_claim_with_value(&key)).await? => return Ok(()),
        Ok(false) => "the value of one who waits for it",
    };
    let message = format!(
        "the key is purged, but not {left}: that takes cluster version 5. Finish the upgrade, and purge the key again"
    );
    Err(Error::new(Code::Invalid, message))
}

/// Whether any of these keys exists, or was deleted within the history.
fn knows_of(store: &Store, parts: &KeyRange) -> Result<bool, ReadError> {
    match store.is_written_after(Keys { start: &parts.start, end: parts.end.as_deref() }, 0) {
        Err(ReadError::Trimmed { .. }) => Ok(false),
        found => found.map(|(is_written, _)| is_written),
    }
}
