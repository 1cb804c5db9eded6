//! What one replica of the model can do. All the thinking is done by the shipped code.
//!
//! Every replica is a recorder and a proposer. A register that was ever sent may be heard by anyone, any
//! number of times, at any later time or never. The proposer is shown any choice of such registers.

use std::collections::BTreeSet;

use quorumline_replica::consensus::slot::{self, Move, Proposal, ROUND_ONE, Rules, Step};

pub type Register = slot::Register<Value>;
/// The registers that each replica has sent.
pub type Sent<'a> = [Vec<&'a Register>; 3];

/// In a hedged slot, the first proposer's value and the handover. In a symmetric one, any two.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Value {
    A,
    B,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Start {
    Hedged,
    Symmetric,
}

/// A deliberate mistake, for a negative control.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    TwoOpenings,
    TwoHandovers,
    SpeaksUnsynced,
    CountsTwice,
    AnyBroadcastReplies,
    KeepsOwnValue,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Effect {
    Become(Register),
    Decide(Value),
}

#[derive(Clone, Copy, Debug)]
pub struct Bounds {
    pub start: Start,
    /// The search takes only three.
    pub recorders: usize,
    pub rounds: Step,
    /// Each random draw takes every one of this many values, so ties are covered too.
    pub priorities: u64,
    /// Explores only schedules in which the steps are entered in order; see `search`.
    pub in_step_order: bool,
    pub flaw: Option<Flaw>,
}

impl Bounds {
    pub fn last_step(self) -> Step {
        4 * self.rounds + 3
    }

    fn has(self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    /// Everything that can happen to `own`.
    pub fn effects(self, own: &Register, sent: &Sent) -> BTreeSet<Effect> {
        let mut effects: BTreeSet<Effect> =
            sent.iter().flatten().flat_map(|other| self.hear(own, other)).collect();
        if own.step == 0 || self.has(Flaw::SpeaksUnsynced) {
            effects.extend(self.beginnings().into_iter().map(Effect::Become));
        }
        effects.extend(views(sent).iter().flat_map(|view| self.propose(own, view)));
        effects
    }

    /// What `own` can become.
    pub fn moves(self, own: &Register, sent: &Sent) -> Vec<Register> {
        let become_ = |effect| if let Effect::Become(register) = effect { Some(register) } else { None };
        self.effects(own, sent).into_iter().filter_map(become_).collect()
    }

    /// What anyone can decide, whatever proposal their own unsynced register holds.
    pub fn decisions(self, sent: &Sent) -> BTreeSet<Value> {
        let steps: BTreeSet<Step> = sent.iter().flatten().map(|register| register.step).collect();
        let proposals =
            sent.iter().flatten().flat_map(|register| [&register.first, &register.best, &register.prior]);
        let proposals: BTreeSet<&Proposal<Value>> = proposals.flatten().collect();
        let views = views(sent);
        let mut decisions = BTreeSet::new();
        for (step, proposal) in
            steps.iter().flat_map(|&step| proposals.iter().map(move |&proposal| (step, proposal)))
        {
            let own = recorded(&Register::default(), step, proposal.clone());
            for effect in views.iter().flat_map(|view| Self { priorities: 1, ..self }.propose(&own, view)) {
                if let Effect::Decide(value) = effect {
                    decisions.insert(value);
                }
            }
        }
        decisions
    }

    /// What an untouched register can become without hearing another.
    pub fn beginnings(self) -> Vec<Register> {
        if self.start == Start::Hedged {
            let second = self.has(Flaw::TwoOpenings).then_some(Some(Value::B));
            return [None, Some(Value::A)].into_iter().chain(second).map(Register::opened).collect();
        }
        let proposals = (0..self.priorities)
            .flat_map(|draw| [Value::A, Value::B].map(|value| Proposal::drawn(draw, value)));
        proposals.map(|proposal| recorded(&Register::default(), ROUND_ONE, proposal)).collect()
    }

    /// What `own` can become on hearing `other`.
    pub fn hear(self, own: &Register, other: &Register) -> Vec<Effect> {
        let hear = |draw| match &own.first {
            Some(first) if self.has(Flaw::KeepsOwnValue) && other.step > own.step => {
                recorded(own, other.step, first.clone())
            }
            _ => {
                let mut next = own.clone();
                next.hear(other, || draw);
                next
            }
        };
        (0..self.priorities).map(hear).filter(|next| next != own).map(Effect::Become).collect()
    }

    /// What the proposer beside `own` can do when shown `view`.
    pub fn propose(self, own: &Register, view: &[&Register]) -> Vec<Effect> {
        let mut view: Vec<Register> = view.iter().copied().cloned().collect();
        if self.has(Flaw::CountsTwice) {
            view.extend_from_within(..);
        }
        if self.has(Flaw::AnyBroadcastReplies) {
            view.iter_mut().for_each(|register| register.best = register.best.clone().max(own.first.clone()));
        }
        let view: Vec<&Register> = view.iter().collect();
        let handovers = if self.has(Flaw::TwoHandovers) { &[Value::A, Value::B][..] } else { &[Value::B] };
        let mut effects = Vec::new();
        for (&handover, draw) in
            handovers.iter().flat_map(|value| (0..self.priorities).map(move |draw| (value, draw)))
        {
            // A patient proposer only waits longer, which any proposer here may do.
            match slot::propose(
                own,
                &view,
                Rules {
                    quorum: self.recorders / 2 + 1,
                    patient: false,
                    handover: || handover,
                    draw: || draw,
                },
            ) {
                Move::Wait => {}
                Move::Record(step, proposal) => effects.push(Effect::Become(recorded(own, step, proposal))),
                Move::Decide(value) => effects.push(Effect::Decide(value)),
            }
        }
        effects.retain(|effect| !matches!(effect, Effect::Become(next) if next == own));
        effects
    }
}

fn recorded(register: &Register, step: Step, proposal: Proposal<Value>) -> Register {
    let mut next = register.clone();
    next.record(step, proposal);
    next
}

/// Every choice of at most one register from each replica.
fn views<'a>(sent: &Sent<'a>) -> Vec<Vec<&'a Register>> {
    let mut views = vec![Vec::new()];
    for registers in sent {
        for index in 0..views.len() {
            for &register in registers {
                views.push([&views[index], &[register][..]].concat());
            }
        }
    }
    views
}
