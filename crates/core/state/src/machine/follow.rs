//! What followers need of a machine: rights without commands, and a limit on what they may forward.

use std::collections::BTreeSet;

use bytes::Bytes;

use super::Machine;
use crate::format::Rules;
use crate::rows::Row;
use crate::{
    Claim, Entry, Epoch, Jump, KeyRange, Keys, LeaseId, Level, Operation, Request, Revisions, Rights,
    ServiceName, Uncompacted, Write, is_control_key, rights,
};

impl Machine {
    /// Takes in another machine's epochs, in order, for the positions after ours.
    pub fn follow_epochs(&mut self, epochs: &[Epoch]) {
        let is_past = |next: &Epoch| next.first <= self.position + 1;
        for epoch in &epochs[epochs.partition_point(is_past).saturating_sub(1)..] {
            self.chain.begin(*epoch, self.position, self.limits.recent_epochs_max(), &mut self.dirty);
        }
    }

    /// Takes in another machine's jumps, up to the position that this one is about to follow it to.
    pub fn follow_jumps(&mut self, jumps: &[Jump]) {
        self.dirty.extend(jumps.iter().map(|jump| self.histories.insert(jump.clone())));
    }

    /// Takes in another machine's [`Uncompacted::floor`]. Not while an earlier release could get the row, and never move it.
    pub fn follow_uncompacted(&mut self, floor: Option<(u64, u64)>) {
        let floor = floor.map(|floor| floor.min((self.position, self.revisions().current)));
        if self.rules() >= Rules::V0_3 && floor != self.uncompacted.floor() {
            self.uncompacted = Uncompacted::from_floor(floor);
            self.dirty.insert(Row::Uncompacted);
        }
    }

    /// Takes in entries that another machine made, and moves to `position`. Rights, purges and the revision are all that can be
    /// told from entries, so a machine that follows cannot also apply.
    pub fn follow(&mut self, entries: &[Entry], position: u64) {
        for entry in entries {
            if let Some(meta) = &entry.meta {
                self.follow_revisions(Revisions {
                    current: meta.revision,
                    compacted: 0,
                    time_ms: meta.time_ms,
                });
            }
            self.purges.note(entry, &mut self.dirty);
            if let Some(service) = entry.key.as_deref().and_then(rights::subject) {
                self.set_rights(service, entry.value.as_deref());
            }
            self.note_policy(entry.key.as_deref().unwrap_or_default(), entry.value.as_deref(), position);
        }
        self.position = position;
        self.dirty.insert(Row::Header);
    }

    /// Ends a snapshot, which has no entry for a rule or an authority that was deleted.
    pub fn follow_snapshot_end(&mut self, position: u64) {
        self.follow(&[], position);
        self.revocations_changed_by = position;
    }

    /// Takes in an entry at or before `position`, if it changes a role or which certificates count.
    pub(super) fn note_policy(&mut self, key: &[u8], value: Option<&[u8]>, position: u64) {
        if crate::policy::judges_certificates(key) {
            (self.revocations_changed_by, self.revoked) = (position, None);
            // A place does not say which certificate made its claim.
            self.forget_claims(None);
        } else if let Some(names) = crate::roles::beginning(key) {
            self.dirty.insert(Row::Role(names.into()));
            self.role_holders.take();
            self.rights.roles.set(names, crate::roles::parse(value.unwrap_or_default()).unwrap_or_default());
        }
    }

    /// Whether a follower may pass on this operation in this author's name, given that it [may forward] it.
    ///
    /// The author's own rights are checked against an operation's keys when it is applied. But a call on a
    /// lease or a transaction may write no key, and still takes up one of the author's request IDs. So
    /// the follower needs `forward` on some key that the author may write.
    ///
    /// [may forward]: Self::may_forward
    pub fn may_speak_for(&self, follower: &ServiceName, author: &ServiceName, operation: &Operation) -> bool {
        let rights = self.rights(follower);
        matches!(
            operation,
            Operation::Append(_)
                | Operation::Acquire { .. }
                | Operation::Claim(_)
                | Operation::Withdraw { .. }
        ) || rights.allow(Level::Forward, b"")
            || rights.forward_any_write_of(&self.rights(author))
    }

