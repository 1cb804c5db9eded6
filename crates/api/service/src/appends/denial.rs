//! Says which right a denied append lacks.
//!
//! The message repeats only what the caller has sent. In particular it does not name a lease's key, which the caller may
//! have no right to know.

use quorumline_api::Error;
use quorumline_port::errors;
use quorumline_state::{
    Claim, Keys, Level, Machine, Operation, Request, Rights, ServiceName, Tie, Txn, Write, is_control_key,
};

/// The error for a request that `machine` denies.
pub fn explain(machine: &Machine, request: &Request) -> Error {
    if let Some(follower) = machine.barred_forwarder(request) {
        return barred(follower);
    }
    let (service, rights) = (&request.service, machine.rights(&request.service));
    let lacks = lacking_right(&rights, &request.operation);
    errors::denied(format!("not written: {service} lacks {lacks}"))
}

/// Marks a source's denial if it is about this follower, so that the caller asks its other addresses. A replica does not mark
/// it, or the follower would ask all of its own sources in vain.
pub fn mark_if_about(follower: &ServiceName, denial: Error) -> Error {
    let is_ours =
        [barred(follower), may_not(follower, FORWARD)].iter().any(|it| it.message == denial.message);
    Error { not_kept: denial.not_kept || is_ours, ..denial }
}

pub const FORWARD: &str = "forward this call";

pub fn may_not(follower: &ServiceName, act: &str) -> Error {
    errors::denied(format!("the follower {follower} may not {act}"))
}

/// Followers of other releases know this error by its text.
fn barred(follower: &ServiceName) -> Error {
    errors::denied(format!("not written: {follower} may not forward this append"))
}

fn lacking_right(rights: &Rights, operation: &Operation) -> String {
    let batch = match operation {
        Operation::Append(batch) => batch,
        Operation::Acquire { key, .. }
        | Operation::Claim(Claim { key, .. })
        | Operation::Withdraw { key, .. } => return format!("the right to write {}", quoted(key)),
        Operation::Txn { txn, .. } | Operation::RollBack { txn, .. } => return lacking_in_txn(rights, txn),
        Operation::Renew { .. } | Operation::Release { .. } => {
            return "the right to write the key of this lease".into();
        }
        Operation::Grant { .. } | Operation::KeepAlive { .. } => return "the right to write any key".into(),
        Operation::Revoke { .. } => return "the right to end a lease that is not its own".into(),
        Operation::Compact { .. } => return "the right to write every key, which a compaction needs".into(),
        Operation::SkipToRevision { .. } => return "the right to administer the whole log".into(),
        Operation::Purge { key } => {
            return format!("the right to administer {}, which a purge needs", quoted(key));
        }
        Operation::Retain { prefix, .. } if rights.allow(Level::Write, prefix) => {
            return format!("the right to administer {}, which another service retains", quoted(prefix));
        }
        Operation::Retain { prefix, .. } => return format!("the right to write {}", quoted(prefix)),
    };
    let keys = || batch.writes.iter().map(|write| write.key.as_deref().unwrap_or_default());
    let is_granted = |write: &Write| matches!(write.lease, Some(Tie::Granted(_)));
    let names_lease = batch.holding.is_some() || batch.writes.iter().any(|write| write.lease.is_some());
    let is_hidden = |it: &&quorumline_state::Condition| {
        it.key != quorumline_state::SETTINGS_KEY && !rights.allow(Level::Read, &it.key)
    };
    if let Some(key) = keys().find(|key| !is_control_key(key) && !rights.allow(Level::Write, key)) {
        match key {
            [] => "the right to write the whole log, which an entry without a key needs".into(),
            _ => format!("the right to write {}", quoted(key)),
        }
    } else if let Some(condition) = batch.conditions.iter().find(is_hidden) {
        format!("the right to read {}, which a condition needs", quoted(&condition.key))
    } else {
        match (&Vec::from_iter(keys().filter(|key| is_control_key(key)))[..], names_lease) {
            ([], true) if batch.writes.iter().any(is_granted) => {
                "the right to use a lease that the append names".into()
            }
            ([], true) => "the right to write the key of a lease that the append names".into(),
            ([key], false) => format!("the admin right that this change of {} needs", quoted(key)),
            _ => "a right that these changes of rights or quotas need".into(),
        }
    }
}

fn lacking_in_txn(rights: &Rights, txn: &Txn) -> String {
    let put = txn.all_puts().filter_map(|write| write.key.as_deref());
    let mut written = put.chain(txn.all_deleted().map(Keys::common_prefix));
    let unwritable = written.find(|key| !is_control_key(key) && !rights.allow(Level::Write, key));
    let unreadable = || txn.all_read().map(Keys::common_prefix).find(|key| !rights.allow(Level::Read, key));
    match unwritable.map(|key| ("write", key)).or_else(|| Some(("read", unreadable()?))) {
        Some((verb, [])) => format!("the right to {verb} every key, which so wide a range needs"),
        Some((verb, key)) => format!("the right to {verb} {}", quoted(key)),
        None if !rights.write_any() => {
            "the right to write any key. A transaction that only reads can be sent as a query".into()
        }
        None => {
            "the right to use a lease that the transaction names, or to make its changes of rights or quotas"
                .into()
        }
    }
}

fn quoted(key: &[u8]) -> String {
    format!("{:?}", String::from_utf8_lossy(key))
}
