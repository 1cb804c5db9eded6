//! What followers need of a machine: rights without commands, and a limit on what they may forward.

use super::Machine;
use crate::rows::Row;
use crate::{Entry, Epoch, Jump, Level, Operation, ServiceName, command, rights};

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

    /// Takes in entries that another machine made, and moves to `position`. Rights are all that can be
    /// told from entries, so a machine that follows cannot also apply.
    pub fn follow(&mut self, entries: &[Entry], position: u64) {
        for entry in entries {
            if let Some(service) = entry.key.as_deref().and_then(rights::subject) {
                self.set_rights(service, entry.value.as_deref());
            }
        }
        self.position = position;
        self.dirty.insert(Row::Header);
    }

    /// Whether a follower may pass on this operation in this author's name, given that it [may forward] it.
    ///
    /// The author's own rights are checked against an operation's keys when it is applied. But a call on a
    /// lease has no key once the lease has ended, and its refusal takes up one of the author's request IDs. So
    /// the follower needs `forward` on some key that the author may write.
    ///
    /// [may forward]: Self::may_forward
    pub fn may_speak_for(&self, follower: &ServiceName, author: &ServiceName, operation: &Operation) -> bool {
        let rights = self.rights(follower);
        !matches!(operation, Operation::Renew { .. } | Operation::Release { .. })
            || rights.allow(Level::Forward, b"")
            || rights.forward_any_write_of(&self.rights(author))
    }

    /// Whether a follower may pass on this operation in another service's name. `None` if that depends
    /// on a lease from beyond this machine's position.
    ///
    /// A follower can claim any name, even root's, so this bounds the harm that a stolen one can do.
    pub fn may_forward(&self, follower: &ServiceName, operation: &Operation) -> Option<bool> {
        let rights = self.rights(follower);
        let on_key = |key: &[u8]| match command::is_control_key(key) {
            true => rights.allow(Level::Admin, b""),
            false => rights.allow(Level::Forward, key),
        };
        let on_lease = |token: u64| match self.leases.get(token) {
            Some(lease) => Some(on_key(&lease.key)),
            None if on_key(b"") => Some(true),
            // A lease that has ended can harm no key, but its refusal may take up a request ID.
            None => (token <= self.position).then(|| rights.forward_any()),
        };
        match operation {
            Operation::Acquire { key, .. } => Some(on_key(key)),
            Operation::Renew { token } | Operation::Release { token, .. } => on_lease(*token),
            Operation::Append(batch) => {
                let written = batch.writes.iter().map(|write| write.key.as_deref().unwrap_or_default());
                let mut keys = written.chain(batch.conditions.iter().map(|condition| &condition.key[..]));
                let mut tokens = batch.writes.iter().filter_map(|write| write.lease).chain(batch.holding);
                tokens.try_fold(keys.all(on_key), |allowed, token| Some(allowed && on_lease(token)?))
            }
        }
    }
}
