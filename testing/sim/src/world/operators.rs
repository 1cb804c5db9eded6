//! Seeds in which an operator's command lands late or twice. The replicas run the [steps](quorumline_replica::commands) that ship.

use std::time::Duration;

use quorumline_replica::Input;
use quorumline_replica::commands::{Attempt, SetRetention, Step};
use quorumline_replica::consensus::{ChangeTerms, MemberId, Settings};
use quorumline_replica::limits::STATUS_AGE_MAX;
use quorumline_state::Command;
use quorumline_version::ClusterVersion;

use super::World;
use crate::clients::submit;
use crate::env::Detail;
use crate::host::Stop;
use crate::pick::Pick;
use crate::plan::{Plan, Shape};

const SEEDS: u64 = 60;
const SEEDS_THAT_MEET_THE_CASE: usize = 16;
/// Longer than it takes to miss a peer, or for a check of the retention to lapse.
const LONG: Duration = Duration::from_secs(5);
const LARGE: u64 = 1 << 30;
const REPLICAS: [MemberId; 3] = [MemberId(1), MemberId(2), MemberId(3)];

#[derive(Clone, Copy, Debug)]
enum Goal {
    Without(MemberId),
    Retention { bytes: u64, accepts_loss: bool },
    Version(ClusterVersion),
}

/// One copy of a command, at the replica that it has reached.
struct Call {
    at: MemberId,
    goal: Goal,
    attempt: Attempt,
    retention: Option<SetRetention>,
    /// It goes on once the replica has answered this many tickets, and its members have this version.
    awaited: (u64, u64),
    /// As in the server, a step goes by a status from after that.
    awaited_at: Option<Duration>,
    terms: Option<ChangeTerms>,
    result: Option<Result<(), String>>,
}

/// What an operator reads before a command: the members' version, and how often the retention was set.
type Guards = (u64, u64);

impl World {
    /// Three replicas with a retention, each of which has advertised its release.
    fn for_operator(seed: u64, is_at_version_4: bool) -> Self {
        let plain = Plan::plain(seed);
        let round_trip = plain.round_trip.clamp(Duration::from_millis(10), Duration::from_millis(300));
        let plan = Plan {
            replicas: 3,
            settings: Settings::default(),
            faults: Vec::new(),
            round_trip,
            jitter: round_trip / 5,
            loss: plain.loss.min(0.01),
            checkpoint_interval: round_trip,
            value_bytes_max: 100,
            request_gap: Duration::from_millis(200),
            mixes_releases: is_at_version_4,
            ..plain
        };
        let mut world = World::new(plan, Detail::Nothing);
        (world.env.plan.mixes_releases, world.chaotic) = (false, false);
        world.run_for(LONG);
        world.loaded = world.env.rng.pick(&[true, false]);
        for id in REPLICAS {
            let process = world.hosts.get_mut(&id).unwrap().process.as_mut().unwrap();
            let release =
                quorumline_replica::advertisement(&process.store.versions(), process.replica.status());
            submit(&mut world.env, &mut world.reference, process, release.unwrap());
        }
        assert_eq!(world.command(REPLICAS[0], Goal::Retention { bytes: LARGE, accepts_loss: false }), Ok(()));
        world.run_for(LONG);
        world
    }

    fn guards(&self) -> Guards {
        (self.reference.members().version, self.reference.machine.log_retention().changes())
    }

    /// All that these commands can change.
    fn subjects(&self) -> (usize, Option<u64>, ClusterVersion) {
        let machine = &self.reference.machine;
        (self.reference.members().list.len(), machine.log_retention().settled(), machine.cluster_version())
    }

    fn deliver(&mut self, at: MemberId, goal: Goal, (version, changes): Guards) -> Call {
        let process = self.hosts.get_mut(&at).unwrap().process.as_mut().unwrap();
        submit(&mut self.env, &mut self.reference, process, Command::Barrier);
        let retention = match goal {
            Goal::Retention { bytes, accepts_loss } => Some(SetRetention::new(bytes, accepts_loss, changes)),
            _ => None,
        };
        let attempt = Attempt::new(version, process.clock(&self.env) + LONG);
        Call {
            at,
            goal,
            attempt,
            retention,
            awaited: (process.next_ticket(), version),
            awaited_at: None,
            terms: None,
            result: None,
        }
    }

