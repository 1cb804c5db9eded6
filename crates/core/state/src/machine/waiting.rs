//! Waiting for a lock in order of arrival.
//!
//! A waiter repeats one request, [`Operation::Claim`], until it holds the lock. The first gives it a place in the key's queue,
//! and each later one renews that place. A place that is not renewed runs out within seconds, however long the lock would last.
//! While anyone has a place, only the first in the queue can acquire the key.
//!
//! The first waiter is *called* when it becomes the first, and when the key becomes free. Replicas then wake it, and it claims again.
//! That would take two commits for each handover, the release and the claim. So a release also acquires the lock for the first waiter,
//! if that has claimed it within [`HANDOVER_AGE_MS_MAX`]. One that has not may be dead, and would keep the lock for its whole time to live.
//! A revocation of any certificate voids all earlier claims for this purpose, and a purge those of its key.
//!
//! A lock that is handed over begins after the waiter's last claim was applied. So the waiter may count the lock's time to live
//! from when it first sent that claim.

use bytes::Bytes;

use super::{Machine, Step, Terms};
use crate::LeaseId::{Granted, Token};
use crate::format::Rules;
use crate::leases::State;
use crate::limits::{HANDOVER_AGE_MS_MAX, LEASED_KEY_BYTES_MAX};
use crate::queues::Place;
use crate::usage::RESERVATION;
use crate::{Claim, Fence, Lease, Ledger, Operation, Outcome, Request, RequestId, ServiceName};

/// News for a waiter.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Turn {
    pub waiter: u64,
    /// From the [`Outcome::Waiting`] of its last claim.
    pub ticket: u64,
    /// The fence of the lock that has been handed to the waiter. Without one, the waiter should claim again.
    pub fence: Option<Fence>,
}

impl Claim {
    /// The value, if a place can keep it without taking more memory than the longest leased key does.
    fn kept_value(&self) -> Option<&[u8]> {
        (self.key.len() + self.value.len() <= LEASED_KEY_BYTES_MAX).then_some(&self.value)
    }
}

impl Machine {
    /// How many wait for locks, and the bytes that their places keep.
    pub fn waiters(&self) -> (usize, usize) {
        self.leases.queues().size()
    }

    /// For each waiter that has made no request since it was called, or was handed a lock.
    pub fn turns(&self) -> impl Iterator<Item = Turn> {
        self.turns_from(0)
    }

    pub fn turn_of(&self, waiter: u64) -> Option<Turn> {
        self.turns_from(waiter).next().filter(|turn| turn.waiter == waiter)
    }

    /// The least ticket of those who wait for this key, and whose places keep a value. See [`Self::renewal_cursor`].
    pub fn oldest_claim_with_value(&self, key: &Bytes) -> Option<u64> {
        let has_value = |(_, place): &(&Lease, &Place)| place.value.as_ref().is_some_and(|it| !it.is_empty());
        self.places(Some(key)).filter(has_value).map(|(lease, _)| lease.renewal.serial).min()
    }

    /// The same of all to whom a release might hand their lock.
    pub fn oldest_claim_to_hand_over(&self) -> Option<u64> {
        let recent =
            self.places(None).filter(|(lease, place)| place.value.is_some() && self.is_recent(lease));
        recent.map(|(lease, _)| lease.renewal.serial).min()
    }

    fn places(&self, key: Option<&Bytes>) -> impl Iterator<Item = (&Lease, &Place)> {
        self.leases.queues().waiters(key).into_iter().filter_map(|waiter| self.leases.place(waiter))
    }

    /// The ticks bound a claim's age while the log's time stands still.
    fn is_recent(&self, place: &Lease) -> bool {
        self.revisions().time_ms.saturating_sub(place.renewal.time_ms) <= HANDOVER_AGE_MS_MAX
            && self.age_in_ticks(place) == 0
    }

    fn turns_from(&self, first: u64) -> impl Iterator<Item = Turn> {
        self.leases.with_news(first).filter_map(|(id, lease)| match (id, &lease.state) {
            (Granted(waiter), _) => Some(Turn { waiter, ticket: lease.renewal.serial, fence: None }),
            (Token(token), &State::Claimed { waiter, ticket }) => {
                Some(Turn { waiter, ticket: ticket?, fence: Some(self.fence(token)) })
            }
            _ => None,
        })
    }

