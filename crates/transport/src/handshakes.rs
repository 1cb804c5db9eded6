//! Which handshakes we answer.
//!
//! A handshake runs on the thread that carries the links, and costs a key exchange and a signature before we
//! know whose it is. So each is first paid for from a token bucket. Every member has a bucket of its own, for
//! handshakes from its address, and everyone else shares one. A flood therefore takes a bounded part of the
//! thread, and cannot keep a member from connecting.
//!
//! Anyone can forge a member's address. So the shared bucket pays while it can, and a member's own is used only
//! once the dialler has proved its address with QUIC's Retry, which costs it one more round trip.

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
    unfinished: VecDeque<JoinHandle<()>>,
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
            Verdict::PaidBy(payer) => {
                let unfinished = &mut self.0.entry(payer).or_default().unfinished;
                unfinished.retain(|handshake| !handshake.is_finished());
                if unfinished.len() == HANDSHAKES_MAX {
                    unfinished.pop_front().inspect(|oldest| oldest.abort());
                }
                unfinished.push_back(greet(incoming));
            }
            Verdict::ProveAddress => incoming.retry(),
            // To the dialler this is a lost packet, which it sends again.
            Verdict::Ignore => incoming.ignore(),
        }
    }

    fn judge(&mut self, now: Instant, member: Option<PeerId>, is_address_proved: bool) -> Verdict {
        let payer = member.filter(|_| is_address_proved);
        if self.0.entry(payer).or_default().bucket.take(now) {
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
}
