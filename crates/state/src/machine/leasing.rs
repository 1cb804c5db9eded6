//! How leases begin and end, so that one key never has two holders that act at once.
//!
//! A holder acts until its lease would run out, unless a renewal tells it sooner that the lease has ended. So a key
//! passes to a successor early only on the word of someone who knows that the holder has stopped:
//!
//! | what happens to a held lease | result |
//! |---|---|
//! | It runs out | Freed |
//! | A put of its key names it, as `lease` or as `holding` | Still held |
//! | A release with `force` | Freed |
//! | A release, or a delete of its key that is `holding` it | Freed if it is not guarded and the caller is the service that acquired it. Otherwise revoked. |
//! | Any other write or delete of its key | Revoked |
//!
//! A revoked lease is freed when it runs out, or by a release that would have freed it while it was held.
//! Before [`Rules::V0_2`], every write of the key and every release freed the lease.

use bytes::Bytes;

use super::{Machine, Terms};
use crate::codec::Rules;
use crate::leases::State;
use crate::limits::LEASE_HOLD_BACK_MS_MIN;
use crate::{
    Batch, Charge, Fence, HOLD_BACK_TOKEN, Lease, Ledger, Level, Operation, Outcome, Request, Rights, Write,
    usage,
};

impl Machine {
    /// The leases that are held, by token.
    pub fn leases(&self) -> impl Iterator<Item = (u64, &Lease)> {
        self.leases.iter().filter(|(_, lease)| lease.is_held())
    }

