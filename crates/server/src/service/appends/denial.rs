//! Says which right a denied append lacks.
//!
//! The message repeats only what the caller has sent. In particular it does not name a lease's key, which the caller may
//! have no right to know.

use quorumline_api::Error;
use quorumline_state::{Level, Machine, Operation, Request, Rights, is_control_key};

use crate::errors;

/// The error for a request that `machine` denies.
pub fn explain(machine: &Machine, request: &Request) -> Error {
    let (service, rights) = (&request.service, machine.rights(&request.service));
    let lacks = lacking_right(&rights, &request.operation);
    errors::denied(format!("not written: {service} lacks {lacks}"))
}

fn lacking_right(rights: &Rights, operation: &Operation) -> String {
    let batch = match operation {
        Operation::Append(batch) => batch,
        Operation::Acquire { key, .. } => return format!("the right to write {}", quoted(key)),
        _ => return "the right to write the key of this lease".into(),
    };
    let keys = || batch.writes.iter().map(|write| write.key.as_deref().unwrap_or_default());
    let names_lease = batch.holding.is_some() || batch.writes.iter().any(|write| write.lease.is_some());
    if let Some(key) = keys().find(|key| !is_control_key(key) && !rights.allow(Level::Write, key)) {
        match key {
            [] => "the right to write the whole log, which an entry without a key needs".into(),
            _ => format!("the right to write {}", quoted(key)),
        }
    } else if let Some(condition) = batch.conditions.iter().find(|it| !rights.allow(Level::Read, &it.key)) {
        format!("the right to read {}, which a condition needs", quoted(&condition.key))
    } else {
        match (&Vec::from_iter(keys().filter(|key| is_control_key(key)))[..], names_lease) {
            ([], true) => "the right to write the key of a lease that the append names".into(),
            ([key], false) => format!("the admin right that this change of {} needs", quoted(key)),
            _ => "a right that these changes of rights or quotas need".into(),
        }
    }
}

fn quoted(key: &[u8]) -> String {
    format!("{:?}", String::from_utf8_lossy(key))
}
