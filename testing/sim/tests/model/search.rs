//! A plain search of every state, made small by three observations.
//!
//! - Replicas are interchangeable, so a state keeps them sorted.
//! - A move into step `s` reads only registers of steps `s - 1` and `s`. Any schedule can therefore be
//!   reordered so that the moves into each step come before those into the next, and older registers can
//!   be forgotten. One test checks this against a search of all schedules.
//! - What a replica does between its last sync and a crash leaves no trace but a decision. So we count
//!   every decision that a proposer could reach with *any* register of its own, which covers any number
//!   of restarts. Deciding changes no register, so it is counted as soon as it is possible.

use std::collections::{BTreeSet, HashMap, HashSet};

use quorumline_replica::consensus::slot::{OPENING, Step};

use crate::slot::{Bounds, Register, Value};

#[derive(Debug)]
#[expect(dead_code, reason = "the registers are read only in a failure's message")]
pub enum Violation {
    Disagreement(Vec<Register>),
    /// Two replicas that hear each other's registers, and can do nothing.
    Stuck(Vec<Register>),
}

pub struct Covered {
    pub states: usize,
    pub decisions: BTreeSet<Value>,
    /// Every combination of the three registers that was reached.
    pub registers: BTreeSet<[Register; 3]>,
}

/// A register's index in [`Search::registers`]. The untouched one is 0.
type Id = u16;

#[derive(Clone, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Replica {
    register: Id,
    sent: Vec<Id>,
}

#[derive(Clone, Default, PartialEq, Eq, Hash)]
struct State {
    replicas: [Replica; 3],
    decided: Option<Value>,
}

struct Search {
    bounds: Bounds,
    registers: Vec<Register>,
    ids: HashMap<Register, Id>,
}

pub fn search(bounds: Bounds) -> Result<Covered, Violation> {
    let mut search = Search { bounds, registers: Vec::new(), ids: HashMap::new() };
    search.id(Register::default());
    let (mut states, mut decisions, mut reached) = (0, BTreeSet::new(), HashSet::new());
    let mut seen = HashSet::from([State::default()]);
    let first_step = if bounds.in_step_order { OPENING } else { bounds.last_step() };
    for step in first_step..=bounds.last_step() {
        seen = seen.into_iter().map(|state| search.forget_before(step - 1, state)).collect();
        let mut pending: Vec<State> = seen.iter().cloned().collect();
        while let Some(state) = pending.pop() {
            decisions.extend(state.decided);
            if reached.insert(state.replicas.each_ref().map(|replica| replica.register)) {
                search.check_progress(&state)?;
            }
            pending.extend(
                search.successors(&state, step)?.into_iter().filter(|next| seen.insert(next.clone())),
            );
        }
        states += seen.len();
    }
    let sorted = |ids: [Id; 3]| {
        let mut registers = ids.map(|id| search.get(id).clone());
        registers.sort();
        registers
    };
    Ok(Covered { states, decisions, registers: reached.into_iter().map(sorted).collect() })
}

impl Search {
    fn get(&self, id: Id) -> &Register {
        &self.registers[usize::from(id)]
    }

    fn id(&mut self, register: Register) -> Id {
        *self.ids.entry(register).or_insert_with_key(|register| {
            self.registers.push(register.clone());
            Id::try_from(self.registers.len() - 1).unwrap()
        })
    }

    fn forget_before(&self, step: Step, mut state: State) -> State {
        for replica in state.replicas.iter_mut().filter(|_| self.bounds.in_step_order) {
            replica.sent.retain(|&id| self.get(id).step >= step);
        }
        state.replicas.sort();
        state
    }

    /// The states that follow by one move into `step`.
    fn successors(&mut self, state: &State, step: Step) -> Result<Vec<State>, Violation> {
        let sent =
            state.replicas.each_ref().map(|replica| replica.sent.iter().map(|&id| self.get(id)).collect());
        let mut decided = state.decided;
        for value in self.bounds.decisions(&sent) {
            if decided.replace(value).is_some_and(|earlier| earlier != value) {
                return Err(Violation::Disagreement(sent.into_iter().flatten().cloned().collect()));
            }
        }
        let steps = if self.bounds.in_step_order { step } else { 0 }..=step;
        let moves =
            state.replicas.each_ref().map(|replica| self.bounds.moves(self.get(replica.register), &sent));
        let mut successors = vec![State { decided, ..state.clone() }];
        for (index, registers) in moves.into_iter().enumerate() {
            for register in registers.into_iter().filter(|register| steps.contains(&register.step)) {
                let mut next = State { decided, ..state.clone() };
                let id = self.id(register);
                let replica = &mut next.replicas[index];
                replica.register = id;
                replica.sent.extend((!replica.sent.contains(&id)).then_some(id));
                next.replicas.sort();
                successors.push(next);
            }
        }
        Ok(successors)
    }

    /// Any two replicas can go on alone, with nothing but their present registers.
    fn check_progress(&self, state: &State) -> Result<(), Violation> {
        let [a, b, c] = state.replicas.each_ref().map(|replica| self.get(replica.register));
        for pair in [[a, b], [a, c], [b, c]].into_iter().filter(|_| self.bounds.flaw.is_none()) {
            let sent = [vec![pair[0]], vec![pair[1]], vec![]];
            if pair.iter().all(|own| self.bounds.effects(own, &sent).is_empty()) {
                return Err(Violation::Stuck(pair.map(Register::clone).into()));
            }
        }
        Ok(())
    }
}
