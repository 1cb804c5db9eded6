//! Faults that part a disk from its machine, or put a whole machine back in time.

use quorumline_replica::consensus::{MemberId, Proof, Settings};
use rand::RngExt;
use rand::seq::SliceRandom;

use super::World;
use crate::host::Stop;
use crate::pick::Pick;
use crate::plan::Shape;

/// Long enough for all replicas to have told each other what they remember, at any loss that the seeds draw.
const COMPARING_PACES: u32 = 40;
/// A witness that returns this long before the end of the grace is heard within it.
const WITNESS_PACES: u32 = 50;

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

    /// Where machines are restored from images, rebooted voters wait for all the others, so all must return.
    pub(super) fn prove_every_machine(&mut self) {
        let everyone: Vec<_> = self.hosts.keys().copied().collect();
        self.loaded = false;
        let mut proven_since = None;
        self.wait_until("every machine is proven", |world| {
            world.heal(&everyone, Shape::Mesh);
            let status = |id| world.process(id).map(|process| process.status(&world.env));
            let is_proven = |id: &MemberId| {
                status(*id).is_some_and(|it| {
                    it.voting && it.proof == Proof::Given && it.confirmed.len() + 1 == everyone.len()
                })
            };
            proven_since = everyone.iter().all(is_proven).then(|| proven_since.unwrap_or(world.env.now));
            // Every peer has by now compared its counts of votes.
            if proven_since
                .is_some_and(|since| world.env.now > since + COMPARING_PACES * world.env.plan.pace())
            {
                let named = world.reference.members().voters().map(|(_, disk)| disk);
                named.for_each(|disk| _ = world.witness.may_rename.remove(&disk));
            }
            proven_since.is_some() && world.promise.losses.is_empty()
        });
    }

    /// Plays the default grace. A bare majority commits, and some of it are then put back to before that. They start beside the
    /// replicas that missed it. One witness returns within the grace, and the rest only long after it, so the grace does run out.
    pub(super) fn restore_beside_a_witness(&mut self) {
        let mut ids: Vec<_> = self.hosts.keys().copied().collect();
        ids.shuffle(&mut self.env.rng);
        let (quorum, grace) = (self.reference.members().quorum(), Settings::default().start_grace);
        if ids.len() < 3 || self.env.plan.pace() * WITNESS_PACES > grace {
            return;
        }
        let (knowing, missing) = ids.split_at(quorum);
        let restored = &knowing[..self.env.rng.random_range(1..=missing.len())];
        let witness = knowing[quorum - 1];

        let images: Vec<_> = restored
            .iter()
            .map(|id| &self.hosts[id])
            .map(|host| (host.disks.copy(), host.anchors.copy()))
            .collect();
        self.start_load();
        for _ in 0..2 {
            let mut probes = Default::default();
            self.wait_until("a bare majority commits", |world| {
                world.heal(knowing, Shape::Mesh);
                world.probe(knowing, &mut probes)
            });
        }
        self.env.plan.settings.start_grace = grace;
        let power_losses = self.env.rng.pick(&[0.0, 0.5, 1.0]);
        for id in &ids {
            if restored.contains(id) || self.env.rng.random_bool(power_losses) {
                self.stop(*id, Stop::PowerLoss);
            }
            self.hosts.get_mut(id).expect("the host exists").held_down = true;
        }
        for (&id, (disks, anchors)) in restored.iter().zip(images) {
            self.env.note(id, "is restored under the default grace", format_args!(""));
            self.witness.may_rename.extend(self.reference.members().get(id).and_then(|member| member.disk));
            self.witness.handle_tampered_wal(id);
            let host = self.hosts.get_mut(&id).expect("the host exists");
            host.disks = disks;
            if self.env.rng.random() {
                host.replace_machine(anchors);
            }
            self.lose_store(id);
            self.promise.handle_loss(&self.reference, id, None);
        }

        let mut present = [restored, missing].concat();
        self.heal(&present, Shape::Mesh);
        // One append at each is enough to fork the log, and seconds of load would take long to play.
        self.loaded = false;
        self.run_for(4 * self.env.plan.pace());
        self.probe(&present, &mut Default::default());
        let absence = self.env.up_to(grace - self.env.plan.pace() * WITNESS_PACES);
        self.run_for(absence);
        self.env.note(witness, "returns as a witness", format_args!(""));
        present.push(witness);
        self.heal(&present, Shape::Mesh);
        // The witness and those that missed the appends are a majority if the number of voters is odd.
        if missing.len() + 1 >= quorum {
            let (sound, mut probes) = (&present[restored.len()..], Default::default());
            self.wait_until("a witness completes a majority", |world| {
                world.heal(&present, Shape::Mesh);
                world.probe(sound, &mut probes)
            });
        } else {
            self.run_for(grace + grace / 2);
        }
        self.prove_every_machine();
    }
}
