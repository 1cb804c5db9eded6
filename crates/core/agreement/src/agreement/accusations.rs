//! A peer's word that our disk has forgotten votes, from before the membership check has confirmed that peer.
//!
//! A rebooted disk must record it, since that peer may be the only witness, and may never be confirmed. But the holder of
//! a stolen key can say the same. So the doubt names its accuser, and ends if the cluster has shut that accuser out.
//! Had the accuser been a true witness, that is no worse than its having been away.

use super::Agreement;
use crate::members::MemberId;
use crate::standing::{Doubt, Standing};

impl Agreement {
    /// Whether to check this peer's hello for an accusation. A doubt that could end must not hide a second witness.
    pub(super) fn hears_accusation_from(&self, id: MemberId) -> bool {
        matches!(self.doubt(), None | Some(Doubt::Accused { .. }))
            && !self.membership_check.is_shut_out(id, self.membership_check.key_of(id), self.applied())
    }

    pub(super) fn note_accusation(&mut self, by: MemberId) {
        let accused = Doubt::Accused { by, key: self.membership_check.key_of(by) };
        let may_end = !self.is_confirmed(by) && self.doubt().is_none_or(|doubt| doubt == accused);
        let doubt = Some(if may_end { accused } else { Doubt::Old });
        self.set_standing(Standing { doubt, ..self.identity.standing });
    }

    pub(super) fn review_accusation(&mut self) {
        if let Some(Doubt::Accused { by, key }) = self.doubt()
            && self.membership_check.is_shut_out(by, key, self.applied())
        {
            self.identity.restart_grace(self.now);
            self.set_standing(Standing { doubt: None, ..self.identity.standing });
        }
    }
}
