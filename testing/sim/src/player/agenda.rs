//! Who acts next. Each actor has one alarm, and sets it again whenever it has acted.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use quorumline_network::Time;

/// Something that acts at times of its own choosing. Actors whose alarms coincide act in this order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Actor {
    Faults,
    Load,
    Sampler,
    CompetingFlows,
    Downlink(u32),
    Connection(u32),
    Client(u32),
    Replica(u32),
}

const UNSET: u64 = u64::MAX;

#[derive(Default)]
pub struct Agenda {
    /// In nanoseconds. An entry that no longer matches its actor's alarm is skipped when it comes up.
    queue: BinaryHeap<Reverse<(u64, Actor)>>,
    /// By kind of actor, and then by its number.
    alarms: [Vec<u64>; 5],
}

impl Agenda {
    /// Makes the actor act at `at`, unless its alarm is set for earlier.
    pub fn wake(&mut self, actor: Actor, at: Time) {
        let at = u64::try_from(at.as_nanos()).unwrap_or(UNSET);
        let alarm = self.alarm(actor);
        if at < *alarm {
            *alarm = at;
            self.queue.push(Reverse((at, actor)));
        }
    }

    /// The next actor whose alarm rings no later than `until`. Its alarm is then unset.
    pub fn next(&mut self, until: Time) -> Option<(Time, Actor)> {
        while let Some(&Reverse((at, actor))) = self.queue.peek()
            && u128::from(at) <= until.as_nanos()
        {
            self.queue.pop();
            let alarm = self.alarm(actor);
            if *alarm == at {
                *alarm = UNSET;
                return Some((Time::from_nanos(at), actor));
            }
        }
        None
    }

    fn alarm(&mut self, actor: Actor) -> &mut u64 {
        let (kind, number) = match actor {
            Actor::Faults => (0, 0),
            Actor::Load => (0, 1),
            Actor::Sampler => (0, 2),
            Actor::CompetingFlows => (0, 3),
            Actor::Connection(number) => (1, number),
            Actor::Client(number) => (2, number),
            Actor::Replica(number) => (3, number),
            Actor::Downlink(number) => (4, number),
        };
        let (alarms, number) = (&mut self.alarms[kind], number as usize);
        if alarms.len() <= number {
            alarms.resize(number + 1, UNSET);
        }
        &mut alarms[number]
    }
}
