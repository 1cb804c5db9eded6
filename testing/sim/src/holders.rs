//! Who may be acting as the holder of each key, worked out from the commands and the log alone.
//!
//! A holder acts from its acquisition until its lease runs out, or until a request says that it has stopped. Losing the
//! key does not stop it, since it may not hear of that. No key may be granted while it has such a holder.
//! Nor may it be granted to anyone but the first of its waiters.

use std::collections::BTreeMap;

use bytes::Bytes;
use quorumline_state::{Batch, Claim, Entry, Operation, Outcome, Request, ServiceName, Tie};

struct Holder {
    key: Bytes,
    service: ServiceName,
    guarded: bool,
    waiter: Option<u64>,
    renewals: u64,
    /// Whether it may still renew its lease, and write under it.
    has_key: bool,
}

struct Waiter {
    service: ServiceName,
    claim: Claim,
    ticket: u64,
}

#[derive(Default)]
pub struct Holders {
    by_token: BTreeMap<u64, Holder>,
    /// For all keys, in order of arrival.
    waiters: Vec<Waiter>,
    /// The service to which the last request handed a lock, with its last entry.
    pub heir: Option<ServiceName>,
}

impl Holders {
    pub fn has_key(&self, token: u64) -> bool {
        self.by_token.get(&token).is_some_and(|holder| holder.has_key)
    }

    pub fn handle_expiry(&mut self, token: u64, renewals: u64, written: &[Entry]) {
        let is_due = self.by_token.get(&token).is_some_and(|holder| holder.renewals == renewals);
        assert_eq!(
            !written.is_empty(),
            is_due && self.has_key(token),
            "the expiry of lease {token} is wrong"
        );
        if is_due {
            self.by_token.remove(&token);
        }
    }

    /// Every holder and waiter is gone. Returns the holders' tokens.
    pub fn handle_loss(&mut self) -> Vec<u64> {
        self.waiters.clear();
        std::mem::take(&mut self.by_token).into_keys().collect()
    }

    pub fn handle_lapse(&mut self, waiter: u64, ticket: u64, written: &[Entry]) {
        assert!(written.is_empty(), "the end of a place has written something");
        self.waiters.retain(|it| (it.claim.waiter, it.ticket) != (waiter, ticket));
    }

    /// For the first copy of a request that has a final outcome.
    pub fn handle_request(&mut self, request: &Request, outcome: &Outcome, written: &[Entry]) {
        match (&request.operation, outcome) {
            (Operation::Acquire { key, guarded, .. }, Outcome::Held { fence }) => {
                assert_eq!((written[0].key.as_ref(), written[0].fence), (Some(key), Some(*fence)));
                self.grant(&written[0], &request.service, *guarded, None);
            }
            (Operation::Acquire { key, .. }, Outcome::ConditionFailed { current }) => {
                assert!(
                    current[0] != 0 || self.token_on(key).or(self.first_waiter(key)).is_some(),
                    "{key:?} is reserved for nobody"
                );
            }
            (Operation::Claim(claim), Outcome::Held { fence }) if written.is_empty() => {
                let holder = self
                    .by_token
                    .get_mut(&fence.token)
                    .filter(|it| it.has_key && it.waiter == Some(claim.waiter));
                holder.expect("a waiter is told that it holds another's lock").renewals += 1;
            }
            (Operation::Claim(claim), Outcome::Held { fence }) => {
                assert_eq!(written[0].fence, Some(*fence));
                self.grant(&written[0], &request.service, true, Some(claim.waiter));
            }
            (Operation::Claim(claim), &Outcome::Waiting { ticket }) => {
                let waiter = Waiter { service: request.service.clone(), claim: claim.clone(), ticket };
                match self.waiters.iter_mut().find(|it| it.claim.waiter == claim.waiter) {
                    Some(place) => *place = waiter,
                    None => self.waiters.push(waiter),
                }
            }
            (Operation::Withdraw { key, waiter }, Outcome::Transacted(_)) => {
                self.waiters.retain(|it| (&it.claim.key, it.claim.waiter) != (key, *waiter));
                self.by_token.retain(|_, it| !(it.has_key && it.key == key && it.waiter == Some(*waiter)));
                self.check_handover(written);
            }
            // A renewal that is held back after a move at cluster version 3 still restarts the lease's time.
            (Operation::Renew { token }, Outcome::Held { .. } | Outcome::HeldBack { .. }) => {
                let holder = self.by_token.get_mut(token).filter(|holder| holder.has_key);
                holder.expect("a lease was renewed after its end").renewals += 1;
            }
            (Operation::Renew { token }, Outcome::LeaseGone) => {
                assert!(!self.has_key(*token), "lease {token} has ended without a cause");
            }
            (Operation::Release { token, force }, Outcome::Written { .. } | Outcome::LeaseGone) => {
                self.release(*token, &request.service, *force);
                self.check_handover(written);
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
                Some(token) => self.by_token.get_mut(&token).expect("it was found").has_key = false,
                None => {}
            }
        }
    }

    fn grant(&mut self, entry: &Entry, service: &ServiceName, guarded: bool, waiter: Option<u64>) {
        let (key, token) = (entry.key.clone().expect("a lock has a key"), entry.position);
        assert_eq!(self.token_on(&key), None, "two holders: {key:?} was granted again at {token}");
        assert_eq!(entry.fence.map(|fence| fence.token), Some(token));
        assert!(
            self.first_waiter(&key).is_none_or(|first| Some(first) == waiter),
            "{key:?} was granted out of turn"
        );
        self.waiters.retain(|it| Some(it.claim.waiter) != waiter);
        self.by_token.insert(
            token,
            Holder { key, service: service.clone(), guarded, waiter, renewals: 0, has_key: true },
        );
    }

    fn check_handover(&mut self, written: &[Entry]) {
        let Some(entry) = written.last().filter(|entry| entry.value.is_some()) else { return };
        let first = self.waiters.iter().find(|it| Some(&it.claim.key) == entry.key.as_ref());
        let Waiter { service, claim, .. } = first.expect("a lock was handed to nobody");
        assert_eq!(entry.value.as_ref(), Some(&claim.value), "a lock was handed over with another's value");
        let (service, waiter) = (service.clone(), claim.waiter);
        self.grant(entry, &service, true, Some(waiter));
        self.heir = Some(service);
    }

    fn first_waiter(&self, key: &Bytes) -> Option<u64> {
        self.waiters.iter().find(|it| it.claim.key == key).map(|it| it.claim.waiter)
    }

    fn release(&mut self, token: u64, service: &ServiceName, force: bool) {
        if let Some(holder) = self.by_token.get_mut(&token) {
            holder.has_key = false;
            if force || !holder.guarded && holder.service == *service {
                self.by_token.remove(&token);
            }
        }
    }

    fn token_on(&self, key: &Bytes) -> Option<u64> {
        self.by_token.iter().find(|(_, holder)| holder.key == key).map(|(token, _)| *token)
    }
}
