//! Turns a query's position or time into a [`Point`], or into the error that says why this node has none.

use quorumline_api::{Code, Error, QueryRequest, Txn, answer::Response, call::Request};
use quorumline_port::Caller;
use quorumline_port::errors::{self, invalid};
use quorumline_state::{Keys, Machine};
use quorumline_store::{Point, ReadError, RequestEnd, Store};

use super::lacking::{Asked, ask, mismatch};
use super::reads::Reads;
use super::role::with_machine;

impl Reads {
    /// The end of this position's request, since nobody may see a part of a request, and a batch is known by its first position.
    pub(super) async fn locate_position(
        &self,
        caller: &Caller,
        keys: &[Keys],
        position: u64,
        forwards: u32,
    ) -> Result<Point, Error> {
        let find = move |store: &Store| store.point_at_position(position);
        let later = match self.reader.read_in_turn(caller, find).await? {
            RequestEnd::At(end) => return Ok(end),
            _ if position < self.role.store().floor_of(keys) => return Err(self.history_gone(keys)),
            RequestEnd::Before(later) => Some(later),
            RequestEnd::Unknown => None,
        };
        let question = |forwards, consistency| {
            let (txn, at_position, is_next_page) = (Some(Txn::default()), Some(position), Some(false));
            let query =
                QueryRequest { txn, at_position, is_next_page, forwards, consistency, ..Default::default() };
            Request::Query(query)
        };
        let found = match ask(&*self.role, caller, forwards, question).await? {
            Asked::Answer(Response::Query(theirs)) => {
                let (end, revision) = (theirs.position, Some(theirs.revision).filter(|it| *it > 0));
                let adopt = move |store: &Store| store.point_from_source(position, end, revision);
                self.reader.read_in_turn(caller, adopt).await?
            }
            Asked::Answer(_) => return Err(mismatch()),
            // No node knows that end. A stream must stay readable all the same, and the later point has the same keys. A query
            // without keys is a follower's question for the end itself.
            Asked::NoMore => later.filter(|_| !keys.is_empty()),
            Asked::Silence => {
                return Err(errors::unavailable(
                    "a follower that does not know where that position's request ends, and whose source does not answer",
                ));
            }
        };
        found.ok_or_else(|| errors::unreadable(ReadError::NoKnownBoundary))
    }

    /// For a query without `is_next_page`, which could mean either the position itself or the end of its request.
    pub(super) async fn check_unambiguous(
        &self,
        caller: &Caller,
        keys: &[Keys],
        position: u64,
        end: Point,
    ) -> Result<(), Error> {
        // Below the floor, the entries that would show a transaction may have been deletes that are gone.
        let is_trimmed = (position + 1..=end.position()).contains(&self.role.store().floor_of(keys));
        let look = move |store: &Store| {
            if is_trimmed { Ok(true) } else { store.is_within_transaction(position, end) }
        };
        if position < end.position() && self.reader.read_in_turn(caller, look).await? {
            return Err(invalid(format!(
                "position {position} lies within a request that ends at {}: set `is_next_page` to false to read as of that end, \
                 or to true to go on from a result's `next_key`",
                end.position()
            )));
        }
        Ok(())
    }

    /// The time must have been [settled](super::settling).
    pub(super) async fn locate_time(
        &self,
        caller: &Caller,
        keys: &[Keys],
        time_ms: u64,
    ) -> Result<Point, Error> {
        let owned = keys.to_vec();
        let found =
            self.reader.read_in_turn(caller, move |store: &Store| store.point_at_time(&owned, time_ms)).await;
        found.map_err(|error| if error.code() == Code::PageExpired { self.history_gone(keys) } else { error })
    }

    /// Fails unless the log has stood at this position.
    pub(super) fn check_has_position(&self, position: u64) -> Result<(), Error> {
        let look = |machine: &Machine| (machine.position(), machine.histories().end_of_gap(position));
        match with_machine(self.role.store(), look)? {
            (head, _) if position > head => Err(errors::future_position(position, head)),
            (_, Some(_)) => Err(errors::dropped_position(position)),
            _ => Ok(()),
        }
    }

    /// Another replica may have kept more, and clients look for one when they are told `TRIMMED`.
    pub(super) fn history_gone(&self, keys: &[Keys]) -> Error {
        let first_position = self.role.store().floor_of(keys);
        let message = format!(
            "the keys as of then are no longer kept; they can be read from position {first_position} on"
        );
        Error { first_position, ..Error::new(Code::Trimmed, message) }
    }
}
