//! The proposer: from the registers heard so far, the next step or the decision.

use super::register::{FRESH_DRAWS_FROM, OPENING, Proposal, RESERVED, ROUND_ONE, Register, Step};

/// What the proposer knows of its slot's era, and its one source of chance.
pub struct Rules<H, D> {
    /// How many recorders make a majority.
    pub quorum: usize,
    /// Whether to hold out for more recorders than a majority: for backers when the opening is split, and for their
    /// proposals at the start of a round. Either answer is safe.
    pub patient: bool,
    /// Gives the era's handover value.
    pub handover: H,
    /// Gives a random number that the network can't foresee.
    pub draw: D,
}

/// What to do next.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Move<V> {
    /// Nothing, until more is heard.
    Wait,
    /// Record this in our own register.
    Record(Step, Proposal<V>),
    /// The slot is decided.
    Decide(V),
}

/// The move of the proposer whose register is `own`, given the voters' synced registers.
pub fn propose<V: Clone + Ord>(
    own: &Register<V>,
    heard: &[&Register<V>],
    rules: Rules<impl FnOnce() -> V, impl FnOnce() -> u64>,
) -> Move<V> {
    if let Some(value) =
        [OPENING, ROUND_ONE].into_iter().find_map(|step| fast_path(heard, step, rules.quorum))
    {
        return Move::Decide(value.clone());
    }
    // Of the proposals that have reached us in this step, we carry on the best. Any would be safe,
    // but the round decides only if all end up with the same.
    match &own.best {
        Some(proposal) if own.step >= ROUND_ONE => finish_step(own, proposal, heard, rules),
        _ => finish_opening(heard, rules),
    }
}

/// A majority that saw the reserved priority first decides: every later proposal must meet it.
fn fast_path<'a, V>(heard: &[&'a Register<V>], step: Step, quorum: usize) -> Option<&'a V> {
    let firsts =
        heard.iter().filter(|register| register.step == step).filter_map(|register| register.first.as_ref());
    firsts.filter(|first| first.priority == RESERVED).nth(quorum - 1).map(|first| &first.value)
}

fn finish_opening<V: Clone + Ord>(
    heard: &[&Register<V>],
    rules: Rules<impl FnOnce() -> V, impl FnOnce() -> u64>,
) -> Move<V> {
    let replies = || heard.iter().filter(|register| register.step == OPENING);
    if replies().filter(|register| register.first.is_none()).count() >= rules.quorum {
        return Move::Record(ROUND_ONE, Proposal { priority: RESERVED, value: (rules.handover)() });
    }
    // The recorders that we have not heard may have decided the first's value, so we must keep it. Everyone gives it
    // the same priority, so that round 1 can fail only if the handover is proposed too.
    match replies().find_map(|register| register.backed()) {
        Some(value) if !rules.patient && replies().count() >= rules.quorum => {
            Move::Record(ROUND_ONE, Proposal { priority: 0, value: value.clone() })
        }
        _ => Move::Wait,
    }
}

fn finish_step<V: Clone + Ord>(
    own: &Register<V>,
    proposal: &Proposal<V>,
    heard: &[&Register<V>],
    rules: Rules<impl FnOnce() -> V, impl FnOnce() -> u64>,
) -> Move<V> {
    let replies = || heard.iter().filter(|register| register.replies_to(own));
    // A round fails if the best proposal reaches only some of us in time, which waiting for them all makes rare.
    if replies().count() < rules.quorum || (rules.patient && own.phase() == 0) {
        return Move::Wait;
    }
    let best_first = || replies().filter_map(|register| register.first.as_ref()).max();
    let best_prior = || replies().filter_map(|register| register.prior.as_ref()).max();
    let next = match own.phase() {
        0 => best_first().cloned(),
        2 if best_prior() == Some(proposal) => return Move::Decide(proposal.value.clone()),
        1 | 2 => Some(proposal.clone()),
        _ if own.step + 1 < FRESH_DRAWS_FROM => best_prior().cloned(),
        _ => best_prior().map(|best| Proposal::drawn((rules.draw)(), best.value.clone())),
    };
    next.map_or(Move::Wait, |next| Move::Record(own.step + 1, next))
}
