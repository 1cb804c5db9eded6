//! Faults that part a disk from its machine, or put a whole machine back in time.

use std::time::Duration;

use quorumline_replica::consensus::{MemberId, Proof};
use rand::RngExt;

use super::World;
use crate::host::Stop;
use crate::plan::Shape;

impl World {
    /// Stops a replica, and attaches its disks to a machine that has never seen them.
    pub(super) fn give_new_machine(&mut self, id: MemberId) {
        self.stop(id, Stop::Kill);
        self.promise.backups.remove(&id);
        self.hosts.get_mut(&id).expect("the host exists").replace_machine(Default::default());
    }

    /// One volume moves, and no operator says so. It must then give up its ID, like a lost disk.
    pub fn move_volume(&mut self, id: MemberId) {
        let disk = self.process(id).and_then(|process| process.voting_disk(&self.env));
        if disk.is_some() && self.promise.covers_loss(&self.reference, id, None) {
            self.env.note(id, "is moved", format_args!(""));
            self.give_new_machine(id);
            self.witness.forgetful.extend(disk);
            self.promise.handle_loss(&self.reference, id, None);
        }
    }

    /// A majority or more moves at once, and an operator vouches for those. The rest run on, and count as lost until they rejoin.
    pub fn move_majority(&mut self) {
        let members = self.reference.members().clone();
        let is_settled = |(id, disk)| {
            let is_current = |process: &crate::process::Process| {
                process.voting_disk(&self.env) == Some(disk)
                    && *process.replica.members() == members
                    && !process.status(&self.env).is_moving
            };
            self.process(id).is_some_and(is_current) && !self.hosts[&id].corrupted
        };
        let last_change = self.reference.memberships.last().map_or(0, |(slot, _)| *slot);
        if !self.promise.losses.is_empty()
            || !self.promise.unfilled.is_empty()
            || !self.promise.proposed.is_empty()
            || members.voters().count() < self.hosts.len()
            || !members.voters().all(is_settled)
            || self.hosts.values().any(|host| host.log().durable_slot < last_change)
        {
            return;
        }
        let mut staying_max = self.hosts.len() - members.quorum();
        for (id, _) in members.voters() {
            if staying_max > 0 && self.env.rng.random() {
                staying_max -= 1;
                self.env.note(id, "is left behind by a move", format_args!(""));
                self.witness.may_rename.extend(members.get(id).and_then(|member| member.disk));
                self.promise.handle_loss(&self.reference, id, None);
            } else {
                self.env.note(id, "is moved and vouched for", format_args!(""));
                self.give_new_machine(id);
                self.hosts[&id].vouch(&mut self.env);
            }
        }
        self.moves += 1;
    }

    /// Where machines are restored from images, rebooted voters wait for all the others, so all must return. The phases after this
    /// one need only a majority, and restore nothing.
    pub(super) fn prove_every_machine(&mut self) {
        let everyone: Vec<_> = self.hosts.keys().copied().collect();
        self.loaded = false;
        self.wait_until("every machine is proven", |world| {
            world.heal(&everyone, Shape::Mesh);
            let status = |id| world.process(id).map(|process| process.status(&world.env));
            world.promise.losses.is_empty()
                && everyone
                    .iter()
                    .all(|id| status(*id).is_some_and(|it| it.voting && it.proof == Proof::Given))
        });
        self.env.plan.settings.start_grace = Duration::ZERO;
    }
}
