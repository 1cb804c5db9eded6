//! How leases begin and end, so that one lock never has two holders that act at once.
//!
//! A holder acts until its lease would run out, unless a renewal tells it sooner that the lease has ended. So a key
//! passes to a successor early only if the caller knows that the holder has stopped:
//!
//! | what happens to a held lock | result |
//! |---|---|
//! | It runs out | Freed |
//! | A put of its key names it, as `lease` or as `holding` | Still held |
//! | A release with `force` | Freed |
//! | A release, or a delete of its key that is `holding` it | Freed if it is not guarded and the caller is the service that acquired it. Otherwise revoked. |
//! | Any other write or delete of its key | Revoked |
//!
//! A revoked lease is freed when it runs out, or by a release that would have freed it while it was held.
//! Before [`Rules::V0_2`], every write of the key and every release freed the lease.
//!
//! A key's time to live excludes nobody, so it is freed wherever a lock would be revoked.

use bytes::Bytes;

use super::{Machine, Terms};
use crate::LeaseId::{self, Granted, Token};
use crate::format::Rules;
use crate::leases::{Renewal, State};
use crate::limits::{GRANTED_TTL_MS_MAX, LEASE_TTL_MS_MAX};
use crate::rows::Row;
use crate::{
    Batch, Charge, Fence, HOLD_BACK_TOKEN, Lease, LeaseEnd, Ledger, Level, Operation, Outcome, Request,
    Rights, ServiceName, Tie, Write, usage,
};

impl Machine {
    /// The leases that have a token and are held.
    pub fn leases(&self) -> impl Iterator<Item = (u64, &Lease)> {
        self.timed_leases().filter(|(_, lease)| lease.is_held())
    }

    /// The leases that have tokens, including the revoked ones.
    pub fn timed_leases(&self) -> impl Iterator<Item = (u64, &Lease)> {
        self.leases.with_tokens()
    }

    /// Held or revoked.
    pub fn lease(&self, id: LeaseId) -> Option<&Lease> {
        self.leases.get(id)
    }

    /// The leases of every kind, in order, from this one on.
    pub fn leases_from(&self, first: LeaseId) -> impl Iterator<Item = (LeaseId, &Lease)> {
        self.leases.from(first)
    }

    pub fn lease_count(&self) -> usize {
        self.leases.count()
    }

    /// The keys that are tied to a lease, in order, from `first` on.
    pub fn keys_of_lease(&self, id: LeaseId, first: Bytes) -> impl Iterator<Item = &Bytes> {
        self.leases.keys_of(id, first)
    }

    /// Pass this to [`Self::leases_renewed_since`] later, here or at a machine that has come further.
    pub fn renewal_cursor(&self) -> u64 {
        self.renewal().serial
    }

    /// At least the leases that have begun or been renewed since. The cursor 0 gives all.
    pub fn leases_renewed_since(&self, cursor: u64) -> impl Iterator<Item = (LeaseId, &Lease)> {
        self.leases.renewed_from(cursor)
    }

    /// Whether a service may see a lease, renew it and name it.
    pub fn may_use_lease(&self, service: &ServiceName, rights: &Rights, id: LeaseId) -> bool {
        self.judge_lease(service, rights, id).is_none()
    }

    /// How many keys are leased, and their lengths added up.
    pub fn leased_keys(&self) -> (usize, usize) {
        (self.leases.key_count(), self.leases.key_bytes())
    }

    /// What the next [`crate::Command::Tick`] must name.
    pub fn ticks(&self) -> u64 {
        self.leases.clock.ticks
    }

    /// At least this many [`crate::limits::LEASE_TICK_MS`] have passed since the lease was last renewed.
    pub fn age_in_ticks(&self, lease: &Lease) -> u64 {
        self.leases.age_in_ticks(lease)
    }

    /// Whether the log would take a renewal of this granted lease now, and then show it to be no younger.
    pub fn is_unaged(&self, lease: &Lease) -> bool {
        lease.renewed_at_tick == self.ticks()
            && lease.timed_from_ms.is_none()
            && self.grant_held_back_ms(0).is_none()
    }

    pub fn stopwatch(&self) -> crate::Stopwatch {
        self.leases.clock.stopwatch
    }

    /// At least this long has passed since the lease was last renewed: by the stopwatch, if the log has one.
    pub fn measured_age_ms(&self, lease: &Lease) -> u64 {
        if self.rules() < Rules::V0_3 {
            return self.leases.unmeasured_age_ms(lease, self.revisions().time_ms);
        }
        lease.timed_from_ms.map_or(0, |from_ms| self.stopwatch().ms.saturating_sub(from_ms.get()))
    }

