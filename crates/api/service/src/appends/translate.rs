//! From the API's append to the state's request, and from its outcome back.

use bytes::Bytes;
use quorumline_api::append_request::{Lease, Operation as Other};
use quorumline_api::{self as api, AppendRequest, AppendResponse, Code, Error};
use quorumline_flow::limits::RETRY_AFTER_MIN;
use quorumline_port::errors::{self, invalid};
use quorumline_replica::Reply;
use quorumline_state::{
    Batch, Claim, ClientId, Condition, Operation, Outcome, Past, Request, RequestId, Retention, RollBack,
    SETTINGS_KEY, ServiceName, Stage, Step, Trace, Write,
};

use crate::limits::PART_OVERHEAD_BYTES;
use crate::txn::{self, Outline};

const STREAMS_OVERLAP: &str =
    "not done: the prefix overlaps another stream's; `quorumline stream list` shows them";
const TOO_MANY_PURGES: &str = "not purged: a cluster purges up to 4,096 keys in an hour, and an admin of a prefix only a share of them; try again later";
const TOO_MANY_STREAMS: &str = "not done: a service can own 32 streams, and a cluster can have 1,024, of which 256 are kept for services that its admins have added; end some";

/// What an answer needs to know of its request.
pub struct Question {
    condition_keys: Keys,
    renewed_token: u64,
    is_acquire: bool,
    is_ordered: bool,
    is_roll_back: bool,
    born: u64,
    outline: Option<Box<Outline>>,
}

/// Keys, end to end. A string for each would take ten times what admission counts for a short condition.
struct Keys {
    text: String,
    lengths: Vec<u32>,
}

impl Keys {
    fn of<'a>(keys: impl Iterator<Item = &'a str> + Clone) -> Self {
        let lengths = keys.clone().map(|key| key.len() as u32).collect();
        Self { text: Vec::from_iter(keys).concat(), lengths }
    }

    fn iter(&self) -> impl Iterator<Item = &str> {
        self.lengths.iter().scan(self.text.as_str(), |rest, length| {
            let key;
            (key, *rest) = rest.split_at(*length as usize);
            Some(key)
        })
    }
}

fn request_id(id: api::RequestId) -> RequestId {
    RequestId { client: ClientId { issued_at: id.born, nonce: id.client }, sequence: id.sequence }
}

/// A valid request, or the reason why this is none.
pub fn request(service: ServiceName, append: AppendRequest) -> Result<(Request, Question), Error> {
    let id = request_id(append.id.expect("the service gives every append an ID"));
    let mut question = Question {
        condition_keys: Keys::of(append.conditions.iter().map(|condition| condition.key.as_str())),
        renewed_token: 0,
        is_acquire: matches!(append.lease, Some(Lease::Acquire(_) | Lease::Claim(_))),
        is_ordered: append.after != 0,
        is_roll_back: false,
        born: id.client.issued_at,
        outline: None,
    };
    let condition = |api::Condition { key, position }| Condition { key: key.into(), position };
    let batch = Batch {
        writes: append.writes.into_iter().map(write).collect::<Result<_, _>>()?,
        conditions: append.conditions.into_iter().map(condition).collect(),
        holding: unless_zero(append.holding),
    };
    if append.force && !matches!(append.lease, Some(Lease::Release(_))) {
        return Err(invalid("`force` goes only with the release of a lease"));
    }
    if append.keeps_history && !matches!(append.operation, Some(Other::Txn(_))) {
        return Err(invalid("`keeps_history` goes only with a transaction"));
    }
    let operation = match append.lease {
        None => match append.operation {
            None => Operation::Append(batch),
            Some(other) => other_operation(other, batch, append.keeps_history, &mut question)?,
        },
        Some(_) if append.operation.is_some() => {
            return Err(invalid("an append can have only one operation"));
        }
        Some(_) if batch != Batch::default() => {
            return Err(invalid("a call on a lease cannot also have writes or conditions"));
        }
        Some(Lease::Acquire(api::Acquire { key, value, ttl_ms, guarded })) => {
            question.condition_keys = Keys::of([key.as_str()].into_iter());
            Operation::Acquire { key: key.into(), value, ttl_ms, guarded }
        }
        Some(Lease::Claim(api::Claim { key, value, ttl_ms, waiter, place_ttl_ms })) => {
            question.condition_keys = Keys::of([key.as_str()].into_iter());
            Operation::Claim(Claim { key: key.into(), value, ttl_ms, waiter, place_ttl_ms })
        }
        Some(Lease::Withdraw(api::Withdraw { key, waiter })) => {
            Operation::Withdraw { key: key.into(), waiter }
        }
        Some(Lease::Renew(token)) => {
            question.renewed_token = token;
            Operation::Renew { token }
        }
        Some(Lease::Release(token)) => Operation::Release { token, force: append.force },
    };
    let request = Request {
        service,
        forwarders: Vec::new(),
        key_prints: Vec::new(),
        id,
        after: unless_zero(append.after),
        operation,
    };
    request.validate().map_err(|why| match request.operation.writes().any(has_byte_order_mark) {
        true => invalid("rights and quotas cannot begin with a byte order mark: save the text without one"),
        false => invalid(why),
    })?;
    Ok((request, question))
}

