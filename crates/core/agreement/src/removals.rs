//! Keeps the removal of a voter from landing long after its safety check.
//!
//! The replica that asks for a removal has checked that a majority of those who stay is live. If it is then cut off, the change
//! can wait in its lane for any time, and land when the leaver is all that keeps the cluster going. No count of slots can end
//! that wait, since an idle cluster decides none, and the asker can tell nobody.
//!
//! But a majority of the voters, and one of those who stay, has [signed](crate::membership_check) the removal first, so every majority has a member that knows of it. Such a
//! member calls it off as soon as it stops hearing the asker, or a majority of those who stay. The asker checks again, if its
//! operator still waits. Only a *loss* of contact counts, so a member that never heard them cannot hold a removal up.

use std::collections::BTreeMap;

use crate::members::MemberId;
use crate::membership_view::MembershipView;

#[derive(Debug)]
struct Removal {
    next: MembershipView,
    /// Whether we have heard the asker, and a majority of those who stay, since we have known of it.
    was_heard: [bool; 2],
    is_stale: bool,
}

/// The removals that may be under way, by their askers.
#[derive(Debug, Default)]
pub(crate) struct Removals(BTreeMap<MemberId, Removal>);

impl Removals {
    /// Notes that `asker` wants the members `next`, where we have the members `own`.
    pub fn note(&mut self, asker: MemberId, own: &MembershipView, next: &MembershipView) {
        let is_new = self.0.get(&asker).is_none_or(|known| known.next.version < next.version);
        let is_member = own.voters.contains(&asker) || own.joining.contains(&asker);
        if is_new && is_member && own.voters.iter().any(|id| !next.voters.contains(id)) {
            self.0.insert(asker, Removal { next: next.clone(), was_heard: [false; 2], is_stale: false });
        }
    }

    /// Whether a removal that would follow the members' present `version` must be called off.
    pub fn has_stale(&mut self, version: u64, is_heard: impl Fn(MemberId) -> bool) -> bool {
        self.0.retain(|_, removal| removal.next.version > Some(version));
        for (asker, removal) in &mut self.0 {
            let heard = [is_heard(*asker), removal.next.has_majority(&is_heard)];
            for (was, is) in removal.was_heard.iter_mut().zip(heard) {
                removal.is_stale |= *was && !is;
                *was |= is;
            }
        }
        self.0.values().any(|removal| removal.is_stale && removal.next.version == Some(version + 1))
    }
}