    fn lock_of(&self, service: &ServiceName, key: &[u8], waiter: u64) -> Option<u64> {
        let id @ Token(token) = self.leases.lease_of(key)? else { return None };
        let lease = self.leases.held_on(id, key).filter(|lease| lease.owner() == Some(service))?;
        matches!(lease.state, State::Claimed { waiter: holder, .. } if holder == waiter).then_some(token)
    }

    fn has_place(&self, service: &ServiceName, key: &[u8], waiter: u64) -> bool {
        let lease = self.leases.get(Granted(waiter));
        lease.is_some_and(|lease| lease.is_waiter() && lease.key == key && lease.owner() == Some(service))
    }

    pub(super) fn step_of<L: Ledger>(
        &self,
        service: &ServiceName,
        Claim { key, waiter, .. }: &Claim,
        ledger: &mut L,
    ) -> Result<Step, L::Error> {
        let is_first = self.leases.queues().first(key).is_none_or(|first| first == *waiter);
        Ok(match self.lock_of(service, key, *waiter) {
            Some(token) => Step::Renew(token),
            None if is_first && !self.leases.is_reserved(key) && ledger.latest(key)?.is_none() => {
                Step::Acquire
            }
            None if self.has_place(service, key, *waiter) => Step::Stay,
            None => Step::Join,
        })
    }

    pub(super) fn judge_claim<L: Ledger>(
        &self,
        request: &Request,
        claim @ Claim { key, waiter, .. }: &Claim,
        rules: Rules,
        ledger: &mut L,
    ) -> Result<Option<Outcome>, L::Error> {
        if self.leases.get(Granted(*waiter)).is_some() && !self.has_place(&request.service, key, *waiter) {
            return Ok(Some(Outcome::LeaseExists));
        }
        let payer = request.payer();
        Ok(match (self.step_of(&request.service, claim, ledger)?, self.leases.held_back_ms(claim.ttl_ms)) {
            // After a new history has begun, a lock that the waiter never heard of may have passed on in the old one.
            (Step::Renew(_), _) if rules < Rules::V0_3 => None,
            (Step::Renew(_) | Step::Stay, None) => None,
            // Give the waiter no place in the queue, where it would block one whose shorter lock is no longer held
            // back.
            (_, Some(total_ms)) => Some(Outcome::HeldBack { total_ms }),
            (Step::Acquire, None) if !self.leases.has_room(1, key.len(), &self.limits) => {
                Some(Outcome::TableFull)
            }
            (Step::Acquire, None) => self.judge_quotas(
                payer,
                &[self.lease_write(key.clone(), claim.value.clone())],
                rules,
                ledger,
            )?,
            (Step::Join, None) => {
                // The places must leave room for the lock itself.
                let bytes = 2 * key.len() + claim.kept_value().map_or(0, <[u8]>::len);
                let fits = self.leases.has_room(2, bytes, &self.limits)
                    && self.judge_more_leases(payer, 2, rules).is_none();
                let position = ledger.latest(key)?.map_or(0, |latest| latest.position);
                (!fits).then(|| Outcome::ConditionFailed { current: [position].into() })
            }
        })
    }

