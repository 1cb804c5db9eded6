//! The recorder: an interval summary register.

use serde::{Deserialize, Serialize};

/// A slot's logical clock: `4 × round + phase`. Zero means untouched.
pub type Step = u32;

/// The first proposer's own step. Slots of a symmetric era skip it.
pub const OPENING: Step = 3;
/// Phase 0 of round 1.
pub const ROUND_ONE: Step = 4;
/// Phase 0 of round 3, the first in which each recorder gets a new random priority.
pub const FRESH_DRAWS_FROM: Step = 12;
/// The priority that no random draw reaches. At each step, only one value may carry it.
pub const RESERVED: u64 = u64::MAX;

/// A value with a priority. Ties are broken by the whole value, so equal means identical.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Proposal<V> {
    /// The higher wins.
    pub priority: u64,
    /// What is proposed.
    pub value: V,
}

impl<V> Proposal<V> {
    /// A proposal whose priority is the random number `draw`.
    pub fn drawn(draw: u64, value: V) -> Self {
        Self { priority: draw.min(RESERVED - 1), value }
    }
}

/// What one recorder remembers of one slot. It is synced as a whole before anyone sees it.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Register<V> {
    /// The highest step seen.
    pub step: Step,
    /// The first proposal of that step. At [`OPENING`], `None` is a hedge.
    pub first: Option<Proposal<V>>,
    /// The best proposal of that step.
    pub best: Option<Proposal<V>>,
    /// The best proposal of the step just before.
    pub prior: Option<Proposal<V>>,
}

impl<V> Default for Register<V> {
    fn default() -> Self {
        Self { step: 0, first: None, best: None, prior: None }
    }
}

impl<V: Clone + Ord> Register<V> {
    /// The register of a recorder that backed the first proposer's value or, with `None`, hedged.
    pub fn opened(value: Option<V>) -> Self {
        Self {
            step: OPENING,
            first: value.map(|value| Proposal { priority: RESERVED, value }),
            ..Self::default()
        }
    }

    /// Backs the first proposer's value, or hedges, unless it is too late. True if that changed us.
    pub fn open(&mut self, value: Option<V>) -> bool {
        let untouched = self.step == 0;
        if untouched {
            *self = Self::opened(value);
        }
        untouched
    }

    /// The paper's `record`. True if the register changed.
    pub fn record(&mut self, step: Step, proposal: Proposal<V>) -> bool {
        let proposal = Some(proposal);
        if step > self.step {
            let prior = self.best.take().filter(|_| step == self.step + 1);
            *self = Self { step, first: proposal.clone(), best: proposal, prior };
            return true;
        }
        let better = step == self.step && proposal > self.best;
        if better {
            self.best = proposal;
        }
        better
    }

    /// Takes another replica's register as that replica's request. True if ours changed.
    ///
    /// If it is ahead, this is the paper's catch-up: we take its first value and drop our own.
    /// A hedge is not taken up, or one replica with a bad link could unseat the first proposer.
    pub fn hear(&mut self, other: &Self, draw: impl FnOnce() -> u64) -> bool {
        let Some(first) = other.first.clone() else { return false };
        if other.step == OPENING {
            return self.open(Some(first.value));
        }
        let mut changed = false;
        if other.step > self.step {
            // With a draw for each recorder, a round decides with a chance of a half, whatever the network does.
            let redraw = other.phase() == 0 && other.step >= FRESH_DRAWS_FROM;
            changed =
                self.record(other.step, if redraw { Proposal::drawn(draw(), first.value) } else { first });
        }
        // Only the best of phases 1 and 2 is ever read, so the rest is not worth a sync.
        if let (1 | 2, Some(best)) = (other.phase(), &other.best) {
            changed |= self.record(other.step, best.clone());
        }
        changed
    }

    /// Whether this register stands in for the reply to the step and the proposal of `own`: that request would have
    /// changed nothing in it that is ever read. In phases 1 and 2 the best is read.
    pub fn replies_to(&self, own: &Self) -> bool {
        self.step == own.step && (!matches!(own.phase(), 1 | 2) || self.best >= own.best)
    }

    /// Whether a recorder can have come here from `earlier`: it is at a later step, or has only found a better proposal.
    pub fn follows(&self, earlier: &Self) -> bool {
        let has_only_improved =
            || (&self.first, &self.prior) == (&earlier.first, &earlier.prior) && self.best >= earlier.best;
        self.step > earlier.step || (self.step == earlier.step && has_only_improved())
    }

    /// The phase of the register's step, from 0 to 3.
    pub fn phase(&self) -> Step {
        self.step % 4
    }

    /// The first proposer's value, if this register backs it at the opening.
    pub fn backed(&self) -> Option<&V> {
        self.first.as_ref().filter(|_| self.step == OPENING).map(|first| &first.value)
    }

    /// Every value that the register names.
    pub fn values(&self) -> impl Iterator<Item = &V> {
        [&self.first, &self.best, &self.prior].into_iter().flatten().map(|proposal| &proposal.value)
    }
}
