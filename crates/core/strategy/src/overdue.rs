//! The one timeout for proposers that are alive but leave batches out.
//!
//! The timeout is kept for each batch and not for each proposer. So it does not restart when the first proposer
//! changes, and a proposer cannot postpone it by covering some other batch.

use std::collections::VecDeque;
use std::time::Duration;

use quorumline_agreement::{Agreement, Cut};

use crate::peers::{Pace, Peers};
use crate::situation::Situation;

/// How many changes of a cut are remembered within one delay. A change is seen that share of the delay late, at most.
const SAMPLES_PER_DELAY: u32 = 16;

/// The furthest that a cut had come some time ago.
#[derive(Debug, Default)]
struct Delayed {
    past: Cut,
    samples: VecDeque<(Duration, Cut)>,
}

impl Delayed {
    fn update(&mut self, now: Duration, delay: Duration, present: impl FnOnce() -> Cut) -> &Cut {
        while let Some((_, cut)) = self.samples.pop_front_if(|(at, _)| now > *at + delay) {
            self.past.merge(&cut);
        }
        if self.samples.back().is_none_or(|(at, _)| now > *at + delay / SAMPLES_PER_DELAY) {
            let present = present();
            if present != *self.samples.back().map_or(&self.past, |(_, cut)| cut) {
                self.samples.push_back((now, present));
            }
        }
        &self.past
    }
}

#[derive(Debug, Default)]
pub(crate) struct Overdue {
    held: Delayed,
    widely_held: Delayed,
    /// The last slot that we or a peer have applied, and when we learnt of it.
    progress: (u64, Duration),
    /// The batches that some slot should have named by now.
    due: Cut,
}

impl Overdue {
    /// The peers' batches that we start with are from before a restart, so they have waited long enough.
    pub fn new(agreement: &Agreement) -> Self {
        let mut past = agreement.proposable();
        past.retain(|id| id != agreement.me());
        Self { widely_held: Delayed { past, ..Delayed::default() }, ..Self::default() }
    }

    /// A batch is due once a majority has held it for `retry delay + round trip to the first proposer`. For a batch that
    /// few hold we would hedge alone, so it is due after that time only if nothing has been applied for a retry delay.
    pub fn tick(
        &mut self,
        agreement: &Agreement,
        peers: &Peers,
        situation: &Situation,
        widely_held: impl FnOnce() -> Cut,
    ) {
        let Situation { now, pace: Pace { retry_delay, floor, .. }, .. } = *situation;
        let applied = agreement.applied().slot().max(situation.furthest_applied);
        if applied > self.progress.0 {
            self.progress = (applied, now);
        }
        // The first proposer may only be slow to fetch a batch.
        let first = agreement.tip().era.first().and_then(|incarnation| peers.get(incarnation.member));
        let first = first.filter(|peer| !peer.is_suspected());
        let delay = situation.patience() + first.map_or(Duration::ZERO, |peer| peer.round_trip().min(floor));
        self.due.clone_from(self.widely_held.update(now, delay, widely_held));
        let held = self.held.update(now, delay, || agreement.proposable());
        if now >= self.progress.1 + retry_delay {
            self.due.merge(held);
        }
        // No slot can name the lane of a removed member.
        self.due.retain(|id| agreement.members().get(id).is_some());
    }

    /// Whether a batch is due, and no slot before the tip covers it.
    pub fn is_any(&self, agreement: &Agreement) -> bool {
        agreement.lanes().oldest_beyond(&agreement.tip().covered, &self.due).is_some()
    }
}