fn has_byte_order_mark(write: &Write) -> bool {
    write.key.as_deref().is_some_and(quorumline_state::is_control_key)
        && write.value.as_ref().is_some_and(|text| text.starts_with("\u{feff}".as_bytes()))
}

fn other_operation(
    other: Other,
    mut batch: Batch,
    keeps_history: bool,
    question: &mut Question,
) -> Result<Operation, Error> {
    let operation = match other {
        Other::Txn(txn) => {
            question.outline = Some(Box::new(Outline::of(&txn)?));
            let txn = txn::translate::txn(*txn)?;
            Operation::Txn {
                allowance: txn.first_allowance(),
                txn,
                holding: batch.holding.take(),
                keeps_history,
            }
        }
        Other::Grant(api::Grant { ttl_ms, id }) => {
            Operation::Grant { id: unless_zero(id.cast_unsigned()), ttl_ms }
        }
        Other::KeepAlive(api::KeepAlive { ids }) => {
            Operation::KeepAlive { ids: ids.into_iter().map(i64::cast_unsigned).collect() }
        }
        Other::Revoke(id) => Operation::Revoke { id: id.cast_unsigned() },
        Other::Compact(revision) => Operation::Compact { revision },
        Other::Purge(key) => Operation::Purge { key },
        Other::SkipToRevision(revision) => Operation::SkipToRevision { revision },
        Other::Retain(api::Retain { bytes: 0, age_ms: 1.., .. }) => {
            return Err(invalid("a stream needs `bytes` too, since that is what its owner is charged"));
        }
        Other::Retain(api::Retain { prefix, bytes, age_ms }) => {
            let retention = unless_zero(bytes).map(|bytes| Retention { bytes, age_ms: unless_zero(age_ms) });
            let seen = batch.conditions.pop_if(|it| it.key == SETTINGS_KEY).map(|it| it.position);
            Operation::Retain { prefix: prefix.into(), retention, seen }
        }
        Other::RollBack(wish) => {
            question.is_roll_back = true;
            let roll_back = Box::new(roll_back(&wish)?);
            Operation::RollBack { txn: roll_back.txn(Vec::new()), roll_back, holding: batch.holding.take() }
        }
    };
    match batch == Batch::default() {
        true => Ok(operation),
        false => Err(invalid(
            "this operation cannot also have writes or conditions, and only a transaction can have `holding`",
        )),
    }
}

pub fn roll_back(wish: &api::RollBack) -> Result<RollBack, Error> {
    let keys = txn::translate::keys(wish.keys.as_ref())?;
    let to = match wish.to.ok_or_else(|| invalid("a rollback needs `to_position` or `to_time_ms`"))? {
        api::roll_back::To::ToPosition(position) => Past::Position(position),
        api::roll_back::To::ToTimeMs(ms) => Past::TimeMs(ms),
    };
    Ok(RollBack { keys, to, seen: wish.seen_position, stage: Stage::Guard })
}

pub fn overtaken(as_of: u64) -> Error {
    let message = "not rolled back: a key has been written since it was seen; look at the keys again";
    Error { as_of, ..Error::new(Code::ConditionFailed, message) }
}

