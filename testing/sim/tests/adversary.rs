//! A hostile network against the shipped register and proposer: the test of why priorities are random.
//!
//! The adversary decides when each message arrives. It sees what traffic analysis could give away: the sender,
//! the receiver and the step. It loses nothing, and every replica goes on from round to round. Yet it keeps a
//! slot undecided for ever if it knows whose proposal is the best, as it does when priorities are fixed.
//!
//! It calls the replica with the best proposal the *favourite*, just enough others to make a majority with it
//! the *supporters*, and the rest the *outsiders*. In each round:
//!
//! 1. In phase 0 nobody hears the favourite, so the others all take up the second-best proposal.
//! 2. In phase 1 the outsiders finish with the second best. Only then do the supporters hear the favourite,
//!    which finishes with the best. The supporters follow the outsiders before they can finish themselves.
//! 3. In phase 2 the others learn from a supporter that a better proposal exists, and so cannot decide. The
//!    favourite could, so it hears nothing until the others are in phase 3.
//! 4. In phase 3 nobody hears the favourite. It alone keeps the best value, and the next round starts alike.
//!
//! This needs five replicas or more: of three, a supporter and the favourite are a majority already.

use std::collections::BTreeMap;

use quorumline_replica::consensus::slot::{Move, Proposal, ROUND_ONE, Register, Rules, Step, propose};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

const SIZES: [usize; 4] = [5, 7, 9, 13];

/// All that the adversary sees of a message.
#[derive(Clone, Copy)]
struct Envelope {
    from: usize,
    to: usize,
    step: Step,
    /// Whether the sender has sent an earlier register in this step.
    is_update: bool,
}

#[derive(Clone, Copy, PartialEq)]
enum Role {
    Favourite,
    Supporter,
    Outsider,
}

/// The adversary's belief about the replicas' proposals: their senders, from the best to the worst.
struct Adversary(Vec<usize>);

impl Adversary {
    /// Of the messages under way, the one with the lowest rank arrives next. No message is put off for more
    /// than one step.
    fn rank(&self, Envelope { from, to, step, is_update }: Envelope) -> (Step, u8, usize) {
        use Role::*;
        let place = |replica| self.0.iter().position(|other| *other == replica).expect("all have a place");
        let role = |replica| match place(replica) {
            0 => Favourite,
            place if place > self.0.len() / 2 => Supporter,
            _ => Outsider,
        };
        let (step, turn) = match (step % 4, role(from), role(to)) {
            (1, Supporter | Outsider, Outsider) if !is_update => (step, 0),
            (1, Favourite, Supporter) => (step, 1),
            (1, Supporter, Supporter) | (2, _, Favourite) => (step + 1, 1),
            (1, ..) | (_, Favourite, _) => (step, 2),
            _ => (step, 0),
        };
        (step, turn, place(from))
    }
}

/// One symmetric slot, in which replica `i` proposes the value `i`. Every register is synced at once.
struct Slot<D> {
    registers: Vec<Register<usize>>,
    /// For each replica, the latest register that it has heard from each, itself included.
    heard: Vec<Vec<Register<usize>>>,
    under_way: Vec<(Envelope, Register<usize>)>,
    draw: D,
}

impl<D: FnMut() -> u64> Slot<D> {
    fn new(replicas: usize, draw: D) -> Self {
        let registers = vec![Register::default(); replicas];
        let mut slot =
            Self { heard: vec![registers.clone(); replicas], registers, under_way: Vec::new(), draw };
        for replica in 0..replicas {
            slot.registers[replica].record(ROUND_ONE, Proposal::drawn((slot.draw)(), replica));
            slot.broadcast(replica);
        }
        slot
    }

    fn broadcast(&mut self, from: usize) {
        let register = &self.registers[from];
        let (step, is_update) = (register.step, register.step == self.heard[from][from].step);
        self.heard[from][from] = register.clone();
        for to in (0..self.registers.len()).filter(|to| *to != from) {
            self.under_way.push((Envelope { from, to, step, is_update }, register.clone()));
        }
    }

    /// Delivers the message that the adversary chooses, and says whether its receiver decides.
    fn deliver(&mut self, adversary: &Adversary) -> bool {
        let next = (0..self.under_way.len()).min_by_key(|index| adversary.rank(self.under_way[*index].0));
        let (Envelope { from, to, .. }, register) = self.under_way.remove(next.expect("the slot is stuck"));
        if self.registers[to].hear(&register, &mut self.draw) {
            self.broadcast(to);
        }
        let known = &mut self.heard[to][from];
        if (register.step, &register.best) > (known.step, &known.best) {
            *known = register;
        }
        loop {
            let quorum = self.registers.len() / 2 + 1;
            let handover = || unreachable!("a symmetric slot has no opening");
            let rules = Rules { quorum, patient: false, handover, draw: &mut self.draw };
            match propose(&self.registers[to], &Vec::from_iter(&self.heard[to]), rules) {
                Move::Wait => return false,
                Move::Decide(_) => return true,
                Move::Record(step, proposal) => _ = self.registers[to].record(step, proposal),
            }
            self.broadcast(to);
        }
    }

    /// The round in which some replica decides, unless all of them get through `rounds_max` rounds.
    fn play(mut self, rounds_max: Step, reads_priorities: bool) -> Option<Step> {
        // Equal priorities are ordered by value, and the adversary knows who proposes which.
        let mut adversary = Adversary((0..self.registers.len()).rev().collect());
        loop {
            let step = self.registers.iter().map(|register| register.step).min().expect("there are replicas");
            if step / 4 > rounds_max {
                return None;
            }
            if reads_priorities
                && step % 4 == 0
                && self.registers.iter().all(|register| register.step == step)
            {
                adversary.0.sort_by(|a, b| self.registers[*b].first.cmp(&self.registers[*a].first));
            }
            if self.deliver(&adversary) {
                return Some(step / 4);
            }
        }
    }
}

fn random(seed: u64) -> impl FnMut() -> u64 {
    let mut rng = ChaCha8Rng::seed_from_u64(seed);
    move || rng.next_u64()
}

#[test]
fn the_adversary_stalls_fixed_priorities() {
    for replicas in SIZES {
        assert_eq!(Slot::new(replicas, || 0).play(200, false), None, "{replicas} replicas");
    }
}

/// The paper proves that a round decides with a probability of at least a half, whatever such an adversary does.
#[test]
fn the_adversary_fails_against_random_priorities() {
    for (replicas, slots) in SIZES.into_iter().zip([1_000, 1_000, 200, 50]) {
        let mut slots_by_rounds = BTreeMap::new();
        for seed in 0..slots {
            let rounds = Slot::new(replicas, random(seed)).play(40, false).expect("the slot is decided");
            *slots_by_rounds.entry(rounds).or_insert(0) += 1;
        }
        let rounds: Step = slots_by_rounds.iter().map(|(rounds, slots)| rounds * slots).sum();
        let mean = f64::from(rounds) / slots as f64;
        println!("{replicas} replicas: {mean:.2} rounds on average; slots by rounds: {slots_by_rounds:?}");
        assert!(mean < 2.0, "{replicas} replicas need {mean} rounds on average");
        assert!(slots_by_rounds.len() > 1, "the adversary should win a round when it guesses right");
    }
}

/// This is why the guarantees assume that the network cannot see the random draws.
#[test]
fn an_adversary_that_reads_priorities_stalls_random_ones_too() {
    for replicas in SIZES {
        assert_eq!(Slot::new(replicas, random(0)).play(50, true), None, "{replicas} replicas");
    }
}
