//! How one delete gets more than its lane's share of the space.
//!
//! Its replica names the price in its reports. Every replica sets aside the price of the first claimant, and so lowers its own
//! share. It then says which report it has honoured, and how much its lane may still take. Once all have, the claimant may spend
//! what they leave. Nobody waits for a claim but the claimant.

use std::mem;

use super::reports::{Consent, Report, Stance};
use crate::consensus::MemberId;

#[derive(Default)]
pub struct Claims {
    stance: Stance,
    /// The serial of our first report with the present claim.
    claimed_from: (u64, u64),
}

/// The report whose claim all honour, if they know the same ones.
pub fn first<'a>(reports: impl Iterator<Item = &'a Report>) -> Option<&'a Report> {
    reports.filter(|report| report.stance.claimed_bytes > 0).min_by_key(|report| report.member)
}

impl Claims {
    pub fn stance(&self) -> Stance {
        self.stance
    }

    /// Sets what our reports claim from this `serial` on. Returns whether that is news.
    pub fn claim(&mut self, serial: (u64, u64), bytes: u64) -> bool {
        let before = mem::replace(&mut self.stance.claimed_bytes, bytes);
        if bytes > before {
            self.claimed_from = serial;
        }
        bytes != before
    }

    /// We have set the price of this peer's claim aside, and our lane keeps so much. Returns whether that is news.
    pub fn consent(&mut self, to: Option<&Report>, kept_bytes: u64) -> bool {
        let consent = to.map(|it| Consent { claimant: it.member, serial: it.serial, kept_bytes });
        let before = mem::replace(&mut self.stance.consent, consent);
        consent.is_some_and(|now| before.is_none_or(|before| before.serial != now.serial))
    }

    /// What the lanes of these `peers` keep, if they have all consented to our claim.
    pub fn kept_by<'a>(&self, me: MemberId, peers: impl Iterator<Item = &'a Report>) -> Option<u64> {
        let (incarnation, from) = self.claimed_from;
        let is_ours = |it: &Consent| it.claimant == me && it.serial.0 == incarnation && it.serial.1 >= from;
        peers
            .map(|report| Some(report.stance.consent.filter(is_ours)?.kept_bytes))
            .try_fold(0_u64, |sum, bytes| Some(sum.saturating_add(bytes?)))
    }
}
