//! Checks and prices a request before it is replicated, so that a refused one costs no disk space.

use bytes::Bytes;
use quorumline_budget::Purpose;
use quorumline_state::limits::{ALLOWANCE_PER_KEY, BATCH_BYTES_MAX, RIGHTS_BYTES_MAX};
use quorumline_state::{Batch, Level, Machine, Operation, Outcome, Request, RequestKey, is_control_key};
use quorumline_store::cost_of;
use quorumline_version::ClusterVersion;

/// What a command takes in the WAL beyond its bytes: its length, and a share of a batch, a vote and a decision.
const WAL_OVERHEAD_BYTES: u64 = 32;

/// The work of looking one key up in the store's index, however short the key is.
const LOOKUP_WORK: usize = 512;
/// Leases are in memory.
const RENEWALS_PER_LOOKUP: usize = 4;

/// A request that is ready for [`Replica::append`](crate::Replica::append).
#[derive(Clone, Debug)]
pub struct Append {
    pub key: RequestKey,
    pub command: Bytes,
    pub price: Price,
    /// The work of applying it, as the bytes of ordinary appends that would take as long.
    pub work: usize,
    /// It is in an ordered stream, so it must not enter the lane before the same client's earlier appends.
    pub has_predecessor: bool,
    /// Whether the request has several writes, so that its client could split it.
    pub is_divisible: bool,
}

/// The disk space that an append needs on each replica. Its purpose decides how much free space it must leave.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Price {
    /// The most that it takes in the WAL and the store together.
    pub bytes: u64,
    pub purpose: Purpose,
}

#[derive(Debug)]
pub enum Screened {
    /// An earlier attempt of the request has this outcome.
    Settled(Outcome),
    /// Its author or a follower lacks a right. The store may not have the grant yet, so pass a barrier and screen it
    /// again before refusing it.
    Denied,
    Submit(Append),
}

/// Checks a valid request against the store's current state. The result is provisional: applying checks the request
/// again.
pub fn screen(machine: &Machine, request: &Request, append: Append) -> Screened {
    // First, since a service that merely claims to forward must not learn others' outcomes.
    if machine.barred_forwarder(request).is_some() {
        return Screened::Denied;
    }
    match machine.recall(&append.key) {
        Some(outcome) => Screened::Settled(outcome),
        None if machine.denies(request) => {
            debug_assert!(
                !machine.summary().plainly_allows(request),
                "a busy replica would have submitted it"
            );
            Screened::Denied
        }
        None if shrinks_stream(machine, &request.operation) => {
            Screened::Submit(Append { price: Price { purpose: Purpose::Free, ..append.price }, ..append })
        }
        // An operator must be able to revoke rights and lower quotas when tenants have filled the disks.
        None if append.price.purpose == Purpose::Grow && is_administration(machine, request) => {
            Screened::Submit(Append {
                price: Price { purpose: Purpose::Administer, ..append.price },
                ..append
            })
        }
        None => Screened::Submit(append),
    }
}

/// The same number of bytes counts too, so that the age alone can be lowered.
fn shrinks_stream(machine: &Machine, operation: &Operation) -> bool {
    let Operation::Retain { prefix, retention: Some(new), .. } = operation else { return false };
    machine.streams().get(prefix).is_some_and(|old| new.bytes <= old.retention().bytes)
}

fn is_administration(machine: &Machine, request: &Request) -> bool {
    let Operation::Append(batch) = &request.operation else { return false };
    batch.writes.iter().all(|write| write.value.is_none() || write.key.as_deref().is_some_and(is_control_key))
        && request.forwarders.is_empty()
        && machine.rights(&request.service).allow(Level::Admin, b"")
}

/// Each write of a key looks it up, as a condition does. Judging a change of rights also reads the rules that it replaces,
/// and judging a call on a lease compares each follower's rules with the author's.
fn work_of(request: &Request) -> usize {
    let lookups = match &request.operation {
        // One entry without a key costs no more than its command does.
        Operation::Append(Batch { writes, conditions, .. }) => {
            writes.len() + conditions.len() - usize::from(writes.iter().any(|write| write.key.is_none()))
        }
        Operation::Txn { txn, allowance, .. } => {
            txn.all_ops().count() + txn.all_compares().count() + (allowance / ALLOWANCE_PER_KEY) as usize
        }
        Operation::RollBack { txn, .. } => txn.then.len(),
        Operation::KeepAlive { ids } => ids.len().div_ceil(RENEWALS_PER_LOOKUP) + request.forwarders.len(),
        _ => request.forwarders.len(),
    };
    let controls =
        request.operation.writes().filter(|write| write.key.as_deref().is_some_and(is_control_key));
    (lookups * LOOKUP_WORK + controls.count() * RIGHTS_BYTES_MAX).min(BATCH_BYTES_MAX)
}

impl Append {
    /// [`Self::at`] the oldest cluster version that this release supports.
    pub fn of(request: &Request) -> Self {
        Self::at(ClusterVersion::OLDEST, request)
    }

    /// Encodes and prices a valid request. `version` must be one that the log has already reached.
    pub fn at(version: ClusterVersion, request: &Request) -> Self {
        let (key, command) = request.encode_at(version);
        let stores_value = matches!(
            request.operation,
            Operation::Acquire { .. }
                | Operation::Claim(_)
                | Operation::Grant { .. }
                | Operation::Retain { retention: Some(_), .. }
        ) || request.operation.writes().any(|write| write.value.is_some());
        let bytes = command.len() as u64 + WAL_OVERHEAD_BYTES + cost_of(&request.service, &request.operation);
        Self {
            key,
            command,
            price: Price { bytes, purpose: if stores_value { Purpose::Grow } else { Purpose::Free } },
            work: work_of(request),
            has_predecessor: request.after.is_some(),
            is_divisible: matches!(&request.operation, Operation::Append(batch) if batch.writes.len() > 1),
        }
    }
}

#[cfg(test)]
mod tests {
    use quorumline_state::{ClientId, Limits, MemoryLedger, RequestId, Retention};

    use super::*;

    #[test]
    fn shrinking_a_stream_needs_no_more_space_than_a_delete() {
        let retain = |sequence, prefix: &'static str, bytes| {
            let id = RequestId { client: ClientId { issued_at: 0, nonce: 0 }, sequence };
            let retention = Some(Retention { bytes, age_ms: None });
            Request {
                operation: Operation::Retain { prefix: prefix.into(), retention, seen: None },
                ..Request::append(id, vec![])
            }
        };
        let mut machine = Machine::new(Limits::default());
        machine.apply(&retain(1, "k", 2 << 20).encode().1, &mut MemoryLedger::default()).unwrap();
        let purpose = |request| match screen(&machine, &request, Append::of(&request)) {
            Screened::Submit(append) => append.price.purpose,
            other => panic!("{other:?}"),
        };
        assert_eq!(purpose(retain(2, "k", 1 << 20)), Purpose::Free);
        assert_eq!(purpose(retain(2, "k", 3 << 20)), Purpose::Grow);
        assert_eq!(purpose(retain(2, "new", 1 << 20)), Purpose::Grow);
    }
}
