//! Which handshakes we answer.
//!
//! A handshake costs a key exchange and a signature before we
//! know whose it is. So each is first paid for from a token bucket. Every member has a bucket of its own, for
//! handshakes from its address, and everyone else shares one. A flood therefore takes a bounded part of the
//! transport's thread, and cannot keep a member from connecting.
//!
//! Anyone can forge a member's address. So the shared bucket pays while it can, and a member's own is used only
//! once the dialler has proved its address with QUIC's Retry, which costs it one more round trip.
//!
//! A handshake may take minutes on a slow network, in which strangers can begin any number. So when there are too many,
//! one from a member's address never gives way to theirs. Such handshakes may fill half of the shared places unproved.

use std::collections::{BTreeMap, VecDeque};
use std::time::Instant;

use tokio::task::JoinHandle;

use crate::PeerId;
use crate::endpoint::Incoming;
use crate::limits::{HANDSHAKE_BURST, HANDSHAKE_SPACING, HANDSHAKES_MAX};

/// By member, and the shared budget under `None`.
#[derive(Default)]
pub struct Handshakes(BTreeMap<Option<PeerId>, Budget>);

#[derive(Default)]
struct Budget {
    bucket: TokenBucket,
    /// Oldest first, each with whether it came from a member's address.
    unfinished: VecDeque<(JoinHandle<()>, bool)>,
}

impl Budget {
    fn add(&mut self, handshake: JoinHandle<()>, is_members: bool) {
        self.unfinished.retain(|(handshake, _)| !handshake.is_finished());
        if self.unfinished.len() == HANDSHAKES_MAX {
            let oldest = self.unfinished.iter().position(|(_, is_members)| !is_members).unwrap_or(0);
            self.unfinished.remove(oldest).inspect(|(handshake, _)| handshake.abort());
        }
        self.unfinished.push_back((handshake, is_members));
    }

    fn has_place_for_unproved_member(&self) -> bool {
        let members = self.unfinished.iter().filter(|(handshake, is)| *is && !handshake.is_finished());
        members.count() < HANDSHAKES_MAX / 2
    }
}

#[derive(Default)]
pub struct TokenBucket {
    /// When it will be full again.
    full_at: Option<Instant>,
}

impl TokenBucket {
    /// Pays for one handshake, if it can.
    pub fn take(&mut self, now: Instant) -> bool {
        let full_at = self.full_at.map_or(now, |at| at.max(now)) + HANDSHAKE_SPACING;
        let can_pay = full_at <= now + HANDSHAKE_BURST * HANDSHAKE_SPACING;
        if can_pay {
            self.full_at = Some(full_at);
        }
        can_pay
    }
}

#[derive(Debug, PartialEq, Eq)]
enum Verdict {
    PaidBy(Option<PeerId>),
    ProveAddress,
    Ignore,
}

impl Handshakes {
    /// Starts the handshake with `greet` if a budget pays for it. `member` is whose address it comes from.
    pub fn handle_incoming(
        &mut self,
        incoming: Incoming<'_>,
        member: Option<PeerId>,
        greet: impl FnOnce(Incoming<'_>) -> JoinHandle<()>,
    ) {
        match self.judge(Instant::now(), member, incoming.remote_address_validated()) {
            Verdict::PaidBy(payer) => self.0.entry(payer).or_default().add(greet(incoming), member.is_some()),
            Verdict::ProveAddress => incoming.retry(),
            // To the dialler this is a lost packet, which it sends again.
            Verdict::Ignore => incoming.ignore(),
        }
    }

    fn judge(&mut self, now: Instant, member: Option<PeerId>, is_address_proved: bool) -> Verdict {
        let payer = member.filter(|_| is_address_proved);
        let budget = self.0.entry(payer).or_default();
        if (payer == member || budget.has_place_for_unproved_member()) && budget.bucket.take(now) {
            Verdict::PaidBy(payer)
        } else if payer != member {
            Verdict::ProveAddress
        } else {
            Verdict::Ignore
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn neither_strangers_nor_forgers_nor_another_member_use_up_a_members_budget() {
        let (mut handshakes, now) = (Handshakes::default(), Instant::now());
        for (member, is_proved) in
            [(None, false), (None, true), (Some(1), false), (Some(2), true)].repeat(1000)
        {
            handshakes.judge(now, member, is_proved);
        }
        assert_eq!(handshakes.judge(now, None, true), Verdict::Ignore);
        assert_eq!(handshakes.judge(now, Some(2), true), Verdict::Ignore);
        assert_eq!(handshakes.judge(now, Some(1), false), Verdict::ProveAddress);
        assert_eq!(handshakes.judge(now, Some(1), true), Verdict::PaidBy(Some(1)));
        assert_eq!(handshakes.judge(now + HANDSHAKE_SPACING, None, false), Verdict::PaidBy(None));
    }

    #[tokio::test]
    async fn a_members_slow_handshake_outlasts_any_number_of_strangers_and_forgers() {
        let (mut handshakes, mut now) = (Handshakes::default(), Instant::now());
        let mut begin = |member| {
            now += HANDSHAKE_SPACING;
            let Verdict::PaidBy(payer) = handshakes.judge(now, member, false) else { return None };
            let handshake = tokio::spawn(std::future::pending());
            let watch = handshake.abort_handle();
            handshakes.0.entry(payer).or_default().add(handshake, member.is_some());
            Some(watch)
        };
        let members = begin(Some(1)).unwrap();
        let others = [None, Some(1)].repeat(4 * HANDSHAKES_MAX).into_iter().filter_map(&mut begin);
        let others = Vec::from_iter(others);
        assert!(begin(Some(1)).is_none(), "it must prove its address now, and then has places of its own");
        while others.iter().filter(|other| !other.is_finished()).count() > HANDSHAKES_MAX {
            tokio::task::yield_now().await;
        }
        assert!(!members.is_finished());
    }
}