fn rolled_back(trace: &Trace) -> AppendResponse {
    let changed_keys = if let [Step::Deleted { count, .. }] = *trace.steps { count.into() } else { 0 };
    let position = if changed_keys > 0 { trace.first } else { 0 };
    AppendResponse { position, changed_keys, revision: trace.revision, ..AppendResponse::default() }
}

/// The memory that a decoded append takes beyond its keys and values.
pub fn parts_bytes(append: &AppendRequest) -> usize {
    let of_txn = match &append.operation {
        Some(Other::Txn(txn)) => txn.parts(),
        Some(Other::RollBack(wish)) => wish.plan.as_ref().map_or(0, api::Txn::parts),
        _ => 0,
    };
    (append.writes.len() + append.conditions.len() + of_txn) * PART_OVERHEAD_BYTES
}

fn write(write: api::Write) -> Result<Write, Error> {
    if write.delete && !write.value.is_empty() {
        return Err(invalid("a delete cannot have a value"));
    }
    let key = (!write.key.is_empty()).then(|| Bytes::from(write.key));
    let lease = txn::translate::tie(write.lease, write.lease_id, write.ttl_ms)?;
    Ok(Write { key, value: (!write.delete).then_some(write.value), lease, origin: None })
}

fn unless_zero(number: u64) -> Option<u64> {
    (number != 0).then_some(number)
}

pub fn held_back(total_ms: u64) -> Error {
    let message = format!(
        "not written: the cluster was restored or moved, and grants no such lease in its first {} s, nor confirms or \
         uses one from before, because the old cluster's holders may still be acting; try again later",
        total_ms.div_ceil(1000)
    );
    Error::new(Code::ConditionFailed, message)
}

impl Question {
    pub fn memory_bytes(&self) -> usize {
        self.condition_keys.text.len()
            + size_of_val(&self.condition_keys.lengths[..])
            + self.outline.as_ref().map_or(0, |it| it.memory_bytes())
    }

    /// The answer for what the replica has replied, when its store is at `position`.
    pub fn reply(self, reply: Reply, position: u64) -> Result<AppendResponse, Error> {
        match reply {
            Reply::Outcome { outcome, as_of } => self.answer(outcome, as_of.max(position)),
            Reply::Busy { retry_after } => Err(errors::busy(retry_after)),
            Reply::DiskFull => Err(errors::disk_full()),
            Reply::DisksStalled => Err(errors::not_written_on_stalled_disks()),
            Reply::OutOfSpace => Err(errors::out_of_space()),
            Reply::Unknown { reason } => Err(errors::outcome_unknown(reason)),
            Reply::Applied => unreachable!("an append that is applied has an outcome"),
        }
    }

    /// `as_of` is a position of the log that includes the outcome. It may be far beyond where the log stood when
    /// the append arrived, and beyond our own store if a peer has sent the outcome.
    pub fn answer(self, outcome: Outcome, as_of: u64) -> Result<AppendResponse, Error> {
        match self.response_or_error(outcome, as_of) {
            Ok(response) => Ok(AppendResponse { as_of, ..response }),
            Err(error) => Err(Error { as_of, ..error }),
        }
    }