    pub(super) fn judge_acquire<L: Ledger>(
        &self,
        key: &Bytes,
        lock_ttl_ms: Option<u64>,
        ledger: &mut L,
    ) -> Result<Option<Outcome>, L::Error> {
        let position = ledger.latest(key)?.map_or(0, |latest| latest.position);
        Ok(if position != 0 || self.leases.is_reserved(key) || self.leases.queues().first(key).is_some() {
            Some(Outcome::ConditionFailed { current: [position].into() })
        } else if let Some(total_ms) =
            self.leases.held_back_ms(lock_ttl_ms.unwrap_or(crate::limits::LEASE_TTL_MS_MIN))
        {
            Some(Outcome::HeldBack { total_ms })
        } else {
            (!self.leases.has_room(1, key.len(), &self.limits)).then_some(Outcome::TableFull)
        })
    }

    /// Using a lease in any way takes the right to write its key, or owning it if it has none.
    pub(super) fn judge_lease(&self, service: &ServiceName, rights: &Rights, id: LeaseId) -> Option<Outcome> {
        let is_allowed = match (id, self.leases.held(id)) {
            (_, None) => return Some(Outcome::LeaseGone),
            (Token(_), Some(lease)) => rights.allow(Level::Write, &lease.key),
            (Granted(_), Some(lease)) => self.owns(service, rights, lease),
        };
        (!is_allowed).then_some(Outcome::Denied)
    }

    pub(super) fn judge_release(&self, rights: &Rights, request: &Request, token: u64) -> Option<Outcome> {
        match self.leases.get(Token(token)).filter(|_| self.lease_freed_by(request).is_some()) {
            Some(lease) => {
                let level = if token == HOLD_BACK_TOKEN { Level::Admin } else { Level::Write };
                (!rights.allow(level, &lease.key)).then_some(Outcome::Denied)
            }
            None => self.judge_lease(&request.service, rights, Token(token)),
        }
    }

    /// The lease whose holder this request speaks for. If the request releases it or deletes its key, the key is free at once.
    pub(super) fn lease_freed_by(&self, request: &Request) -> Option<LeaseId> {
        let (token, force) = match request.operation {
            Operation::Release { token, force } => (token, force),
            Operation::Append(Batch { holding: Some(token), .. }) => (token, false),
            _ => return None,
        };
        let lease = self.leases.get(Token(token))?;
        let is_its_service = lease.service.as_ref().is_none_or(|service| *service == request.service);
        (force || is_its_service && !lease.guarded && token != HOLD_BACK_TOKEN).then_some(Token(token))
    }

    /// Makes a put of a lease's own key keep that lease if the batch is `holding` it. Otherwise the key would become
    /// permanent, and nobody could acquire it again.
    pub(super) fn tie_own_key(&self, batch: &mut Batch) {
        let Some(lease) = batch.holding.and_then(|token| self.leases.held(Token(token))) else { return };
        for write in &mut batch.writes {
            if write.value.is_some() && write.key.as_ref() == Some(&lease.key) {
                write.lease = write.lease.or(batch.holding.map(Tie::Token));
            }
        }
    }

    /// What a lease notes if the request that is being applied begins or renews it.
    pub(super) fn renewal(&self) -> Renewal {
        let serial = self.requests.clock + 1;
        self.revisions
            .map_or_else(Renewal::default, |revisions| Renewal { serial, time_ms: revisions.time_ms })
    }

    pub(super) fn acquire<L: Ledger>(
        &mut self,
        mut lease: Lease,
        value: Bytes,
        terms: Terms,
        ledger: &mut L,
    ) -> Result<Outcome, L::Error> {
        let (token, write) = (self.position + 1, self.lease_write(lease.key.clone(), value));
        let outcome = if terms.rules >= Rules::V0_2 {
            self.leases.remember_ttl(lease.ttl_ms, &mut self.dirty);
            Outcome::Held { fence: self.fence(token) }
        } else {
            lease.service = None;
            Outcome::Written { first: token }
        };
        self.leases.start(Token(token), Lease { renewal: self.renewal(), ..lease }, &mut self.dirty);
        self.write(vec![write], terms, ledger)?;
        Ok(outcome)
    }

    pub(super) fn renew(&mut self, token: u64, rules: Rules) -> Outcome {
        self.restart_lease(Token(token));
        if rules >= Rules::V0_2 { Outcome::Held { fence: self.fence(token) } } else { Outcome::Renewed }
    }

    /// The write that starts a lease at the next position. Its key is tied to that very lease.
    pub(super) fn lease_write(&self, key: Bytes, value: Bytes) -> Write {
        Write { lease: Some(Tie::Token(self.position + 1)), ..Write::put(Some(key), value) }
    }

