//! What the service needs of whatever stands behind it: a replica or a follower.
//!
//! The two differ in where appends and barriers go, and in what their store holds. All the rest is the same code.

use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use futures::future::BoxFuture;
use quorumline_api::{
    AppendRequest, AppendResponse, Epoch, Error, Gap, Mark, TurnRequest, TurnResponse, answer, call,
};
use quorumline_follower::Barrier;
use quorumline_host::clock::since_boot;
use quorumline_host::disk_calls::DiskCalls;
use quorumline_port::{Caller, errors};
use quorumline_replica::{ClientHeartbeat, Lag, ReplicaStatus, Urgency};
use quorumline_state::{Jump, Lease, LeaseId, Machine, Op, Stage, Summary};
use quorumline_store::{ReadError, Store};

/// Takes the answer to an append. It is called once, on any thread, and must not block.
pub type Reply = Box<dyn FnOnce(Result<AppendResponse, Error>) + Send>;

pub trait Role: Send + Sync {
    /// The local copy of the log, from which every read is answered.
    fn store(&self) -> &Store;

    /// Where reads of the store are watched.
    fn disk_calls(&self) -> &DiskCalls;

    /// The cluster's ID.
    fn cluster(&self) -> u64;

    /// Takes the [succession](quorumline_transport::Succession) that a follower knows of, and gives ours. Both are encoded,
    /// and empty for none. A node that is shown a later one stops serving as what it was, and a replica has recorded that when
    /// this returns.
    fn exchange_succession(&self, _theirs: &[u8]) -> Result<Vec<u8>, Error> {
        Ok(Vec::new())
    }

    /// Whether every kind of call would be answered now.
    fn is_serving(&self) -> bool;

    /// What pipelines tell their clients, so that those can choose where to send.
    fn heartbeat(&self) -> ClientHeartbeat;

    /// The members' addresses, if the role has peers and their version is later than this.
    fn members_after(&self, _version: u64) -> Option<quorumline_api::MemberAddresses> {
        None
    }

    /// `None` at a follower.
    fn replica_status(&self) -> Option<Arc<ReplicaStatus>> {
        None
    }

    /// Whether it takes appends although it is not serving. Its heartbeat then has a recent position.
    fn only_forwards(&self) -> bool {
        false
    }