    fn response_or_error(self, outcome: Outcome, as_of: u64) -> Result<AppendResponse, Error> {
        let at = |position| AppendResponse { position, ..AppendResponse::default() };
        let (code, message) = match outcome {
            Outcome::Written { first } => return Ok(at(first)),
            Outcome::Renewed => return Ok(at(self.renewed_token)),
            Outcome::Held { fence } => {
                return Ok(AppendResponse { fence: fence.to_string(), ..at(fence.token) });
            }
            Outcome::Transacted(trace) if self.is_roll_back => return Ok(rolled_back(&trace)),
            Outcome::ConditionFailed { .. } | Outcome::KeyAbsent if self.is_roll_back => {
                return Err(overtaken(as_of));
            }
            Outcome::Transacted(trace) => {
                let txn =
                    self.outline.map(|outline| Box::new(outline.results(trace.first - 1, &trace.steps)));
                return Ok(AppendResponse { revision: trace.revision, txn, ..at(0) });
            }
            Outcome::Waiting { ticket } => return Ok(AppendResponse { ticket, ..at(0) }),
            Outcome::Granted { id } => return Ok(AppendResponse { lease_id: id.cast_signed(), ..at(0) }),
            Outcome::KeptAlive { ttls_ms } => return Ok(kept_alive(ttls_ms.into_iter().map(unless_denied))),
            Outcome::OverAllowance => return Err(errors::busy(RETRY_AFTER_MIN)),
            Outcome::TooManyKeys => return Err(errors::too_many_keys()),
            Outcome::Compacted { revision } => return Err(errors::compacted(revision)),
            Outcome::FutureRevision { revision } => return Err(errors::future_revision(revision)),
            Outcome::KeyAbsent => (
                Code::KeyAbsent,
                "not written: a put was to keep the value or the lease of a key that does not exist",
            ),
            Outcome::LeaseExists => (Code::LeaseExists, "not granted: a lease has that ID"),
            Outcome::StreamsOverlap => (Code::Invalid, STREAMS_OVERLAP),
            Outcome::TooManyPurges => (Code::TableFull, TOO_MANY_PURGES),
            Outcome::TooManyStreams => (Code::TableFull, TOO_MANY_STREAMS),
            Outcome::HeldBack { total_ms } => return Err(held_back(total_ms)),
            Outcome::ConditionFailed { current } => {
                let message = if self.is_acquire && *current == [0] {
                    "not written: the key is reserved, for a waiter whose turn it is, or by a lease that was revoked until that would have run out"
                } else {
                    "not written: a key is not where it was required to be"
                };
                let pairs = self.condition_keys.iter().map(String::from).zip(current);
                let current = pairs.map(|(key, position)| api::Condition { key, position }).collect();
                return Err(Error { current, ..Error::new(Code::ConditionFailed, message) });
            }
            Outcome::LeaseGone => (Code::LeaseGone, "not written: the lease has ended; acquire it again"),
            Outcome::Denied => {
                (Code::Denied, "not written: this service lacks a right that the append needs")
            }
            Outcome::TableFull => (
                Code::TableFull,
                "not written: there are too many leased keys or services with rights; remove some",
            ),
            Outcome::OverQuota { of_cluster, resource, limit } => {
                return Err(errors::over_quota(of_cluster, resource, limit));
            }
            Outcome::OverShare { resource, share } => return Err(errors::over_share(resource, share)),
            Outcome::IdReused => {
                (Code::IdReused, "not written: this request ID was used for other content; take a new one")
            }
            Outcome::TooOld => (
                Code::IdTooOld,
                "the request ID is too old to check: not written now, but an earlier attempt may have been",
            ),
            Outcome::Early => return Err(too_early(self.is_ordered, self.born, as_of)),
        };
        Err(Error::new(code, message))
    }
}

fn too_early(is_ordered: bool, born: u64, as_of: u64) -> Error {
    let unborn =
        "not written: the request ID was born at a position that this log has not reached; take a new one";
    match errors::unless_successors(Error::new(Code::FuturePosition, unborn), born) {
        error if born > as_of && (!is_ordered || error.code() == Code::Unavailable) => error,
        _ if is_ordered => Error::new(
            Code::OutOfOrder,
            "not written: the append before this one is missing; send both again, in order",
        ),
        _ => errors::busy(RETRY_AFTER_MIN),
    }
}

/// Takes each lease's time to live, and `None` for one that is denied.
pub fn kept_alive(leases: impl Iterator<Item = Option<u64>>) -> AppendResponse {
    let (ttls_ms, denied): (_, Vec<_>) = leases.map(|ms| (ms.unwrap_or(0), ms.is_none())).unzip();
    let denied = if denied.contains(&true) { denied } else { Vec::new() };
    AppendResponse { ttls_ms, denied, ..AppendResponse::default() }
}