    fn take_step(&mut self, call: &mut Call) {
        let Some(process) = self.hosts.get_mut(&call.at).unwrap().process.as_mut() else { return };
        let (status, now) = (process.replica.status().clone(), process.clock(&self.env));
        let version = status.members.version;
        if call.result.is_some() || process.answered() < call.awaited.0 || version < call.awaited.1 {
            return;
        }
        if status.as_of <= *call.awaited_at.get_or_insert(now) {
            return;
        }
        call.awaited_at = None;
        let synced_after_slot = status.consensus.applied_slot;
        let terms = *call.terms.get_or_insert(ChangeTerms { synced_after_slot, is_leaver_lost: false });
        let step = match call.goal {
            Goal::Without(id) => {
                let list = Vec::from_iter(status.members.list.iter().filter(|it| it.id != id).cloned());
                call.attempt.change_members(
                    &status,
                    Ok(Some(list).filter(|it| *it != status.members.list)),
                    false,
                )
            }
            Goal::Retention { .. } => call.retention.as_mut().unwrap().step(&process.store, &status),
            Goal::Version(to) => call.attempt.raise_version(&process.store, &status, to, |_| None),
        };
        match step {
            Step::Submit(command) => {
                submit(&mut self.env, &mut self.reference, process, command);
                call.awaited.0 = process.next_ticket();
            }
            Step::Propose(list) => match process.change_members(now, version, list, terms) {
                Ok(()) => call.awaited.1 = version + 1,
                Err(refusal) => call.attempt.handle_refusal(&status, refusal),
            },
            Step::CallOff => {
                process.feed(now, Input::CallOffChanges { base_version: version });
                call.awaited.1 = version + 1;
            }
            Step::Wait => {}
            Step::Done(result) => call.result = Some(result),
        }
        process.wake(&mut self.env);
    }

    fn serve(&mut self, calls: &mut [Call], time: Duration) {
        let until = self.env.now + time;
        while self.env.now < until {
            calls.iter_mut().for_each(|call| self.take_step(call));
            self.run_for(self.env.plan.round_trip / 4);
        }
    }

    fn command(&mut self, at: MemberId, goal: Goal) -> Result<(), String> {
        let mut call = self.deliver(at, goal, self.guards());
        self.wait_until("the command has ended", |world| {
            world.take_step(&mut call);
            call.result.is_some()
        });
        call.result.unwrap()
    }

    /// Gives replica 1 a command, and cuts it off at some moment of that.
    fn cut_off_during(&mut self, goal: Goal) -> Call {
        let mut calls = [self.deliver(REPLICAS[0], goal, self.guards())];
        let round_trips = match goal {
            Goal::Version(_) => 1,
            Goal::Retention { .. } => 3,
            Goal::Without(_) => 6,
        };
        let time = self.env.up_to(round_trips * self.env.plan.round_trip + 2 * STATUS_AGE_MAX);
        self.serve(&mut calls, time);
        self.heal(&REPLICAS[1..], Shape::Mesh);
        self.env.intercept(REPLICAS[0], &REPLICAS);
        let [call] = calls;
        call
    }
}

/// Plays all [`SEEDS`], and then more until enough have met the case, which `play` tells. The others show nothing.
fn play_seeds(play: impl Fn(&u64) -> bool) {
    let lacking = SEEDS_THAT_MEET_THE_CASE.saturating_sub((0..SEEDS).filter(&play).count());
    assert_eq!(
        (SEEDS..2 * SEEDS).filter(&play).take(lacking).count(),
        lacking,
        "too few seeds meet the case"
    );
}

