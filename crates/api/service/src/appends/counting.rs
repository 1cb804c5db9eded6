//! Counts and times each append and its error, and logs it if it is denied or is an administrative act.

use prost::Message;
use quorumline_api::append_request::{Lease, Operation};
use quorumline_api::{AppendRequest, Code, Keys, Txn, keys, op};
use quorumline_port::Caller;
use quorumline_port::limits::AUDIT_TEXT_BYTES_MAX;
use quorumline_port::traffic::{KeyStart, Kind, Timer};
use quorumline_state::{HOLD_BACK_TOKEN, is_control_key};

use crate::role::Reply;

/// This act succeeds with `LEASE_GONE`.
const RESUME: &str = "resume granting leases";

/// Returns the reply to use in place of `reply`. It holds nothing of the connection, which an append may outlast.
pub fn count(caller: &Caller, append: &AppendRequest, reply: Reply) -> Reply {
    count_outcome(caller, count_request(caller, append), &append.forwarded_for, describe_act(append), reply)
}

pub fn count_request(caller: &Caller, append: &AppendRequest) -> Timer {
    caller.tally.count_request(kind(append), KeyStart::of(first_key(append)), append.encoded_len())
}

fn first_key(append: &AppendRequest) -> &[u8] {
    match (append.writes.first(), &append.operation, &append.lease) {
        (Some(write), ..) => write.key.as_bytes(),
        (_, Some(Operation::Txn(txn)), _) => txn.first_key(),
        (_, Some(Operation::RollBack(roll_back)), _) => roll_back.keys.as_ref().map_or(b"", Keys::first),
        (_, Some(Operation::Purge(key)), _) => key,
        (.., Some(Lease::Acquire(acquire))) => acquire.key.as_bytes(),
        (.., Some(Lease::Claim(claim))) => claim.key.as_bytes(),
        _ => b"",
    }
}

pub fn is_audited(append: &AppendRequest) -> bool {
    !describe_act(append).is_empty()
}

pub fn count_outcome(caller: &Caller, timer: Timer, path: &str, act: String, reply: Reply) -> Reply {
    let (tally, service) = (caller.tally.clone(), caller.service.clone());
    let path = path[..path.floor_char_boundary(AUDIT_TEXT_BYTES_MAX)].to_owned();
    Box::new(move |result| {
        tally.handle_ended(&timer, &path, Some(result.as_ref().map(drop)));
        if let Err(error) = &result {
            tally.count_error(error);
        }
        match result.as_ref().map(drop) {
            Err(error) if error.code() == Code::Denied => {
                tally.audit.log_denial(service.as_str(), &path, &error.message)
            }
            Err(error) if error.code() == Code::LeaseGone && act == RESUME => {
                tally.audit.log_act(service.as_str(), &path, &act, Ok(()))
            }
            outcome if !act.is_empty() => tally.audit.log_act(service.as_str(), &path, &act, outcome),
            _ => {}
        }
        reply(result)
    })
}

fn kind(append: &AppendRequest) -> Kind {
    match append.operation {
        None if append.lease.is_none() => Kind::Append,
        Some(Operation::Txn(_)) => Kind::Txn,
        None | Some(Operation::Grant(_) | Operation::KeepAlive(_) | Operation::Revoke(_)) => Kind::Lease,
        Some(_) => Kind::Maintenance,
    }
}

/// Empty unless the append is an administrative act.
fn describe_act(append: &AppendRequest) -> String {
    let mut changes = Changes::default();
    match (&append.operation, &append.lease) {
        (Some(Operation::Compact(revision)), _) => format!("compact to revision {revision}"),
        (Some(Operation::SkipToRevision(revision)), _) => format!("skip to revision {revision}"),
        (Some(Operation::Purge(key)), _) => format!("purge {}", text(key)),
        (Some(Operation::RollBack(it)), _) => format!("roll back {}", describe_keys(&it.keys).1()),
        (Some(Operation::Retain(it)), _) => {
            format!("retain {} bytes and {} ms of {}", it.bytes, it.age_ms, text(it.prefix.as_bytes()))
        }
        (Some(Operation::Txn(txn)), _) => {
            changes.add_txn(txn);
            changes.0
        }
        // Other forced releases are not audited, since every lock ends with one.
        (_, Some(Lease::Release(HOLD_BACK_TOKEN))) if append.force => RESUME.into(),
        _ => {
            for write in &append.writes {
                match write.delete {
                    true => {
                        changes.add(write.key.as_bytes(), || format!("delete {}", text(write.key.as_bytes())))
                    }
                    false => changes.add_put(write.key.as_bytes(), &write.value),
                }
            }
            changes.0
        }
    }
}

/// The changes of rights, revocations and quotas that a request asks for. Of a transaction, both branches count.
#[derive(Default)]
struct Changes(String);

impl Changes {
    fn add(&mut self, key: &[u8], describe: impl FnOnce() -> String) {
        if is_control_key(key) && self.0.len() < AUDIT_TEXT_BYTES_MAX {
            self.0 += if self.0.is_empty() { "" } else { "; " };
            self.0 += &describe();
        }
    }

    fn add_put(&mut self, key: &[u8], value: &[u8]) {
        // The list of revoked certificates grows at its end.
        let (start, end) = value.split_at(value.len().saturating_sub(AUDIT_TEXT_BYTES_MAX / 2));
        self.add(key, || {
            format!("set {} to {}{}", text(key), if start.is_empty() { "" } else { "..." }, text(end))
        });
    }

    fn add_txn(&mut self, txn: &Txn) {
        for op in txn.then.iter().chain(&txn.otherwise) {
            match &op.kind {
                Some(op::Kind::Put(put)) => self.add_put(&put.key, &put.value),
                Some(op::Kind::Delete(delete)) => {
                    let (first, describe) = describe_keys(&delete.keys);
                    self.add(first, || format!("delete {}", describe()));
                }
                Some(op::Kind::Txn(inner)) => self.add_txn(inner),
                Some(op::Kind::Read(_)) | None => {}
            }
        }
    }
}

/// The first of the keys, and what describes them all.
fn describe_keys(keys: &Option<Keys>) -> (&[u8], impl FnOnce() -> String) {
    let (words, first): (_, &[u8]) = match keys.as_ref().and_then(|keys| keys.kind.as_ref()) {
        Some(keys::Kind::Key(key)) => ("", key),
        Some(keys::Kind::Prefix(prefix)) => ("the prefix ", prefix),
        Some(keys::Kind::Range(range)) => ("a range from ", &range.start),
        Some(keys::Kind::Prefixes(_)) | None => ("nothing", b""),
    };
    (first, move || format!("{words}{}", text(first)))
}

fn text(bytes: &[u8]) -> std::borrow::Cow<'_, str> {
    String::from_utf8_lossy(&bytes[..bytes.len().min(AUDIT_TEXT_BYTES_MAX)])
}
