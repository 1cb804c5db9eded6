//! Who may be acting as the holder of each key, worked out from the commands and the log alone.
//!
//! A holder acts from its acquisition until its lease runs out, or until a request says that it has stopped. Losing the
//! key does not stop it, since it may not hear of that. No key may be granted while it has such a holder.

use std::collections::BTreeMap;

use bytes::Bytes;
use quorumline_state::{Batch, Entry, Operation, Outcome, Request, ServiceName, Tie};

struct Holder {
    key: Bytes,
    service: ServiceName,
    guarded: bool,
    renewals: u64,
    /// Whether it may still renew its lease, and write under it.
    has_key: bool,
}

/// By token.
#[derive(Default)]
pub struct Holders(BTreeMap<u64, Holder>);

impl Holders {
    pub fn has_key(&self, token: u64) -> bool {
        self.0.get(&token).is_some_and(|holder| holder.has_key)
    }

    pub fn handle_expiry(&mut self, token: u64, renewals: u64, written: &[Entry]) {
        let is_due = self.0.get(&token).is_some_and(|holder| holder.renewals == renewals);
        assert_eq!(
            !written.is_empty(),
            is_due && self.has_key(token),
            "the expiry of lease {token} is wrong"
        );
        if is_due {
            self.0.remove(&token);
        }
    }

    /// For the first copy of a request that has a final outcome.
    pub fn handle_request(&mut self, request: &Request, outcome: &Outcome, written: &[Entry]) {
        match (&request.operation, outcome) {
            (Operation::Acquire { key, guarded, .. }, Outcome::Held { fence }) => {
                assert_eq!(self.token_on(key), None, "two holders: {key:?} was granted again at {fence}");
                assert_eq!((written[0].position, written[0].fence), (fence.token, Some(*fence)));
                let (key, service) = (key.clone(), request.service.clone());
                self.0.insert(
                    fence.token,
                    Holder { key, service, guarded: *guarded, renewals: 0, has_key: true },
                );
            }
            (Operation::Acquire { key, .. }, Outcome::ConditionFailed { current }) => {
                assert!(current[0] != 0 || self.token_on(key).is_some(), "{key:?} is reserved for nobody");
            }
            (Operation::Renew { token }, Outcome::Held { .. }) => {
                let holder = self.0.get_mut(token).filter(|holder| holder.has_key);
                holder.expect("a lease was renewed after its end").renewals += 1;
            }
            (Operation::Renew { token }, Outcome::LeaseGone) => {
                assert!(!self.has_key(*token), "lease {token} has ended without a cause");
            }
            (Operation::Release { token, force }, Outcome::Written { .. } | Outcome::LeaseGone) => {
                self.release(*token, &request.service, *force);
            }
            (Operation::Purge { key }, Outcome::Written { .. }) => {
                let writes = vec![quorumline_state::Write::delete(key.clone())];
                self.handle_batch(&Batch { writes, ..Batch::default() }, &request.service, written)
            }
            (Operation::Append(batch), Outcome::Written { .. }) => {
                self.handle_batch(batch, &request.service, written)
            }
            _ => {}
        }
    }

    pub fn handle_batch(&mut self, batch: &Batch, service: &ServiceName, written: &[Entry]) {
        for (write, entry) in batch.writes.iter().zip(written) {
            let held =
                write.key.as_ref().and_then(|key| self.token_on(key)).filter(|token| self.has_key(*token));
            let kept = held.filter(|_| {
                write.value.is_some() && write.lease.or(batch.holding.map(Tie::Token)) == held.map(Tie::Token)
            });
            assert_eq!(
                entry.fence.map(|fence| fence.token),
                kept,
                "the token at {} is wrong",
                entry.position
            );
            match held.filter(|_| kept.is_none()) {
                Some(token) if write.value.is_none() && batch.holding == held => {
                    self.release(token, service, false)
                }
                Some(token) => self.0.get_mut(&token).expect("it was found").has_key = false,
                None => {}
            }
        }
    }

    fn release(&mut self, token: u64, service: &ServiceName, force: bool) {
        if let Some(holder) = self.0.get_mut(&token) {
            holder.has_key = false;
            if force || !holder.guarded && holder.service == *service {
                self.0.remove(&token);
            }
        }
    }

    fn token_on(&self, key: &Bytes) -> Option<u64> {
        self.0.iter().find(|(_, holder)| holder.key == key).map(|(token, _)| *token)
    }
}