    /// The first of the request's followers that may not pass it on, in the present state.
    pub fn barred_forwarder<'a>(&self, request: &'a Request) -> Option<&'a ServiceName> {
        self.barred_forwarder_under(request, self.rules())
    }

    pub(super) fn barred_forwarder_under<'a>(
        &self,
        request: &'a Request,
        rules: Rules,
    ) -> Option<&'a ServiceName> {
        let Request { service, forwarders, operation, .. } = request;
        forwarders.iter().find(|follower| {
            !self.may_forward_under(follower, operation, rules)
                || !self.may_speak_for(follower, service, operation)
        })
    }

    /// Whether a follower may pass on this operation in another service's name.
    ///
    /// A follower can claim any name, even root's, so this bounds the harm that a stolen one can do.
    pub fn may_forward(&self, follower: &ServiceName, operation: &Operation) -> bool {
        self.may_forward_under(follower, operation, self.rules())
    }

    fn may_forward_under(&self, follower: &ServiceName, operation: &Operation, rules: Rules) -> bool {
        let rights = self.rights(follower);
        let on_key = |key: &[u8]| match is_control_key(key) {
            true => rights.allow(Level::Admin, b""),
            false => rights.allow(Level::Forward, key),
        };
        let on_lease = |id: LeaseId| {
            let on_own_key = match (id, self.leases.get(id)) {
                (LeaseId::Token(_), Some(lease)) => on_key(&lease.key),
                (LeaseId::Token(token), None) if rules < Rules::V0_3 && token > self.position => on_key(b""),
                // A lease that has ended can harm no key, but its refusal may take up a request ID.
                _ => rights.forward_any(),
            };
            on_own_key && (rules < Rules::V0_3 || self.forwards_tied_keys(&rights, id))
        };
        let (may_read, holding) = match operation {
            Operation::Acquire { key, .. }
            | Operation::Claim(Claim { key, .. })
            | Operation::Withdraw { key, .. }
            | Operation::Purge { key }
            | Operation::Retain { prefix: key, .. } => {
                return on_key(key);
            }
            Operation::Renew { token } | Operation::Release { token, .. } => {
                return on_lease(LeaseId::Token(*token));
            }
            Operation::Grant { .. } => return rights.forward_any(),
            Operation::KeepAlive { ids } => {
                let mut leases = BTreeSet::from_iter(ids).into_iter().copied().map(LeaseId::Granted);
                return rights.forward_any() && leases.all(on_lease);
            }
            Operation::Revoke { id } => {
                return rights.forward_any() && self.forwards_tied_keys(&rights, LeaseId::Granted(*id));
            }
            Operation::Compact { .. } => return on_key(b""),
            Operation::SkipToRevision { .. } => return rights.allow(Level::Admin, b""),
            Operation::Append(batch) => (batch.conditions.iter().all(|it| on_key(&it.key)), batch.holding),
            Operation::Txn { txn, holding, .. } | Operation::RollBack { txn, holding, .. } => {
                (txn.all_read().chain(txn.all_deleted()).map(Keys::common_prefix).all(on_key), *holding)
            }
        };
        let may_write = operation.writes().all(|write| on_key(write.key.as_deref().unwrap_or_default()));
        let leases = operation.writes().filter_map(Write::named_lease).chain(holding.map(LeaseId::Token));
        may_read && may_write && BTreeSet::from_iter(leases).into_iter().all(on_lease)
    }

    /// Whether `rights` may forward every key that is tied to a lease. It looks at one key for each rule, however many they are.
    fn forwards_tied_keys(&self, rights: &Rights, id: LeaseId) -> bool {
        let mut rest = (!rights.allow(Level::Forward, b"")).then(Bytes::new);
        while let Some(key) = rest.and_then(|first| self.leases.keys_of(id, first).next()) {
            let Some(prefix) = rights.rule_for(Level::Forward, key) else { return false };
            rest = KeyRange::of_prefix(key.slice(..prefix.len())).end;
        }
        true
    }
}
