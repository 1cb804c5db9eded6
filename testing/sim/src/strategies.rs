//! Bad strategies, which some seeds play in place of the shipped one. They test two claims of
//! [`quorumline_agreement`]: every move is safe, and a connected majority makes progress whatever the moves.
//!
//! They decide every move, and when to send. Serving the batches that peers ask for, and choosing whose state
//! to copy, are not moves, and stay with the shipped code.

use std::time::Duration;

use quorumline_agreement::limits::MEMBERS_MAX;
use quorumline_agreement::{Cut, Incarnation, MemberId, Moves, Opening, Prefix, SlotId};
use quorumline_replica::consensus::StandIn;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::env::Env;
use crate::pick::Pick;
use crate::plan::Strategy;

/// The stand-in for a process that is starting, unless it is to play the shipped strategy.
pub fn draw(env: &mut Env, host: MemberId) -> Option<Box<dyn StandIn>> {
    let strategy = match env.plan.strategies[..] {
        [only] => only,
        ref several => env.rng.pick(several),
    };
    let what = match strategy {
        Strategy::Shipped => return None,
        Strategy::Idle => "plays no strategy",
        Strategy::Random => "plays a random strategy",
        Strategy::Spiteful => "plays a spiteful strategy",
    };
    env.note(host, what, format_args!(""));
    let mut rng = ChaCha8Rng::from_seed(env.rng.random());
    let pause = env.plan.pace().mul_f64(rng.pick(&[0.2, 1.0, 5.0]));
    // Each spiteful process has only some of the tricks, since one trick can undo the harm of another.
    let tricks = TRICKS.into_iter().filter(|_| rng.random_ratio(2, 3)).collect();
    Some(Box::new(Player { strategy, rng, tricks, pause, acts_at: Duration::ZERO }))
}

#[derive(Clone, Copy, Debug)]
enum Trick {
    /// Opens slots that leave out every other lane.
    OpenEmptySlots,
    /// Hedges against every first proposer, however healthy.
    AlwaysHedge,
    /// Ends each era with the longest hedging order there can be, made of processes that do not exist.
    NameGhosts,
    /// Holds out for every voter, dead or alive.
    AwaitEveryone,
    /// Replaces each request for batches, the backstop's included, with one for nothing.
    CancelRequests,
    /// Puts the backstop off for as long as it can.
    PutOffBackstop,
    /// Believes no peer that claims to be ahead.
    DistrustClaims,
}

const TRICKS: [Trick; 7] = {
    use Trick::*;
    [OpenEmptySlots, AlwaysHedge, NameGhosts, AwaitEveryone, CancelRequests, PutOffBackstop, DistrustClaims]
};

#[derive(Debug)]
struct Player {
    strategy: Strategy,
    rng: ChaCha8Rng,
    tricks: Vec<Trick>,
    /// The mean time between moves that start work. Without one, replicas would prod each other into a storm.
    pause: Duration,
    acts_at: Duration,
}

impl StandIn for Player {
    fn tick(&mut self, now: Duration, moves: &mut Moves) -> bool {
        let acts = now >= self.acts_at;
        if acts {
            self.acts_at = now + self.pause.mul_f64(2.0 * self.rng.random::<f64>());
        }
        match self.strategy {
            Strategy::Random => {
                let count = if acts { self.rng.random_range(1..12) } else { 0 };
                (0..count).for_each(|_| self.make_any_move(now, moves));
                (acts || moves.has_news()) && self.rng.random()
            }
            Strategy::Spiteful => {
                self.tricks.iter().for_each(|trick| play_trick(*trick, acts, moves));
                false
            }
            Strategy::Idle | Strategy::Shipped => false,
        }
    }
}

fn play_trick(trick: Trick, acts: bool, moves: &mut Moves) {
    match trick {
        Trick::OpenEmptySlots if acts && moves.may_open() => {
            moves.extend_lane(Some(Opening { limit: Cut::default(), next_order: None }))
        }
        Trick::AlwaysHedge if acts => moves.hedge(),
        Trick::NameGhosts if acts => {
            let ghost = Incarnation { nonce: 0, ..moves.incarnation() };
            let next_order = Some(vec![ghost; MEMBERS_MAX]);
            if moves.may_open() {
                moves.extend_lane(Some(Opening { limit: Cut::default(), next_order }));
            } else {
                moves.propose(next_order);
            }
        }
        Trick::AwaitEveryone => {
            let voters = moves.members().voters().map(|(id, _)| id).collect();
            moves.await_voters(voters, Duration::ZERO);
        }
        Trick::CancelRequests => {
            let peers: Vec<_> = moves.peers().collect();
            let incarnations: Vec<_> = moves.lanes().iter().map(|(incarnation, _)| incarnation).collect();
            for incarnation in incarnations.into_iter().rev().take(MEMBERS_MAX) {
                peers.iter().for_each(|peer| moves.ask_for_batches(*peer, incarnation, Vec::new()));
            }
        }
        Trick::PutOffBackstop => moves.set_retry_delay(Duration::MAX),
        Trick::DistrustClaims => moves.give_up_on_claims(),
        Trick::OpenEmptySlots | Trick::AlwaysHedge | Trick::NameGhosts => {}
    }
}

