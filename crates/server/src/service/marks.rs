//! Marks, by which a client tells its cluster from a copy of that cluster's folders.
//!
//! Only a known difference refuses a client. A store that has not reached a mark's epoch, or has forgotten it, may well
//! be of the same history.

use quorumline_api::answer::Response;
use quorumline_api::{Error, Mark};
use quorumline_storage::store::Store;

use super::role::with_machine;
use crate::errors;

/// The mark of `position`, or of the store's last if that is lower.
pub fn mark_at(store: &Store, position: u64) -> Result<Option<Mark>, Error> {
    if position == 0 {
        return Ok(None);
    }
    with_machine(store, |machine| {
        let position = position.min(machine.position());
        let epoch = machine.epochs(position, position).pop()?;
        Some(Mark { first: epoch.first, position, epoch: epoch.name })
    })
}

/// Call it after a read as well as before, since the store may have come as far as a mark meanwhile.
pub fn check_marks<'a>(store: &Store, marks: impl IntoIterator<Item = &'a Mark>) -> Result<(), Error> {
    for theirs in marks {
        if let Some(ours) = mark_at(store, theirs.position)?.filter(|ours| ours.contradicts(theirs)) {
            return Err(errors::unavailable(format!(
                "of another history: at position {} its log differs from the one that this session has seen, as \
                 that of a copy of the cluster does",
                ours.position
            )));
        }
    }
    Ok(())
}

/// Withholds an append's outcome that is as of a position before the epoch of the mark that came with the append.
///
/// A store that is so short cannot check the mark. In the client's own history the append came after the mark, unless it
/// is a retry, which another attempt settles. So this spares a replica that only lags, and stops a short copy.
pub fn unless_before(mark: Option<Mark>, answer: Response) -> Response {
    match (1..mark.map_or(0, |mark| mark.first)).contains(&answer.position_shown(0)) {
        true => Response::Error(errors::outcome_unknown("behind this session, or of another history")),
        false => answer,
    }
}
