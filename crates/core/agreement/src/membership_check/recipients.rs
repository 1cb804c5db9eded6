//! Whether a peer that was confirmed earlier may still be sent values. Two events make us call again:
//!
//! - Another confirmed peer is at a later version of the members than we are, so we have missed a change. That change may
//!   have removed this peer or revoked its key, and our peers are about to send us what was written since.
//! - A connection in this peer's name shows a new key. Its holder need send nothing in order to be written to.
//!
//! We go on listening to the peer meanwhile, so we can catch up from it. The wait ends like any other, once a connected
//! majority has answered. The first kind also ends once we have applied the change ourselves.

use std::time::Duration;

use super::MembershipCheck;
use super::witnesses::{Subject, Wait};
use crate::checkpoint::Checkpoint;
use crate::members::MemberId;
use crate::membership_view::MembershipView;
use crate::revoked_keys::KeyId;

impl MembershipCheck {
    /// Names the key with which this peer's next packets were sent.
    pub fn handle_sending_key(&mut self, from: MemberId, key: KeyId) {
        self.recipients.entry(from).or_default().sending_key = Some(key);
    }

    pub fn key_of(&self, id: MemberId) -> Option<KeyId> {
        self.recipients.get(&id)?.sending_key
    }

    /// Names the keys of all open connections to this peer, and says whether a new one follows earlier ones.
    pub fn handle_keys(&mut self, now: Duration, id: MemberId, keys: Vec<KeyId>) -> bool {
        let recipient = self.recipients.entry(id).or_default();
        let (has_new, had_any) =
            (keys.iter().any(|key| !recipient.keys.contains(key)), !recipient.keys.is_empty());
        if has_new {
            recipient.new_key = Some(Wait { first_call: self.calls + 1, since: now });
            recipient.wait = recipient.new_key;
        }
        if !keys.is_empty() {
            recipient.keys = keys;
        }
        has_new && had_any
    }

    /// This peer's status has shown its version of the members.
    pub fn handle_version(&mut self, now: Duration, from: MemberId, version: u64) {
        self.note_version(from, version, Wait { first_call: self.calls + 1, since: now });
    }

    pub(super) fn note_version(&mut self, id: MemberId, version: u64, wait: Wait) {
        if let Some(process) = self.processes.get_mut(&id)
            && process.version.is_none_or(|(known, _)| version > known)
        {
            process.version = Some((version, wait));
        }
    }

    /// Whether we know of no reason to keep values from a peer that has been confirmed.
    pub fn is_cleared(&self, id: MemberId, applied: &Checkpoint) -> bool {
        self.keyring.is_none()
            || self
                .recipients
                .get(&id)
                .is_none_or(|it| it.wait.is_none() && !applied.revoked.has_any(&it.keys))
    }

    /// Begins and ends the waits.
    pub(super) fn review_recipients(&mut self, now: Duration, applied: &Checkpoint) {
        let confirmed = || self.processes.iter().filter(|(_, process)| process.wait.is_none());
        let is_missed = |(version, _): &(u64, Wait)| *version > applied.members().version;
        let missed = confirmed().filter_map(|(id, it)| Some((*id, it.version.filter(is_missed)?.1)));
        let missed = Vec::from_iter(missed);
        for (&id, process) in confirmed() {
            let recipient = self.recipients.entry(id).or_default();
            let reasons = missed.iter().filter(|(reporter, _)| *reporter != id).map(|(_, wait)| *wait);
            let latest = reasons.chain(recipient.new_key).max_by_key(|wait| wait.first_call);
            recipient.wait = latest.filter(|wait| wait.first_call > recipient.cleared_from);
            let is_over = |wait: &mut Wait| {
                let peer = Subject { id, keys: &[&recipient.keys[..], process.key.as_slice()].concat() };
                self.witnesses.clear(now, peer, *wait, self.me, &MembershipView::of(applied))
            };
            if let Some(wait) = recipient.wait.take_if(is_over) {
                recipient.cleared_from = wait.first_call;
            }
        }
    }

    /// Forgets the keys of a sender that the log has removed. Any other sender may yet become a peer.
    pub(super) fn forget_removed(&mut self, applied: &Checkpoint) {
        self.recipients.retain(|id, _| !applied.was_removed(*id));
    }
}