impl Player {
    fn make_any_move(&mut self, now: Duration, moves: &mut Moves) {
        let (peer, incarnation) = (self.any_member(moves), self.any_incarnation(moves));
        match self.rng.random_range(0..20) {
            0 => moves.extend_lane(None),
            1..4 => {
                let opening = Opening { limit: self.any_cut(moves), next_order: self.any_order(moves) };
                moves.extend_lane(Some(opening));
            }
            4 => moves.hedge(),
            5..7 => moves.propose(self.any_order(moves)),
            7..10 => moves.retry_slot(self.any_slot(moves)),
            10 => {
                let voters = (0..self.rng.random_range(0..5)).map(|_| self.any_member(moves)).collect();
                moves.await_voters(voters, self.rng.pick(&[Duration::ZERO, now, Duration::MAX]));
            }
            11 => moves.ask_for_decisions(peer, self.near(moves.applied().slot() + 1)),
            12 => {
                let first = moves.lanes().get(incarnation).map_or(0, |lane| lane.first_missing());
                let gaps = (0..self.rng.random_range(0..3)).map(|_| self.near(first)..self.near(first + 2));
                moves.ask_for_batches(peer, incarnation, gaps.collect());
            }
            13 => moves.give_up_on_claims(),
            14 => moves.ask_for_vote(),
            15 => moves.hedge_before_tip(),
            16 => moves.expect_handover(),
            17 => moves.propose_within(&self.any_cut(moves), self.any_order(moves)),
            18 => moves.ask_for_batches(
                peer,
                incarnation,
                Vec::from_iter(Some(0..self.rng.pick(&[0, 1, u64::MAX]))),
            ),
            _ => moves.set_retry_delay(self.rng.pick(&[Duration::ZERO, self.pause, Duration::MAX])),
        }
    }

    /// Mostly the number itself, or one close to it.
    fn near(&mut self, number: u64) -> u64 {
        let close = number.saturating_add_signed(self.rng.random_range(-3..=3));
        self.rng.pick(&[number, number, number, close, close, close, 0, u64::MAX])
    }

    /// A member, a removed member or a stranger.
    fn any_member(&mut self, moves: &Moves) -> MemberId {
        MemberId(self.rng.random_range(0..=moves.applied().next_member_id().0))
    }

    /// Mostly an incarnation that has a lane, though perhaps a sealed one.
    fn any_incarnation(&mut self, moves: &Moves) -> Incarnation {
        let ghost =
            Incarnation { member: self.any_member(moves), generation: self.rng.random_range(0..9), nonce: 0 };
        let known =
            self.rng.pick_from(moves.lanes().iter().map(|(incarnation, _)| incarnation)).unwrap_or(ghost);
        self.rng.pick(&[known, known, known, known, moves.incarnation(), ghost])
    }

    /// A cut that may go back, go beyond what we hold, or end inside a command.
    fn any_cut(&mut self, moves: &Moves) -> Cut {
        let prefixes = (0..self.rng.random_range(0..12)).map(|_| {
            let incarnation = self.any_incarnation(moves);
            Prefix {
                incarnation,
                count: self.near(moves.lanes().get(incarnation).map_or(1, |lane| lane.held())),
            }
        });
        prefixes.collect()
    }

    fn any_order(&mut self, moves: &Moves) -> Option<Vec<Incarnation>> {
        let length = self.rng.pick(&[0, 1, 1, 2, 3, 5, 100]);
        self.rng.random_ratio(1, 4).then(|| (0..length).map(|_| self.any_incarnation(moves)).collect())
    }

    fn any_slot(&mut self, moves: &Moves) -> SlotId {
        let tip = moves.tip();
        let (other, first) = (tip.era.slot(self.near(tip.number)), tip.undecided.first().copied());
        let any = self.rng.pick_from(tip.undecided.iter().copied());
        self.rng.pick(&[first, first, any, None]).unwrap_or(other)
    }
}
