//! Long runs in which the load never stops, and the replicas take turns at being away and at being needed.
//!
//! In each shift a minority is down, cut off or emptied for long. It returns, and as soon as it has its votes, so many of
//! the others fail that the majority needs it. That majority must commit and give credit while its laggers' copies stand
//! still, and then each lagger must answer a read and fetch the retained log.

use quorumline_replica::consensus::MemberId;
use rand::RngExt;
use rand::seq::SliceRandom;

use super::World;
use super::minority::Minority;
use super::phases::Probes;
use crate::host::Stop;
use crate::pick::Pick;
use crate::plan::Shape;

/// How many entries the majority must commit while its laggers copy nothing.
const ENTRIES_WHILE_COPYING: u64 = 30;

impl World {
    pub(super) fn run_shifts(&mut self) {
        for _ in 0..self.env.plan.shifts {
            self.start_load();
            self.wait_until_all_are_current();
            let mut ids: Vec<_> = self.reference.members().list.iter().map(|member| member.id).collect();
            let quorum = self.reference.members().quorum();
            if ids.len() == quorum {
                break;
            }
            ids.shuffle(&mut self.env.rng);
            let count = self.env.rng.random_range(1..=ids.len() - quorum);
            let (laggers, others) = ids.split_at(count);
            self.leave_behind(laggers, others);
            // The one that has applied most stays, so the majority has a store to copy.
            let applied = |id: &&MemberId| self.process(**id).map(|process| process.store.head().slot);
            let source = *others.iter().max_by_key(applied).expect("a majority stayed");
            let rest = ids.iter().copied().filter(|id| *id != source);
            let mut core: Vec<_> = [source].into_iter().chain(rest).take(quorum).collect();
            core.shuffle(&mut self.env.rng);
            self.depend_on(&core, laggers, source);
        }
        if self.env.plan.shifts > 0 {
            self.wait_until_all_are_current();
            self.loaded = false;
        }
    }

    fn wait_until_all_are_current(&mut self) {
        let mut probes = Probes::new();
        self.wait_until("everyone is current under load", |world| {
            let everyone: Vec<_> = world.hosts.keys().copied().collect();
            world.heal(&everyone, Shape::Mesh);
            let is_back = |id| world.is_voting(id) && world.is_backfilled(id);
            world.reference.members().list.iter().all(|member| is_back(member.id))
                && world.promise.memberships(&world.reference).count() == 1
                && world.probe(&everyone, &mut probes)
        });
    }

    /// Runs on without the `laggers`, and then with them until each has a vote.
    fn leave_behind(&mut self, laggers: &[MemberId], others: &[MemberId]) {
        for &id in laggers {
            match self.env.rng.random_range(0..3) {
                0 => self.env.note(id, "is cut off for a shift", format_args!("")),
                kind => {
                    self.env.note(id, "is down for a shift", format_args!(""));
                    if kind == 1 {
                        self.wipe(id);
                    }
                    let how = self.env.rng.pick(&[Stop::Kill, Stop::PowerLoss]);
                    self.stop(id, how);
                    self.hosts.get_mut(&id).expect("the host exists").held_down = true;
                }
            }
        }
        let until = self.env.now + self.env.plan.pace() * self.env.rng.pick(&[10, 30, 100]);
        let mut probes = Probes::new();
        self.wait_until("a majority goes on without the laggers", |world| {
            world.heal(others, Shape::Mesh);
            world.env.now >= until && world.probe(others, &mut probes)
        });
        let everyone: Vec<_> = self.hosts.keys().copied().collect();
        self.wait_until("the emptied disks have votes", |world| {
            world.heal(&everyone, Shape::Mesh);
            // An empty store beside a whole WAL has its vote at once, but is a lost disk until it has a place in the log.
            let has_place = |id| {
                world.process(id).is_some_and(|it| it.replica.consensus().agreement().applied().is_known())
            };
            laggers.iter().all(|&id| world.promise.is_whole(id) || (world.is_voting(id) && has_place(id)))
        });
    }

    /// Leaves only the `core` sound. `source` is the one of them that has applied most.
    fn depend_on(&mut self, core: &[MemberId], laggers: &[MemberId], source: MemberId) {
        self.env.note(source, "needs laggers for a majority", format_args!("{laggers:?} in {core:?}"));
        let mut minority = Minority::default();
        let mut go_on = |world: &mut World| {
            world.heal(core, world.env.plan.shape);
            world.misbehave(&mut minority, core);
        };
        let (goal, slot) = (self.reference.machine.position() + ENTRIES_WHILE_COPYING, self.reference.slot());
        self.wait_until("a majority commits while its laggers copy", |world| {
            go_on(world);
            let until = world.env.now + 2 * world.env.plan.pace();
            for id in laggers {
                let process = world.hosts.get_mut(id).and_then(|host| host.process.as_mut());
                process.into_iter().for_each(|process| process.transfers_stalled_until = until);
            }
            // No seed writes enough to use up the credit of one report, so we look at whether it is being renewed.
            let paid_slot = world.process(source).and_then(|it| it.replica.paid_slot(it.clock(&world.env)));
            world.reference.machine.position() >= goal && paid_slot > Some(slot)
        });
        let mut probes = Probes::new();
        self.wait_until("the laggers are current under load", |world| {
            go_on(world);
            world.probe(core, &mut probes)
        });
    }

    pub(super) fn is_voting(&self, id: MemberId) -> bool {
        self.process(id).is_some_and(|process| process.status(&self.env).voting)
    }
}
