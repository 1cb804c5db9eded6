//! Gives each entry of a request its [`Place`](crate::Place), and appends it to the ledger.
//!
//! A place includes the request's length. That is the number of its writes, unless one of them ends a lease, whose keys are then
//! deleted by further entries. Only in that case are the entries held back until the last is known.

use super::written::Written;
use super::{Machine, Terms};
use crate::format::Rules;
use crate::purges::takes_parts;
use crate::rights_changes::Undos;
use crate::{Charge, Entry, Latest, LeaseId, Ledger, Payer, RequestEnds, Text, Write};

impl Machine {
    pub fn request_ends(&self) -> &RequestEnds {
        &self.request_ends
    }

    pub(super) fn begin_request<L: Ledger>(
        &mut self,
        writes: &[Write],
        terms: Terms,
        ledger: &mut L,
    ) -> Result<Written, L::Error> {
        let (first, Terms { rules, is_transaction, .. }) = (self.position + 1, terms);
        if rules >= Rules::V0_4 {
            self.request_ends.begin(first, &mut self.dirty);
        }
        // A granted lease has no key of its own, so no write can end it.
        let may_end_lease = |write: &Write| {
            matches!(write.key.as_ref().and_then(|key| self.leases.lease_of(key)), Some(LeaseId::Token(_)))
        };
        let length = (!writes.iter().any(may_end_lease)).then_some(writes.len() as u64);
        let (held, held_keys) = Default::default();
        let purges_object = terms.purges
            && writes.last().and_then(|it| it.key.as_deref()).is_some_and(|key| takes_parts(key, rules));
        let rights_undos = if self.rules() >= Rules::V0_5 { Undos::of(writes, ledger)? } else { None };
        Ok(Written {
            first,
            rules,
            is_transaction,
            purges_object,
            length,
            held,
            held_keys,
            history_bytes: 0,
            rights_undos,
        })
    }

    pub(super) fn add_entry<L: Ledger>(
        &mut self,
        mut entry: Entry,
        payer: Option<Payer>,
        written: &mut Written,
        ledger: &mut L,
    ) -> Result<(), L::Error> {
        let Some(length) = written.length else {
            if let Some(key) = &entry.key {
                let latest = entry.value.as_ref().map(|value| {
                    Latest::of(
                        &entry,
                        payer.map(|payer| Charge { payer, bytes: Charge::bytes_of(key, value) }),
                    )
                });
                written.held_keys.insert(key.clone(), latest);
            }
            written.held.push((entry, payer));
            return Ok(());
        };
        entry.continued = entry.position + 1 < written.first + length;
        if let Some(meta) = &mut entry.meta {
            meta.place = written.place(entry.position, length);
            meta.place.purges_object = written.purges_object && meta.purged_by != 0;
        }
        self.note_entry(&entry);
        ledger.append(entry, payer)
    }

    /// Shows an entry to the tables that follow the log.
    pub(super) fn note_entry(&mut self, entry: &Entry<impl Text>) {
        if entry.continued {
            self.request_ends.note_continued(entry.position, &mut self.dirty);
        }
        self.streams.note(entry, &mut self.dirty);
        self.purges.note(entry, &mut self.dirty);
        self.guards.note(entry, self.versions.cluster, &mut self.dirty);
    }

    pub(super) fn end_request<L: Ledger>(
        &mut self,
        mut written: Written,
        ledger: &mut L,
    ) -> Result<(), L::Error> {
        let length = self.position + 1 - written.first;
        debug_assert!(written.length.is_none_or(|foreseen| foreseen == length));
        written.length = Some(length);
        if let Some(undos) = written.rights_undos.take() {
            self.rights_changes.note(self.position, undos, &self.limits, &mut self.dirty);
        }
        let held = std::mem::take(&mut written.held);
        held.into_iter().try_for_each(|(entry, payer)| self.add_entry(entry, payer, &mut written, ledger))
    }
}