/// The case is that the earlier command has yet to land.
fn expect_called_off(earlier: Goal, later: [Goal; 2]) {
    let play = |seed: &u64| {
        let is_at_version_4 = matches!(earlier, Goal::Version(_)) || seed.is_multiple_of(3);
        let mut world = World::for_operator(*seed, is_at_version_4);
        let (before, guards) = (world.subjects(), world.guards());
        let call = world.cut_off_during(earlier);
        // The first changes nothing, and the second is refused.
        let choice = world.env.rng.pick(&[0, 1]);
        if world.command_unless_landed(later[choice], before).is_none() {
            return false;
        }
        let mut calls = [call, world.deliver(REPLICAS[1], earlier, guards)];
        world.heal(&REPLICAS, Shape::Mesh);
        world.serve(&mut calls, 3 * LONG);
        assert_eq!(world.subjects(), before, "seed {seed}: {earlier:?} has landed after {:?}", later[choice]);
        assert!(calls.iter().all(|call| matches!(call.result, Some(Err(_)))), "seed {seed}: a call goes on");
        true
    };
    play_seeds(play);
}

impl World {
    /// Runs a command at replica 2. `None` if an earlier one lands first, after which this one may never end.
    fn command_unless_landed(
        &mut self,
        goal: Goal,
        before: (usize, Option<u64>, ClusterVersion),
    ) -> Option<()> {
        let mut call = self.deliver(REPLICAS[1], goal, self.guards());
        self.wait_until("the later command has ended", |world| {
            world.take_step(&mut call);
            call.result.is_some() || world.subjects() != before
        });
        (self.subjects() == before).then_some(())
    }
}

#[test]
fn a_later_command_voids_a_removal_wherever_it_waits() {
    let later = [Goal::Without(MemberId(9)), Goal::Without(REPLICAS[2])];
    expect_called_off(Goal::Without(REPLICAS[2]), later);
}

#[test]
fn a_later_command_voids_a_change_of_the_retention_wherever_it_waits() {
    let later = [LARGE, 1].map(|bytes| Goal::Retention { bytes, accepts_loss: false });
    expect_called_off(Goal::Retention { bytes: LARGE / 2, accepts_loss: true }, later);
}

#[test]
fn a_later_command_voids_a_raise_wherever_it_waits() {
    let later = [ClusterVersion::V4, ClusterVersion::V5].map(Goal::Version);
    expect_called_off(Goal::Version(ClusterVersion::V5), later);
}

#[test]
fn a_removal_that_has_waited_does_not_land_when_the_leaver_is_needed() {
    let play = |seed: &u64| {
        let mut world = World::for_operator(*seed, seed.is_multiple_of(3));
        let mut calls = [world.cut_off_during(Goal::Without(REPLICAS[2]))];
        world.serve(&mut calls, LONG);
        if world.subjects().0 < 3 {
            return false;
        }
        world.stop(REPLICAS[1], Stop::Kill);
        world.hosts.get_mut(&REPLICAS[1]).unwrap().held_down = true;
        world.heal(&[REPLICAS[0], REPLICAS[2]], Shape::Mesh);
        world.serve(&mut calls, 3 * LONG);
        assert_eq!(world.subjects().0, 3, "seed {seed}: the removal has stopped the cluster");
        assert!(matches!(calls[0].result, Some(Err(_))), "seed {seed}: the call goes on");
        true
    };
    play_seeds(play);
}

#[test]
fn a_retention_that_has_waited_is_not_set_on_a_check_from_before_later_writes() {
    let play = |seed: &u64| {
        let mut world = World::for_operator(*seed, false);
        world.cut_off_during(Goal::Retention { bytes: LARGE / 2, accepts_loss: false });
        world.run_for(LONG);
        world.loaded = true;
        world.run_for(LONG);
        let before = world.subjects();
        world.heal(&REPLICAS, Shape::Mesh);
        world.run_for(LONG);
        assert_eq!(world.subjects(), before, "seed {seed}");
        before.1 == Some(LARGE)
    };
    play_seeds(play);
}