    /// The leases whose expiry the replicas must propose: the held ones and the revoked ones.
    pub fn timed_leases(&self) -> impl Iterator<Item = (u64, &Lease)> {
        self.leases.iter()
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

    /// Grants no lease for this long, because holders from another history may still be acting. By default that is the
    /// longest time to live that this log has granted, and at least [`LEASE_HOLD_BACK_MS_MIN`]. A longer lease then
    /// waits for its own time to live, since its program may have come into use after the backup.
    pub fn hold_back_leases(&mut self, chosen_ms: Option<u64>) {
        let ms = chosen_ms.unwrap_or_else(|| self.leases.longest_ttl_ms().max(LEASE_HOLD_BACK_MS_MIN));
        self.leases.hold_back(ms, chosen_ms.is_none(), self.position, &mut self.dirty);
    }

    pub(super) fn judge_acquire<L: Ledger>(
        &self,
        key: &[u8],
        ttl_ms: u64,
        ledger: &mut L,
    ) -> Result<Option<Outcome>, L::Error> {
        let position = ledger.latest(key)?.map_or(0, |latest| latest.position);
        Ok(if position != 0 || self.leases.is_reserved(key) {
            Some(Outcome::ConditionFailed { current: [position].into() })
        } else if let Some(total_ms) = self.leases.held_back_ms(ttl_ms) {
            Some(Outcome::HeldBack { total_ms })
        } else {
            (self.leases.size() >= self.limits.leased_keys_max).then_some(Outcome::TableFull)
        })
    }

    /// Using a lease in any way takes the right to write its key.
    pub(super) fn judge_lease(&self, rights: &Rights, token: u64) -> Option<Outcome> {
        match self.leases.held(token) {
            Some(lease) => (!rights.allow(Level::Write, &lease.key)).then_some(Outcome::Denied),
            None => Some(Outcome::LeaseGone),
        }
    }

    pub(super) fn judge_release(&self, rights: &Rights, request: &Request, token: u64) -> Option<Outcome> {
        match self.leases.get(token).filter(|_| self.lease_freed_by(request).is_some()) {
            Some(lease) => {
                let level = if token == HOLD_BACK_TOKEN { Level::Admin } else { Level::Write };
                (!rights.allow(level, &lease.key)).then_some(Outcome::Denied)
            }
            None => self.judge_lease(rights, token),
        }
    }

    /// The lease whose holder this request speaks for. If the request releases it or deletes its key, the key is free at once.
    pub(super) fn lease_freed_by(&self, request: &Request) -> Option<u64> {
        let (token, force) = match request.operation {
            Operation::Release { token, force } => (token, force),
            Operation::Append(Batch { holding: Some(token), .. }) => (token, false),
            _ => return None,
        };
        let lease = self.leases.get(token)?;
        let is_its_service = lease.service.as_ref().is_none_or(|service| *service == request.service);
        (force || is_its_service && !lease.guarded && token != HOLD_BACK_TOKEN).then_some(token)
    }

    /// Makes a put of a lease's own key keep that lease if the batch is `holding` it. Otherwise the key would become
    /// permanent, and nobody could acquire it again.
    pub(super) fn tie_own_key(&self, batch: &mut Batch) {
        let Some(lease) = batch.holding.and_then(|token| self.leases.held(token)) else { return };
        for write in &mut batch.writes {
            if write.value.is_some() && write.key.as_ref() == Some(&lease.key) {
                write.lease = write.lease.or(batch.holding);
            }
        }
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
        self.leases.start(token, lease, &mut self.dirty);
        self.write(vec![write], terms, ledger)?;
        Ok(outcome)
    }

    pub(super) fn renew(&mut self, token: u64, rules: Rules) -> Outcome {
        self.leases.renew(token, &mut self.dirty);
        if rules >= Rules::V0_2 { Outcome::Held { fence: self.fence(token) } } else { Outcome::Renewed }
    }

    /// The write that starts a lease at the next position. Its key is tied to that very lease.
    pub(super) fn lease_write(&self, key: Bytes, value: Bytes) -> Write {
        Write { lease: Some(self.position + 1), ..Write::put(Some(key), value) }
    }

    /// Deletes the key of a held lease. A revoked one is freed, which writes nothing: it had ended already.
    pub(super) fn end_lease<L: Ledger>(
        &mut self,
        token: u64,
        terms: Terms,
        ledger: &mut L,
    ) -> Result<Outcome, L::Error> {
        let lease = self.leases.get(token).expect("judged to exist");
        if let State::Revoked { payer } = lease.state {
            payer.inspect(|payer| self.usage.refund(*payer, usage::RESERVATION, &mut self.dirty));
            self.leases.remove(token, &mut self.dirty);
            return Ok(Outcome::LeaseGone);
        }
        let first = self.position + 1;
        self.write(vec![Write::delete(lease.key.clone())], Terms { writer: None, ..terms }, ledger)?;
        Ok(Outcome::Written { first })
    }

    /// Refunds the entry that `write` replaces, and moves its key to the write's lease. Returns the lease that this ends.
    pub(super) fn replace_key(
        &mut self,
        key: &[u8],
        write: &Write,
        replaced: Option<Charge>,
        terms: Terms,
    ) -> Option<u64> {
        let (tied_to, has_new_rules) = (self.leases.token_of(key), terms.rules >= Rules::V0_2);
        let is_kept = has_new_rules && tied_to == write.lease;
        let ended = tied_to.filter(|token| !is_kept && self.leases.is_held_on(*token, key));
        let is_freed = !has_new_rules || ended == terms.frees && write.value.is_none();
        match ended {
            Some(token) if is_freed => self.leases.remove(token, &mut self.dirty),
            Some(token) => self.leases.revoke(token, replaced.map(|charge| charge.payer), &mut self.dirty),
            None => {}
        }
        if let Some(charge) = replaced {
            let refund = usage::cost(key, charge.bytes, tied_to.is_some() && (ended.is_none() || is_freed));
            self.usage.refund(charge.payer, refund, &mut self.dirty);
        }
        if !is_kept {
            self.leases.untie(key, &mut self.dirty);
            write.lease.inspect(|token| self.leases.tie(key, *token, &mut self.dirty));
        }
        ended
    }

    /// What the entry of this write carries, once the write has been carried out.
    pub(super) fn fence_of_write(&self, write: &Write, rules: Rules) -> Option<Fence> {
        let (token, key) = (write.lease?, write.key.as_ref()?);
        (rules >= Rules::V0_2 && self.leases.is_held_on(token, key)).then(|| self.fence(token))
    }

    fn fence(&self, token: u64) -> Fence {
        Fence { began_at_micros: self.history_at(token).began_at_micros, token }
    }
}
