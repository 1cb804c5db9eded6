//! Two holders of a lease never both write: in the log's order, a lease is acquired only when it is free, and
//! a fenced entry lies between its own token and that lease's end.

use std::collections::HashMap;

use super::log::{Log, expiries};
use super::{Findings, Promise};
use crate::history::{History, LeaseUse, Position};

/// The last entry known to have changed a lease.
#[derive(Clone, Copy, Default)]
struct Change {
    position: Position,
    acquired: bool,
}

pub fn check(history: &History, log: &Log, findings: &mut Findings) {
    let expiries = expiries(history);
    let mut changes: HashMap<usize, Change> = HashMap::new();
    let (mut previous, mut last_hole) = (0, 0);
    for (position, slot) in log.slots() {
        if position > previous + 1 {
            last_hole = position - 1;
        }
        previous = position;
        let (lease, lease_use) =
            match slot.origin.and_then(|origin| log.requests[origin.request].append.lease) {
                Some(used @ (LeaseUse::Acquire { lease } | LeaseUse::Holding { lease, .. })) => {
                    (lease, Some(used))
                }
                None if expiries.contains_key(&slot.digest) => (expiries[&slot.digest], None),
                None => continue,
            };
        let last = changes.entry(lease).or_default();
        if let Some(LeaseUse::Holding { token, .. }) = lease_use {
            findings.require(Promise::Leases, last.acquired && last.position == token, || {
                format!(
                    "token {token} wrote at {position}, but lease {lease} had moved on at {}",
                    last.position
                )
            });
        } else {
            // A hole may hide an expiry, or an acquisition whose answer was lost.
            let acquired = lease_use.is_some();
            findings.require(Promise::Leases, acquired != last.acquired || last_hole > last.position, || {
                let what = if acquired { "was acquired" } else { "ran out" };
                format!("lease {lease} {what} at {position}, as it already had at {}", last.position)
            });
            *last = Change { position, acquired };
        }
    }
}