    /// A barrier that the store has committed to reach, and may not have yet. The future may never complete.
    fn barrier_ahead(&self) -> BoxFuture<'_, Arc<Barrier>> {
        Box::pin(std::future::pending())
    }

    /// Asks nodes that share our history about a position that the store has not reached. Gives a mark that includes
    /// it, or `None` if the log is shorter. The future may never complete if the store will get there itself.
    fn mark_ahead(&self, position: u64) -> BoxFuture<'_, Option<Mark>>;

    /// Fails at a replica that knows that it was removed. Its store no longer hears of revoked rights, so it shows nothing.
    fn check_is_member(&self) -> Result<(), Error> {
        Ok(())
    }

    /// Fails if there is nowhere to submit an append or a barrier. A replica that is only cut off or behind
    /// still takes them.
    fn check_can_submit(&self) -> Result<(), Error>;

    /// Fails if a barrier would have to wait for disk space.
    fn check_has_space(&self) -> Result<(), Error>;

    /// Fails until the store holds a first copy of the log.
    fn check_has_mirror(&self) -> Result<(), Error> {
        Ok(())
    }

    /// Whether the store is known to be this cluster's rather than a clone's. Until then nothing is read from it.
    fn is_verified(&self) -> bool {
        true
    }

    /// Fails while the store may be empty, old or a clone's. Not even its revision may be shown then.
    fn check_is_readable(&self) -> Result<(), Error> {
        self.check_has_mirror()
    }

    /// Fails unless the store has every key with this prefix. A key that is not kept must not be called absent.
    fn check_keeps(&self, _prefix: &str) -> Result<(), Error> {
        self.check_is_readable()
    }

    /// Fails while the store may be from a clone of the cluster, whose history must not spread to other followers.
    fn check_feeds_followers(&self) -> Result<(), Error> {
        Ok(())
    }

    /// Whether the store is known to hold nothing that an earlier release of a follower got wrong.
    fn is_checked(&self) -> bool {
        true
    }

    /// When the history that the role is part of began. Followers [vote](quorumline_follower::Moves) on it.
    fn history(&self) -> Result<u64, Error> {
        with_machine(self.store(), |machine| machine.history().began_at_micros)
    }

    /// The same for a later history, if the role has no source left but those that have it. Otherwise 0.
    fn awaited_history(&self) -> u64 {
        0
    }

    /// For people: what holds its requests up at this moment, if it sees anything. It must not wait for the store.
    fn hindrance(&self) -> Option<&'static str>;

    /// If the role knows such a bound: the store holds every append that was acknowledged longer ago than this.
    fn staleness(&self) -> Option<Duration> {
        None
    }

    /// A position that the store of a peer or of a source has reached.
    fn peers_position(&self) -> u64 {
        0
    }

    /// Fails if the log may have grown for a while without our hearing of it, and [`Self::staleness`] does not say so.
    fn check_hears_the_log(&self) -> Result<(), Error> {
        Ok(())
    }

    /// Whether it passes appends, and reads of what it lacks, on to a source.
    fn forwards(&self) -> bool {
        false
    }

    /// `Some` if its store has only the rights, and its source answers all reads.
    fn as_proxy(&self) -> Option<&dyn crate::proxy::Proxy> {
        None
    }

    /// Whether it has a source that serves, or at least forwards.
    fn has_source_for_appends(&self) -> bool {
        false
    }

    /// Whether it knows, without a source, that the prefix lies in no stream with entries before `first`.
    fn lacks_no_stream_of(&self, _prefix: &str, _first: u64) -> bool {
        false
    }

    /// Whether it has a source that answers promptly.
    fn has_serving_source(&self) -> bool {
        false
    }

    /// Whether a large message is on its way from or to a source, which is silent meanwhile.
    fn has_transferring_source(&self) -> bool {
        false
    }

    /// Only for a role that [forwards](Self::forwards).
    fn forward_read(&self, _: &Caller, _: call::Request) -> BoxFuture<'_, Result<answer::Response, Error>> {
        Box::pin(std::future::ready(Err(errors::unavailable("unable to pass a call on"))))
    }

    /// Waits at a source for news of a lock, if the role [forwards](Self::forwards).
    fn forward_wait(&self, _: TurnRequest) -> Option<BoxFuture<'_, Result<TurnResponse, Error>>> {
        None
    }

    /// Brings the log's time beyond the present. Only for a role that does not forward.
    fn advance_time(&self) -> BoxFuture<'_, Result<(), Error>> {
        Box::pin(std::future::ready(Err(errors::unavailable("too far from a replica"))))
    }

    /// How long a lease of this machine has left.
    fn lease_left(&self, _: &Machine, _: LeaseId, lease: &Lease) -> Duration {
        Duration::from_millis(lease.ttl_ms)
    }

    /// Whether no replica has begun to count this granted lease's time, as far as the store shows.
    fn is_lease_untimed(&self, _: &Machine, _: &Lease) -> bool {
        false
    }

    /// Starts an append that has a request ID. Appends of one caller are submitted in the order of these calls.
    fn append(&self, caller: &Caller, append: AppendRequest, urgency: Urgency, reply: Reply);

    /// Submits a rollback at this stage, with these changes. Only for a role that does not [forward](Self::forwards).
    fn roll_back(&self, _: &Caller, _: AppendRequest, _: (Stage, Vec<Op>), _: Urgency, reply: Reply) {
        reply(Err(errors::unavailable("unable to plan a rollback")))
    }

    /// Calls `passed` once the store holds every append that was acknowledged before now, or drops it on failure.
    fn barrier(&self, passed: Box<dyn FnOnce() + Send>);
}

/// Looks at the store's state machine: rights, leases and the outcomes of requests.
pub fn with_machine<T>(store: &Store, look: impl FnOnce(&Machine) -> T) -> Result<T, Error> {
    unless_hung(store.with_machine_unless_hung(look))
}

/// The head, and the compacted revision there.
pub fn present(store: &Store) -> Result<(quorumline_store::Point, u64), Error> {
    unless_hung(store.present_unless_hung())
}

