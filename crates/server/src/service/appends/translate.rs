//! From the API's append to the state's request, and from its outcome back.

use bytes::Bytes;
use quorumline_api::append_request::Lease;
use quorumline_api::{self as api, AppendRequest, AppendResponse, Code, Error};
use quorumline_state::{
    Batch, ClientId, Condition, Operation, Outcome, Request, RequestId, ServiceName, Tie, Write,
};

use crate::errors::{self, invalid};
use crate::limits::{PART_OVERHEAD_BYTES, RETRY_AFTER_MIN};

/// What an answer needs to know of its request.
pub struct Question {
    condition_keys: Keys,
    renewed_token: u64,
    is_acquire: bool,
    is_ordered: bool,
    born: u64,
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
        is_acquire: matches!(append.lease, Some(Lease::Acquire(_))),
        is_ordered: append.after != 0,
        born: id.client.issued_at,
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
    let operation = match append.lease {
        None => Operation::Append(batch),
        Some(_) if batch != Batch::default() => {
            return Err(invalid("a call on a lease cannot also have writes or conditions"));
        }
        Some(Lease::Acquire(api::Acquire { key, value, ttl_ms, guarded })) => {
            question.condition_keys = Keys::of([key.as_str()].into_iter());
            Operation::Acquire { key: key.into(), value, ttl_ms, guarded }
        }
        Some(Lease::Renew(token)) => {
            question.renewed_token = token;
            Operation::Renew { token }
        }
        Some(Lease::Release(token)) => Operation::Release { token, force: append.force },
    };
    let request =
        Request { service, forwarders: Vec::new(), id, after: unless_zero(append.after), operation };
    request.validate().map_err(invalid)?;
    Ok((request, question))
}

/// The memory that a decoded append takes beyond its keys and values.
pub fn parts_bytes(append: &AppendRequest) -> usize {
    (append.writes.len() + append.conditions.len()) * PART_OVERHEAD_BYTES
}

fn write(write: api::Write) -> Result<Write, Error> {
    if write.delete && !write.value.is_empty() {
        return Err(invalid("a delete cannot have a value"));
    }
    let key = (!write.key.is_empty()).then(|| Bytes::from(write.key));
    Ok(Write {
        key,
        value: (!write.delete).then_some(write.value),
        lease: unless_zero(write.lease).map(Tie::Token),
    })
}

fn unless_zero(number: u64) -> Option<u64> {
    (number != 0).then_some(number)
}

impl Question {
    pub fn memory_bytes(&self) -> usize {
        self.condition_keys.text.len() + size_of_val(&self.condition_keys.lengths[..])
    }

    /// `as_of` is a position of the log that includes the outcome. It may be far beyond where the log stood when
    /// the append arrived, and beyond our own store if a peer has sent the outcome.
    pub fn answer(self, outcome: Outcome, as_of: u64) -> Result<AppendResponse, Error> {
        let fence = if let Outcome::Held { fence } = &outcome { fence.to_string() } else { String::new() };
        match self.position_or_error(outcome, as_of) {
            Ok(position) => Ok(AppendResponse { position, as_of, fence }),
            Err(error) => Err(Error { as_of, ..error }),
        }
    }

    fn position_or_error(self, outcome: Outcome, as_of: u64) -> Result<u64, Error> {
        let (code, message) = match outcome {
            Outcome::Written { first } => return Ok(first),
            Outcome::Renewed => return Ok(self.renewed_token),
            Outcome::Held { fence } => return Ok(fence.token),
            Outcome::HeldBack { total_ms } => {
                let message = format!(
                    "not written: the cluster was restored or moved, and grants no such lease in its first {} s, because \
                     the old cluster's holders may still be acting; try again later",
                    total_ms.div_ceil(1000)
                );
                return Err(Error::new(Code::ConditionFailed, message));
            }
            Outcome::ConditionFailed { current } => {
                let message = if self.is_acquire && *current == [0] {
                    "not written: the key's last lease was revoked, and reserves it until it would have run out"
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
            Outcome::Transacted(_)
            | Outcome::OverAllowance
            | Outcome::TooManyKeys
            | Outcome::KeyAbsent
            | Outcome::Compacted { .. }
            | Outcome::FutureRevision { .. }
            | Outcome::Granted { .. }
            | Outcome::LeaseExists
            | Outcome::KeptAlive { .. } => {
                (Code::OutcomeUnknown, "the outcome is of another kind of request")
            }
            Outcome::Early if self.is_ordered => (
                Code::OutOfOrder,
                "not written: the append before this one is missing; send both again, in order",
            ),
            Outcome::Early if self.born <= as_of => return Err(errors::busy(RETRY_AFTER_MIN)),
            Outcome::Early => (
                Code::FuturePosition,
                "not written: the request ID was born at a position that this log has not reached; take a new one",
            ),
        };
        Err(Error::new(code, message))
    }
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
        let write = (key(), value(), prop::bool::weighted(0.1), number())
            .prop_map(|(key, value, delete, lease)| api::Write { key, value, delete, lease });
        let condition = (key(), number()).prop_map(|(key, position)| api::Condition { key, position });
        let batch =
            (vec(write, 0..3), vec(condition, 0..2), number()).prop_map(|(writes, conditions, holding)| {
                AppendRequest { writes, conditions, holding, ..Default::default() }
            });
        let lease = prop_oneof![
            (key(), value(), 0..3000u64, any::<bool>()).prop_map(|(key, value, ttl_ms, guarded)| {
                Lease::Acquire(api::Acquire { key, value, ttl_ms, guarded })
            }),
            number().prop_map(Lease::Renew),
            number().prop_map(Lease::Release),
        ];
        let on_lease = (option::of(lease), any::<bool>()).prop_map(|(lease, force)| AppendRequest {
            lease,
            force,
            ..Default::default()
        });
        (prop_oneof![3 => batch, 1 => on_lease], [(); 4].map(|()| number())).prop_map(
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
