//! A request and its outcome, for an operator. No value is shown.

use quorumline_state::{Keys, Operation, Outcome, RequestId, RequestKey, Step};

const KEYS_SHOWN_MAX: usize = 16;

/// The request's ID, its service, what it asked for and its outcome, between tabs.
pub fn line(key: &RequestKey, operation: &Operation, outcome: &str) -> String {
    format!("{}\t{}\t{}\t{outcome}", id(key.id), key.service, describe(operation))
}

pub fn id(RequestId { client, sequence }: RequestId) -> String {
    format!("{:016x}-{}-{sequence}", client.nonce, client.issued_at)
}

pub fn quoted(key: &[u8]) -> String {
    format!("{:?}", String::from_utf8_lossy(key))
}

fn describe(operation: &Operation) -> String {
    let writes = operation.writes().map(|write| match (&write.key, &write.value) {
        (Some(key), Some(_)) => format!("put {}", quoted(key)),
        (Some(key), None) => format!("delete {}", quoted(key)),
        (None, _) => "an entry without a key".into(),
    });
    let deletes = |keys: &Keys| match keys {
        Keys::One(key) => format!("delete {}", quoted(key)),
        Keys::Range(range) => format!("delete a range from {}", quoted(&range.start)),
    };
    match operation {
        Operation::Append(_) => some_of(writes),
        Operation::Txn { txn, .. } => {
            format!("transaction: {}", some_of(writes.chain(txn.all_deleted().map(deletes))))
        }
        Operation::RollBack { txn, .. } => {
            format!("rollback: {}", some_of(writes.chain(txn.all_deleted().map(deletes))))
        }
        Operation::Acquire { key, .. } => format!("acquire {}", quoted(key)),
        Operation::Claim(claim) => format!("lock {}", quoted(&claim.key)),
        Operation::Withdraw { key, .. } => format!("stop waiting for {}", quoted(key)),
        Operation::Purge { key } => format!("purge {}", quoted(key)),
        Operation::Retain { prefix, .. } => format!("set the retention of {}", quoted(prefix)),
        Operation::KeepAlive { ids } => some_of(ids.iter().map(|id| format!("keep lease {id} alive"))),
        Operation::Renew { token } => format!("renew token {token}"),
        Operation::Release { token, .. } => format!("release token {token}"),
        Operation::Grant { ttl_ms, .. } => format!("grant a lease of {ttl_ms} ms"),
        Operation::Revoke { id } => format!("revoke lease {id}"),
        Operation::Compact { revision } => format!("compact to revision {revision}"),
        Operation::SkipToRevision { revision } => format!("skip to revision {revision}"),
    }
}

fn some_of(mut parts: impl Iterator<Item = String>) -> String {
    let shown = Vec::from_iter(parts.by_ref().take(KEYS_SHOWN_MAX)).join(", ");
    match parts.count() {
        0 => shown,
        more => format!("{shown} and {more} more"),
    }
}

pub fn outcome(outcome: &Outcome) -> String {
    match outcome {
        Outcome::Written { first } => format!("written at position {first}"),
        Outcome::Transacted(trace) => match trace.steps.first() {
            Some(Step::Chose(false)) => format!("a comparison failed, at revision {}", trace.revision),
            _ => format!("done at revision {}", trace.revision),
        },
        Outcome::Held { fence } => format!("held with token {}", fence.token),
        Outcome::Granted { id } => format!("granted as lease {id}"),
        Outcome::KeptAlive { ttls_ms } if ttls_ms.contains(&0) => "done, but a lease had ended".into(),
        Outcome::Renewed | Outcome::KeptAlive { .. } => "done".into(),
        Outcome::Waiting { .. } => "waiting".into(),
        Outcome::ConditionFailed { .. } => "not written: a condition failed".into(),
        Outcome::LeaseGone => "not written: the lease had ended".into(),
        other => format!("not written: {other:?}"),
    }
}
