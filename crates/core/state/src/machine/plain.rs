//! A shorter way to apply [plain appends](Plain), which are most commands. It allocates nothing, and copies no part of the command.
//!
//! It must give exactly what the general path gives, or the log would fork. So it decides nothing: it only recognises a request that
//! is new, that nothing could refuse and that touches no lease, and leaves every other to the general path, having changed nothing.
//! A new rule for appends belongs in [`Machine::is_unhindered`] too. The tests compare the two paths.

use smallvec::SmallVec;

use super::{ApplyError, Machine, Terms};
use crate::codec::{Plain, Put};
use crate::format::Rules;
use crate::revisions::Revisions;
use crate::usage::cost;
use crate::{Answer, Charge, Entry, KeyPrint, Ledger, Level, Meta, Outcome, Place, ServiceName};

/// The quotas are asked for this much more than a request needs, which its service's next requests may then use.
const CLEARED_BYTES: u64 = 1 << 20;

/// What has been checked for a service. It holds while only that service's plain appends are applied.
pub(super) struct Clearance<'a> {
    service: ServiceName,
    key_prints: &'a [[u8; 8]],
    rules: Rules,
    /// No quota refuses so many more live bytes.
    bytes: u64,
}

impl Machine {
    /// Whether this append is certain to be written, as nothing but its puts. It changes no state that has a row.
    pub(super) fn is_unhindered<'a, L: Ledger>(
        &mut self,
        plain: &Plain<'a>,
        puts: &[Put],
        cleared: &mut Option<Clearance<'a>>,
        ledger: &mut L,
    ) -> Result<bool, L::Error> {
        let (service, rules) = (&plain.key.service, self.rules_for(plain.rules));
        if self.revisions.is_none()
            || !self.requests.is_next(&plain.key, plain.after, self.position)
            || self.may_be_lost(plain.key.id.client, rules)
        {
            return Ok(false);
        }
        let (rights, mut bytes) = (self.rights.of(service), 0);
        for (key, value) in puts {
            if !rights.allow(Level::Write, key.unwrap_or_default())
                || key.is_some_and(|key| self.leases.lease_of(key).is_some())
            {
                return Ok(false);
            }
            bytes += key.map_or(0, |key| u64::from(Charge::bytes_of(key, value)));
        }
        let covers = |it: &Clearance| {
            it.service == *service
                && it.key_prints.iter().eq(plain.key_prints)
                && it.rules == rules
                && it.bytes >= bytes
        };
        if !cleared.as_ref().is_some_and(covers) {
            *cleared = if rights.write_any() { self.clear(plain, bytes, rules, ledger)? } else { None };
        }
        Ok(cleared.as_mut().map(|cleared| cleared.bytes -= bytes).is_some())
    }

    fn clear<'a, L: Ledger>(
        &mut self,
        Plain { key, key_prints, .. }: &Plain<'a>,
        bytes: u64,
        rules: Rules,
        ledger: &mut L,
    ) -> Result<Option<Clearance<'a>>, L::Error> {
        let prints = key_prints.iter().map(|print| KeyPrint(u64::from_le_bytes(*print)));
        if self.is_any_revoked(&SmallVec::<[_; 4]>::from_iter(prints), ledger)?
            || !self.has_room_for_payer(&key.service, rules, ledger)?
        {
            return Ok(None);
        }
        let fits = |bytes: &u64| self.judge_more_bytes(&key.service, *bytes, rules).is_none();
        let bytes = [bytes + CLEARED_BYTES, bytes].into_iter().find(fits);
        Ok(bytes.map(|bytes| Clearance { service: key.service.clone(), key_prints, rules, bytes }))
    }

    /// Call it only for an append that [`Self::is_unhindered`].
    pub(super) fn apply_plain<L: Ledger>(
        &mut self,
        Plain { key, rules, .. }: Plain,
        puts: &[Put],
        ledger: &mut L,
    ) -> Result<Option<Answer>, ApplyError<L::Error>> {
        let (rules, first) = (self.rules_for(rules), self.position + 1);
        self.with_results_hashed(rules, ledger, |machine, ledger| {
            machine.put_all(&key.service, puts, rules, ledger)?;
            machine.finish_request(&key, &None, Outcome::Written { first }, rules, ledger)?;
            Ok(Some(Answer { request: key, outcome: Outcome::Written { first } }))
        })
        .map_err(ApplyError::Ledger)
    }

    fn put_all<L: Ledger>(
        &mut self,
        service: &ServiceName,
        puts: &[Put],
        rules: Rules,
        ledger: &mut L,
    ) -> Result<(), L::Error> {
        let revisions = self.revisions.as_mut().expect("they have begun");
        let (before, mut history_bytes) = ((self.position, revisions.current), 0);
        revisions.current += u64::from(puts.iter().any(|(key, _)| key.is_some()));
        let (Revisions { current: revision, time_ms, .. }, length) = (*revisions, puts.len() as u32);
        self.request_ends.begin(self.position + 1, &mut self.dirty);
        for (index, &(key, value)) in (0..).zip(puts) {
            let (mut payer, mut create_revision, mut version) = (None, 0, 0);
            if let Some(key) = key {
                let charged = cost(key, Charge::bytes_of(key, value), false);
                payer = Some(self.usage.charge(service, charged, &mut self.dirty));
                (create_revision, version) = (revision, 1);
                if let Some(replaced) = ledger.latest(key)? {
                    (create_revision, version) = (replaced.create_revision, replaced.version + 1);
                    history_bytes +=
                        u64::from(replaced.charge.map_or(Charge::bytes_of(key, b""), |it| it.bytes));
                    if let Some(Charge { payer, bytes }) = replaced.charge {
                        self.usage.refund(payer, cost(key, bytes, false), &mut self.dirty);
                    }
                }
            }
            self.position += 1;
            let meta = Meta {
                revision,
                create_revision,
                version,
                lease: None,
                author: service.as_str().as_bytes(),
                time_ms,
                lease_end: None,
                purged_by: 0,
                place: Place { index, is_of_batch: length > 1, length, purges_object: false },
            };
            let (position, continued) = (self.position, index + 1 < length);
            let entry = Entry { position, key, value: Some(value), continued, fence: None, meta: Some(meta) };
            self.note_entry(&entry);
            ledger.append_lent(&entry, payer)?;
        }
        self.note_history(before, history_bytes, Terms::of_nobody(rules));
        Ok(())
    }
}