fn unless_denied(ttl_ms: u64) -> Option<u64> {
    (ttl_ms != Outcome::DENIED_TTL_MS).then_some(ttl_ms)
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use proptest::{collection::vec, option, sample::select};
    use quorumline_state::{Command, Machine, MemoryLedger};

    use super::*;

    fn append() -> impl Strategy<Value = AppendRequest> {
        let key = || r"(|k|\.rights/|\.quotas/|\.quotas/cluster|\.quotas/services/)(|a|\PC{0,2})";
        let value = || r"(|read|audit|live_bytes|watchers)(| 5| \PC{0,3})".prop_map(Bytes::from);
        let number = || select(&[0, 0, 0, 0, 1, 127, 128, u64::MAX][..]);
        let write =
            (key(), value(), prop::bool::weighted(0.1), number()).prop_map(|(key, value, delete, lease)| {
                api::Write { key, value, delete, lease, ..Default::default() }
            });
        let condition = (key(), number()).prop_map(|(key, position)| api::Condition { key, position });
        let batch =
            (vec(write, 0..3), vec(condition, 0..2), number()).prop_map(|(writes, conditions, holding)| {
                AppendRequest { writes, conditions, holding, ..Default::default() }
            });
        let lease = prop_oneof![
            (key(), value(), 0..3000u64, any::<bool>()).prop_map(|(key, value, ttl_ms, guarded)| {
                Lease::Acquire(api::Acquire { key, value, ttl_ms, guarded })
            }),
            (key(), value(), 0..3000u64, number(), 0..3000u64).prop_map(
                |(key, value, ttl_ms, waiter, place_ttl_ms)| {
                    Lease::Claim(api::Claim { key, value, ttl_ms, waiter, place_ttl_ms })
                }
            ),
            (key(), number()).prop_map(|(key, waiter)| Lease::Withdraw(api::Withdraw { key, waiter })),
            number().prop_map(Lease::Renew),
            number().prop_map(Lease::Release),
        ];
        let on_lease = (option::of(lease), any::<bool>()).prop_map(|(lease, force)| AppendRequest {
            lease,
            force,
            ..Default::default()
        });
        let keys = move || {
            (key(), key(), 0..3).prop_map(|(start, end, kind)| match kind {
                0 => api::Keys::one(start),
                1 => api::Keys::prefix(start),
                _ => api::Keys::range(start, end),
            })
        };
        let op = prop_oneof![
            keys().prop_map(|keys| api::Op::from(api::ReadOp::new(keys))),
            keys().prop_map(|keys| api::DeleteOp::new(keys).into()),
            (key(), value(), number(), prop::bool::weighted(0.1)).prop_map(
                |(key, value, ttl_ms, keep_lease)| {
                    api::PutOp { ttl_ms, keep_lease, ..api::PutOp::new(key, value) }.into()
                }
            ),
        ];
        let txn = (keys(), vec(op, 0..3), 0..40).prop_map(|(keys, then, depth)| {
            let inner = api::Txn { then, ..api::Txn::new().when(api::Compare::absent(keys)) };
            Other::Txn(Box::new((0..depth).fold(inner, |inner, _| api::Txn::new().then(inner))))
        });
        let other = prop_oneof![
            4 => txn,
            1 => (number(), number()).prop_map(|(ttl_ms, id)| Other::Grant(api::Grant { ttl_ms, id: id as i64 })),
            1 => number().prop_map(Other::SkipToRevision),
            1 => number().prop_map(Other::Compact),
        ];
        let other = other.prop_map(|other| AppendRequest { operation: Some(other), ..Default::default() });
        (prop_oneof![3 => batch, 1 => on_lease, 3 => other], [(); 4].map(|()| number())).prop_map(
            |(append, [client, born, sequence, after])| AppendRequest {
                id: Some(api::RequestId { client, born, sequence }),
                after,
                ..append
            },
        )
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(3000))]

        /// A command that does not apply would stop every replica.
        #[test]
        fn whatever_a_caller_sends_is_refused_or_becomes_a_command_that_applies(
            append in append(),
            names in vec(r"[a-z.]{0,65}|\PC", 0..9),
        ) {
            let mut names = names.iter().filter_map(|name| ServiceName::parse(name.as_bytes()));
            if let Ok((request, _)) = request(names.next().unwrap_or_else(ServiceName::root), append) {
                let command = Command::Request(Request { forwarders: names.collect(), ..request });
                prop_assert!(Machine::default().apply(&command.encode(), &mut MemoryLedger::default()).is_ok());
                prop_assert_eq!(Command::decode(&command.encode()), Ok(command));
            }
        }
    }
}