    /// `ticket` is that of the waiter's last claim, if a release makes this one in its name.
    pub(super) fn claim<L: Ledger>(
        &mut self,
        request: &Request,
        claim: &Claim,
        ticket: Option<u64>,
        terms: Terms,
        ledger: &mut L,
    ) -> Result<Outcome, L::Error> {
        let (id, renewal) = (Granted(claim.waiter), self.renewal());
        let lease =
            Lease { key: claim.key.clone(), service: Some(request.service.clone()), ..Lease::default() };
        let (payer, arrival) =
            match (self.step_of(&request.service, claim, ledger)?, self.leases.place(claim.waiter)) {
                (Step::Renew(token), _) => return Ok(self.renew(token, terms.rules)),
                (Step::Acquire, _) => {
                    self.leave(claim.waiter);
                    let state = State::Claimed { waiter: claim.waiter, ticket };
                    let lease = Lease { ttl_ms: claim.ttl_ms, guarded: true, state, ..lease };
                    return self.acquire(lease, claim.value.clone(), terms, ledger);
                }
                (_, Some((_, place))) => (place.payer, place.arrival),
                (_, None) => {
                    (self.usage.charge(request.payer(), RESERVATION, &mut self.dirty), renewal.serial)
                }
            };
        let state = State::Waiting(Box::new(Place {
            payer,
            arrival,
            is_called: false,
            value: claim.kept_value().map(Bytes::copy_from_slice),
            lock_ttl_ms: claim.ttl_ms,
            forwarders: request.forwarders.clone(),
        }));
        let lease = Lease { ttl_ms: claim.place_ttl_ms, renewals: renewal.serial, renewal, state, ..lease };
        self.leases.remove(id, &mut self.dirty);
        self.leases.start(id, lease, &mut self.dirty);
        Ok(Outcome::Waiting { ticket: renewal.serial })
    }

    /// Drops the values of those who wait for this key, or for any. No lock is handed to them until they have claimed it again.
    pub(super) fn forget_claims(&mut self, key: Option<&Bytes>) {
        if self.rules() >= Rules::V0_5 {
            self.leases.forget_values(key, &mut self.dirty);
        }
    }

    /// Takes a waiter out of its queue, if it is in one.
    pub(super) fn leave(&mut self, waiter: u64) {
        let Some((lease, place)) = self.leases.place(waiter) else { return };
        let key = lease.key.clone();
        let was_first = self.leases.queues().first(&key) == Some(waiter);
        self.usage.refund(place.payer, RESERVATION, &mut self.dirty);
        self.leases.remove(Granted(waiter), &mut self.dirty);
        if was_first {
            self.leases.call_first(&key, &mut self.dirty);
        }
    }

    pub(super) fn withdraw<L: Ledger>(
        &mut self,
        request: &Request,
        key: &Bytes,
        waiter: u64,
        terms: Terms,
        ledger: &mut L,
    ) -> Result<(), L::Error> {
        if let Some(token) = self.lock_of(&request.service, key, waiter) {
            self.release(token, request.id, Terms { frees: Some(Token(token)), ..terms }, ledger)?;
        } else if self.has_place(&request.service, key, waiter) {
            self.leave(waiter);
        }
        Ok(())
    }

    /// Ends a lease, and hands its key to the first waiter if a claim of that waiter's would now acquire it.
    pub(super) fn release<L: Ledger>(
        &mut self,
        token: u64,
        id: RequestId,
        terms: Terms,
        ledger: &mut L,
    ) -> Result<Outcome, L::Error> {
        let key = self.leases.get(Token(token)).expect("judged to exist").key.clone();
        let outcome = self.end_lease(Token(token), terms, ledger)?;
        if let Some((request, ticket)) = self.recent_claim(&key, id)
            && let Operation::Claim(claim) = &request.operation
            && self.step_of(&request.service, claim, ledger)? == Step::Acquire
            && self.judge(&request, terms.rules, ledger)?.is_none()
        {
            let (author, writer) = (&self.author_named(&request.service), Some(request.payer()));
            let terms = Terms { writer, frees: None, author, lease_end: None, ..terms };
            self.claim(&request, claim, Some(ticket), terms, ledger)?;
        }
        Ok(outcome)
    }

    /// The first waiter's last claim and its ticket, if that is recent.
    fn recent_claim(&self, key: &Bytes, id: RequestId) -> Option<(Request, u64)> {
        let waiter = self.leases.queues().first(key)?;
        let (lease, place) = self.leases.place(waiter).filter(|(lease, _)| self.is_recent(lease))?;
        let (key, value) = (key.clone(), place.value.clone()?);
        let claim = Claim { key, value, ttl_ms: place.lock_ttl_ms, waiter, place_ttl_ms: lease.ttl_ms };
        let (service, forwarders) = (lease.owner()?.clone(), place.forwarders.clone());
        let request = Request {
            service,
            forwarders,
            key_prints: Vec::new(),
            id,
            after: None,
            operation: Operation::Claim(claim),
        };
        Some((request, lease.renewal.serial))
    }
}