    /// The lease of the write at the next position. If that has a time to live of its own, this starts it.
    pub(super) fn lease_for(&mut self, write: &Write, terms: Terms) -> Option<LeaseId> {
        let Tie::Ttl(ttl_ms) = write.lease? else { return write.named_lease() };
        let (id, key, service) =
            (Token(self.position + 1), write.key.clone()?, ServiceName::parse(terms.author));
        let lease = Lease {
            key,
            ttl_ms,
            service,
            state: State::Expiring,
            renewal: self.renewal(),
            ..Lease::default()
        };
        self.leases.start(id, lease, &mut self.dirty);
        Some(id)
    }

    pub(super) fn expire<L: Ledger>(
        &mut self,
        id: LeaseId,
        renewals: u64,
        rules: Rules,
        ledger: &mut L,
    ) -> Result<(), L::Error> {
        if self.leases.get(id).is_none_or(|lease| lease.renewals != renewals) {
            return Ok(());
        }
        if id == Token(HOLD_BACK_TOKEN) {
            let ttl_ms_max = if rules >= Rules::V0_4 { GRANTED_TTL_MS_MAX } else { LEASE_TTL_MS_MAX };
            self.leases.end_stage(ttl_ms_max, &mut self.dirty);
        } else {
            let terms =
                Terms { frees: Some(id), lease_end: Some(LeaseEnd::Expired), ..Terms::of_nobody(rules) };
            self.end_lease(id, terms, ledger)?;
        }
        self.dirty.insert(Row::Header);
        Ok(())
    }

    /// Deletes the keys of a held lease. A revoked one is freed, which writes nothing: it had ended already.
    pub(super) fn end_lease<L: Ledger>(
        &mut self,
        id: LeaseId,
        terms: Terms,
        ledger: &mut L,
    ) -> Result<Outcome, L::Error> {
        let (lease, first) = (self.leases.get(id).expect("judged to exist"), self.position + 1);
        let deletes = match lease.state {
            State::Revoked { payer } => {
                payer.inspect(|payer| self.usage.refund(*payer, usage::RESERVATION, &mut self.dirty));
                let key = lease.key.clone();
                self.leases.remove(id, &mut self.dirty);
                self.leases.call_first(&key, &mut self.dirty);
                return Ok(Outcome::LeaseGone);
            }
            State::Waiting(_) => {
                let (Granted(waiter) | Token(waiter)) = id;
                self.leave(waiter);
                return Ok(Outcome::LeaseGone);
            }
            State::Granted { payer } => {
                self.usage.refund(payer, usage::RESERVATION, &mut self.dirty);
                self.leases.remove(id, &mut self.dirty);
                self.deletes_of(id)
            }
            // Deleting the lease's own key ends the lease.
            State::Held | State::Claimed { .. } | State::Expiring => vec![Write::delete(lease.key.clone())],
        };
        self.write(deletes, Terms { writer: None, ..terms }, ledger)?;
        Ok(Outcome::Written { first })
    }

    pub(super) fn deletes_of(&self, id: LeaseId) -> Vec<Write> {
        self.leases.keys_of(id, Bytes::new()).cloned().map(Write::delete).collect()
    }

    /// Refunds the entry that a write replaces, and moves its key to the write's `lease`. Returns the lease that this ends.
    pub(super) fn replace_key(
        &mut self,
        key: &[u8],
        is_delete: bool,
        lease: Option<LeaseId>,
        replaced: Option<Charge>,
        terms: Terms,
    ) -> Option<LeaseId> {
        let (tied_to, has_new_rules) = (self.leases.lease_of(key), terms.rules >= Rules::V0_2);
        let is_kept = has_new_rules && tied_to == lease;
        let ended = tied_to.filter(|id| !is_kept && self.leases.held_on(*id, key).is_some());
        let is_freed = !has_new_rules
            || ended == terms.frees && is_delete
            || ended.is_some_and(|id| !self.leases.is_lock_on(id, key));
        match ended {
            Some(id) if is_freed => self.leases.remove(id, &mut self.dirty),
            Some(id) => self.leases.revoke(id, replaced.map(|charge| charge.payer), &mut self.dirty),
            None => {}
        }
        if let Some(charge) = replaced {
            let refund = usage::cost(key, charge.bytes, tied_to.is_some() && (ended.is_none() || is_freed));
            self.usage.refund(charge.payer, refund, &mut self.dirty);
        }
        if !is_kept {
            self.leases.untie(key, &mut self.dirty);
            lease.inspect(|id| self.leases.tie(key, *id, &mut self.dirty));
        }
        ended
    }

    /// What the entry of this write carries, once the write has been carried out.
    pub(super) fn fence_of_write(&self, write: &Write, rules: Rules) -> Option<Fence> {
        let (Tie::Token(token), key) = (write.lease?, write.key.as_ref()?) else { return None };
        (rules >= Rules::V0_2 && self.leases.is_lock_on(Token(token), key)).then(|| self.fence(token))
    }

    pub(super) fn fence(&self, token: u64) -> Fence {
        Fence { began_at_micros: self.history_at(token).began_at_micros, token }
    }
}