/// Like [`with_machine`], for what every call needs. It does not wait for a slot that is being applied.
pub fn with_summary<T>(store: &Store, look: impl FnOnce(&Summary) -> T) -> Result<T, Error> {
    unless_hung(store.with_summary(look))
}

/// Whether a look has failed only because a slot is slow to apply, and has not been for long enough to count as hung.
pub fn is_held_up(store: &Store, error: &Error) -> bool {
    *error == waiting_for_disk() && store.with_summary(|_| ()).is_some()
}

pub(crate) fn waiting_for_disk() -> Error {
    errors::unavailable("waiting for its disk")
}

fn unless_hung<T>(looked: Option<Result<T, quorumline_store::Error>>) -> Result<T, Error> {
    looked.ok_or_else(waiting_for_disk)?.map_err(|error| errors::unreadable(error.into()))
}

/// The epochs that hold the positions from `from` to `to`, as far back as the store remembers them.
pub fn epochs(store: &Store, from: u64, to: u64) -> Result<Vec<Epoch>, Error> {
    let epochs = with_machine(store, |machine| machine.epochs(from, to))?;
    match epochs.is_empty() {
        true => Err(errors::unavailable("replacing its copy of the log")),
        false => Ok(epochs.into_iter().map(|epoch| Epoch { first: epoch.first, name: epoch.name }).collect()),
    }
}

/// Likewise, for entries that must go on from position `after`. If its epoch is forgotten, only a snapshot can help.
pub fn epochs_of_tail(store: &Store, after: u64, to: u64) -> Result<Vec<Epoch>, Error> {
    let epochs = with_machine(store, |machine| match machine.epochs(after, to) {
        forgotten if forgotten.is_empty() => machine.epochs(after, u64::MAX),
        epochs => epochs,
    })?;
    match epochs[0].first {
        first if first > after => Err(errors::unreadable(ReadError::Trimmed { first })),
        _ => Ok(epochs.into_iter().map(|epoch| Epoch { first: epoch.first, name: epoch.name }).collect()),
    }
}

/// The gaps whose last position is among these.
pub fn gaps(store: &Store, positions: RangeInclusive<u64>) -> Result<Vec<Gap>, Error> {
    let to_api = |Jump { history, gap }: &Jump| Gap {
        first: gap.start,
        end: gap.end,
        history_id: history.id,
        began_at_micros: history.began_at_micros,
    };
    with_machine(store, |machine| {
        let jumps = machine.histories().jumps().iter();
        jumps.filter(|jump| positions.contains(&(jump.gap.end - 1))).map(to_api).collect()
    })
}

/// A refusal that rests on the store's state is final for the client, so a store that is behind must not give it.
pub fn unless_lagging(role: &dyn Role, refusal: Error) -> Error {
    if role.heartbeat().lag.refuses_to_judge() { errors::unavailable(Lag::REASON) } else { refusal }
}

/// Call this before a read and its result afterwards, for the read's `staleness_ms`. Asking only afterwards would
/// understate it, because the store may have become fresher since the read.
pub fn staleness_ms(role: &dyn Role) -> impl FnOnce() -> Option<u64> + use<> {
    let (began, staleness) = (since_boot(), role.staleness());
    move || staleness.map(|staleness| (staleness + (since_boot() - began)).as_micros().div_ceil(1000) as u64)
}

#[cfg(test)]
mod tests {
    use quorumline_api::Code;
    use quorumline_disk::RealDisk;
    use quorumline_store::Limits;

    use super::*;

    #[test]
    fn a_tail_whose_epoch_is_forgotten_is_trimmed_however_short_the_page() {
        let folder = tempfile::tempdir().unwrap();
        let mut limits = Limits::tiny();
        limits.machine.outcomes_max = 32;
        let store = Store::create(Arc::new(RealDisk::lock(&folder).unwrap()), limits, 0, "".into()).unwrap();
        let epochs = [8, 9].map(|first| quorumline_state::Epoch { first, name: first });
        quorumline_store::Rebuild::new(store.clone(), &epochs, 9).install("".into()).unwrap();
        for to in [2, 3, 9] {
            assert_eq!(epochs_of_tail(&store, 2, to).map_err(|error| error.code()), Err(Code::Trimmed));
        }
        assert_eq!(epochs_of_tail(&store, 8, 9).unwrap().len(), 2);
    }
}
